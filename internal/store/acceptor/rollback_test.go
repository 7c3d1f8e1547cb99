package acceptor_test

import (
	"fmt"
	"testing"

	"tolvera.example/oncopool/internal/store/acceptor"
	"tolvera.example/oncopool/internal/store/acceptor/acceptortest"
	"tolvera.example/oncopool/internal/store/kv"
	"tolvera.example/oncopool/internal/store/protocol"
	"tolvera.example/oncopool/internal/testbed/require"
)

func (s *script) snapshotDisks() (disks []*acceptortest.Disk) {
	for _, disk := range s.disks {
		disks = append(disks, acceptortest.NewDisk(disk.Journal))
	}
	return disks
}

// expectLossReport fails unless every node votes, and lists kv.RestoreKey exactly if isExpected.
func (s *script) expectLossReport(t *testing.T, isExpected bool) {
	t.Helper()
	for index, node := range s.nodes {
		reply, _ := node.HandleRequest(&protocol.Request{Operation: protocol.OperationSyncDirectory, Vector: s.getVector(index)}, acceptor.AllowEveryWrite)
		if isReported := len(reply.Directory) == 1 && reply.Directory[0].Name == kv.RestoreKey; reply.Status != protocol.StatusOK || isReported != isExpected {
			t.Errorf("node %d lists %v with status %d, expected a report of a loss: %t", index, reply.Directory, reply.Status, isExpected)
		}
	}
}

func TestRollbackIsReportedExactlyIfNoMajorityIsIntact(t *testing.T) {
	for _, test := range []struct {
		name string
		// disks has one letter for each node: running, restarted (current), old or empty.
		disks      string
		isReported bool
	}{
		{"three old beside two running", "ooorr", true},
		{"three old in a cold start", "ooocc", true},
		{"four old", "ooooc", true},
		{"one old and two empty", "oeerr", true},
		{"two old in a cold start", "ooccc", false},
		{"one old and one empty in a cold start", "oeccc", false},
		{"none old in a cold start", "ccccc", false},
	} {
		t.Run(test.name, func(t *testing.T) {
			s := newScript(100)
			oldDisks := s.snapshotDisks()
			s.accept("seen", 1, 0, 1, 2, 3, 4)
			s.recoverAll()
			s.accept("lost", 1, 0, 1, 2)
			for index, letter := range test.disks {
				if disk := map[rune]*acceptortest.Disk{'c': s.disks[index], 'o': oldDisks[index], 'e': acceptortest.NewDisk(nil)}[letter]; disk != nil {
					s.start(index, disk)
				}
			}
			s.recoverAll()
			s.expectLossReport(t, test.isReported)
			if !s.holds(0, "seen") || s.holds(0, "lost") == test.isReported {
				t.Errorf("the node holds the value of all nodes: %t, and that of nodes 0 to 2: %t", s.holds(0, "seen"), s.holds(0, "lost"))
			}
		})
	}
}

func TestInterruptedRecoveryDoesNotHideRollback(t *testing.T) {
	s := newScript(100)
	oldDisks := s.snapshotDisks()
	s.accept("seen", 1, 0, 1, 2, 3, 4)
	s.recoverAll()
	for index := range 5 {
		s.accept(fmt.Sprint(index), 1, 3)
	}
	for index := range 3 {
		// The copies make the log longer than it was before the rollback.
		s.start(index, oldDisks[index])
		s.pull(index, 3)
		s.start(index, s.disks[index])
	}
	s.recoverAll()
	s.expectLossReport(t, true)
}

func TestRollbacksWithRecoveriesBetweenThemAreNotReported(t *testing.T) {
	s := newScript(100)
	oldDisks := s.snapshotDisks()
	s.accept("answer", 1, 0, 1, 2)
	s.recoverAll()
	for index, disk := range oldDisks {
		s.start(index, disk)
		s.recoverAll()
	}
	for index, disk := range s.disks {
		s.start(index, disk)
	}
	s.recoverAll()
	s.expectLossReport(t, false)
	if !s.holds(0, "answer") {
		t.Error("the value is lost")
	}
}

func (s *script) getRestoreVersion(index int) uint64 {
	reply, _ := s.nodes[index].HandleRequest(&protocol.Request{Operation: protocol.OperationSyncDirectory, Vector: s.getVector(index)}, acceptor.AllowEveryWrite)
	if len(reply.Directory) == 0 {
		return 0
	}
	return reply.Directory[0].Version
}

// A version that rose after the first quorum would undo `token resume`, and suspend the restarted coordinators again.
func TestEachLossRaisesRestoreVersionOnce(t *testing.T) {
	for _, isRestored := range []bool{false, true} {
		s := newScript(100)
		oldDisks := s.snapshotDisks()
		for lossCount := uint64(1); lossCount <= 3; lossCount++ {
			s.accept(fmt.Sprint(lossCount), 1, 0, 1, 2, 3, 4)
			s.recoverAll()
			for index := range 4 {
				disk := acceptortest.NewDisk(oldDisks[index].Journal)
				if isRestored && index == 0 {
					require.NoError(t, acceptor.MarkRestored(disk, s.members[index], s.members, 1000*lossCount))
				}
				s.start(index, disk)
			}
			s.recoverAll()
			expectedVersion := lossCount
			if isRestored {
				expectedVersion *= 1000
			}
			for index := range s.nodes {
				if version := s.getRestoreVersion(index); version != expectedVersion {
					t.Errorf("restored %t, loss %d: node %d has version %d, expected %d", isRestored, lossCount, index, version, expectedVersion)
				}
			}
		}
	}
}

// The surviving disks hold the version of the first restore, and the tokens that were resumed for it.
func TestRestoreWithAnEarlierClockRaisesRestoreVersion(t *testing.T) {
	for _, secondRestoreID := range []uint64{500, 1000} {
		s := newScript(100)
		backups := s.snapshotDisks()
		for restoreIndex, restoreID := range []uint64{1000, secondRestoreID} {
			s.accept(fmt.Sprint("seen", restoreIndex), 1, 0, 1, 2, 3, 4)
			s.recoverAll()
			s.accept(fmt.Sprint("lost", restoreIndex), 1, 0, 1, 2)
			for index := range 3 {
				disk := acceptortest.NewDisk(backups[index].Journal)
				require.NoError(t, acceptor.MarkRestored(disk, s.members[index], s.members, restoreID))
				s.start(index, disk)
			}
			s.recoverAll()
			for index := range s.nodes {
				if version, expected := s.getRestoreVersion(index), uint64(1000+restoreIndex); version != expected {
					t.Errorf("restore %d with the id %d: node %d has version %d, expected %d", restoreIndex, restoreID, index, version, expected)
				}
			}
		}
	}
}
