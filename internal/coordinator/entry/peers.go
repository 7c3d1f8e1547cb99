package entry

import (
	"context"
	"slices"
	"time"

	"tolvera.example/oncopool/internal/platform/transport"
)

// peerLink is the link to one coordinator.
type peerLink struct {
	Peer
	link   *transport.Link
	cancel context.CancelFunc
}

func findPeerLink(links []peerLink, name string) peerLink {
	if index := slices.IndexFunc(links, func(candidate peerLink) bool { return candidate.Name == name }); index >= 0 {
		return links[index]
	}
	return peerLink{}
}

// listPeerLinks returns a slice that is never modified.
func (e *Entry) listPeerLinks() []peerLink {
	return callMachine(e, func(time.Duration) []peerLink { return e.links })
}

// SetPeers keeps links to exactly peers until ctx is done. The connection to a peer with an unchanged address stays open.
func (e *Entry) SetPeers(ctx context.Context, peers []Peer) {
	e.runLocked(func(time.Duration) {
		previous := e.links
		e.links = nil
		for _, peer := range peers {
			kept := findPeerLink(previous, peer.Name)
			if kept.link == nil || kept.Address != peer.Address {
				linkContext, cancel := context.WithCancel(ctx)
				kept.cancel, kept.link = cancel, e.Endpoint.StartLink(linkContext, peer.Peer, func(conn *transport.Conn) (transport.Handler, error) {
					return e.acceptRelay(conn, peer)
				})
			}
			kept.Peer = peer
			e.links = append(e.links, kept)
		}
		for _, earlier := range previous {
			if findPeerLink(e.links, earlier.Name).link != earlier.link {
				earlier.cancel()
			}
		}
		for _, relay := range e.machine.relays {
			relay.HeldRegions = findPeerLink(e.links, relay.Name).HeldRegions
		}
		e.machine.PeerCount, e.machine.peerCount, e.machine.isStale = len(peers), len(peers), true
	})
}

// ListLinks returns the links to the coordinators.
func (e *Entry) ListLinks() (links []*transport.Link) {
	for _, peer := range e.listPeerLinks() {
		links = append(links, peer.link)
	}
	return links
}
