package mcode

import (
	_ "embed"
	"slices"
	"strings"
	"sync"

	"tolvera.example/oncopool/internal/platform/lazyregexp"
)

//go:embed lexicon.txt
var lexiconText string

// lexicon holds the words and codes of one field of a resource.
type lexicon struct {
	// loadRoles returns the role of each entry of lexicon.txt, which documents the roles.
	loadRoles func() map[string]string
	// neutralPattern matches further neutral words, such as numbers. It may be nil.
	neutralPattern *lazyregexp.Regexp
}

var (
	numberPattern = lazyregexp.New(`^\d+$`)
	// editionPattern matches the year of a guideline or the version of an assay.
	editionPattern = lazyregexp.New(`^(?:20[012]\d|v\d)$`)
	// labelPattern matches a part of an accession number, a date or the label of a block.
	labelPattern = lazyregexp.New(`^(?:[a-z]{0,3}\d{2,}[a-z]?\d*|[a-z]?[1-9][a-z]?|[a-z])$`)
	// tokenPattern matches a word, or a symbol that can have a meaning.
	tokenPattern = lazyregexp.New(`[\pL\pN]+|[^\s\pZ\pP®™]|[,;(&?!%#*]`)

	specimenLexicon       = newLexicon(labelPattern, "anatomy", "specimen")
	methodLexicon         = newLexicon(editionPattern, "specimen", "method")
	testLexicon           = newLexicon(editionPattern, "anatomy", "specimen", "method", "test")
	adviceLexicon         = newLexicon(nil, "advice")
	interpretationLexicon = newLexicon(nil, "interpretation")
	annotationLexicon     = newLexicon(nil, "interpretation", "annotation")
	consequenceLexicon    = newLexicon(nil, "consequence")
	conditionLexicon      = newLexicon(numberPattern, "anatomy", "condition")
	reasonLexicon         = newLexicon(numberPattern, "anatomy", "condition", "reason", "elsewhere")
	elsewhereLexicon      = newLexicon(numberPattern, "elsewhere")
	stopReasonLexicon     = newLexicon(nil, "stop_reason")
	routeLexicon          = newLexicon(nil, "route")
	stageTypeLexicon      = newLexicon(numberPattern, "stage_type")
)

// newLexicon returns the entries of the section common and of sectionNames.
func newLexicon(neutralPattern *lazyregexp.Regexp, sectionNames ...string) *lexicon {
	return &lexicon{sync.OnceValue(func() map[string]string { return parseRoles(sectionNames) }), neutralPattern}
}

func parseRoles(sectionNames []string) map[string]string {
	roles := map[string]string{}
	for _, name := range append([]string{"common"}, sectionNames...) {
		_, section, _ := strings.Cut(lexiconText, "\n["+name+"]\n")
		section, _, _ = strings.Cut(section, "\n[")
		for line := range strings.Lines(section) {
			if role, entries, _ := strings.Cut(line, ": "); !strings.HasPrefix(role, "//") {
				for entry := range strings.FieldsSeq(entries) {
					roles[entry] = role
				}
			}
		}
	}
	return roles
}

// token is a word, a phrase or a code.
type token struct {
	// role is roleUnknown for a word outside the lexicon.
	role string
	// entry is the token as lexicon.txt spells it. start and end are byte offsets in its text.
	entry      string
	start, end int
}

const (
	roleUnknown = ""
	roleNeutral = "neutral"

	maxPhraseWordCount = 7
	maxSuffixLength    = 16
)

type tokenList []token

// findRole returns the index of the first token with one of roles, or -1.
func (l tokenList) findRole(roles ...string) int {
	return slices.IndexFunc(l, func(item token) bool { return slices.Contains(roles, item.role) })
}

func (l tokenList) hasRole(roles ...string) bool { return l.findRole(roles...) >= 0 }

// listRoles returns those of roles that occur in l, in the order of l.
func (l tokenList) listRoles(roles ...string) (found []string) {
	for _, item := range l {
		if slices.Contains(roles, item.role) {
			found = appendDistinct(found, item.role)
		}
	}
	return found
}

func appendDistinct[T comparable](items []T, added ...T) []T {
	for _, item := range added {
		if !slices.Contains(items, item) {
			items = append(slices.Clip(items), item)
		}
	}
	return items
}

// tokenizeText splits text into the longest phrases of the lexicon, and its other words.
func (l *lexicon) tokenizeText(text string) (tokens tokenList) {
	bounds := tokenPattern.FindAllStringIndex(text, -1)
	words := make([]string, len(bounds))
	for index, pair := range bounds {
		words[index] = strings.ToLower(text[pair[0]:pair[1]])
	}
	for first := 0; first < len(words); {
		last := min(first+maxPhraseWordCount, len(words)) - 1
		entry := strings.Join(words[first:last+1], "_")
		for ; last > first && l.loadRoles()[entry] == roleUnknown; last-- {
			entry = entry[:strings.LastIndexByte(entry, '_')]
		}
		tokens = append(tokens, token{l.getRole(entry), entry, bounds[first][0], bounds[last][1]})
		first = last + 1
	}
	return slices.Clip(tokens)
}

func (l *lexicon) getRole(entry string) string {
	role := l.loadRoles()[entry]
	for start := max(len(entry)-maxSuffixLength, 0); role == roleUnknown && start < len(entry); start++ {
		role = l.loadRoles()["*"+entry[start:]]
	}
	if role == roleUnknown && l.neutralPattern != nil && l.neutralPattern.MatchString(entry) {
		return roleNeutral
	}
	return role
}
