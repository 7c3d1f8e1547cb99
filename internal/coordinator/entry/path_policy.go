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
)

// lossHistory decides whether the links to the relays are reliable enough for one path. Its zero value is on probation.
type lossHistory struct {
	// cleanQueries is the number of queries' worth of timely responses since the last loss.
	cleanQueries  float64
	doublingCount int
}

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
	source.isSufficient = response.IsSufficient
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

// shouldSendPlan reports whether a new query sends a plan of planned. The second path is
// left out without spare credit, and where every site's first relay reports that one path suffices.
func (m *Machine) shouldSendPlan(planned *routes, candidate *plan, now time.Duration) bool {
	if candidate.slot == wire.SlotFirstPath {
		return true
	}
	needsCopy := func(siteIndex int) bool {
		return !planned.plans[planned.paths[siteIndex][0].planIndex].relay.isSufficient
	}
	return m.hasSpareCredit(now) && (m.losses.isOnProbation() || slices.ContainsFunc(candidate.siteIndexes, needsCopy))
}

// getLead returns by how much relay is nearer than the most distant ones, with which a query ends.
func (m *Machine) getLead(relay *RelayConn) time.Duration {
	return max(min(m.window.RoundTrip, MinFirstRound)-relay.minRoundTrip, 0)
}

// assignSlack returns how long a relay may hold a request, so that it shares the writes to the sites with later ones.
// It may use half of its lead, and keeps the rest for a lost packet.
// The second copy waits longer: it seldom counts, and simultaneous copies are lost together. See journal/round-slack.md.
func (m *Machine) assignSlack(sent *plan) time.Duration {
	if sent.slot == wire.SlotSingleUse {
		return 0
	}
	relay, lead := sent.relay, m.getLead(sent.relay)
	// baseSlack is 5 ms at a round trip of 80 ms, and 0 on a fast network.
	baseSlack := max(min(m.window.RoundTrip, MinFirstRound)-gather.RetransmissionGrace, 0) / 11
	relay.slack = lead/2 + baseSlack
	if sent.slot == wire.SlotSecondPath {
		relay.slack += 2 * baseSlack
	} else if relay.isSufficient && !m.losses.isOnProbation() {
		// Only a retransmission can replace a stalled reply, so the relay keeps the time for one.
		relay.slack = max(min(lead/2, lead-gather.RetransmissionGrace)+baseSlack, 0)
	}
	return relay.slack
}
