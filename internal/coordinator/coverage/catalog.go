// Package coverage holds sites' catalogs in memory, and bounds the patients of a site that has sent no packet.
package coverage

import (
	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/method/profile"
)

// Lookup is one profile, prepared for lookups in many catalogs.
type Lookup struct {
	profile profile.Profile
	probe   evidence.CatalogProbe
}

// NewLookup returns the Lookup of a canonical profile.
func NewLookup(p profile.Profile) *Lookup { return &Lookup{p, evidence.NewCatalogProbe(p)} }

// Catalog is a site's registered catalog, read under the coordinator's definition. It is immutable.
type Catalog struct {
	// Digest is the registration's CatalogDigest.
	Digest string
	// bounds is nil if the stored catalog is unreadable.
	bounds *evidence.Bounds
	// otherVocabulary is the coordinator's vocabulary if the catalog was built under another definition, and otherwise nil.
	otherVocabulary *profile.Vocabulary
}

// NewCatalog returns the view of bounds, which may be nil, under the definition with definitionDigest and vocabulary.
func NewCatalog(digest string, bounds *evidence.Bounds, definitionDigest string, vocabulary *profile.Vocabulary) *Catalog {
	if bounds != nil && bounds.DefinitionDigest == definitionDigest {
		vocabulary = nil
	}
	return &Catalog{Digest: digest, bounds: bounds, otherVocabulary: vocabulary}
}

// GetBound returns at most how many patients the site's packet has, or evidence.UnknownBound.
// isTight is false if complete tokens could give a lower bound.
func (c *Catalog) GetBound(lookup *Lookup, tokens *evidence.TokenPair) (bound int32, isTight bool) {
	switch {
	case c.bounds == nil:
		return evidence.UnknownBound, true
	case c.otherVocabulary == nil:
		return c.bounds.GetBound(&lookup.profile, lookup.probe, tokens)
	}
	// Another definition shifts the guard's decisions for every profile, so only the coarse
	// catalog holds, and only for the criteria whose meaning is unchanged.
	reduced := c.otherVocabulary.ReduceProfile(lookup.profile, c.bounds.Vocabulary)
	if reduced.CancerType == "" && len(reduced.Biomarkers) == 0 {
		return c.bounds.Total, true
	}
	return c.bounds.Coarse.Bound(reduced), true
}
