package node

import (
	"crypto/tls"
	"fmt"
	"net"

	"tolvera.example/oncopool/internal/identity/pki"
	"tolvera.example/oncopool/internal/platform/config"
)

// ListenCoordinator opens a coordinator's listeners, which share a port if their addresses are equal. That of
// the API is plain TCP only on a loopback address without api_certificate_file, and TLS otherwise.
func ListenCoordinator(settings *config.Coordinator, credentials *pki.Credentials) (peerListener, apiListener net.Listener, err error) {
	getCertificate := func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return credentials.KeyPair(), nil }
	if settings.APICertificateFile != "" {
		files, err := pki.OpenCertificateFiles(settings.APICertificateFile, settings.APIKeyFile)
		if err != nil {
			return nil, nil, fmt.Errorf("api_certificate_file and api_key_file: %w", err)
		}
		getCertificate = func(hello *tls.ClientHelloInfo) (*tls.Certificate, error) {
			if hello.ServerName == pki.ServerName { // a load balancer that verifies one name for all coordinators
				return credentials.KeyPair(), nil
			}
			return files.GetCertificate(hello)
		}
	}
	if peerListener, err = net.Listen("tcp", settings.ListenAddress); err != nil {
		return nil, nil, fmt.Errorf("listen_address: %w", err)
	}
	if settings.APIAddress == settings.ListenAddress {
		peerListener, apiListener = splitListener(peerListener)
	} else if apiListener, err = net.Listen("tcp", settings.APIAddress); err != nil {
		_ = peerListener.Close()
		return nil, nil, fmt.Errorf("api_address: %w", err)
	}
	if settings.APICertificateFile == "" && config.IsLoopbackAddress(settings.APIAddress) {
		return peerListener, apiListener, nil
	}
	return peerListener, tls.NewListener(apiListener, &tls.Config{
		MinVersion: tls.VersionTLS12, GetCertificate: getCertificate, NextProtos: []string{"h2", "http/1.1"},
	}), nil
}
