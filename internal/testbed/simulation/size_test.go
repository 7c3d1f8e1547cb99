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
	queryRate      = flag.Int("rate", peakRate, "queries a second in the test of size")
	maxDirectCount = flag.Int("max-direct", 0, "max_direct_coordinators in the test of size")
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

// runPeakLoad returns the product's state in each coordinator, without its references to the simulation.
func runPeakLoad(t *testing.T) (coordinatorStates []any) {
	c := newCluster(*firstSeed, *regionCount, *siteCount, nil)
	c.network.MaxDirectCoordinators = *maxDirectCount
	var responses []*response
	var conns []*conn
	messageCounts, writeCounts, connCounts := map[transport.Role]int{}, map[transport.Role]int{}, map[transport.Role]int{}
	require.NoError(t, c.runScenario(func(driver *task) {
		// Each profile's first release, which reserves budget, precedes the count.
		for profileIndex := range profiles {
			c.submitQuery(c.coordinators[0], c.newQuery(profileIndex))
		}
		driver.sleep(3 * time.Second)
		for _, h := range c.hosts {
			h.usage = usage{}
		}
		for index := range max(2**queryRate, len(c.coordinators)) {
			responses = append(responses, c.submitQuery(c.coordinators[index%len(c.coordinators)], c.newQuery(c.random.IntN(len(profiles)))))
			driver.sleep(time.Second / time.Duration(*queryRate))
		}
		c.waitForResults(driver)
		for _, h := range c.hosts {
			messageCounts[h.Role] += h.messageCount
			writeCounts[h.Role] += h.writeCount
			connCounts[h.Role], conns = max(connCounts[h.Role], len(h.process.conns)), append(conns, h.process.conns...)
		}
	}))
	summary := summarizeLatency(responses)
	t.Logf("%d sites, %d coordinators, %d connections: median %v, p99 %v", *siteCount, len(c.coordinators), len(conns)/2, summary.median, summary.p99)
	totalCount := 0
	for _, role := range []transport.Role{transport.RoleCoordinator, transport.RoleSite, transport.RoleStore} {
		t.Logf("%s: %d messages in %d writes per query, at most %d connections each", role, messageCounts[role]/len(responses), writeCounts[role]/len(responses), connCounts[role])
		totalCount += messageCounts[role] / len(responses)
	}
	// Two paths have a request and a reply for each site, and for each relay. The store takes about 40 messages.
	if limit := (4**siteCount + 2*len(c.coordinators) + 40) * 5 / 4; summary.failureCount > 0 || totalCount > limit {
		t.Errorf("%d failures and %d messages per query, expected none and at most %d", summary.failureCount, totalCount, limit)
	}
	for _, closed := range conns {
		*closed = conn{}
	}
	for _, node := range c.coordinators {
		coordinatorStates = append(coordinatorStates, []any{node.current.entry, node.current.relay, node.current.roster, node.current.store.mirror})
	}
	return coordinatorStates
}

func TestMessagesPerQueryAreLinearInTheNetworkSize(t *testing.T) {
	coordinatorStates := runPeakLoad(t)
	heapBytes := measureHeap()
	clear(coordinatorStates)
	t.Logf("%d kB per coordinator in its entry, relay, catalogs, roster and directory", (heapBytes-measureHeap())/len(coordinatorStates)/1000)
}
