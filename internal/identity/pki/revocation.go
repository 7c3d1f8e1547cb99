package pki

import (
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"tolvera.example/oncopool/internal/platform/durable"
)

// ErrRevoked reports a certificate that is on the revocation list.
var ErrRevoked = errors.New("certificate is revoked")

// revocationList is the union of the signed lists that a node has received. An authority that
// was restored from a backup omits the later revocations from its next list, and they must hold.
type revocationList struct {
	number       int64
	enrolmentIDs RevokedIDs
	// sources holds the newest list, after each earlier one that revokes something else.
	sources []*x509.RevocationList
}

// merge returns the union of r and newer.
func (r *revocationList) merge(newer *x509.RevocationList) *revocationList {
	merged := &revocationList{number: newer.Number.Int64()}
	for _, source := range slices.Backward(append(slices.Clip(r.sources), newer)) {
		isNeeded := source == newer
		for _, entry := range source.RevokedCertificateEntries {
			isNeeded = merged.enrolmentIDs.Add(entry.SerialNumber) || isNeeded
		}
		if isNeeded {
			merged.sources = slices.Insert(merged.sources, 0, source)
		}
	}
	return merged
}

func (r *revocationList) encode() (data []byte) {
	for _, source := range r.sources {
		data = append(data, encodeRevocations(source.Raw)...)
	}
	return data
}

func encodeRevocations(der []byte) []byte {
	return pem.EncodeToMemory(&pem.Block{Type: "X509 CRL", Bytes: der})
}

// CheckRevocation returns an error that wraps ErrRevoked for a revoked certificate.
func (c *Credentials) CheckRevocation(certificate *x509.Certificate) error {
	if c.revocations.Load().enrolmentIDs.Contains(GetEnrolmentID(certificate)) {
		return fmt.Errorf("%s: %w", certificate.Subject.CommonName, ErrRevoked)
	}
	return nil
}

// GetRevocationNumber returns the number of the revocation list in use, or 0.
func (c *Credentials) GetRevocationNumber() int64 { return c.revocations.Load().number }

// EncodeRevocationsBeyond returns the PEM lists in use, or nil if the authority's
// list with the given number covers them.
func (c *Credentials) EncodeRevocationsBeyond(number int64) []byte {
	if list := c.revocations.Load(); list.number > number || len(list.sources) > 1 {
		return list.encode()
	}
	return nil
}

// ApplyRevocations verifies, applies and stores a PEM revocation list. It
// ignores a list that is not newer than the one in use. Reload repeats a failed write.
func (c *Credentials) ApplyRevocations(data []byte) error {
	err := c.AdoptRevocations(data)
	c.updateMutex.Lock()
	defer c.updateMutex.Unlock()
	return errors.Join(err, c.saveRevocations())
}

// AdoptRevocations is ApplyRevocations without the write, which it leaves to the next Reload.
func (c *Credentials) AdoptRevocations(data []byte) error {
	isNewer, err := c.mergeRevocations(data)
	if isNewer {
		c.hasUnsavedRevocations.Store(true)
	}
	return err
}

// saveRevocations writes the list in use unless the file holds it. The caller holds updateMutex.
func (c *Credentials) saveRevocations() error {
	if !c.hasUnsavedRevocations.Swap(false) {
		return nil
	}
	data := c.revocations.Load().encode()
	err := durable.WriteFile(filepath.Join(c.directory, RevocationsFileName), data, 0o644)
	if err != nil {
		c.hasUnsavedRevocations.Store(true)
		return errors.Join(err, c.overwriteReserve(data))
	}
	return nil
}

func (c *Credentials) reloadRevocations() error {
	path := filepath.Join(c.directory, RevocationsFileName)
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err == nil {
		_, err = c.mergeRevocations(data)
	}
	if err != nil {
		return fmt.Errorf("load %s: %w", path, err)
	}
	return nil
}

func (c *Credentials) mergeRevocations(data []byte) (isNewer bool, err error) {
	for {
		previous := c.revocations.Load()
		list, err := previous.mergePEM(data, c.root)
		if err != nil {
			return false, err
		}
		if c.revocations.CompareAndSwap(previous, list) {
			return list != previous, nil
		}
	}
}

// mergePEM returns the union of r and the newer PEM lists in data, which are ordered by number.
func (r *revocationList) mergePEM(data []byte, root *x509.Certificate) (*revocationList, error) {
	block, rest := pem.Decode(data)
	if block == nil {
		return nil, errors.New("the revocation list is not in PEM form")
	}
	list := r
	for ; block != nil; block, rest = pem.Decode(rest) {
		parsed, err := x509.ParseRevocationList(block.Bytes)
		if err == nil {
			err = parsed.CheckSignatureFrom(root)
		}
		if err != nil {
			return nil, fmt.Errorf("invalid revocation list: %w", err)
		}
		if parsed.Number != nil && parsed.Number.Int64() > list.number {
			list = list.merge(parsed)
		}
	}
	return list, nil
}
