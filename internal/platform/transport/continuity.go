package transport

import (
	"errors"
	"slices"
	"time"
)

var errDiscontinuity = errors.New("the node lost all its connections to store nodes and coordinators, as after a memory snapshot")

// continuity detects that the process may have resumed from a memory snapshot. Such a process cannot continue
// a connection that has carried data since, because its TCP and TLS sequence numbers are behind. So its memory is
// current while its connections to store nodes and coordinators form a chain, in which an earlier one has answered a ping
// that was sent after the next one opened. Endpoint.mutex guards it. See journal/memory-snapshots.md.
type continuity struct {
	onBreak func()
	// open holds the open connections to store nodes and coordinators, oldest first. The first chainedCount are in the chain.
	open         []*Conn
	chainedCount int
}

// WatchContinuity calls onBreak whenever the process may have resumed from a memory snapshot, which a long pause or partition
// resembles. It then closes the sites' connections, so that none takes a surviving one as proof of its own continuity.
// onBreak must not block or use the endpoint.
func (e *Endpoint) WatchContinuity(onBreak func()) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.continuity.onBreak = func() {
		onBreak()
		for conn := range e.connections {
			if conn.peer.Role == RoleSite {
				conn.Close(errDiscontinuity)
			}
		}
	}
}

// addConn ignores a connection of the node to itself, which survives every snapshot.
func (c *continuity) addConn(conn *Conn, self Identity) {
	if role := conn.peer.Role; conn.peer != self && (role == RoleStore || role == RoleCoordinator) {
		c.open, c.chainedCount = append(c.open, conn), max(c.chainedCount, 1)
		// The reply chains conn. After a resume, the peer resets the connection instead.
		c.sendPings(c.open[:min(1, len(c.open)-1)])
	}
}

func (c *continuity) removeConn(conn *Conn) {
	index := slices.Index(c.open, conn)
	if index < 0 {
		return
	}
	for chained := 0; chained < c.chainedCount; chained++ {
		h := &c.open[chained].heartbeat
		confirmedAt := h.openedAt.Add(time.Duration(h.answeredPingAt.Load()))
		for c.chainedCount < len(c.open) && !c.open[c.chainedCount].heartbeat.openedAt.After(confirmedAt) {
			c.chainedCount++
		}
	}
	c.open = slices.Delete(c.open, index, index+1)
	if index >= c.chainedCount {
		return
	}
	c.chainedCount--
	if c.chainedCount > 0 {
		c.sendPings(c.open[:c.chainedCount]) // ends the rest of a broken chain within one round trip
		return
	}
	c.chainedCount = len(c.open)
	if c.onBreak != nil {
		c.onBreak()
	}
}

func (c *continuity) sendPings(conns []*Conn) {
	for _, conn := range conns {
		if c.onBreak != nil {
			conn.sendPing()
		}
	}
}
