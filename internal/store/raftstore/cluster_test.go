package raftstore

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"slices"
	"sync"
	"testing"
	"time"

	"tolvera.example/oncopool/internal/pki/pkitest"
	"tolvera.example/oncopool/internal/store/kv"
	"tolvera.example/oncopool/internal/store/kv/kvtest"
	"tolvera.example/oncopool/internal/store/raftstore/raftclient"
	"tolvera.example/oncopool/internal/testbed/fault"
	"tolvera.example/oncopool/internal/transport"
)

const testTimeout = time.Minute

// testCluster runs nodes in the test's process, on loopback sockets and real disks.
type testCluster struct {
	test   testing.TB
	issuer *pkitest.Issuer
	nodes  []*testNode
	peers  []transport.Peer
	// roundTrip is the delay on every connection.
	roundTrip time.Duration

	mutex sync.Mutex
	// addresses holds the current address of each running node, by name.
	addresses map[string]string
	// isCut reports whether the traffic between two names is held back.
	isCut func(a, b string) bool
}

type testNode struct {
	*Node
	name    string
	options Options
	stop    func() error
}

// newCluster returns initialized nodes that are not running.
func newCluster(test testing.TB, nodeCount int) *testCluster {
	c := &testCluster{test: test, issuer: pkitest.New(test), addresses: map[string]string{}}
	for index := range nodeCount {
		c.peers = append(c.peers, transport.Peer{Name: fmt.Sprint("store-", index)})
	}
	for _, peer := range c.peers {
		logger := slog.New(slog.NewTextHandler(test.Output(), nil)).With("node", peer.Name)
		if _, isBenchmark := test.(*testing.B); isBenchmark {
			logger = slog.New(slog.DiscardHandler)
		}
		node := &testNode{name: peer.Name, options: Options{
			Directory: test.TempDir(), Members: c.peers, Logger: logger, Endpoint: c.newEndpoint(transport.RoleStore, peer.Name),
		}}
		c.check(Init(node.options))
		c.nodes = append(c.nodes, node)
	}
	test.Cleanup(func() { c.stop(c.nodes...) })
	return c
}

func startCluster(test testing.TB, nodeCount int) *testCluster {
	c := newCluster(test, nodeCount)
	c.start(c.nodes...)
	c.awaitReady(c.nodes...)
	return c
}

func (c *testCluster) check(err error) {
	c.test.Helper()
	if err != nil {
		c.test.Fatal(err)
	}
}

func (c *testCluster) newEndpoint(role transport.Role, name string) *transport.Endpoint {
	endpoint := c.issuer.NewEndpoint(transport.Identity{Role: role, Name: name, Region: "test"})
	endpoint.Dial = func(ctx context.Context, peer transport.Peer) (net.Conn, error) {
		c.mutex.Lock()
		peer.Address = c.addresses[peer.Name]
		c.mutex.Unlock()
		if peer.Address == "" {
			return nil, errors.New("node is not running")
		}
		stream, err := fault.AddRoundTrips(transport.DialTCP, map[string]time.Duration{peer.Name: c.roundTrip})(ctx, peer)
		if err != nil {
			return nil, err
		}
		conn := &partitionedConn{Conn: stream, cluster: c, from: name, to: peer.Name}
		conn.ctx, conn.cancel = context.WithCancel(context.Background())
		return conn, nil
	}
	return endpoint
}

// partitionedConn holds data back during a partition, as TCP does.
type partitionedConn struct {
	net.Conn
	cluster  *testCluster
	from, to string
	ctx      context.Context
	cancel   func()
}

func (p *partitionedConn) awaitHealed() {
	for ; p.ctx.Err() == nil; time.Sleep(5 * time.Millisecond) {
		p.cluster.mutex.Lock()
		isCut := p.cluster.isCut
		p.cluster.mutex.Unlock()
		if isCut == nil || !isCut(p.from, p.to) && !isCut(p.to, p.from) {
			return
		}
	}
}

func (p *partitionedConn) Read(buffer []byte) (int, error) {
	defer p.awaitHealed()
	return p.Conn.Read(buffer)
}

func (p *partitionedConn) Write(data []byte) (int, error) {
	p.awaitHealed()
	return p.Conn.Write(data)
}

func (p *partitionedConn) Close() error {
	defer p.cancel()
	return p.Conn.Close()
}

// partition replaces the current partition; nil heals it.
func (c *testCluster) partition(isCut func(a, b string) bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isCut = isCut
}

// isolate silences nodes without closing their connections, as a pause does.
func (c *testCluster) isolate(nodes ...*testNode) {
	c.partition(func(name, _ string) bool {
		return slices.ContainsFunc(nodes, func(node *testNode) bool { return node.name == name })
	})
}

func (c *testCluster) setAddress(name, address string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.addresses[name] = address
}

func (c *testCluster) start(nodes ...*testNode) {
	for _, node := range nodes {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		c.check(err)
		opened, err := Open(node.options)
		c.check(err)
		ctx, cancel := context.WithCancel(context.Background())
		result := make(chan error, 1)
		go func() { result <- opened.Run(ctx, listener) }()
		c.setAddress(node.name, listener.Addr().String())
		node.Node, node.stop = opened, func() error {
			c.setAddress(node.name, "")
			cancel()
			node.stop = nil
			return <-result
		}
	}
}

// stop ends nodes without a flush of the state database or a leadership transfer.
func (c *testCluster) stop(nodes ...*testNode) {
	for _, node := range nodes {
		if node.stop != nil {
			c.check(node.stop())
		}
	}
}

func (c *testCluster) wipe(nodes ...*testNode) {
	for _, node := range nodes {
		c.check(os.RemoveAll(node.options.Directory))
	}
}

// backUp copies the disk of a stopped node and returns a function that restores it.
func (c *testCluster) backUp(node *testNode) (restore func()) {
	backup := c.test.TempDir()
	c.check(os.CopyFS(backup, os.DirFS(node.options.Directory)))
	return func() {
		c.wipe(node)
		c.check(os.CopyFS(node.options.Directory, os.DirFS(backup)))
	}
}

func (c *testCluster) waitUntil(description string, isSatisfied func() bool) {
	c.test.Helper()
	for deadline := time.Now().Add(testTimeout); !isSatisfied(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			c.test.Fatalf("timed out waiting until %s", description)
		}
	}
}

func (c *testCluster) awaitReady(nodes ...*testNode) {
	c.test.Helper()
	for _, node := range nodes {
		c.waitUntil(node.name+" is ready", func() bool { return node.CheckReadiness() == nil })
	}
}

// awaitLeader returns a running leader and the other nodes.
func (c *testCluster) awaitLeader() (leader *testNode, followers []*testNode) {
	c.test.Helper()
	index := -1
	c.waitUntil("there is a leader", func() bool {
		index = slices.IndexFunc(c.nodes, func(node *testNode) bool { return node.stop != nil && node.IsLeader() })
		return index >= 0
	})
	return c.nodes[index], slices.Delete(slices.Clone(c.nodes), index, index+1)
}

func (c *testCluster) newClient() kv.Client {
	return raftclient.New(c.test.Context(), c.newEndpoint(transport.RoleCoordinator, "client"), c.peers)
}

func (c *testCluster) newContext(timeout time.Duration) context.Context {
	ctx, cancel := context.WithTimeout(c.test.Context(), timeout)
	c.test.Cleanup(cancel)
	return ctx
}

func (c *testCluster) put(client kv.Client, key string) {
	c.test.Helper()
	_, err := kvtest.Put(c.newContext(testTimeout), client, key, kvtest.NewValue(key))
	c.check(err)
}

func (c *testCluster) expectSaved(client kv.Client, key string) {
	c.test.Helper()
	if value, err := client.Get(c.newContext(testTimeout), key); err != nil || !kvtest.IsEqual(value, kvtest.NewValue(key)) {
		c.test.Fatalf("Get(%q) returned %q with error %v", key, value, err)
	}
}

// expectUnavailable checks that no node answers a read of key for several election timeouts.
func (c *testCluster) expectUnavailable(client kv.Client, key string) {
	c.test.Helper()
	if value, err := client.Get(c.newContext(2*time.Second), key); !errors.Is(err, context.DeadlineExceeded) {
		c.test.Fatalf("Get(%q) returned %q with error %v, expected a timeout", key, value, err)
	}
}
