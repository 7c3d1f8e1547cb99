package site

import (
	"context"
	"errors"
	"time"

	"tolvera.example/oncopool/internal/method/duplicates"
	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/platform/wire"
	"tolvera.example/oncopool/internal/site/control"
	"tolvera.example/oncopool/internal/site/disclosure"
)

// preloadLifetime is the time after which the site frees a preloadedVersion, whose import may have failed.
const preloadLifetime = time.Minute

// preloadedVersion is what the site computes before an import's hold of first releases, instead of during it.
// Nothing of it leaves the process until the head on disk has its name. See journal/import-hold.md.
type preloadedVersion struct {
	name       control.VersionName
	version    *disclosure.Version
	catalogKey []byte
	bounds     *evidence.Bounds
	sketch     duplicates.Sketches
}

// preloadVersion serves control.Command.Preload. It does not take reconcileMutex, so it delays no command of the officer.
func (s *site) preloadVersion(ctx context.Context, name control.VersionName) error {
	s.preloaded.Store(nil)
	if cache := s.current.Load(); cache == nil || cache.isPaused {
		return errors.New("the site would not publish the version at once")
	}
	version, err := s.versions.OpenForServing(name.Number)
	if err != nil {
		return err
	}
	definition := s.definitions.Load().Find(wire.NewDefinitionID(version.DefinitionDigest()))
	if definition == nil {
		return errors.New("the network no longer has the version's definition")
	}
	preloaded := &preloadedVersion{name: name, version: version, catalogKey: s.readCatalogKey()}
	if preloaded.bounds, preloaded.sketch, err = s.getCatalog(ctx, definition, version, preloaded.catalogKey); err != nil {
		return err
	}
	s.preloaded.Store(preloaded)
	time.AfterFunc(preloadLifetime, func() { s.preloaded.CompareAndSwap(preloaded, nil) })
	return nil
}
