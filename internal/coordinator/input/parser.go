// Package input turns a clinician's text into a canonical profile. It performs no I/O, so the page, the command and the HTTP API all run it.
package input

import (
	"errors"
	"slices"
	"strings"

	"tolvera.example/oncopool/internal/platform/lazyregexp"

	"tolvera.example/oncopool/internal/method/definition"
	"tolvera.example/oncopool/internal/method/notation"
	"tolvera.example/oncopool/internal/method/profile"
)

// MaxFindingsLength is the limit in characters of a text of findings.
const MaxFindingsLength = 8192

// placeholders are the ways in which a list says that a cell has no value. #N/A is not one: it is a failed lookup.
var placeholders = []string{"", "-", "–", "—", "n/a", "na", "none", "nil", "null", "unknown"}

// untreatedPattern matches the statement that there is no prior therapy.
var untreatedPattern = lazyregexp.New(`(?i)^(((treatment|therapy|tx)[ -])?na[iï]ve|(previously )?untreated|no prior (therapy|treatment))$`)

// therapyItemPattern matches an item of a list of therapies. The comma in a dose such as "1,000 mg" or "2,5 mg" is no separator,
// and nor is one in parentheses or brackets.
var therapyItemPattern = lazyregexp.New(`(?:\((?:[^()\r\n]|\([^()\r\n]*\))*\)|\[[^\[\]\r\n]*\]|\d(?:,\d{3}\b|,\d+ ?mg)+|[^,;\r\n])+`)

// Parser parses text with a network's definition.
type Parser struct {
	Definition *definition.Definition
	// IsCatalogGene reports whether a symbol that the vocabulary lacks is a gene of a site's catalog. It must not be nil.
	IsCatalogGene func(symbol string) bool
	// RefinesProfiles makes NormalizeConsultation default to regimen level, and ParseRow match an ECOG.
	RefinesProfiles bool
}

// Problem is a reason why a text has no profile.
type Problem struct {
	Field   string `json:"field"`
	Message string `json:"message"`
	// Suggestions replace the field's whole value.
	Suggestions []string `json:"suggestions,omitempty"`
	// UnknownSymbol is the word that was refused only because IsCatalogGene does not report it, or "".
	UnknownSymbol string `json:"unknown_symbol,omitempty"`
}

// NewProblem converts err, which is usually a *profile.FieldError. Field is the error's path in the profile.
func NewProblem(err error) Problem {
	if invalid, isFieldError := errors.AsType[*profile.FieldError](err); isFieldError {
		return Problem{Field: invalid.Field, Message: invalid.Message, Suggestions: invalid.Suggestions}
	}
	return Problem{Message: err.Error()}
}

// IsPlaceholder reports whether text stands for an empty cell.
func IsPlaceholder(text string) bool {
	return slices.Contains(placeholders, strings.ToLower(strings.TrimSpace(text)))
}

// SplitTherapies returns the items of a list of prior therapies, without those that say that there is none.
func SplitTherapies(text string) (items []string) {
	for _, item := range therapyItemPattern.Get().FindAllString(text, -1) {
		item = strings.TrimSpace(item)
		if !IsPlaceholder(item) && !untreatedPattern.MatchString(item) {
			items = append(items, item)
		}
	}
	return items
}

// ParseStatements parses cells as the findings of one patient.
func (p *Parser) ParseStatements(cells ...string) []notation.Statement {
	return notation.ParseStatements(p.Definition.Vocabulary, cells, p.IsCatalogGene)
}

// FindUnknownSymbol returns the value of Problem.UnknownSymbol for an error of ParseStatements.
func (p *Parser) FindUnknownSymbol(invalid *profile.FieldError) (symbol string) {
	parsed := notation.ParseFindings(p.Definition.Vocabulary, invalid.Text, func(word string) bool {
		if strings.EqualFold(word, invalid.Term) {
			symbol = word
		}
		return word == symbol
	})
	if len(parsed.Errors) > 0 {
		return ""
	}
	return symbol
}

// ListDeclaredSymbols returns the words outside the vocabulary that text declares as genes, by the form SYMBOL:protein change.
func (p *Parser) ListDeclaredSymbols(text string) (symbols []string) {
	for _, finding := range notation.ParseFindings(p.Definition.Vocabulary, text, nil).Findings {
		if !p.Definition.Vocabulary.HasGene(finding.Gene) && strings.Contains(text, finding.Gene+":") {
			symbols = append(symbols, finding.Gene)
		}
	}
	return symbols
}

// NewUnattachedResultError returns the error for the statement text, which is a result that belongs to no finding.
func NewUnattachedResultError(text string) *profile.FieldError {
	invalid := profile.NewFieldError("gene", nil, "the result %s belongs to no finding; write it after its gene, or remove it", profile.QuoteTerm(text))
	invalid.Text = text
	return invalid
}

// CompleteTerm returns at most limit terms that complete text. kind is cancer_types, genes, variants (of gene) or therapies.
func CompleteTerm(network *definition.Definition, kind, text, gene string, limit int) []notation.Term {
	var terms []notation.Term
	switch kind {
	case "cancer_types":
		terms = notation.CompleteCancerType(network.Vocabulary, text, limit)
	case "genes":
		terms = notation.CompleteGene(network.Vocabulary, text)
	case "variants":
		terms = notation.CompleteVariant(network.Vocabulary, gene, text)
	case "therapies":
		terms = network.CompleteTherapy(text)
	}
	return terms[:min(len(terms), limit)]
}
