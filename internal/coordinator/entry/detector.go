package entry

import (
	"fmt"
	"slices"
	"time"

	"tolvera.example/oncopool/internal/coordinator/roster"
	"tolvera.example/oncopool/internal/method/gather"
	"tolvera.example/oncopool/internal/store/liveness"
)

// The failure detector decides whether a site's silence is the site's own fault, so that an answer may be saved without
// it. Each judgment comes from the nodes that can observe it: a relay judges its sites (siteState), the store nodes
// judge a relay that the entry does not hear (peerState), and the entry judges only itself (entryState).
// See journal/failure-detector.md.

const (
	// responseTimeout is how long a relay's response may exceed the round trip.
	responseTimeout = gather.MinSiteTimeout / 4
	// maxStoreDelay is how long the witnesses may take to respond at first. A partition that keeps a site silent for
	// a whole gather lasts longer.
	maxStoreDelay = 3 * gather.MinSiteTimeout / 4
	// maxVerdictDelay is how long the witnesses take to report a coordinator that has failed.
	maxVerdictDelay = 5 * gather.MinSiteTimeout / 4
	// maxRecoveryTime is the longest time between the first and the last connection that recovers from one fault.
	maxRecoveryTime = 5 * time.Second
)

// peerState is the entry's knowledge of one coordinator.
type peerState uint8

const (
	// peerResponding: the entry is connected to it, and no response is overdue. Its presence is current.
	peerResponding peerState = iota
	// peerUnreachable: it does not respond to the entry, and is not known to be down. It may be serving its sites to
	// other entries, so its silence says nothing about them.
	peerUnreachable
	// peerDown: it responds neither to the entry nor to a majority of the store nodes, and no other one reports that it hears it.
	peerDown
)

// entryState says whether the entry's own connectivity may explain a missing site.
type entryState uint8

const (
	// entryConnected: any site can time out or become offline.
	entryConnected entryState = iota
	// entryIsolated: at the last poll, the entry lacked a quorum of the store nodes or of the coordinators.
	entryIsolated
	// entryRecovering: both quorums are back, but other connections may not be. TCP and the dialers back off
	// exponentially, so this lasts twice as long as the isolation did, and at most maxRecoveryTime.
	// A site can time out once it has replied again, which shows that its connections are back.
	entryRecovering
)

// peerTracker outlives the connections to a coordinator.
type peerTracker struct {
	name string
	// conn is nil without a connection.
	conn *RelayConn
	// watchedUntil is in the future while a query waits for a site of its region. The witnesses then probe it
	// although it responds, so that their timeout runs beside the entry's and not after it.
	watchedUntil time.Duration
	// aliveAt is the latest time at which it was alive for the witnesses although it did not respond to the entry.
	aliveAt time.Duration
	// respondedAt is the time of the last response on an earlier connection.
	respondedAt time.Duration
	// downAt is the last poll in the state peerDown. It is 0 once the coordinator responds, or may serve a site for the witnesses.
	downAt time.Duration
	// isRedialed is set if the entry has dialed it again since downAt.
	isRedialed bool
}

// getResponseTime returns the time of the last response or presence, or 0.
func (p *peerTracker) getResponseTime() time.Duration {
	if p.conn == nil {
		return p.respondedAt
	}
	return max(p.respondedAt, p.conn.respondedAt, p.conn.presenceAt)
}

// regionTracker lists the coordinators to which the sites of a region attach.
type regionTracker struct{ home, backup []*peerTracker }

// detector holds the state of the failure detector.
type detector struct {
	// peers lists the enrolled coordinators, this one included.
	peers     []*peerTracker
	regions   map[string]regionTracker
	witnesses liveness.Tally
	// askingSince is the first of the consecutive polls that have asked the witnesses, or 0.
	askingSince time.Duration

	// isolationCause is nil unless the state is entryIsolated.
	isolationCause error
	// isolatedSince and isolatedAt are the first and the last poll of the latest isolation.
	isolatedSince, isolatedAt time.Duration
	recoveryEndsAt            time.Duration
	// quorumAt is the last poll with a quorum of the coordinators.
	quorumAt time.Duration
	// unloadedAt is the last poll without a recent refusal for lack of credit.
	unloadedAt time.Duration

	sitesByName map[string]*siteTracker
	// trackedSites follows trackedRoster.Sites.
	trackedRoster *roster.Roster
	trackedSites  []*siteTracker
	// rosterCount counts the values that trackedRoster has had.
	rosterCount uint64
}

// isOverdue reports whether the relay has ignored a request for timeout.
func (r *RelayConn) isOverdue(timeout, now time.Duration) bool {
	return r.unansweredSince != 0 && now-r.unansweredSince >= timeout
}

// isResponding reports whether the state is peerResponding.
func (r *RelayConn) isResponding(now time.Duration) bool {
	return r.isReachable() && !r.isOverdue(responseTimeout+r.getRoundTrip(), now)
}

func (d *detector) getPeerState(peer *peerTracker, now time.Duration) peerState {
	switch {
	case peer.conn != nil && peer.conn.isResponding(now):
		return peerResponding
	case d.witnesses.IsDown(peer.name, now) && !d.witnesses.IsHeard(peer.name, now):
		return peerDown
	}
	return peerUnreachable
}

func (d *detector) getRelayState(relay *RelayConn, now time.Duration) peerState {
	return d.getPeerState(&peerTracker{name: relay.Name, conn: relay}, now)
}

func (d *detector) isRegionResponding(region string, now time.Duration) bool {
	return slices.ContainsFunc(d.regions[region].home, func(peer *peerTracker) bool { return d.getPeerState(peer, now) == peerResponding })
}

func (d *detector) getEntryState(now time.Duration) entryState {
	switch {
	case d.isolationCause != nil:
		return entryIsolated
	case now < d.recoveryEndsAt:
		return entryRecovering
	}
	return entryConnected
}

// mayIsolationHide reports whether the fault that isolated the entry may still explain the silence of site.
func (d *detector) mayIsolationHide(site *siteTracker, now time.Duration) bool {
	state := d.getEntryState(now)
	return state == entryIsolated || state == entryRecovering && site.recoveredAt <= d.isolatedAt
}

// hasLostQuorum reports whether the entry has lacked a quorum of the coordinators for a whole gather, so that it is
// useless to wait for one. A new process gives its connections offlineDelay.
func (d *detector) hasLostQuorum(now time.Duration) bool {
	return d.isolationCause != nil && now >= max(d.quorumAt+gather.MaxDeadline, offlineDelay)
}

// SetPeers replaces the list of all coordinators.
func (m *Machine) SetPeers(peers []Peer) {
	m.peers, m.regions, m.isStale = nil, map[string]regionTracker{}, true
	peersByRegion := map[string][]*peerTracker{}
	for _, peer := range peers {
		tracker := &peerTracker{name: peer.Name, conn: m.findRelay(peer.Name)}
		if tracker.conn != nil {
			tracker.conn.HeldRegions = peer.HeldRegions
		}
		if !peer.IsPending {
			m.peers, peersByRegion[peer.Region] = append(m.peers, tracker), append(peersByRegion[peer.Region], tracker)
		}
	}
	for _, peer := range peers {
		m.regions[peer.Region] = regionTracker{home: peersByRegion[peer.Region], backup: peersByRegion[peer.BackupRegion]}
	}
	m.peerCount = max(len(m.peers), 1)
}

// updatePeerConn must follow each change of router.relays.
func (m *Machine) updatePeerConn(name string) {
	for _, peer := range m.peers {
		if peer.name == name {
			peer.respondedAt, peer.conn = peer.getResponseTime(), m.findRelay(name)
		}
	}
}

// Poll advances the failure detector. The owner calls it four times a second, after SetLiveness. If shouldAsk is set,
// it asks the witnesses about names, which may be empty, and passes their reports to AddWitnessReport.
func (m *Machine) Poll(sites *roster.Roster, now time.Duration) (names []string, shouldAsk bool) {
	m.trackRoster(sites, now)
	respondingCount := 0
	for _, peer := range m.peers {
		state := m.getPeerState(peer, now)
		switch {
		case state == peerResponding:
			respondingCount, peer.downAt = respondingCount+1, 0
		case state == peerDown:
			peer.downAt, peer.isRedialed = now, false
		case m.witnesses.HasQuorum(now):
			peer.aliveAt = now - maxVerdictDelay
		}
		if state != peerResponding || now < peer.watchedUntil {
			names = append(names, peer.name)
		}
	}
	m.updateEntryState(respondingCount, now)
	m.updateSites(now)
	// A partition that separates no coordinators shows only in the silence of the store.
	shouldAsk = len(names) > 0 || m.isolationCause != nil || m.hasSlowQuery(now)
	if !shouldAsk {
		m.askingSince = 0
	} else if m.askingSince == 0 {
		m.askingSince = now
	}
	return names, shouldAsk
}

// AddWitnessReport takes a response to the call that the Poll at askedAt asked for.
// It returns the coordinators that have returned and that the entry does not hear. The owner dials those again at once.
func (m *Machine) AddWitnessReport(report liveness.Report, askedAt time.Duration) (returnedNames []string) {
	m.witnesses.Add(report, askedAt)
	for _, peer := range m.peers {
		// A connection that has resumed counts as silent until the next poll.
		if peer.downAt == 0 || peer.getResponseTime() > peer.downAt || !m.witnesses.HasQuorum(askedAt) {
			continue
		}
		// A poll has found the coordinator alive. An unattached one is dialed only then, which gives the link's own dial time to succeed.
		isAlive := askedAt > peer.downAt
		if !m.witnesses.IsDownOrUnattached(peer.name, askedAt) {
			peer.downAt, isAlive = 0, true
		}
		if isConnecting := peer.conn != nil && peer.conn.presence == nil; isAlive && !isConnecting && !peer.isRedialed {
			peer.isRedialed, returnedNames = true, append(returnedNames, peer.name)
		}
	}
	return returnedNames
}

func (m *Machine) hasSlowQuery(now time.Duration) bool {
	for _, q := range m.queries {
		if now-q.startedAt >= responseTimeout {
			return true
		}
	}
	return false
}

func (d *detector) updateEntryState(respondingCount int, now time.Duration) {
	if d.isolationCause == nil {
		d.isolatedSince = now
	}
	d.isolationCause = nil
	if d.askingSince != 0 && now-d.askingSince >= maxStoreDelay && !d.witnesses.HasQuorum(now) {
		d.isolationCause = fmt.Errorf("the store has not responded to this coordinator for over %v", maxStoreDelay)
	}
	if d.hasCoordinatorQuorum(respondingCount, now) {
		d.quorumAt = now
	} else {
		d.isolationCause = fmt.Errorf("this coordinator reaches only %d of %d coordinators", respondingCount, len(d.peers))
	}
	if d.isolationCause != nil {
		// The first connections of a new process are no fault of the network.
		duration := now - max(d.isolatedSince, offlineDelay)
		d.isolatedAt, d.recoveryEndsAt = now, max(d.recoveryEndsAt, now+min(2*duration, maxRecoveryTime))
	}
}

// hasCoordinatorQuorum reports whether over half of the coordinators respond. The sites break a tie: the entry's half
// needs a quarter of all of them, or most of those of one region.
func (d *detector) hasCoordinatorQuorum(respondingCount int, now time.Duration) bool {
	if 2*respondingCount != len(d.peers) {
		return 2*respondingCount > len(d.peers)
	}
	onlineCount, surplusByRegion := 0, map[string]int{}
	for _, site := range d.trackedSites {
		if site.hasWorkingStream(now) {
			onlineCount++
			surplusByRegion[site.region]++
		} else {
			surplusByRegion[site.region]--
		}
	}
	return 4*onlineCount >= len(d.trackedSites) ||
		slices.ContainsFunc(d.trackedSites, func(site *siteTracker) bool { return surplusByRegion[site.region] > 0 })
}
