// Package storeclient is the kv.Client of the store. It runs the state machines
// of package proposer over its connections to each node. Every request goes to all nodes
// and the first quorum decides, so a slow or dead minority delays nothing.
package storeclient

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"tolvera.example/oncopool/internal/platform/transport"
	"tolvera.example/oncopool/internal/store/cache"
	"tolvera.example/oncopool/internal/store/kv"
	"tolvera.example/oncopool/internal/store/proposer"
	"tolvera.example/oncopool/internal/store/protocol"
)

const (
	sendQueueBytes = 16 << 20
	// userTimeout allows three retransmissions over a distant link.
	userTimeout = 2500 * time.Millisecond
	// maxConcurrentGets bounds the value bytes that a node queues for this client.
	maxConcurrentGets = 128
	// silenceMargin exceeds the batch intervals of a busy client and node.
	silenceMargin = 80 * time.Millisecond
)

var errRecovering = errors.New("recovering")

// Client implements kv.Client.
type Client struct {
	// ctx ends the connections.
	ctx        context.Context
	startLinks func(node transport.Peer) (link, copyLink *transport.Link, cancel context.CancelFunc)
	// linkSet is replaced under the mutex, and before vector, so it has a link for each node of the vector.
	linkSet                   atomic.Pointer[linkSet]
	membershipRegisterVersion atomic.Uint64
	// unverifiedWatermark is that of the previous run, until the store has been compared with it.
	unverifiedWatermark atomic.Pointer[watermark]
	latestDirectory     atomic.Pointer[kv.DirectoryRead]
	// siteMessageCounter is nil until SetSiteMessageCounter.
	siteMessageCounter atomic.Pointer[func() uint64]

	chosen      chosenQueue
	reporter    reporter
	losses      lossMonitor
	heldChunks  *chunkIndex
	bases       baseCache
	directory   directorySync
	guard       rollbackGuard
	getSlots    chan struct{}
	bufferPool  sync.Pool
	nearestNode atomic.Int32
	// acceptRate is that of the latest reply.
	acceptRate atomic.Uint64
	// failures holds why each node's latest call failed, or nil. It explains a timeout.
	failures []atomic.Pointer[error]
	// unansweredSince holds the time from createdAt to the first call after each node's latest reply, or 0.
	unansweredSince []atomic.Int64
	createdAt       time.Time

	mutex           sync.Mutex
	vector          protocol.Vector
	configuredNodes []transport.Peer
}

var _ kv.Client = (*Client)(nil)

// New returns a client that keeps a connection to each of nodes until ctx is done.
func New(ctx context.Context, endpoint *transport.Endpoint, nodes []transport.Peer) *Client {
	c := &Client{
		ctx: ctx, heldChunks: newChunkIndex(), getSlots: make(chan struct{}, maxConcurrentGets), vector: protocol.NewVector(protocol.MinNodeCount),
		failures: make([]atomic.Pointer[error], max(len(nodes), protocol.MaxNodeCount)), bufferPool: sync.Pool{New: func() any { return new([]byte) }},
	}
	c.directory.client, c.directory.mirror = c, proposer.NewMirror(protocol.MinNodeCount)
	c.reporter.getTime = time.Now
	c.bases.byFamily = cache.New[uint64, hashedChunk](basesPerGeneration)
	c.guard.client, c.guard.wake, c.guard.reports = c, make(chan struct{}, 1), make(chan uint64, 1)
	c.unansweredSince, c.createdAt = make([]atomic.Int64, len(c.failures)), time.Now()
	c.startLinks = func(node transport.Peer) (link, copyLink *transport.Link, cancel context.CancelFunc) {
		linkContext, cancel := context.WithCancel(ctx)
		return endpoint.StartLink(linkContext, node, c.acceptConn), endpoint.StartLink(linkContext, node, c.acceptConn), cancel
	}
	c.linkSet.Store(&linkSet{})
	c.latestDirectory.Store(&kv.DirectoryRead{})
	c.SetNodes(nodes)
	go c.guard.runChecks(ctx)
	return c
}

func (c *Client) acceptConn(conn *transport.Conn) (transport.Handler, error) {
	conn.SetQueueLimit(sendQueueBytes)
	conn.SetUserTimeout(userTimeout)
	c.guard.requestCheck()
	return c.newProbeHandler(), nil
}

// releaseValue converts result, once it is known not to come from a rolled-back store.
func (c *Client) releaseValue(ctx context.Context, result *proposer.Result) (kv.Value, error) {
	if result.Err == nil {
		if err := c.guard.awaitCheck(ctx); err != nil {
			return kv.Value{}, err
		}
	}
	return convertValue(result)
}

func convertValue(result *proposer.Result) (kv.Value, error) {
	switch {
	case result.Err != nil:
		return kv.Value{}, result.Err
	case result.Value == nil:
		return kv.Value{}, kv.ErrNotFound
	}
	return kv.Value{Body: result.Value.Body, Chunks: result.Value.Chunks}, nil
}

// Get implements kv.Client.
func (c *Client) Get(ctx context.Context, key string) (kv.Value, error) {
	return c.readValue(ctx, key, proposer.NewRead(protocol.NewKey(protocol.SpaceValue, key), c.newOptions()))
}

// GetOrFence implements kv.Client.
func (c *Client) GetOrFence(ctx context.Context, key string) (kv.Value, error) {
	return c.readValue(ctx, key, proposer.NewFencingRead(key, c.newOptions()))
}

func (c *Client) readValue(ctx context.Context, key string, read *proposer.Proposal) (kv.Value, error) {
	if err := protocol.CheckLimits(key, nil, nil); err != nil {
		return kv.Value{}, err
	}
	select {
	case c.getSlots <- struct{}{}:
		defer func() { <-c.getSlots }()
	case <-ctx.Done():
		return kv.Value{}, c.explain(ctx)
	}
	return c.releaseValue(ctx, c.run(ctx, read))
}

// ReadRegister implements kv.Client.
func (c *Client) ReadRegister(ctx context.Context, key string) (kv.Register, error) {
	if err := protocol.CheckLimits(key, nil, nil); err != nil {
		return kv.Register{}, err
	}
	result := c.run(ctx, proposer.NewRead(protocol.NewKey(protocol.SpaceRegister, key), c.newOptions()))
	return result.Register, result.Err
}

// CompareAndSwap implements kv.Client.
func (c *Client) CompareAndSwap(ctx context.Context, key string, expectedVersion uint64, data []byte) (kv.Register, bool, error) {
	if len(data) > protocol.MaxRegisterBytes {
		return kv.Register{}, false, fmt.Errorf("register data of %d bytes exceeds the limit of %d", len(data), protocol.MaxRegisterBytes)
	}
	if err := protocol.CheckLimits(key, nil, nil); err != nil {
		return kv.Register{}, false, err
	}
	result := c.run(ctx, proposer.NewSwap(key, expectedVersion, data, c.newOptions()))
	return result.Register, result.IsSwapped, result.Err
}

// SyncDirectory implements kv.Client.
func (c *Client) SyncDirectory(ctx context.Context) (*kv.Directory, error) {
	if expected := c.unverifiedWatermark.Load(); expected != nil {
		if _, err := c.verifyWatermark(ctx, expected); err != nil {
			return nil, err
		}
		c.unverifiedWatermark.Store(nil)
	}
	startedAt := time.Now()
	directory, hasLoss, err := c.directory.sync(ctx)
	if err == nil {
		c.guard.observeDirectory(directory, hasLoss)
		c.observeMembership(directory)
		c.latestDirectory.Store(&kv.DirectoryRead{Directory: directory, StartedAt: startedAt})
	}
	return directory, err
}

// GetLatestDirectory implements kv.Client.
func (c *Client) GetLatestDirectory() kv.DirectoryRead { return *c.latestDirectory.Load() }

// CheckRollback returns kv.ErrRolledBack once the client refuses values, and until then nil.
func (c *Client) CheckRollback() error { return c.guard.getError() }

// GetNodeStatus implements kv.Client.
func (c *Client) GetNodeStatus() []kv.NodeStatus {
	links := c.ListLinks()
	statuses := make([]kv.NodeStatus, len(links))
	for index, link := range links {
		conn := link.Conn()
		statuses[index] = kv.NodeStatus{
			Name: link.Peer().Name, IsReachable: conn != nil,
			IsSilent: conn != nil && c.isSilentFor(index, conn.RoundTrip()+silenceMargin),
		}
	}
	return statuses
}

// isSilentFor reports whether no reply has followed a call to the node at nodeIndex for longer than duration.
func (c *Client) isSilentFor(nodeIndex int, duration time.Duration) bool {
	calledAt := time.Duration(c.unansweredSince[nodeIndex].Load())
	return calledAt != 0 && time.Since(c.createdAt)-calledAt > duration
}

func (c *Client) run(ctx context.Context, proposal *proposer.Proposal) *proposer.Result {
	if ctx.Err() != nil {
		return &proposer.Result{Err: c.explain(ctx)}
	}
	o := c.newOperation(ctx, proposal)
	o.start()
	return o.wait(ctx)
}

func (c *Client) newOptions() proposer.Options {
	return proposer.Options{ID: newProposerID(), Vector: c.getVector(), SourceIndex: int(c.nearestNode.Load())}
}

// newProposerID clears the top bit, so that the ID takes 9 bytes as a varint.
func newProposerID() uint64 { return protocol.NewRandomID() &^ (1 << 63) }

func (c *Client) getVector() protocol.Vector {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.vector
}

func (c *Client) mergeVector(vector protocol.Vector) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.vector.Covers(vector) {
		c.vector = c.vector.Merge(vector)
		c.guard.requestCheck()
	}
}

// explain returns the error of an operation whose ctx is done.
func (c *Client) explain(ctx context.Context) error {
	var causes strings.Builder
	for index, link := range c.ListLinks() {
		if link.Conn() == nil {
			fmt.Fprintf(&causes, "; %s: not connected", link.Peer().Name)
		} else if failure := c.failures[index].Load(); failure != nil {
			fmt.Fprintf(&causes, "; %s: %v", link.Peer().Name, *failure)
		}
	}
	return fmt.Errorf("no reply from a quorum of store nodes: %w%s", checkContext(ctx), causes.String())
}
