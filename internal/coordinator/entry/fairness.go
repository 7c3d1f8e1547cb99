package entry

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"tolvera.example/oncopool/internal/method/answer"
	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/method/gather"
)

// sustainedSaturation is longer than a relay stays saturated after a single burst.
const sustainedSaturation = 1500 * time.Millisecond

// checkFairness returns an error for an answer that a retry elsewhere or later may not repeat: an
// escalation, or a suggestion that late sites could change, after a gather that gave them no fair chance.
func (q *query) checkFairness(decision *answer.Decision, closedBy string, now time.Duration) error {
	if decision.HasFigures() && !decision.ShouldWait {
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
	if q.timing.Deadline < gather.MinFairWait {
		return fmt.Errorf("timeout_ms left only %d ms to wait for late sites", q.timing.Deadline.Milliseconds())
	}
	// Relays with a backlog longer than the deadline respond only to closed queries, which measure no latency.
	if len(q.routes.requests) > 0 && !q.inbox.hasHalfOfRelays() {
		q.entry.admitter.recordCongestion(causeSlowRelays)
	}
	if cause := q.entry.admitter.getGatherCongestion(q.startedAt); cause != "" {
		if q.areMostSitesPending() {
			q.entry.admitter.recordExpiredGather()
		}
		return fmt.Errorf("sites are late, and %s", cause)
	}
	if q.isAwaitingQueuedSite(q.entry.router.getRoutes(q.routes.roster, now), now-sustainedSaturation) {
		return errors.New("sites that reply to other queries are late under a high load")
	}
	if q.finalRequestAt == 0 || now-q.finalRequestAt < min(q.timing.FirstRound, congestedGatherDelay) {
		return errors.New("this coordinator stalled while it waited for late sites")
	}
	for index, site := range q.inputs.Sites {
		if q.gather.IsPending(index) && !q.wasAskedFairly(index) {
			return fmt.Errorf("no coordinator that has a stream of site %s responded in time", site.Name)
		}
	}
	return nil
}

// wasAskedFairly reports whether a site's silence is its own. Either no relay can reach it, or one relay
// got the request gather.MinFairWait before the deadline and responded to the final request, so that it had no backlog.
func (q *query) wasAskedFairly(siteIndex int) bool {
	isReachable := false
	for _, used := range q.listUsedRoutes(siteIndex) {
		if q.startedAt+q.timing.Deadline-used.requestedAt >= gather.MinFairWait && q.inbox.hasConfirmed(used.relay) {
			return true
		}
		isReachable = isReachable || used.relay.isOpen()
	}
	return !isReachable
}

// isPrematureEscalation reports whether an escalation should wait for a late site that is unlikely to cure it,
// but could. A site that is only slow replies soon, so the wait ends early only if its relay reports it as silent,
// and no congestion explains that.
func (q *query) isPrematureEscalation(decision *answer.Decision, now time.Duration) bool {
	if decision.HasFigures() {
		return false
	}
	current := q.entry.router.getRoutes(q.routes.roster, now)
	isCongested := q.entry.admitter.getGatherCongestion(q.startedAt) != ""
	holderCount, mayReply := 0, false
	for index := range q.inputs.Sites {
		if site := &q.inputs.Sites[index]; site.State == evidence.Included {
			holderCount++
		} else if site.CanReply && site.Bound > 0 {
			holderCount++
			mayReply = mayReply || isCongested || !current.isSilent[index]
		}
	}
	return mayReply && holderCount >= answer.MinContributingSites
}
