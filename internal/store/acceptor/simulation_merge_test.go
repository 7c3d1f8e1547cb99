package acceptor_test

import (
	"fmt"
	"slices"
	"testing"

	"tolvera.example/oncopool/internal/testbed/require"
)

// restartDuringMerge waits for the first report of a loss, and then crashes nodes while they copy each other's records.
func (s *simulation) restartDuringMerge() {
	if !slices.ContainsFunc(s.nodes, func(n *node) bool { return n.acceptor != nil && n.acceptor.GetRestoreVersion() > 0 }) {
		s.schedule(5, s.restartDuringMerge)
		return
	}
	for range 1 + s.random.IntN(2*len(s.nodes)) {
		s.schedule(s.random.Int64N(150), pick(s, s.nodes...).crash)
	}
}

func runWithRestartsDuringMerge(seed uint64) (*fork, error) {
	s := newSimulation(seed, noDefect)
	s.addFork()
	s.fork.confirmation = pick(s, uninformedClient, operatorFlag)
	s.schedule(1, s.restartDuringMerge)
	if s.runEvents(); s.failure != nil {
		return s.fork, s.failure
	}
	return s.fork, s.checkFork()
}

func TestSimulationWithRestartsDuringTheMerge(t *testing.T) {
	expectNoFailure(t, *scheduleCount/16, func(seed uint64) error {
		_, err := runWithRestartsDuringMerge(seed)
		return err
	})
}

// In these schedules a restarted node meets a conflict, or makes another presumption, after the loss has been reported.
func TestRestartDuringTheMergeReportsTheLossOnce(t *testing.T) {
	for _, seed := range []uint64{7434, 27332, 41619, 53746, 57280, 84592, 95514} {
		require.Equal(t, require.Value(runWithRestartsDuringMerge(seed)).mergedRestoreVersion, 1)
	}
}

// In these schedules the returning node's generation includes a session of only one of the presumed disks.
func TestPresumedDisksJoinAGenerationTogether(t *testing.T) {
	for _, seed := range []uint64{4636, 5143, 5207, 5316, 5735} {
		require.Equal(t, require.Value(runWithRestartsDuringMerge(seed)).hasOperatorActed, false)
	}
}

// In this schedule a second cold start finds higher marks than the one that has reported the loss.
func TestKnownIssueColdStartDuringTheMergeReportsTheLossAgain(t *testing.T) {
	require.KnownIssue(t, require.Value(runWithRestartsDuringMerge(116077)).mergedRestoreVersion, 1, 2)
}

// In this schedule one node keeps a presumption that the others have dropped after the merge, and they check it again.
func TestKnownIssueRestartAfterTheMergeReportsTheLossAgain(t *testing.T) {
	_, err := runWithRestartsDuringMerge(701306)
	require.KnownIssue(t, fmt.Sprint(err), "<nil>", "a restart after the merge raised directory/restore to version 2")
}

// In this schedule both generations have served, and no majority votes when they meet.
func TestKnownIssueTwoGenerationsWaitForTheOperator(t *testing.T) {
	require.KnownIssue(t, require.Value(runWithRestartsDuringMerge(53570)).hasOperatorActed, false, true)
}
