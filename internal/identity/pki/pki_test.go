package pki_test

import (
	"crypto/tls"
	"errors"
	"math/big"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"tolvera.example/oncopool/internal/identity/pki"
	"tolvera.example/oncopool/internal/identity/pki/pkitest"
	"tolvera.example/oncopool/internal/platform/transport"
	"tolvera.example/oncopool/internal/testbed/require"
)

var (
	siteIdentity        = transport.Identity{Role: transport.RoleSite, Name: "st_Mary.2", Region: "north"}
	coordinatorIdentity = transport.Identity{Role: transport.RoleCoordinator, Name: "north-c0", Region: "north"}
)

// runHandshake returns the client's identity as the server sees it, and the errors of both sides.
func runHandshake(client, server *pki.Credentials, peerName string) (transport.Identity, error) {
	listener := require.Value(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	clientStream := require.Value(net.Dial("tcp", listener.Addr().String()))
	defer clientStream.Close()
	serverStream := tls.Server(require.Value(listener.Accept()), server.ServerTLSConfig())
	defer serverStream.Close()
	clientError := make(chan error)
	go func() { clientError <- tls.Client(clientStream, client.ClientTLSConfig(peerName)).Handshake() }()
	if err := errors.Join(serverStream.Handshake(), <-clientError); err != nil {
		return transport.Identity{}, err
	}
	return server.Identify(serverStream.ConnectionState().PeerCertificates[0])
}

func TestHandshake(t *testing.T) {
	issuer := pkitest.New(t)
	site, coordinator := issuer.NewCredentials(siteIdentity), issuer.NewCredentials(coordinatorIdentity)
	if identity, err := runHandshake(site, coordinator, "north-c0"); err != nil || identity != siteIdentity {
		t.Fatalf("identity = %+v, %v", identity, err)
	}
	expiredDirectory := t.TempDir()
	require.Value(issuer.Authority.IssueCredentials(expiredDirectory, pki.Request{Identity: siteIdentity, Lifetime: -time.Minute}))
	for name, test := range map[string]struct {
		client, server     *pki.Credentials
		peerName, expected string
	}{
		"another coordinator": {site, coordinator, "north-c1", `expected "north-c1"`},
		"a site as server":    {coordinator, site, siteIdentity.Name, "failed to verify certificate"},
		"another network":     {pkitest.New(t).NewCredentials(siteIdentity), coordinator, "north-c0", "unknown authority"},
		"an expired client":   {require.Value(pki.LoadCredentials(expiredDirectory)), coordinator, "north-c0", "expired"},
	} {
		if _, err := runHandshake(test.client, test.server, test.peerName); err == nil || !strings.Contains(err.Error(), test.expected) {
			t.Errorf("%s: error = %v; expected %q", name, err, test.expected)
		}
	}
}

func TestRevocationCoversRenewalsAndIsNotRolledBack(t *testing.T) {
	issuer := pkitest.New(t)
	directory := issuer.WriteCredentials(coordinatorIdentity)
	site, coordinator := issuer.NewCredentials(siteIdentity), require.Value(pki.LoadCredentials(directory))
	enrolmentID := pki.GetEnrolmentID(site.KeyPair().Leaf)
	for range 2 {
		key := require.Value(pki.GenerateKey())
		request := pki.Request{Identity: siteIdentity, Lifetime: time.Hour, Renews: site.KeyPair().Leaf}
		if err := site.ReplaceKeyPair(require.Value(issuer.Authority.Sign(request, key.Public())), key); err != nil {
			t.Fatal(err)
		}
	}
	if err := coordinator.ApplyRevocations(require.Value(pkitest.New(t).Authority.SignRevocations(9, []*big.Int{enrolmentID}))); err == nil {
		t.Error("a list from another network was accepted")
	}
	require.Value(runHandshake(site, coordinator, "north-c0"))

	newer, older := require.Value(issuer.Authority.SignRevocations(2, []*big.Int{enrolmentID})), require.Value(issuer.Authority.SignRevocations(1, nil))
	if err := errors.Join(coordinator.ApplyRevocations(newer), coordinator.ApplyRevocations(older)); err != nil {
		t.Fatal(err)
	}
	for _, server := range []*pki.Credentials{coordinator, require.Value(pki.LoadCredentials(directory))} {
		if _, err := runHandshake(site, server, "north-c0"); !errors.Is(err, pki.ErrRevoked) {
			t.Errorf("error = %v; expected ErrRevoked", err)
		}
	}
	require.Value(runHandshake(issuer.NewCredentials(siteIdentity), coordinator, "north-c0"))
}

func TestRestoredAuthorityCannotUndoRevocation(t *testing.T) {
	issuer := pkitest.New(t)
	directory := issuer.WriteCredentials(coordinatorIdentity)
	site, coordinator := issuer.NewCredentials(siteIdentity).KeyPair().Leaf, require.Value(pki.LoadCredentials(directory))
	// The lists after the first come from an authority whose backup predates it.
	for index, enrolmentIDs := range [][]*big.Int{{pki.GetEnrolmentID(site)}, {big.NewInt(7)}, {big.NewInt(7), big.NewInt(8)}} {
		if err := coordinator.ApplyRevocations(require.Value(issuer.Authority.SignRevocations(int64(index+1), enrolmentIDs))); err != nil {
			t.Fatal(err)
		}
	}
	for _, credentials := range []*pki.Credentials{coordinator, require.Value(pki.LoadCredentials(directory))} {
		if err := credentials.CheckRevocation(site); !errors.Is(err, pki.ErrRevoked) || credentials.GetRevocationNumber() != 3 {
			t.Errorf("error = %v at list %d; expected ErrRevoked at list 3", err, credentials.GetRevocationNumber())
		}
	}
	if listCount := strings.Count(string(require.Value(os.ReadFile(filepath.Join(directory, pki.RevocationsFileName)))), "BEGIN"); listCount != 2 {
		t.Errorf("%d lists are stored; expected the first and the newest", listCount)
	}
}

func TestReloadAcceptsOnlyTheSameIdentity(t *testing.T) {
	issuer := pkitest.New(t)
	directory := issuer.WriteCredentials(siteIdentity)
	credentials := require.Value(pki.LoadCredentials(directory))
	renewed := require.Value(issuer.Authority.IssueCredentials(directory, pki.Request{Identity: siteIdentity, Lifetime: 3 * time.Hour}))
	if err := credentials.Reload(); err != nil || !credentials.KeyPair().Leaf.Equal(renewed) {
		t.Fatalf("the renewed certificate was not loaded: %v", err)
	}
	if remaining := time.Until(credentials.GetRenewalTime()); remaining < 50*time.Minute || remaining > time.Hour {
		t.Errorf("renewal is due in %v; expected a third of 3 h", remaining)
	}
	require.Value(issuer.Authority.IssueCredentials(directory, pki.Request{Identity: coordinatorIdentity, Lifetime: time.Hour}))
	if err := credentials.Reload(); err == nil || !credentials.KeyPair().Leaf.Equal(renewed) {
		t.Errorf("another identity replaced the certificate; error = %v", err)
	}
	if mode := require.Value(os.Stat(filepath.Join(directory, pki.KeyPairFileName))).Mode().Perm(); mode != 0o600 {
		t.Errorf("the key's mode is %o", mode)
	}
}

func TestExpiryTimeIncludesTheRoot(t *testing.T) {
	root := require.Value(pki.NewAuthority("pool"))
	for _, lifetime := range []time.Duration{time.Hour, 2 * pki.AuthorityLifetime} {
		directory, identity := t.TempDir(), transport.Identity{Role: transport.RoleSite, Name: "st-mary", Region: "north"}
		expected := require.Value(root.IssueCredentials(directory, pki.Request{Identity: identity, Lifetime: lifetime})).NotAfter
		if lifetime > pki.AuthorityLifetime {
			expected = root.Certificate.NotAfter
		}
		if expiryTime := require.Value(pki.LoadCredentials(directory)).GetExpiryTime(); !expiryTime.Equal(expected) {
			t.Errorf("lifetime %v: expiry time = %v; expected %v", lifetime, expiryTime, expected)
		}
	}
}

func TestReloadRepeatsAFailedWriteOfRevocations(t *testing.T) {
	issuer := pkitest.New(t)
	directory := issuer.WriteCredentials(coordinatorIdentity)
	site, coordinator := issuer.NewCredentials(siteIdentity).KeyPair().Leaf, require.Value(pki.LoadCredentials(directory))
	path := filepath.Join(directory, pki.RevocationsFileName)
	require.NoError(t, os.Mkdir(path, 0o700)) // fails the write, as a full disk does
	err := coordinator.ApplyRevocations(require.Value(issuer.Authority.SignRevocations(1, []*big.Int{pki.GetEnrolmentID(site)})))
	require.ErrorContains(t, err, pki.RevocationsFileName)
	require.ErrorContains(t, coordinator.CheckRevocation(site), "revoked")
	require.NoError(t, os.Remove(path))
	require.NoError(t, coordinator.Reload())
	require.ErrorContains(t, require.Value(pki.LoadCredentials(directory)).CheckRevocation(site), "revoked")
}

func TestRevocationSurvivesARestartOnAFullDisk(t *testing.T) {
	issuer := pkitest.New(t)
	directory := issuer.WriteCredentials(coordinatorIdentity)
	site, coordinator := issuer.NewCredentials(siteIdentity).KeyPair().Leaf, require.Value(pki.LoadCredentials(directory))
	path := filepath.Join(directory, pki.RevocationsFileName)
	require.NoError(t, coordinator.ReserveRevocationSpace())
	require.NoError(t, os.Mkdir(path, 0o700))
	err := coordinator.ApplyRevocations(require.Value(issuer.Authority.SignRevocations(1, []*big.Int{pki.GetEnrolmentID(site)})))
	require.ErrorContains(t, err, pki.RevocationsFileName)
	require.NoError(t, os.Remove(path))
	restarted := require.Value(pki.LoadCredentials(directory))
	require.ErrorContains(t, restarted.CheckRevocation(site), "revoked")
	require.NoError(t, restarted.Reload())
	require.Value(os.Stat(path))
}
