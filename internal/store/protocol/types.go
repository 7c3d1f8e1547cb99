package protocol

import (
	"cmp"
	"crypto/sha256"
	"slices"
)

// Size limits. A request past one of them is refused.
const (
	MaxKeyBytes      = 512
	MaxValueBytes    = 16 << 20
	MaxChunkCount    = 16384
	MaxRegisterBytes = 2 << 20
	MaxFamilyCount   = 256
)

// GetQuorumSize returns the size of a majority of nodeCount nodes.
func GetQuorumSize(nodeCount int) int { return nodeCount/2 + 1 }

// Space is a key space. Its values are part of the stored format.
type Space byte

// The key spaces.
const (
	// SpaceValue holds write-once values.
	SpaceValue Space = 'v'
	// SpaceRegister holds compare-and-swap registers.
	SpaceRegister Space = 'r'
	// SpaceDirectory holds the highest published version of each directory register.
	// The round of a record's ballot is that version.
	SpaceDirectory Space = 'd'
	// SpaceChunk holds chunks under their Hash.
	SpaceChunk Space = 'c'
	// SpaceFamily holds the log index of the base of each family of chunks. It is local to a node, and has no log entries.
	SpaceFamily Space = 'f'
)

// Key is a Space followed by a name.
type Key string

// NewKey returns the key of name in space.
func NewKey(space Space, name string) Key { return Key(string(rune(space)) + name) }

// Space returns the key space of a key, which must not be empty.
func (k Key) Space() Space { return Space(k[0]) }

// Name returns the key without its space.
func (k Key) Name() string { return string(k[1:]) }

// Hash is the first 128 bits of a chunk's SHA-256.
type Hash [16]byte

// HashChunk returns the hash under which chunk is stored.
func HashChunk(chunk []byte) Hash {
	digest := sha256.Sum256(chunk)
	return Hash(digest[:len(Hash{})])
}

// Vector is a crash vector: the newest known incarnation of each node, followed by a
// counter that a node increments to discard its promises. It is never modified in place.
// Its length determines the quorum. When a store grows, the counter becomes the first added node's previous incarnation.
type Vector []uint64

// NewVector returns the initial vector of a store of nodeCount nodes.
func NewVector(nodeCount int) Vector { return make(Vector, nodeCount+1) }

// GetNodeCount returns the size of the store that v belongs to.
func (v Vector) GetNodeCount() int { return len(v) - 1 }

// Covers reports whether v is at least as long as other, and has no lower element.
func (v Vector) Covers(other Vector) bool {
	if len(v) < len(other) {
		return false
	}
	for index, element := range other {
		if v[index] < element {
			return false
		}
	}
	return true
}

// Merge returns the element-wise maximum of two vectors, with the length of the longer one.
func (v Vector) Merge(other Vector) Vector {
	if v.Covers(other) {
		return v
	}
	merged := make(Vector, max(len(v), len(other)))
	copy(merged, v)
	for index, element := range other {
		merged[index] = max(merged[index], element)
	}
	return merged
}

// Increment returns v with the element at index increased by 1.
func (v Vector) Increment(index int) Vector {
	incremented := slices.Clone(v)
	incremented[index]++
	return incremented
}

// Epoch returns the sum of the elements, which grows whenever the vector does.
func (v Vector) Epoch() uint64 {
	var sum uint64
	for _, element := range v {
		sum += element
	}
	return sum
}

// Ballot orders the proposals for one key. The zero Ballot is lower than every proposal's.
type Ballot struct {
	// Epoch is that of the vector under which the ballot was prepared.
	Epoch      uint64
	Round      uint64
	ProposerID uint64
}

// IsBelow reports whether b is ordered before other.
func (b Ballot) IsBelow(other Ballot) bool {
	return cmp.Or(cmp.Compare(b.Epoch, other.Epoch), cmp.Compare(b.Round, other.Round), cmp.Compare(b.ProposerID, other.ProposerID)) < 0
}

// IsFence reports whether b is the ballot of a fence: a record of a write-once key which states that no lower ballot
// can be chosen. It holds no value and is never final. All readers share these ballots, because they propose the same.
func (b Ballot) IsFence() bool { return b.Round > 0 && b.ProposerID == 0 }

// Header describes the record that a node holds for a key. It is zero if there is none.
type Header struct {
	Ballot Ballot
	// IsVote is set if the node accepted Ballot from its proposer. A record copied from
	// a peer is no vote, because the copy may contradict a promise.
	IsVote bool
	// IsChosen is set if a quorum is known to have voted for Ballot.
	IsChosen bool
	// HasIndexNames is set if the node has stored Value.IndexNames with the record.
	HasIndexNames bool
}

// Value is the content of a record.
type Value struct {
	Body   []byte
	Hashes []Hash
	// Chunks is nil or parallel to Hashes. A nil element is a chunk that was not sent.
	Chunks [][]byte
	// IndexNames are write-once names, under each of which a node stores a record without a value before it stores this one.
	// They travel with every accept and every copy, and with each reply until the value is known to be chosen. AppendValue omits them.
	IndexNames []string
}

// Operation is what a Request asks for.
type Operation byte

// The operations of a client.
const (
	// OperationRead returns the header of Key, and its value if IsValueRequested.
	OperationRead Operation = iota + 1
	// OperationPrepare asks for a promise of Ballot, and returns the header and value of Key.
	OperationPrepare
	// OperationAccept asks for a durable vote for Value at Ballot.
	OperationAccept
	// OperationPublish durably stores the chosen register versions in Directory.
	OperationPublish
	// OperationSyncDirectory returns the directory records from Position on.
	OperationSyncDirectory
	// OperationReadBases returns a stored chunk of each family in Value.Body that has one, as the chunks of a value.
	OperationReadBases
	// OperationListRegisters returns a page of the registers from Key on whose names start with Value.Body, as the entries
	// in the body of a value. Nodes before network version 3 refuse it.
	OperationListRegisters
	// OperationListIndex is OperationListRegisters for the index entries of accepts. It returns at most Position.Index of them.
	OperationListIndex
)

// Position is an index into the log of one run of one node.
type Position struct {
	SessionID uint64
	Index     uint64
}

// Request is a call from a client to a node. A node executes it only if Vector covers
// its own, so all successful replies to one request come from one set of incarnations.
type Request struct {
	Operation        Operation
	Vector           Vector
	Key              Key
	Ballot           Ballot
	IsValueRequested bool
	// IsPromiseRequested asks a read for Reply.Promised.
	IsPromiseRequested bool
	Value              Value
	Position           Position
	Directory          []DirectoryEntry
}

// Status is the outcome of a Request at one node.
type Status byte

// The statuses of a Reply.
const (
	// StatusUnavailable means that the node is recovering, overloaded or unreachable.
	StatusUnavailable Status = iota
	StatusOK
	// StatusRejected means that the node promised a higher ballot or holds the chosen value.
	StatusRejected
	// StatusStaleVector means that the request's vector does not cover the node's.
	StatusStaleVector
	// StatusMissingChunks means that the node lacks a chunk that the request omitted.
	StatusMissingChunks
	// StatusDenied means that the client may not write the key.
	StatusDenied
)

// DirectoryEntry is a published version of a directory register.
type DirectoryEntry struct {
	Name    string
	Version uint64
	Data    []byte
}

// Reply is a node's result of a Request.
type Reply struct {
	Status Status
	// Vector and Membership are set with StatusStaleVector.
	Vector     Vector
	Membership *Membership
	// Promised is set with StatusRejected. For a read that requests it, it is the promise above Header, if there is one.
	Promised Ballot
	Header   Header
	// Value belongs to Header, with all its chunks. It is nil unless it was requested.
	Value *Value

	// The result of OperationSyncDirectory. Position is where the next request continues.
	// OperationListRegisters and OperationListIndex set IsTruncated too.
	Directory   []DirectoryEntry
	Position    Position
	IsTruncated bool
	// LatestChosen is empty, or the encoded Entry that the node last learned to be chosen.
	LatestChosen []byte

	// AcceptRate is the node's load: the accepts of write-once values per second, as their prepares predict them.
	AcceptRate uint64
}

// Entry names one ballot of one key.
type Entry struct {
	Key    Key
	Ballot Ballot
}
