// Package icd translates ICD-10, ICD-10-CM and ICD-O-3 codes to OncoTree, by the rules in crosswalk.txt.
package icd

import (
	"cmp"
	_ "embed"
	"regexp"
	"slices"
	"strings"
	"sync"

	"tolvera.example/oncopool/internal/method/vocabulary"
)

//go:embed crosswalk.txt
var crosswalkText string

const (
	anySite           = "*"
	anyCharacter      = '_'
	noMorphology      = "-"
	malignantBehavior = "3"

	siteExpression       = `(?P<category>[CD]\d[\dAB])\.?(?P<subsite>[\dA]{0,3})`
	morphologyExpression = `(?:M[- ]?)?(?P<morphology>[89]\d{3})(?:/?(?P<behavior>\d))?`
	separatorExpression  = `[\s+,;|-]+`
)

var getCodePatterns = sync.OnceValue(func() []*regexp.Regexp {
	return []*regexp.Regexp{
		regexp.MustCompile("^" + siteExpression + "(?:" + separatorExpression + morphologyExpression + ")?$"),
		regexp.MustCompile("^" + morphologyExpression + "(?:" + separatorExpression + siteExpression + ")?$"),
	}
})

// Code is a diagnosis. Each field can be empty.
type Code struct {
	// Site is an ICD-10 code or an ICD-O-3 topography, without its dot.
	Site string
	// Morphology has the four digits before the slash, and Behavior the one after it.
	Morphology, Behavior string
}

// String returns a text that Parse reads as c. A morphology without a behavior is written as malignant.
func (c Code) String() string {
	if c.Morphology == "" {
		return c.Site
	}
	return strings.TrimPrefix(c.Site+"+"+c.Morphology+"/"+cmp.Or(c.Behavior, malignantBehavior), "+")
}

// Parse reads a site, a morphology or both, as in "C34.11", "C341 M81403" and "8140/3-C34.1".
func Parse(text string) (code Code, isCode bool) {
	text = strings.ToUpper(strings.TrimSpace(text))
	for _, pattern := range getCodePatterns() {
		match := pattern.FindStringSubmatch(text)
		if match == nil {
			continue
		}
		getGroup := func(name string) string { return match[pattern.SubexpIndex(name)] }
		code = Code{getGroup("category") + getGroup("subsite"), getGroup("morphology"), getGroup("behavior")}
		if code.Site != "" || strings.Contains(text, "/") { // A mere number can be a local code.
			return code, true
		}
	}
	return Code{}, false
}

// HasThesaurusForm reports whether text, which Parse accepts, can also be a neoplasm of the NCI Thesaurus.
// C8294 is a follicular lymphoma in ICD-10-CM without its dot, and a pancreatic adenocarcinoma in the thesaurus.
func HasThesaurusForm(text string) bool {
	const minDigitCount = 4
	digits, hasPrefix := strings.CutPrefix(strings.ToUpper(strings.TrimSpace(text)), "C")
	return hasPrefix && len(digits) >= minDigitCount && strings.Trim(digits, "0123456789") == ""
}

// rule is a line of crosswalk.txt.
type rule struct {
	cancerType          string
	isSuggestion        bool
	sites, morphologies []string
}

var loadRules = sync.OnceValue(func() (rules []rule) {
	for line := range strings.Lines(crosswalkText) {
		fields := strings.Fields(line)
		if len(fields) == 0 || fields[0] == "#" {
			continue
		}
		cancerType, isSuggestion := strings.CutPrefix(fields[0], "?")
		rules = append(rules, rule{cancerType, isSuggestion, strings.Split(fields[1], ","), strings.Split(fields[2], ",")})
	}
	return rules
})

// matchesPattern reports whether a site or morphology matches one element of a rule.
func matchesPattern(value, pattern string) bool {
	if pattern == anySite || pattern == noMorphology {
		return pattern == anySite || value == ""
	}
	first, last, _ := strings.Cut(pattern, "-")
	if len(value) < len(first) {
		return false
	}
	prefix := []byte(value[:len(first)])
	if index := strings.IndexByte(first, anyCharacter); index >= 0 {
		prefix[index] = anyCharacter
	}
	return first <= string(prefix) && string(prefix) <= cmp.Or(last, first)
}

// findRule returns the zero rule if none matches.
func findRule(site, morphology string) rule {
	matchesAny := func(value string, patterns []string) bool {
		return slices.ContainsFunc(patterns, func(pattern string) bool { return matchesPattern(value, pattern) })
	}
	for _, candidate := range loadRules() {
		if matchesAny(site, candidate.sites) && matchesAny(morphology, candidate.morphologies) {
			return candidate
		}
	}
	return rule{}
}

// Translate returns the most specific cancer type that code states. Unless isCertain, the type is a suggestion or "".
func Translate(terms *vocabulary.Vocabulary, code Code) (cancerType string, isCertain bool) {
	match := findRule(code.Site, code.Morphology)
	isNotMalignant := code.Behavior != "" && code.Behavior != malignantBehavior
	if isNotMalignant || terms.Lineage(match.cancerType) == nil {
		return "", false
	}
	lacksBehavior := code.Morphology != "" && code.Behavior == ""
	if match.isSuggestion || lacksBehavior {
		return match.cancerType, false
	}
	// An ICD-10 code such as C81 states a histology too. C23 is only a site, though its type is not an organ.
	siteMatch := findRule(code.Site, "")
	if siteMatch.isSuggestion || len(siteMatch.morphologies) != 1 {
		return match.cancerType, true
	}
	return RefineType(terms, match.cancerType, siteMatch.cancerType)
}

// RefineType returns the more specific of two types of one tumor, or false if they contradict each other.
// A coded type that is a whole organ contradicts none: OncoTree lists a GIST of the stomach under soft tissue.
func RefineType(terms *vocabulary.Vocabulary, stated, coded string) (cancerType string, isConsistent bool) {
	switch lineage := terms.Lineage(coded); {
	case slices.Contains(lineage, stated):
		return coded, true
	case len(lineage) <= 1 || slices.Contains(terms.Lineage(stated), coded):
		return stated, true
	}
	return "", false
}
