package coverage

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"tolvera.example/oncopool/internal/coordinator/roster"
	"tolvera.example/oncopool/internal/method/evidence"
)

// A cache file is named by its catalog's digest. Every read verifies that, so a write need not be atomic or durable.

// diskTimeout bounds the delay of a catalog by a blocked disk.
const diskTimeout = 2 * time.Second

var errDiskBlocked = errors.New("the disk does not respond")

// runOnDisk returns the result of task, or errDiskBlocked after diskTimeout. It starts no task while an earlier one is overdue.
func (h *Holder) runOnDisk(task func() error) error {
	if h.overdueDiskTaskCount.Load() > 0 {
		return errDiskBlocked
	}
	result := make(chan error, 1)
	go func() { result <- task() }()
	select {
	case err := <-result:
		return err
	case <-time.After(diskTimeout):
		h.overdueDiskTaskCount.Add(1)
		go func() {
			<-result //nolint:errcheck // The cache is optional.
			h.overdueDiskTaskCount.Add(-1)
		}()
		return errDiskBlocked
	}
}

// readCache returns nil unless the cache has the catalog that site has registered.
func (h *Holder) readCache(site *roster.Site) *evidence.Bounds {
	// A site states its own digest. DirFS refuses a name outside the directory, and an empty directory name.
	data, err := fs.ReadFile(os.DirFS(h.CacheDirectory), site.CatalogDigest)
	if err != nil {
		return nil
	}
	bounds, _ := roster.DecodeCatalog(site, data) // nil after an error
	return bounds
}

// writeCache requires that data has the registered digest.
func (h *Holder) writeCache(site *roster.Site, data []byte) error {
	if h.CacheDirectory == "" {
		return nil
	}
	if err := os.MkdirAll(h.CacheDirectory, 0o700); err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(h.CacheDirectory, site.CatalogDigest), data, 0o600)
}

// pruneCache removes the files of the catalogs that are no longer held. The next call retries after an error.
func (h *Holder) pruneCache() {
	entries, _ := os.ReadDir(h.CacheDirectory)
	isHeld := map[string]bool{}
	for key := range h.ListCatalogs() {
		isHeld[key.CatalogDigest] = true
	}
	for _, entry := range entries {
		if !isHeld[entry.Name()] {
			_ = os.Remove(filepath.Join(h.CacheDirectory, entry.Name()))
		}
	}
}
