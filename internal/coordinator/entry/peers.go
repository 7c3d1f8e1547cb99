package entry

import (
	"slices"
	"time"

	"tolvera.example/oncopool/internal/coordinator/mesh"
	"tolvera.example/oncopool/internal/platform/transport"
)

// findPeer returns a peer without regions for a coordinator that has just been removed. The caller holds the mutex.
func (e *Entry) findPeer(name string) Peer {
	if index := slices.IndexFunc(e.Peers, func(candidate Peer) bool { return candidate.Name == name }); index >= 0 {
		return e.Peers[index]
	}
	return Peer{Peer: transport.Peer{Name: name}}
}

// listPeers returns a slice that is never modified.
func (e *Entry) listPeers() []Peer {
	return callMachine(e, func(time.Duration) []Peer { return e.Peers })
}

// SetPeers replaces Peers, of which entryCount are entries.
func (e *Entry) SetPeers(peers []Peer, entryCount int) {
	e.runLocked(func(time.Duration) {
		e.Peers = peers
		e.machine.SetPeers(peers)
		e.machine.SetEntryCount(entryCount)
	})
}

// AcceptRelay returns the handler of a new connection to the named coordinator.
func (e *Entry) AcceptRelay(name string, conn mesh.Conn) transport.Handler {
	relay := callMachine(e, func(time.Duration) *RelayConn {
		e.conns[conn] = e.machine.AddRelay(e.findPeer(name), conn)
		return e.conns[conn]
	})
	return transport.Handler{
		OnMessage: func(kind transport.Kind, payload []byte) error {
			return callMachine(e, func(now time.Duration) error { return e.machine.Receive(relay, kind, payload, now) })
		},
		OnClose: func(error) {
			e.runLocked(func(now time.Duration) {
				delete(e.conns, conn)
				e.machine.RemoveRelay(relay, now)
			})
		},
	}
}
