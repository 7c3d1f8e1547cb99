package simulation

import (
	"flag"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"tolvera.example/oncopool/internal/testbed/require"
)

var outageRate = flag.Float64("outage-rate", 30, "queries a second in TestOutageFailsNoQuery")

const (
	// The failed region has a store node, and its neighbours have the others.
	outageRegionCount, outageSiteCount, failedRegionIndex = 6, 24, 1
	// settleTime after a failure, the 99th percentile is within maxOutageLatency again.
	settleTime, maxOutageLatency = 4 * time.Second, 300 * time.Millisecond
	// A save that meets the restart of a store node needs two further round trips of up to 80 ms, for each of two nodes.
	maxRepeatedSaveLatency, maxRepeatedSavePercent = 520 * time.Millisecond, 3
)

// outage is a failure at time 0 and the return from it.
type outage struct {
	*cluster
	kind outageKind
	// failedAt is the time of the last step of the failure, and endsAt that of the return.
	failedAt, endsAt time.Duration
	affectedHosts    []*host
}

// scheduleSteps fails hosts, and repairs them after duration, with interval between two hosts.
func (o *outage) scheduleSteps(hosts []*host, interval, duration time.Duration) {
	o.affectedHosts, o.failedAt = append(o.affectedHosts, hosts...), time.Duration(len(hosts)-1)*interval
	o.endsAt = 2*o.failedAt + duration
	for index, h := range hosts {
		h.hadFault = true
		o.schedule(time.Duration(index)*interval, func() { o.kind.fail(h) })
		o.schedule(o.failedAt+duration+time.Duration(index)*interval, func() { o.kind.repair(h) })
	}
}

func (o *outage) listAffectedCoordinators() []*coordinatorNode {
	return slices.DeleteFunc(slices.Clone(o.coordinators), func(node *coordinatorNode) bool { return !slices.Contains(o.affectedHosts, node.host) })
}

var outageScenarios = map[string]func(*outage){
	"region":      func(o *outage) { o.scheduleSteps(o.listRegionHosts(failedRegionIndex), 0, 7*time.Second) },
	"long outage": func(o *outage) { o.scheduleSteps(o.listRegionHosts(failedRegionIndex), 0, 16*time.Second) },
	"coordinators first": func(o *outage) {
		o.scheduleSteps(o.listRegionHosts(failedRegionIndex), 700*time.Millisecond, 6*time.Second)
	},
	"sites first": func(o *outage) {
		hosts := o.listRegionHosts(failedRegionIndex)
		slices.Reverse(hosts)
		o.scheduleSteps(hosts, 700*time.Millisecond, 6*time.Second)
	},
	"stalling backup": func(o *outage) {
		o.scheduleSteps(o.listRegionHosts(failedRegionIndex), 0, 10*time.Second)
		stalling := o.coordinators[(failedRegionIndex+1)*coordinatorsPerRegion].host
		o.affectedHosts = append(o.affectedHosts, stalling)
		for resumesAt := 2 * time.Second; resumesAt <= settleTime; resumesAt += 2 * time.Second {
			o.schedule(resumesAt-300*time.Millisecond, func() { stalling.setPaused(true) })
			o.schedule(resumesAt, func() { stalling.setPaused(false) })
		}
	},
	"region and backup": func(o *outage) {
		o.scheduleSteps(o.listRegionHosts(failedRegionIndex, failedRegionIndex+1), 0, 7*time.Second)
	},
	"third of the sites": func(o *outage) {
		var hosts []*host
		for _, h := range o.hospitals[:len(o.hospitals)/3] {
			hosts = append(hosts, h.node.host)
		}
		o.scheduleSteps(hosts, 0, 7*time.Second)
	},
}

// tierSuffix marks a scenario with an entry tier, in which each failed region has an entry.
const tierSuffix = " with a tier"

func init() {
	for _, name := range []string{"region", "coordinators first", "region and backup"} {
		outageScenarios[name+tierSuffix] = outageScenarios[name]
	}
}

// runOutage requires that no query fails. It returns those that were sent from settleTime on, and those of
// them whose save was in flight when a store node restarted.
func runOutage(t *testing.T, seed uint64, scenarioName string, kind outageKind) (settled, repeated []*response) {
	c := newCluster(seed, max(*regionCount, outageRegionCount), max(*siteCount, outageSiteCount), nil)
	if strings.HasSuffix(scenarioName, tierSuffix) {
		c.network.MaxDirectCoordinators = 1
	}
	o := &outage{cluster: c, kind: kind}
	var responses []*response
	var startedAt time.Duration
	require.NoError(t, c.runScenario(func(driver *task) {
		c.sendLoad(driver, *outageRate, 4*time.Second)
		startedAt = c.now
		outageScenarios[scenarioName](o)
		responses = c.sendLoad(driver, *outageRate, o.endsAt+7*time.Second, o.listAffectedCoordinators()...)
		c.waitForResults(driver)
	}))
	checkOutageResponses(t, responses, startedAt)
	settled = slices.DeleteFunc(responses, func(result *response) bool { return result.sentAt < startedAt+o.failedAt+settleTime })
	return settled, slices.DeleteFunc(slices.Clone(settled), func(result *response) bool {
		return !slices.Contains(c.repeatedSaveKeys, answerKeyPrefix+result.queryID)
	})
}

// The case that TestKnownIssueRestartedStoreNodesDelaySaves runs. Only its 99th percentile omits the repeated saves.
const knownIssueScenario, knownIssueKind = "region and backup" + tierSuffix, "kill"

func TestOutageFailsNoQuery(t *testing.T) {
	for name := range outageScenarios {
		for _, kind := range outageKinds {
			t.Run(name+"/"+kind.name, func(t *testing.T) {
				t.Parallel()
				settled, repeated := runOutage(t, *firstSeed, name, kind)
				for _, result := range repeated {
					if latency := result.endedAt - result.sentAt; latency > maxRepeatedSaveLatency {
						t.Errorf("%s repeated its save and took %v, expected at most %v", result.queryID, latency, maxRepeatedSaveLatency)
					}
				}
				if 100*len(repeated) > maxRepeatedSavePercent*len(settled) {
					t.Errorf("%d of %d queries repeated their save, expected at most %d%%", len(repeated), len(settled), maxRepeatedSavePercent)
				}
				if name == knownIssueScenario && kind.name == knownIssueKind {
					settled = slices.DeleteFunc(settled, func(result *response) bool { return slices.Contains(repeated, result) })
				}
				require.NoError(t, checkOutageLatency(t, settled))
			})
		}
	}
}

// The saves in flight take further round trips for each store node that returns. With two, that misses the limit for about half of the seeds.
func TestKnownIssueRestartedStoreNodesDelaySaves(t *testing.T) {
	t.Parallel()
	var err error
	for seed := *firstSeed; err == nil && seed < *firstSeed+12; seed++ {
		settled, _ := runOutage(t, seed, knownIssueScenario, findOutageKind(knownIssueKind))
		err = checkOutageLatency(t, settled)
	}
	require.KnownIssue(t, err != nil, false, true)
}

func checkOutageResponses(t *testing.T, responses []*response, startedAt time.Duration) {
	t.Helper()
	requireNoFailure(t, responses, startedAt)
	if !slices.ContainsFunc(responses, func(result *response) bool { return strings.Contains(result.String(), "offline") }) {
		t.Error("no answer names an offline site")
	}
	if last := responses[len(responses)-1].String(); strings.Contains(last, "offline") {
		t.Errorf("the last answer is %s, expected no offline site", last)
	}
}

func checkOutageLatency(t *testing.T, responses []*response) error {
	t.Helper()
	var slowTimes []string
	for _, result := range responses {
		if latency := result.endedAt - result.sentAt; latency > maxOutageLatency {
			slowTimes = append(slowTimes, fmt.Sprintf("%.1fs:%d", result.sentAt.Seconds(), latency.Milliseconds()))
		}
	}
	summary := summarizeLatency(responses)
	t.Logf("median %v, p99 %v of %d", summary.median, summary.p99, summary.count)
	if summary.p99 > maxOutageLatency {
		return fmt.Errorf("expected a p99 of at most %v; send times and milliseconds of the slow queries: %v", maxOutageLatency, slowTimes)
	}
	return nil
}

// Only one entry has queries during the first 5.5 s of a silent outage. The others learn of it from the backup region.
func TestIdleEntriesDetectAnOutage(t *testing.T) {
	t.Parallel()
	c := newCluster(*firstSeed, outageRegionCount, outageSiteCount, nil)
	o := &outage{cluster: c, kind: findOutageKind("power loss")}
	var responses []*response
	require.NoError(t, c.runScenario(func(driver *task) {
		c.sendLoad(driver, *outageRate, 4*time.Second)
		o.scheduleSteps(c.listRegionHosts(failedRegionIndex), 0, 10*time.Second)
		c.sendLoad(driver, *outageRate, 5500*time.Millisecond, c.coordinators[1:]...)
		responses = c.sendLoad(driver, *outageRate, time.Second, o.listAffectedCoordinators()...)
		c.waitForResults(driver)
	}))
	require.NoError(t, checkOutageLatency(t, responses))
}

// The sites of a paused region are silent at its backup region. They do not make a site that pauses elsewhere part of an outage.
func TestSiteThatPausesBesideAnOutageIsAwaited(t *testing.T) {
	t.Parallel()
	c := newCluster(*firstSeed, outageRegionCount, outageSiteCount, nil)
	o := &outage{cluster: c, kind: findOutageKind("pause")}
	var result *response
	require.NoError(t, c.runScenario(func(driver *task) {
		c.sendLoad(driver, *outageRate, 4*time.Second)
		o.scheduleSteps(c.listRegionHosts(failedRegionIndex), 0, 10*time.Second)
		o.scheduleSteps([]*host{c.hospitals[0].node.host}, 0, 7*time.Second)
		c.sendLoad(driver, *outageRate, 6*time.Second, o.listAffectedCoordinators()...)
		result = c.submitQuery(c.findCoordinator("r003-c0"), c.newQuery(rareIndex))
		driver.sleep(queryTimeout)
	}))
	if result.err != nil || !result.record.Decision.HasFigures() {
		t.Errorf("the result is %s, expected figures", result)
	}
}

// Each coordinator resumes with a presence in which the paused sites work, and needs over 1 s to find that they do not.
func TestCoordinatorsThatResumeInTurnLeaveTheirPausedSitesOffline(t *testing.T) {
	t.Parallel()
	c := newCluster(*firstSeed, outageRegionCount, outageSiteCount, nil)
	o := &outage{cluster: c, kind: findOutageKind("pause")}
	var responses []*response
	require.NoError(t, c.runScenario(func(driver *task) {
		c.sendLoad(driver, *outageRate, 4*time.Second)
		o.scheduleSteps(c.listRegionHosts(failedRegionIndex), 0, time.Minute)
		c.sendLoad(driver, *outageRate, 6*time.Second, o.listAffectedCoordinators()...)
		for index, node := range o.listAffectedCoordinators() {
			c.schedule(time.Duration(index)*time.Second, func() { node.setPaused(false) })
		}
		responses = c.sendLoad(driver, *outageRate, 4*time.Second, o.listAffectedCoordinators()...)
		driver.sleep(queryTimeout)
	}))
	require.NoError(t, checkOutageLatency(t, responses))
}

// An entry recovers from a silent store for 5 s, but not a site that has replied since.
func TestSitesThatFailAfterAStoreOutageFailNoQuery(t *testing.T) {
	t.Parallel()
	c := newCluster(*firstSeed, outageRegionCount, outageSiteCount, nil)
	var responses []*response
	require.NoError(t, c.runScenario(func(driver *task) {
		c.sendLoad(driver, *outageRate, 4*time.Second)
		for _, isPaused := range []bool{true, false} {
			for _, node := range c.stores {
				node.hadFault = true
				node.setPaused(isPaused)
			}
			if isPaused {
				c.sendLoad(driver, *outageRate, 5*time.Second)
			}
		}
		c.sendLoad(driver, *outageRate, time.Second)
		for _, h := range c.hospitals[:len(c.hospitals)/3] {
			h.node.hadFault = true
			h.node.killProcess()
		}
		responses = c.sendLoad(driver, *outageRate, 4*time.Second)
		c.waitForResults(driver)
	}))
	if summary := summarizeLatency(responses); summary.failureCount > 0 {
		t.Errorf("%d of %d queries failed", summary.failureCount, summary.count)
	}
}

// Only the regions of three store nodes keep a path to the region of a needed site. The checker rejects an escalation.
func TestRegionThatFewOfManyCoordinatorsReachCausesNoEscalation(t *testing.T) {
	t.Parallel()
	const largeRegionCount, cutRegionIndex, rareProfileIndex = 36, 4, 10
	c := newCluster(*firstSeed, largeRegionCount, datasetCount, nil)
	var results []*response
	require.NoError(t, c.runScenario(func(driver *task) {
		driver.sleep(4 * time.Second)
		for otherIndex := storeNodeCount/2 + 1; otherIndex < largeRegionCount; otherIndex++ {
			c.setPathCut(cutRegionIndex, otherIndex, otherIndex != cutRegionIndex)
		}
		for range 5 {
			for _, regionIndex := range []int{cutRegionIndex + 1, largeRegionCount - 1} {
				results = append(results, c.submitQuery(c.coordinators[regionIndex*coordinatorsPerRegion], c.newQuery(rareProfileIndex)))
			}
			driver.sleep(4 * time.Second)
		}
		c.waitForResults(driver)
	}))
	if summary := summarizeLatency(results); summary.failureCount == 0 {
		t.Error("no query was refused, so every entry reached the region")
	}
}

// The region of a needed site keeps its own store node and the path to one other, which the entry reaches too. The checker rejects an escalation.
func TestRegionThatOneStoreNodeHearsCausesNoEscalation(t *testing.T) {
	t.Parallel()
	c := newCluster(*firstSeed, storeNodeCount, datasetCount, nil)
	var results []*response
	require.NoError(t, c.runScenario(func(driver *task) {
		driver.sleep(4 * time.Second)
		for otherIndex := 1; otherIndex < storeNodeCount-1; otherIndex++ {
			c.setPathCut(0, otherIndex, true)
		}
		for range 30 {
			results = append(results, c.submitQuery(c.findCoordinator("r002-c0"), c.newQuery(rareIndex)))
			driver.sleep(500 * time.Millisecond)
		}
		c.waitForResults(driver)
	}))
	require.Equal(t, summarizeLatency(results).failureCount, len(results))
}
