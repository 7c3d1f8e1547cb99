package coordinator

import (
	"testing"
	"time"

	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/method/gather"
	"tolvera.example/oncopool/internal/method/profile"
)

// sparseProfile is expected to have no patient at rareHolder; see addSparseCases.
var sparseProfile = profile.Profile{CancerType: "THYM", Stage: "IV"}

// addSparseCases gives two other sites a packet, and large catalog counts to sites that abstain.
// The estimate of rareHolder's patients is then below 1, although its packet is the third.
func (c *cluster) addSparseCases() {
	for index, site := range c.sites {
		switch index {
		case rareHolder:
			site.register(func() { site.version++; site.patientCounts = map[string]int{"THYM": 4} })
		case 0, 1:
			site.register(func() { site.version++; site.patientCounts = map[string]int{"THYM": 48} })
		default:
			site.register(func() { site.version++; site.patientCounts = map[string]int{"THYM": 2000} })
			site.setAskHandler(func(ask receivedAsk) {
				ask.reply.State, ask.reply.Packet = evidence.Abstained, evidence.Packet{}
				ask.sendReply()
			})
		}
	}
	time.Sleep(offlineTime)
}

func TestEscalationWaitsForASlowSiteThatCouldCureIt(t *testing.T) {
	runCluster(t, func(_ *testing.T, c *cluster) {
		c.addSparseCases()
		const replyDelay = 900 * time.Millisecond
		c.sites[rareHolder].setAskHandler(func(ask receivedAsk) { ask.sendReplyAfter(replyDelay) })
		for range 3 {
			c.requireFullAnswer(c.submit(sparseProfile), replyDelay+promptLatency)
		}
	})
}

// A bound cannot tell that a site is unlikely to give figures, and its silence in earlier queries does not predict the next reply.
// So every such query waits until the gather's deadline, and no longer.
func TestEscalationWaitsUntilTheDeadlineForASilentSiteThatCouldGiveFigures(t *testing.T) {
	runCluster(t, func(t *testing.T, c *cluster) {
		c.addSparseCases()
		c.sites[rareHolder].setAskHandler(ignoreAsk)
		for range 2 {
			actual := c.submit(sparseProfile)
			c.requireAnswer(actual, expectation{escalation, "deadline", markMissing(evidence.ReasonLate, rareHolder), gather.MaxDeadline + 2*storeRoundTrip})
			if actual.latency < gather.MaxDeadline {
				t.Errorf("the escalation was saved after %v, before the deadline of %v", actual.latency, gather.MaxDeadline)
			}
		}
		const replyDelay = 900 * time.Millisecond
		c.sites[rareHolder].setAskHandler(func(ask receivedAsk) { ask.sendReplyAfter(replyDelay) })
		c.requireFullAnswer(c.submit(sparseProfile), replyDelay+promptLatency)
	})
}

func TestEscalationDoesNotWaitForASiteThatCannotCureIt(t *testing.T) {
	runCluster(t, func(_ *testing.T, c *cluster) {
		c.addSparseCases()
		c.sites[1].setAskHandler(func(ask receivedAsk) {
			ask.reply = evidence.Reply{State: evidence.Abstained}
			ask.sendReply()
		})
		c.sites[rareHolder].setAskHandler(ignoreAsk)
		c.requireAnswer(c.submit(sparseProfile), expectation{escalation, "stable", markMissing(evidence.ReasonLate, rareHolder), 400 * time.Millisecond})
	})
}

// A consultation broadens after too_few_sites, but not after evidence_coverage.
func TestEscalationWaitsForTheOnlyHolder(t *testing.T) {
	runCluster(t, func(_ *testing.T, c *cluster) {
		for _, site := range c.sites {
			site.setAskHandler(func(ask receivedAsk) {
				ask.reply = evidence.Reply{State: evidence.Abstained}
				ask.sendReply()
			})
		}
		c.sites[rareHolder].setAskHandler(ignoreAsk)
		c.requireAnswer(c.submit(rareProfile), expectation{escalation, "deadline", markMissing(evidence.ReasonLate, rareHolder), queryTimeout})
	})
}

func TestRelaysThatStallAfterTheirFirstResponseCauseNoSavedEscalation(t *testing.T) {
	runCluster(t, func(_ *testing.T, c *cluster) {
		site := c.sites[rareHolder]
		site.setAskHandler(func(ask receivedAsk) { ask.sendReplyAfter(1200 * time.Millisecond) })
		result := c.startQuery(1, c.newQuery(rareProfile))
		time.Sleep(time.Second)
		for _, route := range site.routes {
			route.pause()
		}
		c.requireUnavailable(<-result)
	})
}

func TestRetryIsAnsweredWhileAHostIsSilent(t *testing.T) {
	runCluster(t, func(_ *testing.T, c *cluster) {
		// A slow save shrinks the window just before the retry, whose own store calls are slow too.
		time.AfterFunc(2*storeRoundTrip-time.Millisecond, c.store.pause)
		time.AfterFunc(time.Second, c.store.resume)
		c.requireFullAnswer(c.submit(commonProfile), 2*time.Second)
		c.sites[rareHolder].pause()
		c.coordinators[2].pause()
		c.coordinators[3].pause()
		c.store.pause()
		time.AfterFunc(500*time.Millisecond, c.store.resume)
		retry := c.newQuery(rareProfile)
		retry.Timeout = 2400 * time.Millisecond
		c.requireAnswer(<-c.startQuery(1, retry), expectation{escalation, "deadline", markMissing(evidence.ReasonLate, rareHolder), retry.Timeout})
	})
}

func TestSiteThatWasSilentLongAgoIsAwaitedAgain(t *testing.T) {
	runCluster(t, func(_ *testing.T, c *cluster) {
		c.addSparseCases()
		c.sites[rareHolder].setAskHandler(ignoreAsk)
		c.submit(sparseProfile)
		time.Sleep(time.Minute)
		const replyDelay = 600 * time.Millisecond
		c.sites[rareHolder].setAskHandler(func(ask receivedAsk) { ask.sendReplyAfter(replyDelay) })
		c.requireFullAnswer(c.submit(sparseProfile), replyDelay+promptLatency)
	})
}

func TestSilentSiteIsAwaitedAgainAfterItsNextReply(t *testing.T) {
	runCluster(t, func(_ *testing.T, c *cluster) {
		c.addSparseCases()
		c.sites[rareHolder].setAskHandler(ignoreAsk)
		c.submit(sparseProfile)
		c.sites[rareHolder].setAskHandler(receivedAsk.sendReply)
		c.requireFullAnswer(c.submit(sparseProfile), promptLatency)
		const replyDelay = 400 * time.Millisecond
		c.sites[rareHolder].setAskHandler(func(ask receivedAsk) { ask.sendReplyAfter(replyDelay) })
		c.requireFullAnswer(c.submit(sparseProfile), replyDelay+promptLatency)
	})
}

func TestSiteThatFallsSilentUnderLoadCausesNoSavedEscalation(t *testing.T) {
	runCluster(t, func(_ *testing.T, c *cluster) {
		c.addSparseCases()
		// Every site is late enough to signal congestion, and rareHolder late enough to count as silent.
		for index, site := range c.sites {
			site.addAskDelay(700 * time.Millisecond)
			if index == rareHolder {
				site.addAskDelay(time.Second)
			}
		}
		c.requireFullAnswer(c.submit(sparseProfile), queryTimeout)
	})
}

func TestEscalationWaitsForSeveralSlowSitesThatTogetherCouldCureIt(t *testing.T) {
	runCluster(t, func(_ *testing.T, c *cluster) {
		c.addSparseCases()
		c.sites[0].register(func() { c.sites[0].version++; c.sites[0].patientCounts = map[string]int{"THYM": 4} })
		time.Sleep(offlineTime)
		const replyDelay = 900 * time.Millisecond
		c.sites[0].addAskDelay(replyDelay)
		c.sites[rareHolder].addAskDelay(replyDelay)
		c.requireFullAnswer(c.submit(sparseProfile), replyDelay+promptLatency)
	})
}

func TestSiteThatWasAskedLateCausesNoSavedEscalation(t *testing.T) {
	runCluster(t, func(_ *testing.T, c *cluster) {
		site := c.sites[rareHolder]
		site.kill()
		time.Sleep(promptLatency)
		site.addAskDelay(900 * time.Millisecond)
		result := c.startQuery(1, c.newQuery(rareProfile))
		time.Sleep(1100 * time.Millisecond)
		site.start()
		c.requireUnavailable(<-result)
	})
}
