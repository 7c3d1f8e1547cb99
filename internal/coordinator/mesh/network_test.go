package mesh

import (
	"fmt"
	"slices"
	"time"

	"tolvera.example/oncopool/internal/platform/config"
	"tolvera.example/oncopool/internal/platform/transport"
	"tolvera.example/oncopool/internal/store/liveness"
)

// testStep is the resolution of a testNetwork's clock, and the time that a message takes.
const testStep = 50 * time.Millisecond

// testConn is one end of a connection.
type testConn struct {
	owner     *testNode
	peer      *testConn
	handler   transport.Handler
	incoming  []queuedMessage
	roundTrip time.Duration
	// isClosed is set at both ends, and hasRunOnClose at each.
	isClosed, hasRunOnClose bool
}

func (c *testConn) Send(kind transport.Kind, parts ...[]byte) error {
	c.peer.incoming = append(c.peer.incoming, queuedMessage{kind, [][]byte{slices.Concat(parts...)}})
	return nil
}

func (*testConn) SetPacing(transport.Pacing)        {}
func (*testConn) SetQueueLimit(int)                 {}
func (*testConn) CheckLiveness() transport.Liveness { return transport.Liveness{} }
func (c *testConn) Close(error)                     { c.isClosed, c.peer.isClosed = true, true }
func (c *testConn) RoundTrip() time.Duration        { return c.roundTrip }

type testTimer struct {
	dueAt time.Duration
	work  func()
}

// testNode responds to a forwarded request with its own name, after serviceTime.
type testNode struct {
	*Node
	timers                    []testTimer
	conns                     []*testConn
	health                    Health
	isPaused                  bool
	isFailing, isAliveAtStore bool
	serviceTime               time.Duration
	// servedAges holds the age of each request that it was sent.
	servedAges    []time.Duration
	canceledCount int
}

// testNetwork has regions on a line, 20 ms apart.
type testNetwork struct {
	config.Network
	now   time.Duration
	nodes []*testNode
}

func newTestNetwork(regionCount int, entryNames ...string) *testNetwork {
	n := &testNetwork{Network: config.Network{NetworkVersion: transport.NewestVersion, Entries: entryNames}}
	for index := range regionCount {
		name := fmt.Sprint("r", index)
		n.Regions = append(n.Regions, config.Region{Name: name, Coordinators: []config.CoordinatorPeer{{Name: name + "-c0"}, {Name: name + "-c1"}}})
	}
	for _, own := range n.ListCoordinators() {
		n.nodes = append(n.nodes, n.newNode(own.Name))
	}
	n.setTopology()
	n.runFor(time.Second)
	return n
}

func (n *testNetwork) setTopology() {
	topology := NewTopology(&n.Network)
	for _, node := range n.nodes {
		node.SetTopology(topology)
	}
}

func (n *testNetwork) newNode(name string) *testNode {
	node := &testNode{health: Health{IsReady: true}}
	// Each process has another clock.
	clockOffset := time.Duration(1+len(n.nodes)) * time.Hour
	runAfter := func(delay time.Duration, work func()) {
		node.timers = append(node.timers, testTimer{n.now + delay, work})
	}
	ignoringHandler := transport.Handler{OnClose: func(error) {}, OnMessage: func(transport.Kind, []byte) error { return nil }}
	node.Node = NewNode(Options{
		Name: name, GetTime: func() time.Duration { return n.now + clockOffset }, RunAfter: runAfter, Witnesses: testWitness{n, runAfter},
		StartLink: func(peer transport.Peer, accept func(Conn) transport.Handler) Link {
			dialed := n.newConn(node, n.findNode(peer.Name))
			runAfter(0, func() { dialed.handler = accept(dialed) })
			return Link{Redial: func() {}, Stop: func() { dialed.Close(nil) }}
		},
		AcceptRelay: func(string, Conn) transport.Handler { return ignoringHandler },
		AcceptEntry: func(Conn) transport.Handler { return ignoringHandler },
		ServeRequest: func(_ []byte, startedAt time.Duration, respond func(Response)) func() {
			node.servedAges = append(node.servedAges, n.now+clockOffset-startedAt)
			runAfter(node.serviceTime, func() { respond(Response{Payload: []byte(name), IsRetryable: node.isFailing}) })
			return func() { node.canceledCount++ }
		},
	})
	return node
}

// testWitness is a store of one node, to which a paused coordinator is silent unless it isAliveAtStore.
type testWitness struct {
	*testNetwork
	runAfter func(time.Duration, func())
}

func (w testWitness) AskWitnesses(names []string, onReport func(liveness.Report)) {
	silentNames := slices.DeleteFunc(slices.Sorted(slices.Values(names)), func(name string) bool {
		return !w.findNode(name).isPaused || w.findNode(name).isAliveAtStore
	})
	w.runAfter(testStep, func() { onReport(liveness.Report{NodeCount: 1, SilentNames: silentNames}) })
}

func (n *testNetwork) findNode(name string) *testNode {
	return n.nodes[slices.IndexFunc(n.nodes, func(node *testNode) bool { return node.Name == name })]
}

func (n *testNetwork) newConn(from, to *testNode) (dialed *testConn) {
	distance := slices.Index(n.nodes, from)/2 - slices.Index(n.nodes, to)/2
	roundTrip := time.Millisecond + (time.Duration(distance) * 20 * time.Millisecond).Abs()
	dialed = &testConn{owner: from, roundTrip: roundTrip, peer: &testConn{owner: to, roundTrip: roundTrip}}
	dialed.peer.peer, dialed.peer.handler = dialed, to.Accept(from.Name, dialed.peer)
	from.conns = append(from.conns, dialed)
	to.conns = append(to.conns, dialed.peer)
	return dialed
}

func (n *testNetwork) runFor(duration time.Duration) {
	for endsAt := n.now + duration; n.now < endsAt; {
		n.now += testStep
		for _, node := range n.nodes {
			if !node.isPaused {
				node.runStep(n.now)
			}
		}
	}
}

func (n *testNode) runStep(now time.Duration) {
	timers := n.timers
	n.timers = nil
	for _, timer := range timers {
		if timer.dueAt <= now {
			timer.work()
		} else {
			n.timers = append(n.timers, timer)
		}
	}
	for _, conn := range n.conns {
		for ; len(conn.incoming) > 0 && !conn.isClosed; conn.incoming = conn.incoming[1:] {
			if err := conn.handler.OnMessage(conn.incoming[0].kind, conn.incoming[0].parts[0]); err != nil {
				conn.Close(err)
			}
		}
		if conn.isClosed && !conn.hasRunOnClose {
			conn.hasRunOnClose = true
			conn.handler.OnClose(transport.ErrClosed)
		}
	}
	if now%busyStatusInterval == 0 {
		n.Poll(n.health)
	}
}

func (n *testNode) kill() {
	n.isPaused = true
	for _, conn := range n.conns {
		conn.Close(nil)
	}
}

func (n *testNetwork) countConns() (count int) {
	for _, node := range n.nodes {
		for _, conn := range node.conns {
			if !conn.isClosed {
				count++
			}
		}
	}
	return count / 2
}

// listEntries returns the running entries.
func (n *testNetwork) listEntries() (names []string) {
	for _, node := range n.nodes {
		if node.IsEntry() && !node.isPaused {
			names = append(names, node.Name)
		}
	}
	return names
}

const testTimeout = 3 * time.Second

// testResult is that of one Forward.
type testResult struct {
	// entryName is empty after ErrNoResponse.
	entryName   string
	isRetryable bool
	latency     time.Duration
}

// startRequest returns a result whose latency is 0 until the request ends.
func (n *testNetwork) startRequest(from string) *testResult {
	result, startedAt := &testResult{}, n.now
	n.findNode(from).Forward(Request{Timeout: testTimeout}, func(response Response, _ error) {
		*result = testResult{string(response.Payload), response.IsRetryable, n.now - startedAt}
	})
	return result
}

func (n *testNetwork) forward(from string) testResult {
	result := n.startRequest(from)
	for endsAt := n.now + 2*testTimeout; result.latency == 0 && n.now < endsAt; {
		n.runFor(testStep)
	}
	return *result
}
