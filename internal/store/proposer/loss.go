package proposer

import (
	"hash/crc32"
	"slices"

	"tolvera.example/oncopool/internal/store/kv"
	"tolvera.example/oncopool/internal/store/protocol"
)

// A mirror's versions never decrease, so after a rollback of the store they would hide the next writes.
// A node on an old disk has a new session, and lists its whole directory. The mirror compares that with its registers.

// nodeView holds all that one session of a node has listed before position.
type nodeView struct {
	position protocol.Position
	entries  map[string]RegisterVersion
	// isCompared is set once a quorum with this session has held every register of the mirror.
	isCompared bool
}

// RegisterVersion identifies the state of a register without its data.
type RegisterVersion struct {
	Version  uint64 `json:"version"`
	Checksum uint32 `json:"checksum"`
}

// NewRegisterVersion returns the RegisterVersion of a register with version and data.
func NewRegisterVersion(version uint64, data []byte) RegisterVersion {
	return RegisterVersion{version, crc32.ChecksumIEEE(data)}
}

// Covers reports whether v is the state other of the entry called name, or a later one.
// Several nodes can raise kv.RestoreKey to one version, each with its own data.
func (v RegisterVersion) Covers(name string, other RegisterVersion) bool {
	return v.Version > other.Version || v.Version == other.Version && (v.Checksum == other.Checksum || name == kv.RestoreKey)
}

// getIndexIn returns the log index from which the session sessionID answers a request at position.
func getIndexIn(sessionID uint64, position protocol.Position) uint64 {
	if position.SessionID != sessionID {
		return 0
	}
	return position.Index
}

// extend takes the reply to a request at start. It skips one that would leave a gap, as after a late reply of another session.
func (v *nodeView) extend(start protocol.Position, reply *protocol.Reply) {
	sessionID := reply.Position.SessionID
	if getIndexIn(sessionID, start) > getIndexIn(sessionID, v.position) {
		return
	}
	if v.position.SessionID != sessionID || v.entries == nil {
		*v = nodeView{position: reply.Position, entries: map[string]RegisterVersion{}}
	}
	v.position.Index = max(v.position.Index, reply.Position.Index)
	for _, entry := range reply.Directory {
		if entry.Version >= v.entries[entry.Name].Version {
			v.entries[entry.Name] = NewRegisterVersion(entry.Version, entry.Data)
		}
	}
}

// HasLoss reports whether a quorum has lacked a version that the mirror holds. The mirror is then wrong for good.
func (m *Mirror) HasLoss() bool { return m.hasLoss }

// detectLoss runs when a quorum has listed its changes. A quorum that had a register before the round shares a node with it.
func (r *Round) detectLoss() {
	m, quorum := r.mirror, make([]*nodeView, 0, protocol.MaxNodeCount)
	for nodeIndex, end := range r.endPositions {
		if !r.succeeded.Contains(nodeIndex) {
			continue
		}
		view := &m.views[nodeIndex]
		if view.position.SessionID != end.SessionID || view.position.Index < end.Index {
			return // A later round compares this node.
		}
		quorum = append(quorum, view)
	}
	if !slices.ContainsFunc(quorum, func(view *nodeView) bool { return !view.isCompared }) {
		return
	}
	for name, register := range r.confirmed.Registers {
		confirmed := NewRegisterVersion(register.Version, register.Data)
		m.hasLoss = m.hasLoss || !slices.ContainsFunc(quorum, func(view *nodeView) bool { return view.entries[name].Covers(name, confirmed) })
	}
	if r.confirmed == m.snapshot {
		for _, view := range quorum {
			view.isCompared = true
		}
	}
}
