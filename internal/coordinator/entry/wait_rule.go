package entry

import (
	"slices"
	"time"

	"tolvera.example/oncopool/internal/method/answer"
	"tolvera.example/oncopool/internal/method/gather"
	"tolvera.example/oncopool/internal/platform/wire"
)

// MinFirstRound is how long a query waits for a site that has only just become late. The most distant
// regions take that long anyway, and on a fast network it keeps scheduling noise from omitting sites.
const MinFirstRound = 125 * time.Millisecond

// hasOnlyStragglers reports whether the few sites without a status have a tight bound, and a relay that responds.
// It is false once a decision has needed them.
func (q *Query) hasOnlyStragglers(now time.Duration) bool {
	if q.needsStragglers || now < q.startedAt+gather.MinStragglerWait || !gather.AreFewStragglers(q.unreportedCount, len(q.sites)) {
		return false
	}
	hasResponded := func(p path) bool { return q.requests[p.planIndex].scatterID != 0 }
	for index := range q.sites {
		site := &q.sites[index]
		if site.isReported || len(q.routes.paths[index]) == 0 {
			continue
		}
		if site.boundKind != wire.ItemBound || !slices.ContainsFunc(q.routes.paths[index], hasResponded) {
			return false
		}
	}
	return true
}

// getOverdueTime returns when the planned relays should have reported the sites that still lack a status.
func (q *Query) getOverdueTime() (overdueAt time.Duration) {
	for index := range q.routes.plans {
		if sent := &q.requests[index]; q.unreportedCount > 0 && sent.sentAt != 0 && q.hasUnreportedSite(sent) {
			overdueAt = max(overdueAt, sent.sentAt+sent.relay.getTimeout())
		}
	}
	// A request to another relay must leave its sites the time that a timeout requires.
	return min(overdueAt, q.startedAt+(q.getDeadline()-q.startedAt)/8)
}

// hasUnreportedSite reports whether a site of sent lacks a status. It skips those that an earlier call has passed.
func (q *Query) hasUnreportedSite(sent *request) bool {
	for ; int(sent.reportedCount) < len(sent.siteIndexes); sent.reportedCount++ {
		if !q.sites[sent.siteIndexes[sent.reportedCount]].isReported {
			return true
		}
	}
	return false
}

// isReceivingBacklog reports whether over 3% of the sites are outstanding and replies keep arriving. Closing then would
// omit many patients, and a survey for each response would raise the cost of a query just when the processor is short.
func (q *Query) isReceivingBacklog(now time.Duration) bool {
	return now < min(q.nextReplyDueAt, q.getDeadline()) && 32*(q.expectedReplyCount-q.repliedCount) > len(q.sites) && (q.isWaiting || q.unreportedCount > 0)
}

// tryClose judges q as of the survey of sites, which precedes now by the time of a decision.
func (m *Machine) tryClose(q *Query, sites *survey, now time.Duration) Progress {
	deadline, nextCheckAt := q.getDeadline(), now+2*gather.RetransmissionGrace
	isFirstRound := sites.isFirstRound()
	switch {
	case isFirstRound && !sites.mayOmitStragglers:
		return Progress{WakeAt: min(sites.firstRoundEndsAt, nextCheckAt)}
	case !q.isDecided || !q.verdict.appliesTo(sites):
		q.frozenSurvey = sites
		return Progress{NeedsDecision: true}
	case isFirstRound && q.verdict.canOmitStragglers:
		return Progress{ClosedBy: q.verdict.closedBy}
	case isFirstRound:
		// Each further packet would cost a fit, and the cause is mostly in the sites that cannot reply.
		q.needsStragglers = !q.verdict.isSkipped
		return Progress{WakeAt: min(sites.firstRoundEndsAt, nextCheckAt)}
	}
	decision, closedBy := q.verdict.decision, q.verdict.closedBy
	// The replies of a few sites say little about what the query needs, but a second request must leave them the time to reply.
	if (decision != nil || now >= q.startedAt+(deadline-q.startedAt)/8) && m.reviseWithheld(q, now) {
		return Progress{WakeAt: now}
	}
	lacksBound := false
	if decision == nil && 2*q.repliedCount >= len(q.sites) || decision != nil && (!decision.HasFigures() || decision.MissingCouldChangeTop) {
		// Below the site coverage, a lower bound would not change the result.
		lacksBound = m.requestBounds(q, now) && decision != nil && decision.SiteCoverage >= answer.RequiredSiteCoverage
	}
	switch statusDeadline := deadline + sites.getStatusGrace(q.Timeout); {
	case closedBy != "" && !decision.ShedCouldChangeResult && !lacksBound:
		return Progress{ClosedBy: closedBy}
	case (sites.isExpired || !sites.canChange) && m.askResumedSites(q, now):
		return Progress{WakeAt: nextCheckAt}
	case sites.isExpired && sites.surveyedAt < statusDeadline:
		return Progress{WakeAt: min(statusDeadline, nextCheckAt)}
	case sites.isExpired || !sites.canChange && !lacksBound:
		return Progress{Err: m.explainFailure(q, sites, now)}
	}
	// A query that only waits for a few late sites is no load, and a failed site has no queue.
	q.isWaiting = true
	if !sites.hasBacklog && m.areFewSites(sites.unresolvedCount-sites.failedCount, q) {
		m.returnCredit(q, true, now)
	}
	return Progress{WakeAt: nextCheckAt}
}
