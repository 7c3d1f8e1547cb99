package collection

import (
	"testing"

	"tolvera.example/oncopool/internal/store/protocol"
)

// This model follows the incarnations of node 0, which stops with any seal or none, and starts on any disk that it has ever had.
// Its peers restart and lose their disks too. The invariants are that no seal applies to a rolled-back disk,
// and that each session of node 0 votes under a higher incarnation than every earlier one.

const maxIncarnation = 4

type sealNode struct {
	state  State
	isLost bool
	// knownIncarnation is the node's element of the vector for node 0.
	knownIncarnation byte
}

type sealState struct {
	nodes [nodeCount]sealNode
	// sealedPeers holds the peers in the seal of each incarnation. sealedIncarnation selects that on the present disk.
	sealedPeers       [maxIncarnation + 1]protocol.NodeSet
	sealedIncarnation byte
	votedIncarnation  byte
	isViolated        bool
}

// sealModel applies editSeal, unless it is nil, to each seal before its use.
type sealModel struct {
	editSeal func(seal *Seal, sources []Source)
}

func (m sealModel) findViolation() (path []sealState, stateCount int) {
	initial := sealState{votedIncarnation: 1}
	for index := range initial.nodes {
		initial.nodes[index] = sealNode{state: StateVoting, knownIncarnation: 1}
	}
	return searchStates(initial, func(s sealState) bool { return s.isViolated }, m.visitSuccessors)
}

func (m sealModel) visitSuccessors(s sealState, visit func(sealState)) {
	if s.votedIncarnation == maxIncarnation {
		return
	}
	for index, n := range s.nodes {
		s.visitFaults(index, visit)
		for peers := range protocol.NodeSet(1 << nodeCount) {
			switch {
			case peers.Contains(index):
			case n.state != StateVoting:
				m.visitRecovery(s, index, peers, visit)
			case index == 0 && peers.Len() == quorumSize-1: // a seal with further peers applies less often
				next := s
				next.nodes[0].state, next.sealedIncarnation = StateRestarted, s.votedIncarnation
				next.sealedPeers[s.votedIncarnation] = peers
				visit(next)
			}
		}
	}
}

func (s sealState) visitFaults(index int, visit func(sealState)) {
	next := s
	next.nodes[index].state = min(s.nodes[index].state, StateRestarted)
	visit(next)
	lostCount := 0
	for otherIndex, other := range s.nodes {
		if other.isLost && otherIndex != index {
			lostCount++
		}
	}
	if lostCount == nodeCount-quorumSize {
		return
	}
	if index != 0 {
		next.nodes[index] = sealNode{state: StateRestarted, isLost: true, knownIncarnation: 1}
		visit(next)
		return
	}
	for incarnation := byte(1); incarnation < s.votedIncarnation; incarnation++ {
		next.nodes[0] = sealNode{state: StateRestarted, isLost: true, knownIncarnation: incarnation}
		next.sealedIncarnation = incarnation
		visit(next)
	}
}

// visitRecovery lets the node at index collect peers at one instant.
func (m sealModel) visitRecovery(s sealState, index int, peers protocol.NodeSet, visit func(sealState)) {
	var sources [nodeCount]Source
	var incarnation byte
	for sourceIndex, n := range s.nodes {
		if peers.With(index).Contains(sourceIndex) {
			sources[sourceIndex], incarnation = Source{State: n.state, IsConfirmed: true}, max(incarnation, n.knownIncarnation)
		}
	}
	if index == 0 {
		seal := Seal{Incarnation: uint64(s.sealedIncarnation), Peers: s.sealedPeers[s.sealedIncarnation]}
		if m.editSeal != nil && seal.Peers != 0 {
			m.editSeal(&seal, sources[:])
		}
		seal.Apply(sources[:], 0, uint64(incarnation))
		s.isViolated = s.nodes[0].isLost && sources[0].State == StateInterrupted
	}
	if FindConfirmedBasis(sources[:]) > BasisMemory {
		return
	}
	if index == 0 {
		incarnation++
		s.isViolated = s.isViolated || incarnation <= s.votedIncarnation
		s.votedIncarnation, s.sealedIncarnation = incarnation, 0
		for peerIndex := range s.nodes {
			if peers.Contains(peerIndex) {
				s.nodes[peerIndex].knownIncarnation = incarnation
			}
		}
	}
	s.nodes[index] = sealNode{state: StateVoting, knownIncarnation: incarnation}
	visit(s)
}

func TestSealModelHasNoViolation(t *testing.T) {
	t.Parallel()
	path, stateCount := sealModel{}.findViolation()
	if path != nil {
		t.Errorf("the invariant fails after these states:%s", formatPath(path))
	}
	t.Logf("%d states", stateCount)
}

func TestSealModelFindsMutants(t *testing.T) {
	for name, editSeal := range map[string]func(*Seal, []Source){
		"any two peers replace those of the seal": func(seal *Seal, sources []Source) {
			for index := 1; index < nodeCount; index++ {
				seal.Peers.Set(index, sources[index].State != StateSilent)
			}
		},
		"a restarted peer counts as running": func(_ *Seal, sources []Source) {
			for index := 1; index < nodeCount; index++ {
				if sources[index].State == StateRestarted {
					sources[index].State = StateInterrupted
				}
			}
		},
		"the seal outlasts one later session": func(seal *Seal, _ []Source) { seal.Incarnation++ },
	} {
		t.Run(name, func(t *testing.T) {
			path, stateCount := sealModel{editSeal}.findViolation()
			if path == nil {
				t.Errorf("none of %d states violates the invariant", stateCount)
			}
			t.Logf("violation after %d steps, in %d states", len(path), stateCount)
		})
	}
}
