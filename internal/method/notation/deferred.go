package notation

import (
	"cmp"
	"slices"
	"strings"
	"sync"
	"unicode"

	"tolvera.example/oncopool/internal/method/profile"
	"tolvera.example/oncopool/internal/method/vocabulary"
)

// ListDeferredFindings returns the items of text that only an unknown gene symbol kept from being read. parsed is the result of
// ParseFindings for text. It omits an item whose meaning depends on its neighbors, such as one under a negative heading.
func ListDeferredFindings(v *vocabulary.Vocabulary, text string, parsed ParsedFindings) (deferred []profile.Biomarker) {
	if len(parsed.Errors) == 0 {
		return nil
	}
	inContext := ParseFindings(v, text, func(name string) bool {
		return slices.ContainsFunc(parsed.Errors, func(err *profile.FieldError) bool { return strings.EqualFold(name, err.Term) })
	})
	for _, err := range parsed.Errors {
		alone := ParseFindings(v, err.Text, func(name string) bool { return strings.EqualFold(name, err.Term) })
		if len(alone.Errors) == 0 && len(alone.Findings) > 0 &&
			!slices.ContainsFunc(alone.Findings, func(finding profile.Biomarker) bool { return !slices.Contains(inContext.Findings, finding) }) {
			deferred = append(deferred, profile.Biomarker{Gene: profile.DeferredGene, Variant: strings.Clone(err.Text)})
		}
	}
	return deferred
}

// ListMentionedGenes returns the words of an item that was not understood, each as the gene that it would name.
func ListMentionedGenes(v *vocabulary.Vocabulary, text string) (genes []string) {
	for _, word := range splitAlphanumeric(text) {
		if named, err := NormalizeBiomarker(v, word, ""); err == nil {
			genes = append(genes, named.Gene)
		}
	}
	return genes
}

// ListPossibleGenes returns, sorted, the listed genes that text can name: in any letter case, with any punctuation, and with an attached result after a digit.
func ListPossibleGenes(v *vocabulary.Vocabulary, text string) (genes []string) {
	parts := splitAlphanumeric(strings.ToUpper(foldCharacters(text)))
	for start := range parts {
		for end := start + 1; end <= min(start+maxSymbolPartCount, len(parts)); end++ {
			word := strings.Join(parts[start:end], "")
			for length := 2; length <= min(len(word), vocabulary.MaxSymbolLength); length++ {
				isWhole := length == len(word) || profile.IsDigit(word[length-1]) && !profile.IsDigit(word[length])
				if symbol := cmp.Or(v.GeneSpellings[word[:length]], v.FoldedGeneSpellings[word[:length]]); isWhole && symbol != "" {
					genes = append(genes, symbol)
				}
			}
		}
	}
	slices.Sort(genes)
	return slices.Compact(genes)
}

// maxSymbolPartCount is the number of words into which punctuation can divide a symbol.
const maxSymbolPartCount = 3

// AliasRecorder finds the aliases that are not built in and that texts use. It is safe for concurrent use, and nil finds none.
type AliasRecorder struct {
	// aliases is keyed by the spelling's letters and digits.
	aliases map[string]vocabulary.GeneAlias
	used    sync.Map
}

// NewAliasRecorder returns nil if v has only the built-in aliases.
func NewAliasRecorder(v *vocabulary.Vocabulary) *AliasRecorder {
	aliases := map[string]vocabulary.GeneAlias{}
	for spelling, symbol := range v.GeneSpellings {
		if spelling != symbol && !strings.HasSuffix(spelling, vocabulary.NewSymbolSuffix) && vocabulary.BuiltinVocabulary().FindGene(spelling) != symbol {
			aliases[strings.Join(splitAlphanumeric(spelling), "")] = vocabulary.GeneAlias{Spelling: spelling, Symbol: symbol}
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
	parts := splitAlphanumeric(strings.ToUpper(foldCharacters(text)))
	for start := range parts {
		for end := start + 1; end <= min(start+maxSymbolPartCount, len(parts)); end++ {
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
	for length := 1; length <= min(len(word), vocabulary.MaxSymbolLength); length++ {
		splitsNumber := length < len(word) && profile.IsDigit(word[length-1]) && profile.IsDigit(word[length])
		if alias, isListed := r.aliases[word[:length]]; isListed && !splitsNumber {
			r.used.Store(alias, nil)
		}
	}
}

// ListUsedAliases returns the recorded aliases, sorted.
func (r *AliasRecorder) ListUsedAliases() (aliases []vocabulary.GeneAlias) {
	if r == nil {
		return nil
	}
	for alias := range r.used.Range {
		aliases = append(aliases, alias.(vocabulary.GeneAlias))
	}
	slices.SortFunc(aliases, func(a, b vocabulary.GeneAlias) int { return strings.Compare(a.Spelling, b.Spelling) })
	return aliases
}
