package node

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"tolvera.example/oncopool/internal/identity/pki/pkitest"
	"tolvera.example/oncopool/internal/platform/proxy"
	"tolvera.example/oncopool/internal/platform/transport"
	"tolvera.example/oncopool/internal/testbed/require"
)

// smallPacketConn drops each write of over 1,400 bytes.
type smallPacketConn struct{ net.Conn }

func (c smallPacketConn) Write(data []byte) (int, error) {
	if len(data) > 1400 {
		return len(data), c.SetReadDeadline(time.Now())
	}
	return c.Conn.Write(data)
}

func TestDiagnosisNamesTheCause(t *testing.T) {
	peer := transport.Peer{Name: "c0", Address: "c0.test:443"}
	interceptor := httptest.NewUnstartedServer(nil)
	interceptor.TLS = &tls.Config{NextProtos: transport.ListProtocols(transport.NewestVersion), GetConfigForClient: func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		if hello.ServerName != "c0.test" {
			t.Errorf("SNI = %q, expected the host of %s", hello.ServerName, peer.Address)
		}
		return nil, nil
	}}
	interceptor.StartTLS()
	defer interceptor.Close()
	redirectTo := func(address string) transport.DialFunc {
		return func(ctx context.Context, _ transport.Peer) (net.Conn, error) {
			return transport.DialTCP(ctx, transport.Peer{Address: address})
		}
	}
	startProxy := func(userInfo string, status int, challenges ...string) transport.DialFunc {
		server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) {
			response.Header()["Proxy-Authenticate"] = challenges
			response.WriteHeader(status)
		}))
		t.Cleanup(server.Close)
		return require.Value(proxy.NewDialFunc("http://" + userInfo + server.Listener.Addr().String()))
	}
	httpsOnly := httptest.NewTLSServer(nil)
	defer httpsOnly.Close()
	dialInterceptor := redirectTo(interceptor.Listener.Addr().String())
	endpoint := pkitest.New(t).NewEndpoint(transport.Identity{Role: transport.RoleSite, Name: "s", Region: "r"})
	for expected, dial := range map[string]transport.DialFunc{
		`issued by "O=Acme Co"`:        dialInterceptor,
		"Exempt c0.test":               redirectTo(httpsOnly.Listener.Addr().String()),
		"requires Basic":               startProxy("", 407, `Basic realm="a"`),
		"rejects the user or password": startProxy("a:b@", 407, "NTLM", "basic"),
		"by Negotiate or NTLM":         startProxy("a:b@", 407, "Negotiate", "NTLM"),
		"policy forbids":               startProxy("", 403),
		"cannot resolve or reach":      startProxy("", 503),
		"DNS does not know c0.test": func(context.Context, transport.Peer) (net.Conn, error) {
			return nil, &net.OpError{Op: "dial", Err: &net.DNSError{Name: "c0.test", IsNotFound: true}}
		},
		"Large packets": func(ctx context.Context, peer transport.Peer) (net.Conn, error) {
			conn, err := dialInterceptor(ctx, peer)
			return smallPacketConn{conn}, err
		},
	} {
		endpoint.Dial = dial
		err := checkPeer(t.Context(), endpoint, peer)
		if diagnosis := DiagnoseConnection(t.Context(), dial, peer, err); !strings.Contains(diagnosis, expected) {
			t.Errorf("diagnosis of %v = %q, expected %q in it", err, diagnosis, expected)
		}
	}
}
