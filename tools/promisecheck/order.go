package main

import (
	"cmp"
	"fmt"
	"slices"
)

// countDefinitionSwitches counts the switches before a query. isCertain is false if the query overlaps one.
func countDefinitionSwitches(faults []fault, history *queryHistory) (switchCount int, isCertain bool) {
	for _, f := range faults {
		if f.IsRedefined && f.End < history.firstSubmitTime {
			switchCount++
		} else if f.IsRedefined && f.Start <= history.savedTime {
			return 0, false
		}
	}
	return switchCount, true
}

// checkEvidenceVersions compares each answer with the answers to its profile that were saved before its first submission.
// It compares within one definition: a packet has the version that first held it, and a retired therapy can make an older packet exact again.
func checkEvidenceVersions(found violations, sites []string, faults []fault, histories map[string]*queryHistory) {
	byProfile := map[string][]*queryHistory{}
	for _, history := range histories {
		if switchCount, isCertain := countDefinitionSwitches(faults, history); history.answer != nil && isCertain {
			key := fmt.Sprint(switchCount, history.answer.Profile)
			byProfile[key] = append(byProfile[key], history)
		}
	}
	for _, submitted := range byProfile {
		saved, newestVersions := slices.Clone(submitted), map[int]int{}
		slices.SortFunc(submitted, func(a, b *queryHistory) int { return cmp.Compare(a.firstSubmitTime, b.firstSubmitTime) })
		slices.SortFunc(saved, func(a, b *queryHistory) int { return cmp.Compare(a.savedTime, b.savedTime) })
		for _, history := range submitted {
			for ; len(saved) > 0 && saved[0].savedTime < history.firstSubmitTime; saved = saved[1:] {
				for index, version := range saved[0].answer.RefreshedSites {
					newestVersions[index] = max(newestVersions[index], version)
				}
			}
			answer := history.answer
			for index, newest := range newestVersions {
				if version := max(answer.RefreshedSites[index], 1); index < len(sites) && answer.States[index] == stateIncluded && version < newest {
					found.add("disclosure/version", "%s: %s has evidence version %d, after an answer with version %d", answer.QueryID, sites[index], version, newest)
				}
			}
		}
	}
}

// checkRefusals compares each refusal for budget with the site's next sample. It expects in.budgets in time order, and skips
// a refusal if the limit was different in the previous sample.
func checkRefusals(found violations, in *checkInput, histories map[string]*queryHistory) {
	samplesBySite := map[string][]*budgetSample{}
	for _, sample := range in.budgets {
		samplesBySite[sample.Site] = append(samplesBySite[sample.Site], sample)
	}
	compareStart := func(sample *budgetSample, time int64) int { return cmp.Compare(sample.Start, time) }
	for id, history := range histories {
		if history.answer == nil {
			continue
		}
		for _, index := range history.answer.ExhaustedSites {
			if index >= len(in.sites) {
				continue
			}
			samples := samplesBySite[in.sites[index]]
			earlierCount, _ := slices.BinarySearchFunc(samples, history.firstSubmitTime, compareStart)
			nextIndex, _ := slices.BinarySearchFunc(samples, history.savedTime, compareStart)
			if nextIndex == len(samples) || samples[max(earlierCount-1, 0)].Limit != samples[nextIndex].Limit {
				continue
			}
			if next := samples[nextIndex]; getSpendableLimit(history, next.Limit)-next.Spent >= computeCost(patientFloor) {
				found.add("budget/refusal", "%s: %s refused, but had spent %d of %d at %d", id, next.Site, next.Spent, next.Limit, next.Start)
			}
		}
	}
}
