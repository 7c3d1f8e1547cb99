package transport

import (
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// SetUserTimeout closes a TCP connection whose data the peer's host has not acknowledged for timeout (RFC 5482). Otherwise a host
// that returns from a power loss is found only by a retransmission, whose interval doubles. A paused peer's host still acknowledges.
func (c *Conn) SetUserTimeout(timeout time.Duration) {
	// After a failure, the heartbeat still closes the connection.
	controlSocket(c.socket, func(descriptor int) {
		_ = unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(timeout.Milliseconds()))
	})
}

// GetCongestionWindow returns how many bytes TCP now sends in one round trip, or 0 if that is unknown.
func (c *Conn) GetCongestionWindow() (byteCount int) {
	controlSocket(c.socket, func(descriptor int) {
		if info, err := unix.GetsockoptTCPInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			byteCount = int(info.Snd_cwnd) * int(info.Snd_mss)
		}
	})
	return byteCount
}

// GetRetransmissionCount returns how many segments TCP has sent again on the connection, if that is known.
// It omits those that the peer reported as duplicates, since a delayed acknowledgement also causes a probe.
func (c *Conn) GetRetransmissionCount() (segmentCount uint32, isKnown bool) {
	controlSocket(c.socket, func(descriptor int) {
		if info, err := unix.GetsockoptTCPInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			segmentCount, isKnown = info.Total_retrans-min(info.Total_retrans, info.Dsack_dups), true
		}
	})
	return segmentCount, isKnown
}

// GetIdleTime returns how long ago the kernel last received data on the TCP socket under conn, whether or not the process
// has read it, and whether the peer has closed the connection. Both are zero if that is unknown.
func GetIdleTime(conn net.Conn) (idleTime time.Duration, isClosed bool) {
	if wrapper, isWrapper := conn.(interface{ NetConn() net.Conn }); isWrapper {
		return GetIdleTime(wrapper.NetConn())
	}
	controlSocket(conn, func(descriptor int) {
		if info, err := unix.GetsockoptTCPInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			idleTime = time.Duration(info.Last_data_recv) * time.Millisecond
			isClosed = info.State == unix.BPF_TCP_CLOSE_WAIT || info.State == unix.BPF_TCP_CLOSE
		}
	})
	return idleTime, isClosed
}

// selectCongestionControl selects BBR. CUBIC, the usual default, takes random loss for congestion: at 1% loss its window
// is about 4 segments, so that one save takes several round trips. A kernel without the tcp_bbr module keeps its default.
func selectCongestionControl(socket net.Conn) {
	controlSocket(socket, func(descriptor int) {
		_ = unix.SetsockoptString(descriptor, unix.IPPROTO_TCP, unix.TCP_CONGESTION, "bbr")
	})
}

// limitRetransmissionTimeout makes a connection resume within maxRetransmissionTimeout of its link's return. TCP's
// timeout otherwise doubles, to about 6 s after an outage of 7 s. A kernel before Linux 6.15 refuses the option.
func limitRetransmissionTimeout(socket net.Conn) {
	controlSocket(socket, func(descriptor int) {
		_ = unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_RTO_MAX_MS, int(maxRetransmissionTimeout.Milliseconds()))
	})
}

// controlSocket does not call control if socket has no descriptor or is closed.
func controlSocket(socket net.Conn, control func(descriptor int)) {
	if system, hasDescriptor := socket.(syscall.Conn); hasDescriptor {
		if raw, err := system.SyscallConn(); err == nil {
			_ = raw.Control(func(descriptor uintptr) { control(int(descriptor)) })
		}
	}
}
