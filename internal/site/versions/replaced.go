package versions

import (
	"os"
	"path/filepath"
	"slices"
	"strings"

	"tolvera.example/oncopool/internal/platform/durable"
	"tolvera.example/oncopool/internal/site/control"
	"tolvera.example/oncopool/internal/site/datadir"
)

// SelectRebuildLog returns stored unless it lacks the entry of published, and a head that a restore has replaced has it.
// A restore of the store can lose its copy, while the site's restore keeps the later settings that name published.
func (v *Store) SelectRebuildLog(stored RebuildLog, published control.VersionName) (RebuildLog, error) {
	if slices.ContainsFunc(stored.Rebuilds, func(r Rebuild) bool { return r.Name == published }) {
		return stored, nil
	}
	entries, err := os.ReadDir(v.cfg.DataDir)
	if err != nil {
		return stored, err
	}
	for _, entry := range entries {
		if !entry.IsDir() || !strings.HasPrefix(entry.Name(), datadir.ReplacedDirectoryPrefix) {
			continue
		}
		head, readErr := datadir.ReadStateFile[Head](filepath.Join(v.cfg.DataDir, entry.Name(), datadir.HeadFileName))
		if readErr == nil && head.HasLoggedRebuild(published) {
			return head.mergeRebuildLogs(), nil
		} else if durable.IsSystemError(readErr) { // A damaged head has no log, but an unread one may.
			err = readErr
		}
	}
	return stored, err
}
