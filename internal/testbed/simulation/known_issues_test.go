package simulation

import (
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
