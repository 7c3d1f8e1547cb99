package simulation

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"tolvera.example/oncopool/internal/testbed/require"
)

const tcpAndTLSHeaderBytes = 52 + 22

// streamFormats differ in the bytes that a site sends, which decide what a narrow uplink does.
// With one slot, most replies of a batch are whole.
var streamFormats = map[string]func(*cluster){
	"references": func(*cluster) {},
	"one slot":   func(c *cluster) { c.slotCount = 1 },
	"version 5": func(c *cluster) {
		for _, h := range c.hospitals {
			h.hasVersion5 = true
		}
	},
}

// In each of these tests the sites are healthy, so the checker rejects an escalation for them.

func TestSiteIsAskedOnItsOnlyWorkingStream(t *testing.T) {
	for workingIndex := range coordinatorsPerRegion + 1 {
		for _, directions := range []linkDirections{toSite, fromSite, toSite | fromSite} {
			t.Run(fmt.Sprintf("route %d/directions %d", workingIndex, directions), func(t *testing.T) {
				t.Parallel()
				c := newCluster(*firstSeed, 3, datasetCount, nil)
				c.tuning.SecondPathRate = new(0.0)
				var settled []*response
				require.NoError(t, c.runScenario(func(driver *task) {
					c.sendLoad(driver, *outageRate, 4*time.Second)
					c.cutSiteLinks(0, workingIndex, directions)
					c.cutSiteLinks(1, workingIndex, directions)
					c.sendLoad(driver, *outageRate, 3*time.Second)
					settled = c.sendLoad(driver, *outageRate, 4*time.Second)
					c.waitForResults(driver)
				}))
				requireNoFailure(t, settled, 0)
			})
		}
	}
}

// The uplink carries a share of what two paths use. One path fits in 60% of it, and not in 20%.
func TestBacklogOfANarrowUplinkSavesNoEscalation(t *testing.T) {
	for name, setFormat := range streamFormats {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runNarrowUplinks(t, func(c *cluster) {
				setFormat(c)
				// References alone need 600 bytes/s, a tenth of which could not carry one TCP header each second.
				if name == "references" {
					c.hospitals[0].node.headerBytes = tcpAndTLSHeaderBytes
				}
			})
		})
	}
}

func runNarrowUplinks(t *testing.T, setFormat func(*cluster)) {
	for _, test := range []struct {
		percent       int
		pauseDuration time.Duration
	}{{60, 1300 * time.Millisecond}, {60, 900 * time.Millisecond}, {20, 0}, {10, 0}} {
		t.Run(fmt.Sprint(test), func(t *testing.T) {
			t.Parallel()
			c := newCluster(*firstSeed, 3, datasetCount, nil)
			setFormat(c)
			site := c.hospitals[0].node
			var settled []*response
			require.NoError(t, c.runScenario(func(driver *task) {
				c.sendLoad(driver, peakRate, 2*time.Second)
				byteCount := site.byteCount
				c.sendLoad(driver, peakRate, time.Second)
				site.uplinkBytesPerSecond = (site.byteCount - byteCount) * test.percent / 100
				c.sendLoad(driver, peakRate, 2*time.Second)
				site.setPaused(true)
				c.sendLoad(driver, peakRate, test.pauseDuration)
				site.setPaused(false)
				c.sendLoad(driver, peakRate, 10*time.Second)
				settled = c.sendLoad(driver, peakRate, 3*time.Second)
				c.waitForResults(driver)
			}))
			t.Logf("%+v", summarizeLatency(settled))
			if test.percent > 50 {
				requireNoFailure(t, settled, 0)
			}
		})
	}
}

// The site's delay is its own, so a query that needs it escalates and does not fail.
func TestSiteWithAConstantDelayIsLate(t *testing.T) {
	t.Parallel()
	c := newCluster(*firstSeed, 3, datasetCount, nil)
	var settled []*response
	require.NoError(t, c.runScenario(func(driver *task) {
		c.sendLoad(driver, *outageRate, 4*time.Second)
		site := c.hospitals[0].node
		site.hadFault, site.extraDelay = true, 1250*time.Millisecond
		c.sendLoad(driver, *outageRate, 8*time.Second)
		settled = c.sendLoad(driver, *outageRate, 10*time.Second)
		c.waitForResults(driver)
	}))
	requireNoFailure(t, settled, 0)
}

// A request often takes longer than the previous one, although no queue delays it.
func TestSiteWithAVariableDelayIsLate(t *testing.T) {
	for _, rate := range []float64{2, *outageRate} {
		t.Run(fmt.Sprint(rate), func(t *testing.T) {
			t.Parallel()
			c := newCluster(*firstSeed, 3, datasetCount, nil)
			var settled []*response
			require.NoError(t, c.runScenario(func(driver *task) {
				c.sendLoad(driver, rate, 4*time.Second)
				site := c.hospitals[0].node
				site.hadFault = true
				for index := range 60 {
					site.extraDelay = time.Duration(1100+c.random.IntN(300)) * time.Millisecond
					if responses := c.sendLoad(driver, rate, 500*time.Millisecond); index >= 20 {
						settled = append(settled, responses...)
					}
				}
				c.waitForResults(driver)
			}))
			requireNoFailure(t, settled, 0)
		})
	}
}

// listDelayedResponses returns the results of 10 s in which each reply of a needed site takes between minDelay and 400 ms more.
func listDelayedResponses(t *testing.T, rate float64, minDelay time.Duration) (responses []*response) {
	c := newCluster(*firstSeed, 3, datasetCount, nil)
	require.NoError(t, c.runScenario(func(driver *task) {
		c.sendLoad(driver, rate, 4*time.Second)
		for range 100 {
			c.hospitals[0].node.extraDelay = (minDelay + c.drawDuration(400*time.Millisecond)) / 2
			responses = append(responses, c.sendLoad(driver, rate, 100*time.Millisecond)...)
		}
		c.waitForResults(driver)
	}))
	return responses
}

// Each reply can arrive before the deadline, unless the relay takes the delay for a queue and withholds the request.
func TestSiteWithAVariableDelayBelowTheDeadlineIsHeard(t *testing.T) {
	for _, rate := range []float64{2, *outageRate, peakRate} {
		t.Run(fmt.Sprint(rate), func(t *testing.T) {
			t.Parallel()
			requireNoFailure(t, listDelayedResponses(t, rate, 1200*time.Millisecond), 0)
		})
	}
}

// The path heals while the entry's last proof of the failure is still valid, and queries wait for the region.
func TestHealedPathSavesNoEscalationForAReturnedSite(t *testing.T) {
	for name, listHosts := range map[string]func(*cluster) []*host{
		"site":   func(c *cluster) []*host { return []*host{c.hospitals[0].node.host} },
		"region": func(c *cluster) []*host { return c.listRegionHosts(0) },
	} {
		for _, kind := range outageKinds {
			t.Run(name+"/"+kind.name, func(t *testing.T) {
				t.Parallel()
				c := newCluster(*firstSeed, datasetCount, datasetCount, nil)
				o := &outage{cluster: c, kind: kind}
				var results []*response
				require.NoError(t, c.runScenario(func(driver *task) {
					driver.sleep(4 * time.Second)
					o.scheduleSteps(listHosts(c), 0, 15*time.Second)
					c.sendLoad(driver, *outageRate/3, o.endsAt-500*time.Millisecond, c.coordinators[:coordinatorsPerRegion]...)
					c.setPathCut(0, 1, true)
					c.schedule(4*time.Second, func() { c.setPathCut(0, 1, false) })
					driver.sleep(3 * time.Second)
					for range 60 {
						results = append(results, c.submitQuery(c.findCoordinator("r001-c0"), c.newQuery(rareIndex)))
						driver.sleep(50 * time.Millisecond)
					}
					c.waitForResults(driver)
				}))
				require.NoError(t, results[len(results)-1].err)
				escalations := slices.DeleteFunc(results, func(result *response) bool { return result.err != nil || result.record.Decision.HasFigures() })
				require.Equal(t, len(escalations), 0)
			})
		}
	}
}

func TestSiteThatReturnsBehindAFailedPathIsNotOffline(t *testing.T) {
	t.Parallel()
	c := newCluster(*firstSeed, datasetCount, datasetCount, nil)
	site := c.hospitals[0].node
	var results []*response
	require.NoError(t, c.runScenario(func(driver *task) {
		driver.sleep(4 * time.Second)
		site.killProcess()
		driver.sleep(5 * time.Second)
		c.setPathCut(0, 1, true)
		site.startProcess()
		driver.sleep(time.Second)
		for range 20 {
			results = append(results, c.submitQuery(c.findCoordinator("r001-c0"), c.newQuery(rareIndex)))
			driver.sleep(300 * time.Millisecond)
		}
		c.waitForResults(driver)
	}))
	if slices.ContainsFunc(results, func(result *response) bool { return result.err == nil }) {
		t.Errorf("the results are %v, expected only errors", results)
	}
}

// listNeedlessEscalations returns the times after a region's return, in steps of 250 ms, at which an
// entry without a path to it saves an escalation, although another entry has figures.
func listNeedlessEscalations(t *testing.T, kind outageKind) (delays []time.Duration) {
	const interval = 250 * time.Millisecond
	c := newCluster(*firstSeed, datasetCount, datasetCount, nil)
	o := &outage{cluster: c, kind: kind}
	var cutResults, controlResults []*response
	require.NoError(t, c.runScenario(func(driver *task) {
		driver.sleep(4 * time.Second)
		o.scheduleSteps(c.listRegionHosts(0), 0, 8*time.Second)
		c.sendLoad(driver, *outageRate, o.endsAt-interval, o.listAffectedCoordinators()...)
		c.setPathCut(0, 1, true)
		driver.sleep(interval)
		for range 24 {
			cutResults = append(cutResults, c.submitQuery(c.findCoordinator("r001-c0"), c.newQuery(rareIndex)))
			controlResults = append(controlResults, c.submitQuery(c.findCoordinator("r002-c0"), c.newQuery(rareIndex)))
			driver.sleep(interval)
		}
		c.waitForResults(driver)
	}))
	hasFigures := func(result *response) bool { return result.err == nil && result.record.Decision.HasFigures() }
	require.Equal(t, hasFigures(controlResults[len(controlResults)-1]), true)
	for index, result := range cutResults {
		if result.err == nil && !hasFigures(result) && hasFigures(controlResults[index]) {
			delays = append(delays, time.Duration(index)*interval)
		}
	}
	return delays
}

func TestRegionThatReturnsBehindAFailedPathIsNotOffline(t *testing.T) {
	t.Parallel()
	for _, kind := range outageKinds {
		if delays := listNeedlessEscalations(t, kind); len(delays) > 2 || len(delays) > 0 && slices.Max(delays) >= 2*time.Second {
			t.Errorf("%s: escalations were saved %v after the return, expected at most 2, and none from 2s on", kind.name, delays)
		}
	}
}

func TestEntriesWithoutTheStoreAreReplaced(t *testing.T) {
	t.Parallel()
	c := newCluster(*firstSeed, 5, datasetCount, nil)
	c.network.Entries = []string{"r000-c1", "r002-c1"}
	var settled []*response
	require.NoError(t, c.runScenario(func(driver *task) {
		c.sendLoad(driver, *outageRate, 4*time.Second)
		var entries []*coordinatorNode
		for _, name := range c.network.Entries {
			node := c.findCoordinator(name)
			node.hadFault, node.isCutOffFromStore, entries = true, true, append(entries, node)
		}
		c.sendLoad(driver, *outageRate, 8*time.Second, entries...)
		settled = c.sendLoad(driver, *outageRate, 4*time.Second, entries...)
		c.waitForResults(driver)
	}))
	requireNoFailure(t, settled, 0)
}

func TestBlockedSyncOfASiteSavesNoEscalation(t *testing.T) {
	t.Parallel()
	c := newCluster(*firstSeed, 3, datasetCount, nil)
	var first, retry *response
	require.NoError(t, c.runScenario(func(driver *task) {
		driver.sleep(4 * time.Second)
		c.hospitals[0].node.extraSyncTime = 4 * time.Second
		q := c.newQuery(rareIndex)
		first = c.submitQuery(c.coordinators[0], q)
		driver.sleep(5 * time.Second)
		retry = c.submitQuery(c.coordinators[0], q)
		c.waitForResults(driver)
	}))
	if first.err == nil || retry.err != nil || !retry.record.Decision.HasFigures() {
		t.Errorf("the query gave %v and its retry %v, expected an error and figures", first, retry)
	}
}

// listEscalatingSeeds returns those of seeds whose link schedule saves an escalation for lack of a healthy site.
func listEscalatingSeeds(t *testing.T, seeds ...uint64) []uint64 {
	return slices.DeleteFunc(seeds, func(seed uint64) bool {
		hasEscalation := false
		// The seeds were found with version 5, so only that format repeats their scenarios.
		for _, name := range []string{"version 5", "references"} {
			s := newLinkSchedule(seed, nil)
			streamFormats[name](s.cluster)
			violation := s.run(seed).Violation
			if violation != nil && !strings.Contains(violation.Error(), "escalates only for lack of healthy sites") {
				t.Fatalf("%s: %v", name, violation)
			}
			hasEscalation = hasEscalation || violation != nil
		}
		return !hasEscalation
	})
}

// In these schedules a relay reports the backlog of a narrow uplink during a query, and no longer at its deadline.
func TestBacklogThatEndsBeforeTheDeadlineSavesNoEscalation(t *testing.T) {
	t.Parallel()
	require.Equal(t, len(listEscalatingSeeds(t, 9069, 9106)), 0)
}

// In these schedules an uplink of 2,000 bytes/s delivers only the replies to one round, or only replies that have waited for the disk, during a query.
func TestBacklogWithFewAcknowledgementsSavesNoEscalation(t *testing.T) {
	t.Parallel()
	require.Equal(t, len(listEscalatingSeeds(t, 9029, 9238)), 0)
}

// In one schedule a site in a backlog falls silent during a query. In the other, the final status of a site's only working stream is delayed.
func TestLateReportsSaveNoEscalation(t *testing.T) {
	t.Parallel()
	require.Equal(t, len(listEscalatingSeeds(t, 21019, 20463)), 0)
}

// The report of the backlog outlasts the site by 1 s. It must not fail the queries during which the site was never heard.
func TestSiteThatFailsWithABacklogIsLate(t *testing.T) {
	t.Parallel()
	c := newCluster(*firstSeed, 3, datasetCount, nil)
	c.tuning.SecondPathRate = new(0.0)
	site := c.hospitals[0].node
	var responses []*response
	require.NoError(t, c.runScenario(func(driver *task) {
		c.sendLoad(driver, peakRate, 2*time.Second)
		byteCount := site.byteCount
		c.sendLoad(driver, peakRate, time.Second)
		site.hadFault, site.uplinkBytesPerSecond = true, (site.byteCount-byteCount)*9/10
		c.sendLoad(driver, peakRate, 4*time.Second)
		site.cutPower()
		// The last replies leave the uplink and reach the relay, which reports at its next poll.
		c.sendLoad(driver, peakRate, max(site.uplinkIdleAt-c.now, 0)+2*site.getDelay(c.hospitals[0].routes[0].host)+livenessPollInterval)
		responses = c.sendLoad(driver, peakRate, time.Second)
		c.waitForResults(driver)
	}))
	requireNoFailure(t, responses, responses[0].sentAt)
}
