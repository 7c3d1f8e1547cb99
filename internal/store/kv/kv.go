// Package kv defines what coordinators need from the replicated store: write-once
// values, compare-and-swap registers and a local mirror of the directory registers.
package kv

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"time"
)

// DirectoryPrefix starts the key of every register that each client mirrors.
const DirectoryPrefix = "directory/"

// RestoreKey is the directory entry that the store or its client writes when a backup or rolled-back
// disks may have lost writes. Its version grows with each such event. Only SyncDirectory returns it.
const RestoreKey = DirectoryPrefix + "restore"

// DefinitionKey is the directory entry that names the therapies and the vocabulary in use.
const DefinitionKey = DirectoryPrefix + "definition"

// ErrNotFound reports that no value was saved under a key when the read began.
// Any other error leaves the outcome of a read or a write unknown.
var ErrNotFound = errors.New("no value is saved under this key")

// ErrRolledBack is the result of every read and write of a value, once the store may have lost confirmed
// writes during the client's life. It is permanent, because its Directory may hold versions that the store lacks.
var ErrRolledBack = errors.New("the store was rolled back or restored and may have lost saved answers; " +
	"the network's operator must restart every coordinator and run `oncopool token resume`")

// ErrWriteDenied reports a write of a key that the client's certificate does not cover.
var ErrWriteDenied = errors.New("this certificate may not write the key")

// ChunkFamilyBytes is the length of the prefix that names a chunk's family. The store expects the
// chunks of a family to be similar, and keeps their differences. This affects only the space that they take.
const ChunkFamilyBytes = 8

// Value is the content of a write-once key. Nobody modifies it after passing or receiving it.
type Value struct {
	Body []byte
	// Chunks are the parts that repeat between values. The store keeps each distinct chunk once.
	Chunks [][]byte
}

// Equal reports whether v and other have the same content.
func (v Value) Equal(other Value) bool {
	return bytes.Equal(v.Body, other.Body) && slices.EqualFunc(v.Chunks, other.Chunks, bytes.Equal)
}

// Register is the state of a mutable key. Version is 0 before the first write
// and grows by 1 with each. Registers and values have separate key spaces.
type Register struct {
	Version uint64
	Data    []byte
}

// Directory is an immutable copy of the committed registers under DirectoryPrefix, by full key.
type Directory struct {
	Registers map[string]Register
}

// DirectoryRead is a Directory that holds every write that completed before StartedAt.
type DirectoryRead struct {
	Directory *Directory
	StartedAt time.Time
}

// Client is a linearizable client of the store. Methods retry until ctx is done.
type Client interface {
	// Begin starts the write of key without blocking, so that the round trips that need
	// no value overlap with computing it. The write is abandoned when ctx is done.
	Begin(ctx context.Context, key string) Write
	// Get returns the value saved under key, or ErrNotFound.
	Get(ctx context.Context, key string) (Value, error)
	// GetOrFence is Get, but after ErrNotFound no Commit that had returned before the call can still save a value. If a write
	// of key has been started, it stores a record for that.
	GetOrFence(ctx context.Context, key string) (Value, error)
	// ReadRegister returns the current state of key.
	ReadRegister(ctx context.Context, key string) (Register, error)
	// PeekRegister returns one node's copy of key, which may be outdated or never chosen. It is for
	// large data that the caller verifies: ReadRegister transfers the data from every node.
	PeekRegister(ctx context.Context, key string) (Register, error)
	// ListRegisters returns the sorted keys with prefix of all written registers, and possibly of unfinished writes.
	ListRegisters(ctx context.Context, prefix string) ([]string, error)
	// ListIndex returns the first maxCount names with prefix, in ascending order, that writes have passed to Write.SetIndexNames.
	// They include those of each saved value, and possibly those of writes that failed, which can disappear again.
	ListIndex(ctx context.Context, prefix string, maxCount int) ([]string, error)
	// CompareAndSwap stores data if the version of key is expectedVersion. At most one
	// caller gets isSwapped for a version. Without it, current is the newer state.
	CompareAndSwap(ctx context.Context, key string, expectedVersion uint64, data []byte) (current Register, isSwapped bool, err error)
	// SyncDirectory returns a directory that holds every write that completed before the
	// call. Concurrent calls share round trips, and no register's version ever decreases.
	// It returns the same pointer until something changes.
	SyncDirectory(ctx context.Context) (*Directory, error)
	// GetLatestDirectory returns the latest result of any caller's SyncDirectory without blocking. It may return the zero value.
	GetLatestDirectory() DirectoryRead
	// GetNodeStatus reports each store node's reachability without blocking.
	GetNodeStatus() []NodeStatus
}

// Write is a started write of one write-once key.
type Write interface {
	// AwaitExisting waits for the first round trip. It returns the value that is already
	// saved, or ErrNotFound if it saw none, which Commit may still find.
	AwaitExisting(ctx context.Context) (Value, error)
	// PrefetchBases looks for a stored chunk of each family, which is a chunk's prefix as a big-endian number. It does not block.
	PrefetchBases(families []uint64)
	// GetBase returns such a chunk, or nil if none is known yet. A value that includes it costs almost nothing to send or store.
	GetBase(family uint64) []byte
	// SetIndexNames makes Commit store indexNames, which are the keys of no values, in the same requests and fsyncs as
	// the value, also if another client completes the write.
	SetIndexNames(indexNames ...string)
	// Commit proposes value and returns the value that is durably saved under the key,
	// which is another one if another writer came first. Call it at most once. It starts no attempt after
	// the deadline of ctx or of Begin's context, so a GetOrFence that starts after that deadline is final too.
	Commit(ctx context.Context, value Value) (Value, error)
}

// NodeStatus is a client's view of one store node.
type NodeStatus struct {
	Name        string
	IsReachable bool
	// IsSilent is set while a reply is overdue.
	IsSilent bool
}

// UpdateRegister applies update to the data of key until a swap succeeds. The data is
// empty before the first write. An update that returns nil data leaves key unchanged.
func UpdateRegister(ctx context.Context, client Client, key string, update func(data []byte) ([]byte, error)) (Register, error) {
	current, err := client.ReadRegister(ctx, key)
	for isSwapped := false; err == nil && !isSwapped; {
		var data []byte
		if data, err = update(current.Data); data == nil || err != nil {
			break
		}
		current, isSwapped, err = client.CompareAndSwap(ctx, key, current.Version, data)
	}
	return current, err
}

// ReadFunc is Client.ReadRegister or Client.PeekRegister.
type ReadFunc func(ctx context.Context, key string) (Register, error)

// MaxPolledDirectoryAge lets a coordinator's pollers share the reads of its roster mirror, which starts one at least every second.
const MaxPolledDirectoryAge = 1250 * time.Millisecond

// ReadDirectory returns the latest directory of client if its read started less than maxAge ago, and otherwise calls SyncDirectory.
func ReadDirectory(ctx context.Context, client Client, maxAge time.Duration) (DirectoryRead, error) {
	if latest := client.GetLatestDirectory(); time.Since(latest.StartedAt) < maxAge {
		return latest, nil
	}
	startedAt := time.Now()
	directory, err := client.SyncDirectory(ctx)
	return DirectoryRead{Directory: directory, StartedAt: startedAt}, err
}
