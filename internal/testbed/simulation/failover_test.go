package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tolvera.example/oncopool/internal/method/answer"
	"tolvera.example/oncopool/internal/platform/config"
	"tolvera.example/oncopool/internal/platform/transport"
	"tolvera.example/oncopool/internal/testbed/require"
)

// hedgeDelay is the time after which the Go client hedges a query that waits for a site.
const hedgeDelay = 700 * time.Millisecond

func findOutageKind(name string) outageKind {
	return outageKinds[slices.IndexFunc(outageKinds, func(kind outageKind) bool { return kind.name == name })]
}

// A site of region 0 is paused or restarts for under 1 s. Meanwhile the path to the entry's region fails, which is also
// the site's backup region. The site counts as healthy, so the checker rejects an escalation.
func TestBriefSiteFaultBehindACutPathSavesNoEscalation(t *testing.T) {
	const siteFaultDuration = 900 * time.Millisecond
	for _, kindName := range []string{"pause", "kill"} {
		t.Run(kindName, func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(8) {
				cutDelay := 200*time.Millisecond + time.Duration(seed)*100*time.Millisecond
				c := newCluster(seed, 5, datasetCount, nil)
				kind, site, entry := findOutageKind(kindName), c.hospitals[0].node.host, c.findCoordinator("r001-c0")
				var first, retry *response
				violation := c.runScenario(func(driver *task) {
					c.sendLoad(driver, *outageRate, 4*time.Second)
					c.waitForResults(driver)
					kind.fail(site)
					c.schedule(cutDelay, func() { c.setPathCut(0, 1, true) })
					c.schedule(siteFaultDuration, func() { kind.repair(site) })
					q := c.newQuery(rareIndex)
					first = c.submitQuery(entry, q)
					c.waitForResults(driver)
					driver.sleep(time.Second)
					retry = c.submitQuery(c.findCoordinator("r003-c0"), q)
					c.waitForResults(driver)
				})
				if violation != nil || retry.err != nil || retry.record.Decision.Status != answer.StatusSuggestion {
					t.Errorf("cut after %v: the violation is %v and the result %v, expected a suggestion for the retry", cutDelay, violation, first)
				}
			}
		})
	}
}

// A region fails in steps, and the last of its nodes is the coordinator at which a query waits for one of its sites.
// The client's hedge has only the rest of the timeout to find that both have failed.
func TestHedgeIsAnsweredWheneverTheLastCoordinatorOfARegionFails(t *testing.T) {
	// Up to 1.7 s the witnesses must find the coordinator down. Afterwards it has observed the site for 1 s of the hedge.
	failureMillis := []int{300, 900, 1300, 1450, 1550, 1605, 1650, 1700, 1750, 1850, 2000}
	for _, kindName := range []string{"pause", "kill"} {
		t.Run(kindName, func(t *testing.T) {
			t.Parallel()
			for index, millis := range failureMillis {
				first, hedge := runHedgedCall(t, *firstSeed+uint64(index), findOutageKind(kindName), time.Duration(millis)*time.Millisecond)
				isAnswered := func(result *response) bool { return result.err == nil && result.endedAt-first.sentAt <= queryTimeout }
				if !isAnswered(first) && !isAnswered(hedge) {
					t.Errorf("the coordinator failed after %d ms, and the hedge ended after %v: %v", millis, hedge.endedAt-first.sentAt, hedge)
				}
			}
		})
	}
}

func runHedgedCall(t *testing.T, seed uint64, kind outageKind, failureDelay time.Duration) (first, hedge *response) {
	c := newCluster(seed, 5, datasetCount, nil)
	last, others := c.findCoordinator("r000-c0"), c.listRegionHosts(0)
	require.NoError(t, c.runScenario(func(driver *task) {
		driver.sleep(4*time.Second + c.drawDuration(livenessPollInterval))
		for _, h := range others {
			h.hadFault = true
			if h != last.host && h != c.hospitals[0].node.host {
				kind.fail(h)
			}
		}
		driver.sleep(2 * time.Second)
		kind.fail(c.hospitals[0].node.host)
		q := c.newQuery(rareIndex)
		first = c.submitQuery(last, q)
		c.schedule(failureDelay, func() { kind.fail(last.host) })
		driver.sleep(hedgeDelay)
		q.Timeout = (queryTimeout - hedgeDelay) * 29 / 30 // The API keeps the rest for the response.
		hedge = c.submitQuery(c.findCoordinator("r002-c0"), q)
		driver.sleep(queryTimeout)
	}))
	return first, hedge
}

// requireNoFailure reports the failed queries, with their send times from startedAt on.
func requireNoFailure(t *testing.T, responses []*response, startedAt time.Duration) {
	t.Helper()
	failures := slices.DeleteFunc(slices.Clone(responses), func(result *response) bool { return result.err == nil })
	if len(failures) > 0 {
		first, last := failures[0], failures[len(failures)-1]
		t.Errorf("%d of %d queries failed, from %v to %v: %v", len(failures), len(responses), first.sentAt-startedAt, last.sentAt-startedAt, first)
	}
}

// The second coordinator of a region responds slowly for a while, as after a restart. On one path it then gets no
// request that would lower the entries' estimates of its latency, until its region is cut off.
func TestOutdatedLatencyOfACutOffRelayFailsNoQuery(t *testing.T) {
	t.Parallel()
	c := newCluster(*firstSeed, outageRegionCount, outageSiteCount, nil)
	c.tuning.SecondPathRate = new(0.0)
	slow, region := c.findCoordinator("r001-c1"), c.listRegionHosts(failedRegionIndex)
	avoided := []*coordinatorNode{c.findCoordinator("r001-c0"), slow}
	require.NoError(t, c.runScenario(func(driver *task) {
		slow.hadFault, slow.extraDelay = true, 1100*time.Millisecond
		slow.killProcess()
		slow.startProcess()
		avoided[0].hadFault = true
		avoided[0].killProcess()
		c.sendLoad(driver, *outageRate, 12*time.Second, avoided...)
		slow.extraDelay = 0
		c.sendLoad(driver, *outageRate, time.Second, avoided...)
		avoided[0].startProcess()
		c.sendLoad(driver, *outageRate, 6*time.Second, avoided...)
		for _, h := range region {
			h.hadFault, h.partitionID = true, 1
		}
		startedAt := c.now
		responses := c.sendLoad(driver, *outageRate, 5*time.Second, avoided...)
		c.waitForResults(driver)
		requireNoFailure(t, responses, startedAt)
	}))
}

func TestEntriesThatLoseOnlyTheStoreFailNoQuery(t *testing.T) {
	t.Parallel()
	c := newCluster(*firstSeed, outageRegionCount, outageSiteCount, nil)
	c.network.Entries = []string{"r000-c1", "r002-c1", "r004-c1"}
	failed := []*coordinatorNode{c.findCoordinator("r000-c1"), c.findCoordinator("r002-c1")}
	require.NoError(t, c.runScenario(func(driver *task) {
		c.sendLoad(driver, *outageRate, 4*time.Second)
		for _, node := range failed {
			node.hadFault, node.isCutOffFromStore = true, true
		}
		startedAt := c.now
		responses := c.sendLoad(driver, *outageRate, 5*time.Second, failed...)
		c.waitForResults(driver)
		requireNoFailure(t, responses, startedAt)
	}))
}

// The region returns while queries still await its sites, which take longer to start than its coordinators.
func TestBriefRegionOutageFailsNoQuery(t *testing.T) {
	for _, siteDelay := range []time.Duration{0, 700 * time.Millisecond, 2 * time.Second} {
		t.Run(fmt.Sprint("sites return ", siteDelay, " later"), func(t *testing.T) {
			t.Parallel()
			c := newCluster(*firstSeed, outageRegionCount, outageSiteCount, nil)
			avoided := []*coordinatorNode{c.findCoordinator("r001-c0"), c.findCoordinator("r001-c1")}
			require.NoError(t, c.runScenario(func(driver *task) {
				c.sendLoad(driver, *outageRate, 4*time.Second)
				for _, h := range c.listRegionHosts(failedRegionIndex) {
					h.hadFault = true
					h.killProcess()
					if h.Role == transport.RoleSite {
						c.schedule(2*time.Second+siteDelay, h.startProcess)
					} else {
						c.schedule(2*time.Second, h.startProcess)
					}
				}
				startedAt := c.now
				responses := c.sendLoad(driver, *outageRate, 7*time.Second, avoided...)
				c.waitForResults(driver)
				requireNoFailure(t, responses, startedAt)
			}))
		})
	}
}

// Region 4 has lost its paths to two store nodes, one of which is in the entry's region. It then loses a third for 1 s,
// in which it is down. Its sites are healthy, so the checker rejects a later escalation.
func TestBriefVerdictAfterALongCutPathMakesNoSiteOffline(t *testing.T) {
	t.Parallel()
	c := newCluster(*firstSeed, 5, datasetCount, nil)
	entry := c.findCoordinator("r000-c0")
	require.NoError(t, c.runScenario(func(driver *task) {
		driver.sleep(4 * time.Second)
		c.setPathCut(4, 0, true)
		c.setPathCut(4, 3, true)
		c.submitQuery(entry, c.newQuery(rareIndex)) // The backup region then finds the sites unresponsive.
		driver.sleep(4 * time.Second)
		c.setPathCut(4, 1, true)
		driver.sleep(time.Second)
		c.setPathCut(4, 1, false)
		driver.sleep(1500 * time.Millisecond)
		result := c.submitQuery(entry, c.newQuery(rareIndex))
		c.waitForResults(driver)
		if result.err == nil {
			t.Errorf("the answer is %v, expected a refusal", result)
		}
	}))
}

// The paused relay's last presence still lists the site's stream as working.
func TestSiteThatDiesBesideAPausedCoordinatorFailsNoQuery(t *testing.T) {
	for routeIndex := range coordinatorsPerRegion + 1 {
		for _, delay := range []time.Duration{-300 * time.Millisecond, 0, 300 * time.Millisecond, time.Second} {
			t.Run(fmt.Sprintf("route %d/%v", routeIndex, delay), func(t *testing.T) {
				t.Parallel()
				c := newCluster(*firstSeed, 3, datasetCount, nil)
				site, paused := c.hospitals[0].node, c.hospitals[0].routes[routeIndex]
				var responses []*response
				require.NoError(t, c.runScenario(func(driver *task) {
					driver.sleep(6 * time.Second)
					site.hadFault, paused.hadFault = true, true
					c.schedule(time.Second, func() { paused.setPaused(true) })
					c.schedule(time.Second+delay, site.killProcess)
					entries := slices.DeleteFunc(slices.Clone(c.coordinators), func(node *coordinatorNode) bool { return node == paused })
					for index := range 60 {
						responses = append(responses, c.submitQuery(entries[index%len(entries)], c.newQuery(rareIndex)))
						driver.sleep(70 * time.Millisecond)
					}
					c.waitForResults(driver)
				}))
				requireNoFailure(t, responses, responses[0].sentAt+time.Second)
			})
		}
	}
}

// Only the relay in the backup region has seen the site fall silent, and the restarted ones recover.
func TestSiteThatPausesWhileItsCoordinatorsRestartFailsNoQuery(t *testing.T) {
	for _, delay := range []time.Duration{-500 * time.Millisecond, 0, 500 * time.Millisecond} {
		t.Run(delay.String(), func(t *testing.T) {
			t.Parallel()
			c := newCluster(*firstSeed, 3, datasetCount, nil)
			site, restarted := c.hospitals[0].node, c.coordinators[:coordinatorsPerRegion]
			var responses []*response
			require.NoError(t, c.runScenario(func(driver *task) {
				c.sendLoad(driver, *outageRate, 6*time.Second)
				site.hadFault = true
				c.schedule(time.Second+delay, func() { site.setPaused(true) })
				for _, node := range restarted {
					node.hadFault = true
					c.schedule(time.Second, node.killProcess)
					c.schedule(1600*time.Millisecond, node.startProcess)
				}
				for index := range 80 {
					entry := c.coordinators[coordinatorsPerRegion+index%(len(c.coordinators)-coordinatorsPerRegion)]
					responses = append(responses, c.submitQuery(entry, c.newQuery(rareIndex)))
					driver.sleep(70 * time.Millisecond)
				}
				c.waitForResults(driver)
			}))
			requireNoFailure(t, responses, responses[0].sentAt+time.Second)
		})
	}
}

// There is one path, and the rounds stand for those of a large network and its queues. A relay's timeout is then half of the gather.
func TestPowerLossWithLongRoundsFailsNoQuery(t *testing.T) {
	for name, listHosts := range map[string]func(*hospital) []*host{
		"site":         func(h *hospital) []*host { return []*host{h.node.host} },
		"coordinators": func(h *hospital) []*host { return []*host{h.routes[0].host, h.routes[1].host} },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newCluster(*firstSeed, 3, datasetCount, nil)
			c.tuning = config.RelayTuning{SecondPathRate: new(0.0), MinRoundInterval: config.Duration(250 * time.Millisecond)}
			o, failed := &outage{cluster: c, kind: findOutageKind("power loss")}, c.coordinators[:coordinatorsPerRegion]
			var responses []*response
			require.NoError(t, c.runScenario(func(driver *task) {
				c.sendLoad(driver, *outageRate, 4*time.Second)
				responses = c.sendLoad(driver, peakRate/2, time.Second, failed...)
				o.scheduleSteps(listHosts(c.hospitals[0]), 0, time.Minute)
				responses = append(responses, c.sendLoad(driver, peakRate/2, 2*time.Second, failed...)...)
				driver.sleep(queryTimeout)
			}))
			requireNoFailure(t, responses, responses[0].sentAt+time.Second)
		})
	}
}
