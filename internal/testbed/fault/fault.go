// Package fault injects network delay and stalled replies into a test cluster.
package fault

import (
	"bytes"
	"math/rand/v2"
	"net"
	"sync"
	"time"

	"tolvera.example/oncopool/internal/platform/transport"
)

// maxDelayedWrites bounds the writes in flight on one connection; Write blocks beyond it.
const maxDelayedWrites = 512

// NewReplyDelay returns a function that returns duration with the given
// probability, independently for each call, and 0 otherwise.
func NewReplyDelay(probability float64, duration time.Duration) func() time.Duration {
	return func() time.Duration {
		if rand.Float64() < probability {
			return duration
		}
		return 0
	}
}

// DelayWrites adds roundTrip to stream. One side's writes carry the whole round trip,
// which a request and its reply cannot tell apart from half of it in each direction.
func DelayWrites(stream net.Conn, roundTrip time.Duration) net.Conn {
	if roundTrip <= 0 {
		return stream
	}
	conn := &delayedConn{Conn: stream, delay: roundTrip, writes: make(chan delayedWrite, maxDelayedWrites), closed: make(chan struct{})}
	go conn.deliverWrites()
	return conn
}

// AddRoundTrips returns a transport.Endpoint.WrapStream that adds roundTrips[peer.Name] to each stream
// that the node dials, and to each site's stream. One timer at a coordinator delays the asks to all its sites.
func AddRoundTrips(roundTrips map[string]time.Duration) func(transport.Identity, bool, net.Conn) net.Conn {
	return func(peer transport.Identity, isDialed bool, stream net.Conn) net.Conn {
		if !isDialed && peer.Role != transport.RoleSite {
			return stream
		}
		return DelayWrites(stream, roundTrips[peer.Name])
	}
}

type delayedWrite struct {
	data  []byte
	dueAt time.Time
}

type delayedConn struct {
	net.Conn
	delay     time.Duration
	writes    chan delayedWrite
	closed    chan struct{}
	closeOnce sync.Once
}

func (c *delayedConn) Write(data []byte) (int, error) {
	select {
	case c.writes <- delayedWrite{data: bytes.Clone(data), dueAt: time.Now().Add(c.delay)}:
		return len(data), nil
	case <-c.closed:
		return 0, net.ErrClosed
	}
}

func (c *delayedConn) Close() error {
	c.closeOnce.Do(func() { close(c.closed) })
	return c.Conn.Close()
}

func (c *delayedConn) deliverWrites() {
	for {
		select {
		case write := <-c.writes:
			time.Sleep(time.Until(write.dueAt))
			if _, err := c.Conn.Write(write.data); err != nil {
				_ = c.Close()
				return
			}
		case <-c.closed:
			return
		}
	}
}
