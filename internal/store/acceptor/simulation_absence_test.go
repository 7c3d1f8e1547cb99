package acceptor_test

import (
	"errors"
	"slices"
	"testing"

	"tolvera.example/oncopool/internal/store/collection"
	"tolvera.example/oncopool/internal/store/protocol"
)

func (s *simulation) isAbsent(index int) bool {
	return slices.ContainsFunc(s.absentNodes, func(n *node) bool { return n.index == index })
}

// addAbsence plans the absence of one or two nodes. Every recovery stops waiting for its silent peers at random times.
func (s *simulation) addAbsence() {
	s.limitsRollbacks, s.maxLostCount, s.faultInterval = true, pick(s, 0, 1, 1, 2), 3000
	s.schedule(s.random.Int64N(300), func() { s.isAbsenceDue = true })
	s.schedule(1, s.endRandomWait)
}

func (s *simulation) endRandomWait() {
	if n := pick(s, s.nodes...); n.acceptor != nil {
		endWait(n.acceptor, collection.BasisSpareDisk)
	}
	s.schedule(1+s.random.Int64N(10), s.endRandomWait)
}

// startDueAbsence cuts off voter, and perhaps another node, right after a vote. Most nodes crash at the same instant.
func (s *simulation) startDueAbsence(voter *node) {
	if !s.isAbsenceDue || !s.isFaulty() {
		return
	}
	s.isAbsenceDue, s.absentNodes = false, []*node{voter}
	if len(s.nodes) == protocol.MaxNodeCount && s.random.IntN(3) == 0 {
		s.absentNodes = append(s.absentNodes, pick(s, s.nodes...))
	}
	for _, n := range s.nodes {
		if s.random.IntN(5) > 0 {
			s.schedule(0, n.crash)
		}
	}
	s.extraFaultDuration = s.now
	s.schedule(faultDuration, s.endAbsence)
}

// endAbsence lets the absent nodes return. Four nodes with intact disks must recover first, or else the schedule stalls.
func (s *simulation) endAbsence() {
	present := slices.DeleteFunc(slices.Clone(s.nodes), func(n *node) bool { return s.isAbsent(n.index) })
	hasFixedMembers := len(s.nodes) == protocol.MaxNodeCount && s.memberships[0].Version == 0 && !s.isChangingMembers
	mustRecover := hasFixedMembers && len(present) == protocol.MaxNodeCount-1 && !slices.ContainsFunc(present, (*node).isUnfitSource)
	isRecovering := slices.ContainsFunc(present, func(n *node) bool { return n.acceptor == nil || !n.acceptor.IsRecovered() })
	if mustRecover && isRecovering {
		s.schedule(100, s.endAbsence)
		return
	}
	s.absentNodes = nil
}

// isUnfitSource reports whether the node's disk is lost, or has not voted since its initialization.
func (n *node) isUnfitSource() bool {
	return n.hasLostDisk || n.acceptor != nil && !n.acceptor.NewPullRequest(n.members[0]).HasVoted
}

func runWithAbsence(seed uint64, bug defect, abandonsAccepts bool) error {
	s := newSimulation(seed, bug)
	// Three nodes have no spare disk, so most schedules get five.
	for attempt := uint64(1); len(s.nodes) < protocol.MaxNodeCount && seed%3 > 0; attempt++ {
		s = newSimulation(seed+attempt<<32, bug)
	}
	s.hasFences, s.abandonsAccepts, s.sealsDisks = true, abandonsAccepts, seed%5 < 2
	s.addAbsence()
	if seed%8 < 2 {
		s.enablePartialRecovery(seed)
	}
	if s.isChangingMembers {
		s.maxLostCount = protocol.MaxNodeCount / 2 // each added node counts as lost
	}
	return s.run()
}

func TestSimulationWithAbsentNodes(t *testing.T) {
	runSchedules(*scheduleCount/4, func(seed uint64) bool {
		err := errors.Join(runWithAbsence(seed, noDefect, false), runWithAbsence(seed, noDefect, true))
		if err != nil {
			t.Errorf("-seed %d: %v", seed, err)
		}
		return err == nil
	})
}

func TestSimulationFindsDefectsWithAbsentNodes(t *testing.T) {
	t.Run("a bare majority of restarted disks recovers", func(t *testing.T) {
		expectSafetyViolation(t, func(seed uint64) error { return runWithAbsence(seed, trustsBareMajority, false) })
	})
	t.Run("a node that lost its promises reports no mark", func(t *testing.T) {
		expectSafetyViolation(t, func(seed uint64) error { return runWithAbsence(seed, claimsAllMarks, true) })
	})
}

// canRollBack reports whether the schedule allows the node an earlier copy of its disk.
func (n *node) canRollBack() bool {
	return !n.limitsRollbacks || !slices.ContainsFunc(n.nodes, func(other *node) bool { return other != n && other.isRolledBack })
}

// sealDisk makes half of the stops clean ones, with any set of peers.
func (n *node) sealDisk() {
	if n.random.IntN(2) == 0 {
		return
	}
	var peerNames []string
	for _, peer := range n.nodes {
		if !n.isAbsent(peer.index) && n.random.IntN(4) > 0 {
			peerNames = append(peerNames, n.members[peer.index])
		}
	}
	n.hasLostDisk = n.hasLostDisk && !n.acceptor.IsRecovered()
	n.acceptor.Seal(peerNames)
	n.syncedLength, n.isRolledBack = len(n.disk.Journal), n.isRolledBack && n.hasLostDisk
}
