package entry

import (
	"iter"
	"slices"
	"time"

	"tolvera.example/oncopool/internal/method/gather"
	"tolvera.example/oncopool/internal/platform/wire"
)

// maxRedundantPlanCount covers all other relays of two regions.
const maxRedundantPlanCount = 6

// pathSummary is what the requests that name a site say about it.
type pathSummary struct {
	// isOpen is set if a reachable relay has not given a final status, and overdueAt is when the last such relay should have responded.
	isOpen    bool
	overdueAt time.Duration
	// isResponsive is set if such a relay responds and has not reported that it lacks a stream.
	isResponsive bool
	// isPending is set if such a relay has asked the site and reported it late. isSuspected is set if it was late before.
	isPending, isSuspected bool
	// isShed is set if a relay reports a backlog, and hasTimedOut if one reports a timeout and none a backlog.
	isShed, hasTimedOut bool
}

// listRequests yields each sent request that asks for the reply of a site, with the site's status in it.
func (q *Query) listRequests(siteIndex int) iter.Seq2[*request, wire.ItemKind] {
	return func(yield func(*request, wire.ItemKind) bool) {
		for _, paths := range [...][]path{q.routes.paths[siteIndex], q.getExtraPaths(siteIndex)} {
			for _, path := range paths {
				sent, isCurrent := &q.requests[path.planIndex], path.planIndex >= int(q.sites[siteIndex].firstRequestIndex)
				if isCurrent && sent.sentAt != 0 && !sent.isWithheld(path.position) && !yield(sent, sent.getStatus(path.position)) {
					return
				}
			}
		}
	}
}

// hasBacklog reports whether a relay has withheld the second copy of the request from a site, or both of its relays lack
// spare credit, so that the second declines every copy. A hedge would overload the site too.
func (q *Query) hasBacklog(siteIndex int) bool {
	paths := q.routes.paths[siteIndex]
	isWithheld := func(planned path) bool { return q.requests[planned.planIndex].isWithheld(planned.position) }
	hasSpareCredit := func(planned path) bool { return !q.requests[planned.planIndex].relay.lacksSpareCredit }
	return slices.ContainsFunc(paths, isWithheld) || len(paths) == pathCount && !slices.ContainsFunc(paths, hasSpareCredit)
}

func (q *Query) getExtraPaths(siteIndex int) []path {
	if q.extraPaths == nil {
		return nil
	}
	return q.extraPaths[siteIndex]
}

// hasPreviousRequests reports whether a site and the one before it are in the same requests, and neither has a
// reply or a status. In a backlog that holds for most sites of each region, which then share one pathSummary.
func (q *Query) hasPreviousRequests(siteIndex int) bool {
	return q.routes.hasPreviousPlans[siteIndex] && !q.sites[siteIndex].isReported && !q.sites[siteIndex-1].isReported &&
		(q.extraPaths == nil || haveSamePlans(q.extraPaths[siteIndex], q.extraPaths[siteIndex-1]))
}

func (q *Query) hasRequested(siteIndex int, relay *RelayConn) bool {
	for sent := range q.listRequests(siteIndex) {
		if sent.relay == relay {
			return true
		}
	}
	return false
}

// hasTried reports whether relay has given the site its final status, which may be a deferral that no other stream has carried.
// For a request too late for that, any status suffices once a reply has had time to follow. That time fits into the status grace.
func (q *Query) hasTried(siteIndex int, relay *RelayConn, now time.Duration) bool {
	for sent, status := range q.listRequests(siteIndex) {
		if sent.relay != relay || status == wire.ItemNone {
			continue
		}
		isPending, isLateRequest := status == wire.ItemLate || status == wire.ItemSuspected, sent.sentAt+gather.MinSiteTimeout > q.getDeadline()
		if !isPending || isLateRequest && now-sent.sentAt >= min(relay.getTimeout(), responseTimeout+relay.getRoundTrip()) {
			return true
		}
	}
	return false
}

// getDueTime returns when the first response to r is overdue.
func (r *request) getDueTime() time.Duration {
	dueAt := r.sentAt + r.relay.getTimeout()
	if silentSince := r.relay.unansweredSince; silentSince != 0 {
		return min(dueAt, max(silentSince, r.sentAt)+r.relay.getSilenceTimeout())
	}
	return dueAt
}

func (q *Query) summarizePaths(siteIndex int, now time.Duration) (summary pathSummary) {
	for sent, status := range q.listRequests(siteIndex) {
		summary.isShed = summary.isShed || status == wire.ItemShed
		summary.hasTimedOut = (summary.hasTimedOut || status == wire.ItemTimeout) && !summary.isShed
		if status == wire.ItemTimeout || status == wire.ItemShed || status == wire.ItemExpired || !sent.relay.isReachable() {
			continue
		}
		summary.isOpen = true
		summary.isResponsive = summary.isResponsive || status != wire.ItemOffline && sent.relay.isResponsive(now)
		summary.isPending = summary.isPending || status == wire.ItemLate || status == wire.ItemSuspected
		summary.isSuspected = summary.isSuspected || status == wire.ItemSuspected
		if status == wire.ItemNone {
			summary.overdueAt = max(summary.overdueAt, sent.getDueTime())
		}
	}
	return summary
}

// listUntriedStreams returns the relays with a working stream that has not had its time for q, if q waits and a stream that it has asked is silent.
// The fault may be in that link, so the site is not late while there are any.
func (q *Query) listUntriedStreams(siteIndex int, now time.Duration) (relays []*RelayConn) {
	site, hasSilentStream := q.routes.streams[siteIndex], false
	if !q.isWaiting || site.hasBacklog(now) {
		return nil
	}
	for sent := range q.listRequests(siteIndex) {
		hasSilentStream = hasSilentStream || slices.Contains(sent.relay.presence.SilentSites, site.name)
	}
	for _, relay := range site.workingRelays {
		if hasSilentStream && relay.isResponding(now) && !q.hasTried(siteIndex, relay, now) {
			relays = append(relays, relay)
		}
	}
	return relays
}

// rerouteSites asks a site through its other relays if none that was asked is responsive. A waiting
// query also has its relays retransmit, and uses all other relays while there is spare credit, and always those of listUntriedStreams.
func (m *Machine) rerouteSites(q *Query, now time.Duration) {
	// If most sites are late, they are slow or overloaded, and further requests would not help.
	canHedge := q.isWaiting && 2*q.repliedCount >= len(q.sites) && m.hasSpareCredit(now)
	canSend := m.hasSpareCredit(now) || m.rerouteBudget.CanSpend()
	// A request in place of one on a silent stream adds no load to the site, so replacements need no budget.
	var plans, replacements []*plan
	var needsRelay, isResponsive bool
	for index, site := range q.routes.roster.Sites {
		if q.sites[index].replyNumber != 0 {
			continue
		}
		if !q.hasPreviousRequests(index) {
			for sent := range q.listRequests(index) {
				if q.isWaiting && sent.mode == wire.ModeFirstRound && sent.scatterID != 0 {
					sent.mode = wire.ModeWait
					wire.SendOrClose(sent.relay.sender, wire.KindWait, wire.Marshal(wire.Wait{ScatterID: sent.scatterID}))
				}
			}
			// Only the report of the second path shows a backlog.
			paths := q.summarizePaths(index, now)
			isResponsive = paths.isResponsive
			needsRelay = canSend && (canHedge && now >= paths.overdueAt && !q.hasBacklog(index) || !paths.isResponsive)
		}
		hasRequested := func(relay *RelayConn) bool { return q.hasRequested(index, relay) }
		unasked := slices.DeleteFunc(q.listUntriedStreams(index, now), hasRequested)
		for _, relay := range unasked {
			replacements, _ = addToPlans(replacements, relay, wire.SlotSingleUse, index, site)
		}
		if !needsRelay || len(unasked) > 0 || isResponsive && q.routes.streams[index].hasBacklog(now) {
			continue
		}
		relays := slices.DeleteFunc(slices.Clone(q.routes.streams[index].relays), hasRequested)
		// The budget must give each site one further relay before it gives any a second.
		if len(relays) > 1 && !m.hasSpareCredit(now) && (m.rerouteBudget.IsHalfSpent() || len(plans) >= maxRedundantPlanCount) {
			relays = sortRelays(relays, site, now)[:1]
		}
		for _, relay := range relays {
			plans, _ = addToPlans(plans, relay, wire.SlotSingleUse, index, site)
		}
	}
	for planIndex, plan := range append(replacements, plans...) {
		if planIndex >= len(replacements) && !m.hasSpareCredit(now) && !m.rerouteBudget.TrySpend() {
			continue
		}
		m.ReroutedCount += uint64(len(plan.targets))
		m.sendExtraRequest(q, plan, now)
	}
}

// askResumedSites repeats the request to each site that was unresponsive during q, and that a relay has then reported as shed. It reports whether there is any.
// Such a site has just resumed, and its reply follows within the status grace. It does so once, because a lasting backlog needs a 503.
func (m *Machine) askResumedSites(q *Query, now time.Duration) bool {
	if q.hasAskedResumedSites || !q.hasTimeForLateSites() || now+MinFirstRound >= q.getDeadline()+q.Timeout/statusGraceDivisor {
		return false
	}
	var plans []*plan
	for index, site := range q.routes.roster.Sites {
		if q.sites[index].replyNumber != 0 || !q.routes.streams[index].wasUnresponsiveSince(q.startedAt) {
			continue
		}
		for sent, status := range q.listRequests(index) {
			if status == wire.ItemShed && sent.relay.isResponsive(now) {
				plans, _ = addToPlans(plans, sent.relay, wire.SlotSingleUse, index, site)
				break
			}
		}
	}
	q.hasAskedResumedSites = len(plans) > 0
	for _, plan := range plans {
		m.sendExtraRequest(q, plan, now)
	}
	return q.hasAskedResumedSites
}

// sendExtraRequest asks for the replies of the sites of a single-use plan.
func (m *Machine) sendExtraRequest(q *Query, plan *plan, now time.Duration) {
	if q.extraPaths == nil {
		q.extraPaths = make([][]path, len(q.sites))
	}
	for position, siteIndex := range plan.siteIndexes {
		q.extraPaths[siteIndex] = append(q.extraPaths[siteIndex], path{len(q.requests), position})
	}
	// A relay retries a request for which the site lacks credit only in this mode, and rerouteSites sets it only before the deadline.
	mode := wire.ModeFirstRound
	if now+MinFirstRound >= q.getDeadline() {
		mode = wire.ModeWait
	}
	q.requests = append(q.requests, request{plan: plan, mode: mode})
	m.sendRequest(q, len(q.requests)-1, now)
}

// requestBounds reports whether a reachable relay could lower the bound of a site
// without a packet. It asks one holder of each such site, and the next one after each timeout.
func (m *Machine) requestBounds(q *Query, now time.Duration) (lacksBound bool) {
	var plans []*plan
	var holders []*RelayConn
	var heldRegion string
	for index, site := range q.routes.roster.Sites {
		kind := q.sites[index].boundKind
		if kind == wire.ItemBound || kind == wire.ItemCoarseBound && !q.tokens.IsComplete() || !site.IsCatalogCurrent || !q.gather.NeedsBound(index) {
			continue
		}
		if m.isBehindBacklog(q, index, now) {
			lacksBound = true
			continue
		}
		if site.Region != heldRegion {
			holders, heldRegion = m.listHolders(site, now), site.Region
		}
		if len(holders) > 0 {
			if now < q.nextBoundRequestAt {
				return true
			}
			// A relay that ignored the previous request has become unresponsive, and one that is still loading the catalog has not.
			responsiveCount := slices.IndexFunc(append(holders, nil), func(holder *RelayConn) bool { return holder == nil || !holder.isResponsive(now) })
			plans, _ = addToPlans(plans, holders[q.boundRequestCount%max(responsiveCount, 1)], wire.SlotSingleUse, index, site)
		}
	}
	for _, plan := range plans {
		q.requests = append(q.requests, request{plan: plan, mode: wire.ModeBounds})
		m.sendRequest(q, len(q.requests)-1, now)
		q.nextBoundRequestAt = max(q.nextBoundRequestAt, now+plan.relay.getSilenceTimeout())
	}
	q.boundRequestCount += min(len(plans), 1)
	return lacksBound || len(plans) > 0
}
