package pki

import (
	"bytes"
	"crypto"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tolvera.example/oncopool/internal/platform/durable"
	"tolvera.example/oncopool/internal/platform/transport"
)

// The files of a credentials directory.
const (
	// CAFileName holds the network's root certificate.
	CAFileName = "ca.pem"
	// KeyPairFileName holds the node's certificate and private key.
	KeyPairFileName = "node.pem"
	// RevocationsFileName holds the revocation lists in force, if there are any.
	RevocationsFileName = "revocations.pem"
)

// Credentials is a loaded credentials directory. It implements
// transport.Credentials and is safe for concurrent use.
type Credentials struct {
	directory   string
	root        *x509.Certificate
	roots       *x509.CertPool
	identity    transport.Identity
	keyPair     atomic.Pointer[tls.Certificate]
	revocations atomic.Pointer[revocationList]
	// updateMutex serializes changes of the files and of keyPair. A blocked disk can hold it, so no revocation waits for it.
	updateMutex sync.Mutex
	// keyPairContent is nil, or the file from which keyPair was parsed. updateMutex guards it.
	keyPairContent []byte
	// hasUnsavedRevocations is set while RevocationsFileName lacks revocations.
	hasUnsavedRevocations atomic.Bool
}

// WriteRoot creates a credentials directory that holds only the root certificate.
func WriteRoot(directory string, root *x509.Certificate) error {
	if err := durable.MkdirAll(directory); err != nil {
		return err
	}
	return durable.WriteFile(filepath.Join(directory, CAFileName), EncodeCertificate(root), 0o644)
}

// WriteCredentials creates a complete credentials directory.
func WriteCredentials(directory string, root, certificate *x509.Certificate, key crypto.Signer) error {
	if err := WriteRoot(directory, root); err != nil {
		return err
	}
	return writeKeyPair(filepath.Join(directory, KeyPairFileName), certificate, key)
}

// LoadCredentials reads a credentials directory.
func LoadCredentials(directory string) (*Credentials, error) {
	root, err := ReadCertificate(filepath.Join(directory, CAFileName))
	if err != nil {
		return nil, fmt.Errorf("load credentials: %w", err)
	}
	credentials := &Credentials{directory: directory, root: root, roots: NewPool(root)}
	credentials.revocations.Store(&revocationList{})
	if err := credentials.Reload(); err != nil {
		return nil, err
	}
	credentials.adoptReserve()
	return credentials, nil
}

// Reload reads the key pair and the revocation list again. After an error the
// previous ones stay in use. It also stores the revocations that ApplyRevocations could not.
func (c *Credentials) Reload() error {
	c.updateMutex.Lock()
	defer c.updateMutex.Unlock()
	if err := c.reloadRevocations(); err != nil {
		return err
	}
	path := filepath.Join(c.directory, KeyPairFileName)
	if err := c.loadKeyPair(path); err != nil {
		return fmt.Errorf("load %s: %w", path, err)
	}
	return c.saveRevocations()
}

func (c *Credentials) loadKeyPair(path string) error {
	content, err := os.ReadFile(path)
	if err != nil || c.keyPairContent != nil && bytes.Equal(content, c.keyPairContent) {
		return err
	}
	pair, err := tls.X509KeyPair(content, content)
	if err != nil {
		return err
	}
	if err := c.checkOwnCertificate(pair.Leaf); err != nil {
		return err
	}
	c.keyPair.Store(&pair)
	c.keyPairContent = content
	return nil
}

// ReplaceKeyPair stores a renewed certificate and uses it for later handshakes.
func (c *Credentials) ReplaceKeyPair(certificate *x509.Certificate, key crypto.Signer) error {
	c.updateMutex.Lock()
	defer c.updateMutex.Unlock()
	if err := c.checkOwnCertificate(certificate); err != nil {
		return err
	}
	if err := writeKeyPair(filepath.Join(c.directory, KeyPairFileName), certificate, key); err != nil {
		return err
	}
	c.keyPair.Store(&tls.Certificate{Certificate: [][]byte{certificate.Raw}, PrivateKey: key, Leaf: certificate})
	c.keyPairContent = nil
	return nil
}

// checkOwnCertificate fixes the identity on first use and requires it afterwards.
func (c *Credentials) checkOwnCertificate(certificate *x509.Certificate) error {
	if err := certificate.CheckSignatureFrom(c.root); err != nil {
		return fmt.Errorf("the certificate is not signed by %s: %w", CAFileName, err)
	}
	identity, err := ParseIdentity(certificate)
	switch {
	case err != nil:
		return err
	case c.keyPair.Load() == nil:
		c.identity = identity
	case identity != c.identity:
		return fmt.Errorf("the certificate names %+v; expected %+v", identity, c.identity)
	}
	return nil
}

// Directory returns the path of the credentials directory.
func (c *Credentials) Directory() string { return c.directory }

// Identity returns the identity in the node's own certificate.
func (c *Credentials) Identity() transport.Identity { return c.identity }

// KeyPair returns the node's current certificate and key.
func (c *Credentials) KeyPair() *tls.Certificate { return c.keyPair.Load() }

// Root returns the network's root certificate.
func (c *Credentials) Root() *x509.Certificate { return c.root }

// GetExpiryTime returns when the node's certificate or the root expires, whichever is earlier.
func (c *Credentials) GetExpiryTime() time.Time {
	return slices.MinFunc([]time.Time{c.KeyPair().Leaf.NotAfter, c.root.NotAfter}, time.Time.Compare)
}

// GetRenewalTime returns when a third of the certificate's lifetime has passed.
func (c *Credentials) GetRenewalTime() time.Time {
	certificate := c.KeyPair().Leaf
	issuedAt := GetIssueTime(certificate)
	return issuedAt.Add(certificate.NotAfter.Sub(issuedAt) / 3)
}

// ServerTLSConfig returns a configuration that requires and verifies a client certificate.
func (c *Credentials) ServerTLSConfig() *tls.Config {
	return &tls.Config{
		MinVersion: tls.VersionTLS13, SessionTicketsDisabled: true,
		GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return c.KeyPair(), nil },
		ClientAuth:     tls.RequireAndVerifyClientCert, ClientCAs: c.roots,
	}
}

// ClientTLSConfig returns a configuration that accepts only the certificate of peerName.
func (c *Credentials) ClientTLSConfig(peerName string) *tls.Config {
	settings := NewClientTLSConfig(c.roots, peerName)
	settings.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return c.KeyPair(), nil }
	return settings
}

// NewPool returns a pool that holds only root.
func NewPool(root *x509.Certificate) *x509.CertPool {
	pool := x509.NewCertPool()
	pool.AddCert(root)
	return pool
}

// LoadPool returns a pool of the certificates in the PEM file at path.
func LoadPool(path string) (*x509.CertPool, error) {
	certificates, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	pool := x509.NewCertPool()
	if !pool.AppendCertsFromPEM(certificates) {
		return nil, fmt.Errorf("%s holds no PEM certificate", path)
	}
	return pool, nil
}

// NewClientTLSConfig is ClientTLSConfig for a client that has no certificate.
// Its ServerName is only sent, for firewalls that filter by host name: the root and peerName identify the peer.
func NewClientTLSConfig(roots *x509.CertPool, peerName string) *tls.Config {
	return &tls.Config{
		MinVersion: tls.VersionTLS13, InsecureSkipVerify: true, // VerifyConnection verifies the chain.
		VerifyConnection: func(state tls.ConnectionState) error {
			if _, err := state.PeerCertificates[0].Verify(x509.VerifyOptions{Roots: roots}); err != nil { // requires ExtKeyUsageServerAuth
				return &tls.CertificateVerificationError{UnverifiedCertificates: state.PeerCertificates, Err: err}
			}
			if name := state.PeerCertificates[0].Subject.CommonName; name != peerName {
				return fmt.Errorf("the peer's certificate names %q; expected %q", name, peerName)
			}
			return nil
		},
	}
}

// Identify returns the identity in a verified certificate, unless it is revoked.
func (c *Credentials) Identify(certificate *x509.Certificate) (transport.Identity, error) {
	if err := c.CheckRevocation(certificate); err != nil {
		return transport.Identity{}, err
	}
	return ParseIdentity(certificate)
}

// ParseIdentity returns the identity in a certificate's subject, without verifying it.
func ParseIdentity(certificate *x509.Certificate) (transport.Identity, error) {
	subject := certificate.Subject
	if subject.CommonName == "" || len(subject.OrganizationalUnit) != 1 || len(subject.Locality) != 1 {
		return transport.Identity{}, fmt.Errorf("certificate subject %q lacks a name, role or region", subject)
	}
	return transport.Identity{
		Role: transport.Role(subject.OrganizationalUnit[0]), Name: subject.CommonName, Region: subject.Locality[0],
	}, nil
}
