package versions

import (
	"context"
	"errors"

	"tolvera.example/oncopool/internal/platform/definitions"
	"tolvera.example/oncopool/internal/site/control"
)

// ErrNotReproducible means that no single rebuild of the version on disk gives the published one.
var ErrNotReproducible = errors.New("the published evidence version is no rebuild of the one on disk")

// ReproducePublished commits and returns current.Published, if that was a rebuild of loaded under a definition of set.
// A site rebuilds by itself after an upgrade or a definition change, which would otherwise invalidate its latest backup.
// An equal name proves equal releases, so the guard's history is complete.
func (v *Store) ReproducePublished(ctx context.Context, loaded *Loaded, current *control.Settings, set *definitions.Set) (*Loaded, error) {
	for _, definition := range []*definitions.Loaded{set.Active, set.Other} {
		if definition == nil || loaded.Number()+1 != current.Published.Number {
			continue
		}
		rebuilt, err := v.WithDefinition(definition).rebuildVersion(ctx, loaded, current)
		if !errors.Is(err, ErrNotReproducible) && (err != nil || rebuilt.Head.IsDescendantOf(current.Published)) {
			return rebuilt, err
		}
	}
	return nil, ErrNotReproducible
}
