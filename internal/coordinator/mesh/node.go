// Package mesh gives a coordinator's entry an ordered, reliable Conn to every relay. In a small network that
// is a TCP connection. In a large one it is a channel through one of a fixed number of forwarders, so that
// the number of connections grows linearly. See journal/forwarding.md.
//
// The package has no socket, clock, randomness or goroutine, so the simulation runs it unchanged.
package mesh

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tolvera.example/oncopool/internal/platform/transport"
	"tolvera.example/oncopool/internal/platform/wire"
)

// The first message on a connection gives its purpose by kindDirect or kindJoin. A kind outside that range means kindDirect.
const (
	kindDirect transport.Kind = iota + 96
	// Network version 3 uses two kinds for second_connection.
	_
	_
	// kindJoin makes the receiver a forwarder of the sender.
	kindJoin
	// kindMember is a message from a forwarder: a memberState.
	kindMember
	// kindToEntry and kindToRelay carry a message of a channel, which may have kindOpen or kindClose.
	kindToEntry
	kindToRelay
	kindOpen
	kindClose
	// kindCall and kindResult each hold a callMessage.
	kindCall
	kindResult
	// kindRequestOpen asks a relay to open a channel through the forwarder that carries the request.
	kindRequestOpen
)

// retirementDelay keeps an obsolete link until the other coordinators have read the new topology too.
const retirementDelay = 30 * time.Second

var errReplaced = errors.New("a newer connection to the relay has opened")

// Conn is a *transport.Conn, or a stream of messages that is built on some.
type Conn interface {
	wire.Sender
	CheckLiveness() transport.Liveness
	RoundTrip() time.Duration
}

// Link keeps a connection open, as a transport.Link does.
type Link struct{ Redial, Stop func() }

// Options holds a node's settings and its I/O. No function may call the node before it returns.
type Options struct {
	Name string
	// WriteInterval is the time between the writes of a busy connection to or from a forwarder.
	WriteInterval time.Duration

	StartLink func(peer transport.Peer, accept func(Conn) transport.Handler) Link
	RunAfter  func(delay time.Duration, work func())
	// AcceptRelay and AcceptEntry return the entry's and the relay's handler of a new Conn. Only OnMessage and OnClose are used.
	AcceptRelay func(name string, conn Conn) transport.Handler
	AcceptEntry func(conn Conn) transport.Handler
	// ServeCall returns the result of a peer's Call. It must not block.
	ServeCall func(kind transport.Kind, request []byte) (any, error)
}

// Node is one coordinator's part of the mesh. It is safe for concurrent use.
//
// The lock order is Node.mutex, the mutex of a receiving uplink, and then those of the
// handlers. The methods of a Conn take none of them, so a handler's owner may call them at any time.
type Node struct {
	Options
	topology  atomic.Pointer[Topology]
	forwarder forwarder
	relays    relayTable

	mutex sync.Mutex
	links []*ownedLink
	uplinkSet
}

// linkKey identifies a link. purpose is the kind of the first message on its connections.
type linkKey struct {
	transport.Peer
	purpose transport.Kind
}

type ownedLink struct {
	linkKey
	Link
	// isRetired keeps the current connection, and leaves later ones unused. Node.mutex guards it.
	isRetired bool
}

// NewNode returns a node without peers. Its owner calls SetTopology, and Poll as often as transport.PollLiveness would.
func NewNode(options Options) *Node {
	n := &Node{Options: options, relays: relayTable{byName: map[string]*relayConn{}}}
	n.topology.Store(&Topology{})
	return n
}

// SetTopology keeps the links that topology requires. An unchanged link keeps its connection.
func (n *Node) SetTopology(topology *Topology) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.topology.Store(topology)
	previous := n.links
	n.links = nil
	for _, peer := range topology.peers {
		for _, purpose := range n.listPurposes(topology, peer.Name) {
			link := &ownedLink{linkKey: linkKey{peer, purpose}}
			if index := slices.IndexFunc(previous, func(other *ownedLink) bool { return other.linkKey == link.linkKey }); index >= 0 {
				link = previous[index]
				previous = slices.Delete(previous, index, index+1)
			} else {
				link.Link = n.StartLink(peer, func(conn Conn) transport.Handler { return n.acceptDialed(link, conn) })
			}
			n.links = append(n.links, link)
		}
	}
	for _, link := range previous {
		if link.isRetired = true; slices.Contains(topology.peers, link.Peer) {
			n.RunAfter(retirementDelay, link.Stop)
		} else {
			link.Stop()
		}
	}
	n.relays.closeUnlisted(topology)
}

func (n *Node) listPurposes(topology *Topology, peerName string) (purposes []transport.Kind) {
	if topology.isDirect(n.Name, peerName) {
		purposes = append(purposes, kindDirect)
	}
	if slices.Contains(topology.forwarders, peerName) {
		purposes = append(purposes, kindJoin)
	}
	return purposes
}

func (n *Node) acceptDialed(link *ownedLink, conn Conn) transport.Handler {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if link.isRetired {
		return transport.Handler{}
	}
	wire.SendOrClose(conn, link.purpose, wire.Marshal(0)) // Network version 3 expects a number.
	if link.purpose == kindJoin {
		return n.addUplink(link.Name, conn)
	}
	// A region's first relay carries the first path, so the others get the copies of the gathers.
	if n.topology.Load().positions[link.Name].index > 0 {
		conn = &delayedConn{Conn: conn, runAfter: n.RunAfter}
	}
	return n.addRelay(link.Name, conn)
}

// Accept returns the handler of a connection from the coordinator whose certificate has peerName.
func (n *Node) Accept(peerName string, conn Conn) transport.Handler {
	var handler transport.Handler
	return transport.Handler{
		OnMessage: func(kind transport.Kind, payload []byte) error {
			if handler.OnMessage != nil {
				return handler.OnMessage(kind, payload)
			}
			if kind < kindDirect || kind > kindJoin {
				handler = n.addEntry(conn)
				return handler.OnMessage(kind, payload)
			}
			if kind != kindDirect && kind != kindJoin {
				return fmt.Errorf("%s uses second_connection; remove that setting from its configuration", peerName)
			}
			handler = n.acceptPurpose(peerName, conn, kind)
			return nil
		},
		OnClose: func(cause error) {
			if handler.OnClose != nil {
				handler.OnClose(cause)
			}
		},
	}
}

func (n *Node) acceptPurpose(peerName string, conn Conn, purpose transport.Kind) transport.Handler {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for _, link := range n.links {
		if link.Name == peerName {
			link.Redial() // The peer is up.
		}
	}
	if purpose == kindJoin {
		conn.SetPacing(transport.Pacing{Interval: n.WriteInterval})
		return n.forwarder.addMember(peerName, conn)
	}
	return n.addEntry(conn)
}

// Poll follows the liveness of the connections to and from forwarders.
func (n *Node) Poll() {
	n.forwarder.pollMembers()
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.pollUplinks()
}
