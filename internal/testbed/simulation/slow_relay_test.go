package simulation

import (
	"testing"
	"time"

	"tolvera.example/oncopool/internal/testbed/require"
)

// The coordinators of one region still respond, but cannot keep up. Its sites also have streams to their
// healthy backup region, so the queries at the other coordinators can all be answered.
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
	if summary := summarizeLatency(responses); summary.failureCount > 0 {
		t.Errorf("%d of %d queries failed, expected none", summary.failureCount, summary.count)
	}
}
