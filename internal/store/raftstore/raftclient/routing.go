package raftclient

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"tolvera.example/oncopool/internal/store/raftstore/protocol"
	"tolvera.example/oncopool/internal/transport"
	"tolvera.example/oncopool/internal/wire"
)

const (
	// retryDelay follows a failed attempt, unless a new leader is announced sooner.
	retryDelay = 100 * time.Millisecond
	// hedgeDelay is how long a node may send nothing at all before a call is also
	// sent to another node, which forwards it. A slow node is not hedged, because
	// duplicates would add to an overload.
	hedgeDelay     = 400 * time.Millisecond
	sendQueueBytes = 16 << 20
)

var errNoConnection = errors.New("no store node is reachable")

// route names the leader that the connected nodes announce with the highest term.
type route struct {
	leader protocol.Leader
	// replaced is closed when the leader changes.
	replaced chan struct{}
}

type result struct {
	conn    *transport.Conn
	status  protocol.Status
	payload []byte
	err     error
}

func (c *Client) acceptNode(conn *transport.Conn) (transport.Handler, error) {
	if peer := conn.Peer(); peer.Role != transport.RoleStore {
		return transport.Handler{}, fmt.Errorf("%s has role %q, expected %q", peer.Name, peer.Role, transport.RoleStore)
	}
	conn.SetQueueLimit(sendQueueBytes)
	return transport.Handler{
		OnMessage: func(kind transport.Kind, payload []byte) error {
			if kind != protocol.KindLeader {
				return fmt.Errorf("unexpected message of kind %d", kind)
			}
			var leader protocol.Leader
			err := wire.Unmarshal(payload, &leader)
			c.recordLeader(conn.Peer().Name, leader)
			return err
		},
		OnClose: func(error) { c.recordLeader(conn.Peer().Name, protocol.Leader{}) },
	}, nil
}

func (c *Client) recordLeader(nodeName string, announced protocol.Leader) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.announcedLeaders[nodeName] = announced
	var latest protocol.Leader
	for _, leader := range c.announcedLeaders {
		if leader.Name != "" && leader.Term > latest.Term {
			latest = leader
		}
	}
	if previous := c.route.Load(); previous.leader != latest {
		c.route.Store(&route{leader: latest, replaced: make(chan struct{})})
		close(previous.replaced)
	}
}

// selectConn returns the connection to the leader, or else to a random node, and
// avoids silentConn. It returns nil if there is none.
func (c *Client) selectConn(leaderName string, silentConn *transport.Conn) *transport.Conn {
	var selected *transport.Conn
	for index, offset := 0, rand.IntN(len(c.links)); index < len(c.links); index++ {
		link := c.links[(index+offset)%len(c.links)]
		if conn := link.Conn(); conn != nil && conn != silentConn {
			if selected = conn; link.Peer().Name == leaderName {
				break
			}
		}
	}
	return selected
}

// startAttempt sends one call. Its result is dropped if results is full.
func startAttempt(conn *transport.Conn, kind transport.Kind, request []byte, results chan<- result) {
	deliver := func(payload []byte, err error) {
		received := result{conn: conn}
		switch {
		case err != nil:
			received.err = err
		case len(payload) == 0:
			received.err = errors.New("the store returned an empty result")
		case protocol.Status(payload[0]) == protocol.StatusRetry:
			received.err = fmt.Errorf("%s: %s", conn.Peer().Name, payload[1:])
		default:
			received.status, received.payload = protocol.Status(payload[0]), bytes.Clone(payload[1:])
		}
		select {
		case results <- received:
		default:
		}
	}
	if conn == nil {
		deliver(nil, errNoConnection)
	} else if err := conn.StartCall(kind, request, deliver); err != nil {
		deliver(nil, err)
	}
}

// call sends an idempotent request until an attempt gets a definite result or ctx is done.
func (c *Client) call(ctx context.Context, kind transport.Kind, request []byte) result {
	timer := time.NewTimer(hedgeDelay)
	defer timer.Stop()
	var silentConn *transport.Conn
	lastErr := errors.New("no store node answered")
	results := make(chan result, 8)
	for ctx.Err() == nil {
		current := c.route.Load()
		conn := c.selectConn(current.leader.Name, silentConn)
		var frameCount uint64
		if conn != nil {
			frameCount = conn.FrameCount()
		}
		startAttempt(conn, kind, request, results)
		timer.Reset(hedgeDelay)
		silentConn = nil
		for isWaiting, hasFailed := true, false; isWaiting; {
			select {
			case received := <-results:
				if _, isInvalid := errors.AsType[*transport.RemoteError](received.err); isInvalid || received.err == nil {
					return received
				}
				if received.conn == conn {
					lastErr, hasFailed = received.err, true
					timer.Reset(retryDelay)
				}
			case <-timer.C:
				if hasFailed || conn == nil {
					isWaiting = false
				} else if latestCount := conn.FrameCount(); latestCount == frameCount {
					silentConn, isWaiting = conn, false
				} else {
					frameCount = latestCount
					timer.Reset(hedgeDelay)
				}
			case <-current.replaced:
				isWaiting = false
			case <-ctx.Done():
				isWaiting = false
			}
		}
	}
	return result{err: fmt.Errorf("%w (%s)", ctx.Err(), lastErr.Error())}
}
