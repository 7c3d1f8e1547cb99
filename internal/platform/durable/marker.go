package durable

import (
	"errors"
	"os"
	"path/filepath"
)

// CreateMarker creates the empty file path, and syncs it and its directory. It uses no
// rename, so the file outlives the process even if a sync never returns.
func CreateMarker(path string) error {
	file, err := os.OpenFile(path, os.O_CREATE|os.O_WRONLY, 0o600)
	if err != nil {
		return err
	}
	// Without a journal, a sync of the directory does not write the file's inode.
	return errors.Join(file.Sync(), file.Close(), SyncPath(filepath.Dir(path)))
}

// RemoveMarker returns nil once path is durably absent. That holds in a read-only directory that lacks it.
func RemoveMarker(path string) error {
	exists, err := FileExists(path)
	if err != nil {
		return err
	} else if !exists { // An earlier removal may not be synced.
		return syncWritableDirectory(filepath.Dir(path))
	}
	if err := os.Remove(path); err != nil {
		return err
	}
	return SyncPath(filepath.Dir(path))
}
