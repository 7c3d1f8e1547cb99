package transport

import (
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// SetUserTimeout closes a TCP connection whose data the peer's host has not acknowledged for timeout (RFC 5482). Otherwise a host
// that returns from a power loss is found only by a retransmission, whose interval doubles. A paused peer's host still acknowledges.
func (c *Conn) SetUserTimeout(timeout time.Duration) {
	socket, isSocket := c.socket.(syscall.Conn)
	if !isSocket {
		return
	}
	// After a failure, the heartbeat still closes the connection.
	if raw, err := socket.SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) {
			_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(timeout.Milliseconds()))
		})
	}
}
