package acceptor_test

import (
	"errors"
	"testing"

	"tolvera.example/oncopool/internal/store/acceptor"
	"tolvera.example/oncopool/internal/store/acceptor/acceptortest"
	"tolvera.example/oncopool/internal/store/collection"
	"tolvera.example/oncopool/internal/store/kv"
	"tolvera.example/oncopool/internal/store/protocol"
	"tolvera.example/oncopool/internal/testbed/require"
)

const lostEntryName = kv.DirectoryPrefix + "tokens"

// publish gives nodes the directory entry called name at version.
func (s *script) publish(t *testing.T, name string, version uint64, nodes ...int) {
	for _, index := range nodes {
		request := &protocol.Request{Operation: protocol.OperationPublish, Vector: s.getVector(index), Directory: []protocol.DirectoryEntry{{Name: name, Version: version}}}
		reply, _ := s.nodes[index].HandleRequest(request, acceptor.AllowEveryWrite)
		require.Equal(t, reply.Status, protocol.StatusOK)
	}
}

// newScriptWithReportedLoss serves on four old disks, whose loss a client then reports to informedNodes.
// Only the absent node 4 holds "answer" and lostEntryName.
func newScriptWithReportedLoss(t *testing.T, informedNodes ...int) *script {
	s := newScript(100)
	oldDisks := s.snapshotDisks()
	s.accept("answer", 1, 0, 1, 2, 3, 4)
	s.publish(t, lostEntryName, 1, 0, 1, 2, 3, 4)
	s.recoverAll()
	s.reportLoss(t, oldDisks, informedNodes...)
	return s
}

// reportLoss recovers the first four nodes on oldDisks, and raises kv.RestoreKey at informedNodes.
func (s *script) reportLoss(t *testing.T, oldDisks []*acceptortest.Disk, informedNodes ...int) {
	for index, disk := range oldDisks[:4] {
		s.start(index, disk)
	}
	s.recoverAmong(0, 1, 2, 3)
	s.publish(t, kv.RestoreKey, 1, informedNodes...)
}

func (s *script) holdsLostEntry(index int) bool {
	return s.disks[index].Get([]byte("h"+protocol.NewKey(protocol.SpaceDirectory, lostEntryName))) != nil
}

// tryPull copies one page, and returns the error of a refused one.
func (s *script) tryPull(reader, peer int) error {
	request := s.nodes[reader].NewPullRequest(s.members[peer])
	reply, _, err := s.nodes[peer].HandlePull(request)
	if _, err = s.nodes[reader].OpenPage(request, require.Value(reply, err)); err == nil {
		s.pull(reader, peer)
	}
	return err
}

// expectOnlyAnswersToReturn lets all nodes pull, from node 4 first, and salvages each disk that its node gives up.
func (s *script) expectOnlyAnswersToReturn(t *testing.T) {
	abandonedDisks := map[int]*acceptortest.Disk{}
	for range 20 {
		for _, reader := range []int{4, 3, 2, 1, 0} {
			for _, peer := range []int{4, 3, 2, 1, 0} {
				if reader != peer && errors.Is(s.tryPull(reader, peer), acceptor.ErrRefillRequired) {
					abandonedDisks[reader] = s.disks[reader]
					s.start(reader, acceptortest.NewDisk(nil))
				}
			}
			endTimeout(s.nodes[reader], collection.BasisSpareDisk)
		}
	}
	for index, disk := range abandonedDisks {
		require.NoError(t, s.nodes[index].CheckRecovered())
		require.Value(s.nodes[index].Salvage(t.Context(), disk))
	}
	s.recoverAll()
	for index := range s.nodes {
		require.NoError(t, s.nodes[index].CheckRecovered())
		require.Equal(t, s.holds(index, "answer"), true)
		require.Equal(t, s.holdsLostEntry(index), false)
		require.Equal(t, s.getRestoreVersion(index), 1)
	}
}

func TestNodeThatReturnsAfterAReportedLossAddsOnlyItsAnswers(t *testing.T) {
	s := newScriptWithReportedLoss(t, 0, 1, 2, 3)
	s.start(4, s.disks[4])
	for index := range 4 {
		require.Equal(t, errors.Is(s.tryPull(index, 4), acceptor.ErrForeignHistory), true)
		require.Equal(t, errors.Is(s.tryPull(4, index), acceptor.ErrRefillRequired), index >= 2)
	}
	s.expectOnlyAnswersToReturn(t)
}

func TestReturningNodeReplacesNoLaterRegister(t *testing.T) {
	restart := func(s *script, nodes ...int) {
		for _, index := range nodes {
			s.start(index, s.disks[index])
		}
	}
	for name, prepare := range map[string]func(*script){
		"after a restart of the store": func(s *script) {
			restart(s, 0, 1, 2, 3)
			s.recoverAmong(0, 1, 2, 3)
		},
		"with a restart of the store": func(s *script) {
			s.recoverAmong(0, 1, 2, 3)
			restart(s, 0, 1, 2, 3)
		},
		"with a node that missed the report": func(s *script) { restart(s, 3) },
		"with an empty node":                 func(s *script) { s.start(3, acceptortest.NewDisk(nil)) },
		"with an empty node in a cold start": func(s *script) {
			restart(s, 0, 1, 2)
			s.start(3, acceptortest.NewDisk(nil))
		},
		"on its old disk, after it has been refilled": func(s *script) {
			abandoned := s.disks[4]
			s.start(4, acceptortest.NewDisk(nil))
			s.recoverAll()
			s.disks[4] = abandoned
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScriptWithReportedLoss(t, 0, 1, 2)
			prepare(s)
			restart(s, 4)
			s.expectOnlyAnswersToReturn(t)
		})
	}
}

func TestLostPresumptionsDoNotPassForLaterOnes(t *testing.T) {
	s := newScript(100)
	oldDisks := s.snapshotDisks()
	for range 2 {
		s.recoverAmong(s.applyFaults("rrrr-")...)
	}
	s.recoverAll()
	s.publish(t, lostEntryName, 1, 0, 1, 2, 3, 4)
	s.reportLoss(t, oldDisks, 0, 1, 2, 3)
	s.start(4, s.disks[4])
	s.expectOnlyAnswersToReturn(t)
}

func TestNodeThatStoppedBeforeItsNextPullIsAbandoned(t *testing.T) {
	s := newScript(100)
	oldDisks := s.snapshotDisks()
	s.accept("answer", 1, 0, 1, 2, 3, 4)
	s.publish(t, lostEntryName, 1, 0, 1, 2, 3, 4)
	s.reportLoss(t, oldDisks, 0, 1, 2, 3)
	s.start(4, s.disks[4])
	s.expectOnlyAnswersToReturn(t)
}

func TestHigherMarksOfAnAbandonedMemberHideNoLaterRollback(t *testing.T) {
	for name, firstNodes := range map[string][]int{"cold start": {0, 1, 2, 3, 4}, "presumption": {0, 1, 2, 3}} {
		t.Run(name, func(t *testing.T) {
			s := newScript(100)
			rollBack := func(disks []*acceptortest.Disk) {
				for index, disk := range append(disks[:4:4], s.disks[4]) {
					s.start(index, disk)
				}
			}
			oldDisks := s.snapshotDisks()
			s.applyFaults("rrrrr")
			s.recoverAll()
			for range 3 {
				s.recoverAmong(s.applyFaults("rrrr-")...)
			}
			s.recoverAll()
			rollBack(oldDisks)
			s.recoverAmong(0, 1, 2, 3)
			require.Equal(t, errors.Is(s.tryPull(4, 0), acceptor.ErrForeignHistory), true)
			s.start(4, acceptortest.NewDisk(nil))
			s.recoverAll()
			require.Equal(t, s.getRestoreVersion(0), 1)

			oldDisks = s.snapshotDisks()
			require.Equal(t, s.accept("later", 1, 0, 1, 2, 3, 4), 5)
			s.recoverAll()
			rollBack(oldDisks)
			require.Equal(t, s.recoverWithReport(protocol.ClientReport{RestoreVersion: 1, IsContinuous: true}, firstNodes...), true)
			s.recoverAll()
			require.Equal(t, s.getRestoreVersion(0), 2)
		})
	}
}

func TestRollbackToBeforeAReportIsReportedAgain(t *testing.T) {
	for name, hasPresumption := range map[string]bool{"to the first snapshot": false, "to the presumed disks": true} {
		t.Run(name, func(t *testing.T) {
			s := newScript(100)
			snapshots := [][]*acceptortest.Disk{s.snapshotDisks(), s.snapshotDisks()}
			for round, answerName := range []string{"first", "second"} {
				require.Equal(t, s.accept(answerName, 1, 0, 1, 2, 3, 4), 5)
				s.recoverAll()
				for index, disk := range snapshots[round][:4] {
					s.start(index, disk)
				}
				s.recoverAmong(0, 1, 2, 3)
				if hasPresumption {
					snapshots[1] = s.snapshotDisks()
				}
				for range 2 {
					s.start(4, s.disks[4])
					s.recoverAll()
					for index := range s.nodes {
						require.Equal(t, s.getRestoreVersion(index), uint64(round+1))
						require.Equal(t, s.holds(index, answerName), true)
					}
				}
			}
		})
	}
}
