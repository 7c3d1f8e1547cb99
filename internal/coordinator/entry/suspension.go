package entry

import (
	"errors"
	"slices"
	"time"

	"tolvera.example/oncopool/internal/coordinator/mesh"
)

var errSuspended = errors.New("this coordinator is not an entry")

// Suspend replaces Poll while the coordinator does not dial every relay. The machine then counts as isolated, so it saves no
// answer that a missing site could change, and it judges the sites afterwards as a new process does.
func (m *Machine) Suspend(now time.Duration) {
	m.isolationCause, m.isolatedSince, m.isolatedAt, m.suspendedAt, m.askingSince = errSuspended, now, now, now, 0
	for _, site := range m.sitesByName {
		site.restartJudgment(now)
	}
}

// SetEntryCount takes the number of entries that share the network's load.
func (m *Machine) SetEntryCount(entryCount int) {
	m.entryCount, m.loadedEntryCount = entryCount, float64(entryCount)
}

// isJudgingSites reports whether a new entry still awaits a site without a stream, which an older one counts as offline.
// If the site's region returns before offlineDelay has passed, that lasts until the site attaches.
func (m *Machine) isJudgingSites(now time.Duration) bool {
	isAwaited := func(site *siteTracker) bool { return len(site.relays) == 0 && now >= site.offlineUntil }
	age := now - m.suspendedAt
	return age < offlineDelay || age < offlineDelay+maxRecoveryTime && slices.ContainsFunc(m.trackedSites, isAwaited)
}

// hasFailedPath reports whether a region has been silent, but not down, for offlineDelay. When a region fails or returns,
// the entries learn that one by one, and the delay keeps the first of them from getting all queries.
func (m *Machine) hasFailedPath(now time.Duration) bool {
	isUp := func(peer *peerTracker) bool {
		return now-peer.downAt >= offlineDelay && m.getPeerState(peer, now) != peerDown
	}
	for name, region := range m.regions {
		if !m.isRegionResponding(name, now) && now-max(m.getRegionResponseTime(name), m.suspendedAt) >= offlineDelay && slices.ContainsFunc(region.home, isUp) {
			return true
		}
	}
	return false
}

// GetHealth returns what other coordinators need to choose an entry. storeDelay is the age of the oldest unanswered read of the store.
func (m *Machine) GetHealth(storeDelay, now time.Duration) mesh.Health {
	return mesh.Health{
		IsReady: !m.hasLostQuorum(now), IsOverloaded: m.isOverloaded(now), HasManySlowQueries: m.hasManySlowQueries(now), WakeUpDelay: m.wakeUpDelay.getMean(now),
		IsRecovering: m.isJudgingSites(now) || m.getEntryState(now) != entryConnected || storeDelay >= cutOffDelay, HasFailedPath: m.hasFailedPath(now),
	}
}

// GetHealth is Machine.GetHealth with the readiness of the whole entry.
func (e *Entry) GetHealth() mesh.Health {
	storeDelay := e.Mirror.GetStoreDelay()
	health := callMachine(e, func(now time.Duration) mesh.Health { return e.machine.GetHealth(storeDelay, now) })
	health.IsReady = e.CheckReady() == nil && e.checkAvailability() == nil
	return health
}

// CheckForwarding is CheckReady for a coordinator whose queries another one takes.
func (e *Entry) CheckForwarding() error {
	if !e.Mirror.IsLoaded() {
		return errStarting
	}
	if err := e.Mesh.CheckEntries(); err != nil {
		return err
	}
	hasAllEntries := e.Mesh.HasAllEntries()
	return callMachine(e, func(now time.Duration) error {
		switch {
		case now >= offlineDelay:
			return nil
		case !hasAllEntries:
			return errors.New("some entries have not connected to this process yet")
		}
		return e.machine.checkSitesAttached(e.Mirror.GetRoster(), e.Mesh.Name, now)
	})
}
