// Package transport carries length-prefixed frames between nodes over mutual TLS.
//
// Sending never blocks: frames are appended to a bounded buffer, and one write
// carries every frame that has queued up. A peer's identity comes from its
// certificate only.
package transport

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"strings"
	"sync"
	"time"

	"tolvera.example/oncopool/internal/platform/dialer"
)

const (
	handshakeTimeout = 10 * time.Second
	acceptRetryDelay = 50 * time.Millisecond
)

// ProtocolPrefix starts the ALPN name of every protocol version.
const ProtocolPrefix = "oncopool/"

// Role is the kind of certificate holder.
type Role string

// The roles that a certificate can name.
const (
	RoleSite        Role = "site"
	RoleCoordinator Role = "coordinator"
	RoleStore       Role = "store"
	RoleOperator    Role = "operator"
)

// Identity is what a certificate says about its holder.
type Identity struct {
	Role   Role
	Name   string
	Region string
}

// Peer is a node that can be dialed.
type Peer struct {
	Name    string
	Address string
}

// Credentials supplies a node's TLS configuration. Each handshake calls it, so
// a renewed certificate takes effect without a restart.
type Credentials interface {
	// Identity returns the identity in the node's own certificate.
	Identity() Identity
	// ServerTLSConfig returns a configuration that requires and verifies a client certificate.
	ServerTLSConfig() *tls.Config
	// ClientTLSConfig returns a configuration that accepts only the certificate of peerName.
	ClientTLSConfig(peerName string) *tls.Config
	// Identify returns the identity in a verified certificate.
	Identify(certificate *x509.Certificate) (Identity, error)
}

// AcceptFunc authorizes a new connection and returns its handler. It runs before
// any frame is read: it may send, but it must not wait for the result of a call.
type AcceptFunc func(*Conn) (Handler, error)

// Endpoint opens and accepts the connections of one node.
type Endpoint struct {
	Credentials Credentials
	// Dial defaults to DialTCP.
	Dial DialFunc
	// WrapStream, if set, wraps each authenticated stream. Test clusters inject delay with it.
	WrapStream func(peer Identity, isDialed bool, stream net.Conn) net.Conn
	// Protocols lists the protocol versions that the node speaks, newest first. It defaults to those of this release.
	Protocols []string
	// ReplacesSilentConnections is for a node behind a NAT or firewall. Its links dial again after 2 s of silence instead of 10 s.
	ReplacesSilentConnections bool
	// Logger defaults to slog.Default.
	Logger *slog.Logger

	mutex         sync.Mutex
	connections   map[*Conn]struct{}
	checkPeer     func(*Conn) error
	continuity    continuity
	firstOpenedAt time.Time
}

// SetPeerCheck applies checkPeer to every open and future connection, and
// closes each one for which it returns an error.
func (e *Endpoint) SetPeerCheck(checkPeer func(*Conn) error) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.checkPeer = checkPeer
	for conn := range e.connections {
		if err := checkPeer(conn); err != nil {
			conn.Close(err)
		}
	}
}

// Serve accepts connections until ctx is done. It then closes listener and
// every accepted connection, and returns after their handlers have returned.
func (e *Endpoint) Serve(ctx context.Context, listener net.Listener, accept AcceptFunc) error {
	var connections sync.WaitGroup
	defer connections.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { _ = listener.Close() })
	for {
		stream, err := listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			if ctx.Err() != nil {
				return nil
			}
			return err
		}
		if err != nil {
			e.getLogger().Warn("accept failed", "error", err)
			time.Sleep(acceptRetryDelay)
			continue
		}
		connections.Go(func() {
			var handler Handler
			conn, err := e.open(ctx, tls.Server(wrapSocket(stream), e.configureTLS(e.Credentials.ServerTLSConfig())), false)
			if err == nil {
				handler, err = e.admit(conn, accept)
			}
			if err != nil {
				e.getLogger().Warn("connection rejected", "remote_address", stream.RemoteAddr().String(), "error", err)
				return
			}
			e.run(ctx, conn, handler)
		})
	}
}

// Connect opens one connection to peer. It stays open until ctx is done, it is
// closed or it fails.
func (e *Endpoint) Connect(ctx context.Context, peer Peer, accept AcceptFunc) (*Conn, error) {
	conn, err := e.dialPeer(ctx, peer)
	if err != nil {
		return nil, err
	}
	handler, err := e.admit(conn, accept)
	if err != nil {
		return nil, err
	}
	go e.run(ctx, conn, handler)
	return conn, nil
}

// dialPeer returns an authenticated connection, which the caller must admit or close.
func (e *Endpoint) dialPeer(ctx context.Context, peer Peer) (*Conn, error) {
	dial := e.Dial
	if dial == nil {
		dial = DialTCP
	}
	dialContext, cancel := context.WithTimeout(ctx, dialer.Timeout)
	stream, err := dial(dialContext, peer)
	cancel()
	if err != nil {
		return nil, fmt.Errorf("dial %s at %s: %w", peer.Name, peer.Address, err)
	}
	settings := e.configureTLS(e.Credentials.ClientTLSConfig(peer.Name))
	settings.ServerName, _, _ = net.SplitHostPort(peer.Address)
	conn, err := e.open(ctx, tls.Client(stream, settings), true)
	if err != nil {
		return nil, fmt.Errorf("connect to %s at %s: %w", peer.Name, peer.Address, err)
	}
	return conn, nil
}

// configureTLS has the TLS handshake select the version, through ALPN.
func (e *Endpoint) configureTLS(settings *tls.Config) *tls.Config {
	settings = settings.Clone()
	settings.NextProtos = e.listProtocols()
	settings.DynamicRecordSizingDisabled = true // Each record is one system call.
	return settings
}

func (e *Endpoint) listProtocols() []string {
	if e.Protocols == nil {
		return ListProtocols(OldestVersion)
	}
	return e.Protocols
}

// open completes the handshake. It closes stream on failure.
func (e *Endpoint) open(ctx context.Context, stream *tls.Conn, isDialed bool) (*Conn, error) {
	conn, err := e.authenticate(ctx, stream)
	if err != nil {
		_ = stream.NetConn().Close()
		return nil, err
	}
	if e.WrapStream != nil {
		conn.stream = e.WrapStream(conn.peer, isDialed, stream)
	}
	return conn, nil
}

// admit authorizes the peer. It closes conn on failure.
func (e *Endpoint) admit(conn *Conn, accept AcceptFunc) (handler Handler, err error) {
	if err = e.register(conn); err == nil && accept != nil {
		handler, err = accept(conn)
	}
	if err != nil {
		e.unregister(conn)
		conn.reject(err)
	}
	return handler, err
}

func (e *Endpoint) authenticate(ctx context.Context, stream *tls.Conn) (*Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	if err := stream.HandshakeContext(ctx); err != nil {
		// Over TCP, crypto/tls has no exported type for this alert or its cause.
		if strings.Contains(err.Error(), "application protocol") {
			err = fmt.Errorf("the nodes have no protocol version in common; this node has %v; upgrade the older one: %w", e.listProtocols(), err)
		}
		return nil, fmt.Errorf("TLS handshake: %w", err)
	}
	certificates := stream.ConnectionState().PeerCertificates
	if len(certificates) == 0 {
		return nil, errors.New("peer presented no certificate")
	}
	identity, err := e.Credentials.Identify(certificates[0])
	conn := newConn(stream, identity, certificates[0])
	if err == nil && conn.protocol == "" {
		err = fmt.Errorf("%s negotiates no protocol version; upgrade it to a release with %s", identity.Name, ListProtocols(OldestVersion))
	}
	if err != nil {
		conn.reject(err)
		return nil, err
	}
	return conn, nil
}

func (e *Endpoint) run(ctx context.Context, conn *Conn, handler Handler) {
	defer e.unregister(conn)
	stop := context.AfterFunc(ctx, func() { conn.Close(ErrClosed) })
	defer stop()
	conn.run(handler)
}

func (e *Endpoint) register(conn *Conn) error {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.checkPeer != nil {
		if err := e.checkPeer(conn); err != nil {
			return err
		}
	}
	if e.connections == nil {
		e.connections, e.firstOpenedAt = map[*Conn]struct{}{}, conn.heartbeat.openedAt
	}
	conn.heartbeat.timerOffset = max(conn.heartbeat.openedAt.Sub(e.firstOpenedAt), 0)
	e.connections[conn] = struct{}{}
	e.continuity.addConn(conn, e.Credentials.Identity())
	return nil
}

// AlignDelay returns the time until the next multiple of interval on the clock of the heartbeats.
// Periodic work that waits for it shares their wakeup, which costs an idle process more than the work.
func (e *Endpoint) AlignDelay(interval time.Duration) time.Duration {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.firstOpenedAt.IsZero() {
		return interval
	}
	return interval - time.Since(e.firstOpenedAt)%interval
}

func (e *Endpoint) unregister(conn *Conn) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	delete(e.connections, conn)
	e.continuity.removeConn(conn)
}

func (e *Endpoint) getLogger() *slog.Logger {
	if e.Logger == nil {
		return slog.Default()
	}
	return e.Logger
}
