package main

import (
	"cmp"
	"fmt"
	"net/http"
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
// It skips a site that came near its limit, which replays older packets.
func checkEvidenceVersions(found violations, in *checkInput, histories map[string]*queryHistory) {
	sites, isNearLimit := in.sites, map[string]bool{}
	for _, sample := range in.budgets {
		if computeCommonLimit(sample.Limit)-sample.Spent < computeCost(patientFloor) {
			isNearLimit[sample.Site] = true
		}
	}
	byProfile := map[string][]*queryHistory{}
	for _, history := range histories {
		if switchCount, isCertain := countDefinitionSwitches(in.faults, history); history.answer != nil && isCertain {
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
				isCompared := index < len(sites) && answer.States[index] == stateIncluded && !isNearLimit[sites[index]]
				if version := max(answer.RefreshedSites[index], 1); isCompared && version < newest {
					found.add("disclosure/version", "%s: %s has evidence version %d, after an answer with version %d", answer.QueryID, sites[index], version, newest)
				}
			}
		}
	}
}

// checkLateSave checks that a 404 is final for the submissions that had ended with 503 before the read started.
// An id that was saved afterwards therefore needs another submission that started before the save.
func checkLateSave(found violations, id string, history *queryHistory) {
	for _, read := range history.requests {
		if read.Status != http.StatusNotFound || history.answer == nil || read.Start > history.savedTime {
			continue
		}
		maySave := func(r *request) bool {
			hasFailed := r.Status == http.StatusServiceUnavailable && r.End < read.Start
			return r.Operation == operationSubmit && r.Start <= history.savedTime && !hasFailed
		}
		if history.firstSubmitTime < read.Start && !slices.ContainsFunc(history.requests, maySave) {
			found.add("saved/late", "%s: saved after the 404 from %s at %d, which followed a 503 for every submission", id, read.Coordinator, read.Start)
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
