package profile

import (
	"slices"
	"strings"
)

// Vocabulary holds the cancer types and genes of a network. It is immutable and
// safe for concurrent use.
type Vocabulary struct {
	cancerTypes         map[string]cancerType // by code
	cancerTypeSpellings map[string]string     // upper-case code, abbreviation or name to code
	geneSpellings       map[string]string     // upper-case symbol, marker or unambiguous alias to symbol
	ambiguousAliases    map[string][]string   // alias to the symbols that share it
	getFingerprints     func() termFingerprints
}

type cancerType struct {
	name    string
	lineage []string
}

// NormalizeCancerType returns the OncoTree code for a code, a standard
// abbreviation or a full name in any letter case, or a *FieldError.
func (v *Vocabulary) NormalizeCancerType(text string) (string, error) {
	spelling := strings.ToUpper(strings.TrimSpace(text))
	if code, found := v.cancerTypeSpellings[spelling]; found {
		return code, nil
	}
	suggestions := strings.Fields(inexactCancerTypes[spelling])
	if len(suggestions) == 0 {
		suggestions = findSuggestions(spelling, v.cancerTypeSpellings)
	}
	if len(suggestions) == 0 {
		suggestions = findSuggestions(strings.TrimSuffix(spelling, " CANCER"), v.cancerTypeSpellings)
	}
	return "", newFieldError("cancer_type", suggestions,
		"unknown cancer type %s; expected an OncoTree code in the network's vocabulary", quoteTerm(text))
}

// Lineage returns the canonical code cancerType and then its ancestors, up to the
// tissue. It is empty for an unknown code. The caller must not modify the result.
func (v *Vocabulary) Lineage(cancerType string) []string { return v.cancerTypes[cancerType].lineage }

// GetCancerTypeName returns the full name of a canonical code, or "" for an unknown code.
func (v *Vocabulary) GetCancerTypeName(code string) string { return v.cancerTypes[code].name }

// IsCancerTypeName reports whether text is a cancer type's name of several words,
// rather than a code, an abbreviation or an organ.
func (v *Vocabulary) IsCancerTypeName(text string) bool {
	spelling := strings.ToUpper(strings.TrimSpace(text))
	code, found := v.cancerTypeSpellings[spelling]
	return found && strings.Contains(spelling, " ") && (len(v.Lineage(code)) > 1 || strings.HasSuffix(spelling, " CANCER"))
}

// IsListedGene reports whether text is a symbol, alias or marker of the vocabulary, in any letter case.
func (v *Vocabulary) IsListedGene(text string) bool {
	return v.geneSpellings[strings.ToUpper(text)] != ""
}

// normalizeGene returns the symbol for upper-case text.
func (v *Vocabulary) normalizeGene(text string, isKnownGene func(string) bool) (string, *FieldError) {
	if symbol, found := v.geneSpellings[text]; found {
		return symbol, nil
	}
	if symbols, found := v.ambiguousAliases[text]; found {
		return "", newFieldError("gene", slices.Clone(symbols), "alias %s names more than one gene", quoteTerm(text))
	}
	if text == "" {
		return "", newFieldError("gene", nil, "a gene is required")
	}
	if isWellFormedSymbol(text) && isKnownGene(text) {
		return text, nil
	}
	if parts := strings.FieldsFunc(text, func(r rune) bool { return strings.ContainsRune(":- ", r) }); len(parts) == 2 {
		parts = slices.DeleteFunc(parts, func(part string) bool { return v.geneSpellings[part] == "" })
		if len(parts) > 0 {
			return "", newFieldError("gene", parts, "unknown gene %s; give one gene, and its change or fusion as the variant", quoteTerm(text))
		}
	}
	return "", newFieldError("gene", findSuggestions(text, v.geneSpellings), "unknown gene %s", quoteTerm(text))
}
