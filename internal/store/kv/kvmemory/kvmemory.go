// Package kvmemory is an in-memory kv.Client for tests.
package kvmemory

import (
	"context"
	"maps"
	"slices"
	"strings"
	"sync"

	"tolvera.example/oncopool/internal/store/kv"
)

// Store implements kv.Client.
type Store struct {
	mutex      sync.Mutex
	values     map[string]kv.Value
	registers  map[string]kv.Register
	directory  *kv.Directory
	indexNames []string // sorted and distinct
	failure    error
}

// New returns an empty store.
func New() *Store {
	return &Store{
		values: map[string]kv.Value{}, registers: map[string]kv.Register{},
		directory: &kv.Directory{Registers: map[string]kv.Register{}},
	}
}

// SetFailure makes every operation return failure until it is set to nil.
func (s *Store) SetFailure(failure error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.failure = failure
}

// Begin implements kv.Client.
func (s *Store) Begin(_ context.Context, key string) kv.Write { return &write{store: s, key: key} }

// Get implements kv.Client.
func (s *Store) Get(_ context.Context, key string) (kv.Value, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	value, isFound := s.values[key]
	if s.failure == nil && !isFound {
		return value, kv.ErrNotFound
	}
	return value, s.failure
}

// GetOrFence implements kv.Client.
func (s *Store) GetOrFence(ctx context.Context, key string) (kv.Value, error) { return s.Get(ctx, key) }

// ReadRegister implements kv.Client.
func (s *Store) ReadRegister(_ context.Context, key string) (kv.Register, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.registers[key], s.failure
}

// PeekRegister implements kv.Client.
func (s *Store) PeekRegister(ctx context.Context, key string) (kv.Register, error) {
	return s.ReadRegister(ctx, key)
}

// ListRegisters implements kv.Client.
func (s *Store) ListRegisters(_ context.Context, prefix string) ([]string, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.DeleteFunc(slices.Sorted(maps.Keys(s.registers)), func(key string) bool { return !strings.HasPrefix(key, prefix) }), s.failure
}

// ListIndex implements kv.Client.
func (s *Store) ListIndex(_ context.Context, prefix string, maxCount int) ([]string, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	start, _ := slices.BinarySearch(s.indexNames, prefix)
	end := start
	for end < len(s.indexNames) && end-start < maxCount && strings.HasPrefix(s.indexNames[end], prefix) {
		end++
	}
	return slices.Clone(s.indexNames[start:end]), s.failure
}

// CompareAndSwap implements kv.Client.
func (s *Store) CompareAndSwap(_ context.Context, key string, expectedVersion uint64, data []byte) (kv.Register, bool, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.failure != nil || s.registers[key].Version != expectedVersion {
		return s.registers[key], false, s.failure
	}
	s.registers[key] = kv.Register{Version: expectedVersion + 1, Data: data}
	if strings.HasPrefix(key, kv.DirectoryPrefix) {
		s.directory = &kv.Directory{Registers: maps.Clone(s.directory.Registers)}
		s.directory.Registers[key] = s.registers[key]
	}
	return s.registers[key], true, nil
}

// SyncDirectory implements kv.Client.
func (s *Store) SyncDirectory(context.Context) (*kv.Directory, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.directory, s.failure
}

// GetLatestDirectory implements kv.Client.
func (*Store) GetLatestDirectory() kv.DirectoryRead { return kv.DirectoryRead{} }

// GetNodeStatus implements kv.Client.
func (s *Store) GetNodeStatus() []kv.NodeStatus {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return []kv.NodeStatus{{Name: "memory", IsReachable: s.failure == nil}}
}

type write struct {
	store      *Store
	key        string
	indexNames []string
}

func (w *write) AwaitExisting(ctx context.Context) (kv.Value, error) { return w.store.Get(ctx, w.key) }

func (*write) PrefetchBases([]uint64) {}

func (*write) GetBase(uint64) []byte { return nil }

func (w *write) SetIndexNames(indexNames ...string) { w.indexNames = indexNames }

func (w *write) Commit(_ context.Context, value kv.Value) (kv.Value, error) {
	s := w.store
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if _, isFound := s.values[w.key]; !isFound && s.failure == nil {
		s.values[w.key] = value
		for _, name := range w.indexNames {
			if index, isListed := slices.BinarySearch(s.indexNames, name); !isListed {
				s.indexNames = slices.Insert(s.indexNames, index, name)
			}
		}
	}
	return s.values[w.key], s.failure
}
