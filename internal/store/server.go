// Package store is the process of one store node. It connects the state machine
// of package acceptor to Pebble, to clients and to the other nodes.
//
// # Refill of an empty node
//
//  1. The node copies the registers, the directory and three peers' key filters. It then votes on new keys, and refuses
//     the others. This needs a cache_mib of 3 per million keys and chunks.
//  2. It copies one peer's files over 16 connections, and verifies them. Below 262,144 records, or if every peer's files
//     are corrupt, it copies the logs instead. The peer needs disk space for the files that it compacts meanwhile.
//  3. It reopens on those files, and fetches the later records.
//
// # Self-repair
//
// A scrub verifies every table at each start, at up to 32 MiB/s. It repeats after a second for each MiB, between 10 s and a week.
// Each node also reads its peers' whole logs again, 10 minutes after its start and then weekly, and copies what it lacks.
// A node with a corrupt block fails the requests that need the block, and serves the rest. Once its peers can refill it,
// it quarantines its database and starts empty. Damaged nodes do so one at a time. A database that cannot be opened,
// or that has a gap in its numbered write batches, is quarantined at once.
// A database of an abandoned history is quarantined only after the refilled node has added its values.
package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	"tolvera.example/oncopool/internal/node"
	"tolvera.example/oncopool/internal/platform/transport"
	"tolvera.example/oncopool/internal/store/acceptor"
	"tolvera.example/oncopool/internal/store/protocol"
)

// Options configures a node.
type Options struct {
	Name string
	// Nodes lists the configured nodes, including this one. They are the members only of a new store.
	Nodes []transport.Peer
	// GetCurrentNodes, which may be nil, returns Nodes after the edits of the network file.
	GetCurrentNodes func() []transport.Peer
	DataDirectory   string
	// CacheBytes is the size of the block cache. Zero selects the default.
	CacheBytes int64
	// AbsentNodes names the nodes that a cold start does not wait for. It can lose
	// saved values unless the disks of all other nodes are intact.
	AbsentNodes []string
	// IsStoreFounded tells Initialize that the network has had a store, whose data may be lost.
	IsStoreFounded bool
	// OnRecovered, which may be nil, runs whenever the node starts to vote.
	OnRecovered func()
	// FileSystem defaults to the operating system's, and Logger to slog.Default. Metrics may be nil.
	FileSystem vfs.FS
	Logger     *slog.Logger
	Metrics    prometheus.Registerer
	// limits is zero for acceptor.DefaultLimits.
	limits acceptor.Limits
	// checkpointStallTimeout is zero for peerCallTimeout.
	checkpointStallTimeout time.Duration
}

// normalize fills in the defaults and sorts the nodes. It returns the members that an empty disk assumes.
func (o *Options) normalize() (members []string, err error) {
	if len(o.Nodes) < protocol.MinNodeCount {
		return nil, fmt.Errorf("the store has %d nodes, expected 3 or 5", len(o.Nodes))
	}
	o.FileSystem, o.Logger = cmp.Or(o.FileSystem, vfs.Default), cmp.Or(o.Logger, slog.Default())
	if o.Metrics == nil {
		o.Metrics = prometheus.NewRegistry()
	}
	o.Nodes = slices.SortedFunc(slices.Values(o.Nodes), func(left, right transport.Peer) int { return cmp.Compare(left.Name, right.Name) })
	members = listNames(o.Nodes)
	if !slices.Contains(members, o.Name) {
		return nil, fmt.Errorf("node %q is not one of the store nodes %v", o.Name, members)
	}
	if len(members) < protocol.MaxNodeCount {
		return members[:protocol.MinNodeCount], nil
	}
	return members[:protocol.MaxNodeCount], nil
}

func listNames(nodes []transport.Peer) (names []string) {
	for _, node := range nodes {
		names = append(names, node.Name)
	}
	return names
}

func (o *Options) getDatabasePath() string {
	return filepath.Join(o.DataDirectory, databaseName)
}

// Initialize makes the data directory that of a founding node of a new store. Without it on
// a quorum, empty nodes wait for peers with data. It needs no other node.
// With options.IsStoreFounded, a store that needs this disk for its quorum reports a loss, as after a restore.
func Initialize(options Options) error {
	members, err := options.normalize()
	if err != nil {
		return err
	}
	// During a change of the members, further nodes are configured. The assumed members then suffice for a quorum.
	if len(members) != len(options.Nodes) && (!options.IsStoreFounded || !slices.Contains(members, options.Name)) {
		return fmt.Errorf("a new store has %d nodes, expected 3 or 5; a node that joins an existing store needs no init, and a restore needs it only on %v", len(options.Nodes), members)
	}
	return updateDatabase(options, options.getDatabasePath(), func(storage *database) error {
		if options.IsStoreFounded {
			return acceptor.Reinitialize(storage, options.Name, members, newRestoreID(time.Now()))
		}
		return acceptor.Initialize(storage, options.Name, members)
	})
}

// updateDatabase durably applies update to the database of a stopped node.
func updateDatabase(options Options, directory string, update func(*database) error) error {
	database, err := openDatabase(options, directory, createIfMissing)
	if err != nil {
		return err
	}
	if err = acceptor.CatchCorruption(func() error { return update(database) }); err == nil {
		database.sync()
	}
	return errors.Join(err, database.close())
}

// Server is one run of a node.
type Server struct {
	options            Options
	logger             *slog.Logger
	acceptor           *acceptor.Acceptor
	syncer             *syncer
	syncTimer          syncTimer
	metrics            *metrics
	reads              chan func()
	peerCalls          chan func()
	catchUpLease       catchUpLease
	peers              peerTable
	resumeGuard        *resumeGuard
	witness            coordinatorWitness
	newWritePermission func(client transport.Identity) acceptor.WritePermission
	runID              uint64
	stopGate           stopGate
	// latestWait is the latest acceptor.Wait whose timeout has started, or nil.
	latestWait atomic.Pointer[acceptor.Wait]
	// watchDiskSpace sets diskSpace, which is never nil, and lastBackupUnixSeconds.
	diskSpace             atomic.Pointer[protocol.DiskSpace]
	lastBackupUnixSeconds atomic.Int64
	// getUptime reads the monotonic clock.
	getUptime func() time.Duration
	// checkpointMutex is held by the puller that copies its peer's files. checkpointTasks serve the peers that copy this node's.
	checkpointMutex sync.Mutex
	checkpointTasks sync.WaitGroup

	// closeMutex guards database for the callers that Run does not wait for. It is nil after Close.
	closeMutex sync.RWMutex
	database   *database
}

// Open opens the node's data directory, which may be empty or restored from a backup.
func Open(options Options) (*Server, error) {
	members, err := options.normalize()
	if err != nil {
		return nil, err
	}
	startedAt := time.Now()
	s := &Server{
		getUptime: func() time.Duration { return time.Since(startedAt) },
		options:   options, logger: options.Logger, newWritePermission: newWritePermission, runID: protocol.NewRandomID(),
		reads: make(chan func(), maxQueuedReads), peerCalls: make(chan func(), maxQueuedPeerCalls),
	}
	if s.database, err = openDatabase(options, options.getDatabasePath(), createIfMissing); err != nil {
		return nil, err
	}
	// The database's lock shows that no other process is using these files.
	if err := options.FileSystem.RemoveAll(options.getTransferPath()); err != nil {
		return nil, errors.Join(err, s.database.close())
	}
	err = acceptor.CatchCorruption(func() (err error) {
		s.acceptor, err = acceptor.Open(s.database, acceptor.Options{
			Name: options.Name, Members: members, AbsentMembers: options.AbsentNodes, NewSessionID: protocol.NewRandomID, Limits: cmp.Or(options.limits, acceptor.DefaultLimits()),
			GetMaxRestoreID: func() uint64 { return newRestoreID(time.Now().Add(maxClockSkew)) },
			StoresMarks:     true, AwaitsClients: true, ConfiguredNodes: listNames(options.Nodes),
		})
		return err
	})
	if err != nil {
		return nil, errors.Join(fmt.Errorf("data directory %s: %w", options.DataDirectory, err), s.database.close())
	}
	nonMembers, _ := s.listNonMembers()
	s.acceptor.SetColdStartScope(acceptor.ColdStartScope{AwaitsNonMembers: len(nonMembers) > 0})
	s.database.filter.startLoading(s.database)
	s.resumeGuard = &resumeGuard{acceptor: s.acceptor, logger: s.logger, peers: &s.peers}
	s.diskSpace.Store(&protocol.DiskSpace{})
	s.metrics = newMetrics(s)
	options.Metrics.MustRegister(s.metrics.registry)
	s.syncer = &syncer{
		getWriteCount: s.acceptor.GetWriteCount, sync: s.syncDatabase, observeSync: s.metrics.syncSeconds.Observe, wake: make(chan struct{}, 1),
	}
	return s, nil
}

// Run recovers the node and serves the connections of listener until ctx is done,
// or until it returns an error for which needsOtherDisk holds.
func (s *Server) Run(ctx context.Context, endpoint *transport.Endpoint, listener net.Listener) error {
	defer s.checkpointTasks.Wait()
	var workers sync.WaitGroup
	defer workers.Wait()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	workers.Go(func() { s.scrubUntilDamaged(ctx) })
	workers.Go(func() { s.watchDiskSpace(ctx) })
	workers.Go(func() { s.salvageAbandonedDatabases(ctx) })
	workers.Go(func() { s.syncer.run(ctx) })
	for range readWorkerCount {
		workers.Go(func() { runTasks(ctx, s.reads) })
	}
	for range peerWorkerCount {
		workers.Go(func() { runTasks(ctx, s.peerCalls) })
	}
	workers.Go(func() { s.pollNonMembers(ctx, endpoint) })
	workers.Go(func() { s.runPullers(ctx, endpoint, cancel) })
	err := endpoint.Serve(ctx, listener, func(conn *transport.Conn) (transport.Handler, error) { return s.acceptGuarded(ctx, conn) })
	if cause := context.Cause(ctx); needsOtherDisk(cause) {
		return cause
	}
	return err
}

// CheckReady returns nil once the node votes, and until then what it waits for.
// The error wraps node.ErrNeedsOperator if waiting cannot help.
func (s *Server) CheckReady() error {
	// A stalled write can hold the acceptor's mutex.
	if err := s.checkDisk(); err != nil {
		return err
	}
	err := s.acceptor.CheckRecovered()
	for _, name := range s.acceptor.GetMembership().Members {
		if s.peers.getPeer(name).servesDuplicate.Load() {
			return fmt.Errorf("%w: %s reports that %w", node.ErrNeedsOperator, name, errDuplicateProcess)
		}
	}
	if errors.Is(err, acceptor.ErrTooFewDisks) || errors.Is(err, acceptor.ErrDisksUnconfirmed) || errors.Is(err, acceptor.ErrForeignHistory) || errors.Is(err, acceptor.ErrNotMember) {
		return fmt.Errorf("%w: %w", node.ErrNeedsOperator, err)
	}
	return err
}

// Close closes the database. Run must have returned.
func (s *Server) Close() error {
	s.closeMutex.Lock()
	defer s.closeMutex.Unlock()
	s.options.Metrics.Unregister(s.metrics.registry)
	database := s.database
	s.database = nil
	return database.close()
}

func (s *Server) getDiskBytes() uint64 {
	s.closeMutex.RLock()
	defer s.closeMutex.RUnlock()
	if s.database == nil {
		return 0
	}
	return s.database.pebble.Metrics().DiskSpaceUsage()
}
