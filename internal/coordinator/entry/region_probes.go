package entry

import (
	"slices"
	"time"

	"tolvera.example/oncopool/internal/platform/wire"
)

// probeBody is that of a request that belongs to no query.
var probeBody = wire.AppendRequestBody(nil, &wire.Request{Parts: []wire.Part{{}}})

// probeSuspectRegions sends an empty request to each idle relay of a region that shows a sign of an outage. A relay counts
// as responding until it ignores a request, so the region's offlineDelay would otherwise start only with later queries.
func (m *Machine) probeSuspectRegions(now time.Duration) {
	suspectRegions := map[string]bool{}
	for _, relay := range m.relays {
		suspectRegions[relay.Region] = suspectRegions[relay.Region] || !relay.isResponding(now)
	}
	for _, site := range m.trackedSites {
		if site.isUnresponsiveOnlyAtBackup() {
			suspectRegions[site.region] = true
		}
	}
	for _, relay := range m.relays {
		if suspectRegions[relay.Region] && relay.isReachable() && relay.unansweredSince == 0 && now >= relay.respondedAt+responseTimeout {
			m.sendGather(&plan{relay: relay, slot: wire.SlotSingleUse}, &wire.Gather{Mode: wire.ModeBounds, Body: probeBody}, now)
		}
	}
}

// isUnresponsiveOnlyAtBackup reports whether the backup region finds the site unresponsive, and no relay of its own region has said so.
func (s *siteTracker) isUnresponsiveOnlyAtBackup() bool {
	isHomeObserver := func(relay *RelayConn) bool {
		return relay.Region == s.region && !slices.Contains(s.workingRelays, relay)
	}
	return len(s.workingRelays) < len(s.relays) && !slices.ContainsFunc(s.relays, isHomeObserver)
}
