package acceptor

import (
	"errors"
	"fmt"
	"slices"

	"tolvera.example/oncopool/internal/platform/wire"
	"tolvera.example/oncopool/internal/store/collection"
	"tolvera.example/oncopool/internal/store/protocol"
)

// storageFormat is the version of the layout in records.go and of metadata. Format 1 lacks prefixVolatileContent and the fields after SeenHighWaterMarks.
const storageFormat = 2

// ErrAlreadyInitialized reports an Initialize of a node that is a member of a store.
var ErrAlreadyInitialized = errors.New("the data directory already belongs to a store")

// metadata is the durable state of a node other than its records.
type metadata struct {
	Format int
	Name   string
	// Membership has only its Members in format 1.
	protocol.Membership
	// IsInitialized is set by Initialize and by a completed recovery, so it is clear on a wiped disk.
	IsInitialized bool
	// IsFounding is set by Initialize, and RestoreID by MarkRestored. Reinitialize sets both. A completed recovery clears both.
	IsFounding bool
	RestoreID  uint64
	Vector     protocol.Vector
	// Sessions lists the latest runs that wrote this disk, oldest first.
	Sessions []Session
	// Cursors records how much of each peer's log this disk holds.
	Cursors []Cursor
	// HighWaterMark is that of the latest run that voted. Its LogEnd is 0 until that run has stopped voting.
	HighWaterMark HighWaterMark `cbor:"Stamp"`
	// SeenHighWaterMarks holds the highest high-water mark of each node that a peer has listed.
	SeenHighWaterMarks []HighWaterMark `cbor:"SeenStamps"`
	// CollectedSessionIDs, EndedSessionIDs, Collections, Generations and Abandonments are those of the History.
	CollectedSessionIDs []uint64
	EndedSessionIDs     []uint64 `cbor:",omitempty"`
	Collections         []Collection
	Generations         []Generation
	Abandonments        []Abandonment `cbor:",omitempty"`
	// Grants holds the grant of the highest incarnation that each node has claimed.
	Grants []Grant
	// Origin is zero, or the end of the peer's log that this log continues.
	Origin Cursor
	// Seal is that of the latest clean stop under these members, or zero.
	Seal collection.Seal
	// Presumptions has an element for each member, from a recovery without a silent node until every log has been copied.
	// It is never modified in place.
	Presumptions []Presumption `cbor:",omitempty"`
}

// Initialize marks storage as a founding member of a new store. The caller syncs it.
func Initialize(storage Storage, name string, members []string) error {
	if !slices.Contains(members, name) {
		return fmt.Errorf("node %q is not one of the store nodes %v", name, members)
	}
	return Reinitialize(storage, name, members, 0)
}

// Reinitialize makes storage count as an empty backup, for a store that has lost a majority of its disks. The node
// takes the members from a peer with data, if there is one. restoreID is that of MarkRestored. The caller syncs storage.
func Reinitialize(storage Storage, name string, members []string, restoreID uint64) error {
	state, err := loadMetadata(storage, name, members)
	if err != nil {
		return err
	}
	if state.IsInitialized {
		return ErrAlreadyInitialized
	}
	state.IsInitialized, state.IsFounding, state.RestoreID = true, true, restoreID
	storage.Apply(state.encode())
	return nil
}

// MarkRestored records that storage is a copy of a backup. restoreID is the current
// time in any unit. The caller syncs storage.
func MarkRestored(storage Storage, name string, members []string, restoreID uint64) error {
	state, err := loadMetadata(storage, name, members)
	if err != nil {
		return err
	}
	// The backup's own entry covers a clock that is behind an earlier restore.
	previous := (&Acceptor{storage: storage}).loadHeader(restoreKey)
	state.RestoreID = max(restoreID, previous.Ballot.Round+1)
	storage.Apply(state.encode())
	return nil
}

// Verify returns an error unless storage holds the complete state of the node called name.
func Verify(storage Storage, name string, members []string) error {
	state, err := loadMetadata(storage, name, members)
	if err == nil && !state.IsInitialized {
		return errors.New("the data is not from a node that was initialized or had recovered")
	}
	return err
}

// loadMetadata uses members only if storage is empty.
func loadMetadata(storage Storage, name string, members []string) (*metadata, error) {
	state := &metadata{}
	data := storage.Get([]byte{prefixMetadata})
	if data == nil {
		state.Format, state.Name, state.Members = storageFormat, name, members
		state.Vector, state.Cursors = protocol.NewVector(len(members)), make([]Cursor, len(members))
		state.SeenHighWaterMarks, state.Grants = make([]HighWaterMark, len(members)), make([]Grant, len(members))
		return state, nil
	}
	switch err := wire.Unmarshal(data, state); {
	case err != nil:
		return nil, err
	case state.Format < 1 || state.Format > storageFormat:
		return nil, fmt.Errorf("the data has format %d, but this build reads formats 1 to %d", state.Format, storageFormat)
	case state.Name != name:
		// The records state which ballots their node voted for, so they cannot change owner.
		return nil, fmt.Errorf("the data belongs to node %q, not to %q", state.Name, name)
	}
	state.SeenHighWaterMarks = resize(state.SeenHighWaterMarks, len(state.Members), HighWaterMark{})
	state.Grants = resize(state.Grants, len(state.Members), Grant{})
	if state.Format == 1 && state.IsInitialized && !state.IsFounding {
		state.Generations = []Generation{state.inferGeneration()}
	}
	state.Format = storageFormat
	return state, nil
}

func (m *metadata) encode() []Write {
	return []Write{{Key: []byte{prefixMetadata}, Value: wire.Marshal(m)}}
}

// saveMetadata writes the metadata, and holds back every reply until it is durable.
func (a *Acceptor) saveMetadata() {
	a.apply(a.metadata.encode())
	a.metadataWriteCount = a.writeCount.Load()
}
