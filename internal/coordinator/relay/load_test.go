package relay

import (
	"slices"
	"testing"
	"time"

	"tolvera.example/oncopool/internal/platform/wire"
)

func TestRoundsFollowSitesTimesRateWithoutQueueing(t *testing.T) {
	f := newFixture(t)
	prompt := f.attachSite("prompt", 1)
	prompt.onRequest = func(requestID uint64) { prompt.sendReply(requestID, time.Millisecond) }
	for _, step := range []struct {
		siteCount uint32
		rate      int
		expected  time.Duration
	}{
		{400, 200, roundInterval}, {2000, 200, 2 * roundInterval}, {400, 6000, wire.MaxRoundInterval}, {10, 3000, roundInterval},
	} {
		f.rosterSize = step.siteCount
		f.sendLoad("prompt", step.rate*7/2, time.Second/time.Duration(step.rate))
		if f.roundInterval != step.expected {
			t.Errorf("%+v: after 3.5 s the interval is %v", step, f.roundInterval)
		}
	}
}

func TestOnePathSufficesOnlyUnderLoadAndWithoutLoss(t *testing.T) {
	const gatherInterval, repairTime = 20 * time.Millisecond, 3 * siteRoundTrip
	f := newFixture(t)
	site, blockedUntil := f.attachSite("a", 1), time.Duration(0)
	site.onRequest = func(requestID uint64) { site.sendReply(requestID, max(blockedUntil-f.now, 0)+siteRoundTrip) }
	for _, step := range []struct {
		name                   string
		siteCount              uint32
		lossCount, secondCount int
		expectedToBeSufficient bool
	}{
		{"a small network", 20, 0, 1, false},
		{"a large network", 400, 0, 1, true},
		{"one pause", 400, 1, 1, true},
		{"further losses", 400, 2, 1, false},
		{"recovery", 400, 0, 3, true},
	} {
		f.rosterSize = step.siteCount
		for range step.lossCount {
			blockedUntil = f.now + repairTime
			f.sendLoad("a", 20, gatherInterval)
		}
		gathers := f.sendLoad("a", step.secondCount*int(time.Second/gatherInterval), gatherInterval)
		f.advanceTime(siteRoundTrip)
		if actual := gathers[len(gathers)-1].responses[0].IsSufficient; actual != step.expectedToBeSufficient {
			t.Errorf("%s: IsSufficient is %t", step.name, actual)
		}
	}
}

func TestNetworkIsCongestedByItsLoadOrByQueueing(t *testing.T) {
	for _, test := range []struct {
		siteCount uint32
		// delayStep is the delay that each request adds to the later ones.
		delayStep time.Duration
		expected  bool
	}{{400, 0, false}, {400, 200 * time.Microsecond, true}, {20, 200 * time.Microsecond, false}, {2000, 0, true}} {
		f := newFixture(t)
		site := f.attachSite("a", 1)
		site.onRequest = func(id uint64) { site.sendReply(id, siteRoundTrip+time.Duration(id)*test.delayStep) }
		f.rosterSize = test.siteCount
		gathers := f.sendLoad("a", 500, 5*time.Millisecond)
		f.advanceTime(time.Second)
		if actual := gathers[len(gathers)-1].responses[0].IsCongested; actual != test.expected {
			t.Errorf("%+v: IsCongested is %t", test, actual)
		}
	}
}

func TestLargeNetworkStartsWithLongRoundsAndOnePath(t *testing.T) {
	for siteCount, expected := range map[uint32]time.Duration{400: roundInterval, 1000: 80 * time.Millisecond, 2000: 110 * time.Millisecond} {
		f := newFixture(t)
		f.attachSite("a", 1)
		f.rosterSize = siteCount
		for range 2 {
			f.sendLoad("a", 20, 5*time.Millisecond)
			if f.roundInterval != expected || f.isCongested() != (siteCount == 2000) {
				t.Errorf("100 ms after an idle period, %d sites have rounds of %v and isCongested %t", siteCount, f.roundInterval, f.isCongested())
			}
			f.sendLoad("a", 100, 100*time.Millisecond)
			f.advanceTime(idleTime)
		}
	}
}

func TestSkippedRequestIsRetransmittedWithinALongRound(t *testing.T) {
	const skippedID, latency = 20, 20 * time.Millisecond
	f := newFixture(t)
	site := f.attachSite("a", 1)
	f.sites["a"].stream.SetRoundTrip(latency)
	site.onRequest = func(id uint64) {
		if id != skippedID {
			site.sendReply(id, latency)
		}
	}
	f.rosterSize = 2000
	gathers := f.sendLoad("a", 100, 5*time.Millisecond)
	f.advanceTime(gatherTime)
	skippedAt := site.requestTimes[skippedID-1]
	nextWriteAt := site.requestTimes[slices.IndexFunc(site.requestTimes, func(at time.Duration) bool { return at > skippedAt })]
	if f.RetransmissionCount != 1 || nextWriteAt-skippedAt > 60*time.Millisecond {
		t.Errorf("%d retransmissions, %v after the request, expected one in the middle of the round", f.RetransmissionCount, nextWriteAt-skippedAt)
	}
	f.requireStatus(gathers[skippedID-1], 0, wire.ItemReply, 200*time.Millisecond)
}
