package importer

import (
	"cmp"
	"fmt"
	"slices"
	"sort"
	"strings"

	"tolvera.example/oncopool/internal/ingest/mcode"
	"tolvera.example/oncopool/internal/ingest/review"
	"tolvera.example/oncopool/internal/ingest/timeline"
	"tolvera.example/oncopool/internal/method/definition"
	"tolvera.example/oncopool/internal/method/eligibility"
	"tolvera.example/oncopool/internal/method/profile"
	"tolvera.example/oncopool/internal/site/cohort"
)

// maxHistoryLength bounds the administrations of one cancer, because each regimen is compared with them.
const maxHistoryLength = 100_000

const reasonUnreadTarget = "a finding in a target gene of the therapy is not understood"

const reasonUnclearUse = "the drug has a common other use, and nothing shows that it was given for the cancer, so a line or an outcome that depends on it is unknown; " +
	`in [drugs] of a mapping file, give it its therapy or "ignore"`

// cancerHistory is the dated record of one cancer of one patient, in any format.
// Its calendar dates are plausible or unknown.
type cancerHistory struct {
	patientID, cancerType string
	// dropReason, if set, drops every course.
	dropReason string
	// administrations holds every anticancer drug, also unknown ones and those outside the network.
	administrations     []timeline.Administration
	assessments         []timeline.Assessment
	findings            []timeline.Finding
	unreadResults       []unreadResult
	performanceStatuses []timeline.PerformanceStatus
	// getStage returns the stage at the start of a course.
	getStage func(start timeline.Date) string
	// lastContact need not cover the administrations and assessments.
	death, lastContact timeline.Date
	// isDeathUndated is set if the patient has died on an unknown date.
	isDeathUndated bool
	// isDeathUnrecorded is set if the export cannot say whether the patient has died.
	isDeathUnrecorded bool
}

// setRelapses gives each administration the last of dates, or of the progressions, up to its start.
func (h *cancerHistory) setRelapses(dates []timeline.Date) {
	for _, assessment := range h.assessments {
		if assessment.IsProgression {
			dates = append(dates, assessment.Date.AddDays(1)) // A dose on the day of the scan is the last of the earlier treatment.
		}
	}
	slices.SortFunc(dates, func(a, b timeline.Date) int { return cmp.Compare(a.Last, b.Last) })
	for index := range h.administrations {
		administration := &h.administrations[index]
		if count := sort.Search(len(dates), func(position int) bool { return dates[position].Last > administration.Start.First }); count > 0 {
			administration.Relapse = dates[count-1]
		}
	}
}

// checkPossibleDeath counts the patient as alive only until the last contact, if a record that can be the death follows
// that contact on day, and the contact precedes the longest landmark of a treatment. item is that of an unread
// record, and nil for one that says that the patient is lost.
func (r *Result) checkPossibleDeath(history *cancerHistory, day timeline.Date, item *review.Item, location string) {
	const landmarkDayCount = 365
	if !day.IsKnown || history.death.IsKnown || history.isDeathUndated {
		return
	}
	lastContact := history.lastContact
	var lastStart timeline.Date
	for _, administration := range history.administrations {
		lastStart = timeline.SelectLater(lastStart, administration.Start)
		if !administration.IsOrder {
			lastContact = timeline.SelectLater(lastContact, administration.Start)
			lastContact = timeline.SelectLater(lastContact, administration.End)
		}
	}
	for _, assessment := range history.assessments {
		lastContact = timeline.SelectLater(lastContact, assessment.Date)
	}
	if day.IsAtOrBefore(lastContact) || lastStart.AddDays(landmarkDayCount).IsAtOrBefore(lastContact) {
		return
	}
	history.isDeathUndated = true
	cause := "the patient is lost after the last contact"
	if item != nil {
		cause = "an unread record follows the last contact and can be a death"
		r.Review.AddOccurrences(item, location, history.patientID, 0)
	}
	r.addNote(location, cause+", so the patient counts as alive only until that contact")
}

// unreadResult is the first result of one gene and kind of test that is left out, but can be an alteration.
type unreadResult struct {
	// gene is mcode.AnyGene for a variant without a symbol.
	gene string
	// isVariantTest is false for a marker's score, a mere mention of the gene or a correction to a negative value.
	isVariantTest bool
	sampled       timeline.Date
}

// expandUnreadResults returns h.unreadResults, with a variant without a symbol as a mention of the targets of each therapy for which course has no result.
func (h *cancerHistory) expandUnreadResults(networkDefinition *definition.Definition, course *cohort.Course) (results []unreadResult) {
	for _, unread := range h.unreadResults {
		if unread.gene != mcode.AnyGene {
			results = append(results, unread)
			continue
		}
		var targets, testedTargets []string
		for _, therapy := range networkDefinition.Therapies {
			targets = append(targets, therapy.TargetGenes...)
			singleTherapy := definition.Definition{Therapies: []eligibility.Therapy{therapy}}
			if slices.ContainsFunc(course.Biomarkers, func(held profile.Biomarker) bool {
				return !held.IsExpressionOnly() && (therapy.IsTargetNamedBy(held) || held.IsAlteration() && singleTherapy.HasAlternativeTarget(held.Gene))
			}) {
				testedTargets = append(testedTargets, therapy.TargetGenes...)
			}
		}
		for _, gene := range targets {
			if !slices.Contains(testedTargets, gene) {
				results = append(results, unreadResult{gene: gene, sampled: unread.sampled})
			}
		}
	}
	return results
}

// listUnreadGenes returns the sorted genes with an unread result up to start that nothing in course outweighs.
// An alteration of the gene outweighs every result. Any result of the gene, or a therapy that needs no target, outweighs a score or a mention.
func (h *cancerHistory) listUnreadGenes(definition *definition.Definition, course *cohort.Course, start timeline.Date) (genes []string) {
	for _, unread := range h.expandUnreadResults(definition, course) {
		isOutweighedBy := func(held profile.Biomarker) bool {
			isSameTest := held.Gene == unread.gene || strings.HasPrefix(held.Gene, "BRCA") && strings.HasPrefix(unread.gene, "BRCA")
			return isSameTest && !held.IsExpressionOnly() && (held.IsAlteration() || !unread.isVariantTest)
		}
		needsNoTarget := func(therapy eligibility.Therapy) bool {
			return !unread.isVariantTest && slices.Contains(therapy.TargetGenes, unread.gene) && !therapy.NeedsTargetIn(course.CancerType)
		}
		if (!unread.sampled.IsKnown || unread.sampled.IsAtOrBefore(start)) &&
			!slices.ContainsFunc(course.Biomarkers, isOutweighedBy) && !slices.ContainsFunc(definition.Therapies, needsNoTarget) {
			genes = append(genes, unread.gene)
		}
	}
	slices.Sort(genes)
	return slices.Compact(genes)
}

// addHistory derives the courses of history, and adds or drops each one.
func (r *Result) addHistory(history *cancerHistory) error {
	if len(history.administrations) > maxHistoryLength {
		return fmt.Errorf("%s: the patient's administration count exceeds the limit of %d", history.administrations[0].Location, maxHistoryLength)
	}
	lastContact := history.lastContact
	for _, administration := range history.administrations {
		if !administration.HasUsableStart() {
			r.addDropped(administration.Location, cmp.Or(administration.DropReason, "the medication has no start date that is exact to a month"))
		} else if !administration.IsOrder {
			lastContact = timeline.SelectLater(lastContact, timeline.SelectLater(administration.Start, administration.End))
		}
	}
	for _, assessment := range history.assessments {
		lastContact = timeline.SelectLater(lastContact, assessment.Date)
	}
	regimens := timeline.DeriveRegimens(history.administrations, history.assessments)
	for index, regimen := range regimens {
		course := cohort.Course{
			PatientID: history.patientID, CancerType: history.cancerType, Stage: history.getStage(regimen.Start),
			Drugs: listDrugNames(regimen.Drugs), IsCombination: regimen.IsCombination,
			ECOG: timeline.SelectECOG(history.performanceStatuses, regimen.Start),
		}
		r.setDrugLists(&course, regimens, index)
		if !r.isLineAbsent {
			course.Line = min(regimen.Line, profile.MaxLine)
		}
		if isResponse, isEvaluable := regimen.FindBestResponse(history.assessments); isEvaluable {
			course.Outcomes[responseIndex] = cohort.NewOutcome(isResponse)
		}
		followUp := timeline.FollowUp{
			Start: regimen.Start, NextTreatment: regimen.NextTreatment, HasUndatedTreatment: regimen.HasUndatedTreatment,
			Death: history.death, IsDeathUndated: history.isDeathUndated, LastContact: lastContact,
		}
		course.Biomarkers, followUp.Report = timeline.SelectFindings(history.findings, regimen.Start)
		if history.isDeathUnrecorded {
			followUp = timeline.FollowUp{}
		}
		dropReason := cmp.Or(history.dropReason, regimen.DropReason)
		if dropReason == "" && regimen.IsAdjuvant {
			dropReason = reasonAdjuvant
		}
		if dropReason == "" && regimen.MayBeSupportive {
			dropReason = reasonUnclearUse
		}
		course.UnreadGenes = history.listUnreadGenes(r.definition, &course, regimen.Start)
		if dropReason == "" && cohort.HasUnreadTarget(r.definition, r.resolveTherapies(&course), course.UnreadGenes) {
			dropReason = reasonUnreadTarget
			r.DefinitionDependentRowCount++
			r.DependentTerms.AddDroppedCourse(r.definition, &course, course.UnreadGenes)
		}
		var followUpIndex int32
		if dropReason == "" {
			followUpIndex, dropReason = r.completeCourse(&course, followUp)
		}
		if dropReason != "" {
			r.addDropped(regimen.Location, dropReason)
		} else {
			r.addCourse(&course, followUpIndex, func() string { return regimen.Location })
		}
	}
	if len(r.Courses) > cohort.MaxCourseCount {
		return fmt.Errorf("course count exceeds the limit of %d", cohort.MaxCourseCount)
	}
	return nil
}

func listDrugNames(drugs []timeline.Drug) []string {
	names := make([]string, len(drugs))
	for index, given := range drugs {
		names[index] = given.Name
	}
	return names
}
