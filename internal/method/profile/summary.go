package profile

import (
	_ "embed"
	"encoding/binary"
	"fmt"
	"slices"
	"sort"

	"github.com/cespare/xxhash/v2"
)

// VocabularySummary is the serialized meaning of a vocabulary's terms: a sorted set of big-endian
// 64-bit fingerprints, of normalizationVersion, of each cancer type with its ancestors and descendants,
// and of each gene with its aliases. Any bytes are safe: a term without its fingerprint counts as changed.
type VocabularySummary []byte

const fingerprintSize = 8

//go:embed summary_v1.bin
var version1Summary []byte

// GetVersion1Summary returns the summary of the built-in vocabulary of normalization
// version 1, whose catalogs carry none. The caller must not modify the result.
func GetVersion1Summary() VocabularySummary { return version1Summary }

// termFingerprints holds the fingerprint of each cancer type, and of each gene that has aliases.
type termFingerprints struct {
	normalization      uint64
	cancerTypes, genes map[string]uint64
}

func (v *Vocabulary) computeFingerprints() termFingerprints {
	descendants, aliases := map[string][]string{}, map[string][]string{}
	for code, entry := range v.cancerTypes {
		for _, ancestor := range entry.lineage {
			descendants[ancestor] = append(descendants[ancestor], code)
		}
	}
	for spelling, symbol := range v.geneSpellings {
		if spelling != symbol {
			aliases[symbol] = append(aliases[symbol], spelling)
		}
	}
	hashFields := func(fields ...any) uint64 { return xxhash.Sum64(fmt.Appendln(nil, fields...)) }
	fingerprints := termFingerprints{hashFields("version", normalizationVersion), map[string]uint64{}, map[string]uint64{}}
	for code, codes := range descendants {
		slices.Sort(codes)
		fingerprints.cancerTypes[code] = hashFields("type", v.Lineage(code), codes)
	}
	for symbol, spellings := range aliases {
		slices.Sort(spellings)
		fingerprints.genes[symbol] = hashFields("gene", symbol, spellings)
	}
	return fingerprints
}

// EncodeSummary returns the summary to store with a catalog that is built under v.
func (v *Vocabulary) EncodeSummary() VocabularySummary {
	fingerprints := v.getFingerprints()
	values := []uint64{fingerprints.normalization}
	for _, table := range [...]map[string]uint64{fingerprints.cancerTypes, fingerprints.genes} {
		for _, value := range table {
			values = append(values, value)
		}
	}
	slices.Sort(values)
	var summary VocabularySummary
	for _, value := range values {
		summary = binary.BigEndian.AppendUint64(summary, value)
	}
	return summary
}

func (s VocabularySummary) containsFingerprint(fingerprint uint64) bool {
	getValue := func(index int) uint64 { return binary.BigEndian.Uint64(s[index*fingerprintSize:]) }
	count := len(s) / fingerprintSize
	index := sort.Search(count, func(index int) bool { return getValue(index) >= fingerprint })
	return index < count && getValue(index) == fingerprint
}

// ReduceProfile returns the canonical profile p without the criteria whose meaning under v differs from that
// under summary. The result matches every case that p does. It can lack both a cancer type and biomarkers.
func (v *Vocabulary) ReduceProfile(p Profile, summary VocabularySummary) Profile {
	fingerprints := v.getFingerprints()
	if !summary.containsFingerprint(fingerprints.cancerTypes[p.CancerType]) {
		p.CancerType = ""
	}
	hasChangedAliases := func(gene string) bool {
		fingerprint, hasAliases := fingerprints.genes[gene]
		return hasAliases && !summary.containsFingerprint(fingerprint) // a gene without aliases has gained no finding
	}
	isChanged := func(criterion Biomarker) bool {
		return !summary.containsFingerprint(fingerprints.normalization) || slices.ContainsFunc(listInvolvedGenes(criterion), hasChangedAliases)
	}
	if slices.ContainsFunc(p.Biomarkers, isChanged) {
		p.Biomarkers = slices.DeleteFunc(slices.Clone(p.Biomarkers), isChanged)
	}
	return p
}
