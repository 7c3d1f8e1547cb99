package store

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tolvera.example/oncopool/internal/identity/pki/pkitest"
	"tolvera.example/oncopool/internal/platform/transport"
	"tolvera.example/oncopool/internal/store/acceptor"
	"tolvera.example/oncopool/internal/store/kv"
	"tolvera.example/oncopool/internal/store/kv/kvtest"
	"tolvera.example/oncopool/internal/store/storeclient"
	"tolvera.example/oncopool/internal/testbed/fault"
	"tolvera.example/oncopool/internal/testbed/require"
)

// testTimeout only ends a test that would otherwise hang.
const testTimeout = time.Minute

// testCluster runs nodes in the test's process, on loopback sockets.
type testCluster struct {
	test   testing.TB
	issuer *pkitest.Issuer
	nodes  []*testNode
	peers  []transport.Peer
	// roundTrip is the delay on every connection.
	roundTrip time.Duration
	// hasWritePermissions applies the production rules. Without it, every client may write every key.
	hasWritePermissions bool
	// prepareServer, if set, runs between Open and Run.
	prepareServer func(*Server)
	// clientBytes counts what the clients have sent.
	clientBytes atomic.Int64
	// streams has each *pausableConn as a key.
	streams sync.Map
}

type testNode struct {
	*Server
	options  Options
	endpoint *transport.Endpoint
	// address is nil while the node is stopped.
	address  atomic.Pointer[string]
	isPaused atomic.Bool
	// beforeFetch, if set, runs before the node receives a long request.
	beforeFetch atomic.Pointer[func()]
	stop        func()
}

// newCluster returns stopped nodes with empty in-memory disks, which can lose unsynced writes.
func newCluster(test testing.TB, nodeCount int) *testCluster {
	c := &testCluster{test: test, issuer: pkitest.New(test)}
	for index := range nodeCount {
		c.peers = append(c.peers, transport.Peer{Name: fmt.Sprint("store-", index)})
	}
	for _, peer := range c.peers {
		logger := slog.New(slog.NewTextHandler(test.Output(), &slog.HandlerOptions{Level: slog.LevelError}))
		c.nodes = append(c.nodes, &testNode{
			options:  Options{Name: peer.Name, Nodes: c.peers, DataDirectory: "/data", FileSystem: newCrashableDisk(), Logger: logger, CacheBytes: getCacheBytes(test)},
			endpoint: c.newEndpoint(transport.RoleStore, peer.Name), stop: func() {},
		})
	}
	// The cluster stays reachable after its test, and the disks of all tests would take 4 GB.
	test.Cleanup(func() {
		for _, node := range c.nodes {
			node.Server, node.stop, node.options.FileSystem = nil, nil, nil
		}
	})
	return c
}

func startCluster(test testing.TB, nodeCount int) *testCluster {
	c := newCluster(test, nodeCount)
	c.create()
	return c
}

func startClusterOnRealDisks(test testing.TB, nodeCount int) *testCluster {
	c := newCluster(test, nodeCount)
	c.useRealDisks()
	c.create()
	return c
}

func (c *testCluster) useRealDisks() {
	for _, node := range c.nodes {
		node.options.FileSystem, node.options.DataDirectory = nil, c.test.TempDir()
	}
}

// create initializes and starts every node.
func (c *testCluster) create() {
	for _, node := range c.nodes {
		require.NoError(c.test, Initialize(node.options))
	}
	c.start(c.nodes...)
	c.awaitReady(c.nodes...)
}

func (c *testCluster) findNode(name string) *testNode {
	if index := slices.IndexFunc(c.peers, func(peer transport.Peer) bool { return peer.Name == name }); index >= 0 {
		return c.nodes[index]
	}
	return nil
}

func (c *testCluster) newEndpoint(role transport.Role, name string) *transport.Endpoint {
	endpoint := c.issuer.NewEndpoint(transport.Identity{Role: role, Name: name, Region: "test"})
	endpoint.Dial = func(ctx context.Context, peer transport.Peer) (net.Conn, error) {
		receiver := c.findNode(peer.Name)
		address := receiver.address.Load()
		if address == nil {
			return nil, errors.New("node is not running")
		}
		peer.Address = *address
		stream, err := transport.DialTCP(ctx, peer)
		if err == nil {
			stream = fault.DelayWrites(stream, c.roundTrip)
		}
		if err != nil {
			return nil, err
		}
		pausable := &pausableConn{Conn: stream, cluster: c, sender: c.findNode(name), receiver: receiver}
		c.streams.Store(pausable, nil)
		return pausable, nil
	}
	return endpoint
}

// pausableConn holds writes back while a node at either end is paused. sender is nil for a client.
type pausableConn struct {
	net.Conn
	cluster          *testCluster
	sender, receiver *testNode
	isClosed         atomic.Bool
}

func (p *pausableConn) Write(data []byte) (int, error) {
	if beforeFetch := p.receiver.beforeFetch.Load(); beforeFetch != nil && len(data) > 10_000 {
		(*beforeFetch)()
	}
	for !p.isClosed.Load() && (p.receiver.isPaused.Load() || p.sender != nil && p.sender.isPaused.Load()) {
		time.Sleep(5 * time.Millisecond)
	}
	if p.sender == nil {
		p.cluster.clientBytes.Add(int64(len(data)))
	}
	return p.Conn.Write(data)
}

func (p *pausableConn) Close() error {
	p.isClosed.Store(true)
	return p.Conn.Close()
}

func (c *testCluster) setPermissions(server *Server) {
	if !c.hasWritePermissions {
		server.newWritePermission = func(transport.Identity) acceptor.WritePermission { return acceptor.AllowEveryWrite }
	}
}

func (c *testCluster) start(nodes ...*testNode) {
	for _, node := range nodes {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(c.test, err)
		server, err := Open(node.options)
		require.NoError(c.test, err)
		c.setPermissions(server)
		if c.prepareServer != nil {
			c.prepareServer(server)
		}
		ctx, cancel := context.WithCancel(context.Background())
		result := make(chan error, 1)
		go func() { result <- server.Run(ctx, node.endpoint, listener) }()
		node.address.Store(new(listener.Addr().String()))
		node.Server, node.stop = server, sync.OnceFunc(func() {
			node.address.Store(nil)
			cancel()
			err := <-result
			if disk, isInMemory := node.options.FileSystem.(*crashableDisk); isInMemory {
				node.options.FileSystem = disk.cloneSynced()
			}
			if err := errors.Join(err, server.Close()); err != nil {
				c.test.Error(err)
			}
		})
		c.test.Cleanup(node.stop)
	}
}

// stop ends nodes. An in-memory disk loses its unsynced writes, as in a power loss.
func (c *testCluster) stop(nodes ...*testNode) {
	var stopping sync.WaitGroup
	for _, node := range nodes {
		stopping.Go(node.stop)
	}
	stopping.Wait()
}

// wipe stops nodes and gives them empty disks.
func (c *testCluster) wipe(nodes ...*testNode) {
	c.stop(nodes...)
	for _, node := range nodes {
		if node.options.FileSystem == nil {
			node.options.DataDirectory = c.test.TempDir()
		} else {
			node.options.FileSystem = newCrashableDisk()
		}
	}
}

// snapshotDisk returns a function that stops the node and rolls its disk back to the present.
func (c *testCluster) snapshotDisk(node *testNode) (rollBack func()) {
	snapshot := node.options.FileSystem.(*crashableDisk).cloneSynced()
	return func() {
		c.stop(node)
		node.options.FileSystem = snapshot
	}
}

// awaitReady also waits until the end of each recovery is durable, because a power loss or a snapshot may follow.
func (c *testCluster) awaitReady(nodes ...*testNode) {
	c.test.Helper()
	for _, node := range nodes {
		require.WaitUntil(c.test, testTimeout, node.options.Name+" is ready", func() bool { return node.CheckReady() == nil })
		writeCount := node.acceptor.GetWriteCount()
		require.WaitUntil(c.test, testTimeout, node.options.Name+" has synced its disk", func() bool { return node.syncer.durableCount.Load() >= writeCount })
	}
}

func (c *testCluster) newClient() kv.Client {
	return storeclient.New(c.test.Context(), c.newEndpoint(transport.RoleCoordinator, "client"), c.peers)
}

// newPollingClient returns a client that reads the directory until the test ends, as a coordinator does.
// A client that was paused confirms no disk, so its clock omits the time in which the test's process did not run.
func (c *testCluster) newPollingClient(name string) *storeclient.Client {
	ctx := c.test.Context()
	client := storeclient.New(ctx, c.newEndpoint(transport.RoleCoordinator, name), c.peers)
	const tickInterval = 50 * time.Millisecond
	var tickCount atomic.Int64
	startedAt := time.Now()
	client.SetReportClock(func() time.Time { return startedAt.Add(time.Duration(tickCount.Load()) * tickInterval) })
	go func() {
		for ticks := time.Tick(tickInterval); ctx.Err() == nil; <-ticks {
			tickCount.Add(1)
		}
	}()
	require.Value(client.SyncDirectory(ctx))
	go func() {
		for ; ctx.Err() == nil; sleepUnlessDone(ctx, 100*time.Millisecond) {
			_, _ = client.SyncDirectory(ctx) // It fails only when ctx is done.
		}
	}()
	return client
}

func (c *testCluster) newContext(timeout time.Duration) context.Context {
	ctx, cancel := context.WithTimeout(c.test.Context(), timeout)
	c.test.Cleanup(cancel)
	return ctx
}

func (c *testCluster) put(client kv.Client, key string) {
	c.test.Helper()
	_, err := kvtest.Put(c.newContext(testTimeout), client, key, kvtest.NewValue(key))
	require.NoError(c.test, err)
}

func (c *testCluster) expectSaved(key string) {
	c.test.Helper()
	if value, err := c.newClient().Get(c.newContext(testTimeout), key); err != nil || !value.Equal(kvtest.NewValue(key)) {
		c.test.Fatalf("Get(%q) returned %q with error %v\n%s", key, value, err, c.describeNodes())
	}
}

// describeNodes returns a line with the readiness of each running node.
func (c *testCluster) describeNodes() string {
	var lines strings.Builder
	for _, node := range c.nodes {
		if node.address.Load() != nil {
			fmt.Fprintln(&lines, node.options.Name, node.CheckReady())
		}
	}
	return lines.String()
}

func (c *testCluster) expectUnavailable(key string) {
	c.test.Helper()
	if value, err := c.newClient().Get(c.newContext(400*time.Millisecond), key); !errors.Is(err, context.DeadlineExceeded) {
		c.test.Fatalf("Get(%q) returned %q with error %v, expected a timeout", key, value, err)
	}
}

func (c *testCluster) setRegister(client kv.Client, key, data string) {
	c.test.Helper()
	_, err := kv.UpdateRegister(c.newContext(testTimeout), client, key, func([]byte) ([]byte, error) { return []byte(data), nil })
	require.NoError(c.test, err)
}

// getCacheBytes returns the default for a benchmark. The tests open hundreds of databases, whose filters would take 13 GB with it.
func getCacheBytes(test testing.TB) int64 {
	if _, isBenchmark := test.(*testing.B); isBenchmark {
		return defaultCacheBytes
	}
	return 16 << 20
}
