package entry

import (
	"slices"
	"time"

	"tolvera.example/oncopool/internal/platform/wire"
)

// See journal/common-rounds.md for these values.
const (
	// The relays whose delays are at most maxDelayAge old are compared, once in comparisonInterval.
	maxDelayAge, comparisonInterval = time.Second, 100 * time.Millisecond
	// A relay has a standing queue if each of its responses for minQueueDuration was delayed in transit by maxTransitExcess more than
	// twice the median relay's delay. A lost packet, a pause or a paced write delays only some.
	minQueueDuration, maxTransitExcess = 400 * time.Millisecond, 100 * time.Millisecond
	// The routes then avoid it for minAvoidanceTime, and twice as long each time that it has a queue again, up to maxAvoidanceTime.
	minAvoidanceTime, maxAvoidanceTime = 5 * time.Second, 40 * time.Second
	// startHistoryCount is the number of an entry's latest queries whose responses are timed.
	startHistoryCount = 2 * maxRequestCount
)

// relayDelay is what the responses to the planned requests show about one relay.
type relayDelay struct {
	// The last one arrived at measuredAt. queueingDelay is its wire.Response.QueueingDelay, and
	// transitDelay the time that it and its request spent in the queues of the connection, or 1 if that is more.
	queueingDelay, transitDelay, measuredAt time.Duration
	// requestedAt is when the request of that response was sent.
	requestedAt time.Duration
	// queuedSince is 0, or when the present series of responses above maxTransitExcess began.
	queuedSince time.Duration
	// The relay was last avoided for avoidanceTime, until avoidedUntil. isAvoided is that state at the last comparison.
	avoidanceTime, avoidedUntil time.Duration
	isAvoided                   bool
}

// relayDelays compares the relays with each other, which tells a slow machine from a loaded network.
type relayDelays struct {
	// These are the results of the comparison at comparedAt. medianQueueingDelay is wire.Gather.NetworkQueueingDelay.
	medianQueueingDelay, medianTransitDelay, comparedAt time.Duration
	// isLightlyLoaded is set if most relays have spare credit. The rounds then cost more than the queries in them.
	isLightlyLoaded bool
	// starts holds the latest queries at their id modulo the length, because a slow relay responds after their close.
	starts [startHistoryCount]queryStart
}

// queryStart is when a query sent its planCount planned requests.
type queryStart struct {
	queryID, planCount uint64
	startedAt          time.Duration
}

func (d *relayDelays) recordStart(q *Query) {
	d.starts[q.id%startHistoryCount] = queryStart{q.id, uint64(len(q.routes.plans)), q.startedAt}
}

// recordDelays takes each response.
func (d *relayDelays) recordDelays(source *RelayConn, response *wire.Response, now time.Duration) {
	start := &d.starts[response.QueryID%startHistoryCount]
	if start.queryID != response.QueryID || response.RequestIndex >= start.planCount || response.ScatterID == 0 {
		return
	}
	wasMeasured := now-source.measuredAt < maxDelayAge
	source.queueingDelay, source.measuredAt, source.requestedAt = response.QueueingDelay, now, start.startedAt
	source.transitDelay = max(now-start.startedAt-response.Elapsed-source.minRoundTrip, 1)
	// In a saturated network another relay would only add writes. The deepest overload has no median.
	maybeSaturated := d.medianQueueingDelay == 0 || wire.IntervalPerQueueingDelay*d.medianQueueingDelay >= source.maxInterval
	switch {
	case maybeSaturated || source.transitDelay <= 2*d.medianTransitDelay+maxTransitExcess:
		source.queuedSince = 0
	case source.queuedSince == 0 || !wasMeasured:
		source.queuedSince = now
	case now-source.queuedSince >= minQueueDuration && start.startedAt > source.avoidedUntil:
		if now-source.avoidedUntil > maxAvoidanceTime {
			source.avoidanceTime = 0
		}
		source.avoidanceTime = min(max(2*source.avoidanceTime, minAvoidanceTime), maxAvoidanceTime)
		source.avoidedUntil, source.queuedSince = now+source.avoidanceTime, 0
	}
}

// compareRelays precedes each query.
func (m *Machine) compareRelays(now time.Duration) {
	d := &m.relayDelays
	if now-d.comparedAt < comparisonInterval {
		return
	}
	queueingDelays, transitDelays, spareCount := make([]time.Duration, 0, 256), make([]time.Duration, 0, 256), 0
	for _, relay := range m.relays {
		if isAvoided := now < relay.avoidedUntil; isAvoided != relay.isAvoided {
			relay.isAvoided, m.isStale = isAvoided, true
		}
		if relay.measuredAt == 0 || now-relay.measuredAt >= maxDelayAge {
			continue
		}
		transitDelays = append(transitDelays, relay.transitDelay)
		// After an idle time, the only recent responses are those of the slowest relays.
		if relay.queueingDelay != 0 && now-relay.requestedAt < maxDelayAge {
			queueingDelays = append(queueingDelays, relay.queueingDelay)
		}
		if !relay.lacksSpareCredit {
			spareCount++
		}
	}
	if 2*len(queueingDelays) <= len(transitDelays) { // The prompt relays do not stand for the network.
		queueingDelays = nil
	}
	d.medianQueueingDelay, d.medianTransitDelay = findMedian(queueingDelays), findMedian(transitDelays)
	d.isLightlyLoaded, d.comparedAt = 2*spareCount > len(transitDelays), now
}

// findMedian sorts delays. It returns 0 if there are none.
func findMedian(delays []time.Duration) time.Duration {
	if len(delays) == 0 {
		return 0
	}
	slices.Sort(delays)
	return delays[len(delays)/2]
}
