package transport

import (
	"context"
	"sync/atomic"
	"time"
)

const (
	dialTimeout    = 2 * time.Second
	maxRedialDelay = time.Second
)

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
	for {
		conn, handler, err := endpoint.dial(ctx, l.peer, accept)
		if err == nil {
			connectedAt := time.Now()
			l.current.Store(conn)
			endpoint.run(ctx, conn, handler)
			l.current.Store(nil)
			err = conn.Err()
			if time.Since(connectedAt) > maxRedialDelay {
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
