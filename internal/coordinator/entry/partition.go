package entry

import (
	"slices"
	"time"

	"tolvera.example/oncopool/internal/method/gather"
	"tolvera.example/oncopool/internal/platform/wire"
)

// A partition can end before heartbeats reveal it. A relay on the entry's side then reports
// timeouts of healthy sites, and the store returns in time to save the escalation.

// isOverdue reports whether the relay has ignored a request for as long as it takes a site to time out.
func (r *RelayConn) isOverdue(now time.Duration) bool {
	return r.unansweredSince != 0 && now-r.unansweredSince >= gather.MinSiteTimeout
}

// detectPartition makes the entry isolated if polled and most other relays are overdue.
func (r *router) detectPartition(polled *RelayConn, now time.Duration) {
	if !polled.isOverdue(now) {
		return
	}
	overdueCount := 0
	for _, relay := range r.relays {
		if relay.isOverdue(now) {
			overdueCount++
		}
	}
	if 2*overdueCount > r.peerCount {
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
