package entry

import (
	"fmt"
	"sync/atomic"
	"time"

	"tolvera.example/oncopool/internal/platform/transport"
	"tolvera.example/oncopool/internal/platform/wire"
)

// A slack is added to a relay's expected response time before queries avoid it.
const (
	unresponsiveSlack = 60 * time.Millisecond
	saturatedSlack    = 500 * time.Millisecond
)

// Peer is a coordinator that can relay for the entry, which includes the entry's own process.
type Peer struct {
	transport.Peer
	Region string
}

// relayConn is one connection to a peer.
type relayConn struct {
	conn *transport.Conn
	peer Peer
	// presence is the peer's latest. router.mutex guards it.
	presence wire.Presence
	// unansweredSince is the clock reading of the oldest request that no message has followed, or 0.
	unansweredSince atomic.Int64
	replyLatency    atomic.Int64
	// saturatedSince is the clock reading from which presence has had IsSaturated, or 0.
	saturatedSince atomic.Int64
	// siteLinkDelay is what slow links to the peer's sites add to its responses. Only the reading goroutine uses it.
	siteLinkDelay time.Duration
}

func (r *relayConn) isOpen() bool { return r.conn.Err() == nil }

func (r *relayConn) isSaturated() bool { return r.saturatedSince.Load() != 0 }

func (r *relayConn) isSaturatedSince(reading time.Duration) bool {
	since := time.Duration(r.saturatedSince.Load())
	return since != 0 && since <= reading
}

func (r *relayConn) getReplyLatency() time.Duration { return time.Duration(r.replyLatency.Load()) }

func (r *relayConn) isUnresponsive(now time.Duration) bool {
	since, slack := time.Duration(r.unansweredSince.Load()), unresponsiveSlack
	if r.isSaturated() {
		slack = saturatedSlack
	}
	return since != 0 && now-since > r.conn.RoundTrip()+2*r.getReplyLatency()+slack
}

// acceptRelay returns the handler of a new connection to peer.
func (e *Entry) acceptRelay(conn *transport.Conn, peer Peer) (transport.Handler, error) {
	if role := conn.Peer().Role; role != transport.RoleCoordinator {
		return transport.Handler{}, fmt.Errorf("%s has the role %s, expected %s", peer.Name, role, transport.RoleCoordinator)
	}
	conn.SetPacing(wire.GatherPacing)
	relay := &relayConn{conn: conn, peer: peer}
	return transport.Handler{
		OnMessage: func(kind transport.Kind, payload []byte) error {
			e.router.markResponsive(relay, e.readClock())
			return e.receiveMessage(relay, kind, payload)
		},
		OnClose: func(error) { e.router.removeRelay(relay, e.readClock()) },
	}, nil
}

func (e *Entry) receiveMessage(relay *relayConn, kind transport.Kind, payload []byte) error {
	switch kind {
	case wire.KindPresence:
		var presence wire.Presence
		if err := wire.Unmarshal(payload, &presence); err != nil {
			return err
		}
		if presence.Definition != e.definitionID {
			return fmt.Errorf("%s has other therapies or another vocabulary (digest %x) than this coordinator (%x)", relay.peer.Name, presence.Definition, e.definitionID)
		}
		// A relay with a late site responds after two round trips.
		relay.siteLinkDelay = 2 * max(presence.SiteRoundTrip-fastSiteRoundTrip, 0)
		if presence.IsSaturated {
			relay.saturatedSince.CompareAndSwap(0, int64(e.readClock()))
		} else {
			relay.saturatedSince.Store(0)
		}
		e.router.setPresence(relay, presence, e.readClock())
		return nil
	case wire.KindReplies, wire.KindOverloaded:
		replies, err := wire.ParseReplies(payload)
		if err != nil {
			return fmt.Errorf("replies: %w", err)
		}
		relay.replyLatency.Store(int64(replies.ReplyLatency))
		if kind == wire.KindOverloaded {
			e.admitter.recordCongestion(causeFullRelay)
			return nil
		}
		if target := e.findInbox(replies.RequestID); target != nil {
			return target.add(relay, &replies, e.readClock(), e.admitter)
		}
		return nil
	}
	return fmt.Errorf("unexpected message of kind %d from a relay", kind)
}
