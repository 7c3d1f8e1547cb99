//go:build !linux

package transport

import "net"

// wrapSocket changes nothing. Raw system calls are a stable interface only on Linux.
func wrapSocket(conn net.Conn) net.Conn { return conn }
