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
func checkEvidenceVersions(found violations, in *checkInput, histories map[string]*queryHistory) {
	sites, samplesBySite := in.sites, groupBudgetSamples(in)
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
				version := max(answer.RefreshedSites[index], 1)
				hasFallen := index < len(sites) && answer.States[index] == stateIncluded && version < newest
				if hasFallen && !mayBeStale(history, index, samplesBySite[sites[index]]) {
					found.add("disclosure/version", "%s: %s has evidence version %d, after an answer with version %d", answer.QueryID, sites[index], version, newest)
				}
			}
		}
	}
}

// mayBeStale reports whether the site with siteIndex can have replayed an earlier packet in place of one that it could not pay for.
// Such a packet has an unsent bound, which lowers the evidence coverage. samples holds the site's budget in time order.
func mayBeStale(history *queryHistory, siteIndex int, samples []*budgetSample) bool {
	lacksUnsentBound := len(history.packets) > 0 && !slices.Contains(history.packets[0].StaleSites, siteIndex)
	if lacksUnsentBound || history.answer.EvidenceCoverage == 1 {
		return false
	}
	next, isCertain := findNextSample(samples, history)
	return !isCertain || computeCommonLimit(next.Limit)-next.Spent < computeCost(patientFloor)
}

func groupBudgetSamples(in *checkInput) map[string][]*budgetSample {
	samplesBySite := map[string][]*budgetSample{}
	for _, sample := range in.budgets {
		samplesBySite[sample.Site] = append(samplesBySite[sample.Site], sample)
	}
	return samplesBySite
}

// findNextSample returns the first of samples, which are in time order, after the answer of history was saved.
// isCertain is false if there is none, or if the limit was different in the last sample before the query.
func findNextSample(samples []*budgetSample, history *queryHistory) (next *budgetSample, isCertain bool) {
	compareStart := func(sample *budgetSample, time int64) int { return cmp.Compare(sample.Start, time) }
	earlierCount, _ := slices.BinarySearchFunc(samples, history.firstSubmitTime, compareStart)
	nextIndex, _ := slices.BinarySearchFunc(samples, history.savedTime, compareStart)
	if nextIndex == len(samples) {
		return nil, false
	}
	return samples[nextIndex], samples[max(earlierCount-1, 0)].Limit == samples[nextIndex].Limit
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

// checkRefusals compares each refusal for budget with the site's next sample. It expects in.budgets in time order.
func checkRefusals(found violations, in *checkInput, histories map[string]*queryHistory) {
	samplesBySite := groupBudgetSamples(in)
	for id, history := range histories {
		if history.answer == nil {
			continue
		}
		for _, index := range history.answer.ExhaustedSites {
			if index >= len(in.sites) {
				continue
			}
			next, isCertain := findNextSample(samplesBySite[in.sites[index]], history)
			if isCertain && getSpendableLimit(history, next.Limit)-next.Spent >= computeCost(patientFloor) {
				found.add("budget/refusal", "%s: %s refused, but had spent %d of %d at %d", id, next.Site, next.Spent, next.Limit, next.Start)
			}
		}
	}
}
