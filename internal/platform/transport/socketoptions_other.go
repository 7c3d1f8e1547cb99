//go:build !linux

package transport

import (
	"net"
	"time"
)

// SetUserTimeout has an effect on Linux only.
func (*Conn) SetUserTimeout(time.Duration) {}

// GetCongestionWindow returns 0, which means unknown.
func (c *Conn) GetCongestionWindow() (byteCount int) { return 0 }

// GetRetransmissionCount is known on Linux only.
func (*Conn) GetRetransmissionCount() (segmentCount uint32, isKnown bool) { return 0, false }

// GetIdleTime is known on Linux only.
func GetIdleTime(net.Conn) (idleTime time.Duration, isClosed bool) { return 0, false }
