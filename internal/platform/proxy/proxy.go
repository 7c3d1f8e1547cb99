// Package proxy opens outbound connections through an HTTP proxy.
package proxy

import (
	"bufio"
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"strings"

	"tolvera.example/oncopool/internal/platform/config"
	"tolvera.example/oncopool/internal/platform/transport"
)

// ErrNoResponse reports a proxy that accepts the connection, and sends no HTTP response.
var ErrNoResponse = errors.New("no response to CONNECT")

// RefusalError is a response to CONNECT other than 200.
type RefusalError struct {
	Address, Status string
	StatusCode      int
	// Schemes are the authentication schemes that the proxy offers.
	Schemes        []string
	HasCredentials bool
}

func (e *RefusalError) Error() string {
	return fmt.Sprintf("CONNECT %s returned %q", e.Address, e.Status)
}

// NewDialFunc returns a DialFunc that tunnels through proxyURL with CONNECT, or
// dials directly if proxyURL is empty. TLS runs inside the tunnel, end to end.
func NewDialFunc(proxyURL string) (transport.DialFunc, error) {
	if proxyURL == "" {
		return transport.DialTCP, nil
	}
	proxy, err := config.ParseProxyURL(proxyURL)
	if err != nil {
		return nil, err
	}
	return func(ctx context.Context, peer transport.Peer) (net.Conn, error) {
		stream, err := transport.DialTCP(ctx, transport.Peer{Address: proxy.Host})
		if err != nil {
			return nil, fmt.Errorf("proxy %s: %w", proxy.Host, err)
		}
		stop := context.AfterFunc(ctx, func() { _ = stream.Close() })
		err = requestTunnel(stream, proxy.User, peer.Address)
		if !stop() {
			err = fmt.Errorf("%w: %w", ErrNoResponse, ctx.Err())
		}
		if err != nil {
			_ = stream.Close()
			return nil, fmt.Errorf("proxy %s: %w", proxy.Host, err)
		}
		return stream, nil
	}, nil
}

func requestTunnel(stream net.Conn, user *url.Userinfo, address string) error {
	request := &http.Request{Method: http.MethodConnect, URL: &url.URL{Opaque: address}, Host: address, Header: http.Header{}}
	if user != nil {
		password, _ := user.Password()
		request.Header.Set("Proxy-Authorization", "Basic "+base64.StdEncoding.EncodeToString([]byte(user.Username()+":"+password)))
	}
	if err := request.Write(stream); err != nil {
		return err
	}
	// The reader buffers no tunnel data, because a TLS server never speaks first.
	response, err := http.ReadResponse(bufio.NewReader(stream), request) //nolint:bodyclose // The body is the tunnel.
	if err != nil {
		return fmt.Errorf("%w: %w", ErrNoResponse, err)
	}
	if response.StatusCode != http.StatusOK {
		refusal := &RefusalError{Address: address, Status: response.Status, StatusCode: response.StatusCode, HasCredentials: user != nil}
		for _, challenge := range response.Header.Values("Proxy-Authenticate") {
			scheme, _, _ := strings.Cut(challenge, " ")
			refusal.Schemes = append(refusal.Schemes, scheme)
		}
		return refusal
	}
	return nil
}
