package pki

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"

	"tolvera.example/oncopool/internal/platform/durable"
)

// A full disk cannot take a new revocations file. The list then overwrites a reserve file, whose blocks are allocated already.
const (
	reserveFileName = "revocations-reserve.pem"
	// reserveMarginBytes is the room for later revocations, about 1,000 of them.
	reserveMarginBytes = 64 << 10
)

// ReserveRevocationSpace creates or enlarges the reserve file, so that a revocation survives a restart on a full disk.
func (c *Credentials) ReserveRevocationSpace() error {
	c.updateMutex.Lock()
	defer c.updateMutex.Unlock()
	path, data := filepath.Join(c.directory, reserveFileName), c.revocations.Load().encode()
	if info, err := os.Stat(path); err == nil && info.Size() >= int64(len(data)+reserveMarginBytes/2) {
		return nil
	}
	return durable.WriteFile(path, append(data, bytes.Repeat([]byte{'\n'}, reserveMarginBytes)...), 0o644)
}

// overwriteReserve stores data without allocating a block, unless the file system copies on write. The caller holds updateMutex.
func (c *Credentials) overwriteReserve(data []byte) error {
	file, err := os.OpenFile(filepath.Join(c.directory, reserveFileName), os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	return errors.Join(err, file.Sync(), file.Close())
}

// adoptReserve takes the lists in the reserve file. It skips one that is absent, empty, torn or from a replaced root.
func (c *Credentials) adoptReserve() {
	data, _ := os.ReadFile(filepath.Join(c.directory, reserveFileName))
	_ = c.AdoptRevocations(data)
}
