package proposer

import (
	"bytes"
	"maps"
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
	views []nodeView
	// registers holds the versions that a quorum is known to hold, and unconfirmed the newer ones.
	registers   map[string]kv.Register
	unconfirmed map[string][]listing
	// snapshot is nil if registers changed after it was taken.
	snapshot *kv.Directory
	hasLoss  bool
}

// listing is the highest version of a register that one session of a node has listed.
type listing struct {
	protocol.DirectoryEntry
	nodeIndex int
	sessionID uint64
	// epoch is that of the round. A node that listed the entry in an earlier one may have lost its disk.
	epoch uint64
}

// NewMirror returns an empty mirror of a store of at least nodeCount nodes.
func NewMirror(nodeCount int) *Mirror {
	return &Mirror{views: make([]nodeView, nodeCount), registers: map[string]kv.Register{}, unconfirmed: map[string][]listing{}}
}

// GetDirectory returns the registers. It returns the same pointer until they change.
func (m *Mirror) GetDirectory() *kv.Directory {
	if m.snapshot == nil {
		m.snapshot = &kv.Directory{Registers: maps.Clone(m.registers)}
	}
	return m.snapshot
}

func (m *Mirror) getQuorumSize() int { return protocol.GetQuorumSize(len(m.views)) }

func (m *Mirror) isConfirmed(entry protocol.DirectoryEntry) bool {
	return entry.Version <= m.registers[entry.Name].Version
}

func (m *Mirror) confirm(entry protocol.DirectoryEntry) {
	if m.isConfirmed(entry) {
		return
	}
	m.registers[entry.Name], m.snapshot = kv.Register{Version: entry.Version, Data: entry.Data}, nil
	m.unconfirmed[entry.Name] = slices.DeleteFunc(m.unconfirmed[entry.Name], func(other listing) bool { return m.isConfirmed(other.DirectoryEntry) })
	if len(m.unconfirmed[entry.Name]) == 0 {
		delete(m.unconfirmed, entry.Name)
	}
}

// addListing records added, and confirms its entry once a quorum has listed that in one epoch.
func (m *Mirror) addListing(added listing) {
	listings := m.unconfirmed[added.Name]
	isSameEntry := func(other listing) bool { return other.Version == added.Version && bytes.Equal(other.Data, added.Data) }
	if index := slices.IndexFunc(listings, isSameEntry); index >= 0 {
		added.Data = listings[index].Data
	} else {
		added.Data = bytes.Clone(added.Data)
	}
	if index := slices.IndexFunc(listings, func(other listing) bool {
		return other.nodeIndex == added.nodeIndex && other.sessionID == added.sessionID
	}); index < 0 {
		listings = append(listings, added)
	} else if listings[index].Version <= added.Version {
		listings[index] = added
	}
	m.unconfirmed[added.Name] = listings
	var holders protocol.NodeSet
	for _, other := range listings {
		if other.epoch == added.epoch && isSameEntry(other) {
			holders = holders.With(other.nodeIndex)
		}
	}
	if holders.Len() >= m.getQuorumSize() {
		m.confirm(added.DirectoryEntry)
	}
}

// merge takes the changes that a node reported in a round of epoch.
func (m *Mirror) merge(nodeIndex int, reply *protocol.Reply, epoch uint64) {
	for _, entry := range reply.Directory {
		if !m.isConfirmed(entry) {
			m.addListing(listing{entry, nodeIndex, reply.Position.SessionID, epoch})
		}
	}
}

// Round brings a Mirror up to date. It lists the changes at a quorum. If it finds a version that
// may be on fewer nodes, it publishes that one too, so that no later reader sees an older one.
type Round struct {
	mirror    *Mirror
	vector    protocol.Vector
	operation protocol.Operation
	// confirmed and startPositions are the mirror's at NewRound.
	confirmed      *kv.Directory
	startPositions [protocol.MaxNodeCount]protocol.Position
	// endPositions is zero for each node that has not listed its changes.
	endPositions [protocol.MaxNodeCount]protocol.Position
	// writeBack holds the entries of those sessions that were unconfirmed when they formed a quorum.
	writeBack            []protocol.DirectoryEntry
	isWriteBackTruncated bool
	isEnded              bool
	succeeded, failed    protocol.NodeSet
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
	for len(m.views) < vector.GetNodeCount() {
		m.views = append(m.views, nodeView{})
	}
	round := &Round{mirror: m, vector: vector, operation: protocol.OperationSyncDirectory, confirmed: m.GetDirectory()}
	for nodeIndex := range m.views {
		round.startPositions[nodeIndex] = m.views[nodeIndex].position
	}
	return round
}

// GetNodeCount returns the number of nodes that get the round's requests.
func (r *Round) GetNodeCount() int { return r.vector.GetNodeCount() }

// GetRequestFor returns the round's current request to the node at nodeIndex.
func (r *Round) GetRequestFor(nodeIndex int) protocol.Request {
	return protocol.Request{Operation: r.operation, Vector: r.vector, Position: r.startPositions[nodeIndex], Directory: r.writeBack}
}

// Receive takes a node's reply to a request with operation, also after the round has ended.
func (r *Round) Receive(operation protocol.Operation, nodeIndex int, reply *protocol.Reply) RoundStatus {
	if operation == protocol.OperationSyncDirectory && reply.Status == protocol.StatusOK {
		r.mirror.merge(nodeIndex, reply, r.vector.Epoch())
		r.mirror.views[nodeIndex].extend(r.startPositions[nodeIndex], reply)
	}
	if r.isEnded {
		return RoundPending
	}
	if operation == r.operation {
		if reply.Status == protocol.StatusOK && !reply.IsTruncated {
			r.succeeded = r.succeeded.With(nodeIndex)
			if operation == protocol.OperationSyncDirectory {
				r.endPositions[nodeIndex] = reply.Position
			}
		} else {
			r.failed = r.failed.With(nodeIndex)
		}
	}
	status := r.evaluate(reply)
	r.isEnded = status == RoundComplete || status == RoundFailed
	return status
}

// IsStalled reports whether a quorum has replied to the write-back without deciding the round. A node refuses
// an entry that it lacks and that the client may not write, and the remaining nodes may be silent.
func (r *Round) IsStalled() bool {
	return !r.isEnded && r.operation == protocol.OperationPublish && r.succeeded.Len()+r.failed.Len() >= protocol.GetQuorumSize(r.GetNodeCount())
}

func (r *Round) evaluate(reply *protocol.Reply) RoundStatus {
	m, quorumSize := r.mirror, protocol.GetQuorumSize(r.GetNodeCount())
	hasQuorum := r.succeeded.Len() >= quorumSize
	switch {
	case hasQuorum && r.operation == protocol.OperationSyncDirectory:
		r.detectLoss()
		r.collectWriteBack()
		if len(r.writeBack) == 0 {
			return RoundComplete
		}
		r.operation, r.succeeded, r.failed = protocol.OperationPublish, 0, 0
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
	case reply.Status == protocol.StatusStaleVector || reply.IsTruncated || r.failed.Len() > r.GetNodeCount()-quorumSize:
		return RoundFailed
	}
	return RoundPending
}

// collectWriteBack ignores the listings of other sessions. The store may have been restored since,
// and an entry of the lost history would be ahead of its register and hide the next writes.
func (r *Round) collectWriteBack() {
	byteCount := 0
	for _, name := range slices.Sorted(maps.Keys(r.mirror.unconfirmed)) {
		var newest protocol.DirectoryEntry
		for _, candidate := range r.mirror.unconfirmed[name] {
			if candidate.sessionID == r.endPositions[candidate.nodeIndex].SessionID && candidate.Version > newest.Version {
				newest = candidate.DirectoryEntry
			}
		}
		if newest.Version == 0 {
			continue
		}
		r.isWriteBackTruncated = byteCount >= maxWriteBackBytes
		if r.isWriteBackTruncated {
			break
		}
		r.writeBack = append(r.writeBack, newest)
		byteCount += len(newest.Name) + len(newest.Data)
	}
}
