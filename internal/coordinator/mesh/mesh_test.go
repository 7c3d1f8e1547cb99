package mesh

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"tolvera.example/oncopool/internal/platform/config"
	"tolvera.example/oncopool/internal/platform/transport"
	"tolvera.example/oncopool/internal/platform/wire"
	"tolvera.example/oncopool/internal/testbed/require"
)

// testConn is one end of a connection, whose messages wait for deliverMessages.
type testConn struct {
	owner               string
	peer                *testConn
	handler             transport.Handler
	purpose             transport.Kind
	incoming            []queuedMessage
	isStalled, isClosed bool
}

func (c *testConn) Send(kind transport.Kind, parts ...[]byte) error {
	if c.purpose == 0 {
		c.purpose, c.peer.purpose = kind, kind
	}
	c.peer.incoming = append(c.peer.incoming, queuedMessage{kind, [][]byte{slices.Concat(parts...)}})
	return nil
}

func (*testConn) SetPacing(transport.Pacing) {}
func (c *testConn) Close(error)              { c.isClosed = true }
func (*testConn) RoundTrip() time.Duration   { return time.Millisecond }
func (c *testConn) CheckLiveness() transport.Liveness {
	return transport.Liveness{RoundTrip: time.Millisecond, IsSilent: c.isStalled || c.peer.isStalled}
}

// testNetwork has relays that echo each message, and reject the payload "invalid".
type testNetwork struct {
	config.Network
	nodes map[string]*Node
	// dialedConns holds the dialing end of each connection.
	dialedConns []*testConn
	timers      []func()
	received    []string
}

func newTestNetwork(regionCount, maxDirectCount int) *testNetwork {
	n := &testNetwork{Network: config.Network{MaxDirectCoordinators: maxDirectCount}, nodes: map[string]*Node{}}
	for index := range regionCount {
		name := fmt.Sprint("r", index)
		n.Regions = append(n.Regions, config.Region{Name: name, Coordinators: []config.CoordinatorPeer{{Name: name + "-c0"}, {Name: name + "-c1"}}})
	}
	topology := NewTopology(&n.Network)
	for _, own := range n.ListCoordinators() {
		n.nodes[own.Name] = NewNode(Options{
			Name:     own.Name,
			RunAfter: func(_ time.Duration, work func()) { n.timers = append(n.timers, work) },
			StartLink: func(peer transport.Peer, accept func(Conn) transport.Handler) Link {
				n.timers = append(n.timers, func() { n.openConn(own.Name, peer.Name, accept) })
				return Link{Redial: func() {}}
			},
			AcceptRelay: func(name string, _ Conn) transport.Handler {
				return transport.Handler{OnClose: func(error) {}, OnMessage: func(_ transport.Kind, payload []byte) error {
					n.received = append(n.received, fmt.Sprintf("%s to %s: %s", name, own.Name, payload))
					return nil
				}}
			},
			AcceptEntry: func(conn Conn) transport.Handler {
				return transport.Handler{OnClose: func(error) {}, OnMessage: func(kind transport.Kind, payload []byte) error {
					if string(payload) == "invalid" {
						return errors.New("invalid payload")
					}
					return conn.Send(kind, payload[:1], payload[1:])
				}}
			},
		})
		n.nodes[own.Name].SetTopology(topology)
	}
	n.deliverMessages()
	n.pollNodes()
	return n
}

func (n *testNetwork) openConn(from, to string, accept func(Conn) transport.Handler) {
	dialed := &testConn{owner: from, peer: &testConn{owner: to}}
	dialed.peer.peer, dialed.peer.handler = dialed, n.nodes[to].Accept(from, dialed.peer)
	dialed.handler = accept(dialed)
	n.dialedConns = append(n.dialedConns, dialed)
}

func (n *testNetwork) pollNodes() {
	for _, node := range n.nodes {
		node.Poll()
	}
	n.deliverMessages()
}

func (n *testNetwork) deliverMessages() {
	for isBusy := true; isBusy; {
		for isBusy = false; len(n.timers) > 0; n.timers = n.timers[1:] {
			n.timers[0]()
		}
		for _, dialed := range n.dialedConns {
			for _, end := range []*testConn{dialed, dialed.peer} {
				for ; len(end.incoming) > 0 && !dialed.isStalled && !end.isClosed; end.incoming, isBusy = end.incoming[1:], true {
					if err := end.handler.OnMessage(end.incoming[0].kind, end.incoming[0].parts[0]); err != nil {
						end.Close(err)
					}
				}
			}
		}
	}
}

func (n *testNetwork) findConn(from, to string, purpose transport.Kind) *testConn {
	return n.dialedConns[slices.IndexFunc(n.dialedConns, func(c *testConn) bool { return c.owner == from && c.peer.owner == to && c.purpose == purpose })]
}

func (n *testNetwork) sendText(from, to, text string) {
	wire.SendOrClose(n.nodes[from].relays.byName[to], wire.KindGather, []byte(text))
}

func (n *testNetwork) requireReceived(t *testing.T, expected ...string) {
	t.Helper()
	if n.deliverMessages(); !slices.Equal(n.received, expected) {
		t.Fatalf("the entries received %q, expected %q", n.received, expected)
	}
	n.received = nil
}

func TestConnectionsAreLinearAbove64Coordinators(t *testing.T) {
	for regionCount, expectedCount := range map[int]int{30: 60 * 60, 33: 66 * 22, 66: 132 * 22} {
		n := newTestNetwork(regionCount, 0)
		if len(n.dialedConns) != expectedCount {
			t.Errorf("%d regions have %d connections, expected %d", regionCount, len(n.dialedConns), expectedCount)
		}
		for _, region := range n.Regions {
			first, second := n.nodes[region.Name+"-c0"], n.nodes[region.Name+"-c1"]
			if count := len(first.MapRoundTrips()) + len(second.MapRoundTrips()); count != 2*len(n.nodes) {
				t.Fatalf("the entries of %s reach %d relays, expected %d", region.Name, count, 2*len(n.nodes))
			}
			if first.home != nil && (first.home.forwarderName == second.home.forwarderName || first.home.forwarderName == second.Name) {
				t.Errorf("both relays of %s depend on %s", region.Name, first.home.forwarderName)
			}
		}
	}
}

func TestInvalidMessageClosesOnlyItsChannel(t *testing.T) {
	n := newTestNetwork(4, 1)
	n.sendText("r0-c0", "r1-c0", "invalid")
	n.sendText("r0-c0", "r1-c0", "after the error")
	n.sendText("r2-c0", "r1-c0", "other entry")
	n.requireReceived(t, "r1-c0 to r2-c0: other entry")
	n.pollNodes()
	n.sendText("r0-c0", "r1-c0", "new channel")
	n.requireReceived(t, "r1-c0 to r0-c0: new channel")
}

func TestEntryReachesARelayWhileItsLinkToTheRelaysForwarderIsSilent(t *testing.T) {
	n := newTestNetwork(4, 1)
	homeName := n.nodes["r1-c0"].home.forwarderName
	link := n.findConn("r3-c1", homeName, kindJoin)
	for _, link.isStalled = range []bool{true, false} {
		for range requestPollCount {
			n.pollNodes()
		}
		n.sendText("r3-c1", "r1-c0", "request")
		n.requireReceived(t, "r1-c0 to r3-c1: request")
	}
	if name := n.nodes["r3-c1"].relays.byName["r1-c0"].Conn.(*channel).uplink.forwarderName; name != homeName {
		t.Errorf("after the silence the channel uses %s, expected %s", name, homeName)
	}
}

func TestMemberCannotSpeakForAnother(t *testing.T) {
	n := newTestNetwork(4, 1)
	victim := n.nodes["r0-c0"].relays.byName["r1-c0"].Conn.(*channel)
	sender := n.findConn("r2-c0", victim.uplink.forwarderName, kindJoin)
	for address := range uint32(len(n.nodes) + 1) {
		wire.SendOrClose(sender, kindMember, wire.Marshal(memberState{Address: address, Name: "r1-c0"}))
		header := append(binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(nil, address), victim.id), byte(wire.KindResponse))
		wire.SendOrClose(sender, kindToEntry, append(header, "forged"...))
	}
	wire.SendOrClose(sender, kindToEntry, []byte{1})
	if n.deliverMessages(); slices.Contains(n.received, "r1-c0 to r0-c0: forged") || !sender.peer.isClosed {
		t.Errorf("the entries received %q, and the truncated message left isClosed %v", n.received, sender.peer.isClosed)
	}
	n.received = nil
	n.sendText("r0-c0", "r1-c0", "real")
	n.requireReceived(t, "r1-c0 to r0-c0: real")
}

func TestSecondConnectionOfAnEarlierReleaseIsRefused(t *testing.T) {
	node := newTestNetwork(2, 0).nodes["r0-c0"]
	for kind := kindDirect + 1; kind < kindJoin; kind++ {
		require.ErrorContains(t, node.Accept("r1-c0", &testConn{}).OnMessage(kind, wire.Marshal(1)), "second_connection")
	}
}

func TestKnownIssueForwarderSpeaksForAnotherRelay(t *testing.T) {
	n := newTestNetwork(4, 1)
	victim := n.nodes["r3-c1"].relays.byName["r1-c0"].Conn.(*channel)
	header := append(binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(nil, victim.remote.state.Load().Address), victim.id), byte(wire.KindResponse))
	wire.SendOrClose(n.findConn("r3-c1", victim.uplink.forwarderName, kindJoin).peer, kindToEntry, append(header, "forged"...))
	n.deliverMessages()
	require.KnownIssue(t, slices.Contains(n.received, "r1-c0 to r3-c1: forged"), false, true)
}
