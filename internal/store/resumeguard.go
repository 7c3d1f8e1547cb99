package store

import (
	"context"
	"log/slog"
	"sync/atomic"
	"time"

	"tolvera.example/oncopool/internal/platform/transport"
	"tolvera.example/oncopool/internal/store/acceptor"
	"tolvera.example/oncopool/internal/store/protocol"
)

const (
	// probeTimeout is how long a new connection waits for silent peers before it is refused or the node recovers.
	probeTimeout       = 2 * time.Second
	probeRetryInterval = 100 * time.Millisecond
)

// resumeGuard keeps a node that resumed from a memory snapshot from using its old state. Such a node cannot
// continue a connection that carried data after the snapshot, because its TCP and TLS sequence numbers
// are behind. So it needs new connections, and each of them waits until earlier ones have proved to work.
type resumeGuard struct {
	acceptor *acceptor.Acceptor
	logger   *slog.Logger
	peers    *peerTable
	// pendingAdmissionCount is the number of running calls of admitConn.
	pendingAdmissionCount atomic.Int64
}

// admitConn returns once a connection to a peer that is open by now may be used: the
// connections to a quorum have survived since before it, or the node is recovering.
func (g *resumeGuard) admitConn(ctx context.Context) {
	g.pendingAdmissionCount.Add(1)
	defer g.pendingAdmissionCount.Add(-1)
	sessionID := g.acceptor.GetVotingSession()
	if sessionID != 0 && !g.probeQuorum(ctx) && g.acceptor.Interrupt(sessionID) && ctx.Err() == nil {
		g.logger.Warn("recovering, because the connections to most peers were lost, as after a long pause, a partition or a memory snapshot")
	}
}

// listConnectedPeers returns the members with an open connection that every later admitConn probes.
// It returns nil while admitConn runs, because that call may be probing an earlier, smaller set.
func (g *resumeGuard) listConnectedPeers() []string {
	var names []string
	for _, name := range g.acceptor.GetMembership().Members {
		if conn := g.peers.getPeer(name).admittedConn.Load(); conn != nil && conn.Err() == nil {
			names = append(names, name)
		}
	}
	if g.pendingAdmissionCount.Load() > 0 {
		return nil
	}
	return names
}

// guardClient returns handler, made to refuse requests until the client's new connection passes the test of admitConn. It starts
// no recovery: that would end the votes on the earlier connections, and could not finish while the peers are out of reach.
func (g *resumeGuard) guardClient(ctx context.Context, conn *transport.Conn, handler transport.Handler) transport.Handler {
	sessionID := g.acceptor.GetVotingSession()
	if sessionID == 0 || g.probeQuorum(ctx) {
		return handler
	}
	var isProven atomic.Bool
	isAdmitted := func() bool { return isProven.Load() || g.acceptor.GetVotingSession() != sessionID }
	go func() {
		for !isAdmitted() && conn.Err() == nil && ctx.Err() == nil {
			sleepUnlessDone(ctx, probeRetryInterval)
			isProven.Store(g.probeQuorum(ctx))
		}
	}()
	return transport.Handler{
		OnCall: func(call transport.Call, payload []byte) {
			if isAdmitted() || call.Kind != protocol.KindRequest {
				handler.OnCall(call, payload)
			} else {
				call.Respond(protocol.AppendReply(nil, &protocol.Reply{Status: protocol.StatusUnavailable}))
			}
		},
		OnMessage: func(kind transport.Kind, payload []byte) error {
			if !isAdmitted() {
				return nil
			}
			return handler.OnMessage(kind, payload)
		},
	}
}

// probeQuorum reports whether the node and the peers that reply form a quorum. Fewer
// would not do: a connection survives between two nodes that resume from one group snapshot.
func (g *resumeGuard) probeQuorum(ctx context.Context) bool {
	ctx, cancel := withRunTimeout(ctx, probeTimeout)
	defer cancel()
	members := g.acceptor.GetMembership().Members
	results, pendingCount := make(chan error, len(members)), 0
	for _, name := range members {
		if conn := g.peers.getPeer(name).admittedConn.Load(); conn != nil {
			pendingCount++
			go func() {
				_, err := conn.Call(ctx, protocol.KindProbe, nil)
				results <- err
			}()
		}
	}
	missingCount := protocol.GetQuorumSize(len(members)) - 1
	for ; missingCount > 0 && missingCount <= pendingCount; pendingCount-- {
		if <-results == nil {
			missingCount--
		}
	}
	return missingCount == 0
}
