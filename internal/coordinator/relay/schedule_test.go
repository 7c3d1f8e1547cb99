package relay

import (
	"testing"
	"time"

	"tolvera.example/oncopool/internal/platform/wire"
)

func TestRoundsFollowTheNetworkAndNotOneSlowRelay(t *testing.T) {
	const millisecond = time.Millisecond
	for _, test := range []struct{ ownDelay, networkDelay, expected time.Duration }{
		{0, 6 * millisecond, 48 * millisecond},
		{15 * millisecond, 6 * millisecond, 48 * millisecond},
		{40 * millisecond, 6 * millisecond, 80 * millisecond},
		{15 * millisecond, 0, 120 * millisecond},
	} {
		f := newFixture(t)
		site := f.attachSite("a", 1)
		// A queueing delay is the excess over the least latency, which each eighth round has.
		var roundCount int
		var roundAt time.Duration
		site.onRequest = func(id uint64) {
			if f.now != roundAt {
				roundCount, roundAt = roundCount+1, f.now
			}
			site.sendReply(id, siteRoundTrip+test.ownDelay*time.Duration(min(roundCount%8, 1)))
		}
		f.rosterSize, f.networkDelay = 2000, test.networkDelay
		f.sendLoad("a", 4000, 5*millisecond)
		if (f.roundInterval - test.expected).Abs() > test.expected/8 {
			t.Errorf("%+v: the interval is %v", test, f.roundInterval)
		}
	}
}

func TestStarvedNetworkGetsTheLongestRoundsAtALightLoad(t *testing.T) {
	for networkDelay, expected := range map[time.Duration]time.Duration{3 * time.Millisecond: roundInterval, 30 * time.Millisecond: wire.MaxRoundInterval} {
		f := newFixture(t)
		f.attachSite("a", 1)
		f.rosterSize, f.networkDelay = 400, networkDelay
		if f.sendLoad("a", 10, 5*time.Millisecond); f.roundInterval != expected {
			t.Errorf("with a queueing delay of %v the interval is %v, expected %v", networkDelay, f.roundInterval, expected)
		}
	}
}

func TestRepliesDoNotWaitForTheRetransmissionToAnotherSite(t *testing.T) {
	f := newFixture(t)
	f.attachSite("a", 1)
	f.attachSite("b", 1)
	stalled := f.attachSite("stalled", 1)
	// At this load the rounds have no pass.
	f.rosterSize = 2000
	f.sendLoad("a", 500, time.Millisecond)
	stalled.onRequest = ignoreRequest
	sent := f.sendGather(wire.SlotFirstPath, wire.ModeFirstRound, "a", "b", "stalled")
	f.sendLoad("a", 500, time.Millisecond)
	f.requireStatus(sent, 1, wire.ItemReply, sent.responses[0].HoldTime+stalled.stream.latency.GetTimeout()+time.Millisecond)
}
