package coverage

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"tolvera.example/oncopool/internal/coordinator/roster"
	"tolvera.example/oncopool/internal/coordinator/roster/rostertest"
	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/platform/transport"
	"tolvera.example/oncopool/internal/platform/wire"
	"tolvera.example/oncopool/internal/store/kv"
	"tolvera.example/oncopool/internal/store/kv/kvmemory"
	"tolvera.example/oncopool/internal/testbed/require"
)

const (
	siteCount   = maxConcurrentLoads
	readLatency = 100 * time.Millisecond
)

type slowStore struct{ kv.Client }

func (s slowStore) PeekRegister(ctx context.Context, key string) (kv.Register, error) {
	time.Sleep(readLatency)
	return s.Client.PeekRegister(ctx, key)
}

// registerSites gives each site a distinct catalog of one part.
func registerSites(t *testing.T, store kv.Client, evidenceVersion uint64) []*roster.Site {
	for index := range int32(siteCount) {
		bounds := &evidence.Bounds{Coarse: evidence.BuildCatalog(nil), Total: 100*int32(evidenceVersion) + index}
		rostertest.Register(t, store, transport.Identity{Name: fmt.Sprint("s", index)}, wire.RegisterRequest{EvidenceVersion: evidenceVersion}, bounds)
	}
	return roster.NewEmpty().ApplyDirectory(require.Value(store.SyncDirectory(t.Context())), slog.Default()).Sites
}

// loadCatalogs returns the simulated time that holder takes for the catalogs of sites.
func loadCatalogs(t *testing.T, holder *Holder, sites []*roster.Site) time.Duration {
	var loads sync.WaitGroup
	loads.Add(len(sites))
	startedAt := time.Now()
	holder.SetSites(t.Context(), sites, loads.Done)
	loads.Wait()
	synctest.Wait()
	for _, site := range sites {
		if total := holder.ListCatalogs()[Key{site.Name, site.CatalogDigest}].bounds.Total; total != site.PatientBound {
			t.Errorf("site %s: got the total %d, expected %d", site.Name, total, site.PatientBound)
		}
	}
	return time.Since(startedAt)
}

func TestRestartReadsOnlyChangedAndDamagedCatalogs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, directory := kvmemory.New(), t.TempDir()
		restartHolder := func(sites []*roster.Site) time.Duration {
			holder := NewHolder(slowStore{store}, slog.Default())
			holder.CacheDirectory = directory
			return loadCatalogs(t, holder, sites)
		}
		sites := registerSites(t, store, 1)
		restartHolder(sites)
		if duration := restartHolder(sites); duration != 0 {
			t.Errorf("cached catalogs took %v, expected no read", duration)
		}
		require.NoError(t, os.Truncate(filepath.Join(directory, sites[0].CatalogDigest), 3))
		if duration := restartHolder(sites); duration != readLatency {
			t.Errorf("one damaged file took %v, expected one read", duration)
		}
		restartHolder(registerSites(t, store, 2))
		if fileCount := len(require.Value(os.ReadDir(directory))); fileCount != siteCount {
			t.Errorf("the cache has %d files, expected %d", fileCount, siteCount)
		}
	})
}

func TestReadsArePacedOnlyDuringQueries(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := kvmemory.New()
		holder := NewHolder(slowStore{store}, slog.Default())
		time.Sleep(idleTimeout)
		if duration := loadCatalogs(t, holder, registerSites(t, store, 1)); duration != readLatency {
			t.Errorf("an idle holder took %v, expected %v", duration, readLatency)
		}
		holder.RecordQuery()
		expected := (siteCount + (siteCount-1)*pauseFactor) * readLatency
		if duration := loadCatalogs(t, holder, registerSites(t, store, 2)); duration != expected {
			t.Errorf("a busy holder took %v, expected %v", duration, expected)
		}
	})
}
