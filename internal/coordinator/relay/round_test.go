package relay

import (
	"slices"
	"testing"
	"time"

	"tolvera.example/oncopool/internal/platform/wire"
	"tolvera.example/oncopool/internal/testbed/require"
)

func TestIdleRelayAddsNoDelayAndSendsOneResponse(t *testing.T) {
	f := newFixture(t)
	f.attachSite("a", 1)
	f.attachSite("b", 1)
	sent := f.sendGather(wire.SlotFirstPath, wire.ModeFirstRound, "a", "b", "detached")
	f.advanceTime(2 * gatherTime)
	for position, expected := range []wire.ItemKind{wire.ItemReply, wire.ItemReply, wire.ItemOffline} {
		f.requireStatus(sent, position, expected, siteRoundTrip)
	}
	if f.RequestCount != 2 || len(sent.responses) != 1 || sent.responses[0].Elapsed != siteRoundTrip || f.GetWakeTime() != Never {
		t.Errorf("%d requests, responses %+v and wake time %v, expected 2, one after the round trip and Never", f.RequestCount, sent.responses, f.GetWakeTime())
	}
}

func TestGatherThatAsksNoSiteGetsAResponseAtOnce(t *testing.T) {
	f := newFixture(t)
	f.attachSite("a", 1)
	empty, bounds := f.sendGather(wire.SlotFirstPath, wire.ModeFirstRound), f.sendGather(wire.SlotSingleUse, wire.ModeBounds, "a")
	if len(empty.responses) != 1 || len(bounds.responses) != 1 {
		t.Errorf("%d and %d responses, expected one each", len(empty.responses), len(bounds.responses))
	}
	if f.advanceTime(gatherTime); f.RequestCount != 0 {
		t.Errorf("the site received %d requests", f.RequestCount)
	}
}

func TestBusyRelayBatchesRequestsAndForwardsEveryReply(t *testing.T) {
	const gatherCount, loadTime, maxReplyDelay = 2000, time.Second, 20 * time.Millisecond
	f := newFixture(t)
	site := f.attachSite("a", 1)
	site.onRequest = func(id uint64) { site.sendReply(id, siteRoundTrip+time.Duration(id)*time.Millisecond%maxReplyDelay) }
	gathers := f.sendLoad("a", gatherCount, loadTime/gatherCount)
	f.advanceTime(gatherTime)
	for _, sent := range gathers {
		f.requireStatus(sent, 0, wire.ItemReply, siteRoundTrip+maxReplyDelay+roundInterval)
	}
	maxWriteCount := int((slices.Max(site.requestTimes)-site.requestTimes[0])/roundInterval) + 1 + wire.NewPacing(roundInterval).Burst
	if writeCount := len(slices.Compact(site.requestTimes)); writeCount > maxWriteCount {
		t.Errorf("the site received %d writes, expected at most one every %v", writeCount, roundInterval)
	}
}

func TestBurstFromIdleTakesOneRoundTrip(t *testing.T) {
	f := newFixture(t)
	f.attachSite("a", 1)
	gathers := f.sendLoad("a", 500, 0)
	f.advanceTime(gatherTime)
	for _, sent := range gathers {
		f.requireStatus(sent, 0, wire.ItemReply, siteRoundTrip+roundInterval)
	}
}

func TestOnlyAWaitingGatherIsRetransmitted(t *testing.T) {
	f := newFixture(t)
	site := f.attachSite("a", 1)
	sendReply := site.onRequest
	site.onRequest = ignoreRequest
	sent := f.sendGather(wire.SlotFirstPath, wire.ModeFirstRound, "a")
	f.advanceTime(2 * siteRoundTrip)
	f.requireStatus(sent, 0, wire.ItemLate, 2*siteRoundTrip)
	site.onRequest = sendReply
	f.advanceTime(time.Second - 2*siteRoundTrip)
	f.requireStatus(sent, 0, wire.ItemLate, 2*siteRoundTrip)
	require.NoError(t, f.ReceiveFromEntry(f.entry, wire.KindWait, wire.Marshal(wire.Wait{ScatterID: sent.responses[0].ScatterID}), f.now))
	f.advanceTime(gatherTime)
	f.requireStatus(sent, 0, wire.ItemReply, time.Second+siteRoundTrip)
}

func TestSkippedRequestIsRetransmittedWithinOneAndAHalfRoundTrips(t *testing.T) {
	f := newFixture(t)
	site := f.attachSite("a", 1)
	site.onRequest = func(id uint64) {
		if id > 1 {
			site.sendReply(id, siteRoundTrip)
		}
	}
	sent := f.sendGather(wire.SlotFirstPath, wire.ModeFirstRound, "a")
	f.advanceTime(gatherTime)
	f.requireStatus(sent, 0, wire.ItemReply, siteRoundTrip*5/2)
}

func TestSiteThatBecomesSlowerGetsNoRetransmission(t *testing.T) {
	const gatherCount, latency = 50, siteRoundTrip + 40*time.Millisecond
	f := newFixture(t)
	site := f.attachSite("a", 1)
	site.onRequest = func(id uint64) { site.sendReply(id, latency) }
	f.sendLoad("a", gatherCount, roundInterval)
	f.advanceTime(gatherTime)
	if f.RequestCount != gatherCount {
		t.Errorf("the site received %d requests, expected %d", f.RequestCount, gatherCount)
	}
}

func TestLateSiteDelaysOneGatherAndItsReplyIsStillForwarded(t *testing.T) {
	const replyDelay = 1100 * time.Millisecond
	f := newFixture(t)
	f.attachSite("prompt", 1)
	f.attachSite("silent", 1).onRequest = ignoreRequest
	late := f.attachSite("late", 1)
	late.onRequest = func(id uint64) { late.sendReply(id, replyDelay) }
	for _, maxLatency := range []time.Duration{2 * siteRoundTrip, siteRoundTrip} {
		sent := f.sendGather(wire.SlotFirstPath, wire.ModeFirstRound, "prompt", "late", "silent")
		f.advanceTime(gatherTime)
		f.requireStatus(sent, 0, wire.ItemReply, maxLatency)
		f.requireStatus(sent, 1, wire.ItemReply, replyDelay)
	}
}

func TestFinalStatusIsATimeoutOnlyIfTheSiteIsTheCause(t *testing.T) {
	for name, test := range map[string]struct {
		expected wire.ItemKind
		// prepare runs just after the gather, on a site that ignores requests.
		prepare func(*fixture, *fakeSite)
	}{
		"silent site": {wire.ItemTimeout, func(*fixture, *fakeSite) {}},
		"closed stream": {wire.ItemOffline, func(f *fixture, s *fakeSite) {
			f.advanceTime(time.Second)
			f.Detach(s.stream, f.now)
		}},
		"site that restarts near the deadline": {wire.ItemExpired, func(f *fixture, _ *fakeSite) {
			f.advanceTime(gatherTime * 3 / 4)
			f.attachSite("a", 2).onRequest = ignoreRequest
		}},
		"relay that stalls until the deadline": {wire.ItemExpired, func(f *fixture, _ *fakeSite) {
			f.advanceTime(0)
			f.now += gatherTime
		}},
		"site that waits for the store": {wire.ItemShed, func(_ *fixture, s *fakeSite) {
			s.onRequest = func(id uint64) { s.sendMessage(wire.KindDeferral, wire.Marshal(id), siteRoundTrip) }
		}},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			site := f.attachSite("a", 1)
			site.onRequest = ignoreRequest
			sent := f.sendGather(wire.SlotFirstPath, wire.ModeWait, "a")
			test.prepare(f, site)
			f.advanceTime(gatherTime)
			f.requireStatus(sent, 0, test.expected, gatherTime)
		})
	}
}

func TestOverloadedSiteIsShedAndItsBacklogStaysBounded(t *testing.T) {
	f := newFixture(t)
	site := f.attachSite("a", 1)
	var idleAt time.Duration
	site.onRequest = func(id uint64) {
		idleAt = max(idleAt, f.now) + 10*time.Millisecond
		site.sendReply(id, idleAt-f.now+siteRoundTrip)
	}
	gathers := f.sendLoad("a", 5000, 2*time.Millisecond)
	backlog := idleAt - f.now
	f.advanceTime(2 * gatherTime)
	counts := map[wire.ItemKind]int{}
	for _, sent := range gathers {
		counts[sent.statuses[0]]++
	}
	if counts[wire.ItemTimeout] > 0 || counts[wire.ItemShed] == 0 || counts[wire.ItemReply] == 0 || backlog > gatherTime {
		t.Errorf("statuses are %v and the backlog is %v, expected replies, shedding, no timeout and at most %v", counts, backlog, gatherTime)
	}
}

func TestSecondPathIsDeclinedOnlyAboveItsRate(t *testing.T) {
	f := newFixture(t)
	f.attachSite("a", 1)
	for _, rate := range []int{200, 2000, 200} {
		f.sendLoad("a", 2*rate, time.Second/time.Duration(rate))
		sent := f.sendGather(wire.SlotSecondPath, wire.ModeFirstRound, "a")
		if isDeclined := len(sent.responses) > 0 && sent.responses[0].ScatterID == 0; isDeclined != (float64(rate) > f.SecondPathRate) {
			t.Errorf("at %d gathers a second, declined is %t", rate, isDeclined)
		}
	}
}

func TestOnlyTheNewestIncarnationIsHeard(t *testing.T) {
	f := newFixture(t)
	f.attachSite("outdated", 0)
	original := f.attachSite("cloned", 1)
	sent := f.sendGather(wire.SlotFirstPath, wire.ModeWait, "outdated", "cloned")
	f.advanceTime(siteRoundTrip / 2)
	f.attachSite("cloned", 2).onRequest = ignoreRequest
	require.ErrorContains(t, original.closeCause, "newer stream")
	_, err := f.Attach("cloned", &wire.AttachRequest{Incarnation: 1}, &fakeSender{}, f.now)
	require.ErrorContains(t, err, "incarnation 2")
	f.Detach(original.stream, f.now)
	f.advanceTime(gatherTime)
	f.requireStatus(sent, 0, wire.ItemOffline, gatherTime)
	f.requireStatus(sent, 1, wire.ItemTimeout, gatherTime)
}

func TestPresenceFollowsTheStreams(t *testing.T) {
	f := newFixture(t)
	f.attachSite("a", 1)
	f.attachSite("b", 1).onRequest = ignoreRequest
	f.sendLoad("b", 5, time.Second)
	f.Detach(f.attachSite("c", 1).stream, f.now)
	if !slices.Equal(f.lastPresence.Sites, []string{"a", "b"}) || !slices.Equal(f.lastPresence.LateSites, []string{"b"}) {
		t.Errorf("the presence is %+v, expected a and b, and b as late", f.lastPresence)
	}
}

func TestRetransmissionDoesNotEndTheSlackOfNewRequests(t *testing.T) {
	f := newFixture(t)
	silent, prompt := f.attachSite("silent", 1), f.attachSite("prompt", 1)
	silent.onRequest = ignoreRequest
	f.sendGather(wire.SlotFirstPath, wire.ModeWait, "silent")
	f.advanceTime(silent.stream.latency.GetTimeout() - roundInterval)
	f.slack = 3 * roundInterval
	held := f.sendGather(wire.SlotFirstPath, wire.ModeWait, "prompt")
	f.advanceTime(f.slack)
	if len(silent.requestTimes) < 2 || len(prompt.requestTimes) != 1 || prompt.requestTimes[0] != held.sentAt+f.slack {
		t.Errorf("the sites had requests at %v and %v, expected a retransmission and one request at %v", silent.requestTimes, prompt.requestTimes, held.sentAt+f.slack)
	}
}

func TestRepeatedAttachKeepsTheRequestIDs(t *testing.T) {
	f := newFixture(t)
	site := f.attachSite("a", 1)
	site.onRequest = func(requestID uint64) { site.sendReply(requestID, 3*roundInterval) }
	first := f.sendGather(wire.SlotFirstPath, wire.ModeWait, "a")
	f.advanceTime(roundInterval)
	site.stream, site.onRequest = require.Value(f.Attach("a", &wire.AttachRequest{Incarnation: 1}, site, f.now)), ignoreRequest
	second := f.sendGather(wire.SlotFirstPath, wire.ModeWait, "a")
	f.advanceTime(gatherTime)
	f.requireStatus(first, 0, wire.ItemReply, gatherTime)
	if second.statuses[0] == wire.ItemReply {
		t.Error("the reply to the first gather counts for the second")
	}
}

func TestSiteThatDefersEveryRequestNeverTimesOut(t *testing.T) {
	f := newFixture(t)
	site := f.attachSite("a", 1)
	site.onRequest = func(requestID uint64) {
		site.sendMessage(wire.KindDeferral, wire.Marshal(requestID), siteRoundTrip)
		site.sendReply(requestID, 3*time.Second)
	}
	gathers := f.sendLoad("a", 200, 50*time.Millisecond)
	f.advanceTime(gatherTime)
	for _, sent := range gathers {
		f.requireStatus(sent, 0, wire.ItemShed, gatherTime)
	}
}

func TestRelayServesAfterTheScatterIDsOfABacklogWrapAround(t *testing.T) {
	f := newFixture(t)
	f.attachSite("site", 1).stream.backlogEndsAt = f.now + backlogDuration
	withheld := f.sendGather(wire.SlotSecondPath, wire.ModeWait, "site")
	f.advanceTime(roundInterval)
	f.requireStatus(withheld, 0, wire.ItemExpired, roundInterval)
	for _, sent := range f.sendLoad("site", maxScatterCount+1, 2*siteRoundTrip) {
		f.requireStatus(sent, 0, wire.ItemReply, 2*siteRoundTrip)
	}
}
