package node

import (
	"bytes"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"tolvera.example/oncopool/internal/platform/transport"
)

const (
	helloTimeout         = 10 * time.Second
	helloDescriptorShare = 0.125
)

// splitListener divides the connections of one port by their TLS ClientHello: only nodes offer an oncopool
// protocol in ALPN. It closes listener once both results are closed.
func splitListener(listener net.Listener) (peerListener, apiListener net.Listener) {
	peers, clients := newBranch(listener), newBranch(listener)
	go func() {
		<-peers.closed
		<-clients.closed
		_ = listener.Close()
	}()
	go func() {
		limit := NewConnectionLimit(helloDescriptorShare)
		for {
			conn, err := transport.Listener{Listener: listener}.Accept()
			if errors.Is(err, net.ErrClosed) {
				return
			} else if err != nil {
				time.Sleep(50 * time.Millisecond)
				continue
			}
			limit.SetState(conn, http.StateNew)
			go func() {
				replayed, protocols := peekProtocols(conn)
				limit.SetState(conn, http.StateClosed)
				if slices.ContainsFunc(protocols, func(name string) bool { return strings.HasPrefix(name, transport.ProtocolPrefix) }) {
					peers.deliverConn(replayed)
				} else {
					clients.deliverConn(replayed)
				}
			}()
		}
	}()
	return peers, clients
}

// peekProtocols returns the ALPN protocols that a client offers, and a connection that starts with the bytes that were read.
func peekProtocols(conn net.Conn) (replayed net.Conn, protocols []string) {
	var hello bytes.Buffer
	timer := time.AfterFunc(helloTimeout, func() { _ = conn.Close() })
	defer timer.Stop()
	_ = tls.Server(&redirectedConn{conn, io.TeeReader(conn, &hello), io.Discard}, &tls.Config{GetConfigForClient: func(info *tls.ClientHelloInfo) (*tls.Config, error) {
		protocols = info.SupportedProtos
		return nil, io.EOF // ends the handshake
	}}).Handshake()
	return &redirectedConn{conn, io.MultiReader(&hello, conn), conn}, protocols
}

type redirectedConn struct {
	net.Conn
	reader io.Reader
	writer io.Writer
}

// NetConn returns the socket, for transport.GetIdleTime.
func (c *redirectedConn) NetConn() net.Conn { return c.Conn }

func (c *redirectedConn) Read(buffer []byte) (int, error) { return c.reader.Read(buffer) }

func (c *redirectedConn) Write(buffer []byte) (int, error) { return c.writer.Write(buffer) }

// branch is a net.Listener for a part of another one's connections.
type branch struct {
	net.Listener
	conns     chan net.Conn
	closed    chan struct{}
	closeOnce sync.Once
}

func newBranch(listener net.Listener) *branch {
	return &branch{Listener: listener, conns: make(chan net.Conn), closed: make(chan struct{})}
}

func (b *branch) deliverConn(conn net.Conn) {
	select {
	case b.conns <- conn:
	case <-b.closed:
		_ = conn.Close()
	}
}

func (b *branch) Accept() (net.Conn, error) {
	select {
	case conn := <-b.conns:
		return conn, nil
	case <-b.closed:
		return nil, net.ErrClosed
	}
}

func (b *branch) Close() error {
	b.closeOnce.Do(func() { close(b.closed) })
	return nil
}
