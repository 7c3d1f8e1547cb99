package entry

import (
	"testing"
	"time"
)

// A relay that counts as unresponsive loses its sites to the other one, and each waiting query asks both.
func TestRelayOfALargeNetworkMayHoldARequestForALongRound(t *testing.T) {
	const roundTrip, holdTime, sentAt = 100 * time.Millisecond, 120 * time.Millisecond, time.Minute
	for siteCount, expected := range map[int]bool{400: false, 2000: true} {
		for _, reportedInterval := range []time.Duration{0, holdTime} {
			relay := newBenchmarkNetwork(t).relays[0]
			relay.latency.Initialize(roundTrip)
			if relay.roundInterval = reportedInterval; reportedInterval != 0 {
				relay.respondedAt = sentAt
			}
			relay.expectRounds(siteCount, sentAt)
			relay.unansweredSince = sentAt
			if actual := relay.isResponsive(sentAt + roundTrip + holdTime); actual != expected || relay.isResponsive(sentAt+time.Second) {
				t.Errorf("with %d sites and reported rounds of %v, isResponsive is %t after one round, expected %t and false after 1 s", siteCount, reportedInterval, actual, expected)
			}
		}
	}
}
