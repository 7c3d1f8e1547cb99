package main

import (
	"net/http"
	"slices"
)

// listDownNodes returns the distinct nodes that were down from start to end.
func listDownNodes(outages []fault, start, end int64) []string {
	var names []string
	for _, outage := range outages {
		if outage.Start <= start && end <= outage.End && !slices.Contains(names, outage.Down) {
			names = append(names, outage.Down)
		}
	}
	return names
}

// checkDownNodes checks that a node that was down throughout an operation took no part in it.
func checkDownNodes(found violations, in *checkInput, histories map[string]*queryHistory) {
	storeOutages := slices.DeleteFunc(slices.Clone(in.faults), func(f fault) bool { return !slices.Contains(in.stores, f.Down) })
	siteOutages := slices.DeleteFunc(slices.Clone(in.faults), func(f fault) bool { return !slices.Contains(in.sites, f.Down) })
	lacksQuorum := func(start, end int64) bool { return len(listDownNodes(storeOutages, start, end)) > len(in.stores)/2 }
	for id, history := range histories {
		if history.answer == nil {
			continue
		}
		for _, site := range listDownNodes(siteOutages, history.firstSubmitTime, history.savedTime) {
			index, _ := slices.BinarySearch(in.sites, site)
			if state := history.answer.States[index]; state != stateMissingHolder && state != stateMissingNoCases && state != stateDuplicate {
				found.add("disclosure/cached", "%s: %s was down, but is listed as %c", id, site, state)
			}
		}
		if lacksQuorum(history.firstSubmitTime, history.savedTime) {
			found.add("saved/quorum", "%s: answered while a majority of the store was down", id)
		}
	}
	for _, r := range in.requests {
		if r.Status == http.StatusNotFound && lacksQuorum(r.Start, r.End) {
			found.add("saved/absent", "%s: 404 from %s at %d, while a majority of the store was down", r.QueryID, r.Coordinator, r.Start)
		}
	}
}

func checkAvailability(found violations, in *checkInput) {
	for _, c := range in.calls {
		if c.isTimely() {
			continue
		}
		if !slices.ContainsFunc(in.faults, func(f fault) bool { return f.MayFail && f.Start <= c.End && c.Start <= f.End }) {
			found.add("available/deadline", "%s: status %d after %d ms from %d", c.QueryID, c.Status, c.End-c.Start, c.Start)
		}
	}
	for _, r := range in.requests {
		if r.isSuspended() && !slices.ContainsFunc(in.faults, func(f fault) bool { return f.MaySuspend && f.Start <= r.End && r.Start <= f.End }) {
			found.add("available/suspended", "%s: %s at %d: %s", r.QueryID, r.Coordinator, r.Start, r.Detail)
		}
		if r.Status == 0 && slices.ContainsFunc(in.faults, func(f fault) bool { return f.MustRespond && f.Start <= r.Start && r.Start < f.End }) {
			found.add("available/response", "%s: no response from %s to the %s at %d", r.QueryID, r.Coordinator, r.Operation, r.Start)
		}
	}
}

func (c *call) isTimely() bool {
	isFinal := c.Status == http.StatusOK || c.Status == http.StatusConflict || c.Status == http.StatusNotFound && c.Operation == operationRead
	return isFinal && c.End-c.Start <= callTimeoutMillis
}
