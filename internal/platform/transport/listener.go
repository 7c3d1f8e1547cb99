package transport

import "net"

// Listener gives another protocol's accepted sockets the system calls that Serve
// uses, so that benchmarks/alternatives compares protocols on equal sockets.
type Listener struct{ net.Listener }

// Accept returns the next connection. At most one Read and one Write may be in progress on it.
func (l Listener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	return wrapSocket(conn), err
}
