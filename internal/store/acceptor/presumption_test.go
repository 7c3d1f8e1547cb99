package acceptor_test

import (
	"slices"
	"strings"
	"testing"

	"tolvera.example/oncopool/internal/store/acceptor"
	"tolvera.example/oncopool/internal/store/acceptor/acceptortest"
	"tolvera.example/oncopool/internal/store/collection"
	"tolvera.example/oncopool/internal/store/protocol"
	"tolvera.example/oncopool/internal/testbed/require"
)

// applyFaults saves "answer" on the first three nodes, and gives each node the fault of its letter: none (v),
// interrupted, restarted, old disk, empty disk, or absent (-). It returns the nodes that are present.
func (s *script) applyFaults(faults string) (present []int) {
	oldDisks := s.snapshotDisks()
	s.accept("answer", 1, 0, 1, 2)
	for index, letter := range faults {
		switch letter {
		case '-':
			continue
		case 'i':
			s.interrupt(index)
		case 'r':
			s.start(index, s.disks[index])
		case 'o':
			s.start(index, oldDisks[index])
		case 'e':
			s.start(index, acceptortest.NewDisk(nil))
		}
		present = append(present, index)
	}
	return present
}

// listMultisets returns the strings of length letters from alphabet, in its order.
func listMultisets(alphabet string, length int) (multisets []string) {
	if length == 0 {
		return []string{""}
	}
	for index, letter := range alphabet {
		for _, rest := range listMultisets(alphabet[index:], length-1) {
			multisets = append(multisets, string(letter)+rest)
		}
	}
	return multisets
}

func TestEveryCombinationOfFaults(t *testing.T) {
	for _, voterFaults := range listMultisets("viroe-", 3) {
		// Outside the quorum, an old disk is a current one.
		for _, otherFaults := range listMultisets("vire-", 2) {
			faults := voterFaults + otherFaults
			oldCount, emptyCount, absentCount := strings.Count(faults, "o"), strings.Count(faults, "e"), strings.Count(faults, "-")
			if oldCount+emptyCount > 2 || oldCount == 2 && absentCount == 1 {
				continue
			}
			s := newScript(100)
			present := s.applyFaults(faults)
			s.recoverAmong(present...)
			mustRecover := absentCount == 0 || absentCount == 1 && oldCount+emptyCount == 0
			for _, index := range present {
				isRecovered := s.nodes[index].IsRecovered()
				if isRecovered && index < 3 && !s.holds(index, "answer") {
					t.Errorf("faults %s: node %d votes without the value", faults, index)
				}
				if mustRecover && !isRecovered {
					t.Errorf("faults %s: node %d: %v", faults, index, s.nodes[index].CheckRecovered())
				}
			}
			s.recoverAmong(0, 1, 2, 3, 4)
			s.expectLossReport(t, false)
		}
	}
}

func TestConfirmedWriteRefutesPresumption(t *testing.T) {
	s := newScript(100)
	write := protocol.Entry{Key: "vanswer", Ballot: protocol.Ballot{Epoch: s.getVector(0).Epoch(), Round: 1, ProposerID: 1}}
	present := s.applyFaults("oo-rr")
	for _, index := range present {
		s.nodes[index].SetConfirmedWrite("coordinator", write)
	}
	s.recoverAmong(present...)
	for _, index := range present {
		require.ErrorContains(t, s.nodes[index].CheckRecovered(), "a write that coordinator saw confirmed")
	}
	s.recoverAll()
	s.expectLossReport(t, false)
	require.Equal(t, s.holds(0, "answer"), true)
}

func TestReturningNodeRefutesPresumption(t *testing.T) {
	s := newScript(100)
	s.accept("seen", 1, 0, 1, 2, 3, 4)
	s.recoverAll()
	oldDisks := s.snapshotDisks()
	s.accept("answer", 1, 0, 1, 2)
	s.pull(2, 0, 1)
	for _, index := range []int{0, 1, 3, 4} {
		s.start(index, oldDisks[index])
	}
	s.recoverAmong(0, 1, 3, 4)
	require.Equal(t, s.nodes[0].IsRecovered(), true)
	s.start(2, s.disks[2])
	s.pull(2, 0, 1, 3, 4)
	s.recoverAll()
	s.expectLossReport(t, true)
	require.Equal(t, s.holds(0, "answer"), true)
}

func TestNodesReportMarksUntilTheAbsentNodeReturns(t *testing.T) {
	for _, absentMembers := range [][]string{nil, {"e"}} {
		s := newScript(100)
		s.absentMembers = absentMembers
		expectMarksUntilReturn(t, s)
	}
}

func expectMarksUntilReturn(t *testing.T, s *script) {
	countMarkReports := func() (count int) {
		for index, node := range s.nodes[:4] {
			request := &protocol.Request{Operation: protocol.OperationRead, Vector: s.getVector(index), Key: "vunknown", IsPromiseRequested: true}
			if reply, _ := node.HandleRequest(request, acceptor.AllowEveryWrite); reply.Promised.IsFence() {
				count++
			}
		}
		return count
	}
	s.recoverAmong(s.applyFaults("rrrr-")...)
	require.Equal(t, countMarkReports(), 4)
	s.start(0, s.disks[0])
	s.recoverAmong(0, 1, 2, 3)
	require.Equal(t, countMarkReports(), 4)
	s.recoverAll()
	require.Equal(t, countMarkReports(), 0)
}

func (s *script) sendReport(report protocol.ClientReport, nodes ...int) {
	for _, index := range nodes {
		require.Value(0, s.nodes[index].SetClientReport("coordinator", report))
	}
}

// recoverWithReport is recoverAmong with a client that sends report.
func (s *script) recoverWithReport(report protocol.ClientReport, nodes ...int) (isRecovered bool) {
	for range 10 {
		for _, index := range nodes {
			s.pull(index, nodes...)
			s.sendReport(report, index)
			endTimeout(s.nodes[index], collection.BasisSpareDisk)
		}
	}
	return s.nodes[nodes[0]].IsRecovered()
}

func TestRestartedDisksNeedAContinuousClient(t *testing.T) {
	s := newScript(100)
	present := s.applyFaults("rrrr-")
	require.Equal(t, s.recoverWithReport(protocol.ClientReport{}, present...), false)
	require.ErrorContains(t, s.nodes[0].CheckRecovered(), "start [e], also with an empty data_dir, or give the others `store run --recover-without e`")

	// A report says nothing about a disk that starts after it.
	s.sendReport(protocol.ClientReport{IsContinuous: true}, 0)
	s.start(1, s.disks[1])
	for range 5 {
		s.pull(0, present...)
	}
	require.Equal(t, s.nodes[0].IsRecovered(), false)
	require.Equal(t, s.recoverWithReport(protocol.ClientReport{IsContinuous: true}, present...), true)
}

func TestColdStartReportsAMissedWriteOnce(t *testing.T) {
	s := newScript(100)
	oldDisks := s.snapshotDisks()
	lost := protocol.ClientReport{ConfirmedWrites: protocol.AppendEntry(nil, protocol.Entry{Key: "vanswer"})}
	for index, disk := range oldDisks {
		s.start(index, disk)
	}
	require.Equal(t, s.recoverWithReport(lost, 0, 1, 2, 3, 4), true)
	s.expectLossReport(t, true)

	// The write is now from before the reported loss, and delays no recovery.
	present := s.applyFaults("rrrr-")
	s.sendReport(protocol.ClientReport{ConfirmedWrites: protocol.AppendEntry(nil, protocol.Entry{Key: "vlost"})}, present...)
	for range 10 {
		for _, index := range present {
			s.pull(index, present...)
			require.NoError(t, s.nodes[index].SetClientReport("current", protocol.ClientReport{RestoreVersion: 1, IsContinuous: true}))
			endTimeout(s.nodes[index], collection.BasisSpareDisk)
		}
	}
	require.NoError(t, s.nodes[0].CheckRecovered())
	require.Equal(t, s.getRestoreVersion(0), 1)
}

func TestPauseOfAClientKeepsItsEarlierReport(t *testing.T) {
	for faults, isRecoveryExpected := range map[string]bool{"rr-rr": true, "oo-rr": false} {
		s := newScript(100)
		write := protocol.Entry{Key: "vanswer", Ballot: protocol.Ballot{Epoch: s.getVector(0).Epoch(), Round: 1, ProposerID: 1}}
		present := s.applyFaults(faults)
		for _, index := range present {
			s.pull(index, present...)
		}
		s.sendReport(protocol.ClientReport{ConfirmedWrites: protocol.AppendEntry(nil, write), IsContinuous: true}, present...)
		require.Equal(t, s.recoverWithReport(protocol.ClientReport{}, present...), isRecoveryExpected)
	}
}

func TestRestartsDoNotHideARollbackFromTheReturningNode(t *testing.T) {
	s, present := newScript(100), []int{0, 1, 2, 3}
	restartInTurn := func(nodes ...int) {
		for _, index := range slices.Repeat(present, 2) {
			s.start(index, s.disks[index])
			s.recoverAmong(nodes...)
		}
	}
	oldDisks := s.snapshotDisks()
	restartInTurn(0, 1, 2, 3, 4)
	for _, index := range present {
		s.start(index, oldDisks[index])
	}
	s.recoverAmong(present...)
	restartInTurn(present...)
	s.start(4, s.disks[4])
	s.recoverAll()
	s.expectLossReport(t, true)
}

// A client that was cut off before the write gives the same report as one that saw the store stop at that instant.
func TestFaultModelCutOffClientConfirmsOldDisks(t *testing.T) {
	s := newScript(100)
	require.Equal(t, s.recoverWithReport(protocol.ClientReport{IsContinuous: true}, s.applyFaults("oo-rr")...), true)
	require.Equal(t, s.holds(0, "answer"), false)
	s.recoverAll()
	require.Equal(t, s.holds(0, "answer"), true)
}

func TestReturningNodeRefutesPresumptionAfterLostPresumptions(t *testing.T) {
	for lostPresumptionCount := 1; lostPresumptionCount <= 3; lostPresumptionCount++ {
		s, present := newScript(100), []int{0, 1, 2, 3}
		oldDisks := s.snapshotDisks()
		for range lostPresumptionCount {
			s.recoverAmong(s.applyFaults("rrrr-")...)
		}
		for _, index := range []int{4, 0, 1, 2, 3} {
			s.start(index, s.disks[index])
			s.recoverAll()
		}
		for _, index := range present {
			s.start(index, oldDisks[index])
		}
		s.recoverAmong(present...)
		for _, index := range slices.Repeat(present, 2) {
			s.start(index, s.disks[index])
			s.recoverAmong(present...)
		}
		// The nodes meet the returning one in turn, so that a majority votes throughout. It has stored the end of the lost presumptions.
		s.start(4, s.disks[4])
		s.nodes[4].DropPresumptions()
		for _, index := range present {
			s.pull(index, 4)
			for range 3 {
				s.pull(index, present...)
			}
		}
		s.recoverAll()
		s.expectLossReport(t, true)
	}
}
