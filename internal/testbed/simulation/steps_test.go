package simulation

import (
	"flag"
	"slices"
	"testing"
	"time"

	"tolvera.example/oncopool/internal/testbed/require"
)

var orderCount = flag.Uint64("orders", 6, "orders of a region's nodes in TestCallsAreAnsweredWhileARegionFailsInSteps")

// hedgedCall holds the attempts of one call of the Go client, which all wait for a site.
type hedgedCall []*response

// startHedgedCall submits a query at each of nodes in turn, until one attempt has an answer.
func (c *cluster) startHedgedCall(q *query, nodes ...*coordinatorNode) *hedgedCall {
	call := &hedgedCall{c.submitQuery(nodes[0], q)}
	for index, node := range nodes[1:] {
		delay := time.Duration(index+1) * hedgeDelay
		c.schedule(delay, func() {
			if !call.isAnswered() {
				q.Timeout = (queryTimeout - delay) * 29 / 30 // The API keeps the rest for the response.
				*call = append(*call, c.submitQuery(node, q))
			}
		})
	}
	return call
}

func (call hedgedCall) isAnswered() bool {
	return slices.ContainsFunc(call, func(attempt *response) bool {
		return attempt.err == nil && attempt.endedAt-call[0].sentAt <= queryTimeout
	})
}

// The nodes of a region fail in a random order, up to 0.5 s apart. Half of the calls begin at its coordinators.
func TestCallsAreAnsweredWhileARegionFailsInSteps(t *testing.T) {
	for _, kindName := range []string{"pause", "kill"} {
		t.Run(kindName, func(t *testing.T) {
			t.Parallel()
			for seed := *firstSeed; seed < *firstSeed+*orderCount; seed++ {
				for _, call := range runCallsDuringSteps(t, seed, findOutageKind(kindName)) {
					if !call.isAnswered() {
						t.Errorf("seed %d: the call at %v has no answer: %v", seed, (*call)[0].sentAt, *call)
					}
				}
			}
		})
	}
}

func runCallsDuringSteps(t *testing.T, seed uint64, kind outageKind) (calls []*hedgedCall) {
	c := newCluster(seed, 5, datasetCount, nil)
	hosts, healthy := c.listRegionHosts(0), c.coordinators[coordinatorsPerRegion:]
	require.NoError(t, c.runScenario(func(driver *task) {
		c.sendLoad(driver, *outageRate, 4*time.Second)
		step := 500*time.Millisecond - time.Duration(seed%3)*150*time.Millisecond
		for position, index := range c.random.Perm(len(hosts)) {
			hosts[index].hadFault = true
			c.schedule(time.Duration(position)*step, func() { kind.fail(hosts[index]) })
		}
		for end := c.now + time.Duration(len(hosts))*step; c.now < end; driver.sleep(c.drawDuration(60 * time.Millisecond)) {
			order := c.random.Perm(len(healthy))
			first := drawChoice(c.simulator, c.coordinators[0], c.coordinators[1], healthy[order[0]], healthy[order[0]])
			q := c.newQuery(drawChoice(c.simulator, rareIndex, c.random.IntN(len(profiles))))
			calls = append(calls, c.startHedgedCall(q, first, healthy[order[1]]))
		}
		driver.sleep(queryTimeout)
	}))
	return calls
}

// A site and the first coordinator of its region pause. The second observes the site for 1 s of a hedge, and then
// pauses too late for the witnesses. The first one never reported the site, whose stream to it still counts as working.
func TestHedgeIsAnsweredIfARelayHasObservedTheSiteBeforeItFails(t *testing.T) {
	t.Parallel()
	for index, firstDelay := range []time.Duration{300 * time.Millisecond, 450 * time.Millisecond, 600 * time.Millisecond} {
		c := newCluster(*firstSeed+uint64(index), 5, datasetCount, nil)
		var hedge *response
		require.NoError(t, c.runScenario(func(driver *task) {
			c.sendLoad(driver, *outageRate, 4*time.Second)
			schedulePause := func(h *host, delay time.Duration) {
				h.hadFault = true
				c.schedule(delay, func() { h.setPaused(true) })
			}
			schedulePause(c.hospitals[0].node.host, 0)
			schedulePause(c.findCoordinator("r000-c1").host, firstDelay)
			schedulePause(c.findCoordinator("r000-c0").host, 1400*time.Millisecond)
			q := c.newQuery(rareIndex)
			q.Timeout = (queryTimeout - hedgeDelay) * 29 / 30
			hedge = c.submitQuery(c.findCoordinator("r002-c0"), q)
			driver.sleep(queryTimeout)
		}))
		if hedge.err != nil {
			t.Errorf("the first coordinator paused after %v, and the hedge failed: %v", firstDelay, hedge)
		}
	}
}
