package proposer

import (
	"bytes"
	"maps"
	"math/bits"

	"tolvera.example/oncopool/internal/store/kv"
	"tolvera.example/oncopool/internal/store/paxosstore/protocol"
)

// Mirror is a client's copy of the published directory registers. A swap or a read of such
// a register returns only after a quorum has stored its version as published. The changes
// since the last round at any quorum therefore include every completed write, and a mirror
// never has to resolve a ballot.
type Mirror struct {
	positions []protocol.Position
	registers map[string]kv.Register
	// snapshot is nil if registers changed after it was taken.
	snapshot *kv.Directory
}

// NewMirror returns an empty mirror of a store of nodeCount nodes.
func NewMirror(nodeCount int) *Mirror {
	return &Mirror{positions: make([]protocol.Position, nodeCount), registers: map[string]kv.Register{}}
}

// GetDirectory returns the registers. It returns the same pointer until they change.
func (m *Mirror) GetDirectory() *kv.Directory {
	if m.snapshot == nil {
		m.snapshot = &kv.Directory{Registers: maps.Clone(m.registers)}
	}
	return m.snapshot
}

// Round is one request of a Mirror to every node.
type Round struct {
	mirror *Mirror
	vector protocol.Vector
	// Bit i is set if node i has replied in full, or has not.
	completeNodes, incompleteNodes uint
}

// RoundStatus is the state of a Round.
type RoundStatus int

// The states of a Round.
const (
	RoundPending RoundStatus = iota
	// RoundComplete means that the mirror holds every write that completed before NewRound.
	RoundComplete
	// RoundFailed means that another round is needed.
	RoundFailed
)

// NewRound starts a round under vector. Rounds may overlap.
func (m *Mirror) NewRound(vector protocol.Vector) *Round { return &Round{mirror: m, vector: vector} }

// GetRequestFor returns the round's request to the node at nodeIndex.
func (r *Round) GetRequestFor(nodeIndex int) protocol.Request {
	return protocol.Request{Operation: protocol.OperationSyncDirectory, Vector: r.vector, Position: r.mirror.positions[nodeIndex]}
}

// Receive merges the reply of the node at nodeIndex into the mirror, also after the round has ended.
func (r *Round) Receive(nodeIndex int, reply *protocol.Reply) RoundStatus {
	m := r.mirror
	if reply.Status == protocol.StatusOK {
		for _, entry := range reply.Directory {
			if entry.Version > m.registers[entry.Name].Version {
				m.registers[entry.Name] = kv.Register{Version: entry.Version, Data: bytes.Clone(entry.Data)}
				m.snapshot = nil
			}
		}
		if position := &m.positions[nodeIndex]; position.SessionID != reply.Position.SessionID || position.Index < reply.Position.Index {
			*position = reply.Position
		}
	}
	if reply.Status == protocol.StatusOK && !reply.IsTruncated {
		r.completeNodes |= 1 << nodeIndex
	} else {
		r.incompleteNodes |= 1 << nodeIndex
	}
	quorumSize := protocol.GetQuorumSize(len(m.positions))
	switch {
	case bits.OnesCount(r.completeNodes) >= quorumSize:
		return RoundComplete
	case reply.Status == protocol.StatusStaleVector || reply.IsTruncated || bits.OnesCount(r.incompleteNodes) > len(m.positions)-quorumSize:
		return RoundFailed
	}
	return RoundPending
}
