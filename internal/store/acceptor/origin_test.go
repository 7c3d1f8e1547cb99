package acceptor_test

import (
	"fmt"
	"testing"

	"tolvera.example/oncopool/internal/store/acceptor"
	"tolvera.example/oncopool/internal/store/acceptor/acceptortest"
	"tolvera.example/oncopool/internal/store/protocol"
	"tolvera.example/oncopool/internal/testbed/require"
)

func (s *script) startOnCheckpoint(t *testing.T, index, sourceIndex int) {
	t.Helper()
	disk := acceptortest.NewDisk(s.disks[sourceIndex].Journal)
	require.NoError(t, acceptor.AdoptCheckpoint(disk, s.members[sourceIndex], s.members[index]))
	s.start(index, disk)
}

func TestCheckpointHoldsNoVoteOfItsSource(t *testing.T) {
	s := newScript(100)
	s.accept("answer", 1, 1)
	s.startOnCheckpoint(t, 0, 1)
	s.recoverAll()
	for _, isVote := range []bool{false, true} {
		reply, _ := s.nodes[0].HandleRequest(&protocol.Request{Operation: protocol.OperationRead, Vector: s.getVector(0), Key: "vanswer"}, acceptor.AllowEveryWrite)
		if reply.Status != protocol.StatusOK || reply.Header.Ballot.Round != 1 || reply.Header.IsVote != isVote {
			t.Errorf("the read has status %d and header %+v, expected round 1 and IsVote %t", reply.Status, reply.Header, isVote)
		}
		s.accept("answer", 1, 0)
	}
}

func TestPeersSkipOnlyTheEntriesThatTheyHaveReadFromTheSource(t *testing.T) {
	s := newScript(100)
	for index := range 20 {
		s.accept(fmt.Sprint(index), 1, 0, 1, 2, 3, 4)
	}
	s.recoverAll()
	s.accept("unread", 1, 1)
	s.startOnCheckpoint(t, 0, 1)
	s.start(3, acceptortest.NewDisk(nil))
	for reader, expectedCount := range map[int]int{1: 0, 2: 1, 3: 21} {
		if entryCount := s.pull(reader, 0); entryCount != expectedCount || !s.holds(reader, "unread") {
			t.Errorf("node %d read %d entries, expected %d with the key unread", reader, entryCount, expectedCount)
		}
	}
}

func TestRecoveredNodeKeepsItsDisk(t *testing.T) {
	s := newScript(100)
	s.wipe(0)
	if s.nodes[1].AbandonDisk() || !s.nodes[0].AbandonDisk() {
		t.Error("expected AbandonDisk to succeed only on the empty node")
	}
	s.start(1, s.disks[1])
	require.ErrorContains(t, acceptor.AdoptCheckpoint(s.disks[1], s.members[1], s.members[0]), "did not vote")
}
