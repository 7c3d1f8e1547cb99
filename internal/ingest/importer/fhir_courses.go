package importer

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"tolvera.example/oncopool/internal/ingest/mapping"
	"tolvera.example/oncopool/internal/ingest/mcode"
	"tolvera.example/oncopool/internal/ingest/review"
	"tolvera.example/oncopool/internal/ingest/timeline"
	"tolvera.example/oncopool/internal/method/profile"
)

// chartImporter converts charts to one history per cancer.
type chartImporter struct {
	terms  *mapping.Mapping
	result *Result
	// notedMedications holds the products that a note already names as no cancer treatment.
	notedMedications map[*mcode.Medication]bool
}

func addCollectedResources(collector *mcode.Collector, terms *mapping.Mapping, result *Result) error {
	for _, entry := range collector.ListUnreadTypes() {
		result.addNote(entry.FirstLocation, "the resource type is not read")
		result.Review.AddOccurrences(&entry.Item, entry.FirstLocation, "", entry.OccurrenceCount)
	}
	export, err := collector.TakeExport()
	if err != nil {
		return err
	}
	for _, key := range export.OrphanKeys {
		result.addDropped(key, "the resource does not identify a Patient of the export")
	}
	result.MergedPatientIDs = export.MergedIDs
	for _, id := range slices.Sorted(maps.Keys(export.MergedIDs)) {
		result.addNote("Patient/"+id, "a link or an equal record number merges the patient into another")
	}
	importer := chartImporter{terms, result, map[*mcode.Medication]bool{}}
	for chart := range export.Charts {
		if err := importer.addChart(chart); err != nil {
			return err
		}
	}
	return nil
}

func (i chartImporter) addChart(chart *mcode.Chart) error {
	result, location := i.result, "Patient/"+chart.PatientID
	if chart.Exclusion != "" {
		result.addDropped(location, chart.Exclusion)
		return nil
	}
	for _, note := range chart.Notes {
		result.addNote(note.Key, note.Reason)
	}
	for _, term := range chart.UnresolvedTerms {
		affectedID := ""
		if term.IsLoss && len(chart.Doses) > 0 {
			affectedID = chart.PatientID
		}
		result.Review.Add(term.Item, term.Key, affectedID)
	}
	if chart.HasUndiagnosedTreatment {
		result.addNote(location, "the patient has an anticancer treatment, but no Condition that is read as a cancer")
	}
	if len(chart.Cancers) == 0 {
		result.addDropped(location, "the patient has no confirmed primary cancer condition")
		return nil
	}
	if len(chart.Doses) > 0 {
		result.UncountedPatientIDs = append(result.UncountedPatientIDs, chart.PatientID) // countPatients removes those with a course.
	}
	if !chart.HasPatient && len(chart.Doses) > 0 {
		result.addNote(location, "the export lacks the Patient resource, which would hold a death, so the courses have no landmark outcome")
	}
	for _, product := range chart.OtherMedications {
		if !i.notedMedications[product] {
			i.notedMedications[product] = true
			result.addNote(product.Name, "the medication is not read as an anticancer drug; if it is one, add it to [drugs]")
		}
	}
	courseCount, droppedCount := len(result.Courses), len(result.Dropped)
	for _, note := range chart.ExcludedDoses {
		result.addDropped(note.Key, note.Reason)
	}
	for _, cancer := range chart.Cancers {
		if history := i.buildHistory(chart, cancer); history != nil {
			if err := result.addHistory(history); err != nil {
				return err
			}
		}
	}
	if len(result.Courses) == courseCount {
		result.addDropped(location, summarizeReasons(result.Dropped[droppedCount:]))
	}
	return nil
}

// summarizeReasons says why a patient has no course, given the patient's dropped medications.
func summarizeReasons(dropped []Remark) string {
	if len(dropped) == 0 {
		return "the patient has no cancer-related medication"
	}
	var reasons []string
	for _, remark := range dropped {
		reasons = append(reasons, remark.Reason)
	}
	slices.Sort(reasons)
	return "no course of the patient is usable: " + strings.Join(slices.Compact(reasons), "; ")
}

// reportError returns the reason for dropping a course whose term has no translation, and records its review item.
func (i chartImporter) reportError(err error, location, patientID string) string {
	item, isItem := errors.AsType[*review.Item](err)
	if !isItem {
		return err.Error()
	}
	i.result.Review.Add(item, location, patientID)
	return fmt.Sprintf("the mapping lacks [%s] %q", item.Table, item.Key)
}

// buildHistory returns nil for an untreated cancer. It resolves every term, so that one check lists all missing mappings.
func (i chartImporter) buildHistory(chart *mcode.Chart, cancer *mcode.Cancer) *cancerHistory {
	history := &cancerHistory{
		patientID: chart.PatientID, cancerType: cancer.Type, getStage: func(start timeline.Date) string { return chart.GetStage(cancer, start) },
		death: chart.Death, isDeathUndated: chart.IsDeceased && !chart.Death.IsKnown, lastContact: chart.LastContact, isDeathUnrecorded: !chart.HasPatient,
		performanceStatuses: chart.PerformanceStatuses,
	}
	for _, dose := range chart.Doses {
		if slices.Contains(dose.Cancers, cancer) {
			if history.administrations == nil {
				history.administrations = make([]timeline.Administration, 0, len(chart.Doses))
			}
			i.addDose(history, chart, dose)
		}
	}
	switch {
	case len(history.administrations) == 0:
		return nil
	case cancer.Err != nil:
		history.dropReason = i.reportError(cancer.Err, "Patient/"+chart.PatientID, chart.PatientID)
	case cancer.Type == mapping.Ignore:
		history.dropReason = reasonIgnoredType
	}
	for _, assessment := range chart.Assessments {
		if assessment.Cancer != cancer {
			continue
		}
		if outcome, err := i.terms.ResolveOutcome(assessment.Status); err != nil {
			history.dropReason = i.reportError(err, "Patient/"+chart.PatientID, chart.PatientID)
		} else if outcome != mapping.NotEvaluable {
			history.assessments = append(history.assessments,
				timeline.Assessment{Date: assessment.Date, IsResponse: isResponse(outcome), IsProgression: outcome == mapping.ProgressiveDisease})
		}
	}
	history.findings, history.unreadResults = chart.ListFindings(cancer), i.listUnreadResults(chart, cancer)
	history.setRelapses(chart.ListRelapseDates(cancer))
	i.result.checkPossibleDeath(history, chart.LatestUnread.Day, chart.LatestUnread.Item, "Patient/"+chart.PatientID)
	return history
}

// listUnreadResults returns the value of cancerHistory.unreadResults for cancer, in any order.
func (i chartImporter) listUnreadResults(chart *mcode.Chart, cancer *mcode.Cancer) (results []unreadResult) {
	firstDates := map[unreadResult]timeline.Date{}
	for _, note := range chart.Notes {
		for _, gene := range note.UnreadGenes {
			// A stain is no alteration of most genes.
			key := unreadResult{gene: gene, isVariantTest: note.IsVariantTest}
			isGene := i.terms.Definition.Vocabulary.HasGene(gene) || note.IsUnnamedVariant
			isExpression := note.IsStain && profile.Biomarker{Gene: gene, Variant: "positive"}.IsExpressionOnly()
			first, isListed := firstDates[key]
			if (len(note.Cancers) == 0 || slices.Contains(note.Cancers, cancer)) && isGene && !isExpression &&
				(!isListed || !note.Date.IsKnown || note.Date.IsBefore(first)) {
				firstDates[key] = note.Date
			}
		}
	}
	for result, date := range firstDates {
		result.sampled = date
		results = append(results, result)
	}
	return results
}

func (i chartImporter) listResponseDates(chart *mcode.Chart, cancer *mcode.Cancer) (dates []timeline.Date) {
	for _, assessment := range chart.Assessments {
		if outcome, err := i.terms.ResolveOutcome(assessment.Status); assessment.Cancer == cancer && err == nil && isResponse(outcome) {
			dates = append(dates, assessment.Date)
		}
	}
	return dates
}

// unattributedRangeDayCount widens the start of a dose that may treat another cancer beyond a usable
// start. The dose then forms no regimen, and withdraws every line and outcome that would depend on it.
const unattributedRangeDayCount = 31

// defaultSupplyDayCount is the supply of an oral prescription that states none, as in the OMOP query.
const defaultSupplyDayCount = 90

func (i chartImporter) addDose(history *cancerHistory, chart *mcode.Chart, dose mcode.Dose) {
	administration := timeline.Administration{
		Location: dose.Key, Start: dose.Start, End: dose.End, IsOngoing: dose.IsOngoing, IsAdjuvant: dose.IsAdjuvant,
		IsAdvanced: dose.IsAdvanced, IsStartEstimated: dose.IsStartEstimated,
		// An active statement is left open as often as an order.
		IsOrder: dose.Kind != mcode.Administered && (dose.Kind != mcode.Stated || dose.IsOngoing),
	}
	if !dose.HasNoResponse {
		administration.SupplyDayCount = dose.SupplyDayCount
		if dose.SupplyDayCount == 0 && dose.Kind == mcode.Ordered && dose.Medication.IsOral() {
			administration.SupplyDayCount = defaultSupplyDayCount
		}
	}
	switch {
	case len(dose.Cancers) > 1:
		administration.DropReason = "the patient has several primary cancers, and neither the reason nor the date names one"
		administration.Start.Last += unattributedRangeDayCount
	case dose.Medication.IsUnnamed():
		administration.DropReason = "the export names no drug of the therapy"
		if dose.MayContinue {
			administration.Start.Last += unattributedRangeDayCount
		}
	case dose.HasUnresolvedReason:
		administration.DropReason = "the reason or the source of the medication is not understood"
		administration.Start.Last += unattributedRangeDayCount
	case dose.Kind == mcode.Reported:
		administration.DropReason = "the medication is only reported or was given elsewhere, so another hospital may count it"
	case dose.HasNoResponse && administration.HasUsableStart():
		history.assessments = append(history.assessments, timeline.Assessment{Date: chart.FindStopDate(&dose, i.listResponseDates(chart, dose.Cancers[0])), IsProgression: true})
	}
	for _, missing := range dose.Medication.Missing {
		administration.DropReason = i.reportError(missing, dose.Key, history.patientID)
	}
	if len(dose.Medication.Drugs) > 1 {
		if acronym := i.terms.FindAmbiguousAcronym(dose.Medication.Name, history.cancerType); acronym != "" {
			administration.DropReason = fmt.Sprintf("%s has several meanings in this cancer type; [drugs] in a mapping file can name its drugs", strings.ToUpper(acronym))
		}
	}
	for _, administration.Drug = range dose.Medication.Drugs {
		administration.MayBeSupportive = !dose.IsForCancer && i.terms.MayHaveOtherUse(administration.Drug, history.cancerType)
		reason := i.terms.DescribeOtherUse(administration.Drug, history.cancerType, dose.Medication.Name)
		if administration.MayBeSupportive && dose.IsForSymptom {
			reason = "the drug was given for a symptom or a side effect"
		}
		if reason != "" {
			i.result.addDropped(dose.Key, reason)
		} else {
			history.administrations = append(history.administrations, administration)
		}
	}
}
