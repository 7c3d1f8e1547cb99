package entry

import (
	"slices"
	"time"
)

// hedgePending asks each pending site through a relay that has not asked it yet. A relay that has
// responded repeats its own asks, so its sites get a second route only after a grace.
func (q *query) hedgePending(now time.Duration, progress progress) {
	current := q.entry.router.getRoutes(q.routes.roster, now)
	q.markOfflineSites(current)
	grace := q.timing.Stable
	if q.areMostSitesPending() {
		// The sites are probably overloaded, and this leaves time to detect it.
		grace = max(grace, q.timing.Deadline/2)
	}
	isPastGrace := now-q.startedAt >= grace
	// A second request would only add to the load that delays the first. When most relays
	// are late the cause is load too, unless the ones that were asked send nothing at all.
	isCongested := q.entry.admitter.isCongestedSince(now)
	areMostRelaysLate := len(q.routes.requests) > 2 && !progress.hasHalf
	isResponsive := func(relay *relayConn) bool { return relay.conn.Err() == nil && !relay.isUnresponsive(now) }
	var requests []request
	for index, candidates := range current.candidates {
		if !q.gather.IsPending(index) {
			continue
		}
		planned := q.routes.candidates[index]
		planned = planned[:min(len(planned), 1)]
		if len(planned) > 0 && planned[0].conn.Err() == nil && (isCongested || !isPastGrace && slices.Contains(progress.respondedRelays, planned[0])) {
			continue
		}
		if areMostRelaysLate && (slices.ContainsFunc(planned, isResponsive) || slices.ContainsFunc(q.hedges[index], isResponsive)) {
			continue
		}
		for _, relay := range candidates {
			if !slices.Contains(planned, relay) && !slices.Contains(q.hedges[index], relay) {
				if q.hedges == nil {
					q.hedges = map[int][]*relayConn{}
				}
				q.hedges[index] = append(q.hedges[index], relay)
				requests = addTarget(requests, relay, index, current.roster.Sites[index])
				q.entry.metrics.hedgedAskCount.Inc()
				break
			}
		}
	}
	if len(requests) > 0 {
		q.sendRequests(requests, now)
	}
}
