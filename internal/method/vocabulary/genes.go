package vocabulary

import (
	_ "embed"
	"slices"
	"strings"

	"tolvera.example/oncopool/internal/platform/lazyregexp"

	"tolvera.example/oncopool/internal/method/profile"
)

// ambiguousGeneNames maps a name that clinicians and HGNC use for different genes to those genes.
var ambiguousGeneNames = map[string][]string{
	"ALK1": {"ALK", "ACVRL1"}, "PI3K": {"PIK3CA", "PIK3CB", "PIK3R1"}, "MLL4": {"KMT2B", "KMT2D"}, "AKT": {"AKT1", "AKT2", "AKT3"},
	"MEK": {"MAP2K1", "MAP2K2"}, "RAF": {"BRAF", "RAF1", "ARAF"}, "PDGFR": {"PDGFRA", "PDGFRB"}, "SDH": {"SDHA", "SDHB", "SDHC", "SDHD"},
	"HRR": {"BRCA1", "BRCA2", "PALB2", "ATM"},
}

// HgncSymbols holds HGNC's approved symbols and unambiguous other symbols, as the words SYMBOL and OTHER=SYMBOL,
// sorted by the text before "=". It is searched in place, because a map would cost every process 3 MB.
//
//go:embed hgnc_symbols.txt
var HgncSymbols string

// FindHGNCSymbol returns the approved symbol for the upper-case name, or "".
func FindHGNCSymbol(name string) string {
	for table := HgncSymbols; table != ""; {
		start := strings.LastIndexAny(table[:len(table)/2], " \n") + 1
		end := start + strings.IndexAny(table[start:], " \n")
		key, symbol, isAlias := strings.Cut(table[start:end], "=")
		switch {
		case name < key:
			table = table[:start]
		case name > key:
			table = table[end+1:]
		case isAlias:
			return symbol
		default:
			return key
		}
	}
	return ""
}

var (
	// locusPattern matches the names that annotation pipelines give to genes without a symbol, and chromosomes and their arms.
	locusPattern = lazyregexp.New(`^(?:(?:RP\d+|CT[A-D]|XXBAC|LA16C)-[A-Z0-9]+\.\d+|[A-Z]{1,2}\d{5,6}\.\d+|(?:LOC|KIAA|FLJ|MGC|ENSG)\d{4,11}|[A-Z0-9]+-(?:AS|IT|OT)\d|CHR(?:[1-9]|1\d|2[0-2]|X|Y)[PQ]?)$`)
	// DatePattern matches what a spreadsheet makes of symbols such as SEPT9 and MARCH1.
	DatePattern = lazyregexp.New(`^(?:JAN|FEB|MAR|APR|MAY|JUN|JUL|AUG|SEP|OCT|NOV|DEC)-\d+$`)
)

// IsListedGene reports whether text is a symbol, alias or marker of the vocabulary's cancer genes, in any letter case.
func (v *Vocabulary) IsListedGene(text string) bool {
	return v.GeneSpellings[strings.ToUpper(text)] != ""
}

// FindGene returns the symbol for the upper-case name of any human gene or marker, or "".
func (v *Vocabulary) FindGene(name string) string {
	if symbol, isListed := v.GeneSpellings[name]; isListed || v.AmbiguousAliases[name] != nil {
		return symbol
	}
	if symbol := FindHGNCSymbol(name); symbol != "" {
		if listed := v.GeneSpellings[symbol]; listed != "" {
			return listed
		}
		return symbol
	}
	if IsWellFormedSymbol(name) && locusPattern.MatchString(name) {
		return name
	}
	return ""
}

// IsMistypedGene reports whether the unknown name has the characters of a listed gene in another order.
func (v *Vocabulary) IsMistypedGene(name string) bool {
	return slices.ContainsFunc(profile.ListTranspositions(name), func(spelling string) bool { return v.GeneSpellings[spelling] != "" })
}

// NewGeneError reports that the upper-case name is an unknown gene or an ambiguous alias.
func (v *Vocabulary) NewGeneError(name string) *profile.FieldError {
	if symbols, found := v.AmbiguousAliases[name]; found {
		return profile.NewFieldError("gene", slices.Clone(symbols), "alias %s names more than one gene", profile.QuoteTerm(name)).SetTerm(name)
	}
	return profile.NewFieldError("gene", profile.FindSuggestions(name, v.GeneSpellings), "unknown gene %s", profile.QuoteTerm(name)).SetTerm(name)
}

// IsWellFormedSymbol reports whether upper-case text has the syntax of a gene symbol.
func IsWellFormedSymbol(text string) bool {
	return len(text) >= 2 && len(text) <= MaxSymbolLength && IsLetter(text[0]) && text[len(text)-1] != '-' && MeasureWord(text, "-._") == len(text)
}

// MaxSymbolLength is the limit in bytes of a gene symbol.
const MaxSymbolLength = 24

// HasGene reports whether symbol is a human gene or one that the network has added.
func (v *Vocabulary) HasGene(symbol string) bool { return v.FindGene(symbol) != "" }

// IsLetter reports whether letter is an upper-case ASCII letter.
func IsLetter(letter byte) bool { return letter >= 'A' && letter <= 'Z' }

// IsAlphanumeric reports whether letter is an upper-case ASCII letter or a digit.
func IsAlphanumeric(letter byte) bool { return IsLetter(letter) || profile.IsDigit(letter) }

// MeasureWord returns the length of the prefix of text that consists of upper-case letters, digits and punctuation.
func MeasureWord(text, punctuation string) (length int) {
	for length < len(text) && (IsAlphanumeric(text[length]) || strings.IndexByte(punctuation, text[length]) >= 0) {
		length++
	}
	return length
}
