package collection

import (
	"bytes"
	"math"
	"slices"
	"testing"
)

// This file is an explicit-state model of a store of five nodes, which decides by the functions of this package.
// It visits every reachable state, with any number of crashes, rollbacks, wipes, interruptions and recoveries.
// Any node can be silent toward any other for any time.
//
// The model follows one write, whose quorum is the first three nodes:
//
//   - A vote is durable. Once all three have voted, each of them that votes on must hold the value.
//   - A promise is in memory until a change of the vector replaces it by a mark. The accept has reached only the last node.
//     While any node holds that value, each of the three must hold some record, or report that it may lack marks.
//
// It leaves these out, which the simulation in package acceptor covers:
//
//   - The vector is one bit for each node, isOpen. The first collection, which only finds an incarnation, is omitted.
//   - For a vote, one collection at a time proceeds page by page. All other collections happen at one instant.
//   - For a vote, the two other nodes always vote and never get the value. No other state of theirs could end
//     a collection sooner, as TestBasisIsMonotonic shows.
//   - A rollback returns to before the write. There are no memory snapshots, duplicate processes or changes of the members.

const (
	nodeCount  = 5
	quorumSize = 3
	noReader   = nodeCount
)

// record is what a node holds of the write. A copy takes the maximum.
type record byte

const (
	recordNone record = iota
	recordPromise
	recordMark
	recordValue
)

type node struct {
	state  State
	record record
	// isOpen is set while the node has the write's vector, and has yet to receive its accept.
	isOpen bool
	// isLost is set from a rollback or a wipe until the node has recovered. No node can read it.
	isLost       bool
	mayLackMarks bool
}

// page is what the reader has collected from one node.
type page struct {
	Source
	// isOutdated is set if the node's status has changed since.
	isOutdated bool
}

// state is one state of the store. reader is the index of the node that collects page by page, or noReader.
type state struct {
	nodes        [nodeCount]node
	pages        [nodeCount]page
	reader       byte
	isConfirming bool
}

// rule is the decision under test.
type rule struct {
	// editSource, if set, falsifies each source before each decision.
	editSource       func(*Source)
	ignoresNewStatus bool
	// maxRollbackCount is the number of disks that can be rolled back at one instant without any node knowing it.
	maxRollbackCount int
	maxBasis         Basis
}

var productionRule = rule{maxRollbackCount: 1, maxBasis: BasisSpareDisk}

// model explores the states of one write under one rule.
type model struct {
	rule
	followsPromise bool
}

func (m *model) getInitialState() state {
	initial := state{reader: noReader}
	for index := range initial.nodes {
		initial.nodes[index] = node{state: StateVoting, isOpen: index < quorumSize && !m.followsPromise}
		if index < quorumSize && m.followsPromise {
			initial.nodes[index].record = recordPromise
		}
	}
	if m.followsPromise {
		initial.nodes[nodeCount-1].record = recordValue
	}
	return initial
}

func (m *model) findViolation() (path []state, stateCount int) {
	return searchStates(m.getInitialState(), m.isViolated, func(current state, visit func(state)) {
		m.visitSuccessors(current, func(next state) { visit(sortNodes(next)) })
	})
}

func (m *model) isViolated(s state) bool {
	quorum := s.nodes[:quorumSize]
	if m.followsPromise {
		isValueHeld := slices.ContainsFunc(s.nodes[:], func(n node) bool { return n.record == recordValue })
		deniesWrite := func(n node) bool { return n.state == StateVoting && n.record == recordNone && !n.mayLackMarks }
		return isValueHeld && slices.ContainsFunc(quorum, deniesWrite)
	}
	isConfirmed := !slices.ContainsFunc(quorum, func(n node) bool { return n.isOpen })
	return isConfirmed && slices.ContainsFunc(quorum, func(n node) bool { return n.state == StateVoting && n.record != recordValue })
}

// sortNodes returns one state for all that differ only in the order of the nodes inside and outside the quorum.
func sortNodes(next state) state {
	for _, pair := range [][2]byte{{0, 1}, {1, 2}, {0, 1}, {3, 4}} {
		left, right := next.encodeNode(pair[0]), next.encodeNode(pair[1])
		if bytes.Compare(left[:], right[:]) > 0 {
			next.swapNodes(pair[0], pair[1])
		}
	}
	return next
}

func (s *state) encodeNode(index byte) (encoded [4]byte) {
	n, p := s.nodes[index], s.pages[index]
	encoded = [4]byte{byte(n.state), byte(n.record), byte(p.State)}
	for bitIndex, isSet := range [...]bool{n.isOpen, n.isLost, n.mayLackMarks, p.IsConfirmed, p.MayLackMarks, p.isOutdated, s.reader == index} {
		if isSet {
			encoded[3] |= 1 << bitIndex
		}
	}
	return encoded
}

func (s *state) swapNodes(left, right byte) {
	s.nodes[left], s.nodes[right] = s.nodes[right], s.nodes[left]
	s.pages[left], s.pages[right] = s.pages[right], s.pages[left]
	if s.reader == left || s.reader == right {
		s.reader = left + right - s.reader
	}
}

func (m *model) visitSuccessors(s state, visit func(state)) {
	faultyCount := byte(quorumSize)
	if m.followsPromise {
		faultyCount = nodeCount
	}
	for index := range faultyCount {
		n := s.nodes[index]
		if n.isOpen {
			// A fault or a page would end the node's vector, so that the write could never be confirmed.
			next := s
			next.nodes[index].isOpen, next.nodes[index].record = false, recordValue
			visit(next)
			continue
		}
		m.visitFaults(s, index, visit)
		if n.state == StateVoting && !n.mayLackMarks {
			continue
		}
		switch {
		case s.reader == index:
			m.visitPages(s, visit)
			continue
		case s.reader == noReader && !m.followsPromise:
			next := s
			next.reader = index
			visit(next)
		}
		m.visitInstantCollections(s, index, visit)
	}
}

func (m *model) visitFaults(s state, index byte, visit func(state)) {
	n := s.nodes[index]
	var lostCount, rollbackCount int
	for otherIndex, other := range s.nodes {
		if other.isLost && otherIndex != int(index) {
			lostCount++
			if other.state == StateRestarted {
				rollbackCount++
			}
		}
	}
	if n.state == StateVoting {
		visit(s.withNode(index, node{state: StateInterrupted, record: n.record, mayLackMarks: n.mayLackMarks}))
	}
	restarted := node{state: min(n.state, StateRestarted), record: n.record, isLost: n.isLost}
	if n.record == recordPromise {
		restarted.record = recordNone
	}
	visit(s.withNode(index, restarted))
	if lostCount == nodeCount-quorumSize {
		return
	}
	visit(s.withNode(index, node{state: StateEmpty, isLost: true}))
	visit(s.withNode(index, node{state: StateOutdated, isLost: true}))
	if rollbackCount < m.maxRollbackCount {
		visit(s.withNode(index, node{state: StateRestarted, isLost: true}))
	}
}

// withNode returns s after a change of the status of the node at index.
func (s state) withNode(index byte, changed node) state {
	s.nodes[index] = changed
	s.pages[index].isOutdated = s.pages[index].State != StateSilent
	if s.reader == index {
		return state{nodes: s.nodes, reader: noReader}
	}
	return s
}

// copyPage makes the node at readerIndex copy the log of the node at sourceIndex, and returns what that reports.
func (m *model) copyPage(s *state, readerIndex, sourceIndex byte) Source {
	reader, source := &s.nodes[readerIndex], &s.nodes[sourceIndex]
	if source.record == recordPromise {
		source.record = recordMark
	}
	reader.record = max(reader.record, source.record)
	return Source{State: source.state, MayLackMarks: source.mayLackMarks}
}

// visitPages follows Acceptor.collectPeer.
func (m *model) visitPages(s state, visit func(state)) {
	for index := range byte(nodeCount) {
		if index == s.reader || s.nodes[index].isOpen {
			continue
		}
		next := s
		hasNewStatus := s.pages[index].isOutdated || s.pages[index].State == StateSilent
		if hasNewStatus && !m.ignoresNewStatus {
			next.isConfirming = false
			for pageIndex := range next.pages {
				next.pages[pageIndex].IsConfirmed = false
			}
		}
		next.pages[index] = page{Source: m.copyPage(&next, s.reader, index)}
		next.pages[index].IsConfirmed = next.isConfirming
		sources := m.listSources(&next, s.reader, next.pages)
		if finished, isFinished := m.finishCollection(next, s.reader, sources); isFinished {
			visit(finished)
			continue
		}
		// The timeout that allows a basis may or may not have passed.
		visit(next)
		next.isConfirming = next.isConfirming || FindBasis(sources[:]) <= m.maxBasis
		visit(next)
	}
}

// visitInstantCollections lets the node at readerIndex collect each set of peers at one instant.
func (m *model) visitInstantCollections(s state, readerIndex byte, visit func(state)) {
	var usableSet int
	for index, n := range s.nodes {
		if index != int(readerIndex) && !n.isOpen {
			usableSet |= 1 << index
		}
	}
	for peerSet := usableSet; peerSet > 0; peerSet = (peerSet - 1) & usableSet {
		next, pages := s, [nodeCount]page{}
		for index := range byte(nodeCount) {
			if peerSet&(1<<index) != 0 {
				pages[index].Source = m.copyPage(&next, readerIndex, index)
				pages[index].IsConfirmed = true
			}
		}
		sources := m.listSources(&next, readerIndex, pages)
		if finished, isFinished := m.finishCollection(next, readerIndex, sources); isFinished {
			visit(finished)
		}
	}
}

func (m *model) listSources(s *state, readerIndex byte, pages [nodeCount]page) (sources [nodeCount]Source) {
	pages[readerIndex].Source = m.copyPage(s, readerIndex, readerIndex)
	pages[readerIndex].IsConfirmed = true
	for index := range sources {
		sources[index] = pages[index].Source
		if m.editSource != nil {
			m.editSource(&sources[index])
		}
	}
	return sources
}

// finishCollection returns s after the collection of the node at index has ended, if sources allow that.
func (m *model) finishCollection(s state, index byte, sources [nodeCount]Source) (next state, isFinished bool) {
	basis := FindConfirmedBasis(sources[:])
	isFinished = basis <= m.maxBasis
	if s.nodes[index].state == StateVoting {
		basis = BasisAllDisks
		isFinished = HasAllMarks(sources[:], basis)
	}
	if !isFinished {
		return s, false
	}
	mayLackMarks := m.followsPromise && !HasAllMarks(sources[:], basis)
	return s.withNode(index, node{state: StateVoting, record: s.nodes[index].record, mayLackMarks: mayLackMarks}), true
}

func TestModelHasNoViolation(t *testing.T) {
	withoutSpareDisk := rule{maxRollbackCount: nodeCount - quorumSize, maxBasis: BasisMemory}
	for name, m := range map[string]*model{
		"vote":                                  {rule: productionRule},
		"promise":                               {rule: productionRule, followsPromise: true},
		"vote, two rollbacks and no spare disk": {rule: withoutSpareDisk},
		"promise, two rollbacks and no spare disk": {rule: withoutSpareDisk, followsPromise: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			path, stateCount := m.findViolation()
			if path != nil {
				t.Errorf("the invariant fails after these states:%s", formatPath(path))
			}
			t.Logf("%d states", stateCount)
		})
	}
}

func TestModelFindsMutants(t *testing.T) {
	mutate := func(edit func(*Source)) rule {
		mutant := productionRule
		mutant.editSource = edit
		return mutant
	}
	replaceState := func(actual, reported State) rule {
		return mutate(func(source *Source) {
			if source.State == actual {
				source.State = reported
			}
		})
	}
	for name, m := range map[string]*model{
		"a bare majority of restarted disks suffices": {rule: replaceState(StateRestarted, StateInterrupted)},
		"an outdated disk is a spare one":             {rule: replaceState(StateOutdated, StateRestarted)},
		"an empty disk is a spare one":                {rule: replaceState(StateEmpty, StateRestarted)},
		"every silent node is excluded":               {rule: mutate(func(source *Source) { source.IsExcluded = true })},
		"one page confirms a source":                  {rule: mutate(func(source *Source) { source.IsConfirmed = true })},
		"a new status keeps the confirmation":         {rule: rule{ignoresNewStatus: true, maxRollbackCount: 1, maxBasis: BasisSpareDisk}},
		"a source without its marks has them":         {rule: mutate(func(source *Source) { source.MayLackMarks = false }), followsPromise: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			path, stateCount := m.findViolation()
			if path == nil {
				t.Errorf("none of %d states violates the invariant", stateCount)
			}
			t.Logf("violation after %d steps, in %d states", len(path), stateCount)
		})
	}
}

func TestFaultModelTwoUnnoticedRollbacksBesideASilentNode(t *testing.T) {
	m := &model{rule: rule{maxRollbackCount: 2, maxBasis: BasisSpareDisk}}
	if path, stateCount := m.findViolation(); path == nil {
		t.Errorf("none of %d states loses the value, so docs/fault-model.md is outdated", stateCount)
	}
}

func TestBasisIsMonotonic(t *testing.T) {
	for code := range int(math.Pow(2*float64(stateCount), nodeCount)) {
		sources := make([]Source, nodeCount)
		for index := range sources {
			sources[index] = Source{State: State(code / 2 % int(stateCount)), IsConfirmed: code%2 == 1}
			code /= 2 * int(stateCount)
		}
		improved := slices.Clone(sources)
		improved[0].State = StateVoting
		if FindConfirmedBasis(improved) > FindConfirmedBasis(sources) {
			t.Fatalf("sources %v have a higher basis than %v", improved, sources)
		}
	}
}
