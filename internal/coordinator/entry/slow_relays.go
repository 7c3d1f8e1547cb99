package entry

import "time"

const (
	// A relay is slow for slowRelayDuration after a first response that took slowResponseDelay beyond its round trip.
	slowResponseDelay, slowRelayDuration = 500 * time.Millisecond, 3 * time.Second
	// The routes avoid slow relays while they are at most one in slowRelayShareDivisor. On one path, half of the relays
	// get requests. If most of those are slow, the network is overloaded, and other relays would only add writes.
	slowRelayShareDivisor = 4
)

// recordResponseTime takes the time from a planned request to its first response.
func (r *RelayConn) recordResponseTime(latency, now time.Duration) {
	if latency > r.minRoundTrip+slowResponseDelay {
		r.slowUntil = now + slowRelayDuration
	}
}

// updateAvoidedRelays sets each relay's isAvoided.
func (m *Machine) updateAvoidedRelays(now time.Duration) {
	slowCount := 0
	for _, relay := range m.relays {
		if now < relay.slowUntil {
			slowCount++
		}
	}
	mayAvoid := slowRelayShareDivisor*slowCount <= len(m.relays) && !m.isCongested()
	for _, relay := range m.relays {
		if isAvoided := mayAvoid && now < relay.slowUntil; isAvoided != relay.isAvoided {
			relay.isAvoided, m.isStale = isAvoided, true
		}
	}
}
