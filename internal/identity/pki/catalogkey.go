package pki

import (
	"bytes"
	"crypto/ecdsa"
	"crypto/hkdf"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"tolvera.example/oncopool/internal/platform/durable"
)

const (
	// CatalogKeyFileName holds the catalog key in a site's credentials directory. Every site of a
	// network has the same key. Coordinators and store nodes never receive it, so they can
	// compare what sites compute under it, and cannot compute it themselves.
	CatalogKeyFileName = "catalog-key"
	catalogKeySize     = 32
)

// DeriveCatalogKey returns the network's catalog key. It is a function of the root key, so every
// backup of the authority yields the same one, and a new root yields another.
func (a *Authority) DeriveCatalogKey() ([]byte, error) {
	rootKey, isECDSA := a.key.(*ecdsa.PrivateKey)
	if !isECDSA {
		return nil, fmt.Errorf("the root key has type %T; expected ECDSA", a.key)
	}
	scalar, err := rootKey.Bytes()
	if err != nil {
		return nil, err
	}
	return hkdf.Key(sha256.New, scalar, nil, "oncopool catalog key 1", catalogKeySize)
}

// ReadCatalogKey returns the catalog key in a site's credentials directory, or nil
// if the site has not received it yet.
func ReadCatalogKey(directory string) ([]byte, error) {
	path := filepath.Join(directory, CatalogKeyFileName)
	key, err := os.ReadFile(path)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil, nil
	case err != nil:
		return nil, err
	case len(key) != catalogKeySize:
		return nil, fmt.Errorf("%s has %d bytes; expected %d", path, len(key), catalogKeySize)
	}
	return key, nil
}

// WriteCatalogKey stores key in a site's credentials directory, unless it is there already.
func WriteCatalogKey(directory string, key []byte) error {
	if existing, err := ReadCatalogKey(directory); err == nil && bytes.Equal(existing, key) {
		return nil
	}
	return durable.WriteFile(filepath.Join(directory, CatalogKeyFileName), key, 0o600)
}
