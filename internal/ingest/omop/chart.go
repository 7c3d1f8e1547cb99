package omop

import (
	"cmp"
	"slices"
	"strconv"

	"tolvera.example/oncopool/internal/ingest/mapping"
	"tolvera.example/oncopool/internal/ingest/review"
	"tolvera.example/oncopool/internal/ingest/timeline"
)

// Chart holds the facts of one patient. None of its dates is a placeholder.
type Chart struct {
	PatientID string
	// Location is the patient's first row.
	Location string
	// CancerType is "" or mapping.Ignore if DropReason is set.
	CancerType, DropReason string
	// Administrations have their settings. It is empty for a patient without an anticancer treatment.
	Administrations     []timeline.Administration
	Assessments         []timeline.Assessment
	Findings            []Finding
	PerformanceStatuses []timeline.PerformanceStatus
	Death, LastContact  timeline.Date
	// IsDeathUndated is set if the patient has died, or may have, after LastContact.
	IsDeathUndated bool
	// PossibleDeath is the day of the last record that is unread, or says that the patient is lost.
	// PossibleDeathItem is the item of the former.
	PossibleDeath     timeline.Date
	PossibleDeathItem *review.Item
	Unresolved        []Unresolved
	Notes             []Note

	stages []*event
	// spreadDate is that of the first metastasis, and relapseDate that of the first relapse or progression.
	spreadDate, relapseDate timeline.Date
}

// Finding is a dated text in the notation of a case file's biomarkers.
type Finding struct {
	Text     string
	Date     timeline.Date
	Location string
}

// Unresolved is a review item of a record.
type Unresolved struct {
	Item      *review.Item
	RowNumber int
	// RecordCount is 0 for a record that another Unresolved counts.
	RecordCount int
	// IsLoss is set if the patient has lost a course or an outcome to the item.
	IsLoss bool
}

// Note says why a record was not read as written.
type Note struct{ Location, Reason string }

// FormatLocation returns the location of a row.
func FormatLocation(rowNumber int) string { return "row " + strconv.Itoa(rowNumber) }

func (e *event) getLocation() string { return FormatLocation(e.rowNumber) }

func (e event) isTreatment() bool { return e.drug != nil || e.meaning == mapping.MeaningTreatment }

// chartBuilder sorts the events of one patient by what they state.
type chartBuilder struct {
	*Reader
	*Chart
	diagnoses       []*diagnosis
	diagnosisCounts map[*diagnosis]int
	diagnosisDate   timeline.Date
	// treatments holds the exposures, the episodes and the other records of a treatment.
	treatments, intents, variants, unread []*event
	// careEnd is the last day of a visit, and deadBy the first day on which the patient is known to be dead.
	careEnd, deadBy timeline.Date
}

func (r *Reader) buildChart(patientID string, events []event) *Chart {
	chart := &Chart{PatientID: patientID, Location: events[0].getLocation()}
	if !slices.ContainsFunc(events, event.isTreatment) {
		return chart
	}
	b := &chartBuilder{Reader: r, Chart: chart, diagnosisCounts: map[*diagnosis]int{}}
	for index := range events {
		b.addEvent(&events[index])
	}
	b.setDiagnosis(events[0].rowNumber)
	b.setDeath()
	b.addTreatments()
	b.setSettings()
	b.Findings = listFindings(b.variants)
	return chart
}

func (b *chartBuilder) addUnresolved(item *review.Item, e *event) {
	added := Unresolved{Item: item, RowNumber: e.rowNumber, RecordCount: max(e.recordCount, 1)}
	b.Unresolved = append(b.Unresolved, added)
}

func (b *chartBuilder) addLoss(item *review.Item, e *event) {
	b.Unresolved = append(b.Unresolved, Unresolved{Item: item, RowNumber: e.rowNumber, IsLoss: true})
}

func (b *chartBuilder) addEvent(e *event) {
	for _, date := range []*timeline.Date{&e.first, &e.last} {
		if !date.IsPlausible(timeline.Date{}, b.terms.Dates.GetLatestDay(b.today)) {
			*date = timeline.Date{}
		}
	}
	if e.item != nil {
		b.addUnresolved(e.item, e)
		b.unread = append(b.unread, e)
	}
	if e.diagnosis != nil {
		if b.diagnosisCounts[e.diagnosis] == 0 {
			b.diagnoses = append(b.diagnoses, e.diagnosis)
		}
		b.diagnosisCounts[e.diagnosis] += max(e.recordCount, 1)
		if !e.diagnosis.isMinor {
			b.diagnosisDate = timeline.SelectEarlier(b.diagnosisDate, e.first)
		}
	}
	switch {
	case e.table == tableVisit:
		b.LastContact = timeline.SelectLater(b.LastContact, e.last)
		if e.end.IsAtOrBefore(b.today) {
			b.careEnd = e.end
		}
	case e.table == tableDeath:
		b.addDeath(e)
	case e.isTreatment():
		b.treatments = append(b.treatments, e)
		if e.table == tableDrug && e.drug.drugs != nil || e.table == tableEpisode {
			b.LastContact = timeline.SelectLater(b.LastContact, e.last)
		}
	case e.variant != nil:
		b.variants = append(b.variants, e)
	case e.hasECOG:
		b.PerformanceStatuses = append(b.PerformanceStatuses,
			timeline.PerformanceStatus{Date: e.first, ECOG: e.ecog},
			timeline.PerformanceStatus{Date: e.last, ECOG: e.ecog})
	default:
		b.addMeaning(e)
	}
}

func (b *chartBuilder) addMeaning(e *event) {
	if e.stage != "" && e.first.IsKnown {
		b.stages = append(b.stages, e)
	}
	switch e.meaning {
	case mapping.MeaningAlive:
		b.LastContact = timeline.SelectLater(b.LastContact, e.last)
	case mapping.MeaningLost:
		b.addPossibleDeath(e)
	case mapping.MeaningDeath:
		b.addDeath(e)
	case mapping.MeaningDead:
		b.IsDeathUndated = true
		b.deadBy = timeline.SelectEarlier(b.deadBy, e.first)
	case mapping.MeaningMetastasis:
		b.spreadDate = timeline.SelectEarlier(b.spreadDate, e.first)
	case mapping.MeaningRelapse, mapping.ProgressiveDisease:
		b.relapseDate = timeline.SelectEarlier(b.relapseDate, e.first)
	case mapping.MeaningAdjuvant, mapping.MeaningNeoadjuvant, mapping.MeaningPalliative:
		b.intents = append(b.intents, e)
	default:
	}
	outcome := e.meaning.GetOutcome()
	for _, date := range slices.Compact([]timeline.Date{e.first, e.last}) {
		if outcome != "" && date.IsKnown {
			b.Assessments = append(b.Assessments, timeline.Assessment{
				Date: date, IsProgression: outcome == mapping.ProgressiveDisease,
				IsResponse: outcome == mapping.CompleteResponse || outcome == mapping.PartialResponse,
			})
		}
	}
}

// addDeath reads different dates of a death as any day between them.
func (b *chartBuilder) addDeath(e *event) {
	b.IsDeathUndated = true
	first := timeline.SelectEarlier(b.Death, cmp.Or(e.first, e.last))
	last := timeline.SelectLater(b.Death, cmp.Or(e.last, e.first))
	b.Death = timeline.Date{First: first.First, Last: last.Last, IsKnown: first.IsKnown}
}

// maxRecordDelay is the time after a death in which the CDM's conventions expect late records, in days.
const maxRecordDelay = 60

func (b *chartBuilder) setDeath() {
	if !b.Death.IsKnown && b.deadBy.IsKnown {
		b.Death = timeline.Date{First: min(b.LastContact.First, b.deadBy.First), Last: b.deadBy.Last, IsKnown: true}
	}
	switch {
	case b.Death.AddDays(maxRecordDelay).IsBefore(b.LastContact):
		b.Notes = append(b.Notes, Note{b.Location,
			"a visit or dose follows the death by over 60 days, so the patient counts as alive only until that death"})
		b.LastContact = timeline.NewDay(b.Death.First)
		b.Death = timeline.Date{}
	case b.Death.IsKnown:
		b.IsDeathUndated = false
		b.LastContact = timeline.SelectEarlier(b.LastContact, timeline.NewDay(b.Death.Last))
	case b.IsDeathUndated:
		b.Notes = append(b.Notes, Note{b.Location,
			"the death has no date, so the patient counts as alive only until the last contact"})
	default:
		for _, e := range b.unread { // An unread record after the last visit can be that of the death.
			if e.item.Table == review.CodeTableName && !e.last.IsAtOrBefore(b.careEnd) {
				b.addPossibleDeath(e)
			}
		}
	}
}

func (b *chartBuilder) addPossibleDeath(e *event) {
	if !b.PossibleDeath.IsKnown || b.PossibleDeath.IsBefore(e.last) {
		b.PossibleDeath = e.last
		b.PossibleDeathItem = e.item
	}
}

func (b *chartBuilder) setDiagnosis(rowNumber int) {
	selected, isSingle := b.selectDiagnosis(b.diagnoses, b.diagnosisCounts)
	switch {
	case selected == nil:
		b.DropReason = "the patient has no certain diagnosis of a primary cancer"
		for _, e := range b.unread {
			if e.decidesCourse {
				b.addLoss(e.item, e)
			}
		}
		return
	case !isSingle:
		b.DropReason = "the patient has several primary cancers, and a drug exposure does not say which one it treats"
		return
	case selected.cancerType == "":
		b.DropReason = "the cancer type is unresolved"
	case selected.cancerType == mapping.Ignore:
		b.DropReason = "the mapping ignores the diagnosis"
	}
	b.CancerType = selected.cancerType
	if selected.item != nil {
		isLoss := b.CancerType == "" && !selected.isMinor
		b.Unresolved = append(b.Unresolved, Unresolved{selected.item, rowNumber, 1, isLoss})
	}
	// These cancers have no metastatic stage. A drug before their diagnosis can treat another disease.
	tissue := b.terms.Definition.Vocabulary.GetTissue(b.CancerType)
	if selected.isHematologic() || slices.Contains([]string{"BRAIN", "LYMPH", "MYELOID"}, tissue) {
		b.spreadDate = timeline.SelectEarlier(b.spreadDate, b.diagnosisDate)
	}
}

// GetStage returns the stage at start. A stage below IV holds only until a metastasis or a relapse.
func (c *Chart) GetStage(start timeline.Date) (stage string) {
	for _, e := range c.stages {
		if e.first.IsAtOrBefore(start.AddDays(maxStagingDelay)) && stage != metastaticStage {
			stage = e.stage
		}
	}
	if stage != metastaticStage && c.hasAdvancedBy(start) {
		return ""
	}
	return stage
}
