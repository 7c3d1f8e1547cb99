// Package durable writes files and directories that must survive a power loss,
// and reads those that hold versioned JSON.
package durable

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"github.com/google/renameio/v2"
)

// ErrUnsynced means that WriteFile or WriteStream has replaced the file, and that a power loss can undo that.
var ErrUnsynced = errors.New("replaced but not synced")

// WriteFile replaces path atomically, and returns after the content and the
// directory entry are on disk. An existing file keeps its mode.
func WriteFile(path string, data []byte, mode os.FileMode) error {
	// By default renameio stages the content in os.TempDir, where a crash would leave keys behind.
	if err := renameio.WriteFile(path, data, mode, renameio.WithTempDir(filepath.Dir(path))); err != nil {
		return err
	}
	return syncRename(path)
}

// WriteStream is WriteFile for the content that write produces. Only the owner
// can read the file. If write fails, path stays as it was.
func WriteStream(path string, write func(io.Writer) error) error {
	file, err := renameio.NewPendingFile(path, renameio.WithStaticPermissions(0o600), renameio.WithTempDir(filepath.Dir(path)))
	if err != nil {
		return err
	}
	defer file.Cleanup() //nolint:errcheck // It only removes the temporary file after a failure.
	if err := write(file); err != nil {
		return err
	}
	if err := file.CloseAtomicallyReplace(); err != nil {
		return err
	}
	return syncRename(path)
}

func syncRename(path string) error {
	if err := SyncPath(filepath.Dir(path)); err != nil {
		return fmt.Errorf("%s is %w: %w", path, ErrUnsynced, err)
	}
	return nil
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
	return syncWritableDirectory(parent) // An existing path is synced too, because its creator may have crashed first.
}

// syncWritableDirectory is SyncPath, except that it accepts a directory that the user cannot read, or that is read-only and so cannot be synced.
func syncWritableDirectory(path string) error {
	if err := SyncPath(path); err != nil && !errors.Is(err, fs.ErrPermission) && !errors.Is(err, syscall.EINVAL) && !errors.Is(err, syscall.EROFS) {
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
