package coordinator

import (
	"slices"
	"sync"
	"testing"
	"time"

	"tolvera.example/oncopool/internal/platform/transport"
	"tolvera.example/oncopool/internal/platform/wire"
)

const (
	// roundSiteDelay makes a site's round trip, and so its relay's estimate, 100 ms.
	roundSiteDelay     = 40 * time.Millisecond
	roundSiteRoundTrip = 2 * (2*defaultHostDelay + roundSiteDelay)
	roundRepeatDelay   = 2 * roundSiteRoundTrip
	entryRoundTrip     = 4 * defaultHostDelay
)

// scriptedEntry is a connection to the relay r0-c0 that records what the relay forwards.
type scriptedEntry struct {
	conn     *transport.Conn
	openedAt time.Time

	mutex sync.Mutex
	// replyTimes holds the arrival of each site reply, measured from openedAt.
	replyTimes   []time.Duration
	replyLatency time.Duration
	// respondedAfter is the arrival of the latest response, with or without replies.
	respondedAfter time.Duration
}

// runRelay runs test on a region of one site.
func runRelay(t *testing.T, test func(*testing.T, *scriptedSite, *scriptedEntry)) {
	t.Helper()
	runTopology(t, topology{regionCount: 1, sitesPerRegion: 1, siteDelay: roundSiteDelay}, func(t *testing.T, c *cluster) {
		entry := &scriptedEntry{}
		var err error
		entry.conn, err = c.coordinators[1].testNode.endpoint.Connect(c.ctx, c.coordinators[0].getPeer(), func(*transport.Conn) (transport.Handler, error) {
			return transport.Handler{OnMessage: entry.receiveMessage}, nil
		})
		if err != nil {
			t.Fatal(err)
		}
		time.Sleep(time.Second)
		entry.openedAt = time.Now()
		test(t, c.sites[0], entry)
	})
}

func (e *scriptedEntry) receiveMessage(kind transport.Kind, payload []byte) error {
	if kind != wire.KindReplies {
		return nil
	}
	replies, err := wire.ParseReplies(payload)
	if err != nil {
		return err
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.replyLatency, e.respondedAfter = replies.ReplyLatency, time.Since(e.openedAt)
	return wire.VisitSiteReplies(replies.Items, func(uint64, []byte) { e.replyTimes = append(e.replyTimes, time.Since(e.openedAt)) })
}

// awaitReplyTimes waits past every deadline, and requires expectedCount replies.
func (e *scriptedEntry) awaitReplyTimes(t *testing.T, expectedCount int) []time.Duration {
	t.Helper()
	time.Sleep(2 * queryTimeout)
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if len(e.replyTimes) != expectedCount {
		t.Fatalf("the relay forwarded %d replies, expected %d", len(e.replyTimes), expectedCount)
	}
	return e.replyTimes
}

func TestIdleRelayAddsNoDelayAndReportsItsSitesRoundTrip(t *testing.T) {
	runRelay(t, func(t *testing.T, site *scriptedSite, entry *scriptedEntry) {
		sendGathers(t, entry.conn, site.identity.Name, 1)
		if times := entry.awaitReplyTimes(t, 1); times[0] != entryRoundTrip+roundSiteRoundTrip {
			t.Errorf("the reply arrived after %v, expected %v", times[0], entryRoundTrip+roundSiteRoundTrip)
		}
		if askCount := site.askCount.Load(); askCount != 1 || entry.replyLatency != roundSiteRoundTrip {
			t.Errorf("%d asks and a reported latency of %v, expected 1 and %v", askCount, entry.replyLatency, roundSiteRoundTrip)
		}
	})
}

func TestBusyRelayForwardsEveryReplyInItsRounds(t *testing.T) {
	runRelay(t, func(t *testing.T, site *scriptedSite, entry *scriptedEntry) {
		const gatherCount, loadTime, maxReplyDelay = 2000, time.Second, 20 * time.Millisecond
		site.setAskHandler(func(ask receivedAsk) { ask.sendReplyAfter(time.Duration(ask.id) * time.Millisecond % maxReplyDelay) })
		for range gatherCount {
			sendGathers(t, entry.conn, site.identity.Name, 1)
			time.Sleep(loadTime / gatherCount)
		}
		times := entry.awaitReplyTimes(t, gatherCount)
		if limit := loadTime + entryRoundTrip + roundSiteRoundTrip + maxReplyDelay + 2*wire.BusyRoundPacing.Interval; slices.Max(times) > limit {
			t.Errorf("the last reply arrived after %v, expected at most %v", slices.Max(times), limit)
		}
		busyTimes := slices.Compact(slices.DeleteFunc(times, func(arrival time.Duration) bool { return arrival < loadTime/2 || arrival > loadTime }))
		for index := 1; index < len(busyTimes); index++ {
			if gap := busyTimes[index] - busyTimes[index-1]; gap != wire.BusyRoundPacing.Interval {
				t.Fatalf("replies arrived at %v, expected one batch every %v", busyTimes, wire.BusyRoundPacing.Interval)
			}
		}
		if len(busyTimes) < 8 {
			t.Errorf("replies arrived at %v, expected at least 8 batches", busyTimes)
		}
	})
}

func TestSkippedAskIsRepeatedBeforeItsDelay(t *testing.T) {
	runRelay(t, func(t *testing.T, site *scriptedSite, entry *scriptedEntry) {
		site.setAskHandler(func(ask receivedAsk) {
			if ask.attempt > 0 {
				ask.sendReply()
			}
		})
		// The site drops the first ask and replies to the second. The third gather starts a round after that reply.
		for _, gap := range []time.Duration{10 * time.Millisecond, roundSiteRoundTrip + 10*time.Millisecond, 0} {
			sendGathers(t, entry.conn, site.identity.Name, 1)
			time.Sleep(gap)
		}
		if last, limit := slices.Max(entry.awaitReplyTimes(t, 3)), entryRoundTrip+roundRepeatDelay+roundSiteRoundTrip; last >= limit {
			t.Errorf("the last reply arrived after %v, expected less than %v", last, limit)
		}
	})
}

func TestSiteWithABacklogGetsNoEarlyRepeat(t *testing.T) {
	runRelay(t, func(t *testing.T, site *scriptedSite, entry *scriptedEntry) {
		// The site replies in order, later than the estimate and earlier than the repeat delay.
		const gatherCount = 50
		site.addAskDelay(40 * time.Millisecond)
		for range gatherCount {
			sendGathers(t, entry.conn, site.identity.Name, 1)
			time.Sleep(10 * time.Millisecond)
		}
		entry.awaitReplyTimes(t, gatherCount)
		if askCount := site.askCount.Load(); askCount != gatherCount {
			t.Errorf("the site received %d asks, expected %d", askCount, gatherCount)
		}
	})
}

func TestBusyRelayForwardsALateReplyWhileAnotherIsPending(t *testing.T) {
	runRelay(t, func(t *testing.T, site *scriptedSite, entry *scriptedEntry) {
		// The reply arrives after the prompt repeats, and the gather's other site has no stream.
		const replyDelay, loadTime, gathersPerStep = 1100 * time.Millisecond, 2 * time.Second, 20
		site.setAskHandler(func(ask receivedAsk) {
			if ask.attempt == 0 {
				ask.sendReplyAfter(replyDelay)
			}
		})
		gather := wire.AppendGatherPrefix(nil, queryTimeout, wire.AppendRequest(nil, &wire.Request{ProfileKey: []byte(commonProfile.Key())}))
		gather = wire.AppendTarget(wire.AppendTarget(gather, wire.Target{Name: []byte(site.identity.Name)}), wire.Target{Index: 1, Name: []byte("unknown")})
		if err := entry.conn.Send(wire.KindGather, gather); err != nil {
			t.Fatal(err)
		}
		// These gathers keep the relay busy. They count as repeats at the site, which ignores them.
		for startedAt := time.Now(); time.Since(startedAt) < loadTime; time.Sleep(10 * time.Millisecond) {
			sendGathers(t, entry.conn, site.identity.Name, gathersPerStep)
		}
		limit := entryRoundTrip + roundSiteRoundTrip + replyDelay + wire.BusyRoundPacing.Interval
		if times := entry.awaitReplyTimes(t, 1); times[0] > limit {
			t.Errorf("the reply arrived after %v, expected at most %v", times[0], limit)
		}
	})
}

func TestRelayIsNoLongerBusyOneRoundAfterABurst(t *testing.T) {
	runRelay(t, func(t *testing.T, site *scriptedSite, entry *scriptedEntry) {
		const gatherCount = 500
		sendGathers(t, entry.conn, site.identity.Name, gatherCount)
		limit := entryRoundTrip + roundSiteRoundTrip + wire.BusyRoundPacing.Interval
		if last := slices.Max(entry.awaitReplyTimes(t, gatherCount)); last > limit {
			t.Errorf("the last reply arrived after %v, expected at most %v", last, limit)
		}
	})
}

func TestGatherWithoutSitesGetsAResponseAtOnce(t *testing.T) {
	runRelay(t, func(t *testing.T, _ *scriptedSite, entry *scriptedEntry) {
		if err := entry.conn.Send(wire.KindGather, wire.AppendGatherPrefix(nil, queryTimeout, wire.AppendRequest(nil, &wire.Request{}))); err != nil {
			t.Fatal(err)
		}
		if entry.awaitReplyTimes(t, 0); entry.respondedAfter != entryRoundTrip {
			t.Errorf("the response arrived after %v, expected %v", entry.respondedAfter, entryRoundTrip)
		}
	})
}
