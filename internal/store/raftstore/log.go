package raftstore

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sort"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"tolvera.example/oncopool/internal/wire"
)

const (
	// formatVersion covers both databases and the commands in the log.
	formatVersion = 1

	logDatabaseName = "log"
	entryKeyPrefix  = 'e'
	// entryOverheadBytes approximates the cost of an entry beyond its payload.
	entryOverheadBytes = 32
	// maxCachedBytes bounds the newest entries that are kept in memory.
	maxCachedBytes = 32 << 20
)

var metadataKey = []byte("a-metadata")

// position identifies a log entry. Of two logs, the one that ends at the later
// position is the more complete.
type position struct{ Term, Index uint64 }

func (p position) isBefore(other position) bool {
	return p.Term < other.Term || p.Term == other.Term && p.Index < other.Index
}

// logMetadata is everything in the log database besides the entries. The commit
// index is absent: a start resumes from the applied index.
type logMetadata struct {
	FormatVersion int
	Members       []string
	Term, Vote    uint64
	// Compacted is the last entry that was dropped from the log.
	Compacted position
	// StateGeneration names the current state database.
	StateGeneration uint64
}

type indexedEntry struct {
	term uint64
	// endOffset is the cumulative size of the log up to and including the entry.
	endOffset uint64
	// cached is nil when the entry must be read from disk.
	cached *raftpb.Entry
}

// logStore is the durable Raft log. It implements raft.Storage.
type logStore struct {
	database *pebble.DB
	// initialCommit is the commit index that InitialState reports.
	initialCommit uint64

	// writeMutex serializes writers and is held during fsync; readers never take it.
	writeMutex sync.Mutex
	mutex      sync.Mutex
	metadata   logMetadata
	// entries[i] describes the entry with index metadata.Compacted.Index+1+i.
	entries []indexedEntry
	// evictedIndex is the index up to which no entry is cached.
	evictedIndex uint64
}

func encodeEntryKey(index uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte{entryKeyPrefix}, index)
}

func decodeEntry(key, value []byte) (*raftpb.Entry, error) {
	if len(key) != 9 || len(value) < 8 {
		return nil, fmt.Errorf("log entry with key %x and %d bytes is corrupt", key, len(value))
	}
	return &raftpb.Entry{
		Index: new(binary.BigEndian.Uint64(key[1:])),
		Term:  new(binary.BigEndian.Uint64(value)),
		Data:  slices.Clone(value[8:]),
	}, nil
}

func openLog(disk *disk, members []string) (*logStore, error) {
	options := &pebble.Options{MemTableSize: 16 << 20, CacheSize: 1 << 20}
	options.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })
	options.Levels[0].BlockSize = 64 << 10
	database, err := disk.openDatabase(logDatabaseName, options)
	if err != nil {
		return nil, err
	}
	log := &logStore{database: database, metadata: logMetadata{FormatVersion: formatVersion, Members: members}}
	if err := log.load(members); err != nil {
		return nil, errors.Join(fmt.Errorf("read the log in %s: %w", disk.directory, err), database.Close())
	}
	return log, nil
}

func (l *logStore) load(members []string) error {
	encoded, err := readKey(l.database, metadataKey)
	if err != nil || encoded == nil {
		return err
	}
	l.metadata = logMetadata{}
	if err := wire.Unmarshal(encoded, &l.metadata); err != nil {
		return err
	}
	if l.metadata.FormatVersion != formatVersion {
		return fmt.Errorf("format version is %d; this program reads version %d", l.metadata.FormatVersion, formatVersion)
	}
	if !slices.Equal(l.metadata.Members, members) {
		return fmt.Errorf("the data belongs to the store nodes %q, but the network lists %q", l.metadata.Members, members)
	}
	prefix := []byte{entryKeyPrefix}
	return scanRange(l.database, prefix, getPrefixEnd(prefix), func(key, value []byte) error {
		entry, err := decodeEntry(key, value)
		if err != nil {
			return err
		}
		if expected := l.getLastIndexLocked() + 1; entry.GetIndex() != expected {
			return fmt.Errorf("found entry %d where entry %d was expected", entry.GetIndex(), expected)
		}
		l.indexEntryLocked(entry)
		return nil
	})
}

func (l *logStore) getLastIndexLocked() uint64 {
	return l.metadata.Compacted.Index + uint64(len(l.entries))
}

func (l *logStore) getEntryLocked(index uint64) *indexedEntry {
	return &l.entries[index-l.metadata.Compacted.Index-1]
}

// indexEntryLocked adds entry, replacing any entries from its index onward.
func (l *logStore) indexEntryLocked(entry *raftpb.Entry) {
	compactedIndex := l.metadata.Compacted.Index
	l.entries = l.entries[:entry.GetIndex()-compactedIndex-1]
	endOffset := uint64(len(entry.GetData()) + entryOverheadBytes)
	if count := len(l.entries); count > 0 {
		endOffset += l.entries[count-1].endOffset
	}
	l.entries = append(l.entries, indexedEntry{term: entry.GetTerm(), endOffset: endOffset, cached: entry})
	l.evictedIndex = max(min(l.evictedIndex, entry.GetIndex()-1), compactedIndex)
	for endOffset-l.getEntryLocked(l.evictedIndex+1).endOffset > maxCachedBytes {
		l.evictedIndex++
		l.getEntryLocked(l.evictedIndex).cached = nil
	}
}

func (l *logStore) getMetadata() logMetadata {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.metadata
}

func (l *logStore) getLastPosition() position {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.entries) == 0 {
		return l.metadata.Compacted
	}
	return position{Term: l.entries[len(l.entries)-1].term, Index: l.getLastIndexLocked()}
}

// save makes the term, vote and entries of MsgStorageAppend messages durable
// with one fsync. It ignores their snapshots.
func (l *logStore) save(messages []*raftpb.Message) error {
	l.writeMutex.Lock()
	defer l.writeMutex.Unlock()
	batch := l.database.NewBatch()
	defer batch.Close()
	previous := l.getMetadata()
	metadata, lastIndex := previous, l.getLastPosition().Index
	var value []byte
	for _, message := range messages {
		if message.GetTerm() != 0 {
			metadata.Term, metadata.Vote = message.GetTerm(), message.GetVote()
		}
		for _, entry := range message.GetEntries() {
			key := encodeEntryKey(entry.GetIndex())
			if entry.GetIndex() <= lastIndex {
				if err := batch.DeleteRange(key, encodeEntryKey(lastIndex+1), nil); err != nil {
					return err
				}
			}
			lastIndex = entry.GetIndex()
			value = append(binary.BigEndian.AppendUint64(value[:0], entry.GetTerm()), entry.GetData()...)
			if err := batch.Set(key, value, nil); err != nil {
				return err
			}
		}
	}
	if metadata.Term != previous.Term || metadata.Vote != previous.Vote {
		if err := setMetadata(batch, metadata); err != nil {
			return err
		}
	}
	if batch.Empty() {
		return nil
	}
	if err := batch.Commit(pebble.Sync); err != nil {
		return err
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.metadata = metadata
	for _, message := range messages {
		for _, entry := range message.GetEntries() {
			l.indexEntryLocked(entry)
		}
	}
	return nil
}

func setMetadata(batch *pebble.Batch, metadata logMetadata) error {
	return batch.Set(metadataKey, wire.Marshal(metadata), nil)
}

// dropEntries publishes metadata with the entries that remain, and then deletes
// the entries before endIndex from disk. In this order no reader misses an entry
// that the index lists. The caller holds writeMutex.
func (l *logStore) dropEntries(metadata logMetadata, endIndex uint64) error {
	l.mutex.Lock()
	droppedCount := min(endIndex-l.metadata.Compacted.Index-1, uint64(len(l.entries)))
	l.entries = slices.Clone(l.entries[droppedCount:])
	l.metadata = metadata
	l.mutex.Unlock()
	batch := l.database.NewBatch()
	defer batch.Close()
	if err := errors.Join(setMetadata(batch, metadata), batch.DeleteRange(encodeEntryKey(0), encodeEntryKey(endIndex), nil)); err != nil {
		return err
	}
	return batch.Commit(pebble.Sync)
}

// reset atomically empties the log and switches to the state database
// stateGeneration, which must durably hold the state at start.
func (l *logStore) reset(start position, stateGeneration uint64) error {
	l.writeMutex.Lock()
	defer l.writeMutex.Unlock()
	metadata := l.getMetadata()
	metadata.Compacted, metadata.StateGeneration = start, stateGeneration
	if metadata.Term < start.Term {
		metadata.Term, metadata.Vote = start.Term, raft.None
	}
	return l.dropEntries(metadata, l.getLastPosition().Index+1)
}

// compact drops the entries up to index, which must be durably applied.
func (l *logStore) compact(index uint64) error {
	l.writeMutex.Lock()
	defer l.writeMutex.Unlock()
	metadata := l.getMetadata()
	if index <= metadata.Compacted.Index {
		return nil
	}
	term, err := l.Term(index)
	if err != nil {
		return err
	}
	metadata.Compacted = position{Term: term, Index: index}
	return l.dropEntries(metadata, index+1)
}

// findCompactionIndex returns the highest index that is followed by at least
// retainedBytes of log, or the compacted index if there is none.
func (l *logStore) findCompactionIndex(retainedBytes uint64) uint64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	count := sort.Search(len(l.entries), func(i int) bool {
		return l.entries[len(l.entries)-1].endOffset-l.entries[i].endOffset < retainedBytes
	})
	return l.metadata.Compacted.Index + uint64(count)
}

func (l *logStore) getConfState() *raftpb.ConfState {
	confState := &raftpb.ConfState{}
	for index := range l.getMetadata().Members {
		confState.Voters = append(confState.Voters, uint64(index+1))
	}
	return confState
}

func (l *logStore) describeSnapshot(at position) *raftpb.Snapshot {
	return &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{ConfState: l.getConfState(), Index: &at.Index, Term: &at.Term}}
}

// InitialState implements raft.Storage. Membership is fixed.
func (l *logStore) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	metadata := l.getMetadata()
	return &raftpb.HardState{Term: &metadata.Term, Vote: &metadata.Vote, Commit: &l.initialCommit}, l.getConfState(), nil
}

// Entries implements raft.Storage.
func (l *logStore) Entries(low, high, maxSize uint64) ([]*raftpb.Entry, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if low <= l.metadata.Compacted.Index {
		return nil, raft.ErrCompacted
	}
	if high > l.getLastIndexLocked()+1 {
		return nil, raft.ErrUnavailable
	}
	var entries []*raftpb.Entry
	var size uint64
	for index := low; index < high; index++ {
		entry := l.getEntryLocked(index).cached
		if entry == nil {
			key := encodeEntryKey(index)
			value, err := readKey(l.database, key)
			if err == nil {
				entry, err = decodeEntry(key, value)
			}
			if err != nil {
				return nil, err
			}
		}
		if size += uint64(len(entry.GetData()) + entryOverheadBytes); size > maxSize && index > low {
			break
		}
		entries = append(entries, entry)
	}
	return entries, nil
}

// Term implements raft.Storage.
func (l *logStore) Term(index uint64) (uint64, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	switch compacted := l.metadata.Compacted; {
	case index < compacted.Index:
		return 0, raft.ErrCompacted
	case index == compacted.Index:
		return compacted.Term, nil
	case index > l.getLastIndexLocked():
		return 0, raft.ErrUnavailable
	}
	return l.getEntryLocked(index).term, nil
}

// FirstIndex implements raft.Storage.
func (l *logStore) FirstIndex() (uint64, error) { return l.getMetadata().Compacted.Index + 1, nil }

// LastIndex implements raft.Storage.
func (l *logStore) LastIndex() (uint64, error) { return l.getLastPosition().Index, nil }

// Snapshot implements raft.Storage. The result is only a lower bound: the sender
// streams the current state and sends that state's position instead.
func (l *logStore) Snapshot() (*raftpb.Snapshot, error) {
	return l.describeSnapshot(l.getMetadata().Compacted), nil
}
