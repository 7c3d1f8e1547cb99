package disclosure

import (
	"encoding/binary"

	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/method/profile"
	"tolvera.example/oncopool/internal/method/vocabulary"
	"tolvera.example/oncopool/internal/site/cohort"
)

// BuildBounds returns the catalog that the site registers for the version, which was built under
// vocabulary. Equal arguments give an equal result. It has no table without catalogKey, or with changed terms, since the guard
// would decide otherwise after an import.
func (v *Version) BuildBounds(networkVocabulary *vocabulary.Vocabulary, catalogKey []byte, maxKeyCount int) *evidence.Bounds {
	patientCounts, total := v.CountCatalogPatients()
	bounds := &evidence.Bounds{
		Coarse: evidence.BuildCatalog(patientCounts), Total: evidence.RoundUpToBound(total),
		DefinitionDigest: v.DefinitionDigest(), Vocabulary: networkVocabulary.EncodeSummary(),
	}
	if v.stored.Table.HasDeferredPartners {
		bounds.Vocabulary = vocabulary.Summary(bounds.Vocabulary).MarkDeferredPartners()
	}
	if catalogKey != nil && v.stored.ChangedTerms == nil {
		builder := evidence.TableBuilder{CatalogKey: catalogKey, PriorityGenes: profile.ListPriorityGenes(), MaxKeyCount: maxKeyCount}
		seed := binary.BigEndian.Uint64(deriveKey(v.key, "bound table seed")) + v.Number()<<32
		v.visitScope(cohort.ScopeClasses, true, builder.NewVisitor)
		builder.Finish(bounds, seed)
		if v.HasNamedDimensions() && builder.StartNamedTable(bounds) {
			v.visitScope(cohort.ScopeNamed, true, builder.NewVisitor)
			builder.Finish(bounds, ^seed)
		}
	}
	return bounds
}
