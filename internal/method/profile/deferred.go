package profile

import (
	"slices"
	"strings"
	"sync"
	"unicode"
)

// deferredGene is no symbol. It marks a stored finding whose Variant is the text of an imported item with an unknown
// gene. The item meets no criterion until RenormalizeFinding reads it under a vocabulary that knows the gene.
const deferredGene = "?"

// IsDeferred reports whether b is from ListDeferredFindings.
func (b Biomarker) IsDeferred() bool { return b.Gene == deferredGene }

// ListDeferredFindings returns the items of text that only an unknown gene symbol kept from being read. parsed is the result of
// ParseFindings for text. It omits an item whose meaning depends on its neighbors, such as one under a negative heading.
func (v *Vocabulary) ListDeferredFindings(text string, parsed ParsedFindings) (deferred []Biomarker) {
	if len(parsed.Errors) == 0 {
		return nil
	}
	inContext := v.ParseFindings(text, func(name string) bool {
		return slices.ContainsFunc(parsed.Errors, func(err *FieldError) bool { return strings.EqualFold(name, err.Term) })
	})
	for _, err := range parsed.Errors {
		alone := v.ParseFindings(err.Text, func(name string) bool { return strings.EqualFold(name, err.Term) })
		if len(alone.Errors) == 0 && len(alone.Findings) > 0 &&
			!slices.ContainsFunc(alone.Findings, func(finding Biomarker) bool { return !slices.Contains(inContext.Findings, finding) }) {
			deferred = append(deferred, Biomarker{deferredGene, strings.Clone(err.Text)})
		}
	}
	return deferred
}

// ListMentionedGenes returns the words of an item that was not understood, each as the gene that it would name.
func (v *Vocabulary) ListMentionedGenes(text string) (genes []string) {
	for _, word := range splitAlphanumeric(text) {
		if named, err := v.NormalizeBiomarker(word, ""); err == nil {
			genes = append(genes, named.Gene)
		}
	}
	return genes
}

// HasGene reports whether symbol is a human gene or one that the network has added.
func (v *Vocabulary) HasGene(symbol string) bool { return v.findGene(symbol) != "" }

// GeneAlias is another spelling of a gene's symbol.
type GeneAlias struct{ Spelling, Symbol string }

// AliasRecorder finds the aliases that are not built in and that texts use. It is safe for concurrent use, and nil finds none.
type AliasRecorder struct {
	// aliases is keyed by the spelling's letters and digits.
	aliases map[string]GeneAlias
	used    sync.Map
}

// NewAliasRecorder returns nil if v has only the built-in aliases.
func (v *Vocabulary) NewAliasRecorder() *AliasRecorder {
	aliases := map[string]GeneAlias{}
	for spelling, symbol := range v.geneSpellings {
		if spelling != symbol && !strings.HasSuffix(spelling, newSymbolSuffix) && BuiltinVocabulary().findGene(spelling) != symbol {
			aliases[strings.Join(splitAlphanumeric(spelling), "")] = GeneAlias{spelling, symbol}
		}
	}
	if len(aliases) == 0 {
		return nil
	}
	return &AliasRecorder{aliases: aliases}
}

func splitAlphanumeric(text string) []string {
	return strings.FieldsFunc(text, func(r rune) bool { return !unicode.IsLetter(r) && !unicode.IsDigit(r) })
}

// RecordText records the aliases in text, in any letter case, with any punctuation and with an attached result.
func (r *AliasRecorder) RecordText(text string) {
	if r == nil {
		return
	}
	const maxPartCount = 3
	parts := splitAlphanumeric(strings.ToUpper(foldCharacters(text)))
	for start := range parts {
		for end := start + 1; end <= min(start+maxPartCount, len(parts)); end++ {
			word := strings.Join(parts[start:end], "")
			r.recordPrefixes(word)
			if strings.ContainsAny(word[:1], "GST") { // germline, somatic or tumor, as in "gBRCA1m"
				r.recordPrefixes(word[1:])
			}
		}
	}
}

// recordPrefixes records the aliases that word starts with, because the grammar reads an attached result, as in "EGFRamp".
func (r *AliasRecorder) recordPrefixes(word string) {
	for length := 1; length <= min(len(word), maxSymbolLength); length++ {
		splitsNumber := length < len(word) && isDigit(word[length-1]) && isDigit(word[length])
		if alias, isListed := r.aliases[word[:length]]; isListed && !splitsNumber {
			r.used.Store(alias, nil)
		}
	}
}

// ListUsedAliases returns the recorded aliases, sorted.
func (r *AliasRecorder) ListUsedAliases() (aliases []GeneAlias) {
	if r == nil {
		return nil
	}
	for alias := range r.used.Range {
		aliases = append(aliases, alias.(GeneAlias))
	}
	slices.SortFunc(aliases, func(a, b GeneAlias) int { return strings.Compare(a.Spelling, b.Spelling) })
	return aliases
}

// HasAlias reports whether v reads both spellings of alias as one gene.
func (v *Vocabulary) HasAlias(alias GeneAlias) bool {
	symbol := v.findGene(alias.Spelling)
	return symbol != "" && symbol == v.findGene(alias.Symbol)
}
