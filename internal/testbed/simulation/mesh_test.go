package simulation

import (
	"errors"
	"flag"
	"fmt"
	"testing"
	"time"

	"tolvera.example/oncopool/internal/coordinator/mesh"
	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/platform/config"
	"tolvera.example/oncopool/internal/platform/transport"
	"tolvera.example/oncopool/internal/testbed/require"
)

var lossDuration = flag.Duration("loss-duration", 20*time.Second, "simulated time of each row of BenchmarkSecondPath")

// measureOmittedPercent returns the mean share of an answer's matching patients that are at missing sites.
func (c *cluster) measureOmittedPercent(queries []*query, responses []*response) float64 {
	var shareSum float64
	for index, result := range responses {
		if result.err != nil {
			continue
		}
		var omittedCount, totalCount int32
		for siteIndex, h := range c.hospitals {
			count := h.versions[0].counts[queries[index].profileIndex].patientCount
			if totalCount += count; result.record.Inputs.Sites[siteIndex].State == evidence.Missing {
				omittedCount += count
			}
		}
		shareSum += float64(omittedCount) / float64(max(totalCount, 1))
	}
	return 100 * shareSum / float64(len(responses))
}

// BenchmarkSecondPath reports simulated figures of the second path at the peak load. Run it with -benchtime 1x.
func BenchmarkSecondPath(b *testing.B) {
	for _, loss := range []conditions{{}, {lossProbability: 0.01}, {lossProbability: 0.01, lossBurstTime: 3 * time.Millisecond}, {lossProbability: 0.01, lossBurstTime: 30 * time.Millisecond}} {
		b.Run(fmt.Sprintf("loss=%v/burst=%v", loss.lossProbability, loss.lossBurstTime), func(b *testing.B) {
			c := newCluster(*firstSeed, *regionCount, *siteCount, nil)
			require.NoError(b, c.runScenario(func(driver *task) {
				warmUpCount := len(c.sendLoad(driver, peakRate, 3*time.Second))
				for _, h := range c.hosts {
					h.conditions, h.usage = loss, usage{}
					h.isLossless = h.Role == transport.RoleStore // The model of the store's client has no second connection.
				}
				responses := c.sendLoad(driver, peakRate, *lossDuration)
				total := c.sumUsage()
				c.sendLoad(driver, peakRate, time.Second) // Later packets reveal the last queries' losses.
				c.waitForResults(driver)
				summary, count := summarizeLatency(responses), float64(len(responses))
				for unit, value := range map[string]float64{
					"p50-ms": summary.median.Seconds() * 1000, "p99-ms": summary.p99.Seconds() * 1000, "failures": float64(summary.failureCount),
					"last-quarter-p99-ms": summarizeLatency(responses[len(responses)*3/4:]).p99.Seconds() * 1000,
					"omitted-%":           c.measureOmittedPercent(c.queries[warmUpCount:], responses), "ns/op": 0,
					"cpu-ms/query": total.processorTime.Seconds() * 1000 / count, "payload-kB/query": float64(total.byteCount) / 1000 / count,
					"writes/query": float64(total.writeCount) / count,
				} {
					b.ReportMetric(value, unit)
				}
			}))
		})
	}
}

// Two entries fail in turn. The other coordinators take the queries.
func TestFailedEntryFailsNoQuery(t *testing.T) {
	for name, injected := range map[string]struct{ apply, revert func(*host) }{
		"kill":       {(*host).killProcess, (*host).startProcess},
		"power loss": {(*host).cutPower, (*host).startProcess},
		"pause":      {func(h *host) { h.setPaused(true) }, func(h *host) { h.setPaused(false) }},
	} {
		for pathName, tuning := range map[string]config.RelayTuning{"two paths": {}, "one path": {SecondPathRate: new(0.0)}} {
			t.Run(name+", "+pathName, func(t *testing.T) {
				t.Parallel()
				c := newCluster(*firstSeed, max(*regionCount, 4), *siteCount, nil)
				c.network.MaxDirectCoordinators, c.tuning = 1, tuning
				rate := float64(*queryRate) / 4
				require.NoError(t, c.runScenario(func(driver *task) {
					driver.sleep(4 * time.Second)
					c.sendLoad(driver, rate, 2*time.Second)
					entryNames, _ := c.network.RankEntries()
					for _, entryName := range entryNames[:2] {
						failed := c.findCoordinator(entryName)
						injected.apply(failed.host)
						responses := c.sendLoad(driver, rate, 5*time.Second, failed)
						injected.revert(failed.host)
						responses = append(responses, c.sendLoad(driver, rate, 4*time.Second, failed)...)
						c.waitForResults(driver)
						summary := summarizeLatency(responses)
						t.Logf("%s: median %v, p99 %v, %d of %d failed", entryName, summary.median, summary.p99, summary.failureCount, summary.count)
						for _, result := range responses {
							if result.err != nil {
								t.Errorf("a query %v after the fault failed after %v: %v", result.sentAt-responses[0].sentAt, result.endedAt-result.sentAt, result.err)
							}
						}
						driver.sleep(recoveryTimeout)
					}
				}))
			})
		}
	}
}

// The path fails between the needed site's region and its backup region, which has the nearest entry of the forwarder.
func TestForwardersAvoidAnEntryBehindAFailedPath(t *testing.T) {
	t.Parallel()
	c := newCluster(*firstSeed, 8, datasetCount, nil)
	c.network.Entries = []string{"r001-c1", "r005-c1"}
	var results []*response
	require.NoError(t, c.runScenario(func(driver *task) {
		driver.sleep(4 * time.Second)
		c.setPathCut(0, 1, true)
		c.sendLoad(driver, *outageRate, 4*time.Second)
		for range 20 {
			results = append(results, c.submitQuery(c.findCoordinator("r002-c0"), c.newQuery(rareIndex)))
			driver.sleep(300 * time.Millisecond)
		}
		c.waitForResults(driver)
	}))
	for _, result := range results {
		if result.err != nil || !result.record.Decision.HasFigures() {
			t.Errorf("the result is %v, expected figures", result)
		}
	}
}

// The entries run, so none replaces them, and the forwarder still reaches the store.
func TestForwarderWithoutAnEntryRefusesInTimeForARetry(t *testing.T) {
	t.Parallel()
	c := newCluster(*firstSeed, 8, datasetCount, nil)
	c.network.Entries = []string{"r005-c1", "r006-c1"}
	var result *response
	require.NoError(t, c.runScenario(func(driver *task) {
		driver.sleep(4 * time.Second)
		c.setPathCut(7, 5, true)
		c.setPathCut(7, 6, true)
		driver.sleep(6 * time.Second)
		result = c.submitQuery(c.findCoordinator("r007-c0"), c.newQuery(0))
		c.waitForResults(driver)
	}))
	if latency := result.endedAt - result.sentAt; !errors.Is(result.err, mesh.ErrNoResponse) || latency > 500*time.Millisecond {
		t.Errorf("the result after %v is %v, expected %q within the 500ms in which nginx retries", latency, result, mesh.ErrNoResponse)
	}
}

func TestLossOfEveryEntryCostsOnlyTime(t *testing.T) {
	for _, kind := range outageKinds {
		t.Run(kind.name, func(t *testing.T) {
			t.Parallel()
			c := newCluster(*firstSeed, max(*regionCount, 8), max(*siteCount, 16), nil)
			c.network.Entries = []string{"r000-c1", "r002-c1", "r004-c1"}
			var responses []*response
			var failedAt time.Duration
			require.NoError(t, c.runScenario(func(driver *task) {
				c.sendLoad(driver, *outageRate, 4*time.Second)
				var failed []*coordinatorNode
				for _, name := range c.network.Entries {
					failed = append(failed, c.findCoordinator(name))
					failed[len(failed)-1].hadFault = true
					kind.fail(failed[len(failed)-1].host)
				}
				failedAt = c.now
				responses = c.sendLoad(driver, *outageRate, 10*time.Second, failed...)
				for _, node := range failed {
					kind.repair(node.host)
				}
				responses = append(responses, c.sendLoad(driver, *outageRate, 10*time.Second, failed...)...)
				c.waitForResults(driver)
			}))
			requireNoFailure(t, responses, failedAt)
			for _, result := range responses {
				if sentAt := result.sentAt - failedAt; result.endedAt-result.sentAt > time.Second && sentAt > settleTime {
					t.Errorf("a query %v after the fault took %v: %v", sentAt, result.endedAt-result.sentAt, result)
				}
			}
		})
	}
}

// Clients still reach the coordinator. Its requests end in time for a retry, and a failure other than ErrAbandoned is final.
func TestCutOffForwarderEndsItsRequestsWithinOneSecond(t *testing.T) {
	t.Parallel()
	c := newCluster(*firstSeed, 5, datasetCount, nil)
	c.network.Entries = []string{"r000-c1", "r002-c1", "r004-c1"}
	forwarder := c.findCoordinator("r003-c0")
	var responses []*response
	var cutAt time.Duration
	require.NoError(t, c.runScenario(func(driver *task) {
		driver.sleep(4 * time.Second)
		for index := range 200 {
			if index == 50 {
				forwarder.hadFault, forwarder.partitionID, cutAt = true, 1, c.now
			}
			responses = append(responses, c.submitQuery(forwarder, c.newQuery(0)))
			driver.sleep(20 * time.Millisecond)
		}
		c.waitForResults(driver)
	}))
	for _, result := range responses {
		if delay := result.endedAt - max(result.sentAt, cutAt); delay > time.Second {
			t.Errorf("%s ended after %v, expected at most 1s", result.queryID, delay)
		}
		if result.sentAt < cutAt && result.err != nil && !errors.Is(result.err, mesh.ErrAbandoned) {
			t.Errorf("%s reached an entry and failed with %q, expected %q", result.queryID, result.err, mesh.ErrAbandoned)
		}
	}
}
