package simulation

import (
	"io"
	"testing"
	"time"

	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/method/gather"
	"tolvera.example/oncopool/internal/method/withholding"
	"tolvera.example/oncopool/internal/testbed/require"
)

// wrongDemand lets every site withhold every small packet.
var wrongDemand = withholding.Demand{IsCommon: true, Floor: evidence.MaxWithheldBound + 1, MaxTotalBound: evidence.MaxPatientCount}

// Every profile is rare, so the faults meet the second requests.
func TestWrongDemandSchedules(t *testing.T) {
	run := func(seed uint64, log io.Writer) Result {
		s := &schedule{cluster: newCluster(seed, 3+int(seed%5/4), 6+int(seed%7), log)}
		s.forcedDemand = wrongDemand
		result := s.run(seed)
		for _, node := range s.coordinators {
			result.Counts["second round trip"] += int(node.current.entry.SecondRequestQueryCount)
		}
		return result
	}
	runSchedules(t, run, (*scheduleCount+1)/2, nil, []string{"second round trip", "site budget_exhausted", "site late"})
}

// Six large sites are paused, and three resume just before the deadline. Only then do the withheld packets complete the coverage.
func TestSecondRequestAtTheDeadlineFailsNoQuery(t *testing.T) {
	t.Parallel()
	const pausedCount, commonProfileIndex = 6, 1
	c := newCluster(*firstSeed, 3, 10*datasetCount, nil)
	c.forcedDemand = wrongDemand
	var results []*response
	require.NoError(t, c.runScenario(func(driver *task) {
		driver.sleep(4 * time.Second)
		for index := range pausedCount {
			node := c.hospitals[index*datasetCount].node
			node.hadFault = true
			node.setPaused(true)
			if index%2 == 0 {
				c.schedule(gather.MaxDeadline, func() { node.setPaused(false) })
			}
		}
		for range 20 {
			results = append(results, c.submitQuery(c.findCoordinator("r002-c0"), c.newQuery(commonProfileIndex)))
			driver.sleep(20 * time.Millisecond)
		}
		c.waitForResults(driver)
	}))
	requireNoFailure(t, results, results[0].sentAt)
	if last := results[len(results)-1]; last.err == nil && !last.record.Decision.HasFigures() {
		t.Errorf("the last answer is %s, expected figures", last)
	}
}
