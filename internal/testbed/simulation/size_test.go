package simulation

import (
	"flag"
	"runtime"
	"testing"
	"time"

	"tolvera.example/oncopool/internal/platform/transport"
	"tolvera.example/oncopool/internal/testbed/require"
)

var (
	queryRate      = flag.Int("rate", peakRate, "queries a second in the tests of size")
	maxDirectCount = flag.Int("max-direct", 0, "max_direct_coordinators in the tests of size")
)

func (c *cluster) sumUsage() (total usage) {
	for _, h := range c.hosts {
		total = usage{total.messageCount + h.messageCount, total.byteCount + h.byteCount, total.writeCount + h.writeCount, total.processorTime + h.processorTime}
	}
	return total
}

func measureHeap() int {
	var stats runtime.MemStats
	runtime.GC()
	runtime.GC() // empties the pools
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc)
}

// peakCost is what a network consumes at queryRate.
type peakCost struct {
	// usage is that of one query.
	usage
	// heapBytes is the state of all nodes and of their connections' model.
	heapBytes, failureCount int
}

func measurePeakCost(t *testing.T, regionCount, siteCount int) (cost peakCost) {
	getDatasets()
	emptyHeapBytes := measureHeap()
	c := newCluster(*firstSeed, regionCount, siteCount, nil)
	c.network.MaxDirectCoordinators = *maxDirectCount
	require.NoError(t, c.runScenario(func(driver *task) {
		// Each profile's first release, which reserves budget, precedes the count.
		driver.sleep(4 * time.Second)
		for profileIndex := range profiles {
			c.submitQuery(c.coordinators[0], c.newQuery(profileIndex))
		}
		driver.sleep(3 * time.Second)
		cost.heapBytes = measureHeap() - emptyHeapBytes
		for _, h := range c.hosts {
			h.usage = usage{}
		}
		var responses []*response
		for index := range max(2**queryRate, len(c.coordinators)) {
			responses = append(responses, c.submitQuery(c.coordinators[index%len(c.coordinators)], c.newQuery(c.random.IntN(len(profiles)))))
			driver.sleep(time.Second / time.Duration(*queryRate))
		}
		c.waitForResults(driver)
		total, summary := c.sumUsage(), summarizeLatency(responses)
		cost.failureCount, cost.usage = summary.failureCount, usage{
			total.messageCount / summary.count, total.byteCount / summary.count, total.writeCount / summary.count, total.processorTime / time.Duration(summary.count),
		}
		t.Logf("%d sites in %d regions: median %v, p99 %v, %d MB; per query %v of CPU and %d kB",
			siteCount, regionCount, summary.median, summary.p99, cost.heapBytes>>20, cost.processorTime, cost.byteCount/1000)
		c.logRoleUsage(t, summary.count)
	}))
	return cost
}

func (c *cluster) logRoleUsage(t *testing.T, queryCount int) {
	for _, role := range []transport.Role{transport.RoleCoordinator, transport.RoleSite, transport.RoleStore} {
		var messageCount, writeCount, connCount int
		for _, h := range c.hosts {
			if h.Role == role {
				messageCount, writeCount, connCount = messageCount+h.messageCount, writeCount+h.writeCount, connCount+len(h.process.conns)
			}
		}
		t.Logf("%s: %d messages in %d writes per query, %d ends of connections", role, messageCount/queryCount, writeCount/queryCount, connCount)
	}
}

func TestMessagesPerQueryAreLinearInTheNetworkSize(t *testing.T) {
	cost := measurePeakCost(t, *regionCount, *siteCount)
	// Two paths have a request and a reply for each site, and for each relay. The store takes about 40 messages.
	if limit := (4**siteCount + 2*coordinatorsPerRegion**regionCount + 40) * 5 / 4; cost.failureCount > 0 || cost.messageCount > limit {
		t.Errorf("%d failures and %d messages per query, expected none and at most %d", cost.failureCount, cost.messageCount, limit)
	}
}

func TestCostPerSiteStaysWithinTwiceThatOf400Sites(t *testing.T) {
	if *siteCount <= referenceSiteCount {
		t.Skip("takes minutes; run it with -sites 10000 -regions 100 -timeout 0")
	}
	reference, large := measurePeakCost(t, referenceRegionCount, referenceSiteCount), measurePeakCost(t, *regionCount, *siteCount)
	require.Equal(t, reference.failureCount+large.failureCount, 0)
	for name, getCost := range map[string]func(peakCost) int{
		"CPU":    func(cost peakCost) int { return int(cost.processorTime) },
		"memory": func(cost peakCost) int { return cost.heapBytes },
		"bytes":  func(cost peakCost) int { return cost.byteCount },
	} {
		ratio := float64(getCost(large)) / float64(*siteCount) / (float64(getCost(reference)) / referenceSiteCount)
		if t.Logf("%s per site: %.2f times that of %d sites", name, ratio, referenceSiteCount); ratio > 2 {
			t.Errorf("the %s per site is over twice as high", name)
		}
	}
}
