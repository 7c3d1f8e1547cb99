package entry

import (
	"slices"
	"time"

	"tolvera.example/oncopool/internal/method/gather"
	"tolvera.example/oncopool/internal/platform/wire"
)

// See journal/adaptive-paths.md for the measurements behind these values.
const (
	// lossDelay is the excess delay of a response that counts as a lost packet or a stalled relay.
	lossDelay = 3 * gather.RetransmissionGrace
	// At the start and after a loss, an entry uses both paths for minProbationQueries queries without a loss.
	// A loss on one path doubles that number, up to maxProbationDoublings times.
	minProbationQueries   = 6
	maxProbationDoublings = 6
	// congestionSampleCount is the number of responses over which the share of congested relays is averaged.
	congestionSampleCount = 32
)

// lossHistory decides whether the links to the relays are reliable enough for one path. Its zero value is on probation.
type lossHistory struct {
	// cleanQueries is the number of queries' worth of timely responses since the last loss.
	cleanQueries  float64
	doublingCount int
	// congestedShare is the recent share of the responses that report a congested relay.
	congestedShare float64
}

func (h *lossHistory) recordCongestionReport(isCongested bool) {
	h.congestedShare -= h.congestedShare / congestionSampleCount
	if isCongested {
		h.congestedShare += 1.0 / congestionSampleCount
	}
}

func (h *lossHistory) areMostRelaysCongested() bool { return h.congestedShare > 0.5 }

func (h *lossHistory) getProbationQueries() float64 {
	return float64(int(minProbationQueries) << h.doublingCount)
}

func (h *lossHistory) isOnProbation() bool { return h.cleanQueries < h.getProbationQueries() }

func (h *lossHistory) recordLoss() {
	if !h.isOnProbation() {
		h.doublingCount = min(h.doublingCount+1, maxProbationDoublings)
	}
	h.cleanQueries = 0
}

// recordTimelyResponse counts the response to one of a query's requestCount requests.
func (h *lossHistory) recordTimelyResponse(requestCount int) {
	h.cleanQueries += 1 / float64(requestCount)
	if h.cleanQueries >= 2*minProbationQueries<<maxProbationDoublings {
		h.doublingCount = 0
	}
}

// recordPathQuality takes each response before it changes any other state. A response that
// the other path has overtaken finds its query closed, so only the relay's silence shows its delay.
func (m *Machine) recordPathQuality(source *RelayConn, response *wire.Response, now time.Duration) {
	source.isSufficient, source.isCongested = response.IsSufficient, response.IsCongested
	m.relayDelays.recordDelays(source, response, now)
	m.losses.recordCongestionReport(response.IsCongested)
	if response.IsCongested { // Its delays are no losses.
		return
	}
	if source.unansweredSince != 0 && now-source.unansweredSince > source.getTimeout()+lossDelay {
		m.losses.recordLoss()
	}
	q := m.queries[response.QueryID]
	if q == nil || response.RequestIndex >= uint64(len(q.routes.plans)) {
		return
	}
	switch sent := &q.requests[response.RequestIndex]; {
	case now-sent.sentAt-response.Elapsed > source.getRoundTrip()+lossDelay:
		m.losses.recordLoss()
	case sent.scatterID == 0:
		m.losses.recordTimelyResponse(q.plannedCount)
	}
}

// usesOnePath reports whether the sites whose first path is relay get no second copy of a request.
func (m *Machine) usesOnePath(relay *RelayConn) bool {
	if m.losses.isOnProbation() {
		// A few relays report congestion whenever their hosts are slow to schedule them. They lose packets like the others.
		return relay.isCongested && m.losses.areMostRelaysCongested()
	}
	return relay.isCongested || relay.isSufficient
}

// shouldSendPlan reports whether a new query sends candidate, which is a plan of planned.
func (m *Machine) shouldSendPlan(planned *routes, candidate *plan, now time.Duration) bool {
	if candidate.slot == wire.SlotFirstPath {
		return true
	}
	needsCopy := func(siteIndex int) bool {
		return !m.usesOnePath(planned.plans[planned.paths[siteIndex][0].planIndex].relay)
	}
	return m.hasSpareCredit(now) && slices.ContainsFunc(candidate.siteIndexes, needsCopy)
}

// getLead returns by how much relay is nearer than the most distant ones, with which a query ends.
func (m *Machine) getLead(relay *RelayConn) time.Duration {
	return max(min(m.window.RoundTrip, MinFirstRound)-relay.minRoundTrip, 0)
}

// assignSlack returns how long a relay may hold a request, so that it shares the writes to the sites with later ones.
// On the only path it uses nearly all of its lead. Otherwise it keeps half for a lost packet.
// The second copy waits longer: it seldom counts, and simultaneous copies are lost together. See journal/round-slack.md.
func (m *Machine) assignSlack(sent *plan) time.Duration {
	if sent.slot == wire.SlotSingleUse {
		return 0
	}
	relay, lead := sent.relay, m.getLead(sent.relay)
	// baseSlack is 5 ms at a round trip of 80 ms, and 0 on a fast network.
	baseSlack := max(min(m.window.RoundTrip, MinFirstRound)-gather.RetransmissionGrace, 0) / 11
	switch {
	case sent.slot == wire.SlotSecondPath:
		relay.slack = lead/2 + 3*baseSlack
	case m.usesOnePath(relay):
		relay.slack = lead * 7 / 8
	default:
		relay.slack = lead/2 + baseSlack
	}
	return relay.slack
}
