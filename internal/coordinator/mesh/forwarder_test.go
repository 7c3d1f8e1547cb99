package mesh

import (
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"tolvera.example/oncopool/internal/platform/transport"
	"tolvera.example/oncopool/internal/platform/wire"
	"tolvera.example/oncopool/internal/testbed/require"
)

// The kinds that the earlier release sends and expects.
const (
	earlierJoin, earlierMember, earlierToEntry, earlierToRelay  = 99, 100, 101, 102
	earlierOpen, earlierCall, earlierResult, earlierRequestOpen = 103, 105, 106, 107
)

// earlierEntry is an entry of network version 3 that has joined every forwarder.
type earlierEntry struct {
	// channels holds the latest channel of each relay, and results the kindResult messages, by the relay's name.
	channels map[string]earlierChannel
	results  map[string]callMessage
	// uplinks is by the forwarder's name. Each holds the address of each member.
	uplinks map[string]*earlierUplink
}

type earlierUplink struct {
	*testConn
	addresses map[string]uint32
}

type earlierChannel struct {
	forwarderName string
	id            uint32
}

func joinAsEarlierEntry(n *testNetwork, owner *testNode) *earlierEntry {
	e := &earlierEntry{channels: map[string]earlierChannel{}, results: map[string]callMessage{}, uplinks: map[string]*earlierUplink{}}
	for _, forwarderName := range n.Forwarders {
		joined, names := &earlierUplink{n.newConn(owner, n.findNode(forwarderName)), map[string]uint32{}}, map[uint32]string{}
		joined.handler = transport.Handler{OnClose: func(error) {}, OnMessage: func(kind transport.Kind, payload []byte) (err error) {
			var state memberState
			var result callMessage
			switch relayName := names[binary.BigEndian.Uint32(payload)]; {
			case kind == earlierMember:
				err = wire.Unmarshal(payload, &state)
				names[state.Address], joined.addresses[state.Name] = state.Name, state.Address
			case kind == earlierToEntry && payload[8] == earlierOpen:
				e.channels[relayName] = earlierChannel{forwarderName, binary.BigEndian.Uint32(payload[4:])}
			case kind == earlierToEntry && payload[8] == earlierResult:
				err = wire.Unmarshal(payload[9:], &result)
				e.results[relayName] = result
			}
			return err
		}}
		e.uplinks[forwarderName] = joined
		wire.SendOrClose(joined, earlierJoin, wire.Marshal(1))
	}
	return e
}

func (e *earlierEntry) sendMessage(relayName string, through earlierChannel, kind byte, payload []byte) {
	joined := e.uplinks[through.forwarderName]
	header := binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(nil, joined.addresses[relayName]), through.id)
	wire.SendOrClose(joined, earlierToRelay, slices.Concat(header, []byte{kind}, payload))
}

// requireResults calls each of relays on its latest channel, and expects the relay's name.
func (e *earlierEntry) requireResults(t *testing.T, n *testNetwork, relays []*testNode) {
	t.Helper()
	clear(e.results)
	for _, relay := range relays {
		relay.ServeCall = func(transport.Kind, []byte) (any, error) { return relay.Name, nil }
		e.sendMessage(relay.Name, e.channels[relay.Name], earlierCall, wire.Marshal(callMessage{ID: 1}))
	}
	n.runFor(5 * testStep)
	for _, relay := range relays {
		require.Equal(t, string(e.results[relay.Name].Payload), string(wire.Marshal(relay.Name)))
	}
}

func TestEntryOfTheEarlierReleaseReachesEveryRelayThroughForwarders(t *testing.T) {
	n := newTestNetwork(5)
	n.NetworkVersion, n.Forwarders = 3, []string{"r1-c1", "r2-c1", "r3-c1", "r4-c1"}
	n.setTopology()
	n.runFor(time.Second)
	entry, relays := joinAsEarlierEntry(n, n.nodes[0]), n.nodes[2:]
	n.runFor(time.Second)
	entry.requireResults(t, n, relays)
	for _, region := range n.Regions[1:] {
		if first := entry.channels[region.Name+"-c0"]; first.forwarderName == entry.channels[region.Name+"-c1"].forwarderName {
			t.Errorf("both relays of %s use the forwarder %s", region.Name, first.forwarderName)
		}
	}

	killed := n.findNode(entry.channels["r2-c0"].forwarderName)
	killed.kill()
	n.runFor(3 * testStep)
	relays = slices.DeleteFunc(slices.Clone(relays), func(relay *testNode) bool { return relay == killed })
	entry.requireResults(t, n, relays)

	requested := earlierChannel{forwarderName: "r2-c1"}
	entry.sendMessage("r2-c0", requested, earlierRequestOpen, nil)
	n.runFor(5 * testStep)
	require.Equal(t, entry.channels["r2-c0"].forwarderName, requested.forwarderName)
	entry.requireResults(t, n, relays)
}

func TestForwardersEndWithNetworkVersion3(t *testing.T) {
	n := newTestNetwork(3)
	directCount := n.countConns()
	for _, n.NetworkVersion = range []int{3, 4} {
		n.Forwarders = []string{"r1-c1", "r2-c1"}
		n.setTopology()
		n.runFor(time.Second)
		require.Equal(t, n.countConns()-directCount, (4-n.NetworkVersion)*len(n.Forwarders)*len(n.nodes))
	}
}

func TestShortMessageOfAChannelClosesTheConnection(t *testing.T) {
	node := newTestNetwork(2).nodes[0]
	member := node.Accept("r1-c0", &testConn{peer: &testConn{}})
	require.NoError(t, member.OnMessage(kindJoin, wire.Marshal(1)))
	for _, handler := range []transport.Handler{member, node.addUplink("r1-c0", &testConn{})} {
		require.ErrorContains(t, handler.OnMessage(kindToRelay, make([]byte, channelHeaderBytes-1)), "expected at least 9")
	}
}
