package acceptor_test

import (
	"fmt"
	"testing"

	"tolvera.example/oncopool/internal/store/protocol"
)

func formatIndexName(value *protocol.Value) string { return "index/" + string(value.Body) }

// checkIndexEntry fails unless each quorum of intact disks lists the index name of a returned value, which may be nil.
func (s *simulation) checkIndexEntry(value *protocol.Value) {
	if !s.hasIndexNames || value == nil {
		return
	}
	lackingCount := 0
	for _, n := range s.nodes {
		if !n.countsAsLost() && n.disk.Get([]byte("hv"+formatIndexName(value))) == nil {
			lackingCount++
		}
	}
	if lackingCount >= protocol.GetQuorumSize(len(s.nodes)) {
		s.failure = fmt.Errorf("%w: %d nodes lack the index name of the saved value %q", errUnsafe, lackingCount, value.Body)
	}
}

func runWithIndexNames(seed uint64, bug defect) error {
	s := newSimulation(seed, bug)
	s.hasIndexNames, s.hasFences, s.abandonsAccepts = true, true, seed%2 == 0
	return s.run()
}

func TestSimulationWithIndexNames(t *testing.T) {
	expectNoFailure(t, *scheduleCount/16, func(seed uint64) error { return runWithIndexNames(seed, noDefect) })
	expectSafetyViolation(t, func(seed uint64) error { return runWithIndexNames(seed, dropsIndexNames) })
}

func expectNoFailure(t *testing.T, scheduleCount uint64, runSchedule func(seed uint64) error) {
	runSchedules(max(1, scheduleCount), func(seed uint64) bool {
		err := runSchedule(seed)
		if err != nil {
			t.Errorf("-seed %d: %v", seed, err)
		}
		return err == nil
	})
}
