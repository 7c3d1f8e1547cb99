package main

import (
	"cmp"
	"fmt"
	"math"
	"net/http"
	"slices"
	"strings"
)

// Constants of the documented promises.
const (
	statusSuggestion         = "suggestion"
	statusEscalation         = "insufficient_evidence"
	escalationMessage        = "insufficient evidence, escalate"
	requiredSiteCoverage     = 0.8
	requiredEvidenceCoverage = 0.9
	patientFloor             = 3
	minRankedPatientCount    = 5
	minRankedSiteCount       = 2
	minFairGatherMillis      = 1000
	callTimeoutMillis        = 3000
	revocationMillis         = 5000
	suspensionCommand        = "token resume" // named by every 503 of a suspended API
)

func computeCost(patientCount int) int64 { return int64(30 / max(patientCount, 1)) }

type checkInput struct {
	sites, stores, offlineSites []string
	seenKeys                    map[string]bool // of the bodies and releases that have been added
	requests                    []*request
	calls                       []*call
	answers                     []*answerSummary
	packets                     []*packetsSummary
	releases, tracedReleases    []*release
	budgets                     []*budgetSample
	faults                      []fault
	changes                     []evidenceChange
	scans                       []*scanResult
	totalBounds                 map[int][]int // by site index; see readTotalBounds
}

// violations maps the name of a check to a description of each violation.
type violations map[string][]string

func (v violations) add(check, format string, arguments ...any) {
	v[check] = append(v[check], fmt.Sprintf(format, arguments...))
}

// A queryHistory is everything that was recorded about one query id.
type queryHistory struct {
	requests []*request
	answer   *answerSummary
	packets  []*packetsSummary
	// The answer was computed between the start of the first submission and the end of the first 200 or 409.
	firstSubmitTime, savedTime int64
	isLost                     bool // see splitLostAnswers
}

func newQueryHistory() *queryHistory {
	return &queryHistory{firstSubmitTime: math.MaxInt64, savedTime: math.MaxInt64}
}

func (h *queryHistory) addRequest(r *request) {
	h.requests = append(h.requests, r)
	if r.Operation == operationSubmit {
		h.firstSubmitTime = min(h.firstSubmitTime, r.Start)
	}
	if r.Status == http.StatusOK || r.Status == http.StatusConflict {
		h.savedTime = min(h.savedTime, r.End)
	}
}

func groupByQuery(in *checkInput) map[string]*queryHistory {
	histories := map[string]*queryHistory{}
	for _, r := range in.requests {
		if histories[r.QueryID] == nil {
			histories[r.QueryID] = newQueryHistory()
		}
		histories[r.QueryID].addRequest(r)
	}
	lostByDigest := splitLostAnswers(histories, in.faults)
	findHistory := func(id, digest string) *queryHistory {
		return cmp.Or(lostByDigest[[2]string{id, digest}], histories[id])
	}
	for _, answer := range in.answers {
		if history := findHistory(answer.QueryID, answer.Digest); history != nil && history.answer == nil {
			history.answer = answer
		}
	}
	for _, packets := range in.packets {
		if history := findHistory(packets.QueryID, packets.Digest); history != nil && history.answer != nil {
			history.packets = append(history.packets, packets)
		}
	}
	return histories
}

func checkPromises(in *checkInput) violations {
	slices.SortStableFunc(in.budgets, func(a, b *budgetSample) int { return cmp.Compare(a.Start, b.Start) })
	found, histories := violations{}, groupByQuery(in)
	for id, history := range histories {
		checkRegister(found, id, history)
		checkLateSave(found, id, history)
		checkFairGather(found, id, history)
		for _, packets := range history.packets {
			checkPackets(found, history.answer, packets)
			checkWithheld(found, history.answer, packets)
		}
	}
	for _, answer := range in.answers {
		checkAnswer(found, answer)
	}
	isRefreshed := findRefreshedSites(in)
	checkAcrossAnswers(found, in, isRefreshed)
	checkTrueCoverage(found, isRefreshed, histories)
	checkEvidenceVersions(found, in, histories)
	checkBudgets(found, in)
	checkRefusals(found, in, histories)
	checkDownNodes(found, in, histories)
	checkAvailability(found, in)
	checkSuspensions(found, in)
	checkRevocations(found, in)
	checkPrivacy(found, in)
	return found
}

// checkRegister checks that the requests on one id are linearizable for a write-once register.
func checkRegister(found violations, id string, history *queryHistory) {
	var answerDigest string
	hasFinalRead, isProfileSubmitted := false, false
	for _, r := range history.requests {
		hasSavedProfile := history.answer != nil && r.Profile == history.answer.Profile
		isProfileSubmitted = isProfileSubmitted || hasSavedProfile && r.Start <= history.savedTime
		hasFinalRead = hasFinalRead || r.IsFinalRead && (r.Status == http.StatusOK || r.Status == http.StatusNotFound)
		if r.Operation == operationReadPacketsAsClinician {
			if r.Status != 0 && r.Status != http.StatusForbidden && r.Status != http.StatusServiceUnavailable {
				found.add("disclosure/role", "%s: %s returned %d to a clinician's read of the packets, expected 403", id, r.Coordinator, r.Status)
			}
			continue
		}
		if r.Operation == operationReadWithIssuedToken && r.Status == http.StatusUnauthorized {
			continue
		}
		switch r.Status {
		case 0, http.StatusServiceUnavailable, http.StatusTooManyRequests:
		case http.StatusNotFound:
			if r.Start > history.savedTime || r.Operation == operationSubmit {
				found.add("saved/lost", "%s: 404 from %s at %d, saved by %d", id, r.Coordinator, r.Start, history.savedTime)
			}
		case http.StatusConflict:
			if hasSavedProfile {
				found.add("saved/conflict", "%s: 409 from %s for the saved profile %s", id, r.Coordinator, r.Profile)
			}
		case http.StatusOK:
			switch r.Operation {
			case operationVerify:
				if r.Detail != "true" {
					found.add("once/verification", "%s: %s does not reproduce the answer", id, r.Coordinator)
				}
			case operationSubmit, operationRead, operationReadWithIssuedToken:
				answerDigest = cmp.Or(answerDigest, r.Digest)
				if r.Digest != answerDigest {
					found.add("saved/changed", "%s: bodies %s and %s", id, answerDigest, r.Digest)
				}
				if r.Operation == operationSubmit && !hasSavedProfile {
					found.add("saved/profile", "%s: 200 for profile %s, which is not the saved one", id, r.Profile)
				}
			}
		default:
			found.add("available/status", "%s: %s at %s returned %d: %s", id, r.Operation, r.Coordinator, r.Status, r.Detail)
		}
	}
	if !hasFinalRead && !history.isLost {
		found.add("saved/unreadable", "%s: no final read returned 200 or 404", id)
	}
	if history.answer != nil && (!isProfileSubmitted || history.answer.BodyQueryID != history.answer.QueryID) {
		found.add("saved/foreign", "%s: the answer has id %s and profile %s", id, history.answer.BodyQueryID, history.answer.Profile)
	}
}

// checkFairGather bounds the gather's duration by the time from the first submission to the first 200 or 409.
func checkFairGather(found violations, id string, history *queryHistory) {
	answer, duration := history.answer, history.savedTime-history.firstSubmitTime
	if answer != nil && answer.Status == statusEscalation && answer.ClosedBy == "deadline" && answer.LateHolderCount > 0 && duration < minFairGatherMillis {
		found.add("coverage/fair", "%s: escalated at the deadline after %d ms, with %d late sites that may hold cases", id, duration, answer.LateHolderCount)
	}
}

func countStates(states string, selected ...byte) (count int) {
	for _, state := range selected {
		count += strings.Count(states, string(state))
	}
	return count
}

func checkAnswer(found violations, answer *answerSummary) {
	id := answer.QueryID
	if countStates(answer.States, stateUnlisted, stateRepeated)+answer.UnknownSiteCount > 0 {
		found.add("once/roster", "%s: states %s and %d unknown sites", id, answer.States, answer.UnknownSiteCount)
	}
	if !slices.Contains([]string{"complete", "stable", "deadline"}, answer.ClosedBy) || answer.ClosedBy == "complete" && answer.LateHolderCount > 0 {
		found.add("coverage/closed", "%s: closed_by is %q with %d late sites that may hold cases", id, answer.ClosedBy, answer.LateHolderCount)
	}
	siteCoverage := float64(countStates(answer.States, stateIncluded, stateAbstained)) / float64(len(answer.States)-countStates(answer.States, stateDuplicate))
	if math.Abs(siteCoverage-answer.SiteCoverage) > 1e-6 {
		found.add("coverage/site", "%s: coverage.site is %v, expected %v", id, answer.SiteCoverage, siteCoverage)
	}
	if answer.LeadingSet != nil && !answer.beginsWithLeadingSet() {
		found.add("once/set", "%s: leading_set %q does not begin the ranking %v", id, answer.LeadingSet, answer.Ranking)
	}
	if answer.Status != statusSuggestion {
		if answer.Status != statusEscalation || answer.Message != escalationMessage || len(answer.Ranking) > 0 || len(answer.Reasons) == 0 {
			found.add("coverage/escalation", "%s: status %q, message %q, reasons %q, ranking %v", id, answer.Status, answer.Message, answer.Reasons, answer.Ranking)
		}
		if len(answer.Unranked) == 0 {
			return
		}
	}
	includedCount := countStates(answer.States, stateIncluded)
	if siteCoverage < requiredSiteCoverage || answer.EvidenceCoverage < requiredEvidenceCoverage || includedCount < 3 {
		found.add("coverage/suggestion", "%s: figures from %d sites at coverages %v and %v", id, includedCount, siteCoverage, answer.EvidenceCoverage)
	}
	for _, therapy := range slices.Concat(answer.Ranking, answer.Unranked) {
		if therapy.PatientCount < minRankedPatientCount || therapy.SiteCount < minRankedSiteCount {
			found.add("disclosure/ranking", "%s: %+v", id, therapy)
		}
	}
}

// checkPackets recomputes the answer's counts and evidence coverage by the formulas of tools/answer_verifier/method-2.md.
func checkPackets(found violations, answer *answerSummary, packets *packetsSummary) {
	id := answer.QueryID
	if packets.Digest != answer.PacketsDigest {
		found.add("saved/packets", "%s: packets have digest %s, the answer names %s", id, packets.Digest, answer.PacketsDigest)
	}
	for index := range len(packets.States) {
		if state := packets.States[index]; state == stateRepeated || (state == stateIncluded) != (answer.States[index] == stateIncluded) {
			found.add("once/packets", "%s: site %d is %c in the packets and %c in the answer", id, index, state, answer.States[index])
		}
	}
	for _, therapy := range slices.Concat(answer.Ranking, answer.Unranked) {
		if expected := (packets.Courses[therapy.Therapy] + 2) / 5 * 5; therapy.PatientCount != expected {
			found.add("once/sum", "%s: %s has patient_count %d, expected %d", id, therapy.Therapy, therapy.PatientCount, expected)
		}
	}
	heard, unheard, expected := float64(packets.PatientCount-packets.IncompletePatientCount), float64(packets.UnheardBound+packets.IncompletePatientCount), 1.0
	if unheard > 0 {
		expected = heard / (heard + unheard)
	}
	// The answer rounds down to a multiple of 0.05.
	if difference := expected - answer.EvidenceCoverage; difference < -1e-6 || difference > 0.05 {
		found.add("coverage/evidence", "%s: coverage.evidence is %v, expected %v", id, answer.EvidenceCoverage, expected)
	}
}

// findRefreshedSites reports for each site whether an answer shows an evidence version above 1, or in.changes names it.
func findRefreshedSites(in *checkInput) []bool {
	isRefreshed := make([]bool, len(in.sites))
	for index, site := range in.sites {
		isRefreshed[index] = slices.ContainsFunc(in.changes, func(change evidenceChange) bool { return change.Site == site })
	}
	for _, answer := range in.answers {
		for index := range answer.RefreshedSites {
			if index < len(in.sites) {
				isRefreshed[index] = true
			}
		}
	}
	return isRefreshed
}

// checkAcrossAnswers uses the answers to one profile as each other's oracle. It skips sites whose evidence changed.
func checkAcrossAnswers(found violations, in *checkInput, isRefreshed []bool) {
	holders := map[string][]bool{}
	for _, answer := range in.answers {
		if holders[answer.Profile] == nil {
			holders[answer.Profile] = make([]bool, len(in.sites))
		}
		for index := range in.sites {
			if answer.States[index] == stateIncluded {
				holders[answer.Profile][index] = true
			}
		}
	}
	for _, answer := range in.answers {
		abstainingCount := 0
		for index, isHolder := range holders[answer.Profile] {
			state := answer.States[index]
			if !isHolder || isRefreshed[index] {
				continue
			}
			if state == stateAbstained {
				abstainingCount++
			}
			if state == stateMissingNoCases || state == stateAbstained && abstainingCount > answer.WithheldSiteCount {
				found.add("coverage/holder", "%s: %s is %c, but has sent a packet for %s", answer.QueryID, in.sites[index], state, answer.Profile)
			}
		}
	}
}

func checkBudgets(found violations, in *checkInput) {
	hasSwitch := slices.ContainsFunc(in.faults, func(f fault) bool { return f.IsRedefined })
	releases, samples := map[string][]*release{}, map[string][]*budgetSample{}
	firstSeen := map[[2]string]*release{}
	slices.SortStableFunc(in.releases, func(a, b *release) int { return cmp.Compare(a.Time, b.Time) })
	identifyParts(in.releases, in.tracedReleases)
	for _, r := range slices.Concat(in.releases, in.tracedReleases) {
		earlier := firstSeen[[2]string{r.Site, r.ID}]
		switch {
		case r.PatientCount < patientFloor:
			found.add("disclosure/floor", "%s: release %s has %d patients", r.Site, r.ID, r.PatientCount)
		case earlier == nil:
			firstSeen[[2]string{r.Site, r.ID}] = r
			releases[r.Site] = append(releases[r.Site], r)
		case r.contradicts(earlier), !hasSwitch && min(r.CountsDigest, earlier.CountsDigest) != "" && r.CountsDigest != earlier.CountsDigest:
			found.add("disclosure/replay", "%s: release %s has two contents", r.Site, r.ID)
		default:
			earlier.addTherapies(r)
			earlier.CountsDigest = cmp.Or(earlier.CountsDigest, r.CountsDigest)
		}
	}
	for _, sample := range in.budgets {
		samples[sample.Site] = append(samples[sample.Site], sample)
	}
	for _, site := range in.sites {
		// A site that is stopped throughout has no budget to read.
		if len(releases[site])+len(samples[site]) > 0 || !slices.Contains(in.offlineSites, site) {
			checkSiteBudget(found, site, releases[site], samples[site])
		}
	}
}

// checkSiteBudget expects samples and releases in time order, followed by the traced releases. These have no time, and count
// against the last sample.
func checkSiteBudget(found violations, site string, releases []*release, samples []*budgetSample) {
	if len(samples) == 0 {
		found.add("budget/unreadable", "%s: /v1/budget never returned 200", site)
	}
	var cost int64
	for index, sample := range samples {
		for len(releases) > 0 && (index == len(samples)-1 || releases[0].Time != 0 && releases[0].Time < sample.Start) {
			cost, releases = cost+computeCost(releases[0].PatientCount), releases[1:]
		}
		if index > 0 && sample.Spent < samples[index-1].Spent {
			found.add("budget/decreased", "%s: spent fell from %d to %d at %d", site, samples[index-1].Spent, sample.Spent, sample.Start)
		}
		if max(sample.Spent, cost) > sample.Limit {
			found.add("budget/exceeded", "%s: spent %d and cost %d at %d, limit %d", site, sample.Spent, cost, sample.Start, sample.Limit)
		}
		if cost > sample.Spent {
			found.add("budget/uncharged", "%s: releases cost %d, but spent is %d at %d", site, cost, sample.Spent, sample.Start)
		}
	}
}
