package versions

import (
	"context"
	"path/filepath"

	"tolvera.example/oncopool/internal/method/definition"
	"tolvera.example/oncopool/internal/platform/config"
	"tolvera.example/oncopool/internal/platform/definitions"
	"tolvera.example/oncopool/internal/platform/wire"
	"tolvera.example/oncopool/internal/site/cohort"
	"tolvera.example/oncopool/internal/site/control"
	"tolvera.example/oncopool/internal/site/datadir"
)

// savedDefinitions is the copy in data_dir from which an import learns the network's definition.
type savedDefinitions struct {
	State   wire.DefinitionState
	Encoded map[string][]byte
}

// WriteDefinitions copies set to data_dir.
func WriteDefinitions(cfg *config.Site, set *definitions.Set) error {
	saved := savedDefinitions{set.State, map[string][]byte{set.Active.Key.FormatHex(): set.Active.Encoded}}
	if set.Other != nil {
		saved.Encoded[set.Other.Key.FormatHex()] = set.Other.Encoded
	}
	return datadir.WriteStateFile(filepath.Join(cfg.DataDir, datadir.DefinitionsFileName), saved)
}

// readDefinitions returns the copy in data_dir, or the set of configured if there is none.
func readDefinitions(cfg *config.Site, configured *definition.Definition) (*definitions.Set, error) {
	saved, err := datadir.ReadStateFile[savedDefinitions](filepath.Join(cfg.DataDir, datadir.DefinitionsFileName))
	if err != nil {
		return nil, err
	}
	return definitions.NewSet(configured).Resolve(saved.State, func(key wire.DefinitionKey) ([]byte, error) { return saved.Encoded[key.FormatHex()], nil })
}

// WithDefinition returns a store that builds versions and catalogs under definition.
func (v *Store) WithDefinition(definition *definitions.Loaded) *Store {
	return &Store{v.cfg, definition.Definition, definition.Key, definition.Encoded, func() string { return definition.HexDigest }, v.Secret, v.workers}
}

// Prepare returns loaded, or a successor, that serves required under the current settings, and no
// definition outside set. After an error it returns the newest version that it has loaded.
func (v *Store) Prepare(ctx context.Context, loaded *Loaded, current *control.Settings, set *definitions.Set, required *definitions.Loaded) (*Loaded, error) {
	builder := v.WithDefinition(required)
	loaded, err := v.updatePair(loaded, current, set)
	// Two definitions that differ only in names have one id, so one version serves both, with the names of the active one.
	hasOtherNames := required == set.Active && loaded.HasOtherNames(required.Definition)
	if err != nil || loaded.Paired != nil || builder.canServe(loaded, current.ComputeRules(v.cfg)) && !hasOtherNames {
		return loaded, err
	}
	rebuilt, err := builder.rebuildVersion(ctx, loaded, current, findCoveringDigest(loaded, set, required))
	if err != nil {
		return loaded, err
	}
	return v.updatePair(rebuilt, current, set)
}

// findCoveringDigest returns the rebuildInput.CoveringDigest of a rebuild of loaded under next. It is empty if set lacks the definition of loaded.
func findCoveringDigest(loaded *Loaded, set *definitions.Set, next *definitions.Loaded) string {
	for _, earlier := range [...]*definitions.Loaded{set.Active, set.Other} {
		if earlier != nil && earlier.HexDigest == loaded.DefinitionDigest() && !cohort.HasAddedTerms(earlier.Definition, next.Definition) {
			return earlier.HexDigest
		}
	}
	return ""
}

// NeedsSections reports whether a rebuild would let the version send the sections of a packet.
func (l *Loaded) NeedsSections() bool { return !l.HasSections() }

// AddSections returns a successor of loaded with sections, which sends the same totals under the active definition.
func (v *Store) AddSections(ctx context.Context, loaded *Loaded, current *control.Settings, active *definitions.Loaded) (*Loaded, error) {
	rebuilt, err := v.WithDefinition(active).rebuildVersion(ctx, loaded, current, "")
	if err != nil {
		return nil, err
	}
	return &Loaded{Version: rebuilt.Version, Head: rebuilt.Head}, nil
}

// updatePair returns loaded with Paired set exactly if the two versions serve the two definitions of set. After an error it returns loaded.
func (v *Store) updatePair(loaded *Loaded, current *control.Settings, set *definitions.Set) (_ *Loaded, err error) {
	paired := loaded.Paired
	if set.Other == nil || loaded.Head.PairedNumber == 0 || loaded.Head.Rules != current.ComputeRules(v.cfg) {
		paired = nil
	} else if paired == nil {
		if paired, err = v.openUnlessLost(loaded.Head.PairedNumber); err != nil { // a rebuild replaces a lost one
			return loaded, err
		}
	}
	canServe := func(newest, earlier *definitions.Loaded) bool {
		return newest.ID != earlier.ID && loaded.CanServe(newest.HexDigest) && paired.CanServe(earlier.HexDigest)
	}
	if paired != nil && !canServe(set.Active, set.Other) && !canServe(set.Other, set.Active) {
		paired = nil
	}
	if paired == loaded.Paired {
		return loaded, nil
	}
	return &Loaded{loaded.Version, loaded.Head, paired}, nil
}
