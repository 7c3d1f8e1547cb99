// Package vocabulary holds the cancer types and genes that the imports and queries of a network share.
package vocabulary

import (
	"crypto/sha256"
	"fmt"
	"maps"
	"slices"
	"sync"
)

// Vocabulary holds the cancer types and genes of a network. It is immutable and
// safe for concurrent use.
type Vocabulary struct {
	CancerTypes         map[string]cancerType // by code
	GeneSpellings       map[string]string     // upper-case symbol, marker, family or unambiguous alias to symbol
	FoldedGeneSpellings map[string]string     // the same without hyphens
	AmbiguousAliases    map[string][]string   // alias to the symbols that share it
	nameCache           *cancerNameCache
	getFingerprints     func() termFingerprints
	getParentTypes      func() map[string]bool
	getNamesDigest      func() string
}

type cancerType struct {
	Name         string
	Lineage      []string
	RetiredCodes []string
}

// Lineage returns the canonical code cancerType and then its ancestors, up to the
// tissue. It is empty for an unknown code. The caller must not modify the result.
func (v *Vocabulary) Lineage(cancerType string) []string { return v.CancerTypes[cancerType].Lineage }

// GetTissue returns the root of a cancer type's lineage, or "" for an unknown code.
func (v *Vocabulary) GetTissue(cancerType string) string {
	if lineage := v.Lineage(cancerType); len(lineage) > 0 {
		return lineage[len(lineage)-1]
	}
	return ""
}

// GetCancerTypeName returns the full name of a canonical code, or "" for an unknown code.
func (v *Vocabulary) GetCancerTypeName(code string) string { return v.CancerTypes[code].Name }

// GetNamesDigest returns a hash of the names and retired codes of the cancer types. They decide how an export is read, but not which cases match a profile.
func (v *Vocabulary) GetNamesDigest() string { return v.getNamesDigest() }

func (v *Vocabulary) computeNamesDigest() string {
	hash := sha256.New()
	for _, code := range slices.Sorted(maps.Keys(v.CancerTypes)) {
		fmt.Fprintf(hash, "%s %q %q\n", code, v.CancerTypes[code].Name, slices.Sorted(slices.Values(v.CancerTypes[code].RetiredCodes)))
	}
	return fmt.Sprintf("%.16x", hash.Sum(nil))
}

type cancerNameCache struct {
	once  sync.Once
	names CancerNames
}

// LoadCancerNames returns the index of v's names, which the grammar derives. Only the first call runs build.
func (v *Vocabulary) LoadCancerNames(build func(*Vocabulary) CancerNames) CancerNames {
	v.nameCache.once.Do(func() { v.nameCache.names = build(v) })
	return v.nameCache.names
}

// CancerNames maps names to their candidate codes. A name is known if it has exactly one.
type CancerNames struct {
	ByWords   map[string][]string // by the words of splitName, which prevails
	ByKey     map[string][]string // by foldName
	Words     map[string]bool     // the words of byKey
	Spellings map[string]bool     // the words of names and modifiers as they are written
}
