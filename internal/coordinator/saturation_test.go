package coordinator

import (
	"sync/atomic"
	"testing"
	"time"

	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/platform/config"
	"tolvera.example/oncopool/internal/platform/transport"
)

// holderRelayIndex is r1-c0, the planned relay of rareHolder.
const holderRelayIndex = 2

// saturateHolderRelay sends r1-c0 2,000 gathers a second for duration, and returns once the entries know it.
// A few of them ask rareHolder about commonProfile, and the others name an unknown site.
func (c *cluster) saturateHolderRelay(duration time.Duration) {
	const interval = 50 * time.Millisecond
	conn := c.coordinators[5].connect(c.coordinators[holderRelayIndex])
	for delay := time.Duration(0); delay < duration; delay += interval {
		time.AfterFunc(delay, func() {
			if c.ctx.Err() == nil {
				sendGathers(c.t, conn, c.sites[rareHolder].identity.Name, 1)
				sendGathers(c.t, conn, "unknown", 99)
			}
		})
	}
	time.Sleep(promptLatency)
}

// delayRareReplies delays rareHolder's replies about rareProfile, and returns whether a second stream has asked for one.
func (c *cluster) delayRareReplies(delay time.Duration) *atomic.Bool {
	var firstConn atomic.Pointer[transport.Conn]
	var wasHedged atomic.Bool
	c.sites[rareHolder].setAskHandler(func(ask receivedAsk) {
		if int(ask.reply.Packet.PatientCount) != patientCountsByIndex[0][rareProfile.CancerType] {
			ask.sendReply()
			return
		}
		if firstConn.CompareAndSwap(nil, ask.conn); firstConn.Load() != ask.conn {
			wasHedged.Store(true)
		}
		ask.sendReplyAfter(delay)
	})
	return &wasHedged
}

func TestLateSiteGetsASecondPathOnlyWithSpareCredit(t *testing.T) {
	runCluster(t, func(t *testing.T, c *cluster) {
		wasHedged := c.delayRareReplies(1200 * time.Millisecond)
		go c.sendLoad(commonProfile, 1000, 3*time.Second, 1)
		time.Sleep(1500 * time.Millisecond)
		for _, isHedgeExpected := range []bool{false, true} {
			c.requireFullAnswer(c.submit(rareProfile), gatherDeadline)
			if wasHedged.Load() != isHedgeExpected {
				t.Errorf("hedged is %t, expected %t", wasHedged.Load(), isHedgeExpected)
			}
			time.Sleep(offlineTime)
		}
	})
}

func TestSiteWithABacklogCausesNoSavedEscalation(t *testing.T) {
	runCluster(t, func(t *testing.T, c *cluster) {
		c.sites[rareHolder].limitRate(20)
		counts := c.countResults(c.sendLoad(rareProfile, 200, 6*time.Second, 1))
		if counts[escalation] > 0 || counts[unavailable] == 0 {
			t.Errorf("results are %v, expected refusals and no escalation", counts)
		}
	})
}

func TestSiteWithABacklogUnderSaturationCausesNoSavedEscalation(t *testing.T) {
	runCluster(t, func(_ *testing.T, c *cluster) {
		c.delayRareReplies(queryTimeout)
		c.saturateHolderRelay(queryTimeout)
		c.requireUnavailable(c.submit(rareProfile))
		time.Sleep(2 * offlineTime)
		c.requireAnswer(c.submit(rareProfile), expectation{escalation, "deadline", markMissing(evidence.ReasonLate, rareHolder), queryTimeout})
	})
}

func TestPausedSiteGivesAnEscalationUnderSaturation(t *testing.T) {
	runCluster(t, func(_ *testing.T, c *cluster) {
		c.saturateHolderRelay(queryTimeout)
		c.sites[rareHolder].pause()
		c.requireAnswer(c.submit(rareProfile), expectation{escalation, "deadline", markMissing(evidence.ReasonLate, rareHolder), queryTimeout})
	})
}

func TestSaturatedRelayIsReplacedWhenItPauses(t *testing.T) {
	runCluster(t, func(_ *testing.T, c *cluster) {
		c.saturateHolderRelay(time.Second)
		c.coordinators[holderRelayIndex].pause()
		c.requireFullAnswer(c.submit(rareProfile), time.Second)
		c.requireFullAnswer(c.submit(rareProfile), promptLatency)
	})
}

// submitRetry submits a query with what a retry has left of the timeout.
func (c *cluster) submitRetry() outcome {
	retry := c.newQuery(rareProfile)
	retry.Timeout = 1900 * time.Millisecond
	return <-c.startQuery(1, retry)
}

func TestBacklogOfOneSaturatedRelayDelaysNoQuery(t *testing.T) {
	runCluster(t, func(_ *testing.T, c *cluster) {
		c.saturateHolderRelay(6 * time.Second)
		for step := range 40 {
			c.coordinators[holderRelayIndex].extraDelay.Store(int64(min(step, 24)) * int64(25*time.Millisecond))
			c.requireFullAnswer(c.submitRetry(), 100*time.Millisecond)
			time.Sleep(40 * time.Millisecond)
		}
	})
}

func TestRequestsQueuedDuringAPauseAreNoCongestion(t *testing.T) {
	runCluster(t, func(t *testing.T, c *cluster) {
		relay := c.coordinators[holderRelayIndex]
		conn := c.coordinators[5].connect(relay)
		c.delayRareReplies(1300 * time.Millisecond)
		relay.pause()
		sendGathers(t, conn, "unknown", 500)
		time.AfterFunc(1200*time.Millisecond, relay.resume)
		c.requireFullAnswer(c.submit(rareProfile), gatherDeadline)
		c.sites[rareHolder].setAskHandler(receivedAsk.sendReply)
		c.requireFullAnswer(c.submitRetry(), promptLatency)
	})
}

func TestBurstNearTheDeadlineDoesNotPreventAnEscalation(t *testing.T) {
	runCluster(t, func(t *testing.T, c *cluster) {
		c.delayRareReplies(queryTimeout)
		conn := c.coordinators[5].connect(c.coordinators[holderRelayIndex])
		time.AfterFunc(1500*time.Millisecond, func() { sendGathers(t, conn, c.sites[rareHolder].identity.Name, 600) })
		c.requireAnswer(c.submit(rareProfile), expectation{escalation, "deadline", markMissing(evidence.ReasonLate, rareHolder), queryTimeout})
	})
}

func TestBurstDoesNotDelayTheReplacementOfAPausedRelay(t *testing.T) {
	runCluster(t, func(t *testing.T, c *cluster) {
		sendGathers(t, c.coordinators[5].connect(c.coordinators[holderRelayIndex]), "unknown", 300)
		time.Sleep(100 * time.Millisecond)
		c.coordinators[holderRelayIndex].pause()
		c.requireFullAnswer(c.submit(rareProfile), promptLatency)
	})
}

func TestCongestedLinkSuspendsTheSecondPath(t *testing.T) {
	runCluster(t, func(t *testing.T, c *cluster) {
		for _, step := range []struct {
			queueingDelay time.Duration
			expectedCount int64
		}{{40 * time.Millisecond, 1}, {0, 2}} {
			c.coordinators[1].extraDelay.Store(int64(step.queueingDelay))
			c.countResults(c.sendLoad(commonProfile, 10, 3*time.Second, 1))
			time.Sleep(promptLatency)
			previousCount := c.sites[largeSite].askCount.Load()
			c.requireFullAnswer(c.submit(commonProfile), promptLatency)
			if count := c.sites[largeSite].askCount.Load() - previousCount; count != step.expectedCount {
				t.Errorf("with a queueing delay of %v a site received %d requests, expected %d", step.queueingDelay, count, step.expectedCount)
			}
		}
	})
}

func TestSiteWithOneSilentLinkIsHeardWithoutSpareCredit(t *testing.T) {
	runTopology(t, topology{regionCount: regionCount, sitesPerRegion: sitesPerRegion, tuning: config.RelayTuning{SecondPathRate: new(0.0)}}, func(t *testing.T, c *cluster) {
		c.sites[rareHolder].setAskHandler(func(ask receivedAsk) {
			if ask.conn.Peer() != c.coordinators[holderRelayIndex].identity {
				ask.sendReply()
			}
		})
		if counts := c.countResults(c.sendLoad(rareProfile, 20, 5*time.Second, 1)); counts[escalation]+counts[unavailable] > 0 {
			t.Errorf("results are %v, expected only suggestions", counts)
		}
	})
}
