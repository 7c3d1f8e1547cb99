package cdshooks

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"tolvera.example/oncopool/internal/ingest/mapping"
	"tolvera.example/oncopool/internal/ingest/mcode"
	"tolvera.example/oncopool/internal/ingest/timeline"
	"tolvera.example/oncopool/internal/method/drug"
)

const (
	// cycleDayCount is the period within which the drugs of one regimen are given.
	cycleDayCount = 28
	// maxPauseDayCount is the longest time after its last dose for which a new order continues a drug.
	maxPauseDayCount = 90
	// maxIntervalDayCount is the longest cycle of a drug that is no depot, and maxDelayDayCount how late its next dose can be.
	maxIntervalDayCount, maxDelayDayCount = 56, 14
	// maxDepotDayCount is the longest time that one injection of a GnRH analog lasts.
	maxDepotDayCount = 182
	// maxOrderDayCount is how long an open prescription lasts beside a later drug.
	maxOrderDayCount = 365
	// earlyRelapseDayCount is the period after an adjuvant drug in which a relapse suggests that it has failed.
	earlyRelapseDayCount = 365
	// maxSettingGapDayCount is the longest interval over which a dose without a setting has that of the drug's previous dose.
	maxSettingGapDayCount = 182
)

// history accounts for every medication of a chart that can concern one cancer: it is in priorDrugs, unreadItems or omittedDrugs, or is a known supportive drug.
type history struct {
	priorDrugs, unreadItems, omittedDrugs []string
	// reviewReason is set if the cancer was treated with an anticancer drug that is not identified.
	reviewReason string
	// hasFailedPlatinum is set if the cancer progressed under a platinum, or did not respond to it.
	hasFailedPlatinum bool
}

// exposure summarizes the doses of one drug.
type exposure struct {
	// firstDay and lastDay cover the doses that are not perioperative. They are unknown if none has a date.
	firstDay, lastDay timeline.Date
	isGiven           bool
	// periodStart is the first day since the last pause of over maxPauseDayCount.
	periodStart timeline.Date
	// recordedDay is the last day on which a record shows that the drug continues. lastDay can be the estimate for an open order.
	recordedDay timeline.Date
	// intervalDayCount is the latest time between two doses, unless that exceeds maxIntervalDayCount.
	intervalDayCount int32
	// endDay is the latest stated end.
	endDay timeline.Date
	// hasOpenOrder is true if lastDay is such an estimate.
	hasOpenOrder bool
	// hasFailed is true after a stop for lack of response, or a progression during the treatment.
	hasFailed bool
	// hasUnreadStopReason is that of the latest record. hasUnreadStatus is true if a disease status during the treatment is not understood.
	hasUnreadStopReason, hasUnreadStatus bool
	// isOpen is true if an undated record has not ended.
	isOpen bool
	// perioperativeStart is that of the latest dose that states an adjuvant or neoadjuvant setting. isPerioperative is the setting of the latest dose.
	perioperativeStart, perioperativeEnd timeline.Date
	isPerioperative                      bool
}

// readHistory finds the drugs that have treated cancer before the regimen of the selected drugs. Each of them counts as failed.
func readHistory(chart *mcode.Chart, cancer *mcode.Cancer, terms *mapping.Mapping, selected []string, today timeline.Date) (h history) {
	h.addUnusedMedications(chart)
	var doses []mcode.Dose
	for _, dose := range chart.Doses {
		if slices.Contains(dose.Cancers, cancer) && h.checkDose(dose) {
			doses = append(doses, dose)
		}
	}
	// Of one day, an order comes first, because often only it states the setting.
	slices.SortStableFunc(doses, func(first, second mcode.Dose) int {
		return cmp.Or(cmp.Compare(first.Start.First, second.Start.First), cmp.Compare(second.Kind, first.Kind))
	})
	exposures, relapses := map[string]*exposure{}, chart.ListRelapseDates(cancer)
	hasOtherUse := func(dose mcode.Dose, given timeline.Drug) bool {
		return !dose.IsForCancer && terms.MayHaveOtherUse(given, cancer.Type) || terms.DescribeOtherUse(given, cancer.Type, dose.Medication.Name) != ""
	}
	doses = slices.DeleteFunc(doses, func(dose mcode.Dose) bool {
		treatsCancer := false
		for _, given := range dose.Medication.Drugs {
			if hasOtherUse(dose, given) {
				h.omittedDrugs = append(h.omittedDrugs, describeDrug(given.Name, "it can have another use"))
			} else {
				treatsCancer = true
			}
		}
		return !treatsCancer
	})
	for index, dose := range doses {
		lastDay := estimateLastDay(dose, doses[:index], doses[index+1:], today)
		for _, given := range dose.Medication.Drugs {
			switch {
			case hasOtherUse(dose, given):
			case given.Name == mapping.Other:
				h.omittedDrugs = append(h.omittedDrugs, describeDrug(dose.Medication.Name, "it is none of the network's therapies"))
			default:
				exposures[given.Name] = cmp.Or(exposures[given.Name], &exposure{})
				exposures[given.Name].addDose(dose, lastDay, relapses)
			}
		}
	}
	for _, assessment := range chart.Assessments {
		if assessment.Cancer == cancer {
			outcome, err := terms.ResolveOutcome(assessment.Status)
			for _, given := range exposures {
				if given.coversAssessment(assessment.Date) {
					given.hasFailed = given.hasFailed || outcome == mapping.ProgressiveDisease
					given.hasUnreadStatus = given.hasUnreadStatus || err != nil && !assessment.IsImprovedOrStable()
				}
			}
		}
	}
	// A new drug with another use, such as megestrol for the appetite, does not change the regimen.
	selected = slices.DeleteFunc(slices.Clone(selected), func(name string) bool {
		given := timeline.Drug{Key: name, Name: name}
		return exposures[name] == nil && (terms.MayHaveOtherUse(given, cancer.Type) || terms.DescribeOtherUse(given, cancer.Type, name) != "")
	})
	h.classifyDrugs(exposures, selected, today)
	return h
}

// coversAssessment reports whether a disease status of date describes the drug. One of its first cycle describes the previous regimen.
func (e *exposure) coversAssessment(date timeline.Date) bool {
	return e.firstDay.AddDays(cycleDayCount).IsBefore(date) && date.IsAtOrBefore(e.lastDay.AddDays(maxPauseDayCount))
}

func describeDrug(name, reason string) string { return fmt.Sprintf("%.80s (%s)", name, reason) }

// addUnusedMedications lists the medications that the chart ties to no cancer.
func (h *history) addUnusedMedications(chart *mcode.Chart) {
	for _, dose := range chart.ExcludedDoses {
		if description := describeDrug(dose.Medication.Name, dose.Reason); dose.MayTreatCancer {
			h.unreadItems = append(h.unreadItems, description)
		} else {
			h.omittedDrugs = append(h.omittedDrugs, description)
		}
	}
	isListed := map[*mcode.Medication]bool{}
	for _, product := range chart.OtherMedications {
		switch {
		case len(product.Missing) == 0 || isListed[product]:
		case product.HasAnticancerName():
			h.unreadItems = append(h.unreadItems, describeDrug(product.Name, unknownDrugReason))
		default:
			h.omittedDrugs = append(h.omittedDrugs, describeDrug(product.Name, "no known anticancer drug"))
		}
		isListed[product] = true
	}
}

const unknownDrugReason = "the drug is not known; [drugs] in the mapping file can resolve it"

// checkDose reports whether the drugs of dose are known to have treated only this cancer. Otherwise it records why not.
func (h *history) checkDose(dose mcode.Dose) bool {
	var reason string
	switch {
	case len(dose.Medication.Missing) > 0:
		reason = unknownDrugReason
		if h.reviewReason == "" && len(dose.Cancers) == 1 && dose.Medication.HasAnticancerName() {
			h.reviewReason = "A prior therapy could not be used: " + describeDrug(dose.Medication.Name, reason) + "."
		}
	case len(dose.Cancers) > 1:
		reason = "neither its reason nor its date says which cancer it treats"
	case dose.HasUnresolvedReason:
		reason = "its reason or source is not understood"
	default:
		return true
	}
	h.unreadItems = append(h.unreadItems, describeDrug(dose.Medication.Name, reason))
	return false
}

// estimateLastDay returns the last day of dose. An order is often never closed, so an open one ends with the start of
// another regimen, and one for the clinic to administer ends with its last administration. The partners of a prescription start no regimen.
func estimateLastDay(dose mcode.Dose, earlierDoses, laterDoses []mcode.Dose, today timeline.Date) timeline.Date {
	lastDay := timeline.SelectLater(dose.Start, dose.End)
	if dose.Kind == mcode.Administered && dose.Start.IsKnown && isDepot(dose.Medication.Drugs[0]) {
		lastDay = timeline.SelectLater(lastDay, timeline.SelectEarlier(today, dose.Start.AddDays(maxDepotDayCount)))
	}
	if !dose.IsOngoing || !dose.Start.IsKnown {
		return lastDay
	}
	isPartner := map[string]bool{} // by the key of a drug
	for _, earlier := range earlierDoses {
		key := earlier.Medication.Drugs[0].Key
		isPartner[key] = isPartner[key] || !dose.IsStartEstimated && (dose.Start.IsAtOrBefore(earlier.Start.AddDays(cycleDayCount)) ||
			isDepot(earlier.Medication.Drugs[0]) && dose.Start.IsAtOrBefore(earlier.Start.AddDays(maxDepotDayCount)))
	}
	end := today
	if dose.SupplyDayCount > 0 {
		end = timeline.SelectEarlier(today, lastDay.AddDays(min(dose.SupplyDayCount, cmp.Or(dose.ValidDayCount, dose.SupplyDayCount))))
	}
	isOtherProduct := func(other mcode.Dose) bool { return other.Medication.Drugs[0].Key != dose.Medication.Drugs[0].Key }
	for _, later := range laterDoses {
		if !isOtherProduct(later) && later.Kind == mcode.Administered && dose.IsStartEstimated {
			return lastDay
		}
		key := later.Medication.Drugs[0].Key
		isPartner[key] = isPartner[key] || !dose.IsStartEstimated && later.Start.IsAtOrBefore(dose.Start.AddDays(cycleDayCount))
		if isOtherProduct(later) && !isPartner[key] && lastDay.AddDays(maxPauseDayCount).IsBefore(later.Start) && (dose.IsStartEstimated || lastDay.AddDays(maxOrderDayCount).IsBefore(today)) {
			return timeline.SelectEarlier(end, later.Start)
		}
	}
	return end
}

// isDepot reports whether given is an injected GnRH analog.
func isDepot(given timeline.Drug) bool {
	return strings.HasSuffix(given.Key, "relin") || given.Key == "leuprolide" || given.Key == "degarelix"
}

// addDose requires the doses in order of their start.
func (e *exposure) addDose(dose mcode.Dose, lastDay timeline.Date, relapses []timeline.Date) {
	e.hasFailed, e.hasUnreadStopReason = e.hasFailed || dose.HasNoResponse || dose.HasProgressed, dose.HasUnreadStopReason || e.hasUnreadStopReason && dose.Kind == mcode.Administered
	hasRelapsed := slices.ContainsFunc(relapses, func(relapse timeline.Date) bool {
		return e.perioperativeStart.IsBefore(relapse) && relapse.IsAtOrBefore(dose.Start)
	})
	continuesSetting := e.isPerioperative && !dose.IsAdvanced && !hasRelapsed && dose.Start.IsAtOrBefore(e.perioperativeEnd.AddDays(maxSettingGapDayCount))
	if dose.IsAdjuvant || dose.IsNeoadjuvant {
		e.perioperativeStart = dose.Start
	}
	if e.isPerioperative = dose.IsAdjuvant || dose.IsNeoadjuvant || continuesSetting; e.isPerioperative {
		e.perioperativeEnd = timeline.SelectLater(e.perioperativeEnd, lastDay)
	} else if e.isGiven = true; dose.Start.IsKnown {
		if !dose.Start.IsAtOrBefore(e.lastDay.AddDays(maxPauseDayCount)) {
			e.periodStart = dose.Start
		}
		if interval := dose.Start.First - e.lastDay.First; e.lastDay.IsKnown && dose.Kind == mcode.Administered && interval > 0 && interval <= maxIntervalDayCount {
			e.intervalDayCount = interval
		}
		if !lastDay.IsBefore(e.lastDay) {
			e.hasOpenOrder = dose.IsOngoing && dose.Start.IsBefore(lastDay)
		}
		// The stated end of a replaced drug can overlap the first cycle of its successor.
		e.recordedDay = timeline.SelectLater(e.recordedDay, timeline.SelectLater(dose.Start, dose.End.AddDays(-cycleDayCount)))
		e.endDay = timeline.SelectLater(e.endDay, dose.End)
		e.firstDay, e.lastDay = timeline.SelectEarlier(e.firstDay, dose.Start), timeline.SelectLater(e.lastDay, lastDay)
	} else {
		e.isOpen = e.isOpen || dose.IsOngoing
	}
}

// classifyDrugs separates the prior drugs from the current regimen: the drugs that began in the last cycle, the selected drugs
// that continue, and their partners. A partner began with the regimen's latest drug, or was given since.
// If the selection adds a drug, the partners that it omits have been replaced.
func (h *history) classifyDrugs(exposures map[string]*exposure, selected []string, today timeline.Date) {
	var continuedDays []timeline.Date
	addsDrug := false
	for _, name := range selected {
		if given := exposures[name]; given != nil && today.IsAtOrBefore(given.lastDay.AddDays(maxPauseDayCount)) {
			continuedDays = append(continuedDays, given.lastDay)
			if isDepot(timeline.Drug{Key: name}) { // Its lastDay is an estimate, and a partner can be renewed only at each injection.
				continuedDays = append(continuedDays, given.recordedDay)
			}
		} else {
			addsDrug = true
		}
	}
	isRecent := func(given *exposure) bool {
		dueDayCount := max(cycleDayCount, given.intervalDayCount+maxDelayDayCount)
		return !addsDrug && slices.ContainsFunc(continuedDays, func(day timeline.Date) bool { return day.IsAtOrBefore(given.lastDay.AddDays(dueDayCount)) })
	}
	var regimenStart timeline.Date
	for _, given := range exposures {
		if isRecent(given) && slices.ContainsFunc(continuedDays, given.periodStart.IsAtOrBefore) {
			regimenStart = timeline.SelectLater(regimenStart, given.periodStart)
		}
	}
	firstDays := map[string]timeline.Date{}
	for name, given := range exposures {
		isSelected := slices.Contains(selected, name)
		isPartner := isRecent(given) && (regimenStart.IsAtOrBefore(given.recordedDay) || today.IsBefore(given.endDay) ||
			regimenStart.IsAtOrBefore(given.periodStart.AddDays(cycleDayCount)))
		isCurrent := isPartner || isSelected && today.IsAtOrBefore(given.lastDay.AddDays(maxPauseDayCount)) ||
			given.firstDay.IsKnown && !given.firstDay.AddDays(cycleDayCount).IsBefore(today)
		switch {
		case given.hasFailed:
			h.hasFailedPlatinum = h.hasFailedPlatinum || slices.ContainsFunc(drug.FindListedDrugs(name), func(listed drug.Drug) bool { return listed.Class == "platinum" })
			firstDays[name] = given.firstDay
		case !given.isGiven && given.perioperativeEnd.AddDays(earlyRelapseDayCount).IsBefore(today):
			h.omittedDrugs = append(h.omittedDrugs, describeDrug(name, "adjuvant or neoadjuvant, over a year ago"))
		case !given.isGiven:
			h.unreadItems = append(h.unreadItems, describeDrug(name, "adjuvant or neoadjuvant, and not known to have ended over a year ago"))
		case !given.firstDay.IsKnown && (given.isOpen || isSelected):
			h.unreadItems = append(h.unreadItems, describeDrug(name, "it has no date"))
		case isCurrent && (given.hasUnreadStatus || given.hasUnreadStopReason && !isSelected):
			h.unreadItems = append(h.unreadItems, describeDrug(name, "it can have failed: a disease status or its stop reason is not understood"))
		case isCurrent:
			h.omittedDrugs = append(h.omittedDrugs, describeDrug(name, "current regimen"))
		case isRecent(given) && given.hasOpenOrder && (given.lastDay == today || regimenStart.AddDays(cycleDayCount).IsBefore(given.lastDay)):
			h.unreadItems = append(h.unreadItems, describeDrug(name, "its order is open, but no record shows that it continued beside the later drug"))
		default:
			firstDays[name] = given.firstDay
		}
	}
	h.priorDrugs = joinLatestRegimen(firstDays)
}

// joinLatestRegimen returns the keys of firstDays, with the drugs that began within a cycle of the latest one joined into the last item.
func joinLatestRegimen(firstDays map[string]timeline.Date) []string {
	names := slices.Sorted(maps.Keys(firstDays))
	var latestDay timeline.Date
	for _, name := range names {
		latestDay = timeline.SelectLater(latestDay, firstDays[name])
	}
	var earlier, latest []string
	for _, name := range names {
		// A regimen can hold only the names of the dictionary.
		if !latestDay.IsAtOrBefore(firstDays[name].AddDays(cycleDayCount)) && latestDay.IsKnown || drug.FindListedDrugs(name) == nil {
			earlier = append(earlier, name)
		} else {
			latest = append(latest, name)
		}
	}
	if latest == nil {
		return earlier
	}
	return append(earlier, strings.Join(latest, " + "))
}
