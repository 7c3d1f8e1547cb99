package relay

import (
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
		f.sendLoad("prompt", step.rate*5/4, time.Second/time.Duration(step.rate))
		if f.roundInterval != step.expected {
			t.Errorf("%+v: after 1.25 s the interval is %v", step, f.roundInterval)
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
