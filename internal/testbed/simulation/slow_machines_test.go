package simulation

import (
	"slices"
	"testing"
	"time"

	"tolvera.example/oncopool/internal/testbed/require"
)

// The coordinators of one region still respond, but cannot keep up. Its sites also have streams to their
// healthy backup region, so the queries at the other coordinators are all answered.
func TestSlowCoordinatorsFailNoQuery(t *testing.T) {
	t.Parallel()
	c := newCluster(*firstSeed, 5, 20, nil)
	slow := c.coordinators[:coordinatorsPerRegion]
	var responses []*response
	require.NoError(t, c.runScenario(func(driver *task) {
		c.sendLoad(driver, peakRate, 2*time.Second)
		for _, node := range slow {
			node.extraMessageCost = 2 * time.Millisecond
		}
		c.sendLoad(driver, peakRate, settleTime, slow...)
		responses = c.sendLoad(driver, peakRate, 4*time.Second, slow...)
		c.waitForResults(driver)
	}))
	summary := summarizeLatency(responses)
	t.Logf("median %v, p99 %v", summary.median, summary.p99)
	requireNoFailure(t, responses, responses[0].sentAt)
}

// The first two regions share a starved machine, so one of them has only slow routes. Refusing queries would not shorten its rounds.
func TestStarvedMachineCausesNoRefusal(t *testing.T) {
	t.Parallel()
	c := newCluster(*firstSeed, 8, 16, nil)
	c.network.Entries = []string{"r003-c1"}
	var responses []*response
	require.NoError(t, c.runScenario(func(driver *task) {
		healthy := c.findCoordinator("r003-c1")
		avoided := slices.DeleteFunc(slices.Clone(c.coordinators), func(node *coordinatorNode) bool { return node == healthy })
		rate := float64(peakRate * len(c.coordinators))
		c.sendLoad(driver, rate, 2*time.Second, avoided...)
		starved := &machine{simulator: c.simulator, idleCoreCount: 1, stolenShare: 0.92, meanStealTime: 60 * time.Millisecond}
		for _, node := range c.coordinators[:2*coordinatorsPerRegion] {
			node.sharedMachine, node.wakeUpCost = starved, time.Millisecond
		}
		responses = c.sendLoad(driver, rate, 4*time.Second, avoided...)
		c.waitForResults(driver)
	}))
	summary := summarizeLatency(responses)
	t.Logf("median %v, p99 %v", summary.median, summary.p99)
	requireNoFailure(t, responses, responses[0].sentAt)
}
