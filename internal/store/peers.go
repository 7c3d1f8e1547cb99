package store

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tolvera.example/oncopool/internal/platform/transport"
)

// peer is a node's state for one other node.
type peer struct {
	lease peerLease
	// link is nil until the peer is a member.
	link atomic.Pointer[transport.Link]
	// admittedConn is the latest dialed connection that passed the resumeGuard.
	admittedConn atomic.Pointer[transport.Conn]
	// servesDuplicate is set while the peer serves another process of this node.
	servesDuplicate atomic.Bool
}

// peerTable holds a *peer by name. It is safe for concurrent use.
type peerTable struct{ byName sync.Map }

func (t *peerTable) getPeer(name string) *peer {
	state, _ := t.byName.LoadOrStore(name, &peer{})
	return state.(*peer)
}

func (s *Server) getNodes() []transport.Peer {
	if s.options.GetCurrentNodes == nil {
		return s.options.Nodes
	}
	return s.options.GetCurrentNodes()
}

// runPullers keeps a link and a puller for each other member, at its current address, until ctx is done.
func (s *Server) runPullers(ctx context.Context, endpoint *transport.Endpoint, stopServer context.CancelCauseFunc) {
	stopByPeer := map[transport.Peer]func(){}
	for {
		var peers []transport.Peer
		membership := s.acceptor.GetMembership()
		for _, name := range membership.Members {
			if name != s.options.Name && !slices.Contains(membership.Retired, s.options.Name) && ctx.Err() == nil {
				peers = append(peers, membership.ResolvePeer(name, s.getNodes()))
			}
		}
		for node, stop := range stopByPeer {
			if !slices.Contains(peers, node) {
				stop()
				delete(stopByPeer, node)
			}
		}
		if ctx.Err() != nil && len(stopByPeer) == 0 {
			return
		}
		for _, node := range peers {
			if stopByPeer[node] == nil {
				pullerContext, cancel := context.WithCancel(ctx)
				var puller sync.WaitGroup
				puller.Go(func() { s.runPuller(pullerContext, endpoint, node, stopServer) })
				stopByPeer[node] = func() {
					cancel()
					puller.Wait()
				}
			}
		}
		select {
		case <-s.acceptor.MembershipChanges():
		case <-time.After(s.getPullDelay()): // an address may have changed
		case <-ctx.Done():
		}
	}
}

func (s *Server) runPuller(ctx context.Context, endpoint *transport.Endpoint, node transport.Peer, stopServer context.CancelCauseFunc) {
	state := s.peers.getPeer(node.Name)
	link := endpoint.StartLink(ctx, node, func(conn *transport.Conn) (transport.Handler, error) {
		s.resumeGuard.admitConn(ctx)
		state.admittedConn.Store(conn)
		return transport.Handler{OnCall: answerProbe}, nil
	})
	state.link.Store(link)
	logPuller := &puller{server: s, peerName: node.Name, endpoint: endpoint, link: link, stopServer: stopServer}
	var collecting sync.WaitGroup
	collecting.Go(func() { logPuller.collectSummaries(ctx) })
	collecting.Go(func() { logPuller.compareLogs(ctx) })
	logPuller.run(ctx)
	collecting.Wait()
	<-link.Done()
	s.metrics.backlog.DeleteLabelValues(node.Name)
}
