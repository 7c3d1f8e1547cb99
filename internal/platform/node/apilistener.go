package node

import (
	"crypto/tls"
	"fmt"
	"net"

	"tolvera.example/oncopool/internal/identity/pki"
	"tolvera.example/oncopool/internal/platform/config"
)

// ListenAPI opens a coordinator's API listener. It is plain TCP only on a
// loopback address without api_certificate_file, and TLS otherwise.
func ListenAPI(settings *config.Coordinator, credentials *pki.Credentials) (net.Listener, error) {
	getCertificate := func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return credentials.KeyPair(), nil }
	if settings.APICertificateFile != "" {
		// Each handshake reads the files, so a renewed certificate needs no restart.
		getCertificate = func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
			pair, err := tls.LoadX509KeyPair(settings.APICertificateFile, settings.APIKeyFile)
			return &pair, err
		}
		if _, err := getCertificate(nil); err != nil {
			return nil, fmt.Errorf("api_certificate_file and api_key_file: %w", err)
		}
	}
	listener, err := net.Listen("tcp", settings.APIAddress)
	if err != nil {
		return nil, fmt.Errorf("api_address: %w", err)
	}
	if settings.APICertificateFile == "" && config.IsLoopbackAddress(settings.APIAddress) {
		return listener, nil
	}
	return tls.NewListener(listener, &tls.Config{
		MinVersion: tls.VersionTLS12, GetCertificate: getCertificate, NextProtos: []string{"h2", "http/1.1"},
	}), nil
}
