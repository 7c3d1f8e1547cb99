package importer

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"tolvera.example/oncopool/internal/ingest/mapping"
	"tolvera.example/oncopool/internal/ingest/mcode"
	"tolvera.example/oncopool/internal/site/cohort"
)

const (
	// regimenDayCount is the period in which drugs that start count as one combination.
	regimenDayCount = 28
	// maxGapDayCount is the longest interval after a dose that still belongs to its course.
	maxGapDayCount = 180
)

// treatment is a run of doses of one drug or therapy for one cancer.
type treatment struct {
	location string // of its first dose
	cancer   *mcode.Cancer
	// therapy is a network therapy, or empty if dropReason is set.
	therapy, dropReason        string
	drugKey                    string // equal for the doses of one treatment
	startDate, lastDate        string
	isAdministered, isAdjuvant bool
}

// chartReader derives the courses of one chart.
type chartReader struct {
	*mcode.Chart
	terms  *mapping.Mapping
	result *Result
}

func addChart(chart *mcode.Chart, terms *mapping.Mapping, result *Result) error {
	reader, location := chartReader{chart, terms, result}, "Patient/"+chart.PatientID
	switch {
	case len(chart.Cancers) == 0:
		result.addDropped(location, "the patient has no confirmed primary cancer condition")
		return nil
	case len(chart.Doses) == 0:
		result.addDropped(location, "the patient has no cancer-related medication")
		return nil
	}
	for _, note := range chart.Notes {
		result.addNote(note.Key, note.Reason)
	}
	slices.SortStableFunc(chart.Assessments, func(a, b mcode.Assessment) int { return strings.Compare(a.Date, b.Date) })
	courseCount, droppedCount := len(result.Courses), len(result.Dropped)
	treatments := reader.listTreatments()
	for _, current := range treatments {
		parsed := reader.buildCourse(current, treatments)
		if parsed.dropReason != "" {
			result.addDropped(current.location, parsed.dropReason)
		} else if err := result.addCourse(parsed.course, parsed.isCombination); err != nil {
			return err
		}
	}
	if len(result.Courses) == courseCount {
		var reasons []string
		for _, dropped := range result.Dropped[droppedCount:] {
			reasons = append(reasons, dropped.Reason)
		}
		slices.Sort(reasons)
		result.addDropped(location, "no course of the patient is usable: "+strings.Join(slices.Compact(reasons), "; "))
	}
	return nil
}

// describeError returns the reason for dropping a course whose term has no translation.
func (r chartReader) describeError(err error) string {
	if missing, ok := errors.AsType[*mapping.MissingError](err); ok {
		return r.result.addMissingMapping(missing)
	}
	return err.Error()
}

// addDays returns the date dayCount days after date, or "" unless date is a complete date.
func addDays(date string, dayCount int) string {
	day, err := time.Parse(time.DateOnly, date)
	if err != nil {
		return ""
	}
	return day.AddDate(0, 0, dayCount).Format(time.DateOnly)
}

// listTreatments groups the doses by cancer and therapy, in order of their start.
func (r chartReader) listTreatments() []*treatment {
	slices.SortStableFunc(r.Doses, func(a, b mcode.Dose) int { return strings.Compare(a.Date, b.Date) })
	var treatments []*treatment
	type groupKey struct {
		cancer  *mcode.Cancer
		drugKey string
	}
	openTreatments := map[groupKey]*treatment{}
	for _, dose := range r.Doses {
		next, rejection := r.newTreatment(dose)
		if rejection != "" {
			r.result.addDropped(dose.Key, rejection)
			continue
		}
		key := groupKey{next.cancer, next.drugKey}
		current := openTreatments[key]
		if current == nil || dose.Date > addDays(current.lastDate, maxGapDayCount) {
			openTreatments[key], treatments = next, append(treatments, next)
			continue
		}
		if dose.IsAdministered && !current.isAdministered && dose.Date <= addDays(current.startDate, regimenDayCount) {
			current.startDate = dose.Date // The order precedes the first administration.
		}
		current.lastDate = max(current.lastDate, next.lastDate)
		current.isAdministered, current.isAdjuvant = current.isAdministered || dose.IsAdministered, current.isAdjuvant || dose.IsAdjuvant
	}
	return treatments
}

// newTreatment returns the treatment that consists of dose, or the reason why the dose is not usable.
func (r chartReader) newTreatment(dose mcode.Dose) (next *treatment, rejection string) {
	next = &treatment{location: dose.Key, startDate: dose.Date, lastDate: max(dose.Date, addDays(dose.EndDate, 0)),
		isAdministered: dose.IsAdministered, isAdjuvant: dose.IsAdjuvant}
	therapy, err := r.terms.ResolveDrug(dose.Drug)
	// A drug outside the network is still a treatment: it ends the period of an earlier one.
	next.drugKey = cmp.Or(slices.Concat(dose.Drug.Codes, dose.Drug.Names)...)
	switch {
	case err != nil:
		next.dropReason = r.describeError(err)
	case therapy == mapping.Ignore:
		return nil, "the mapping ignores the drug"
	case therapy == mapping.Other:
		next.dropReason = reasonOtherDrug
	default:
		next.therapy, next.drugKey = therapy, therapy
	}
	cancers := slices.DeleteFunc(slices.Clone(r.Cancers), func(cancer *mcode.Cancer) bool { return !dose.AppliesTo(cancer) })
	switch {
	case len(cancers) != 1:
		return nil, "the patient has several primary cancers, and reasonReference does not name one"
	case addDays(dose.Date, 0) == "":
		return nil, "the medication has no complete date"
	}
	next.cancer = cancers[0]
	return next, ""
}

func (r chartReader) buildCourse(current *treatment, treatments []*treatment) (parsed parsedRecord) {
	endDate := mcode.Latest
	if current.isAdministered {
		endDate = addDays(current.lastDate, maxGapDayCount)
	}
	for _, other := range treatments {
		switch {
		case other == current || other.cancer != current.cancer:
		case other.startDate > addDays(current.startDate, regimenDayCount):
			endDate = min(endDate, other.startDate)
		case other.startDate >= addDays(current.startDate, -regimenDayCount):
			parsed.isCombination = true
		}
	}
	// Every term is resolved before any reason applies, so that one check lists all missing mappings.
	cancerType, err := r.terms.ResolveDiagnosis(current.cancer.Diagnosis)
	diagnosisReason := ""
	if err != nil {
		diagnosisReason = r.describeError(err)
	} else if cancerType == mapping.Ignore {
		diagnosisReason = reasonIgnoredType
	}
	hasResponse, outcomeReason := r.findBestResponse(current, endDate)
	if current.isAdjuvant {
		outcomeReason = reasonAdjuvant
	}
	parsed.dropReason = cmp.Or(current.dropReason, diagnosisReason, outcomeReason)
	parsed.course = cohort.Course{
		PatientID: r.PatientID, CancerType: cancerType, Stage: r.GetStage(current.cancer, current.startDate),
		Therapy: current.therapy, Outcomes: cohort.Outcomes{cohort.NewOutcome(hasResponse)}, Biomarkers: r.ListBiomarkers(current.cancer, current.startDate),
	}
	if len(parsed.course.Biomarkers) > cohort.MaxBiomarkerCount {
		parsed.dropReason = fmt.Sprintf("biomarker count exceeds the limit of %d", cohort.MaxBiomarkerCount)
	}
	return parsed
}

// findBestResponse examines the assessments after the start of current, up to endDate or the first progression.
func (r chartReader) findBestResponse(current *treatment, endDate string) (hasResponse bool, dropReason string) {
	dropReason = "no disease status was recorded after the start of the course and before the next one"
	isEvaluable, missingReason := false, ""
	for _, assessment := range r.Assessments {
		isForCancer := assessment.AppliesTo(current.cancer) && (len(assessment.CancerKeys) > 0 || len(r.Cancers) == 1)
		if !isForCancer || addDays(assessment.Date, 0) <= current.startDate || assessment.Date > endDate {
			continue
		}
		outcome, err := r.terms.ResolveOutcome(assessment.Status)
		if err != nil {
			missingReason = r.describeError(err)
			continue
		}
		dropReason = reasonNotEvaluable
		isEvaluable, hasResponse = isEvaluable || outcome != mapping.NotEvaluable, hasResponse || isResponse(outcome)
		if outcome == mapping.ProgressiveDisease {
			break
		}
	}
	if isEvaluable || missingReason != "" {
		return hasResponse, missingReason
	}
	return false, dropReason
}
