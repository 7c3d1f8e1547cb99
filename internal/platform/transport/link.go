package transport

import (
	"context"
	"sync"
	"sync/atomic"
	"time"
)

const maxRedialDelay = time.Second

// Link keeps one connection to a peer open, and redials with jittered backoff.
type Link struct {
	peer    Peer
	current atomic.Pointer[Conn]
	wake    chan struct{}
	done    chan struct{}
}

// StartLink keeps a connection to peer until ctx is done. It calls accept, which
// may be nil, for each new connection.
func (e *Endpoint) StartLink(ctx context.Context, peer Peer, accept AcceptFunc) *Link {
	link := &Link{peer: peer, wake: make(chan struct{}, 1), done: make(chan struct{})}
	go link.run(ctx, e, accept)
	return link
}

// Peer returns the node that the link dials.
func (l *Link) Peer() Peer { return l.peer }

// Conn returns the open connection, or nil while there is none.
func (l *Link) Conn() *Conn { return l.current.Load() }

// Redial ends the current backoff, for a caller that knows the peer is up again.
func (l *Link) Redial() {
	select {
	case l.wake <- struct{}{}:
	default:
	}
}

// Done is closed after the link's context is done and its last handler has returned.
func (l *Link) Done() <-chan struct{} { return l.done }

func (l *Link) run(ctx context.Context, endpoint *Endpoint, accept AcceptFunc) {
	defer close(l.done)
	backoff := Backoff{MaxDelay: maxRedialDelay}
	isFailureLogged := false
	var replacement *Conn
	for {
		var err error
		conn := replacement
		if conn == nil {
			conn, err = endpoint.dialPeer(ctx, l.peer)
		}
		if err == nil {
			connectedAt := time.Now()
			if replacement, err = l.serveConn(ctx, endpoint, conn, accept); replacement != nil {
				endpoint.getLogger().Warn("connection replaced", "peer", l.peer.Name, "error", err)
				continue
			}
			if time.Since(connectedAt) > maxRedialDelay && conn.RoundTrip() > 0 {
				backoff.Reset()
				isFailureLogged = false
			}
		}
		if ctx.Err() != nil {
			return
		}
		delay := backoff.NextDelay()
		if !isFailureLogged && backoff.delay == maxRedialDelay {
			endpoint.getLogger().Warn("peer is unreachable", "peer", l.peer.Name, "error", err)
			isFailureLogged = true
		}
		select {
		case <-ctx.Done():
			return
		case <-l.wake:
		case <-time.After(delay):
		}
	}
}

// serveConn returns why conn has closed, and the connection that replaces it, if any.
func (l *Link) serveConn(ctx context.Context, endpoint *Endpoint, conn *Conn, accept AcceptFunc) (replacement *Conn, err error) {
	handler, err := endpoint.admit(conn, accept)
	if err != nil {
		return nil, err
	}
	var watcher sync.WaitGroup
	if endpoint.ReplacesSilentConnections {
		watcher.Go(func() { replacement = endpoint.awaitReplacement(ctx, l.peer, conn) })
	}
	l.current.Store(conn)
	endpoint.run(ctx, conn, handler)
	l.current.Store(nil)
	watcher.Wait()
	return replacement, conn.Err()
}
