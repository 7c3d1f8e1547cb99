package mcode

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"tolvera.example/oncopool/internal/ingest/mapping"
	"tolvera.example/oncopool/internal/ingest/review"
	"tolvera.example/oncopool/internal/ingest/timeline"
)

// Reasons for leaving a resource out of a chart.
const (
	reasonPlaceholderDate = "the date is a placeholder, in the future or before the patient's birth; it is read as unknown"
	reasonBeforeDiagnosis = "the date precedes the onset of every primary cancer by over a year"
	reasonOtherCondition  = "the reason or focus is not a confirmed cancer"
	reasonSeveralCancers  = "the patient has several primary cancers, and neither focus nor the date names one"
)

// Origin identifies the resource that a fact comes from.
type Origin struct {
	// Key is "Type/id".
	Key  string
	Date string
	// Cancers lists the primary cancers that the fact can belong to, by its references and its date.
	Cancers []*Cancer
}

// belongsTo reports whether the fact can belong to no other cancer than cancer.
func (o *Origin) belongsTo(cancer *Cancer) bool { return len(o.Cancers) == 1 && o.Cancers[0] == cancer }

// Assessment is an observation of the disease status.
type Assessment struct {
	Cancer *Cancer
	Date   timeline.Date
	Status mapping.Term

	statusRank int
}

// Note says why a resource is not used, or not as written.
type Note struct {
	Key, Reason string
	// TestName is the gene or the test, if the resource is a result.
	TestName string
	// UnreadGenes lists the genes of which the resource can hold a finding that the chart lacks, for one of Cancers.
	UnreadGenes []string
	Cancers     []*Cancer
	// Date is that of the sample, if the resource is a dated result.
	Date timeline.Date
	// ConflictGene is set if the chart's finding for that gene contradicts the resource.
	ConflictGene string
	// IsUnnamedVariant is true if the resource states a variant, but no symbol of its gene.
	IsUnnamedVariant bool
	// IsVariantTest is true for a test of the sequence, and IsStain for a test of the protein. A mere mention is neither.
	IsVariantTest, IsStain bool
	measuredGenes          stringList
}

// Chart holds the oncology facts of one person. No date in it is a placeholder.
type Chart struct {
	PatientID string
	// Exclusion says why the chart holds no facts, as for a test patient, or is empty.
	Exclusion string
	// HasPatient is false without a Patient resource. It is then unknown whether the patient has died.
	HasPatient bool
	// Death can be unknown although IsDeceased is true.
	IsDeceased          bool
	Death, LastContact  timeline.Date
	Cancers             []*Cancer
	Doses               []Dose
	Assessments         []Assessment
	PerformanceStatuses []timeline.PerformanceStatus
	ExcludedDoses       []ExcludedDose
	Notes               []Note
	UnresolvedTerms     []UnresolvedTerm
	// HasUndiagnosedTreatment is set for a patient of an export who has an anticancer treatment, but no cancer.
	HasUndiagnosedTreatment bool
	// LatestUnread is the last Observation that is no contact, because it can state or hide a death.
	LatestUnread UnreadRecord
	// OtherMedications holds the product of each medication that is no cancer treatment.
	OtherMedications []*Medication

	findings         []finding // sorted by date
	spreads          []spread
	qualifiedResults []qualifiedResult
	// cancersByKey has several cancers for a Condition that fits more than one.
	cancersByKey map[string][]*Cancer
	// otherConditions has every other Condition.
	otherConditions map[string]otherCondition
}

// chartSource holds what a Collector has of one person. patient is nil without a Patient resource.
type chartSource struct {
	patient     *patient
	records     []*record
	contactDate string
	// hospitalDeath is the result of readHospitalDeath.
	hospitalDeath *string
	latestUnread  UnreadRecord
}

// otherCondition holds the fields of content that matter to the resources that refer to a Condition.
type otherCondition struct {
	isCancerRelated, statesNoDisease bool
	nameItem                         stringList
}

type chartBuilder struct {
	*Collector
	*Chart
	birth timeline.Date
	// sortedRecords holds the patient's records in order of their keys.
	sortedRecords []*record
	// statedDeath is the date of death that a statedFact gives, and latestDeath one by which the patient had died.
	statedDeath, latestDeath timeline.Date
	// excludedStarts holds the start of each anticancer medication that is no dose, such as one for the bladder.
	excludedStarts []timeline.Date
	// recordedTherapyKeys holds the therapyKey of each anticancer medication.
	recordedTherapyKeys []string
	// scoreTextDates has the date of each content with isScoreText.
	scoreTextDates []timeline.Date
	// exclusionsByKey says why the implications of a variant make it no alteration. It is "" if one of them does not.
	exclusionsByKey map[string]string
	// isPathogenicByKey and isAmbiguousByKey mark the variants with such an implication.
	isPathogenicByKey, isAmbiguousByKey map[string]bool
	// negativeVersions can replace unreadVersions.
	unreadVersions, negativeVersions []resultVersion
}

func (c *Collector) buildChart(patientID string, source *chartSource) *Chart {
	person := cmp.Or(source.patient, &patient{})
	if person.isTestData {
		return &Chart{PatientID: patientID, Exclusion: "the Patient is a test patient, by its security label, tag or name"}
	}
	b := &chartBuilder{
		Collector: c, Chart: &Chart{
			PatientID: patientID, HasPatient: source.patient != nil, LastContact: toRange(source.contactDate),
			cancersByKey: map[string][]*Cancer{}, otherConditions: map[string]otherCondition{},
		},
		exclusionsByKey: map[string]string{}, isPathogenicByKey: map[string]bool{}, isAmbiguousByKey: map[string]bool{},
	}
	if birth := toRange(person.birthDate); birth.IsBefore(b.latestDay) {
		b.birth = birth
	}
	b.Death = toRange(b.cleanDate(person.deathDate))
	b.IsDeceased = person.isDeceased || source.hospitalDeath != nil || b.Death.IsKnown || person.deathDate != "" && !toRange(person.deathDate).IsPlaceholder(c.deathCounts[person.deathDate])
	if person.deathDate != "" && !b.Death.IsKnown {
		b.Notes = append(b.Notes, Note{Key: "Patient/" + patientID, Reason: reasonPlaceholderDate})
	}
	// If no Patient has a date of death, the dates of the deaths in hospital would pass for a record of all deaths.
	if hasDeathDates := len(c.deathCounts) > 1; source.hospitalDeath != nil && !b.Death.IsKnown && hasDeathDates {
		b.Death = toRange(b.cleanDate(*source.hospitalDeath))
	}
	slices.SortFunc(source.records, func(first, second *record) int { return strings.Compare(first.key, second.key) })
	b.sortedRecords = source.records
	b.addReferenceTargets(source.records)
	if b.Exclusion != "" {
		return &Chart{PatientID: patientID, Exclusion: b.Exclusion}
	}
	var kindCounts [kindSkipped + 1]int
	for _, item := range source.records {
		kindCounts[item.content.Value().kind]++
	}
	b.Doses, b.findings = slices.Grow(b.Doses, kindCounts[kindDose]), slices.Grow(b.findings, kindCounts[kindVariant])
	for _, cancer := range b.Cancers {
		b.addImpliedFindings(cancer)
	}
	for _, item := range source.records {
		if kind := item.content.Value().kind; len(b.Cancers) > 0 || kind == kindSkipped || kind == kindNone {
			b.addFact(item)
		}
	}
	if len(b.Cancers) == 0 {
		b.reviewUndiagnosedTreatment()
	}
	b.selectDeath()
	b.LatestUnread = source.latestUnread
	b.addTherapies()
	b.dateOrdersByDoses()
	b.removeWithheldOrders()
	b.addVoidDoses()
	b.addScoreTexts()
	b.removeReplacedAssessments()
	if len(b.Cancers) > 1 {
		b.attributeDosesByDrug()
	}
	slices.SortStableFunc(b.findings, func(first, second finding) int { return strings.Compare(first.Date, second.Date) })
	b.removeReplacedResults()
	b.clearReplacedUnreadGenes()
	b.removeOtherAssayResults()
	b.noteStaleSequencing()
	b.markUnreadMeasurements()
	b.sortStageGroups()
	b.resolveSpreads()
	return b.Chart
}

// reviewUndiagnosedTreatment sets HasUndiagnosedTreatment, and then reports the Conditions that can be the cancer.
func (b *chartBuilder) reviewUndiagnosedTreatment() {
	b.HasUndiagnosedTreatment = b.UnreadCodes != nil && slices.ContainsFunc(b.sortedRecords, func(item *record) bool {
		read := item.content.Value()
		return read.isTherapy || read.kind == kindDose && b.getMedication(item).mayBeAnticancer
	})
	for _, item := range b.sortedRecords {
		if b.HasUndiagnosedTreatment {
			b.addUnresolvedTerms(item.key, b.otherConditions[item.key].nameItem, false)
		}
	}
}

// cleanDate returns "" for a placeholder.
func (b *chartBuilder) cleanDate(date string) string {
	if b.isPlaceholder(date, b.birth) {
		return ""
	}
	return date
}

// addReferenceTargets reads the Conditions and the implications, on which the other resources depend.
func (b *chartBuilder) addReferenceTargets(records []*record) {
	var conditions []*Cancer
	diagnoses := map[storedTerm]bool{}
	therapyCount := 0
	morphologies := b.listStatedMorphologies(records)
	if morphologies[""] != nil && countCancerRecords(records) > 1 {
		delete(morphologies, "")
	}
	for _, item := range records {
		read := item.content.Value()
		if read.isTherapy || read.statesSetting(item) {
			if therapyCount++; therapyCount > maxTherapyCount {
				b.Exclusion = fmt.Sprintf("the count of therapy records exceeds the limit of %d", maxTherapyCount)
				return
			}
		}
		switch {
		case read.kind == kindCancer:
			diagnoses[read.term] = true
			if len(diagnoses) > maxDiagnosisCount {
				b.Exclusion = fmt.Sprintf("the count of distinct cancer diagnoses exceeds the limit of %d", maxDiagnosisCount)
				return
			}
			conditions = append(conditions, b.newCancer(item, slices.Concat(morphologies[item.key], morphologies[""])))
		case item.hasType("Condition"):
			b.otherConditions[item.key] = otherCondition{read.isCancerRelated, read.statesNoDisease, read.nameItem}
		case read.kind == kindImplication:
			for _, target := range item.references.Value().focus.listItems() {
				key := b.resolveReference(target)
				b.isPathogenicByKey[key], b.isAmbiguousByKey[key] = b.isPathogenicByKey[key] || read.isPathogenic, b.isAmbiguousByKey[key] || read.isAmbiguous
				if _, isClassified := b.exclusionsByKey[key]; !isClassified || read.exclusion == "" {
					b.exclusionsByKey[key] = read.exclusion
				}
			}
		}
	}
	b.addCancers(conditions)
}

func (b *chartBuilder) addAssessment(origin Origin, status mapping.Term, statusRank int) {
	b.Assessments = append(b.Assessments, Assessment{origin.Cancers[0], toRange(origin.Date), status, statusRank})
	b.addUnresolvedNames(origin.Key, listUnresolvedNames(b.mapping.Outcomes, status, func(name mapping.Term) *review.Item {
		_, err := b.mapping.ResolveOutcome(name)
		item, _ := errors.AsType[*review.Item](err)
		return item
	}))
}

// removeReplacedAssessments keeps, for each cancer and day, the assessments with the latest status, such as corrected after preliminary.
func (b *chartBuilder) removeReplacedAssessments() {
	type scan struct {
		cancer *Cancer
		date   timeline.Date
	}
	highestRanks := map[scan]int{}
	for _, assessment := range b.Assessments {
		key := scan{assessment.Cancer, assessment.Date}
		highestRanks[key] = max(highestRanks[key], assessment.statusRank)
	}
	b.Assessments = slices.DeleteFunc(b.Assessments, func(assessment Assessment) bool {
		return assessment.Date.First == assessment.Date.Last && assessment.statusRank < highestRanks[scan{assessment.Cancer, assessment.Date}]
	})
}

func (b *chartBuilder) addFact(item *record) {
	read := item.content.Value()
	b.addStatedFacts(item, &read)
	b.addContent(item, &read, item.dates.Value())
}

// addContent adds read, which is the content of item or one of its statedFacts.
func (b *chartBuilder) addContent(item *record, read *content, stated dates) {
	origin := Origin{Key: item.key, Date: cmp.Or(b.cleanDate(stated.start), b.cleanDate(stated.recorded))}
	if read.hasScore {
		b.PerformanceStatuses = append(b.PerformanceStatuses, timeline.PerformanceStatus{Date: toRange(origin.Date), ECOG: read.ecog, IsPoor: read.hasPoorECOG})
	}
	switch read.kind {
	case kindNone, kindImplication:
		// The terms of a void dose or a therapy matter only to the doses that inherit them.
		if !read.isVoidDose && !read.isTherapy && !item.hasType("Procedure") {
			b.addUnresolvedTerms(item.key, read.reviewItems, read.isAmbiguous)
		}
	case kindSpread:
		b.addUnresolvedTerms(item.key, read.reviewItems, read.condition.isUnclear)
		named, _, _ := b.resolveTargets(item, read)
		next := spread{key: item.key, date: cmp.Or(origin.Date, unknownDate), spreadState: read.condition.spreadState, cancers: named}
		if item.content.Value().kind == kindSpread && !item.hasType("Condition") {
			next.isCategory, next.isPathologic, next.statusRank = true, read.isPathologic, read.statusRank
		}
		b.spreads = append(b.spreads, next)
	case kindPerformance:
		b.addPerformanceStatus(origin, read)
	case kindDose:
		b.addDose(item, read)
	case kindVariant, kindMarkerTest:
		b.addFindings(item, read)
	case kindAssessment, kindStageGroup:
		b.addUnresolvedTerms(item.key, read.reviewItems, true)
		named, _, exclusion := b.resolveTargets(item, read)
		switch origin.Cancers = b.selectCancers(named, origin.Date); {
		case exclusion != "":
		case len(origin.Cancers) == 0:
			exclusion = reasonBeforeDiagnosis
		case len(origin.Cancers) > 1:
			exclusion = reasonSeveralCancers
		case origin.Date == "" && stated != (dates{}):
			exclusion = reasonPlaceholderDate
		case read.kind == kindStageGroup:
			group := stageGroup{Origin: origin, stage: read.stage, precedence: 1 + 2*read.statusRank, isPathologic: read.isPathologic}
			if read.isPathologic {
				group.precedence++
			}
			origin.Cancers[0].stageGroups, exclusion = append(origin.Cancers[0].stageGroups, group), read.note
		case origin.Date == "":
			exclusion = "the disease status has no date"
		default:
			b.addAssessment(origin, read.term.toTerm(), read.statusRank)
		}
		if exclusion != "" {
			b.Notes = append(b.Notes, Note{Key: item.key, Reason: exclusion})
		}
	case kindSkipped:
		b.Notes = append(b.Notes, Note{Key: item.key, Reason: read.note, UnreadGenes: []string{AnyGene}})
	}
}
