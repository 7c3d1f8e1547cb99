package cdshooks

import (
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
)

// listPriorDrugs returns the names of the drugs that have treated cancer before the regimen of the selected drugs.
// That regimen includes the drugs that began in the last cycle, and those given with a selected drug that continues.
// Adjuvant drugs are left out, because a prior therapy counts as failed.
func listPriorDrugs(chart *mcode.Chart, cancer *mcode.Cancer, terms *mapping.Mapping, selected []string, today timeline.Date) (names []string) {
	firstDays, lastDays := map[string]timeline.Date{}, map[string]timeline.Date{}
	for _, dose := range chart.Doses {
		treatsCancer := len(dose.Cancers) == 1 && dose.Cancers[0] == cancer && !dose.HasUnresolvedReason
		if !treatsCancer || dose.IsAdjuvant || !dose.Start.IsKnown {
			continue
		}
		lastDay := timeline.SelectLater(dose.Start, dose.End)
		if dose.IsOngoing && dose.SupplyDayCount == 0 {
			lastDay = today
		} else if dose.IsOngoing {
			lastDay = timeline.SelectEarlier(today, lastDay.AddDays(dose.SupplyDayCount))
		}
		for _, given := range dose.Medication.Drugs {
			hasOtherUse := !dose.IsForCancer && terms.MayHaveOtherUse(given, cancer.Type) || terms.DescribeOtherUse(given, cancer.Type, dose.Medication.Name) != ""
			if !hasOtherUse && given.Name != mapping.Other && len(dose.Medication.Missing) == 0 {
				name := given.Name
				firstDays[name], lastDays[name] = timeline.SelectEarlier(firstDays[name], dose.Start), timeline.SelectLater(lastDays[name], lastDay)
			}
		}
	}
	for name, firstDay := range firstDays {
		isContinued := slices.ContainsFunc(selected, func(ordered string) bool {
			lastDay := lastDays[ordered]
			return today.IsAtOrBefore(lastDay.AddDays(maxPauseDayCount)) && lastDay.IsAtOrBefore(lastDays[name].AddDays(cycleDayCount))
		})
		if !isContinued && firstDay.AddDays(cycleDayCount).IsBefore(today) {
			names = append(names, name)
		}
	}
	return joinLatestRegimen(names, firstDays)
}

// joinLatestRegimen returns names with the drugs that began within a cycle of the latest one joined into the last item.
func joinLatestRegimen(names []string, firstDays map[string]timeline.Date) []string {
	var latestDay timeline.Date
	for _, name := range names {
		latestDay = timeline.SelectLater(latestDay, firstDays[name])
	}
	slices.Sort(names)
	var earlier, latest []string
	for _, name := range names {
		// A regimen can hold only the names of the dictionary.
		if firstDays[name].AddDays(cycleDayCount).IsBefore(latestDay) || drug.FindListedDrugs(name) == nil {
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
