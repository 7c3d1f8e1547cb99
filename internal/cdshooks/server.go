package cdshooks

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"net/http"
	"time"

	"tolvera.example/oncopool/internal/identity/pki"
	"tolvera.example/oncopool/internal/platform/config"
)

const (
	requestTimeout = 15 * time.Second
	maxHeaderSize  = 32 << 10
)

// Listen opens the service's listener. Requests carry patient records, so a
// listener without a certificate must be on loopback.
func Listen(address, certificateFile, keyFile string) (net.Listener, error) {
	if certificateFile == "" {
		if !config.IsLoopbackAddress(address) {
			return nil, fmt.Errorf("address %q is not a loopback HOST:PORT, so it needs a TLS certificate and key", address)
		}
		return net.Listen("tcp", address)
	}
	files, err := pki.OpenCertificateFiles(certificateFile, keyFile)
	if err != nil {
		return nil, fmt.Errorf("load the TLS certificate: %w", err)
	}
	return tls.Listen("tcp", address, &tls.Config{MinVersion: tls.VersionTLS12, GetCertificate: files.GetCertificate})
}

// Serve serves handler until ctx is canceled, and then completes the requests in progress.
func Serve(ctx context.Context, listener net.Listener, handler http.Handler) error {
	server := &http.Server{Handler: handler, ReadTimeout: requestTimeout, WriteTimeout: requestTimeout, MaxHeaderBytes: maxHeaderSize}
	failure := make(chan error, 1)
	go func() { failure <- server.Serve(listener) }()
	select {
	case err := <-failure:
		return err
	case <-ctx.Done():
	}
	drainContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), requestTimeout)
	defer cancel()
	return server.Shutdown(drainContext)
}
