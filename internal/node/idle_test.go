package node

import (
	"net"
	"net/http"
	"testing"
)

type observedConn struct {
	net.Conn
	isClosed bool
}

func (c *observedConn) Close() error {
	c.isClosed = true
	return nil
}

func TestConnectionLimitClosesTheLongestIdle(t *testing.T) {
	limit := NewConnectionLimit(0)
	limit.maxCount = 3
	var active, idle, silent, newest observedConn
	limit.SetState(&active, http.StateNew)
	limit.SetState(&active, http.StateActive)
	limit.SetState(&idle, http.StateNew)
	limit.SetState(&silent, http.StateNew)
	limit.SetState(&idle, http.StateActive)
	limit.SetState(&idle, http.StateIdle)
	limit.SetState(&newest, http.StateNew)
	limit.SetState(&silent, http.StateActive)
	if active.isClosed || idle.isClosed || !silent.isClosed || newest.isClosed || len(limit.conns) != 3 {
		t.Errorf("active %v, idle %v, silent %v, newest %v, %d counted; expected only silent to be closed", active, idle, silent, newest, len(limit.conns))
	}
}
