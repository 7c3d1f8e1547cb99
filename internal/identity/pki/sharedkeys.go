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
	// BackupKeyFileName holds the key of store backups in a store node's credentials directory. No other role receives it.
	BackupKeyFileName = "backup-key"
	// SharedKeySize is the length of each key in bytes.
	SharedKeySize = 32
)

// DeriveCatalogKey returns the network's catalog key.
func (a *Authority) DeriveCatalogKey() ([]byte, error) { return a.deriveKey("oncopool catalog key 1") }

// DeriveBackupKey returns the key of the network's store backups.
func (a *Authority) DeriveBackupKey() ([]byte, error) {
	return a.deriveKey("oncopool store backup key 1")
}

// deriveKey returns the key for purpose. It is a function of the root key, so every
// backup of the authority yields the same one, and a new root yields another.
func (a *Authority) deriveKey(purpose string) ([]byte, error) {
	rootKey, isECDSA := a.key.(*ecdsa.PrivateKey)
	if !isECDSA {
		return nil, fmt.Errorf("the root key has type %T; expected ECDSA", a.key)
	}
	scalar, err := rootKey.Bytes()
	if err != nil {
		return nil, err
	}
	return hkdf.Key(sha256.New, scalar, nil, purpose, SharedKeySize)
}

// ReadCatalogKey returns the catalog key in a site's credentials directory, or nil
// if the site has not received it yet.
func ReadCatalogKey(directory string) ([]byte, error) {
	return ReadSharedKey(filepath.Join(directory, CatalogKeyFileName))
}

// ReadSharedKey returns the key in the file at path, or nil if there is no such file.
func ReadSharedKey(path string) ([]byte, error) {
	key, err := os.ReadFile(path)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil, nil
	case err != nil:
		return nil, err
	case len(key) != SharedKeySize:
		return nil, fmt.Errorf("%s has %d bytes; expected %d", path, len(key), SharedKeySize)
	}
	return key, nil
}

// WriteCatalogKey stores key in a site's credentials directory, unless it is there already.
func WriteCatalogKey(directory string, key []byte) error {
	return WriteSharedKey(filepath.Join(directory, CatalogKeyFileName), key)
}

// WriteSharedKey stores key in the file at path, unless it is there already.
func WriteSharedKey(path string, key []byte) error {
	if existing, err := ReadSharedKey(path); err == nil && bytes.Equal(existing, key) {
		return nil
	}
	return durable.WriteFile(path, key, 0o600)
}

// WriteBackupKey stores key in a store node's credentials directory. It keeps the key of
// an earlier root under a name that starts with BackupKeyFileName, because older backups need it.
func WriteBackupKey(directory string, key []byte) error {
	path := filepath.Join(directory, BackupKeyFileName)
	if previous, _ := ReadSharedKey(path); previous != nil && !bytes.Equal(previous, key) {
		if err := WriteSharedKey(fmt.Sprintf("%s-%.4x", path, sha256.Sum256(previous)), previous); err != nil {
			return err
		}
	}
	return WriteSharedKey(path, key)
}
