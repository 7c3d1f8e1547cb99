package entry

import (
	"fmt"
	"slices"
	"time"

	"tolvera.example/oncopool/internal/answer"
	"tolvera.example/oncopool/internal/evidence"
	"tolvera.example/oncopool/internal/gather"
)

const (
	// minFairWait is the shortest wait for late sites after which an escalation is saved.
	minFairWait = time.Second
	// maxTimerLateness is how late a timer may fire before the process counts as stalled.
	maxTimerLateness = 500 * time.Millisecond
)

// checkFairness returns an error for an answer that a retry elsewhere or later may not repeat: an
// escalation, or a suggestion that late sites could change, after a gather that gave them no fair chance.
func (q *query) checkFairness(decision *answer.Decision, closedBy string, waited time.Duration, isStalled bool) error {
	if decision.Status != answer.StatusInsufficientEvidence && !decision.ShouldWait {
		return nil
	}
	if slices.ContainsFunc(q.inputs.Sites, func(site evidence.SiteResult) bool { return site.State == evidence.Missing }) {
		if err := q.checkIsolation(); err != nil {
			return err
		}
	}
	if closedBy != gather.ClosedByDeadline {
		return nil
	}
	if waited < minFairWait {
		return fmt.Errorf("timeout_ms left only %d ms to wait for late sites", waited.Milliseconds())
	}
	// Relays with a backlog longer than the deadline respond only to closed queries, which measure no latency.
	if len(q.routes.requests) > 0 && !q.inbox.hasHalfOfRelays() {
		q.entry.admitter.recordCongestion(causeSlowRelays)
	}
	if isStalled {
		return fmt.Errorf("this coordinator stalled for more than %v while it waited for late sites", maxTimerLateness)
	}
	if q.entry.admitter.isCongestedSince(q.startedAt) {
		return fmt.Errorf("sites are late, and %s", q.entry.admitter.getCongestionCause())
	}
	if siteName := q.findUnaskedSite(); siteName != "" {
		return fmt.Errorf("no coordinator that has a stream of site %s responded in time", siteName)
	}
	return nil
}

// checkIsolation returns an error if the entry reaches fewer than half of the coordinators, or recently did.
func (q *query) checkIsolation() error {
	now, peerCount := q.entry.readClock(), len(q.entry.peers)
	if responsiveCount := q.entry.router.getRoutes(q.routes.roster, now).responsiveCount; 2*responsiveCount < peerCount {
		return fmt.Errorf("this coordinator reaches only %d of %d coordinators", responsiveCount, peerCount)
	}
	if q.entry.router.wasRecentlyIsolated(now) {
		return fmt.Errorf("sites are missing, and this coordinator reached fewer than half of the %d coordinators within the last %v", peerCount, isolationRecoveryTime)
	}
	return nil
}

// isPrematureEscalation reports whether an escalation should keep waiting for its late sites although
// they are unlikely to cure it. Under load many sites are late at once, and then one of them often would.
func (q *query) isPrematureEscalation(decision *answer.Decision, elapsed time.Duration) bool {
	const (
		// An escalation waits this many times the median reply's delay beyond the first round.
		excessDelayFactor = 4
		// One site in this many may be late, and one more, without load being the likely cause.
		sitesPerLateSite = 40
	)
	return decision.Status == answer.StatusInsufficientEvidence &&
		(q.entry.admitter.isCongestedSince(q.startedAt) ||
			elapsed < q.timing.Stable+excessDelayFactor*(q.inbox.getMedianReplyTime()-q.timing.FirstRound) || q.gather.CountPending() > 1+len(q.inputs.Sites)/sitesPerLateSite)
}

// findUnaskedSite returns the name of a pending site whose open relays all failed to respond in time
// to have asked it, or "". The site may be healthy, and its relays overloaded.
func (q *query) findUnaskedSite() string {
	limit := q.startedAt + q.timing.Deadline*3/4
	hasResponded := func(relay *relayConn) bool { return q.inbox.hasRespondedBy(relay, limit) }
	for index := range q.routes.candidates {
		if !q.gather.IsPending(index) {
			continue
		}
		asked := slices.Concat(q.routes.listPlannedRelays(index), q.hedges[index])
		if slices.ContainsFunc(asked, (*relayConn).isOpen) && !slices.ContainsFunc(asked, hasResponded) {
			return q.inputs.Sites[index].Name
		}
	}
	return ""
}
