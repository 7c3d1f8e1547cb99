package simulation

import (
	"flag"
	"slices"
	"testing"
	"time"

	"tolvera.example/oncopool/internal/testbed/require"
)

var (
	siteCount   = flag.Int("sites", 12, "number of sites in the tests of recovery and size")
	regionCount = flag.Int("regions", 3, "number of regions in the tests of recovery and size")
)

const peakRate = 200

// latencySummary ranks a failure above every latency.
type latencySummary struct {
	median, p99         time.Duration
	count, failureCount int
}

func summarizeLatency(responses []*response) latencySummary {
	summary, latencies := latencySummary{count: len(responses)}, make([]time.Duration, len(responses))
	for index, result := range responses {
		if latencies[index] = (result.endedAt - result.sentAt).Round(time.Millisecond); result.err != nil {
			latencies[index] = time.Hour
			summary.failureCount++
		}
	}
	slices.Sort(latencies)
	summary.median, summary.p99 = latencies[len(latencies)/2], latencies[len(latencies)*99/100]
	return summary
}

func TestLatencyIsNormalTwoSecondsAfterAFault(t *testing.T) {
	for name, test := range map[string]struct {
		rate, lossProbability float64
	}{
		"overload":        {rate: 15 * peakRate},
		"20% packet loss": {rate: peakRate, lossProbability: 0.2},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newCluster(*firstSeed, *regionCount, *siteCount, nil)
			setLoss := func(probability float64) {
				for _, h := range c.hosts {
					h.lossProbability = probability
				}
			}
			for _, h := range c.hospitals {
				h.node.extraMessageCost = time.Millisecond // a capacity of five times the peak load
			}
			var phases [4][]*response
			require.NoError(t, c.runScenario(func(driver *task) {
				c.sendLoad(driver, peakRate, 3*time.Second)
				phases[0] = c.sendLoad(driver, peakRate, 3*time.Second)
				c.sendLoad(driver, peakRate, time.Second) // keeps the fault from delaying a query of the baseline
				setLoss(test.lossProbability)
				phases[1] = c.sendLoad(driver, test.rate, 10*time.Second)
				setLoss(0)
				phases[2] = c.sendLoad(driver, peakRate, 2*time.Second)
				phases[3] = c.sendLoad(driver, peakRate, 2*time.Second)
				c.waitForResults(driver)
			}))
			var summaries [len(phases)]latencySummary
			for index, phase := range []string{"before", "during", "0 to 2 s after", "2 to 4 s after"} {
				summary := summarizeLatency(phases[index])
				t.Logf("%s: median %v, p99 %v, %d of %d failed", phase, summary.median, summary.p99, summary.failureCount, summary.count)
				summaries[index] = summary
			}
			before, during, after := summaries[0], summaries[1], summaries[3]
			if before.failureCount > 0 || during.p99 < 2*before.p99 {
				t.Error("expected no failure before the fault, and twice the p99 during it")
			}
			if after.failureCount > 0 || after.median > before.median*11/10 || after.p99 > before.p99*5/4 {
				t.Error("expected no failure after the fault, a median within 10% of the earlier one, and a p99 within 25%")
			}
		})
	}
}
