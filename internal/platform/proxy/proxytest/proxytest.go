// Package proxytest runs an HTTP proxy for tests.
package proxytest

import (
	"encoding/base64"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"tolvera.example/oncopool/internal/platform/config"
)

// Proxy tunnels CONNECT requests to loopback addresses, and requires a password.
type Proxy struct {
	// URL includes the user name and the password.
	URL         string
	TunnelCount atomic.Int64
}

// Start runs a proxy until the test ends.
func Start(test testing.TB) *Proxy {
	proxy := &Proxy{}
	server := httptest.NewServer(http.HandlerFunc(proxy.serveTunnel))
	test.Cleanup(server.Close)
	proxy.URL = "http://hospital:p%40ss@" + server.Listener.Addr().String()
	return proxy
}

func (p *Proxy) serveTunnel(response http.ResponseWriter, request *http.Request) {
	if request.Header.Get("Proxy-Authorization") != "Basic "+base64.StdEncoding.EncodeToString([]byte("hospital:p@ss")) {
		response.WriteHeader(http.StatusProxyAuthRequired)
		return
	}
	if request.Method != http.MethodConnect || !config.IsLoopbackAddress(request.Host) {
		response.WriteHeader(http.StatusForbidden)
		return
	}
	target, err := net.Dial("tcp", request.Host)
	if err != nil {
		response.WriteHeader(http.StatusBadGateway)
		return
	}
	defer target.Close()
	source, _, err := http.NewResponseController(response).Hijack()
	if err != nil {
		return
	}
	defer source.Close()
	p.TunnelCount.Add(1)
	_, _ = io.WriteString(source, "HTTP/1.1 200 Connection established\r\n\r\n")
	go func() {
		_, _ = io.Copy(target, source)
		_ = target.Close()
	}()
	_, _ = io.Copy(source, target)
}
