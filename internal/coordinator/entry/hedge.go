package entry

import (
	"slices"
	"time"
)

// usedRoute is a relay through which a query has asked a site.
type usedRoute struct {
	relay       *relayConn
	requestedAt time.Duration
}

// listUsedRoutes returns the site's planned route, if it has one, and then its hedges.
func (q *query) listUsedRoutes(siteIndex int) []usedRoute {
	if candidates := q.routes.candidates[siteIndex]; len(candidates) > 0 {
		return append([]usedRoute{{candidates[0], q.startedAt}}, q.hedges[siteIndex]...)
	}
	return q.hedges[siteIndex]
}

// isQueued reports whether a late site's planned relay is saturated, is still its best route, and hears from it.
func (q *query) isQueued(siteIndex int, current *routes) bool {
	planned, candidates := q.routes.candidates[siteIndex], current.candidates[siteIndex]
	return len(planned) > 0 && len(candidates) > 0 && planned[0] == candidates[0] && planned[0].isSaturated() && !current.isSilent[siteIndex]
}

// isAwaitingQueuedSite reports whether a pending site is queued at a relay that has been saturated from the clock reading since on.
func (q *query) isAwaitingQueuedSite(current *routes, since time.Duration) bool {
	for index := range q.inputs.Sites {
		if q.gather.IsPending(index) && q.isQueued(index, current) && current.candidates[index][0].isSaturatedSince(since) {
			return true
		}
	}
	return false
}

// hedgePending asks each pending site through the relays that have not asked it yet. A relay that is
// sending anything repeats its own asks, so its sites get a second route only after a grace: a second request
// wakes a second stream at each site, and under load that delays every other query.
func (q *query) hedgePending(current *routes, now time.Duration) {
	q.markOfflineSites(current)
	grace := 2 * q.timing.Stable
	if q.areMostSitesPending() {
		// The sites are probably overloaded, and this leaves time to detect it.
		grace = max(grace, q.timing.Deadline/2)
	}
	isPastGrace := now-q.startedAt >= grace
	isCongested := q.entry.admitter.getGatherCongestion(now) != ""
	isUrgent := now-q.startedAt >= q.timing.LastHedge && !isCongested
	isSufficient := func(used usedRoute) bool {
		if !used.relay.isOpen() || isUrgent && !q.inbox.hasResponded(used.relay) {
			return false
		}
		return isCongested || !isPastGrace && !used.relay.isUnresponsive(now)
	}
	var requests []request
	for index, candidates := range current.candidates {
		if !q.gather.IsPending(index) || q.isQueued(index, current) {
			continue
		}
		usedRoutes := q.listUsedRoutes(index)
		if slices.ContainsFunc(usedRoutes, isSufficient) {
			continue
		}
		for _, relay := range candidates {
			if !slices.ContainsFunc(usedRoutes, func(used usedRoute) bool { return used.relay == relay }) {
				if q.hedges == nil {
					q.hedges = map[int][]usedRoute{}
				}
				q.hedges[index] = append(q.hedges[index], usedRoute{relay, now})
				q.inbox.addHedgedSite(relay, index)
				requests = addTarget(requests, relay, index, current.roster.Sites[index])
				q.entry.metrics.hedgedAskCount.Inc()
			}
		}
	}
	for _, hedge := range requests {
		q.inbox.recordHedge(hedge.relay, now)
	}
	q.sendRequests(requests, q.id, now)
}

// sendFinalRequests sends a request without sites, shortly before the deadline, to each relay of a pending site.
// A relay that responds to both requests has forwarded every reply that reached it earlier.
func (q *query) sendFinalRequests(now time.Duration) {
	q.finalRequestAt = now
	var requests []request
	for index := range q.inputs.Sites {
		if !q.gather.IsPending(index) {
			continue
		}
		for _, used := range q.listUsedRoutes(index) {
			if !hasRequestTo(requests, used.relay) {
				requests = append(requests, request{relay: used.relay})
			}
		}
	}
	q.sendRequests(requests, q.id|finalRequestFlag, now)
}
