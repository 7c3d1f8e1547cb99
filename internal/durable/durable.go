// Package durable writes files and directories that must survive a power loss.
package durable

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"github.com/google/renameio/v2"
)

// WriteFile replaces path atomically, and returns after the content and the
// directory entry are on disk. An existing file keeps its mode.
func WriteFile(path string, data []byte, mode os.FileMode) error {
	// By default renameio stages the content in os.TempDir, where a crash would leave keys behind.
	if err := renameio.WriteFile(path, data, mode, renameio.WithTempDir(filepath.Dir(path))); err != nil {
		return err
	}
	return SyncPath(filepath.Dir(path))
}

// MkdirAll creates path and its missing parents for the owner only, and syncs their entries.
func MkdirAll(path string) error {
	parent := filepath.Dir(filepath.Clean(path))
	if _, err := os.Stat(parent); errors.Is(err, fs.ErrNotExist) {
		if err := MkdirAll(parent); err != nil {
			return err
		}
	}
	if err := os.MkdirAll(path, 0o700); err != nil {
		return err
	}
	// An existing path is synced too, because its creator may have crashed first. The
	// user need not be able to read the parent, and a read-only one cannot be synced.
	if err := SyncPath(parent); err != nil && !errors.Is(err, fs.ErrPermission) && !errors.Is(err, syscall.EINVAL) && !errors.Is(err, syscall.EROFS) {
		return err
	}
	return nil
}

// SyncPath calls fsync on a file or directory.
func SyncPath(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}
