package coverage

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"tolvera.example/oncopool/internal/coordinator/roster"
	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/method/profile"
	"tolvera.example/oncopool/internal/platform/transport"
	"tolvera.example/oncopool/internal/platform/wire"
	"tolvera.example/oncopool/internal/store/kv"
)

const maxConcurrentLoads = 4

// Holder loads registered catalogs in the background, each by itself, so that no query waits for one.
type Holder struct {
	// CacheDirectory, if set before the first SetSites, holds a copy of each catalog for the next start.
	CacheDirectory string

	store  *pacedStore
	logger *slog.Logger
	// overdueDiskTaskCount counts the running tasks for which runOnDisk has stopped waiting.
	overdueDiskTaskCount atomic.Int32
	loadSlots            chan struct{}

	mutex sync.Mutex
	// loads is nil until the first SetSites.
	loads map[Key]*load
	// estimator is nil after a change of loads.
	estimator *Estimator
}

// load is the read of one registered catalog.
type load struct {
	cancel context.CancelFunc
	// catalog is nil until the read has ended.
	catalog *Catalog
}

// NewHolder returns a holder without catalogs.
func NewHolder(store kv.Client, logger *slog.Logger) *Holder {
	return &Holder{store: newPacedStore(store), logger: logger, loadSlots: make(chan struct{}, maxConcurrentLoads)}
}

// RecordQuery makes the holder read more slowly for the next seconds.
func (h *Holder) RecordQuery() { h.store.hasNewQuery.Store(true) }

// SetSites makes the holder keep the catalogs of exactly these sites. Until
// ctx is done, it calls onLoad from another goroutine after each one that it has read.
func (h *Holder) SetSites(ctx context.Context, sites []*roster.Site, onLoad func()) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	previous := h.loads
	h.loads, h.estimator = make(map[Key]*load, len(sites)), nil
	for _, site := range sites {
		for _, description := range site.ListCatalogs() {
			key := Key{site.Name, description.CatalogDigest}
			h.loads[key] = previous[key]
			if h.loads[key] == nil {
				h.loads[key] = h.startLoad(ctx, &roster.Site{Name: site.Name, Registration: wire.Registration{CatalogDescription: description}}, onLoad)
			}
			delete(previous, key)
		}
	}
	for _, superseded := range previous {
		superseded.cancel()
	}
}

func (h *Holder) startLoad(ctx context.Context, site *roster.Site, onLoad func()) *load {
	ctx, cancel := context.WithCancel(ctx)
	started := &load{cancel: cancel}
	go func() {
		defer cancel()
		if catalog := h.loadCatalog(ctx, site); catalog != nil {
			h.mutex.Lock()
			started.catalog, h.estimator = catalog, nil
			h.mutex.Unlock()
			onLoad()
			_ = h.runOnDisk(func() error {
				h.pruneCache()
				return nil
			})
		}
	}()
	return started
}

// loadCatalog retries until the store answers, and returns nil if ctx is done first.
func (h *Holder) loadCatalog(ctx context.Context, site *roster.Site) *Catalog {
	h.loadSlots <- struct{}{}
	defer func() { <-h.loadSlots }()
	if bounds := h.readCache(site); bounds != nil {
		return NewCatalog(bounds)
	}
	for backoff := (transport.Backoff{MaxDelay: time.Second}); ctx.Err() == nil; backoff.Wait(ctx.Done()) {
		data, err := roster.ReadEncodedCatalog(ctx, h.store, site)
		if err != nil {
			continue
		}
		bounds, err := roster.DecodeCatalog(site, data)
		if err != nil {
			h.logger.Error("a catalog is unreadable; its site counts with all its patients while it is missing", "site", site.Name, "error", err)
		} else if err := h.runOnDisk(func() error { return h.writeCache(site, data) }); err != nil {
			h.logger.Warn("a catalog was not cached; the next start reads it from the store", "site", site.Name, "error", err)
		}
		return NewCatalog(bounds)
	}
	return nil
}

// ListCatalogs returns the held catalogs. One that is still being read is nil.
func (h *Holder) ListCatalogs() map[Key]*Catalog {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.listCatalogs()
}

func (h *Holder) listCatalogs() map[Key]*Catalog {
	catalogs := make(map[Key]*Catalog, len(h.loads))
	for key, held := range h.loads {
		catalogs[key] = held.catalog
	}
	return catalogs
}

// IsComplete reports whether the holder has its sites, and has read all their catalogs.
func (h *Holder) IsComplete() bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for _, held := range h.loads {
		if held.catalog == nil {
			return false
		}
	}
	return h.loads != nil
}

// FindGene reports whether a held catalog has an alteration of gene, and whether every catalog has been read.
func (h *Holder) FindGene(gene string) (isFound, isComplete bool) {
	probe := evidence.NewCatalogProbe(profile.Profile{Biomarkers: []profile.Biomarker{{Gene: gene}}})
	isComplete = h.IsComplete()
	for _, catalog := range h.ListCatalogs() {
		isFound = isFound || catalog != nil && catalog.bounds != nil && catalog.bounds.Coarse.LookUp(probe) > 0
	}
	return isFound, isComplete
}
