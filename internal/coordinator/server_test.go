package coordinator

import (
	"context"
	"crypto/tls"
	"log/slog"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"tolvera.example/oncopool/internal/identity/pki"
	"tolvera.example/oncopool/internal/identity/pki/pkitest"
	"tolvera.example/oncopool/internal/node"
	"tolvera.example/oncopool/internal/platform/transport"
	"tolvera.example/oncopool/internal/testbed/require"
)

// stallingConn reads nothing once isStalled is set, until done is closed.
type stallingConn struct {
	net.Conn
	isStalled *atomic.Bool
	done      <-chan struct{}
}

func (c stallingConn) Read(buffer []byte) (int, error) {
	if c.isStalled.Load() {
		<-c.done
	}
	return c.Conn.Read(buffer)
}

func TestHTTP2ClientThatStopsReadingIsReleased(t *testing.T) {
	t.Parallel()
	credentials := require.Value(pki.LoadCredentials(pkitest.New(t).WriteCredentials(transport.Identity{Role: transport.RoleCoordinator, Name: "c0", Region: "r"})))
	listener := tls.NewListener(require.Value(net.Listen("tcp", "127.0.0.1:0")), &tls.Config{Certificates: []tls.Certificate{*credentials.KeyPair()}, NextProtos: []string{"h2"}})
	var isStalled, isReleased atomic.Bool
	server := &apiServer{runtime: node.Runtime{Logger: slog.New(slog.DiscardHandler)}, handler: http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		isStalled.Store(true)
		for err := error(nil); err == nil; {
			_, err = w.Write(make([]byte, 1<<20))
		}
		isReleased.Store(true)
	})}
	go func() { _ = server.serveRequests(t.Context(), listener) }()
	httpClient := &http.Client{Transport: &http.Transport{
		TLSClientConfig: &tls.Config{RootCAs: pki.NewPool(credentials.Root())}, ForceAttemptHTTP2: true,
		// The flow-control window exceeds the sockets' buffers.
		HTTP2: &http.HTTP2Config{MaxReceiveBufferPerConnection: 1 << 30, MaxReceiveBufferPerStream: 1 << 30},
		DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
			conn, err := new(net.Dialer).DialContext(ctx, network, address)
			return stallingConn{conn, &isStalled, t.Context().Done()}, err
		},
	}}
	go func() {
		if response, err := httpClient.Get("https://" + listener.Addr().String() + "/v1/large"); err == nil {
			<-t.Context().Done()
			response.Body.Close()
		}
	}()
	require.WaitUntil(t, time.Minute, "the handler returns", isReleased.Load)
}
