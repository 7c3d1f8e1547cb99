package store

import (
	"context"
	"time"

	"tolvera.example/oncopool/internal/store/collection"
)

// silentPeerTimeouts holds how long a recovery waits for the silent peers and clients once it could end on a Basis without them.
var silentPeerTimeouts = map[collection.Basis]time.Duration{
	// These cover the longest redial delay and a handshake: of a client in a cold start, and otherwise of a peer.
	collection.BasisAllDisks: 1500 * time.Millisecond,
	collection.BasisMemory:   1500 * time.Millisecond,
	// This also lets the clients notice a power loss, connect again, and report their latest writes.
	collection.BasisSpareDisk: 6 * time.Second,
}

// startSilentPeerTimeout starts the timeout of the recovery's current acceptor.Wait, unless it has started.
func (s *Server) startSilentPeerTimeout() {
	wait, isWaiting := s.acceptor.GetWait()
	if !isWaiting {
		return
	}
	previous := s.latestWait.Swap(&wait)
	if previous == nil || *previous != wait {
		startRunTimer(context.Background(), silentPeerTimeouts[wait.Basis], func() { s.acceptor.EndWait(wait) })
	}
}
