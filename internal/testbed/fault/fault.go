// Package fault injects network delay and stalled replies into a test cluster.
package fault

import (
	"math"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"time"

	"tolvera.example/oncopool/internal/platform/transport"
)

// maxDelayedWrites bounds the writes in flight on one connection; Write blocks beyond it.
const maxDelayedWrites = 512

// The spare buffers cover the writes that a paced connection has in flight, but no catalog.
const maxSpareBufferCount, maxSpareBufferBytes = 4, 128 << 10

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
	conn := &delayedConn{Conn: stream, delay: roundTrip, timer: time.NewTimer(math.MaxInt64)}
	conn.hasRoom.L = &conn.mutex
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

// delayedConn wakes one goroutine once for each write, and reuses its buffers, so that it adds little to a benchmark's CPU time.
type delayedConn struct {
	net.Conn
	delay time.Duration
	// timer fires when the first of writes is due, and after Close.
	timer *time.Timer

	mutex   sync.Mutex
	hasRoom sync.Cond
	writes  []delayedWrite
	// spareBuffers holds up to maxSpareBufferCount buffers of delivered writes.
	spareBuffers [][]byte
	isClosed     bool
}

func (c *delayedConn) Write(data []byte) (int, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for len(c.writes) >= maxDelayedWrites && !c.isClosed {
		c.hasRoom.Wait()
	}
	if c.isClosed {
		return 0, net.ErrClosed
	}
	var buffer []byte
	if last := len(c.spareBuffers) - 1; last >= 0 {
		buffer, c.spareBuffers = c.spareBuffers[last], c.spareBuffers[:last]
	}
	c.writes = append(c.writes, delayedWrite{append(buffer, data...), time.Now().Add(c.delay)})
	if len(c.writes) == 1 {
		c.timer.Reset(c.delay)
	}
	return len(data), nil
}

func (c *delayedConn) Close() error {
	c.mutex.Lock()
	c.isClosed = true
	c.timer.Reset(0)
	c.hasRoom.Broadcast()
	c.mutex.Unlock()
	return c.Conn.Close()
}

func (c *delayedConn) deliverWrites() {
	var data []byte
	for range c.timer.C {
		c.mutex.Lock()
		if c.isClosed {
			c.mutex.Unlock()
			return
		}
		if len(c.spareBuffers) < maxSpareBufferCount && cap(data) <= maxSpareBufferBytes {
			c.spareBuffers = append(c.spareBuffers, data[:0])
		}
		data = c.writes[0].data
		c.writes = slices.Delete(c.writes, 0, 1)
		if len(c.writes) > 0 {
			c.timer.Reset(time.Until(c.writes[0].dueAt))
		}
		c.hasRoom.Signal()
		c.mutex.Unlock()
		if _, err := c.Conn.Write(data); err != nil {
			_ = c.Close()
		}
	}
}
