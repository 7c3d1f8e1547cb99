package entry

import (
	"slices"
	"time"

	"tolvera.example/oncopool/internal/platform/wire"
)

// The relays whose delays are at most maxDelayAge old are compared, once in comparisonInterval.
const maxDelayAge, comparisonInterval = time.Second, 100 * time.Millisecond

// relayDelay is what the first responses to the planned requests show about one relay.
type relayDelay struct {
	// queueingDelay is the last wire.Response.QueueingDelay, which arrived at measuredAt.
	queueingDelay, measuredAt time.Duration
}

// relayDelays is the result of the comparison at comparedAt.
type relayDelays struct {
	// medianQueueingDelay is wire.Gather.NetworkQueueingDelay.
	medianQueueingDelay, comparedAt time.Duration
}

// recordDelays takes the first response to a planned request that its relay has accepted.
func (r *request) recordDelays(response *wire.Response, now time.Duration) {
	r.relay.queueingDelay, r.relay.measuredAt = response.QueueingDelay, now
}

// compareRelays precedes each query.
func (m *Machine) compareRelays(now time.Duration) {
	if now-m.relayDelays.comparedAt < comparisonInterval {
		return
	}
	m.relayDelays = relayDelays{comparedAt: now, medianQueueingDelay: m.getMedianDelay(now, func(relay *RelayConn) time.Duration { return relay.queueingDelay })}
}

// getMedianDelay returns the median of getDelay over the relays that were measured recently. 0 means unknown, also from getDelay.
func (m *Machine) getMedianDelay(now time.Duration, getDelay func(*RelayConn) time.Duration) time.Duration {
	delays := make([]time.Duration, 0, 256)
	for _, relay := range m.relays {
		if delay := getDelay(relay); delay != 0 && now-relay.measuredAt < maxDelayAge {
			delays = append(delays, delay)
		}
	}
	if len(delays) == 0 {
		return 0
	}
	slices.Sort(delays)
	return delays[len(delays)/2]
}
