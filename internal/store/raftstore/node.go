// Package raftstore is a node of the answer store: a Raft log over Pebble that
// replicates write-once values and compare-and-swap registers to 3 or 5 nodes.
//
// One goroutine owns the Raft state (consensus.go). The append and apply workers
// do its disk writes (storage.go), and each client call runs in a goroutine of its
// own (service.go). Every start is a recovery (recovery.go).
package raftstore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	"tolvera.example/oncopool/internal/transport"
)

const defaultRetainedLogBytes = 64 << 20

var (
	// ErrAlreadyInitialized is returned by Init for a directory that holds data.
	ErrAlreadyInitialized = errors.New("the directory already holds store data")
	// ErrNotInitialized is the readiness of a cluster in which no node has data.
	ErrNotInitialized = errors.New("no store node has data; to create a new, empty cluster, run `oncopool store init`")
)

// genesis is the position of the empty state that Init creates. A directory that
// was never initialized is at the zero position.
var genesis = position{Term: 1, Index: 1}

// Options configures a node.
type Options struct {
	Directory string
	// Members lists all 3 or 5 nodes, in any order. Their names never change.
	Members []transport.Peer
	// Endpoint's certificate names this node. Init does not use it.
	Endpoint *transport.Endpoint
	// RecoveryNodeCount is how many nodes, this one included, a cold start waits
	// for. Zero means all. With fewer, a write is lost if the nodes that take part
	// and held it have all lost it.
	RecoveryNodeCount int
	// RetainedLogBytes is how much applied log is kept for followers that were down.
	// Zero means 64 MiB.
	RetainedLogBytes uint64
	// Logger defaults to slog.Default.
	Logger *slog.Logger
	// Metrics may be nil.
	Metrics prometheus.Registerer
	// FileSystem defaults to the operating system's.
	FileSystem vfs.FS
}

// Node is one store node.
type Node struct {
	options Options
	// id is the Raft id: the node's index in options.Members, sorted by name, plus 1.
	id     uint64
	logger *slog.Logger
	// ctx ends when the node stops; a failure is its cause.
	ctx   context.Context
	fail  context.CancelCauseFunc
	tasks sync.WaitGroup

	storage   *storage
	consensus *consensus
	service   *service
	receiver  snapshotReceiver
	waiters   waiters
	view      atomic.Pointer[view]
}

// view is the part of the Raft state that other goroutines read.
type view struct {
	term, leaderID uint64
	// recoveryErr is nil once the node has recovered.
	recoveryErr error
	// replaced is closed when a newer view is published.
	replaced chan struct{}
}

// prepareNode validates options and opens the node's databases.
func prepareNode(options Options) (*Node, error) {
	memberCount := len(options.Members)
	if memberCount != 3 && memberCount != 5 {
		return nil, fmt.Errorf("the store has %d members; it needs 3 or 5", memberCount)
	}
	options.RecoveryNodeCount = cmp.Or(options.RecoveryNodeCount, memberCount)
	if count := options.RecoveryNodeCount; count <= memberCount/2 || count > memberCount {
		return nil, fmt.Errorf("recovery node count %d must be between %d and %d", count, memberCount/2+1, memberCount)
	}
	options.RetainedLogBytes = cmp.Or(options.RetainedLogBytes, defaultRetainedLogBytes)
	options.Members = slices.SortedFunc(slices.Values(options.Members), func(a, b transport.Peer) int { return cmp.Compare(a.Name, b.Name) })
	n := &Node{options: options, logger: cmp.Or(options.Logger, slog.Default())}
	n.ctx, n.fail = context.WithCancelCause(context.Background())
	n.waiters.lastID, n.waiters.byID = rand.Uint64(), map[uint64]chan outcome{}
	var names []string
	for _, member := range options.Members {
		names = append(names, member.Name)
	}
	var err error
	n.storage, err = openStorage(&disk{fileSystem: cmp.Or(options.FileSystem, vfs.Default), directory: options.Directory, logger: n.logger, fail: n.fail}, names)
	return n, err
}

// Init creates a new, empty cluster in options.Directory. One initialized node is
// enough: the others copy its state. If another node holds data, that data wins.
func Init(options Options) error {
	n, err := prepareNode(options)
	if err != nil {
		return err
	}
	if n.storage.log.getLastPosition().Index != 0 {
		err = fmt.Errorf("%s: %w", options.Directory, ErrAlreadyInitialized)
	} else {
		err = n.storage.writeGenesis(n.ctx)
	}
	return errors.Join(err, n.storage.close(), context.Cause(n.ctx))
}

// Open loads a node's data, if it has any. The caller must then call Run.
func Open(options Options) (*Node, error) {
	n, err := prepareNode(options)
	if err != nil {
		return nil, err
	}
	name := options.Endpoint.Credentials.Identity().Name
	if n.id = n.findMemberID(name); n.id == 0 {
		err = fmt.Errorf("the network lists no store node named %q", name)
	} else {
		n.service = newService(n)
		n.consensus, err = newConsensus(n)
	}
	if err != nil {
		return nil, errors.Join(err, n.storage.close())
	}
	n.registerMetrics()
	return n, nil
}

// Run serves on listener until ctx is done or a disk operation fails.
func (n *Node) Run(ctx context.Context, listener net.Listener) error {
	defer context.AfterFunc(ctx, func() { n.fail(context.Canceled) })()
	for _, task := range []func() error{n.consensus.run, n.runAppendWorker, n.runApplyWorker, n.runCompactor} {
		n.tasks.Go(func() { n.fail(task()) })
	}
	// Each pair of nodes shares one connection, which the lower id dials.
	var links []*transport.Link
	for _, member := range n.options.Members[n.id:] {
		links = append(links, n.options.Endpoint.StartLink(n.ctx, member, n.acceptPeer))
	}
	n.fail(n.options.Endpoint.Serve(n.ctx, listener, n.accept))
	for _, link := range links {
		<-link.Done()
	}
	n.tasks.Wait()
	n.receiver.abort(nil)
	closeErr := n.storage.close()
	if cause := context.Cause(n.ctx); !errors.Is(cause, context.Canceled) {
		return cause
	}
	return closeErr
}

func (n *Node) accept(conn *transport.Conn) (transport.Handler, error) {
	switch peer := conn.Peer(); peer.Role {
	case transport.RoleStore:
		return n.acceptPeer(conn)
	case transport.RoleCoordinator, transport.RoleOperator:
		return n.service.acceptClient(conn), nil
	default:
		return transport.Handler{}, fmt.Errorf("%s has role %q, which may not call the store", peer.Name, peer.Role)
	}
}

// CheckReadiness returns nil if the node has recovered and knows a leader.
func (n *Node) CheckReadiness() error { return n.view.Load().checkReadiness() }

func (v *view) checkReadiness() error {
	if v.recoveryErr == nil && v.leaderID == 0 {
		return errNoLeader
	}
	return v.recoveryErr
}

// IsLeader reports whether the node believes that it is the leader.
func (n *Node) IsLeader() bool { return n.view.Load().leaderID == n.id }

// findMemberID returns the Raft id of the named node, or 0.
func (n *Node) findMemberID(name string) uint64 {
	return uint64(slices.IndexFunc(n.options.Members, func(member transport.Peer) bool { return member.Name == name }) + 1)
}

// getMemberName returns the name of the node with the given id, or "" for id 0.
func (n *Node) getMemberName(id uint64) string {
	if id == 0 {
		return ""
	}
	return n.options.Members[id-1].Name
}

// sendUnlessStopped sends item to channel, unless ctx ends first.
func sendUnlessStopped[Item any](ctx context.Context, channel chan<- Item, item Item) bool {
	select {
	case channel <- item:
		return true
	case <-ctx.Done():
		return false
	}
}

// receiveBatch waits for one item and adds those that are already queued. It
// returns nil when ctx is done.
func receiveBatch[Item any](ctx context.Context, channel <-chan Item) []Item {
	select {
	case item := <-channel:
		return appendQueued([]Item{item}, channel)
	case <-ctx.Done():
		return nil
	}
}

// appendQueued appends the items in channel, which must have no other receiver.
func appendQueued[Item any](items []Item, channel <-chan Item) []Item {
	for range len(channel) {
		items = append(items, <-channel)
	}
	return items
}
