package entry

import (
	"errors"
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
	now := q.entry.readClock()
	if responsiveCount := q.entry.router.getRoutes(q.routes.roster, now).responsiveCount; 2*responsiveCount < len(q.entry.peers) &&
		slices.ContainsFunc(q.inputs.Sites, func(site evidence.SiteResult) bool { return site.State == evidence.Missing }) {
		return fmt.Errorf("this coordinator reaches only %d of %d coordinators", responsiveCount, len(q.entry.peers))
	}
	if closedBy != gather.ClosedByDeadline {
		return nil
	}
	if waited < minFairWait {
		return fmt.Errorf("timeout_ms left only %d ms to wait for late sites", waited.Milliseconds())
	}
	// Relays with a backlog longer than the deadline respond only to closed queries, which measure no latency.
	if len(q.routes.requests) > 0 && !q.inbox.hasHalfOfRelays() {
		q.entry.admitter.recordLatency(true)
	}
	if isStalled || q.entry.admitter.isCongestedSince(q.startedAt) {
		return errors.New("the network is overloaded")
	}
	return nil
}

// isPrematureEscalation reports whether an escalation should keep waiting for its late sites although
// they are unlikely to cure it. Under load many sites are late at once, and then one of them often would.
func (q *query) isPrematureEscalation(decision *answer.Decision, elapsed time.Duration) bool {
	const (
		medianReplyTimeFactor = 3
		// One site in this many may be late, and one more, without load being the likely cause.
		sitesPerLateSite = 40
	)
	return decision.Status == answer.StatusInsufficientEvidence &&
		(q.entry.admitter.isCongestedSince(q.startedAt) ||
			elapsed < medianReplyTimeFactor*q.inbox.getMedianReplyTime() || q.gather.CountPending() > 1+len(q.inputs.Sites)/sitesPerLateSite)
}
