package pki

import (
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"math/big"
	"os"
	"path/filepath"

	"tolvera.example/oncopool/internal/durable"
)

// ErrRevoked reports a certificate that is on the revocation list.
var ErrRevoked = errors.New("certificate is revoked")

type revocationList struct {
	number       int64
	enrolmentIDs map[string]bool
}

// GetEnrolmentID returns the serial number of the first certificate in a chain
// of renewals, which the later ones carry in their subject. Revoking it revokes
// the whole chain, also renewals that the authority has no record of.
func GetEnrolmentID(certificate *x509.Certificate) *big.Int {
	if id, isRenewal := new(big.Int).SetString(certificate.Subject.SerialNumber, 10); isRenewal {
		return id
	}
	return certificate.SerialNumber
}

// CheckRevocation returns an error that wraps ErrRevoked for a revoked certificate.
func (c *Credentials) CheckRevocation(certificate *x509.Certificate) error {
	if c.revocations.Load().enrolmentIDs[GetEnrolmentID(certificate).String()] {
		return fmt.Errorf("%s: %w", certificate.Subject.CommonName, ErrRevoked)
	}
	return nil
}

// GetRevocationNumber returns the number of the revocation list in use, or 0.
func (c *Credentials) GetRevocationNumber() int64 { return c.revocations.Load().number }

// ApplyRevocations verifies, applies and stores a PEM revocation list. It
// ignores a list that is not newer than the one in use.
func (c *Credentials) ApplyRevocations(data []byte) error {
	c.updateMutex.Lock()
	defer c.updateMutex.Unlock()
	isNewer, err := c.adoptRevocations(data)
	if !isNewer {
		return err
	}
	return durable.WriteFile(filepath.Join(c.directory, RevocationsFileName), data, 0o644)
}

func (c *Credentials) reloadRevocations() error {
	path := filepath.Join(c.directory, RevocationsFileName)
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err == nil {
		_, err = c.adoptRevocations(data)
	}
	if err != nil {
		return fmt.Errorf("load %s: %w", path, err)
	}
	return nil
}

func (c *Credentials) adoptRevocations(data []byte) (isNewer bool, err error) {
	block, _ := pem.Decode(data)
	if block == nil {
		return false, errors.New("the revocation list is not in PEM form")
	}
	parsed, err := x509.ParseRevocationList(block.Bytes)
	if err == nil {
		err = parsed.CheckSignatureFrom(c.root)
	}
	if err != nil {
		return false, fmt.Errorf("invalid revocation list: %w", err)
	}
	if parsed.Number == nil || parsed.Number.Int64() <= c.GetRevocationNumber() {
		return false, nil
	}
	list := &revocationList{number: parsed.Number.Int64(), enrolmentIDs: map[string]bool{}}
	for _, entry := range parsed.RevokedCertificateEntries {
		list.enrolmentIDs[entry.SerialNumber.String()] = true
	}
	c.revocations.Store(list)
	return true, nil
}
