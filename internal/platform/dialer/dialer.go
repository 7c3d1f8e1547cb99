// Package dialer opens TCP connections to named hosts, also while name servers fail.
package dialer

import (
	"context"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	// Timeout gives each of a host's first two addresses 2 s.
	Timeout = 4 * time.Second
	// nameServerTimeout replaces the system's 5 s in the second attempt of a dial.
	nameServerTimeout = 500 * time.Millisecond
	// lastAddressDelay lets that attempt reach the last of three name servers.
	lastAddressDelay = 3 * nameServerTimeout
)

// hostDialer keeps failed name servers from delaying a dial. While no address is known, it races three
// attempts: the system's resolver, one that soon moves to the next name server, and the address that worked last.
// An outdated address is safe, because a peer is identified by its certificate.
type hostDialer struct {
	systemResolver *net.Resolver
	dialNameServer func(ctx context.Context, network, address string) (net.Conn, error)
	// lastAddresses maps HOST:PORT to IP:PORT.
	lastAddresses sync.Map
}

var defaultDialer = hostDialer{systemResolver: net.DefaultResolver, dialNameServer: new(net.Dialer).DialContext}

// DialTCP connects to address, which is HOST:PORT. The caller must verify the peer's certificate.
func DialTCP(ctx context.Context, address string) (net.Conn, error) {
	return defaultDialer.dialHost(ctx, address)
}

func (d *hostDialer) dialHost(ctx context.Context, address string) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, Timeout)
	defer cancel()
	var winner atomic.Pointer[net.Conn]
	var isResolved atomic.Bool
	// Only the first attempt with an address connects, so that a slow link gets no second connection.
	tryDial := func(resolver *net.Resolver, target string) error {
		isFirst := sync.OnceValue(func() bool { return target != address || !isResolved.Swap(true) })
		conn, err := newGuardedDialer(resolver, isFirst).DialContext(ctx, "tcp", target)
		if err == nil {
			cancel()
			if !winner.CompareAndSwap(nil, &conn) {
				_ = conn.Close()
			}
		}
		return err
	}
	var fallbacks sync.WaitGroup
	var fallbackErr error
	systemDone := make(chan struct{})
	startFallback := func(delay time.Duration, attempt func()) {
		fallbacks.Go(func() {
			select {
			case <-time.After(delay):
			case <-systemDone:
			}
			if !isResolved.Load() {
				attempt()
			}
		})
	}
	startFallback(nameServerTimeout/2, func() { fallbackErr = tryDial(&net.Resolver{PreferGo: true, Dial: d.dialWithTimeout}, address) })
	if lastAddress, isKnown := d.lastAddresses.Load(address); isKnown {
		startFallback(lastAddressDelay, func() { _ = tryDial(nil, lastAddress.(string)) })
	}
	err := tryDial(d.systemResolver, address)
	close(systemDone)
	fallbacks.Wait()
	if conn := winner.Load(); conn != nil {
		d.lastAddresses.Store(address, (*conn).RemoteAddr().String())
		return *conn, nil
	}
	if _, isDNSError := errors.AsType[*net.DNSError](fallbackErr); fallbackErr != nil && !isDNSError && !errors.Is(fallbackErr, errDuplicateDial) {
		err = fallbackErr
	}
	return nil, err
}

var errDuplicateDial = errors.New("another attempt has resolved the host")

func newGuardedDialer(resolver *net.Resolver, mayConnect func() bool) *net.Dialer {
	return &net.Dialer{Resolver: resolver, Control: func(_, _ string, _ syscall.RawConn) error {
		if !mayConnect() {
			return errDuplicateDial
		}
		return nil
	}}
}

// dialWithTimeout returns a connection to a name server that closes after nameServerTimeout.
func (d *hostDialer) dialWithTimeout(ctx context.Context, network, address string) (net.Conn, error) {
	conn, err := d.dialNameServer(ctx, network, address)
	if err == nil {
		time.AfterFunc(nameServerTimeout, func() { _ = conn.Close() })
	}
	return conn, err
}
