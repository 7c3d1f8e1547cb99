// Package pkitest issues credentials for tests.
package pkitest

import (
	"log/slog"
	"testing"
	"time"

	"tolvera.example/oncopool/internal/identity/pki"
	"tolvera.example/oncopool/internal/platform/transport"
)

// Issuer is the certificate authority of one test.
type Issuer struct {
	Authority *pki.Authority
	test      testing.TB
}

// New returns an issuer with a new root.
func New(test testing.TB) *Issuer {
	test.Helper()
	authority, err := pki.NewAuthority("test")
	if err != nil {
		test.Fatal(err)
	}
	return &Issuer{Authority: authority, test: test}
}

// WriteCredentials returns a temporary credentials directory for identity.
func (i *Issuer) WriteCredentials(identity transport.Identity) string {
	i.test.Helper()
	directory := i.test.TempDir()
	request := pki.Request{Identity: identity, Hosts: []string{"127.0.0.1"}, Lifetime: 24 * time.Hour}
	if _, err := i.Authority.IssueCredentials(directory, request); err != nil {
		i.test.Fatal(err)
	}
	return directory
}

// NewCredentials returns loaded credentials for identity.
func (i *Issuer) NewCredentials(identity transport.Identity) *pki.Credentials {
	i.test.Helper()
	credentials, err := pki.LoadCredentials(i.WriteCredentials(identity))
	if err != nil {
		i.test.Fatal(err)
	}
	return credentials
}

// NewEndpoint returns an endpoint for identity that logs nothing.
func (i *Issuer) NewEndpoint(identity transport.Identity) *transport.Endpoint {
	i.test.Helper()
	return &transport.Endpoint{Credentials: i.NewCredentials(identity), Logger: slog.New(slog.DiscardHandler)}
}
