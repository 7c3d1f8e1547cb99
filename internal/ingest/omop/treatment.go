package omop

import (
	"cmp"
	"slices"

	"tolvera.example/oncopool/internal/ingest/mapping"
	"tolvera.example/oncopool/internal/ingest/timeline"
	"tolvera.example/oncopool/internal/site/cohort"
)

// Periods, in days.
const (
	// maxStagingDelay is how long after the start of a regimen its metastasis or stage can be recorded.
	maxStagingDelay = 30
	// maxRecordDistance is how far from a regimen's drugs another record of that regimen can be dated.
	maxRecordDistance = 28
	// defaultSupplyDayCount is the supply of tablets whose record states none.
	defaultSupplyDayCount = 90
	// unclearRangeDayCount widens a start beyond a usable one, which withdraws each outcome that depends on it.
	unclearRangeDayCount = 31
)

const (
	reasonReported = "the medication is only reported, so another hospital may count it"
	reasonNoSpread = "the course has no stated intent, and no metastasis or relapse is recorded by its start, " +
		"so it can be adjuvant"
	reasonUnreadDrug = "the name of a drug is not understood, and is a review item of [drugs]; only its concept counts"
	reasonUnnamed    = "the treatment names no known drug; it counts for no therapy, but can end the previous course"
)

var unnamedDrug = timeline.Drug{Key: "(unknown)", Name: mapping.Other}

// addTreatments adds the records with known drugs, and then each other treatment that none of those explains.
func (b *chartBuilder) addTreatments() {
	var unexplained []*event
	for _, e := range b.treatments {
		if e.table == tableDrug || e.drug != nil && e.drug.items == nil {
			b.addDrugs(e)
		} else {
			unexplained = append(unexplained, e)
		}
	}
	knownCount := len(b.Administrations)
	for _, e := range unexplained {
		isExplained := func(date timeline.Date) bool {
			return slices.ContainsFunc(b.Administrations[:knownCount], func(a timeline.Administration) bool {
				// An episode starts a regimen, while a procedure can be any of its cycles.
				end := a.Start
				if e.table != tableEpisode {
					end = cmp.Or(a.End, a.Start)
				}
				return a.Start.IsAtOrBefore(date.AddDays(maxRecordDistance)) &&
					date.IsAtOrBefore(end.AddDays(maxRecordDistance))
			})
		}
		switch {
		case isExplained(e.first) && isExplained(e.last):
		case e.drug != nil && !e.drug.mayBeNoDrug:
			b.addDrugs(e)
		default:
			b.addUnnamedTreatment(e)
		}
	}
}

func (b *chartBuilder) addUnnamedTreatment(e *event) {
	administration := timeline.Administration{
		Location: e.getLocation(), Drug: unnamedDrug, Start: e.first, End: b.limitEnd(e), DropReason: reasonUnnamed,
	}
	if e.drug != nil {
		b.addUnresolved(e.drug.items[0], e)
		b.addLoss(e.drug.items[0], e)
		administration.Start.Last += unclearRangeDayCount
	}
	b.Administrations = append(b.Administrations, administration)
}

// limitEnd returns the last day of e's treatment. A stated end does not show that the patient was alive.
func (b *chartBuilder) limitEnd(e *event) timeline.Date {
	if !e.first.IsKnown {
		return timeline.Date{}
	}
	end := e.last
	if e.end.IsAtOrBefore(b.terms.Dates.GetLatestDay(b.today).AddDays(366)) {
		end = timeline.SelectLater(end, e.end)
	}
	return timeline.SelectLater(e.first, timeline.SelectEarlier(end, b.LastContact))
}

func (b *chartBuilder) addDrugs(e *event) {
	use := e.drug
	b.terms.RecordText(cohort.ReadingRegimen, mapping.NewTerm(use.name), "")
	if use.isLocal {
		if use.drugs != nil {
			b.Notes = append(b.Notes, Note{e.getLocation(), "a drug for the skin, the eye or the bladder is left out"})
		}
		return
	}
	if use.doubt != nil {
		b.addUnresolved(use.doubt, e)
		if !use.isDoubtNoted {
			use.isDoubtNoted = true
			b.Notes = append(b.Notes, Note{e.getLocation(), reasonUnreadDrug})
		}
	}
	for _, item := range use.items {
		b.addUnresolved(item, e)
		b.addLoss(item, e)
	}
	administration := timeline.Administration{Location: e.getLocation(), Start: e.first}
	if use.isReported {
		administration.DropReason = reasonReported
	} else if len(use.drugs) > 1 && b.terms.FindAmbiguousAcronym(use.name, b.CancerType) != "" {
		administration.DropReason = "the regimen has several meanings in this cancer type; [drugs] can name its drugs"
	}
	end := b.limitEnd(e)
	supplyEnd := e.supplyEnd
	if use.isOral && e.recordCount > 0 && !b.isTakenUnderRecord(use) {
		supplyEnd = timeline.SelectLater(supplyEnd, e.last.AddDays(defaultSupplyDayCount-1))
	}
	for _, given := range use.drugs {
		if reason := b.terms.DescribeOtherUse(given, b.CancerType, use.product); reason != "" {
			b.Notes = append(b.Notes, Note{administration.Location, reason})
			continue
		}
		administration.Drug = given
		administration.MayBeSupportive = e.table == tableDrug && b.terms.MayHaveOtherUse(given, b.CancerType)
		if end.IsBefore(supplyEnd) {
			supply := administration
			supply.SupplyDayCount = supplyEnd.First - e.first.First
			b.Administrations = append(b.Administrations, supply)
		}
		period := administration
		period.End = end
		b.Administrations = append(b.Administrations, period)
	}
}

// isTakenUnderRecord reports whether a month has a record of use on most days, as a ward has for each tablet.
// Any other oral record of one day is a supply, whatever its type says.
func (b *chartBuilder) isTakenUnderRecord(use *drugUse) bool {
	const minDayCount = 3
	return slices.ContainsFunc(b.treatments, func(e *event) bool {
		return e.drug == use && e.recordCount >= minDayCount && int(e.last.First-e.first.First) < 2*e.recordCount
	})
}

// hasAdvancedBy reports whether a regimen that starts on start treats a metastasis or a relapse.
func (c *Chart) hasAdvancedBy(start timeline.Date) bool {
	return c.spreadDate.IsAtOrBefore(start.AddDays(maxStagingDelay)) || c.relapseDate.IsAtOrBefore(start)
}

// findIntent returns the intent that is recorded nearest to start, or "". Of one day's, adjuvant holds.
func (b *chartBuilder) findIntent(start timeline.Date) (intent mapping.Meaning) {
	minDistance := int32(maxRecordDistance + 1)
	for _, e := range b.intents {
		distance := max(e.first.First-start.First, start.First-e.last.First, 0)
		if distance < minDistance || distance == minDistance && intent != "" && e.meaning == mapping.MeaningAdjuvant {
			minDistance, intent = distance, e.meaning
		}
	}
	return intent
}

// setSettings gives the drugs of each regimen the setting of its start.
func (b *chartBuilder) setSettings() {
	regimens := timeline.DeriveRegimens(b.Administrations, b.Assessments)
	settings := make([]timeline.Administration, len(regimens))
	for index := range regimens {
		start := regimens[index].Start
		switch intent := b.findIntent(start); {
		case intent == mapping.MeaningAdjuvant:
			settings[index].IsAdjuvant = true
		case intent != "" || b.hasAdvancedBy(start):
			settings[index].IsAdvanced = true
		default:
			settings[index] = timeline.Administration{IsAdjuvant: true, DropReason: reasonNoSpread}
			for _, e := range b.unread {
				if e.decidesCourse && e.first.IsAtOrBefore(start.AddDays(maxStagingDelay)) {
					b.addLoss(e.item, e)
				}
			}
		}
	}
	for index, regimenIndex := range timeline.ListRegimenIndexes(regimens, len(b.Administrations)) {
		if administration := &b.Administrations[index]; regimenIndex >= 0 {
			administration.IsAdjuvant = settings[regimenIndex].IsAdjuvant
			administration.IsAdvanced = settings[regimenIndex].IsAdvanced
			administration.DropReason = cmp.Or(administration.DropReason, settings[regimenIndex].DropReason)
		}
	}
}
