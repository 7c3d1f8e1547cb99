package proposer

import (
	"bytes"
	"maps"
	"math/bits"
	"slices"

	"tolvera.example/oncopool/internal/store/kv"
	"tolvera.example/oncopool/internal/store/protocol"
)

// maxWriteBackBytes bounds the request of a Round that publishes entries.
const maxWriteBackBytes = 4 << 20

// Mirror is a client's copy of the directory registers. No operation returns a version of such
// a register before a quorum holds it as published. The changes since the last round at any quorum
// therefore include every completed write, and a mirror never competes with a writer for a ballot.
type Mirror struct {
	positions []protocol.Position
	// registers holds the versions that a quorum is known to hold, and unconfirmed the newer ones.
	registers   map[string]kv.Register
	unconfirmed map[string]*unconfirmedEntry
	// snapshot is nil if registers changed after it was taken.
	snapshot *kv.Directory
}

type unconfirmedEntry struct {
	protocol.DirectoryEntry
	// holders reported the entry in rounds of epoch. Earlier holders may have lost their disks.
	holders nodeSet
	epoch   uint64
}

type nodeSet uint

func (s *nodeSet) add(nodeIndex int) { *s |= 1 << nodeIndex }
func (s *nodeSet) count() int        { return bits.OnesCount(uint(*s)) }

// NewMirror returns an empty mirror of a store of nodeCount nodes.
func NewMirror(nodeCount int) *Mirror {
	return &Mirror{positions: make([]protocol.Position, nodeCount), registers: map[string]kv.Register{}, unconfirmed: map[string]*unconfirmedEntry{}}
}

// GetDirectory returns the registers. It returns the same pointer until they change.
func (m *Mirror) GetDirectory() *kv.Directory {
	if m.snapshot == nil {
		m.snapshot = &kv.Directory{Registers: maps.Clone(m.registers)}
	}
	return m.snapshot
}

func (m *Mirror) getQuorumSize() int { return protocol.GetQuorumSize(len(m.positions)) }

func (m *Mirror) isConfirmed(entry protocol.DirectoryEntry) bool {
	return entry.Version <= m.registers[entry.Name].Version
}

func (m *Mirror) confirm(entry protocol.DirectoryEntry) {
	if m.isConfirmed(entry) {
		return
	}
	m.registers[entry.Name], m.snapshot = kv.Register{Version: entry.Version, Data: entry.Data}, nil
	if pending := m.unconfirmed[entry.Name]; pending != nil && pending.Version <= entry.Version {
		delete(m.unconfirmed, entry.Name)
	}
}

// merge takes the changes that a node reported in a round of epoch.
func (m *Mirror) merge(nodeIndex int, reply *protocol.Reply, epoch uint64) {
	for _, entry := range reply.Directory {
		if m.isConfirmed(entry) {
			continue
		}
		pending := m.unconfirmed[entry.Name]
		if pending == nil || pending.Version < entry.Version || pending.Version == entry.Version && pending.epoch < epoch {
			entry.Data = bytes.Clone(entry.Data)
			pending = &unconfirmedEntry{DirectoryEntry: entry, epoch: epoch}
			m.unconfirmed[entry.Name] = pending
		}
		if pending.Version == entry.Version && pending.epoch == epoch {
			pending.holders.add(nodeIndex)
		}
		if pending.holders.count() >= m.getQuorumSize() {
			m.confirm(pending.DirectoryEntry)
		}
	}
	if position := &m.positions[nodeIndex]; position.SessionID != reply.Position.SessionID || position.Index < reply.Position.Index {
		*position = reply.Position
	}
}

// Round brings a Mirror up to date. It lists the changes at a quorum. If it finds a version that
// may be on fewer nodes, it publishes that one too, so that no later reader sees an older one.
type Round struct {
	mirror    *Mirror
	vector    protocol.Vector
	operation protocol.Operation
	// writeBack holds the entries that were unconfirmed when a quorum had listed its changes.
	writeBack            []protocol.DirectoryEntry
	isWriteBackTruncated bool
	isEnded              bool
	succeeded, failed    nodeSet
}

// RoundStatus is what the caller of a Round does next.
type RoundStatus int

// The results of Round.Receive. Only one call returns RoundComplete or RoundFailed.
const (
	RoundPending RoundStatus = iota
	// RoundContinues means to send the round's new request to every node.
	RoundContinues
	// RoundComplete means that the mirror holds every write that completed before NewRound.
	RoundComplete
	// RoundFailed means that another round is needed.
	RoundFailed
)

// NewRound starts a round. Rounds may overlap, and vector covers that of every earlier round.
func (m *Mirror) NewRound(vector protocol.Vector) *Round {
	return &Round{mirror: m, vector: vector, operation: protocol.OperationSyncDirectory}
}

// GetRequestFor returns the round's current request to the node at nodeIndex.
func (r *Round) GetRequestFor(nodeIndex int) protocol.Request {
	return protocol.Request{Operation: r.operation, Vector: r.vector, Position: r.mirror.positions[nodeIndex], Directory: r.writeBack}
}

// Receive takes a node's reply to a request with operation, also after the round has ended.
func (r *Round) Receive(operation protocol.Operation, nodeIndex int, reply *protocol.Reply) RoundStatus {
	if operation == protocol.OperationSyncDirectory && reply.Status == protocol.StatusOK {
		r.mirror.merge(nodeIndex, reply, r.vector.Epoch())
	}
	if r.isEnded {
		return RoundPending
	}
	if operation == r.operation {
		if reply.Status == protocol.StatusOK && !reply.IsTruncated {
			r.succeeded.add(nodeIndex)
		} else {
			r.failed.add(nodeIndex)
		}
	}
	status := r.evaluate(reply)
	r.isEnded = status == RoundComplete || status == RoundFailed
	return status
}

func (r *Round) evaluate(reply *protocol.Reply) RoundStatus {
	m := r.mirror
	hasQuorum := r.succeeded.count() >= m.getQuorumSize()
	switch {
	case hasQuorum && r.operation == protocol.OperationSyncDirectory:
		if len(m.unconfirmed) == 0 {
			return RoundComplete
		}
		r.startWriteBack()
		return RoundContinues
	case hasQuorum:
		for _, entry := range r.writeBack {
			m.confirm(entry)
		}
		if r.isWriteBackTruncated {
			return RoundFailed
		}
		return RoundComplete
	case r.operation == protocol.OperationPublish && !r.isWriteBackTruncated &&
		!slices.ContainsFunc(r.writeBack, func(entry protocol.DirectoryEntry) bool { return !m.isConfirmed(entry) }):
		// The lists of the slower nodes have confirmed the entries first.
		return RoundComplete
	case reply.Status == protocol.StatusStaleVector || reply.IsTruncated || r.failed.count() > len(m.positions)-m.getQuorumSize():
		return RoundFailed
	}
	return RoundPending
}

func (r *Round) startWriteBack() {
	r.operation, r.succeeded, r.failed = protocol.OperationPublish, 0, 0
	byteCount := 0
	for _, name := range slices.Sorted(maps.Keys(r.mirror.unconfirmed)) {
		if r.isWriteBackTruncated = byteCount >= maxWriteBackBytes; r.isWriteBackTruncated {
			break
		}
		entry := r.mirror.unconfirmed[name].DirectoryEntry
		r.writeBack = append(r.writeBack, entry)
		byteCount += len(entry.Name) + len(entry.Data)
	}
}
