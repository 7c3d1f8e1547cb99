package node

import (
	"container/list"
	"crypto/tls"
	"net"
	"net/http"
	"sync"
	"syscall"
)

// ConnectionLimit bounds the connections of a server. At the limit it closes the one that has been idle
// longest, so that idle clients can neither exclude new ones nor use up the process's file descriptors.
type ConnectionLimit struct {
	maxCount int

	mutex sync.Mutex
	// conns maps each connection to its element of idle, which is nil while it serves a request.
	conns map[net.Conn]*list.Element
	idle  list.List
}

// NewConnectionLimit allows descriptorShare of RLIMIT_NOFILE, or of 65,536 if that is less.
func NewConnectionLimit(descriptorShare float64) *ConnectionLimit {
	var limit syscall.Rlimit
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) // fails only for an unknown resource
	return &ConnectionLimit{maxCount: int(descriptorShare * float64(min(limit.Cur, 1<<16))), conns: map[net.Conn]*list.Element{}}
}

// SetState is an http.Server.ConnState. A connection is idle until the header of a request is complete.
func (l *ConnectionLimit) SetState(conn net.Conn, state http.ConnState) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	element, isKnown := l.conns[conn]
	if element != nil {
		l.idle.Remove(element)
	}
	switch {
	case state == http.StateNew, state == http.StateIdle && isKnown:
		l.conns[conn] = l.idle.PushBack(conn)
	case state == http.StateActive && isKnown:
		l.conns[conn] = nil
	default:
		delete(l.conns, conn)
	}
	// Only a new connection can exceed the limit, so idle is not empty.
	if len(l.conns) > l.maxCount {
		oldest := l.idle.Remove(l.idle.Front()).(net.Conn)
		delete(l.conns, oldest)
		if secure, isTLS := oldest.(*tls.Conn); isTLS {
			oldest = secure.NetConn() // the TLS layer would block on writing an alert
		}
		_ = oldest.Close()
	}
}
