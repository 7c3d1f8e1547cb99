//go:build !linux || race

package transport

import "net"

// wrapSocket changes nothing. Raw system calls are a stable interface only on
// Linux, and the race detector does not see the ordering that they provide.
func wrapSocket(conn net.Conn) net.Conn { return conn }
