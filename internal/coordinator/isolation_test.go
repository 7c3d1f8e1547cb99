package coordinator

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"tolvera.example/oncopool/internal/coordinator/entry"
	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/platform/transport"
	"tolvera.example/oncopool/internal/testbed/require"
)

func TestEntrySavesNoEscalationJustAfterAPartition(t *testing.T) {
	for name, awaitPartitionEnd := range map[string]func(*cluster){
		"idle entry whose streams time out": func(*cluster) { time.Sleep(14 * time.Second) },
		"busy entry whose streams stay open": func(c *cluster) {
			c.requireUnavailable(c.submit(rareProfile))
			time.Sleep(offlineTime)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, func(_ *testing.T, c *cluster) {
				c.coordinators[1].pause()
				c.sites[rareHolder].pause()
				awaitPartitionEnd(c)
				// The streams of the site recover later than those of the entry.
				c.coordinators[1].resume()
				time.Sleep(2 * time.Second)
				c.requireUnavailable(c.submit(rareProfile))
				time.Sleep(12 * time.Second)
				c.requireAnswer(c.submit(rareProfile), expectation{escalation, "complete", markMissing(evidence.ReasonOffline, rareHolder), promptLatency})
			})
		})
	}
}

func TestStartUpIsNoIsolation(t *testing.T) {
	runCluster(t, func(_ *testing.T, c *cluster) {
		c.coordinators[1].kill()
		c.coordinators[1].start()
		time.Sleep(promptLatency)
		c.sites[rareHolder].kill()
		c.requireAnswer(c.submit(rareProfile), expectation{escalation, "deadline", markMissing(evidence.ReasonLate, rareHolder), queryTimeout})
	})
}

func TestRefusalNamesTheObservedCause(t *testing.T) {
	for expected, injectFault := range map[string]func(*cluster){
		"save the answer": func(c *cluster) { time.AfterFunc(2*storeRoundTrip-time.Millisecond, c.store.pause) },
		"such as r1-s0, were shed under load, or their relays did not respond": func(c *cluster) {
			for _, route := range c.sites[rareHolder].routes {
				route.pause()
			}
		},
		"reaches only 0 of 6 coordinators": func(c *cluster) {
			c.coordinators[1].pause()
			time.Sleep(2 * offlineTime)
		},
	} {
		t.Run(expected, func(t *testing.T) {
			runCluster(t, func(t *testing.T, c *cluster) {
				injectFault(c)
				refused := c.submit(rareProfile)
				c.requireUnavailable(refused)
				if text := refused.err.Error(); !strings.Contains(text, expected) || strings.Contains(text, "overloaded") {
					t.Errorf("error is %q, expected %q", text, expected)
				}
			})
		})
	}
}

func TestRestartedCoordinatorWaitsForItsSites(t *testing.T) {
	runCluster(t, func(t *testing.T, c *cluster) {
		c.sites[0].kill()
		c.sites[0].routes = c.sites[0].routes[1:] // it has not dialed r0-c0 again
		c.sites[0].start()
		c.coordinators[0].kill()
		c.coordinators[0].start()
		time.Sleep(offlineTime / 2)
		require.ErrorContains(t, c.coordinators[0].checkReady(), "r0-s0 has not connected")
		time.Sleep(offlineTime / 2)
		require.NoError(t, c.coordinators[0].checkReady())
	})
}

func TestOneOfTwoCoordinatorsEscalatesOnlyIfItHearsSites(t *testing.T) {
	runTopology(t, topology{regionCount: 1, sitesPerRegion: siteCount}, func(_ *testing.T, c *cluster) {
		c.coordinators[0].pause()
		for _, site := range c.sites {
			site.pause()
		}
		c.requireUnavailable(c.submit(rareProfile))
		// The links of a healed coordinator return one by one.
		for _, site := range c.sites[1:] {
			site.resume()
		}
		c.requireUnavailable(c.submit(rareProfile))
		time.Sleep(20 * time.Second)
		c.requireAnswer(c.submit(rareProfile), expectation{escalation, "complete", markMissing(evidence.ReasonOffline, 0), promptLatency})
	})
}

// storeCutDelays holds times after a query's start at which its entry loses the store.
var storeCutDelays = map[string]time.Duration{"before the roster is read": 0, "after it": 2 * storeRoundTrip}

func TestShortEvenSplitSavesNoEscalationOnTheSideWithoutTheStore(t *testing.T) {
	for name, storeCutDelay := range storeCutDelays {
		t.Run(name, func(t *testing.T) {
			runTopology(t, topology{regionCount: 2, sitesPerRegion: sitesPerRegion}, func(t *testing.T, c *cluster) {
				c.pauseSecondRegion()
				time.AfterFunc(storeCutDelay, c.store.pause)
				time.AfterFunc(2200*time.Millisecond, c.store.resume)
				c.requireUnavailable(c.submit(rareProfile))
				time.Sleep(20 * time.Second)
				require.NoError(t, c.submit(rareProfile).err)
			})
		})
	}
}

func (c *cluster) pauseSecondRegion() {
	for _, coordinator := range c.coordinators[2:] {
		coordinator.pause()
	}
	for _, site := range c.sites[sitesPerRegion:] {
		site.pause()
	}
}

func TestOutageOfOneOfTwoRegionsFailsNoQueryInTheOther(t *testing.T) {
	runTopology(t, topology{regionCount: 2, sitesPerRegion: sitesPerRegion}, func(t *testing.T, c *cluster) {
		c.pauseSecondRegion()
		if counts := c.countResults(c.sendLoad(rareProfile, 20, 10*time.Second, 0, 1)); len(counts) != 1 || counts[escalation] == 0 {
			t.Errorf("results are %v, expected only escalations", counts)
		}
	})
}

func TestCoordinatorsThatAreCutOffTogetherSaveNoEscalation(t *testing.T) {
	for name, storeCutDelay := range storeCutDelays {
		t.Run(name, func(t *testing.T) {
			runTopology(t, topology{regionCount: 1, sitesPerRegion: siteCount}, func(_ *testing.T, c *cluster) {
				for _, site := range c.sites {
					site.pause()
				}
				time.AfterFunc(storeCutDelay, c.store.pause)
				// The store's connections return before the sites' streams.
				time.AfterFunc(1500*time.Millisecond, c.store.resume)
				c.requireUnavailable(c.submit(rareProfile))
			})
		})
	}
}

func TestCoordinatorWithoutPeersAndSitesRefusesAtOnce(t *testing.T) {
	runTopology(t, topology{regionCount: 1, sitesPerRegion: siteCount}, func(t *testing.T, c *cluster) {
		c.coordinators[0].kill()
		time.Sleep(offlineTime)
		require.NoError(t, c.coordinators[1].checkReady())
		for _, site := range c.sites {
			site.kill()
		}
		time.Sleep(offlineTime)
		require.ErrorContains(t, c.coordinators[1].checkReady(), "connected to 1 of 2 coordinators")
		refused := c.submit(rareProfile)
		if c.requireUnavailable(refused); refused.latency >= promptLatency {
			t.Errorf("refused after %v, expected under %v", refused.latency, promptLatency)
		}
	})
}

func TestIdleOrRestartedCoordinatorWithFewSitesSavesNoEscalation(t *testing.T) {
	for name, isRestarted := range map[string]bool{"idle": false, "restarted": true} {
		t.Run(name, func(t *testing.T) {
			runTopology(t, topology{regionCount: 1, sitesPerRegion: siteCount}, func(t *testing.T, c *cluster) {
				c.coordinators[0].kill()
				for _, site := range c.sites[1:] {
					site.kill()
				}
				if isRestarted {
					c.coordinators[1].kill()
					c.coordinators[1].start()
				}
				time.Sleep(20 * time.Second)
				require.ErrorContains(t, c.coordinators[1].checkReady(), "connected to 1 of 2 coordinators")
				c.requireUnavailable(c.submit(rareProfile))
				for _, site := range slices.Concat(c.sites[1:rareHolder], c.sites[rareHolder+1:]) {
					site.start()
				}
				time.Sleep(time.Second)
				c.requireUnavailable(c.submit(rareProfile))
				time.Sleep(20 * time.Second)
				require.NoError(t, c.submit(rareProfile).err)
			})
		})
	}
}

func TestOutageOfALargeRegionEscalatesUnderSteadyQueries(t *testing.T) {
	runTopology(t, topology{regionCount: 2, sitesPerRegion: sitesPerRegion}, func(t *testing.T, c *cluster) {
		for index := range 3 * sitesPerRegion {
			added := c.newSite(1, sitesPerRegion+index)
			c.sites = append(c.sites, added)
			added.start()
		}
		time.Sleep(offlineTime)
		for _, coordinator := range c.coordinators[2:] {
			coordinator.kill()
		}
		for _, site := range c.sites[sitesPerRegion:] {
			site.kill()
		}
		for range 8 {
			c.submit(rareProfile)
			time.Sleep(time.Second)
		}
		require.NoError(t, c.submit(rareProfile).err)
	})
}

func TestPendingCoordinatorsAreNoPartition(t *testing.T) {
	runCluster(t, func(t *testing.T, c *cluster) {
		peers := listPeers(&c.network, mapHeldRegions(&c.network))
		for index := range 10 {
			peers = append(peers, entry.Peer{Peer: transport.Peer{Name: fmt.Sprint("added-", index)}, Region: "r0", IsPending: true})
		}
		c.coordinators[1].entry.SetPeers(peers, len(c.coordinators))
		require.NoError(t, c.coordinators[1].checkReady())
		c.sites[rareHolder].kill()
		c.requireAnswer(c.submit(rareProfile), expectation{escalation, "deadline", markMissing(evidence.ReasonLate, rareHolder), queryTimeout})
	})
}

func TestShortenedPartOfAConsultationSavesNoEscalation(t *testing.T) {
	runCluster(t, func(_ *testing.T, c *cluster) {
		c.sites[rareHolder].pause()
		part := c.newQuery(rareProfile)
		part.Timeout, part.MinGatherTime = 1800*time.Millisecond, 1500*time.Millisecond
		c.requireUnavailable(<-c.startQuery(1, part))
	})
}

func TestSitesThatAreStillAttachingCauseNoEscalation(t *testing.T) {
	runCluster(t, func(_ *testing.T, c *cluster) {
		attaching := c.sites[rareHolder : rareHolder+3]
		for _, site := range attaching {
			site.kill()
		}
		for _, coordinator := range c.coordinators {
			coordinator.kill()
			coordinator.start()
		}
		// Each attach prolongs the recovery beyond the 3 s after which a site would be offline.
		time.AfterFunc(2*time.Second, attaching[2].start)
		time.AfterFunc(4*time.Second, attaching[1].start)
		time.Sleep(offlineTime)
		c.requireUnavailable(c.submit(rareProfile))
		time.Sleep(offlineTime)
		c.requireAnswer(c.submit(rareProfile), expectation{escalation, "complete", markMissing(evidence.ReasonOffline, rareHolder), promptLatency})
	})
}

func TestBrokenPathToARegionSavesNoEscalation(t *testing.T) {
	runTopology(t, topology{regionCount: 4, sitesPerRegion: 3}, func(t *testing.T, c *cluster) {
		// The sites of r2 have streams to r2 and r3 only, and r0-c1 reaches no relay of the first.
		c.coordinators[1].restartWithCutLinks("r2-c0", "r2-c1", "r3-c0")
		for range 2 {
			time.Sleep(2 * offlineTime)
			c.requireUnavailable(c.submit(rareProfile))
			c.requireFullAnswer(<-c.startQuery(0, c.newQuery(rareProfile)), promptLatency)
		}
		c.coordinators[4].kill()
		c.coordinators[5].kill()
		c.sites[6].kill()
		time.Sleep(2 * offlineTime)
		require.NoError(t, c.submit(rareProfile).err)
	})
}
