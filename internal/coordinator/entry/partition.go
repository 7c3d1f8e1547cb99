package entry

import (
	"slices"
	"time"

	"tolvera.example/oncopool/internal/coordinator/roster"
	"tolvera.example/oncopool/internal/method/gather"
	"tolvera.example/oncopool/internal/platform/wire"
)

// A partition can end before heartbeats reveal it. A relay on the entry's side then reports
// timeouts of healthy sites, and the store returns in time to save the escalation.

// minInterruptionTime is the silence of half of the relays that keeps a query from saving its missing sites as late.
const minInterruptionTime = gather.MinSiteTimeout / 4

// maxStoreDelay is the longest read of the roster that shows the entry to be connected. A partition that
// keeps a site silent for the whole gather lasts longer.
const maxStoreDelay = 3 * gather.MinSiteTimeout / 4

// isOverdue reports whether the relay has ignored a request for timeout.
func (r *RelayConn) isOverdue(timeout, now time.Duration) bool {
	return r.unansweredSince != 0 && now-r.unansweredSince >= timeout
}

// countOverdueRelays gives a distant relay twice its usual time, but no more than gather.MinSiteTimeout.
func (r *router) countOverdueRelays(minTimeout, now time.Duration) (overdueCount, reachableOverdueCount int) {
	for _, relay := range r.relays {
		if relay.isOverdue(min(max(minTimeout, 2*relay.getTimeout()), gather.MinSiteTimeout), now) {
			if overdueCount++; relay.isReachable() {
				reachableOverdueCount++
			}
		}
	}
	return overdueCount, reachableOverdueCount
}

// detectPartition makes the entry isolated if polled and most other relays have been silent for as long as it takes a site to time out.
func (r *router) detectPartition(polled *RelayConn, now time.Duration) {
	if !polled.isOverdue(gather.MinSiteTimeout, now) {
		return
	}
	if overdueCount, _ := r.countOverdueRelays(gather.MinSiteTimeout, now); 2*overdueCount > r.peerCount {
		r.isolationEndsAt = now + isolationRecoveryTime
	}
}

// detectInterruption marks q if the entry is cut off too briefly for detectPartition. The same fault may keep a site from q for longer.
func (r *router) detectInterruption(q *Query, now time.Duration) {
	if q.wasInterrupted || now-q.startedAt < minInterruptionTime {
		return
	}
	// Exactly half of the relays count only until heartbeats confirm their outage. Otherwise no query would escalate during it.
	// With a responding region and the store, the entry is on the side that serves.
	overdueCount, reachableOverdueCount := r.countOverdueRelays(minInterruptionTime, now)
	q.wasInterrupted = 2*overdueCount > r.peerCount || 2*reachableOverdueCount == r.peerCount && !q.hasRespondingRegion()
}

// needsStoreProbe reports, once, that q has waited for long enough to read the roster again. A partition
// that began after the first read, and separates no coordinators, shows only in the delay of that read.
func (q *Query) needsStoreProbe(now time.Duration) bool {
	if !q.isWaiting || q.hasProbedStore || now-q.startedAt < minInterruptionTime {
		return false
	}
	q.hasProbedStore = true
	return true
}

// detectEvenSplit makes the entry isolated if only half of the coordinators respond, and it has lost the store
// or nearly every site too. The coordinators alone cannot show which half is cut off.
func (r *router) detectEvenSplit(q *Query, storeReturnedAt, now time.Duration) {
	hasLostSites := now-q.startedAt >= gather.MinSiteTimeout && 4*q.repliedCount < len(q.sites) && !q.hasRespondingRegion()
	if !hasLostSites && (now >= storeReturnedAt+isolationRecoveryTime || !r.hasReachedMajority) {
		return
	}
	respondingCount := 0
	for _, relay := range r.relays {
		if relay.isReachable() && !relay.isOverdue(gather.MinSiteTimeout, now) {
			respondingCount++
		}
	}
	if 2*respondingCount > r.peerCount {
		return
	}
	if r.isolationEndsAt = max(r.isolationEndsAt, storeReturnedAt+isolationRecoveryTime); hasLostSites {
		r.isolationEndsAt = now + isolationRecoveryTime
	}
}

// hasRespondingRegion reports whether over half of the sites of some region have replied. The other sites are then
// in the outage of their own regions, and not behind a fault of the entry's network.
func (q *Query) hasRespondingRegion() bool {
	return hasRegionMajority(q.routes.roster, func(siteIndex int) bool { return q.sites[siteIndex].replyNumber != 0 })
}

// hasRegionMajority reports whether isIncluded holds for over half of the sites of some region.
func hasRegionMajority(sites *roster.Roster, isIncluded func(siteIndex int) bool) bool {
	surplusByRegion := map[string]int{}
	for index, site := range sites.Sites {
		if surplusByRegion[site.Region]--; isIncluded(index) {
			surplusByRegion[site.Region] += 2
		}
	}
	return slices.ContainsFunc(sites.Sites, func(site *roster.Site) bool { return surplusByRegion[site.Region] > 0 })
}

// isCutOffFromSites reports whether at most half of the coordinators are reachable, and they have the streams of under a
// quarter of sites and of no region's majority. It depends on no earlier query, so it holds at an idle or restarted entry too.
func (r *router) isCutOffFromSites(sites *roster.Roster) bool {
	if 2*r.reachableCount > r.peerCount {
		return false
	}
	hasStream := func(siteIndex int) bool { return len(r.getStreams(sites.Sites[siteIndex].Name).relays) > 0 }
	streamCount := 0
	for index := range sites.Sites {
		if hasStream(index) {
			streamCount++
		}
	}
	return 4*streamCount < len(sites.Sites) && !hasRegionMajority(sites, hasStream)
}

// detectCutOff keeps the entry isolated while its sites return one by one. The owner calls it several times a second.
func (r *router) detectCutOff(sites *roster.Roster, now time.Duration) {
	if now >= offlineDelay && r.isCutOffFromSites(sites) {
		r.isolationEndsAt = now + isolationRecoveryTime
	}
}

// probeRelays sends an empty request to the idle relays while q waits and some relay
// does not respond. Without one, an idle entry cannot tell that relay's outage from its own.
func (m *Machine) probeRelays(q *Query, now time.Duration) {
	if !q.isWaiting || now < m.nextProbeAt {
		return
	}
	m.nextProbeAt = now + gather.MinSiteTimeout/4
	if !slices.ContainsFunc(m.relays, func(relay *RelayConn) bool { return relay.isReachable() && !relay.isResponsive(now) }) {
		return
	}
	for _, relay := range m.relays {
		if relay.isReachable() && relay.unansweredSince == 0 {
			q.requests = append(q.requests, request{plan: &plan{relay: relay, slot: wire.SlotSingleUse}, mode: wire.ModeBounds})
			m.sendRequest(q, len(q.requests)-1, now)
		}
	}
}

// mayBeAttaching reports whether every reachable relay of the region of site, or without one every holder of its catalog, is
// recovering, so that none would have its stream yet.
func (r *router) mayBeAttaching(site *roster.Site) (isRecovering bool) {
	var hasRegionRelay bool
	for _, relay := range r.relays {
		hasRegionRelay = hasRegionRelay || relay.isReachable() && relay.Region == site.Region
	}
	for _, relay := range r.relays {
		if relay.isReachable() && (relay.Region == site.Region || !hasRegionRelay && slices.Contains(relay.HeldRegions, site.Region)) {
			if isRecovering = relay.presence.IsRecovering && !slices.Contains(relay.presence.LostSites, site.Name); !isRecovering {
				break
			}
		}
	}
	return isRecovering
}
