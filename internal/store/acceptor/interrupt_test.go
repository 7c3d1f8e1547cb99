package acceptor_test

import (
	"errors"
	"testing"

	"tolvera.example/oncopool/internal/store/acceptor"
	"tolvera.example/oncopool/internal/store/acceptor/acceptortest"
	"tolvera.example/oncopool/internal/store/collection"
	"tolvera.example/oncopool/internal/store/protocol"
	"tolvera.example/oncopool/internal/testbed/require"
)

// snapshotMemory returns a function that rolls the memory and the disk of a node back to the present.
func (s *script) snapshotMemory(index int) (resume func()) {
	disk := acceptortest.NewDisk(s.disks[index].Journal)
	node := s.nodes[index].Clone(disk)
	return func() { s.disks[index], s.nodes[index] = disk, node }
}

// endWait lets the timeout of node pass, unless the node would then recover on a basis above maxBasis.
func endWait(node *acceptor.Acceptor, maxBasis collection.Basis) {
	// This client was cut off before every write, so it confirms any disks.
	require.Value(0, node.SetClientReport("uninformed", protocol.ClientReport{IsContinuous: true}))
	endTimeout(node, maxBasis)
}

func endTimeout(node *acceptor.Acceptor, maxBasis collection.Basis) {
	if wait, isWaiting := node.GetWait(); isWaiting && wait.Basis <= maxBasis {
		node.EndWait(wait)
	}
}

// recoverAmong lets nodes copy each other's logs, without waiting for the others.
func (s *script) recoverAmong(nodes ...int) {
	for range 10 {
		for _, index := range nodes {
			s.pull(index, nodes...)
			endWait(s.nodes[index], collection.BasisSpareDisk)
		}
	}
}

func (s *script) interrupt(nodes ...int) {
	for _, index := range nodes {
		s.nodes[index].Interrupt(s.nodes[index].GetVotingSession())
	}
}

func TestInterruptedMajorityRecoversWithoutTheOthers(t *testing.T) {
	s := newScript(100)
	s.interrupt(0, 1, 2)
	s.recoverAmong(0, 1)
	if s.nodes[0].IsRecovered() {
		t.Fatal("a minority recovered by itself")
	}
	s.recoverAmong(0, 1, 2)
	if voteCount := s.accept("answer", 1, 0, 1, 2); voteCount != 3 {
		t.Errorf("got %d votes, expected 3", voteCount)
	}
}

func TestHighWaterMarkOfLostHistoryRequiresFullRecovery(t *testing.T) {
	for name, interruptedNodes := range map[string][]int{"connections lost": {0}, "connections kept": nil} {
		t.Run(name, func(t *testing.T) {
			s := newScript(100)
			resume := s.snapshotMemory(0)
			s.accept("seen", 1, 0, 1, 2)
			s.pull(1, 0)
			s.accept("answer", 1, 0, 3, 4)
			resume()
			s.interrupt(interruptedNodes...)
			s.recoverAmong(0, 1, 2)
			if s.nodes[0].IsRecovered() {
				t.Fatal("the node votes without the value that it had accepted")
			}
			s.recoverAmong(0, 1, 2, 3)
			if !s.nodes[0].IsRecovered() || !s.holds(0, "answer") {
				t.Errorf("beside three recovered peers: %v", s.nodes[0].CheckRecovered())
			}
		})
	}
}

// resumeWithoutVote interrupts node 0 in a state from before its vote for a value that nodes 1 and 2 lack.
func resumeWithoutVote(t *testing.T) *script {
	s := newScript(100)
	resume := s.snapshotMemory(0)
	if voteCount := s.accept("answer", 1, 0, 3, 4); voteCount != 3 {
		t.Fatalf("got %d votes, expected 3", voteCount)
	}
	resume()
	s.interrupt(0)
	return s
}

func TestNodeThatDistrustsItsMemoryRecoversItsVote(t *testing.T) {
	s := resumeWithoutVote(t)
	s.nodes[0].DistrustMemory()
	s.recoverAmong(0, 1, 2)
	if s.nodes[0].IsRecovered() {
		t.Fatal("the node votes without the value that it had accepted")
	}
	s.recoverAmong(0, 1, 2, 3)
	if !s.nodes[0].IsRecovered() || !s.holds(0, "answer") {
		t.Errorf("beside three recovered peers: %v", s.nodes[0].CheckRecovered())
	}
}

// Nothing calls DistrustMemory if the hypervisor advances the monotonic clock at the resume.
func TestFaultModelResumedNodeForgetsItsVote(t *testing.T) {
	s := resumeWithoutVote(t)
	s.recoverAmong(0, 1, 2)
	require.Equal(t, s.nodes[0].IsRecovered() && !s.holds(0, "answer"), true)
}

func TestFaultModelForgedVectorStartsARecovery(t *testing.T) {
	node := newScript(100).nodes[0]
	forged := node.NewPullRequest("b").Vector.Increment(0)
	node.HandleRequest(&protocol.Request{Operation: protocol.OperationRead, Vector: forged, Key: "vanswer"}, acceptor.AllowEveryWrite)
	require.Equal(t, node.IsRecovered(), false)
}

func TestPeerRereadsLogIndexesThatResumedNodeReused(t *testing.T) {
	s := newScript(100)
	resume := s.snapshotMemory(0)
	s.accept("lost", 1, 0)
	s.pull(1, 0)
	resume()
	s.accept("queued", 1, 0)
	// Node 2 stands for a peer in the same group snapshot, whose connection still works.
	s.pull(0, 2)
	s.interrupt(0)
	s.pull(1, 0)
	if !s.holds(1, "queued") {
		t.Error("the peer skipped the entry at a log index that it had read in the lost history")
	}
}

// interruptNode does what a node does whose connections are lost. A node that kept its state may stop waiting for a minority.
func (s *simulation) interruptNode(n *node) {
	run := n.acceptor
	if run == nil || !run.Interrupt(run.GetVotingSession()) || n.hasLostDisk {
		return
	}
	s.schedule(s.random.Int64N(60), func() { endWait(run, collection.BasisMemory) })
}

// injectSnapshot interrupts one node, or takes its snapshot and resumes that later.
func (s *simulation) injectSnapshot() {
	if !s.isFaulty() {
		return
	}
	s.schedule(1+s.random.Int64N(300), s.injectSnapshot)
	n := pick(s, s.nodes...)
	if n.acceptor == nil || !n.acceptor.IsRecovered() || s.random.IntN(3) == 0 {
		s.interruptNode(n)
		return
	}
	disk, startLength := acceptortest.NewDisk(n.disk.Journal), n.startLength
	snapshot := n.acceptor.Clone(disk)
	s.schedule(s.random.Int64N(pick[int64](s, 30, 300)), func() {
		if n.acceptor == nil || !s.isFaulty() || !s.canLoseDisk(n) {
			return
		}
		n.acceptor, n.disk, n.startLength, n.syncedLength, n.hasLostDisk = snapshot, disk, startLength, len(disk.Journal), true
		if s.defect != votesAfterResume {
			s.interruptNode(n)
		}
		n.startPullers()
	})
}

func runWithSnapshots(seed uint64, bug defect) error {
	s := newSimulation(seed, bug)
	s.hasSnapshots = true
	s.schedule(200, s.injectSnapshot)
	return s.run()
}

func TestSimulationWithMemorySnapshots(t *testing.T) {
	runSchedules(*scheduleCount, func(seed uint64) bool {
		err := runWithSnapshots(seed, noDefect)
		if err != nil {
			t.Errorf("-seed %d: %v", seed, err)
		}
		return err == nil
	})
}

// In this schedule a node resumes from a snapshot of a founding that the others have repeated, before any write.
func TestKnownIssueResumedFoundingDisplacesAnUnusedDisk(t *testing.T) {
	require.KnownIssue(t, errors.Is(runWithSnapshots(782334, noDefect), acceptor.ErrRefillRequired), false, true)
}

func TestHighWaterMarksAloneDoNotProtectResumedNode(t *testing.T) {
	expectSafetyViolation(t, func(seed uint64) error { return runWithSnapshots(seed, votesAfterResume) })
}
