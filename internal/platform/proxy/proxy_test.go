package proxy

import (
	"context"
	"errors"
	"io"
	"net"
	"strings"
	"testing"

	"tolvera.example/oncopool/internal/platform/proxy/proxytest"
	"tolvera.example/oncopool/internal/platform/transport"
)

// startServer runs serve on the first connection, and returns the address.
func startServer(t *testing.T, serve func(net.Conn)) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { listener.Close() })
	go func() {
		if stream, err := listener.Accept(); err == nil {
			defer stream.Close()
			serve(stream)
		}
	}()
	return listener.Addr().String()
}

func dialThrough(ctx context.Context, proxyURL, address string) (net.Conn, error) {
	dial, err := NewDialFunc(proxyURL)
	if err != nil {
		return nil, err
	}
	return dial(ctx, transport.Peer{Address: address})
}

func TestTunnelOutlivesTheDialContext(t *testing.T) {
	proxy := proxytest.Start(t)
	ctx, cancel := context.WithCancel(t.Context())
	stream, err := dialThrough(ctx, proxy.URL, startServer(t, func(stream net.Conn) { _, _ = io.CopyN(stream, stream, 4) }))
	cancel()
	if err != nil {
		t.Fatal(err)
	}
	defer stream.Close()
	_, _ = io.WriteString(stream, "ping")
	if echo, err := io.ReadAll(stream); string(echo) != "ping" || proxy.TunnelCount.Load() != 1 {
		t.Errorf("echo = %q, %v after %d tunnels", echo, err, proxy.TunnelCount.Load())
	}
}

func TestRefusalNamesTheStatusButNotThePassword(t *testing.T) {
	proxyURL := strings.Replace(proxytest.Start(t).URL, "p%40ss", "hunter2", 1)
	_, err := dialThrough(t.Context(), proxyURL, startServer(t, func(net.Conn) {}))
	if err == nil || !strings.Contains(err.Error(), "407") || strings.Contains(err.Error(), "hunter2") {
		t.Errorf("error = %v", err)
	}
}

func TestSilentProxyIsAbandoned(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	address := startServer(t, func(stream net.Conn) {
		_, _ = stream.Read(make([]byte, 1))
		cancel()
		_, _ = io.Copy(io.Discard, stream)
	})
	if _, err := dialThrough(ctx, "http://"+address, address); !errors.Is(err, context.Canceled) {
		t.Errorf("error = %v", err)
	}
}
