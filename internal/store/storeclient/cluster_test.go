package storeclient

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tolvera.example/oncopool/internal/identity/pki/pkitest"
	"tolvera.example/oncopool/internal/platform/transport"
	"tolvera.example/oncopool/internal/store/acceptor"
	"tolvera.example/oncopool/internal/store/acceptor/acceptortest"
	"tolvera.example/oncopool/internal/store/kv"
	"tolvera.example/oncopool/internal/store/kv/kvtest"
	"tolvera.example/oncopool/internal/store/protocol"
	"tolvera.example/oncopool/internal/testbed/fault"
	"tolvera.example/oncopool/internal/testbed/require"
)

const (
	testRoundTrip = 80 * time.Millisecond
	testTimeout   = 10 * time.Second
)

// testCluster is five acceptors behind in-memory connections, on the fake clock of package synctest.
// They copy each other's logs only during a restart, and their disks need no sync.
type testCluster struct {
	test    *testing.T
	ctx     context.Context
	issuer  *pkitest.Issuer
	members []string
	peers   []transport.Peer
	// acceptRate is the load that every node reports.
	acceptRate atomic.Uint64

	mutex sync.Mutex
	nodes []*testNode
	// shouldDrop, if set, selects the requests that a node never receives.
	shouldDrop func(nodeIndex int, request *protocol.Request) bool
	// replyDelay is how long each node holds a reply back.
	replyDelay time.Duration
	// deniedName is a key that no client may write.
	deniedName string
}

type testNode struct {
	disk     *acceptortest.Disk
	acceptor *acceptor.Acceptor
	listener *pipeListener
	// requests holds what the node has received.
	requests []*protocol.Request
}

// pipeListener ends the node's connections when it is closed.
type pipeListener struct {
	streams chan net.Conn
	done    <-chan struct{}
	cancel  func()
}

func (l *pipeListener) Accept() (net.Conn, error) {
	select {
	case stream := <-l.streams:
		return stream, nil
	case <-l.done:
		return nil, net.ErrClosed
	}
}

func (l *pipeListener) Close() error   { l.cancel(); return nil }
func (l *pipeListener) Addr() net.Addr { return &net.UnixAddr{Name: "pipe"} }

func runWithCluster(t *testing.T, run func(t *testing.T, c *testCluster)) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		defer func() {
			cancel()
			// The timers of heartbeats and pacing end after their connections.
			time.Sleep(time.Minute)
		}()
		c := &testCluster{test: t, ctx: ctx, issuer: pkitest.New(t), members: []string{"a", "b", "c", "d", "e"}, nodes: make([]*testNode, 5)}
		disks := map[int]*acceptortest.Disk{}
		for index, name := range c.members {
			c.peers = append(c.peers, transport.Peer{Name: name})
			disks[index] = acceptortest.NewDisk(nil)
			require.NoError(t, acceptor.Initialize(disks[index], name, c.members))
		}
		c.restart(disks)
		run(t, c)
	})
}

// snapshotDisks returns copies of the disks of nodeIndexes.
func (c *testCluster) snapshotDisks(nodeIndexes ...int) map[int]*acceptortest.Disk {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	disks := map[int]*acceptortest.Disk{}
	for _, index := range nodeIndexes {
		disks[index] = acceptortest.NewDisk(c.nodes[index].disk.Journal)
	}
	return disks
}

// restart starts each node of disks on its disk there, and lets all nodes recover in no time.
func (c *testCluster) restart(disks map[int]*acceptortest.Disk) { c.restartWithout(disks, -1) }

// restartWithout is restart while the node at isolatedIndex exchanges nothing with its peers.
func (c *testCluster) restartWithout(disks map[int]*acceptortest.Disk, isolatedIndex int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for index, disk := range disks {
		if previous := c.nodes[index]; previous != nil {
			previous.listener.cancel()
		}
		options := acceptor.Options{Name: c.members[index], Members: c.members, NewSessionID: acceptortest.NewSessionID, Limits: acceptor.DefaultLimits()}
		options.StoresMarks = true
		ctx, cancel := context.WithCancel(c.ctx)
		node := &testNode{disk: disk, acceptor: require.Value(acceptor.Open(disk, options)), listener: &pipeListener{make(chan net.Conn), ctx.Done(), cancel}}
		c.nodes[index] = node
		endpoint := c.newEndpoint(transport.RoleStore, options.Name)
		go func() {
			_ = endpoint.Serve(ctx, node.listener, func(*transport.Conn) (transport.Handler, error) { return c.newHandler(index, node), nil })
		}()
	}
	for slices.ContainsFunc(c.nodes, func(node *testNode) bool { return !node.acceptor.IsRecovered() }) {
		for readerIndex, reader := range c.nodes {
			for peerIndex, peer := range c.nodes {
				if peer != reader && readerIndex != isolatedIndex && peerIndex != isolatedIndex {
					page, _ := acceptortest.CopyPage(reader.acceptor, peer.acceptor, peerIndex)
					page.Finish()
				}
			}
		}
	}
}

func (c *testCluster) newHandler(nodeIndex int, node *testNode) transport.Handler {
	return transport.Handler{
		OnCall: func(call transport.Call, payload []byte) {
			request := require.Value(protocol.ParseRequest(slices.Clone(payload)))
			c.mutex.Lock()
			defer c.mutex.Unlock()
			if c.shouldDrop == nil || !c.shouldDrop(nodeIndex, request) {
				node.requests = append(node.requests, request)
				reply, _ := node.acceptor.HandleRequest(request, func(_ protocol.Space, name string) bool { return c.deniedName == "" || name != c.deniedName })
				reply.AcceptRate = c.acceptRate.Load()
				if payload := protocol.AppendReply(nil, reply); c.replyDelay == 0 {
					call.Respond(payload)
				} else {
					time.AfterFunc(c.replyDelay, func() { call.Respond(payload) })
				}
			}
		},
		OnMessage: func(kind transport.Kind, payload []byte) error {
			if kind != protocol.KindLearn {
				return nil
			}
			entries, err := protocol.ParseEntries(payload)
			c.mutex.Lock()
			defer c.mutex.Unlock()
			node.acceptor.Learn(entries, acceptor.AllowEveryWrite)
			return err
		},
	}
}

func (c *testCluster) dropRequests(shouldDrop func(nodeIndex int, request *protocol.Request) bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.shouldDrop = shouldDrop
}

func (c *testCluster) delayReplies(delay time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.replyDelay = delay
}

// takeRequests returns the requests with operation that a node has received since the previous call.
func (c *testCluster) takeRequests(nodeIndex int, operation protocol.Operation) []*protocol.Request {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	requests := c.nodes[nodeIndex].requests
	c.nodes[nodeIndex].requests = nil
	return slices.DeleteFunc(requests, func(request *protocol.Request) bool { return request.Operation != operation })
}

func (c *testCluster) newEndpoint(role transport.Role, name string) *transport.Endpoint {
	endpoint := c.issuer.NewEndpoint(transport.Identity{Role: role, Name: name, Region: "test"})
	endpoint.Logger = slog.New(slog.DiscardHandler)
	return endpoint
}

// newClient returns a connected client that knows the vector. Each node is testRoundTrip away.
func (c *testCluster) newClient() *Client {
	return c.newClientAt(slices.Repeat([]time.Duration{testRoundTrip}, len(c.members)))
}

// newClientAt is newClient with one round trip for each node.
func (c *testCluster) newClientAt(roundTrips []time.Duration) *Client {
	endpoint := c.newEndpoint(transport.RoleCoordinator, "client")
	endpoint.Dial = func(_ context.Context, peer transport.Peer) (net.Conn, error) {
		c.mutex.Lock()
		listener := c.nodes[slices.Index(c.members, peer.Name)].listener
		c.mutex.Unlock()
		local, remote := net.Pipe()
		select {
		case listener.streams <- remote:
			return fault.DelayWrites(local, roundTrips[slices.Index(c.members, peer.Name)]), nil
		case <-listener.done:
			return nil, errors.New("the node is stopped")
		}
	}
	client := New(c.ctx, endpoint, c.peers)
	require.Value(client.SyncDirectory(c.newContext(testTimeout)))
	time.Sleep(time.Second)
	return client
}

func (c *testCluster) newContext(timeout time.Duration) context.Context {
	ctx, cancel := context.WithTimeout(c.ctx, timeout)
	c.test.Cleanup(cancel)
	return ctx
}

func (c *testCluster) put(client *Client, key string) (kv.Value, error) {
	return kvtest.Put(c.newContext(testTimeout), client, key, kvtest.NewValue(key))
}

// abandonWrite leaves the value of key on voters only, as a writer does that stops during its accept.
func (c *testCluster) abandonWrite(client *Client, key string, voters ...int) {
	c.dropRequests(func(nodeIndex int, request *protocol.Request) bool {
		return request.Operation == protocol.OperationAccept && !slices.Contains(voters, nodeIndex)
	})
	defer c.dropRequests(nil)
	write := client.Begin(c.ctx, key)
	_, _ = write.AwaitExisting(c.ctx)
	write.SetIndexNames("index/" + key)
	if _, err := write.Commit(c.newContext(testRoundTrip/2), kvtest.NewValue(key)); err == nil {
		c.test.Fatal("the write ended before its accept arrived")
	}
	time.Sleep(time.Second)
}

// expectValue fails unless operation returns the value of key within maxRoundTripCount round trips.
func expectValue(t *testing.T, key string, maxRoundTripCount int, operation func() (kv.Value, error)) {
	t.Helper()
	startedAt := time.Now()
	value, err := operation()
	if err == nil && !value.Equal(kvtest.NewValue(key)) {
		err = fmt.Errorf("got the value %q", value.Body)
	}
	if elapsed := time.Since(startedAt); err != nil || elapsed > time.Duration(maxRoundTripCount)*testRoundTrip {
		t.Errorf("key %q: returned after %v with error %v, expected its value within %d round trips of %v", key, elapsed, err, maxRoundTripCount, testRoundTrip)
	}
}
