package entry

import (
	"bytes"
	"slices"
	"time"

	"tolvera.example/oncopool/internal/coordinator/mesh"
	"tolvera.example/oncopool/internal/platform/transport"
)

// queuedMessageBytes is the memory that a queued message takes besides its payload.
const queuedMessageBytes = 64

// findPeer returns a peer without regions for a coordinator that has just been removed. It runs in a step.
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
	e.runStep(func(time.Duration) {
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
	// Only steps use isFailed.
	isFailed := false
	receive := func(kind transport.Kind, payload []byte, now time.Duration) {
		if isFailed {
			return
		}
		if err := e.machine.Receive(relay, kind, payload, now); err != nil {
			isFailed = true
			conn.Close(err)
		}
	}
	return transport.Handler{
		// The connection's reader does not wait for the machine, because a query has a response of every relay.
		OnMessage: func(kind transport.Kind, payload []byte) error {
			if !e.tryStep(func(now time.Duration) { receive(kind, payload, now) }) {
				copied := bytes.Clone(payload)
				e.enqueueStep(func(now time.Duration) { receive(kind, copied, now) }, len(copied)+queuedMessageBytes)
			}
			return nil
		},
		OnClose: func(error) {
			e.runStep(func(now time.Duration) {
				delete(e.conns, conn)
				e.machine.RemoveRelay(relay, now)
			})
		},
	}
}
