package entry

import (
	"slices"
	"time"
)

// hedgePending asks each pending site through the relays that have not asked it yet. A relay that is
// sending anything repeats its own asks, so its sites get a second route only after a grace: a second request
// wakes a second stream at each site, and under load that delays every other query.
func (q *query) hedgePending(now time.Duration) {
	current := q.entry.router.getRoutes(q.routes.roster, now)
	q.markOfflineSites(current)
	grace := 2 * q.timing.Stable
	if q.areMostSitesPending() {
		// The sites are probably overloaded, and this leaves time to detect it.
		grace = max(grace, q.timing.Deadline/2)
	}
	isPastGrace := now-q.startedAt >= grace
	isCongested := q.entry.admitter.isCongestedSince(now)
	isResponsive := func(relay *relayConn) bool { return relay.isOpen() && !relay.isUnresponsive(now) }
	var requests []request
	for index, candidates := range current.candidates {
		if !q.gather.IsPending(index) {
			continue
		}
		planned := q.routes.listPlannedRelays(index)
		if isCongested && slices.ContainsFunc(planned, (*relayConn).isOpen) ||
			!isPastGrace && (slices.ContainsFunc(planned, isResponsive) || slices.ContainsFunc(q.hedges[index], isResponsive)) {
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
			}
		}
	}
	if len(requests) > 0 {
		q.sendRequests(requests, now)
	}
}
