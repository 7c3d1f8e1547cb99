package main

import (
	"net"
	"sync"
	"time"
)

// pacedConn writes at most once per interval, so that the asks on a busy connection
// share one wake-up of the site. Neither library has such a setting; the product has.
type pacedConn struct {
	net.Conn
	interval time.Duration

	mutex     sync.Mutex
	queue     []byte
	isWriting bool
}

func paceWrites(stream net.Conn, interval time.Duration) net.Conn {
	if interval <= 0 {
		return stream
	}
	return &pacedConn{Conn: stream, interval: interval}
}

// Write queues data. A failed write closes the connection, which the reader then reports.
func (c *pacedConn) Write(data []byte) (int, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.queue = append(c.queue, data...)
	if !c.isWriting {
		c.isWriting = true
		go c.drainQueue()
	}
	return len(data), nil
}

func (c *pacedConn) drainQueue() {
	var batch []byte
	for {
		c.mutex.Lock()
		batch, c.queue = c.queue, batch[:0]
		c.isWriting = len(batch) > 0
		c.mutex.Unlock()
		if len(batch) == 0 {
			return
		}
		if _, err := c.Conn.Write(batch); err != nil {
			_ = c.Close()
		}
		time.Sleep(c.interval)
	}
}
