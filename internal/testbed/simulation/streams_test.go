package simulation

import (
	"io"
	"testing"
	"time"

	"tolvera.example/oncopool/internal/testbed/require"
)

// Two slots serve all profiles, so evictions meet imports, reconnections and stalled replies.
// The checker rejects every packet that its site has not produced for that query.
func TestStreamSchedules(t *testing.T) {
	run := func(seed uint64, log io.Writer) Result {
		s := &schedule{cluster: newCluster(seed, 3, 6+int(seed%7), log)}
		s.slotCount = 2
		for index, h := range s.hospitals {
			h.hasVersion5 = seed%2 == 0 && index%2 == 0
			if index%3 == 1 {
				h.node.hadFault, h.node.stallProbability = true, 0.1
			}
		}
		return s.run(seed)
	}
	runSchedules(t, run, (*scheduleCount+1)/2, nil, []string{"fault import", "fault kill", "site budget_exhausted"})
}

// The relay needs no timeout to notice a skipped request, so the second one is answered within the first round.
func TestStalledRepliesDelayAQueryByOneRoundTripOfItsSite(t *testing.T) {
	t.Parallel()
	measureLatency := func(stallProbability float64) latencySummary {
		c := newCluster(*firstSeed, 3, 12, nil)
		c.tuning.SecondPathRate = new(0.0)
		var responses []*response
		require.NoError(t, c.runScenario(func(driver *task) {
			c.sendLoad(driver, peakRate, 2*time.Second)
			for _, h := range c.hospitals {
				h.node.hadFault, h.node.stallProbability = true, stallProbability
			}
			responses = c.sendLoad(driver, peakRate, 3*time.Second)
			c.waitForResults(driver)
		}))
		return summarizeLatency(responses)
	}
	prompt, stalled := measureLatency(0), measureLatency(0.01)
	t.Logf("without stalls: %+v; with them: %+v", prompt, stalled)
	if stalled.p99 > prompt.p99+22*time.Millisecond {
		t.Errorf("the p99 is %v with stalls and %v without, expected at most one round trip more", stalled.p99, prompt.p99)
	}
}
