package coordinator

import (
	"bytes"
	"errors"
	"slices"
	"testing"
	"time"

	"tolvera.example/oncopool/internal/coordinator/backend"
	"tolvera.example/oncopool/internal/method/answer"
	"tolvera.example/oncopool/internal/method/evidence"
)

func TestSitesOfLostRelaysAreAskedOverOtherStreams(t *testing.T) {
	for faultName, injectFault := range map[string]func(*testCoordinator){
		"paused": func(lost *testCoordinator) { lost.pause() },
		"killed": func(lost *testCoordinator) { lost.kill() },
	} {
		for name, test := range map[string]struct {
			lostIndexes []int
			maxLatency  time.Duration
		}{
			"one relay":                   {[]int{2}, 250 * time.Millisecond},
			"one region":                  {[]int{2, 3}, 300 * time.Millisecond},
			"first relay of every region": {[]int{0, 2, 4}, promptLatency},
		} {
			t.Run(faultName+" "+name, func(t *testing.T) {
				runCluster(t, func(_ *testing.T, c *cluster) {
					inFlight := c.startQuery(1, c.newQuery(rareProfile))
					time.Sleep(defaultHostDelay)
					for _, index := range test.lostIndexes {
						injectFault(c.coordinators[index])
					}
					c.requireFullAnswer(<-inFlight, test.maxLatency)
					time.Sleep(time.Second)
					c.requireFullAnswer(c.submit(rareProfile), 100*time.Millisecond)
				})
			})
		}
	}
}

func TestKilledSiteIsAwaitedUntilItCountsAsOffline(t *testing.T) {
	runCluster(t, func(t *testing.T, c *cluster) {
		site := c.sites[rareHolder]
		site.kill()
		inFlight := c.startQuery(1, c.newQuery(rareProfile))
		time.Sleep(time.Second)
		site.start()
		c.requireFullAnswer(<-inFlight, time.Second+promptLatency)

		site.kill()
		c.requireAnswer(c.submit(rareProfile), expectation{escalation, "deadline", markMissing(evidence.ReasonLate, rareHolder), queryTimeout})
		offline := expectation{escalation, "complete", markMissing(evidence.ReasonOffline, rareHolder), time.Second + promptLatency}
		c.requireAnswer(c.submit(rareProfile), offline)
		offline.maxLatency = 100 * time.Millisecond
		c.requireAnswer(c.submit(rareProfile), offline)
		for index, status := range c.coordinators[0].entry.GetStatus().Sites {
			if status.Online != (index != rareHolder) {
				t.Errorf("status of %s has online = %t", status.Name, status.Online)
			}
		}
	})
}

func TestPausedSiteCountsAsOfflineAfterItsStreamsTimeOut(t *testing.T) {
	runCluster(t, func(_ *testing.T, c *cluster) {
		c.sites[rareHolder].pause()
		time.Sleep(12*time.Second + offlineTime)
		c.requireAnswer(c.submit(rareProfile), expectation{escalation, "complete", markMissing(evidence.ReasonOffline, rareHolder), promptLatency})
		c.sites[rareHolder].resume()
		time.Sleep(2 * time.Second)
		c.requireFullAnswer(c.submit(rareProfile), promptLatency)
	})
}

func TestSiteThatResumesBeforeTheDeadlineIsHeardAfterALongPause(t *testing.T) {
	runCluster(t, func(_ *testing.T, c *cluster) {
		c.submit(commonProfile) // An idle stream may already have been silent for 2 s.
		c.sites[rareHolder].pause()
		c.countResults(c.sendLoad(commonProfile, 20, 5*time.Second, 1)) // takes 7 s, so the streams stay open
		time.AfterFunc(1500*time.Millisecond, c.sites[rareHolder].resume)
		c.requireFullAnswer(c.submit(rareProfile), 1600*time.Millisecond)
	})
}

func TestLowSiteCoverageEscalates(t *testing.T) {
	runCluster(t, func(t *testing.T, c *cluster) {
		emptySites := []int{emptySite - sitesPerRegion, emptySite, emptySite + sitesPerRegion}
		for _, index := range emptySites {
			c.sites[index].pause()
		}
		saved := c.submit(commonProfile)
		c.requireAnswer(saved, expectation{escalation, "deadline", markMissing(evidence.ReasonLate, emptySites...), queryTimeout})
		if reasons := saved.record.Decision.Reasons; !slices.Equal(reasons, []string{answer.ReasonSiteCoverage}) {
			t.Errorf("reasons are %v, expected site_coverage", reasons)
		}
	})
}

func TestFirstQueryOfAnIdleCoordinatorDoesNotAwaitAnOfflineSite(t *testing.T) {
	runCluster(t, func(_ *testing.T, c *cluster) {
		c.sites[rareHolder].kill()
		c.coordinators[1].kill()
		time.Sleep(time.Second)
		c.coordinators[1].start()
		time.Sleep(time.Minute)
		c.requireAnswer(c.submit(rareProfile), expectation{escalation, "complete", markMissing(evidence.ReasonOffline, rareHolder), promptLatency})
	})
}

func TestStartingCoordinatorSavesNoEscalation(t *testing.T) {
	runCluster(t, func(t *testing.T, c *cluster) {
		restarted := c.coordinators[1]
		restarted.kill()
		restarted.start()
		if restarted.entry.CheckReady() == nil {
			t.Error("the coordinator is ready without a roster")
		}
		c.requireFullAnswer(c.submit(rareProfile), promptLatency)
		time.Sleep(promptLatency)
		if err := restarted.entry.CheckReady(); err != nil {
			t.Error(err)
		}
	})
}

func TestIsolatedEntrySavesNothing(t *testing.T) {
	runCluster(t, func(_ *testing.T, c *cluster) {
		// The entry still reaches the store.
		c.coordinators[1].pause()
		for range 8 {
			c.requireUnavailable(c.submit(rareProfile))
		}
	})
}

func TestSiteThatNoRelayAskedCausesNoSavedEscalation(t *testing.T) {
	runCluster(t, func(_ *testing.T, c *cluster) {
		// The holder of the second region is healthy, but its relays and its standby do not respond.
		for _, route := range c.sites[sitesPerRegion].routes {
			route.pause()
		}
		c.requireUnavailable(<-c.startQuery(1, c.newQuery(rareProfile)))
	})
}

func TestShortTimeoutSavesNothingThatALateSiteCouldChange(t *testing.T) {
	runCluster(t, func(t *testing.T, c *cluster) {
		submitWithTimeout := func(query backend.Query, timeout time.Duration) outcome {
			query.Timeout = timeout
			return <-c.startQuery(1, query)
		}
		c.requireUnavailable(submitWithTimeout(c.newQuery(commonProfile), 100*time.Millisecond))
		query := c.newQuery(commonProfile)
		c.requireFullAnswer(submitWithTimeout(query, 300*time.Millisecond), promptLatency)
		t.Log("a saved answer needs no time for a gather")
		c.requireFullAnswer(submitWithTimeout(query, 100*time.Millisecond), promptLatency)

		t.Log("an escalation")
		c.sites[rareHolder].setAskHandler(ignoreAsk)
		c.requireUnavailable(submitWithTimeout(c.newQuery(rareProfile), 900*time.Millisecond))
		c.sites[rareHolder].setAskHandler(receivedAsk.sendReply)

		t.Log("a suggestion")
		c.sites[smallSite].setAskHandler(ignoreAsk)
		c.requireAnswer(c.submit(tiedProfile), expectation{suggestion, "deadline", markMissing(evidence.ReasonLate, smallSite), queryTimeout})
		c.requireUnavailable(submitWithTimeout(c.newQuery(tiedProfile), 300*time.Millisecond))
	})
}

func TestUnavailableStoreGivesNoAnswer(t *testing.T) {
	runCluster(t, func(t *testing.T, c *cluster) {
		saved := c.submit(commonProfile)
		beforeSave := c.startQuery(1, c.newQuery(commonProfile))
		time.Sleep(2*storeRoundTrip - time.Millisecond)
		c.store.pause()
		c.requireUnavailable(<-beforeSave)
		c.requireUnavailable(c.submit(commonProfile))
		for _, queryID := range []string{saved.queryID, "unknown"} {
			if _, err := c.coordinators[0].entry.Get(c.ctx, queryID); !errors.Is(err, backend.ErrUnavailable) {
				t.Errorf("Get(%q) returned %v, expected ErrUnavailable", queryID, err)
			}
		}
		c.store.resume()
		c.requireFullAnswer(c.submit(commonProfile), promptLatency)
	})
}

func TestSitesThatCouldNotAttachWithoutTheStoreAreAwaited(t *testing.T) {
	runCluster(t, func(_ *testing.T, c *cluster) {
		c.store.pause()
		c.sites[rareHolder].resetConnections()
		// The site's attach calls time out after 5 s, and it has not retried yet.
		time.Sleep(5500 * time.Millisecond)
		c.store.resume()
		c.requireFullAnswer(c.submit(rareProfile), attachRetryDelay+promptLatency)
	})
}

func TestEntriesThatRaceOnOneIDReturnTheSameBytes(t *testing.T) {
	runCluster(t, func(t *testing.T, c *cluster) {
		c.sites[rareHolder].register(func() { c.sites[rareHolder].version = 1000 })
		// Each gather receives another evidence version, so each entry proposes another answer.
		c.sites[rareHolder].setAskHandler(func(ask receivedAsk) {
			ask.reply.Packet.EvidenceVersion = uint64(ask.attempt + 1)
			ask.sendReply()
		})
		query := c.newQuery(rareProfile)
		var results []<-chan outcome
		for index := range 100 {
			results = append(results, c.startQuery(index%len(c.coordinators), query))
		}
		first := <-results[0]
		c.requireFullAnswer(first, promptLatency)
		for _, result := range results[1:] {
			other := <-result
			c.requireFullAnswer(other, promptLatency)
			if !bytes.Equal(other.record.AnswerJSON(), first.record.AnswerJSON()) || !bytes.Equal(other.record.PacketsJSON(), first.record.PacketsJSON()) {
				t.Fatalf("answers differ:\n%s\n%s", first.record.AnswerJSON(), other.record.AnswerJSON())
			}
		}
	})
}
