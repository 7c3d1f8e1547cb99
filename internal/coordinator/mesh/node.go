// Package mesh connects the coordinators. An entry dials every relay. In a small network each coordinator is an entry.
// In a large one a few are, and the others forward their requests to them, so that connections and the work of
// failure detection grow linearly. See journal/entry-tier.md.
//
// The package has no socket, randomness or goroutine, and takes its time from Options, so the simulation runs it unchanged.
package mesh

import (
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tolvera.example/oncopool/internal/platform/transport"
	"tolvera.example/oncopool/internal/platform/wire"
	"tolvera.example/oncopool/internal/store/liveness"
)

// The first message on a connection gives its purpose: kindRequests, or otherwise kindGathers.
const (
	// kindGathers starts a connection from an entry to a relay.
	kindGathers transport.Kind = iota + 96
	// Network version 3 used three further kinds.
	_
	_
	_
	// kindRequests starts a connection from an entry, on which the receiver may forward requests. It is separate
	// from that of the gathers, whose writes are paced and must not wait behind an answer.
	kindRequests
	// kindEntryStatus and kindResponse are messages from the entry, and kindRequest and kindCancel messages to it.
	kindEntryStatus
	kindRequest
	kindCancel
	kindResponse
	// kindCall and kindResult each hold a callMessage.
	kindCall
	kindResult
)

// retirementDelay is how long a former role keeps its links: until its requests have ended, and the other
// coordinators have read a new topology too.
const retirementDelay = 30 * time.Second

var errReplaced = errors.New("a newer connection to the coordinator has opened")

// Conn is the part of a *transport.Conn that the mesh and the entry use.
type Conn interface {
	wire.Sender
	CheckLiveness() transport.Liveness
	RoundTrip() time.Duration
	SetQueueLimit(byteCount int)
}

// Link keeps a connection open, as a transport.Link does.
type Link struct{ Redial, Stop func() }

// Options holds a node's settings and its I/O. No function may call the node before it returns, except ServeRequest.
type Options struct {
	Name string

	// GetTime returns a positive time that never decreases.
	GetTime   func() time.Duration
	RunAfter  func(delay time.Duration, work func())
	StartLink func(peer transport.Peer, accept func(Conn) transport.Handler) Link
	// AcceptRelay and AcceptEntry return the entry's and the relay's handler of a new Conn. Only OnMessage and OnClose are used.
	AcceptRelay func(name string, conn Conn) transport.Handler
	AcceptEntry func(conn Conn) transport.Handler
	// Witnesses says which coordinators are down.
	Witnesses liveness.Asker
	// ServeCall returns the result of a peer's Call. It must not block.
	ServeCall func(kind transport.Kind, request []byte) (any, error)
	// ServeRequest starts the payload of a peer's Forward, whose timeout began when GetTime was startedAt. It must not block. It must call
	// respond once, also after cancel.
	ServeRequest func(payload []byte, startedAt time.Duration, respond func(Response)) (cancel func())
}

// Node is one coordinator's part of the mesh. It is safe for concurrent use.
//
// The lock order is Node.mutex, and then those of its tables and of the handlers.
// The methods of a Conn take none of them, so a handler's owner may call them at any time.
type Node struct {
	Options
	topology atomic.Pointer[Topology]
	relays   relayTable
	entries  entryTable
	served   servedTable
	// isEntry is the result of the election. hasRelayLinks lasts retirementDelay longer.
	isEntry, hasRelayLinks atomic.Bool
	// health is that of the last Poll.
	health atomic.Pointer[Health]

	mutex sync.Mutex
	links []*ownedLink
	// The links for gathers to other regions last until gatherLinksEndAt, and those for requests until requestLinksEndAt.
	gatherLinksEndAt, requestLinksEndAt time.Duration
	hasRequestLinks                     bool
	election
}

// linkKey identifies a link. purpose is the kind of the first message on its connections.
type linkKey struct {
	transport.Peer
	purpose transport.Kind
}

type ownedLink struct {
	linkKey
	Link
}

// NewNode returns a node without peers. Its owner calls SetTopology, and Poll as often as transport.PollLiveness would.
func NewNode(options Options) *Node {
	n := &Node{Options: options, relays: relayTable{byName: map[string]*relayConn{}}}
	n.topology.Store(&Topology{})
	n.health.Store(&Health{})
	return n
}

// SetTopology keeps the links that topology requires. An unchanged link keeps its connection.
func (n *Node) SetTopology(topology *Topology) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	now, previous := n.GetTime(), n.topology.Swap(topology)
	if topology.hasTier() && !previous.hasTier() {
		n.election = election{shortageSince: now + startupDelay}
		n.isEntry.Store(false)
	}
	n.updateRole(now)
	n.updateLinks()
	n.relays.closeUnlisted(topology)
}

// Poll runs the election, and tells the other coordinators the health of this one.
func (n *Node) Poll(health Health) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	now := n.GetTime()
	n.health.Store(&health)
	if n.updateRole(now) {
		n.updateLinks()
	}
	n.served.sendStatus(entryStatus{IsEntry: n.IsEntry(), Health: health}, n.topology.Load(), now)
}

// GetHealth returns the argument of the latest Poll.
func (n *Node) GetHealth() Health { return *n.health.Load() }

// updateRole reports whether the node needs other links than before.
func (n *Node) updateRole(now time.Duration) (isChanged bool) {
	topology := n.topology.Load()
	n.isEntry.Store(n.decideIsEntry(topology, now))
	if n.IsEntry() {
		n.gatherLinksEndAt = now + retirementDelay
		if topology.hasTier() {
			n.requestLinksEndAt = now + retirementDelay
		}
	}
	hasRelayLinks, hasRequestLinks := now < n.gatherLinksEndAt, now < n.requestLinksEndAt
	isChanged = n.hasRelayLinks.Swap(hasRelayLinks) != hasRelayLinks || n.hasRequestLinks != hasRequestLinks
	n.hasRequestLinks = hasRequestLinks
	return isChanged
}

func (n *Node) updateLinks() {
	topology, obsolete := n.topology.Load(), n.links
	n.links = nil
	for _, peer := range topology.peers {
		for _, purpose := range n.listPurposes(topology, peer.Name) {
			link := &ownedLink{linkKey: linkKey{peer, purpose}}
			if index := slices.IndexFunc(obsolete, func(other *ownedLink) bool { return other.linkKey == link.linkKey }); index >= 0 {
				link = obsolete[index]
				obsolete = slices.Delete(obsolete, index, index+1)
			} else {
				n.startLink(link)
			}
			n.links = append(n.links, link)
		}
	}
	for _, link := range obsolete {
		link.Stop()
	}
}

func (n *Node) startLink(link *ownedLink) {
	link.Link = n.StartLink(link.Peer, func(conn Conn) transport.Handler { return n.acceptDialed(link.linkKey, conn) })
}

// listPurposes always connects a region's coordinators, which tells a restarted one the sites that it must expect.
func (n *Node) listPurposes(topology *Topology, peerName string) (purposes []transport.Kind) {
	if n.HasRelayLinks() || topology.isSameRegion(n.Name, peerName) {
		purposes = append(purposes, kindGathers)
	}
	if n.hasRequestLinks {
		purposes = append(purposes, kindRequests)
	}
	return purposes
}

func (n *Node) acceptDialed(link linkKey, conn Conn) transport.Handler {
	wire.SendOrClose(conn, link.purpose, nil)
	if link.purpose == kindRequests {
		return n.addServedConn(link.Name, conn)
	}
	// A region's first relay carries the first path, so the others get the copies of the gathers.
	if n.topology.Load().positions[link.Name].index > 0 {
		conn = &delayedConn{Conn: conn, runAfter: n.RunAfter}
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.addRelay(link.Name, conn)
}

// Accept returns the handler of a connection from the coordinator whose certificate has peerName.
func (n *Node) Accept(peerName string, conn Conn) transport.Handler {
	var handler transport.Handler
	return transport.Handler{
		OnMessage: func(kind transport.Kind, payload []byte) error {
			switch {
			case handler.OnMessage != nil:
			case kind == kindGathers:
				n.redialPeer(peerName)
				handler = n.addEntry(conn)
				return nil
			case kind == kindRequests:
				handler = n.addEntryConn(peerName, conn)
				return nil
			default:
				handler = n.addEntry(conn)
			}
			return handler.OnMessage(kind, payload)
		},
		OnClose: func(cause error) {
			if handler.OnClose != nil {
				handler.OnClose(cause)
			}
		},
	}
}

// Reconnect replaces the links for gathers to the named coordinators. After a restart of the peer,
// the previous connection or dial would end only with its next retransmission, which backs off exponentially.
func (n *Node) Reconnect(names []string) {
	if len(names) == 0 {
		return
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for _, link := range n.links {
		if link.purpose == kindGathers && slices.Contains(names, link.Name) {
			link.Stop()
			n.startLink(link)
		}
	}
}

// redialPeer ends the backoff of the links to a coordinator that is up.
func (n *Node) redialPeer(name string) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for _, link := range n.links {
		if link.Name == name {
			link.Redial()
		}
	}
}
