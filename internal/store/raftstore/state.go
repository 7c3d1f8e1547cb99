package raftstore

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"go.etcd.io/raft/v3/raftpb"

	"tolvera.example/oncopool/internal/store/kv"
	"tolvera.example/oncopool/internal/store/raftstore/protocol"
	"tolvera.example/oncopool/internal/varint"
	"tolvera.example/oncopool/internal/wire"
)

// The key spaces of the state database.
const (
	prefixApplied   = 'a' // the position of the last applied entry
	prefixChunk     = 'c' // hash -> data
	prefixDirectory = 'd' // index of a directory register's last write -> its key
	prefixRegister  = 'r' // key -> storedRegister
	prefixSwap      = 's' // id of a successful swap -> nothing
	prefixValue     = 'v' // key -> length-prefixed body, chunk hashes
)

const (
	stateNamePrefix    = "state-"
	directoryPageBytes = 2 << 20
)

var errPageFull = errors.New("directory page is full")

func encodeKey[T string | []byte](prefix byte, suffix T) []byte {
	return append(append(make([]byte, 0, 1+len(suffix)), prefix), suffix...)
}

func encodeDirectoryKey(index uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte{prefixDirectory}, index)
}

type storedRegister struct {
	Version uint64
	Data    []byte
	// Index is the log index of the last write.
	Index uint64
}

// stateDatabase is the replicated state machine. It has no write-ahead log: a
// crash returns it to an earlier applied position, and the Raft log replays the rest.
type stateDatabase struct {
	*pebble.DB
	disk       *disk
	generation uint64
	// referenceCount keeps a replaced database open for its remaining readers.
	referenceCount atomic.Int64
	// isObsolete makes the last release delete the files.
	isObsolete atomic.Bool
}

func formatStateName(generation uint64) string { return fmt.Sprint(stateNamePrefix, generation) }

// openState returns the database with one reference.
func openState(disk *disk, generation uint64) (*stateDatabase, error) {
	options := &pebble.Options{
		DisableWAL: true, MemTableSize: 32 << 20, CacheSize: 192 << 20, LBaseMaxBytes: 512 << 20,
		CompactionConcurrencyRange: func() (int, int) { return 1, 3 },
	}
	options.Levels[0] = pebble.LevelOptions{BlockSize: 16 << 10, FilterPolicy: bloom.FilterPolicy(10)}
	options.TargetFileSizes[0] = 8 << 20
	database, err := disk.openDatabase(formatStateName(generation), options)
	if err != nil {
		return nil, err
	}
	state := &stateDatabase{DB: database, disk: disk, generation: generation}
	state.referenceCount.Store(1)
	return state, nil
}

// removeOtherStates deletes what an interrupted snapshot transfer left behind.
func removeOtherStates(disk *disk, generation uint64) error {
	names, err := disk.fileSystem.List(disk.directory)
	for _, name := range names {
		if strings.HasPrefix(name, stateNamePrefix) && name != formatStateName(generation) {
			err = errors.Join(err, disk.fileSystem.RemoveAll(disk.fileSystem.PathJoin(disk.directory, name)))
		}
	}
	return err
}

func (s *stateDatabase) release() {
	if s.referenceCount.Add(-1) > 0 {
		return
	}
	err := s.Close()
	if s.isObsolete.Load() {
		err = errors.Join(err, s.disk.fileSystem.RemoveAll(s.disk.fileSystem.PathJoin(s.disk.directory, formatStateName(s.generation))))
	}
	if err != nil {
		s.disk.fail(fmt.Errorf("close state database %d: %w", s.generation, err))
	}
}

// flush makes every earlier write durable. Pebble retries a failing flush
// forever, so the wait also ends with ctx.
func (s *stateDatabase) flush(ctx context.Context) error {
	flushed, err := s.AsyncFlush()
	if err != nil {
		return err
	}
	select {
	case <-flushed:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// discard releases a database that will not be used again.
func (s *stateDatabase) discard() {
	s.isObsolete.Store(true)
	s.release()
}

// readRecord decodes the CBOR value of key. An absent key gives the zero value.
func readRecord[Record any](reader pebble.Reader, key []byte) (Record, error) {
	var record Record
	encoded, err := readKey(reader, key)
	if encoded != nil && err == nil {
		err = wire.Unmarshal(encoded, &record)
	}
	return record, err
}

func readApplied(reader pebble.Reader) (position, error) {
	return readRecord[position](reader, []byte{prefixApplied})
}

func writeApplied(writer pebble.Writer, applied position) error {
	return writer.Set([]byte{prefixApplied}, wire.Marshal(applied), pebble.NoSync)
}

// apply atomically executes the entries that follow the applied position.
func (s *stateDatabase) apply(entries []*raftpb.Entry) ([]outcome, error) {
	applied, err := readApplied(s)
	if err != nil {
		return nil, err
	}
	batch := s.NewIndexedBatch()
	defer batch.Close()
	outcomes := make([]outcome, 0, len(entries))
	for _, entry := range entries {
		if entry.GetIndex() <= applied.Index {
			continue // A snapshot was installed after the entry was queued.
		}
		if entry.GetIndex() != applied.Index+1 {
			return nil, fmt.Errorf("entry %d does not follow the applied index %d", entry.GetIndex(), applied.Index)
		}
		applied = position{Term: entry.GetTerm(), Index: entry.GetIndex()}
		parsed, err := parseCommand(entry)
		result := outcome{requestID: parsed.requestID, position: applied}
		switch parsed.operation {
		case operationPut:
			result.isConflict, err = applyPut(batch, parsed.payload)
		case operationSwap:
			result.isConflict, err = applySwap(batch, parsed.payload, applied.Index)
		}
		if err != nil {
			return nil, fmt.Errorf("apply entry %d: %w", applied.Index, err)
		}
		outcomes = append(outcomes, result)
	}
	if err := writeApplied(batch, applied); err != nil {
		return nil, err
	}
	return outcomes, batch.Commit(pebble.NoSync)
}

func applyPut(batch *pebble.Batch, payload []byte) (isConflict bool, err error) {
	put, err := protocol.ParsePut(payload)
	if err != nil {
		return false, err
	}
	key := encodeKey(prefixValue, put.Key)
	if existing, err := readKey(batch, key); existing != nil || err != nil {
		return true, err
	}
	record := varint.AppendBytes(make([]byte, 0, binary.MaxVarintLen32+len(put.Body)+len(put.Chunks)*sha256.Size), put.Body)
	for _, chunk := range put.Chunks {
		record = append(record, chunk.Hash[:]...)
		if !chunk.IsOmitted {
			err = errors.Join(err, batch.Set(encodeKey(prefixChunk, chunk.Hash[:]), chunk.Data, nil))
		}
	}
	return false, errors.Join(err, batch.Set(key, record, nil))
}

func applySwap(batch *pebble.Batch, payload []byte, index uint64) (isConflict bool, err error) {
	swap, err := protocol.ParseSwap(payload)
	if err != nil {
		return false, err
	}
	swapKey, key := encodeKey(prefixSwap, swap.ID[:]), encodeKey(prefixRegister, swap.Key)
	if earlierAttempt, err := readKey(batch, swapKey); earlierAttempt != nil || err != nil {
		return false, err
	}
	current, err := readRecord[storedRegister](batch, key)
	if current.Version != swap.ExpectedVersion || err != nil {
		return true, err
	}
	if strings.HasPrefix(swap.Key, kv.DirectoryPrefix) {
		err = errors.Join(batch.Delete(encodeDirectoryKey(current.Index), nil), batch.Set(encodeDirectoryKey(index), []byte(swap.Key), nil))
	}
	next := storedRegister{Version: current.Version + 1, Data: swap.Data, Index: index}
	return false, errors.Join(err, batch.Set(key, wire.Marshal(next), nil), batch.Set(swapKey, nil, nil))
}

// readValue returns the value of key with its chunks, or kv.ErrNotFound.
func (s *stateDatabase) readValue(key string) (kv.Value, error) {
	record, err := readKey(s, encodeKey(prefixValue, key))
	if err != nil {
		return kv.Value{}, err
	}
	if record == nil {
		return kv.Value{}, kv.ErrNotFound
	}
	reader := varint.NewReader(record)
	value := kv.Value{Body: reader.ReadBytes()}
	for reader.Len() > 0 {
		hash := reader.ReadFixed(sha256.Size)
		chunk, err := readKey(s, encodeKey(prefixChunk, hash))
		if err != nil {
			return kv.Value{}, err
		}
		if chunk == nil {
			return kv.Value{}, fmt.Errorf("chunk %x of key %q is absent", hash, key)
		}
		value.Chunks = append(value.Chunks, chunk)
	}
	return value, reader.Finish()
}

func readRegister(reader pebble.Reader, key string) (kv.Register, error) {
	stored, err := readRecord[storedRegister](reader, encodeKey(prefixRegister, key))
	return kv.Register{Version: stored.Version, Data: stored.Data}, err
}

// readDirectory returns the directory registers that were last written after afterIndex.
func (s *stateDatabase) readDirectory(afterIndex uint64) (protocol.DirectoryPage, error) {
	snapshot := s.NewSnapshot()
	defer snapshot.Close()
	page := protocol.DirectoryPage{Registers: map[string]kv.Register{}}
	byteCount := 0
	err := scanRange(snapshot, encodeDirectoryKey(afterIndex+1), []byte{prefixDirectory + 1}, func(indexKey, key []byte) error {
		if byteCount >= directoryPageBytes {
			return errPageFull
		}
		register, err := readRegister(snapshot, string(key))
		page.Registers[string(key)], page.Index = register, binary.BigEndian.Uint64(indexKey[1:])
		byteCount += len(key) + len(register.Data) + entryOverheadBytes
		return err
	})
	if page.HasMore = errors.Is(err, errPageFull); page.HasMore {
		return page, nil
	}
	applied, appliedErr := readApplied(snapshot)
	page.Index = applied.Index
	return page, errors.Join(err, appliedErr)
}
