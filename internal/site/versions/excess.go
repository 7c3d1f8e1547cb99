package versions

import (
	"context"
	"errors"
	"slices"

	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/method/profile"
	"tolvera.example/oncopool/internal/platform/wire"
	"tolvera.example/oncopool/internal/site/disclosure"
)

type excessInput struct {
	File, PairedFile fileReference
	Registered       *wire.Registration
	CatalogKey       []byte
}

var excessTask = NewTask("compare the evidence with the registered catalog", func(_ context.Context, v *Store, input excessInput) (int32, error) {
	version, versionErr := v.openReference(input.File)
	paired, pairedErr := v.openReference(input.PairedFile)
	if err := errors.Join(versionErr, pairedErr); err != nil {
		return 0, err
	}
	return v.ComputeBoundExcess(&Loaded{Version: version, Paired: paired}, input.Registered, input.CatalogKey), nil
})

// RunBoundExcessTask is ComputeBoundExcess as a Task, for versions that v has opened.
func (v *Store) RunBoundExcessTask(ctx context.Context, loaded *Loaded, registered *wire.Registration, catalogKey []byte) (int32, error) {
	return excessTask.Run(ctx, v, excessInput{newFileReference(loaded.Version), newFileReference(loaded.Paired), registered, catalogKey})
}

// ComputeBoundExcess returns the wire.Registration.BoundExcess of loaded over the catalogs of registered, rounded
// up as the coarse catalog's counts are. It is the whole patient count where the two cannot be compared. catalogKey may be nil.
func (v *Store) ComputeBoundExcess(loaded *Loaded, registered *wire.Registration, catalogKey []byte) int32 {
	head, err := v.ReadHead()
	// A new import after a loss of the head can have taken the number of the registered version.
	isFileInDoubt := slices.ContainsFunc(head.Imports, func(r ImportRecord) bool { return r.FollowsLoss && r.EvidenceVersion > registered.EvidenceVersion })
	if err != nil || isFileInDoubt || head.GetLastImport().Number > registered.EvidenceVersion && hasTableOfOtherDefinition(registered, loaded) {
		return evidence.RoundUpToBound(max(loaded.PatientCount(), evidence.MinPatientCount))
	}
	excess := 0
	for _, version := range [...]*disclosure.Version{loaded.Version, loaded.Paired} {
		if version != nil {
			bounds := v.rebuildBounds(registered, version.DefinitionDigest(), catalogKey)
			excess = max(excess, findMaxExcess(version, bounds, catalogKey), findMaxCoarseExcess(version, bounds))
		}
	}
	if excess == 0 {
		return 0
	}
	return evidence.RoundUpToBound(max(excess, evidence.MinPatientCount))
}

// hasTableOfOtherDefinition reports whether registered has a keyed table for a definition under which the packets of loaded are unknown.
// Coordinators use that table if the network switches or reverts to its definition while the site is stopped.
func hasTableOfOtherDefinition(registered *wire.Registration, loaded *Loaded) bool {
	return slices.ContainsFunc(registered.ListCatalogs(), func(catalog wire.CatalogDescription) bool {
		hasDefinition := func(version *disclosure.Version) bool {
			return version != nil && wire.NewDefinitionID(version.DefinitionDigest()) == catalog.Definition
		}
		return catalog.CatalogKeyID != 0 && !hasDefinition(loaded.Version) && !hasDefinition(loaded.Paired)
	})
}

// rebuildBounds returns bounds that are no higher than those which coordinators take from registered
// for a query under the definition with digest. They are all 0 if the registered version is not on disk.
func (v *Store) rebuildBounds(registered *wire.Registration, digest string, catalogKey []byte) *evidence.Bounds {
	definitionID, number := wire.NewDefinitionID(digest), registered.EvidenceVersion
	if registered.PairedCatalog.Definition == definitionID {
		number-- // see Head.PairedNumber
	} else if registered.Definition != definitionID {
		catalogKey = nil // only the coarse catalog holds under another definition
	}
	version, err := v.OpenWithAnyDefinition(number)
	if err != nil {
		return &evidence.Bounds{}
	}
	return version.BuildBounds(v.definition.Vocabulary, catalogKey, evidence.MaxTableKeyCount)
}

// findMaxCoarseExcess returns the most by which a count of the coarse catalog of version exceeds its bound. That
// covers the packets under another therapy list or level, which the version does not have.
func findMaxCoarseExcess(version *disclosure.Version, bounds *evidence.Bounds) int {
	patientCounts, total := version.CountCatalogPatients()
	excess := total - int(bounds.Total)
	for key, patientCount := range patientCounts {
		excess = max(excess, patientCount-int(bounds.Coarse.LookUp(key.NewProbe())))
	}
	return excess
}

// findMaxExcess returns the most by which a packet of version exceeds its bound.
func findMaxExcess(version *disclosure.Version, bounds *evidence.Bounds, catalogKey []byte) int {
	excesses := []*int{new(int)}
	version.VisitBounds(func() func(profile.Profile, int) {
		excess, tokenizer := new(int), evidence.NewTokenizer(catalogKey)
		excesses = append(excesses, excess)
		var key []byte
		return func(p profile.Profile, patientCount int) {
			if patientCount <= *excess {
				return
			}
			key = p.AppendKey(key[:0])
			token := tokenizer.ComputeToken(key)
			bound, _ := bounds.GetBound(&p, evidence.NewCatalogProbe(p), &evidence.TokenPair{Tokens: [...]evidence.Token{token, token}, Count: 2})
			*excess = max(*excess, patientCount-int(bound))
		}
	})
	return *slices.MaxFunc(excesses, func(a, b *int) int { return *a - *b })
}
