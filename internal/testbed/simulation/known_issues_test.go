package simulation

import (
	"slices"
	"strings"
	"testing"
	"time"

	"tolvera.example/oncopool/internal/testbed/require"
)

// No host has a fault other than load, so the checker rejects the escalation.
func TestFaultModelStarvedRegionCountsAsDown(t *testing.T) {
	t.Parallel()
	c := newCluster(*firstSeed, outageRegionCount, outageSiteCount, nil)
	violation := c.runScenario(func(driver *task) {
		c.sendLoad(driver, *outageRate, 4*time.Second)
		for _, h := range c.listRegionHosts(0) {
			h.slowdown = 1_000_000
		}
		c.submitQuery(c.findCoordinator("r003-c0"), c.newQuery(rareIndex))
		driver.sleep(queryTimeout)
	})
	require.ErrorContains(t, violation, "escalates only for lack of healthy sites")
}

// The entry learns of the return only from the witnesses' reports to its next poll.
func TestKnownIssueResumedRegionBehindAFailedPathIsOffline(t *testing.T) {
	t.Parallel()
	require.KnownIssue(t, len(listNeedlessEscalations(t, findOutageKind("partition"))) > 0, false, true)
}

// The standby stream of a needed site goes to the third coordinator, so the healthy site has no route until it dials another.
func TestKnownIssueSitesWithoutARouteFailQueries(t *testing.T) {
	t.Parallel()
	c := newCluster(*firstSeed, outageRegionCount, outageSiteCount, nil)
	var result *response
	require.NoError(t, c.runScenario(func(driver *task) {
		c.sendLoad(driver, *outageRate, 4*time.Second)
		for _, node := range c.hospitals[0].routes {
			node.hadFault, node.partitionID = true, 1
		}
		result = c.submitQuery(c.findCoordinator("r003-c0"), c.newQuery(rareIndex))
		c.waitForResults(driver)
	}))
	require.KnownIssue(t, result.err != nil, false, true)
}

// The same three coordinators are paused, and the fourth one that could relay has no stream of the healthy site.
func TestKnownIssueSitesWithoutARouteAreSavedAsOffline(t *testing.T) {
	t.Parallel()
	c := newCluster(*firstSeed, outageRegionCount, outageSiteCount, nil)
	var results []*response
	require.NoError(t, c.runScenario(func(driver *task) {
		c.sendLoad(driver, *outageRate, 4*time.Second)
		for _, node := range c.hospitals[0].routes {
			node.hadFault = true
			node.setPaused(true)
		}
		for range 20 {
			results = append(results, c.submitQuery(c.findCoordinator("r003-c0"), c.newQuery(rareIndex)))
			driver.sleep(250 * time.Millisecond)
		}
		driver.sleep(2 * queryTimeout)
	}))
	isEscalation := func(result *response) bool { return result.err == nil && !result.record.Decision.HasFigures() }
	require.KnownIssue(t, slices.ContainsFunc(results, isEscalation), false, true)
}

// The query waits for a new entry, which then has too little time to find that a needed site is late.
func TestKnownIssueFailedEntryTierFailsQueriesWithALateSite(t *testing.T) {
	t.Parallel()
	c := newCluster(*firstSeed, outageRegionCount, outageSiteCount, nil)
	c.network.Entries = []string{"r000-c1", "r002-c1", "r004-c1"}
	var result *response
	require.NoError(t, c.runScenario(func(driver *task) {
		c.sendLoad(driver, *outageRate, 4*time.Second)
		failedHosts := []*host{c.hospitals[0].node.host}
		for _, name := range c.network.Entries {
			failedHosts = append(failedHosts, c.findCoordinator(name).host)
		}
		for _, h := range failedHosts {
			h.hadFault = true
			h.setPaused(true)
		}
		result = c.submitQuery(c.findCoordinator("r003-c0"), c.newQuery(rareIndex))
		driver.sleep(2 * queryTimeout)
	}))
	require.KnownIssue(t, result.err != nil, false, true)
}

// The relay takes a delay that doubles for a queue, and withholds requests until an isolated one shows it to be the site's own.
func TestKnownIssueWidelyVaryingDelayFailsQueries(t *testing.T) {
	t.Parallel()
	require.KnownIssue(t, summarizeLatency(listDelayedResponses(t, *outageRate, 400*time.Millisecond)).failureCount > 0, false, true)
}

// The site is paused, so the query should escalate. A burst that its entry refuses in part voids the site's timeout.
func TestKnownIssueRefusalFailsAQueryThatWaitsForAFailedSite(t *testing.T) {
	t.Parallel()
	c := newCluster(*firstSeed, 3, datasetCount, nil)
	var result *response
	require.NoError(t, c.runScenario(func(driver *task) {
		c.sendLoad(driver, *outageRate, 4*time.Second)
		site, node := c.hospitals[0].node, c.findCoordinator("r001-c0")
		site.hadFault = true
		site.setPaused(true)
		result = c.submitQuery(node, c.newQuery(rareIndex))
		driver.sleep(200 * time.Millisecond)
		node.extraMessageCost = 300 * time.Microsecond
		for range 1000 {
			c.submitQuery(node, c.newQuery(rareIndex))
			driver.sleep(time.Millisecond)
		}
		node.extraMessageCost = 0
		c.waitForResults(driver)
	}))
	require.KnownIssue(t, result.err != nil && strings.Contains(result.err.Error(), "refused other queries meanwhile"), false, true)
}

// The entry has seen no reply since the store's outage, which may have been a partition that still hides the site.
func TestKnownIssueIdleEntryFailsQueriesAfterAStoreOutage(t *testing.T) {
	t.Parallel()
	c := newCluster(*firstSeed, outageRegionCount, outageSiteCount, nil)
	idle := c.findCoordinator("r003-c0")
	var idleResult, busyResult *response
	require.NoError(t, c.runScenario(func(driver *task) {
		setStorePaused := func(isPaused bool) {
			for _, node := range c.stores {
				node.hadFault = true
				node.setPaused(isPaused)
			}
		}
		c.sendLoad(driver, *outageRate, 4*time.Second)
		setStorePaused(true)
		c.sendLoad(driver, *outageRate, 2*time.Second)
		c.submitQuery(idle, c.newQuery(rareIndex))
		c.sendLoad(driver, *outageRate, queryTimeout, idle)
		setStorePaused(false)
		c.sendLoad(driver, *outageRate, time.Second, idle)
		busy := c.findCoordinator("r002-c0")
		c.submitQuery(busy, c.newQuery(rareIndex))
		driver.sleep(500 * time.Millisecond)
		c.hospitals[0].node.hadFault = true
		c.hospitals[0].node.killProcess()
		idleResult, busyResult = c.submitQuery(idle, c.newQuery(rareIndex)), c.submitQuery(busy, c.newQuery(rareIndex))
		c.waitForResults(driver)
	}))
	require.NoError(t, busyResult.err)
	require.KnownIssue(t, idleResult.err != nil, false, true)
}

// In these schedules an uplink of 2,000 bytes/s carries one write during a whole query.
func TestKnownIssueSlowWriteOfASiteCountsAsSilence(t *testing.T) {
	t.Parallel()
	require.KnownIssue(t, len(listEscalatingSeeds(t, 20003, 30319)) > 0, false, true)
}
