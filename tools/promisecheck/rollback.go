package main

import (
	"cmp"
	"fmt"
	"net/http"
	"slices"
	"strings"
)

// splitLostAnswers gives each answer that a rollback was allowed to lose, and did lose, a history of its own. That history ends at
// `token resume`, so a 404 or a second answer before then is still a violation. It returns these histories by query id and digest.
func splitLostAnswers(histories map[string]*queryHistory, faults []fault) map[[2]string]*queryHistory {
	rollbacks := slices.DeleteFunc(slices.Clone(faults), func(f fault) bool { return f.ResumeTime == 0 })
	slices.SortFunc(rollbacks, func(a, b fault) int { return cmp.Compare(a.ResumeTime, b.ResumeTime) })
	lostByDigest := map[[2]string]*queryHistory{}
	for _, rollback := range rollbacks {
		for id, history := range histories {
			if history.isLost || history.savedTime < rollback.Start || history.firstSubmitTime > rollback.End || history.savedTime >= rollback.ResumeTime {
				continue
			}
			before, after := newQueryHistory(), newQueryHistory()
			for _, r := range history.requests {
				if r.End < rollback.ResumeTime {
					before.addRequest(r)
				} else {
					after.addRequest(r)
				}
			}
			before.isLost = isAnswerLost(before, after)
			if before.isLost {
				histories[id], histories[fmt.Sprint(id, " before ", rollback.ResumeTime)] = after, before
				for _, r := range before.requests {
					lostByDigest[[2]string{id, r.Digest}] = before
				}
			}
		}
	}
	return lostByDigest
}

// isAnswerLost reports whether after has a 404 or a submission, and none of the bodies of before.
func isAnswerLost(before, after *queryHistory) bool {
	isLost := false
	for _, r := range after.requests {
		if r.Digest != "" && slices.ContainsFunc(before.requests, func(earlier *request) bool { return earlier.Digest == r.Digest }) {
			return false
		}
		isLost = isLost || r.Status == http.StatusNotFound || r.Operation == operationSubmit
	}
	return isLost
}

func (r *request) isServed() bool {
	return r.Status == http.StatusOK || r.Status == http.StatusNotFound || r.Status == http.StatusConflict
}

func (r *request) isSuspended() bool { return strings.Contains(r.Detail, suspensionCommand) }

// checkSuspensions checks the requests that lie wholly in a must_suspend interval.
func checkSuspensions(found violations, in *checkInput) {
	for _, f := range in.faults {
		if !f.MustSuspend {
			continue
		}
		isCauseNamed := false
		for _, r := range in.requests {
			if r.Start < f.Start || r.End >= f.End {
				continue
			}
			isCauseNamed = isCauseNamed || r.isSuspended()
			if r.isServed() {
				found.add("rollback/served", "%s: %s returned %d to the %s at %d, expected 503", r.QueryID, r.Coordinator, r.Status, r.Operation, r.Start)
			}
		}
		if !isCauseNamed {
			found.add("rollback/cause", "no response from %d to %d names %q", f.Start, f.End, suspensionCommand)
		}
	}
}

// checkRevocations checks that the issued token works until a revoked interval starts, and not after revocationMillis of it.
func checkRevocations(found violations, in *checkInput) {
	revocations := slices.DeleteFunc(slices.Clone(in.faults), func(f fault) bool { return !f.IsRevoked })
	reads := slices.DeleteFunc(slices.Clone(in.requests), func(r *request) bool { return r.Operation != operationReadWithIssuedToken })
	for _, r := range reads {
		index := slices.IndexFunc(revocations, func(f fault) bool { return f.Start <= r.End && r.Start < f.End })
		if index < 0 && r.Status == http.StatusUnauthorized {
			found.add("token/refused", "%s: %s returned 401 for a valid token at %d", r.QueryID, r.Coordinator, r.Start)
		}
		if index >= 0 && r.isServed() && r.Start >= revocations[index].Start+revocationMillis {
			found.add("token/revoked", "%s: %s returned %d for a revoked token at %d", r.QueryID, r.Coordinator, r.Status, r.Start)
		}
	}
	for _, f := range revocations {
		if !slices.ContainsFunc(reads, func(r *request) bool { return r.isServed() && f.Start-revocationMillis <= r.End && r.End < f.Start }) {
			found.add("token/unused", "the issued token read nothing in the %d ms before its revocation at %d", revocationMillis, f.Start)
		}
	}
}
