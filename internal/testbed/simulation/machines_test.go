package simulation

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/platform/transport"
	"tolvera.example/oncopool/internal/testbed/require"
)

var (
	machineCount = flag.Int("machines", 15, "number of machines in BenchmarkSharedMachines: 1, or a multiple of 5")
	coreCount    = flag.Int("cores", 8, "cores of each machine in BenchmarkSharedMachines")
)

// These costs give about the CPU per query of journal/where-the-time-goes.md.
const (
	siteWakeUpCost, coordinatorWakeUpCost = 300 * time.Microsecond, 30 * time.Microsecond
	sharedSystemCallCost                  = 25 * time.Microsecond
)

// shareMachines puts the regions of each group on its machines in turn, and a site on the machine after that of its coordinators.
func (c *cluster) shareMachines(machineCount, coreCount int) (machines []*machine) {
	for range machineCount {
		machines = append(machines, &machine{simulator: c.simulator, idleCoreCount: coreCount})
	}
	perGroupCount := max(machineCount/groupCount, 1)
	for _, h := range c.hosts {
		offset := h.regionIndex / groupCount
		h.wakeUpCost, h.extraSystemCallCost = coordinatorWakeUpCost, sharedSystemCallCost
		if h.Role == transport.RoleSite {
			offset, h.wakeUpCost, h.stallProbability = offset+1, siteWakeUpCost, 0.01
		}
		h.sharedMachine = machines[(h.regionIndex%groupCount*perGroupCount+offset%perGroupCount)%machineCount]
	}
	return machines
}

// measureLoad returns one line about queries at rate, of which a fifth arrive in bursts of 50.
func (c *cluster) measureLoad(driver *task, rate float64, duration time.Duration) string {
	const burstQueryCount, burstDuration = 50, 100 * time.Millisecond
	before, responses := c.sumUsage(), []*response(nil)
	for range int(rate * duration.Seconds() / 5 / burstQueryCount) {
		startsAfter := c.drawDuration(duration - burstDuration)
		for range burstQueryCount {
			driver.runAfter(startsAfter+c.drawDuration(burstDuration), func() {
				responses = append(responses, c.submitQuery(drawChoice(c.simulator, c.coordinators...), c.newQuery(c.random.IntN(len(profiles)))))
			})
		}
	}
	steady := c.sendLoad(driver, rate*4/5, duration)
	responses = append(responses, steady...)
	after := c.sumUsage()
	c.sendLoad(driver, rate, time.Second)
	c.waitForResults(driver)

	var latencies []time.Duration
	var lateCount, failureCount int
	for _, result := range responses {
		if result.err != nil {
			failureCount++
			continue
		}
		latencies = append(latencies, (result.endedAt - result.sentAt).Round(time.Millisecond))
		for _, site := range result.record.Inputs.Sites {
			if site.Reason == evidence.ReasonLate || site.Reason == evidence.ReasonShed {
				lateCount++
			}
		}
	}
	slices.Sort(latencies)
	count, getPercentile := len(responses), func(percent int) time.Duration { return latencies[len(latencies)*percent/100] }
	return fmt.Sprintf("%d of %d failed; p50 %v, p90 %v, p99 %v; %.2f%% of the sites late; per query %.1f ms of CPU, %d writes, %d messages",
		failureCount, count, getPercentile(50), getPercentile(90), getPercentile(99), 100*float64(lateCount)/float64(len(latencies)*len(c.hospitals)),
		(after.processorTime-before.processorTime).Seconds()*1000/float64(count), (after.writeCount-before.writeCount)/count, (after.messageCount-before.messageCount)/count)
}

// BenchmarkSharedMachines reports a network whose nodes share virtual machines, with stalled replies and paused sites.
func BenchmarkSharedMachines(b *testing.B) {
	const warmUpTime, loadTime = 3 * time.Second, 5 * time.Second
	c := newCluster(*firstSeed, *regionCount, *siteCount, nil)
	c.isUnchecked = true
	require.NoError(b, c.runScenario(func(driver *task) {
		driver.sleep(4 * time.Second)
		machines := c.shareMachines(*machineCount, *coreCount)
		c.scheduleSiteFaults(time.Minute)
		for _, step := range []struct {
			name                      string
			stolenShare, slowestShare float64
		}{{"no steal", 0, 0}, {"usual steal", 0.2, 0.45}, {"a starved machine", 0.2, 0.7}} {
			for index, m := range machines {
				if m.stolenShare = step.stolenShare; index == len(machines)/2 {
					m.stolenShare = step.slowestShare
				}
				m.meanStealTime = time.Duration(float64(5*time.Millisecond) / (1 - m.stolenShare))
			}
			c.sendLoad(driver, float64(*queryRate), warmUpTime)
			fmt.Printf("%s: %s\n", step.name, c.measureLoad(driver, float64(*queryRate), loadTime))
		}
	}))
}
