package main

import (
	"context"
	"encoding/binary"
	"slices"
	"time"

	"tolvera.example/oncopool/internal/coordinator/coverage"
	"tolvera.example/oncopool/internal/coordinator/roster"
	"tolvera.example/oncopool/internal/method/profile"
	"tolvera.example/oncopool/internal/platform/definitions"
	"tolvera.example/oncopool/internal/platform/wire"
)

const catalogPollInterval = 500 * time.Millisecond

// regionCatalogs holds the catalogs of a relay's own sites. It is immutable.
type regionCatalogs struct {
	definitions *definitions.Set
	bySiteName  map[string]*coverage.Catalog
}

// loadCatalogs keeps r.catalogs current until ctx is done.
func (r *relay) loadCatalogs(ctx context.Context, mirror *roster.Mirror, holder *coverage.Holder) {
	for ; ctx.Err() == nil; time.Sleep(catalogPollInterval) {
		sites := slices.DeleteFunc(slices.Clone(mirror.GetRoster().Sites), func(site *roster.Site) bool { return site.Region != r.topology.self.Region })
		holder.SetSites(ctx, sites, func() {})
		loaded, held := &regionCatalogs{mirror.GetDefinitions(), map[string]*coverage.Catalog{}}, holder.ListCatalogs()
		for _, site := range sites {
			loaded.bySiteName[site.Name] = held[coverage.Key{SiteName: site.Name, CatalogDigest: site.CatalogDigest}]
		}
		r.catalogs.Store(loaded)
	}
}

// appendBounds returns the items of a closed scatter, and the bound of each site that was not heard. c may be nil.
func (c *regionCatalogs) appendBounds(s *scatter, ask *wire.Request) []byte {
	if c == nil || !slices.ContainsFunc(s.targets, func(asked target) bool { return !asked.isHeard }) {
		return s.items
	}
	requested, err := profile.ParseKey(string(ask.Parts[0].ProfileKey))
	definition := c.definitions.Find(ask.Definition)
	if err != nil || definition == nil {
		return s.items
	}
	items, lookup := s.items, coverage.NewLookup(requested, definition)
	for position, asked := range s.targets {
		if catalog := c.bySiteName[asked.name]; !asked.isHeard && catalog != nil {
			bound, _ := catalog.GetBound(lookup, &s.tokens)
			items = wire.AppendItem(items, position, wire.ItemBound, binary.AppendUvarint(nil, uint64(bound)))
		}
	}
	return items
}
