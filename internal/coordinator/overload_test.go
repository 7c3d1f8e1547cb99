package coordinator

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/method/profile"
	"tolvera.example/oncopool/internal/platform/config"
	"tolvera.example/oncopool/internal/platform/transport"
	"tolvera.example/oncopool/internal/platform/wire"
)

// sendGathers asks the relay of conn for the reply of siteName, gatherCount times.
func sendGathers(t *testing.T, conn *transport.Conn, siteName string, gatherCount int) {
	t.Helper()
	body := wire.AppendRequestBody(nil, &wire.Request{Definition: wire.NewDefinitionID(definitionDigest), Parts: []wire.Part{{ProfileKey: []byte(commonProfile.Key())}}})
	gather := wire.AppendGather(nil, &wire.Gather{Remaining: queryTimeout, Body: body})
	wire.SendOrClose(conn, wire.KindPlan, wire.Marshal(wire.Plan{Targets: []wire.Target{{Name: siteName}}}))
	for range gatherCount {
		if err := conn.Send(wire.KindGather, gather); err != nil {
			t.Fatal(err)
		}
	}
}

func TestBurstFromIdleIsAnswered(t *testing.T) {
	runCluster(t, func(_ *testing.T, c *cluster) {
		var results []<-chan outcome
		for range 300 {
			results = append(results, c.startQuery(1, c.newQuery(rareProfile)))
		}
		for _, result := range results {
			c.requireFullAnswer(<-result, promptLatency)
		}
	})
}

// unavailable is the key of countResults for status 503.
const unavailable = "unavailable"

// limitRate makes the site serve requestRate requests a second from one queue.
func (s *scriptedSite) limitRate(requestRate int) {
	var idleAt atomic.Int64
	s.setAskHandler(func(ask receivedAsk) {
		now := time.Now().UnixNano()
		for previous := idleAt.Load(); previous < now && !idleAt.CompareAndSwap(previous, now); {
			previous = idleAt.Load()
		}
		ask.sendReplyAfter(time.Duration(idleAt.Add(int64(time.Second)/int64(requestRate)) - now))
	})
}

// sendLoad starts queryRate queries a second for duration, in turn at each of entryIndexes.
func (c *cluster) sendLoad(requested profile.Profile, queryRate int, duration time.Duration, entryIndexes ...int) (results []<-chan outcome) {
	for startedAt := time.Now(); time.Since(startedAt) < duration; time.Sleep(time.Second / time.Duration(queryRate)) {
		results = append(results, c.startQuery(entryIndexes[len(results)%len(entryIndexes)], c.newQuery(requested)))
	}
	return results
}

func (c *cluster) countResults(results []<-chan outcome) map[string]int {
	counts := map[string]int{}
	for _, result := range results {
		if actual := <-result; actual.err != nil {
			c.requireUnavailable(actual)
			counts[unavailable]++
		} else {
			counts[actual.record.Decision.Status]++
		}
	}
	c.t.Log(counts)
	return counts
}

func TestOverloadedSitesCauseNoEscalationAndLatencyRecovers(t *testing.T) {
	runCluster(t, func(t *testing.T, c *cluster) {
		for _, site := range c.sites {
			site.limitRate(100)
		}
		results := c.sendLoad(rareProfile, 1000, 10*time.Second, 0, 1, 2, 3, 4, 5)
		time.Sleep(2 * time.Second)
		c.requireFullAnswer(c.submit(rareProfile), 100*time.Millisecond)
		if counts := c.countResults(results); counts[escalation] > 0 || counts[suggestion] < 500 {
			t.Errorf("results are %v, expected no escalation, and suggestions for half of the sites' capacity", counts)
		}
	})
}

func TestRedundantRequestsDoNotOverloadSitesBelowTheirCapacity(t *testing.T) {
	runCluster(t, func(_ *testing.T, c *cluster) {
		for _, site := range c.sites {
			site.limitRate(100)
		}
		for _, result := range c.sendLoad(rareProfile, 75, 10*time.Second, 0, 1, 2, 3, 4, 5) {
			c.requireFullAnswer(<-result, time.Second)
		}
	})
}

func TestRedundantRequestsDoNotOverloadOneSlowSite(t *testing.T) {
	for _, entryIndexes := range [][]int{{1}, {0, 1, 2, 3, 4, 5}} {
		for _, capacity := range []int{20, 100} {
			t.Run(fmt.Sprintf("%d entries, capacity %d", len(entryIndexes), capacity), func(t *testing.T) {
				runCluster(t, func(t *testing.T, c *cluster) {
					c.sites[rareHolder].limitRate(capacity)
					if counts := c.countResults(c.sendLoad(rareProfile, capacity*3/4, 10*time.Second, entryIndexes...)); len(counts) != 1 || counts[suggestion] == 0 {
						t.Errorf("results are %v, expected only suggestions", counts)
					}
				})
			})
		}
	}
}

func TestSiteWithABacklogIsHeardAfterItsFirstRelayPauses(t *testing.T) {
	runCluster(t, func(t *testing.T, c *cluster) {
		c.sites[rareHolder].limitRate(100)
		time.AfterFunc(2*time.Second, c.coordinators[holderRelayIndex].pause)
		if counts := c.countResults(c.sendLoad(rareProfile, 60, 5*time.Second, 1)); len(counts) != 1 || counts[suggestion] == 0 {
			t.Errorf("results are %v, expected only suggestions", counts)
		}
	})
}

func TestConstantDelayAtEverySiteCausesNoRefusalAndSlowsNoRead(t *testing.T) {
	for _, delay := range []time.Duration{300 * time.Millisecond, 700 * time.Millisecond, 1500 * time.Millisecond} {
		t.Run(delay.String(), func(t *testing.T) {
			runCluster(t, func(t *testing.T, c *cluster) {
				saved := c.submit(commonProfile)
				for _, site := range c.sites {
					site.addAskDelay(delay)
				}
				results := c.sendLoad(commonProfile, 20, 30*time.Second, 1)
				startedAt := time.Now()
				if _, err := c.coordinators[1].entry.Get(c.ctx, saved.queryID); err != nil || time.Since(startedAt) > storeRoundTrip {
					t.Errorf("a read took %v and returned the error %v", time.Since(startedAt), err)
				}
				for _, result := range results {
					c.requireFullAnswer(<-result, delay+saved.latency+2*wire.MaxRoundInterval)
				}
			})
		})
	}
}

func TestSiteThatIsAlwaysLateDelaysOnlyTheQueriesThatNeedIt(t *testing.T) {
	runCluster(t, func(_ *testing.T, c *cluster) {
		unloaded := c.submit(commonProfile).latency
		c.sites[smallSite].addAskDelay(time.Second)
		for _, result := range c.sendLoad(commonProfile, 100, 5*time.Second, 1)[20:] {
			c.requireAnswer(<-result, expectation{suggestion, "stable", markMissing(evidence.ReasonLate, smallSite), unloaded + config.RelayTuning{}.GetMinRoundInterval()})
		}
		c.requireFullAnswer(c.submit(tiedProfile), time.Second+unloaded)
	})
}

func TestRelaysWithABacklogCauseNoEscalation(t *testing.T) {
	runCluster(t, func(_ *testing.T, c *cluster) {
		// The relays never fall silent, but soon respond only to queries that have already closed.
		var results []<-chan outcome
		for step := range 60 {
			for _, index := range []int{0, 2, 3, 4, 5} {
				c.coordinators[index].extraDelay.Store(int64(step) * int64(50*time.Millisecond))
			}
			results = append(results, c.startQuery(1, c.newQuery(rareProfile)))
			time.Sleep(100 * time.Millisecond)
		}
		for _, result := range results {
			if actual := <-result; actual.err != nil {
				c.requireUnavailable(actual)
			} else {
				c.requireFullAnswer(actual, queryTimeout)
			}
		}
	})
}

func TestRelayThatRefusesGathersCausesNoEscalation(t *testing.T) {
	runCluster(t, func(t *testing.T, c *cluster) {
		const relayGatherLimit = 1 << 15
		sendGathers(t, c.coordinators[5].connect(c.coordinators[2]), "unknown", relayGatherLimit)
		time.Sleep(100 * time.Millisecond)
		if actual := c.submit(rareProfile); actual.err != nil {
			c.requireUnavailable(actual)
		} else {
			c.requireFullAnswer(actual, queryTimeout)
		}
		time.Sleep(5 * time.Second)
		c.requireFullAnswer(c.submit(rareProfile), promptLatency)
	})
}

func TestSiteThatDoesNotReadBlocksNobody(t *testing.T) {
	runCluster(t, func(t *testing.T, c *cluster) {
		c.sites[emptySite].pause()
		conn := c.coordinators[5].connect(c.coordinators[2])
		// These asks exceed the buffers of the pipe and the relay's queue limit.
		for range 50 {
			sendGathers(t, conn, c.sites[emptySite].identity.Name, 500)
			time.Sleep(20 * time.Millisecond)
		}
		c.requireFullAnswer(c.submit(commonProfile), 200*time.Millisecond)
	})
}

func TestEntryThatDoesNotReadBlocksNobody(t *testing.T) {
	runCluster(t, func(t *testing.T, c *cluster) {
		stuck := c.newNode(transport.RoleCoordinator, "r9-c0", "r9")
		conn, err := stuck.endpoint.Connect(c.ctx, c.coordinators[2].getPeer(), func(*transport.Conn) (transport.Handler, error) {
			return transport.Handler{OnMessage: func(transport.Kind, []byte) error { <-c.ctx.Done(); return nil }}, nil
		})
		if err != nil {
			t.Fatal(err)
		}
		for range 2 * pipeSegmentCount {
			sendGathers(t, conn, c.sites[rareHolder].identity.Name, 10)
			c.requireFullAnswer(c.submit(rareProfile), 200*time.Millisecond)
		}
	})
}

func TestSiteThatMissesEveryDeadlineGivesEscalations(t *testing.T) {
	runCluster(t, func(t *testing.T, c *cluster) {
		c.sites[rareHolder].addAskDelay(3500 * time.Millisecond)
		if counts := c.countResults(c.sendLoad(rareProfile, 50, 10*time.Second, 1)); len(counts) != 1 || counts[escalation] == 0 {
			t.Errorf("results are %v, expected only escalations", counts)
		}
	})
}

func TestBatchAtOneEntryOfAnIdleNetworkIsAnswered(t *testing.T) {
	runTopology(t, topology{regionCount: 8, sitesPerRegion: 1}, func(t *testing.T, c *cluster) {
		if counts := c.countResults(c.sendLoad(commonProfile, 2500, 300*time.Millisecond, 1)); counts[unavailable]+counts[escalation] > 0 {
			t.Errorf("results are %v, expected only suggestions", counts)
		}
	})
}
