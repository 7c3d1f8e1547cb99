package entry

import (
	"slices"
	"time"
)

// hedgePending asks each pending site through a relay that has not asked it yet. A relay that has
// responded repeats its own asks, so its sites get a second route only after the stable grace.
func (q *query) hedgePending(now time.Duration, progress progress) {
	current := q.entry.router.getRoutes(q.routes.roster, now)
	isPastGrace := now-q.startedAt >= q.timing.Stable
	// When most relays are late the cause is load, which a second request would only add to.
	isSlowEverywhere := q.entry.admitter.isCongested() || len(q.routes.requests) > 2 && !progress.hasHalf
	var requests []request
	for index, candidates := range current.candidates {
		q.gather.SetOffline(index, current.isOffline[index])
		if !q.gather.IsPending(index) {
			continue
		}
		planned := q.routes.candidates[index]
		planned = planned[:min(len(planned), 1)]
		if len(planned) > 0 && planned[0].conn.Err() == nil && (isSlowEverywhere || !isPastGrace && slices.Contains(progress.respondedRelays, planned[0])) {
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
