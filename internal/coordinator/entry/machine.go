package entry

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"tolvera.example/oncopool/internal/coordinator/flow"
	"tolvera.example/oncopool/internal/method/gather"
	"tolvera.example/oncopool/internal/platform/transport"
	"tolvera.example/oncopool/internal/platform/wire"
)

// Settings are the fixed parameters of a Machine.
type Settings struct {
	// Definition is that of the coordinator's files. Each query names the one that it uses.
	Definition wire.DefinitionID
	// OnInvalidReply reports a reply that was excluded. Query.PrepareDecision calls it.
	OnInvalidReply func(siteName string, cause error)
}

// Machine is the entry's logic. It has no I/O, clock, randomness or goroutine: equal calls cause
// equal messages and results. It is not safe for concurrent use. Query describes the order of the calls.
type Machine struct {
	Settings
	// ReroutedCount counts the sites that were asked through a relay other than their planned ones.
	ReroutedCount uint64
	// SecondRequestQueryCount counts the queries that asked again for a withheld packet.
	SecondRequestQueryCount uint64

	router
	admission
	// queries holds the started queries that are not closed, by id.
	queries     map[uint64]*Query
	lastQueryID uint64
	// secondPathResumesAt is in the future while the network has no spare credit.
	secondPathResumesAt time.Duration
	losses              lossHistory
	wakeUpDelay         wakeUpDelay
	relayDelays         relayDelays
	// suspendedAt is the time of the last Suspend, or 0.
	suspendedAt time.Duration
	// entryCount is that of the topology.
	entryCount int
	// loadedEntryCount is the recent number of gathers that the relays received for each one of this entry.
	loadedEntryCount float64
	// rerouteBudget limits the requests to further relays without spare credit.
	rerouteBudget flow.RetryBudget
	message       wire.MessageBuffer
	decoder       decoder
}

// Peer is a coordinator that can relay for the entry, which includes the entry's own process.
type Peer struct {
	transport.Peer
	// BackupRegion is that of Region, or empty.
	Region, BackupRegion string
	// HeldRegions are those whose catalogs it holds.
	HeldRegions []string
	// IsPending is config.CoordinatorPeer.IsPending.
	IsPending bool
}

// RelayConn is one connection to a peer.
type RelayConn struct {
	Peer
	sender wire.Sender
	// presence is nil until the relay has sent one.
	presence     *wire.Presence
	liveness     transport.Liveness
	minRoundTrip time.Duration
	// plans holds what the relay has in each slot.
	plans [wire.PlanSlotCount]*plan
	// latency is that of the first response to a request, without the time for which the relay held it.
	latency flow.LatencyEstimate
	// unansweredSince is since when a request has been outstanding without any response, or 0.
	unansweredSince time.Duration
	// respondedAt is the time of the last response, and presenceAt that of the last presence.
	respondedAt, presenceAt time.Duration
	// closeTimesBySite holds when a presence last omitted a site that the previous one had listed.
	closeTimesBySite map[*siteTracker]time.Duration
	// lastScatterID is that of the last planned request. The relay numbers the gathers of all entries.
	lastScatterID uint64
	// wasResponsive is isResponsive when the routes were built.
	wasResponsive bool
	// roundInterval is that of the sender's pacing, and slack that of the last planned request.
	roundInterval, slack time.Duration
	relayDelay
	// startInterval is the length of the first rounds of a large network, until a response gives the actual one.
	startInterval time.Duration
	// maxInterval is the longest round. Above wire.MaxRoundInterval, the rounds are long at any load, because of the number of sites.
	maxInterval time.Duration
	// lacksSpareCredit, isSufficient and isCongested are the reports of the last response.
	lacksSpareCredit, isSufficient, isCongested bool
	isClosed                                    bool
}

func (r *RelayConn) isReachable() bool {
	return !r.isClosed && r.presence != nil && !r.liveness.IsSilent
}

// getTimeout returns the time after which the relay's first response is overdue.
func (r *RelayConn) getTimeout() time.Duration {
	timeout := r.latency.GetTimeoutWithMargin(gather.RetransmissionGrace) + r.slack
	// Leaving a loaded relay halves the batches of both, so it gets time for the three writes that may be paced, or for its queues.
	if r.lacksSpareCredit || r.maxInterval > wire.MaxRoundInterval {
		return timeout + 3*max(r.roundInterval, r.startInterval, min(wire.IntervalPerQueueingDelay*r.queueingDelay, r.maxInterval))
	}
	// The margin covers a short round.
	return timeout + max(min(r.roundInterval, r.maxInterval)-gather.RetransmissionGrace, 0)
}

// expectRounds takes the size of the network before each request.
func (r *RelayConn) expectRounds(siteCount int, now time.Duration) {
	r.maxInterval = wire.GetMaxRoundInterval(siteCount)
	if r.maxInterval > wire.MaxRoundInterval && now-r.respondedAt >= gather.MinSiteTimeout {
		r.startInterval = r.maxInterval
	}
}

// getRoundTrip limits the round trip of the heartbeats. After a partition or a pause, that is as long as the fault was.
func (r *RelayConn) getRoundTrip() time.Duration {
	return min(r.liveness.RoundTrip, max(r.minRoundTrip, gather.MinSiteTimeout/4))
}

// isResponsive is true also for a relay with a backlog, whose sites another relay would only load further.
func (r *RelayConn) isResponsive(now time.Duration) bool {
	return r.isReachable() && !r.isOverdue(r.getSilenceTimeout(), now)
}

// getSilenceTimeout limits getTimeout for a relay that responds to no query at all. A backlog does not explain that,
// and the estimate of a relay that is seldom asked can date from its start.
func (r *RelayConn) getSilenceTimeout() time.Duration {
	return min(r.getTimeout(), gather.MinSiteTimeout)
}

// NewMachine returns an entry without connections. Its time starts at 0, and every call passes a later one.
func NewMachine(settings Settings, peers []Peer) *Machine {
	m := &Machine{Settings: settings, queries: map[uint64]*Query{}, decoder: decoder{onInvalidReply: settings.OnInvalidReply}}
	m.sitesByName = map[string]*siteTracker{}
	m.SetPeers(peers)
	m.SetEntryCount(m.peerCount)
	return m
}

// AddRelay starts to use a connection to peer.
func (m *Machine) AddRelay(peer Peer, sender wire.Sender) *RelayConn {
	added := &RelayConn{Peer: peer, sender: sender, closeTimesBySite: map[*siteTracker]time.Duration{}}
	index, _ := slices.BinarySearchFunc(m.relays, peer.Name, compareRelayName)
	m.relays = slices.Insert(m.relays, index, added)
	m.updatePeerConn(peer.Name)
	return added
}

// RemoveRelay forgets a closed connection.
func (m *Machine) RemoveRelay(removed *RelayConn, now time.Duration) {
	m.changeRelay(removed, now, func() { removed.isClosed = true })
	m.relays = slices.DeleteFunc(m.relays, func(other *RelayConn) bool { return other == removed })
	m.updatePeerConn(removed.Name)
}

// SetLiveness takes what the heartbeats of a connection show. The owner calls it several times a second.
func (m *Machine) SetLiveness(relay *RelayConn, liveness transport.Liveness, now time.Duration) {
	if liveness.IsSilent != relay.liveness.IsSilent {
		m.changeRelay(relay, now, func() { relay.liveness = liveness })
	}
	relay.liveness = liveness
	if liveness.RoundTrip > 0 {
		relay.latency.Initialize(liveness.RoundTrip + gather.RetransmissionGrace)
	}
	if relay.minRoundTrip == 0 || liveness.RoundTrip < relay.minRoundTrip {
		relay.minRoundTrip = liveness.RoundTrip
		m.window.RoundTrip = slices.MaxFunc(m.relays, func(a, b *RelayConn) int { return cmp.Compare(a.minRoundTrip, b.minRoundTrip) }).minRoundTrip
	}
}

// Receive handles a relay's message. After an error, the caller must close the connection.
func (m *Machine) Receive(source *RelayConn, kind transport.Kind, payload []byte, now time.Duration) error {
	switch kind {
	case wire.KindPresence:
		var presence wire.Presence
		if err := wire.Unmarshal(payload, &presence); err != nil {
			return err
		}
		if !presence.Definition.IsZero() && presence.Definition != m.Definition {
			return fmt.Errorf("%s has other therapies or another vocabulary (digest %x) than this coordinator (%x)", source.Name, presence.Definition, m.Definition)
		}
		source.presenceAt = now
		// Late sites change several times a second, and do not affect the routes.
		m.recordBacklogs(source, now)
		if source.presence != nil && source.presence.HasSameStreams(&presence) {
			source.presence = &presence
			break
		}
		m.changeRelay(source, now, func() { source.presence = &presence })
	case wire.KindResponse:
		response, err := wire.ParseResponse(payload)
		if err != nil {
			return fmt.Errorf("response of %s: %w", source.Name, err)
		}
		m.recordPathQuality(source, &response, now)
		source.unansweredSince, source.respondedAt, source.lacksSpareCredit = 0, now, !response.HasSpareCredit
		source.startInterval = 0
		m.rerouteBudget.RecordResponse()
		if response.RoundInterval != source.roundInterval {
			source.roundInterval = response.RoundInterval
			source.sender.SetPacing(wire.NewPacing(wire.GetLinkInterval(response.RoundInterval, m.entryCount, m.getLead(source))))
		}
		if q := m.queries[response.QueryID]; q != nil {
			return m.addResponse(q, source, &response, now)
		}
	}
	return nil
}

func (m *Machine) hasSpareCredit(now time.Duration) bool {
	return now >= m.secondPathResumesAt && !m.window.IsReduced()
}
