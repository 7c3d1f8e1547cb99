package simulation

import (
	"io"
	"testing"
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
				h.node.hadFault = true
				h.node.stallProbability = 0.1
			}
		}
		return s.run(seed)
	}
	runSchedules(t, run, (*scheduleCount+1)/2, nil, []string{"fault import", "fault kill", "site budget_exhausted"})
}
