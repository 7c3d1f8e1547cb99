package acceptor_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"tolvera.example/oncopool/internal/store/acceptor"
	"tolvera.example/oncopool/internal/store/kv"
	"tolvera.example/oncopool/internal/store/protocol"
)

// lossReporter is a client that has seen a register before a fork, and starts while the store serves without it.
type lossReporter struct {
	*simulation
	// lostValues holds the values of registers that only absent nodes had at the report. It is nil before that.
	lostValues []string
}

// listRegisterValues returns the directory register's records in space on the disks of nodes. That in protocol.SpaceRegister contains its data.
func listRegisterValues(space protocol.Space, nodes ...*node) (values []string) {
	for _, n := range nodes {
		if value := acceptor.ListRecords(n.disk)[protocol.NewKey(space, registerNames[1])]; value != nil {
			values = append(values, formatValue(value))
		}
	}
	return values
}

// reportLoss raises kv.RestoreKey at a bare quorum, once one votes and unless the absent nodes have returned.
func (r *lossReporter) reportLoss() {
	f := r.fork
	voters := slices.DeleteFunc(slices.Clone(r.nodes), func(n *node) bool { return r.isAbsent(n.index) || n.acceptor == nil || !n.acceptor.IsRecovered() })
	quorumSize := protocol.GetQuorumSize(len(r.nodes))
	if !f.hasOccurred || len(voters) < quorumSize {
		r.schedule(1+r.random.Int64N(100), r.reportLoss)
		return
	}
	lostValues := slices.DeleteFunc(listRegisterValues(protocol.SpaceDirectory, r.absentNodes...), func(value string) bool {
		return slices.ContainsFunc(f.presentRegisterValues, func(held string) bool { return strings.Contains(held, value) })
	})
	if len(lostValues) == 0 || f.rolledBackCount == 0 {
		return
	}
	r.lostValues = lostValues
	for _, index := range r.random.Perm(len(voters))[:quorumSize] {
		n := voters[index]
		n.acceptor.HandleRequest(&protocol.Request{
			Operation: protocol.OperationPublish, Vector: n.acceptor.NewPullRequest(r.members[0]).Vector,
			Directory: []protocol.DirectoryEntry{{Name: kv.RestoreKey, Version: 1}},
		}, acceptor.AllowEveryWrite)
		n.syncedLength = len(n.disk.Journal)
	}
}

func runWithReportedLoss(seed uint64, bug defect) error {
	s := newSimulation(seed, bug)
	s.addFork()
	s.fork.confirmation = pick(s, uninformedClient, operatorFlag)
	reporter := &lossReporter{simulation: s}
	s.schedule(1, reporter.reportLoss)
	if s.runEvents(); s.failure != nil {
		return s.failure
	}
	for _, value := range listRegisterValues(protocol.SpaceDirectory, s.nodes...) {
		if slices.Contains(reporter.lostValues, value) {
			return fmt.Errorf("%w: a register of the lost history has returned after the report of its loss", errUnsafe)
		}
	}
	return s.checkFork()
}

func TestSimulationWithReportedLosses(t *testing.T) {
	expectNoFailure(t, *scheduleCount/16, func(seed uint64) error { return runWithReportedLoss(seed, noDefect) })
}

func TestSimulationFindsIgnoredAbandonments(t *testing.T) {
	expectSafetyViolation(t, func(seed uint64) error { return runWithReportedLoss(seed, ignoresAbandonments) })
}
