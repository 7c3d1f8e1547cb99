package mapping

import (
	"slices"
	"strconv"
	"strings"

	"tolvera.example/oncopool/internal/platform/lazyregexp"

	"tolvera.example/oncopool/internal/ingest/review"
	"tolvera.example/oncopool/internal/method/notation"
	"tolvera.example/oncopool/internal/method/profile"
)

// ECOG has the values of a performance status.
var ECOG = newKeywordTable("ecog", "0", "1", "2", "3", "4")

// ecogPattern matches a whole result of review.FoldKey: the name of the scale, and a score, a lower limit or a range.
var ecogPattern = lazyregexp.New(`^(?:(?:ecog|who|zubrod|ps|performance|status|score|grade)[ :=_-]*)*` +
	`(≥ ?|>= ?)?([0-4])(?:[.,]0*)?(?:( ?\+)| ?(?:[-–/]|to|or) ?([0-4]))?$`)

// ResolveECOG returns profile.ECOGLow, profile.ECOGHigh, or "" for a missing value. item is set if term is not understood.
func (m *Mapping) ResolveECOG(term Term) (ecog string, item *review.Item) {
	if score, isMapped := m.LookupEntry(ECOG, term); isMapped {
		return parseECOG(score), nil
	}
	for _, name := range term.Names {
		ecog = parseECOG(name)
		if ecog != "" {
			return ecog, nil
		}
	}
	if len(term.Codes)+len(term.Names) == 0 || slices.ContainsFunc(term.Names, IsMissingValue) {
		return "", nil
	}
	return "", ECOG.NewItem(term)
}

// StatesPoorECOG reports whether text permits only the scores 3 and 4.
func StatesPoorECOG(text string) bool {
	lowest, _ := parseECOGRange(text)
	return notation.ListECOGQualifiers(strconv.Itoa(lowest)) != nil || notation.ListECOGQualifiers(text) != nil
}

// parseECOG returns "" unless every score that text permits has the same value.
func parseECOG(text string) string {
	lowest, highest := parseECOGRange(text)
	if profile.GetECOGValue(lowest) != profile.GetECOGValue(highest) {
		return ""
	}
	return profile.GetECOGValue(lowest)
}

// parseECOGRange returns the scores that text permits, which are all of them if it is not understood.
func parseECOGRange(text string) (lowest, highest int) {
	match := ecogPattern.FindStringSubmatch(review.FoldKey(text))
	if match == nil {
		return 0, profile.MaxECOGScore
	}
	const scores = "01234"
	lowest = strings.Index(scores, match[2])
	highest = lowest
	if match[1]+match[3] != "" {
		highest = profile.MaxECOGScore
	} else if match[4] != "" {
		highest = strings.Index(scores, match[4])
	}
	return lowest, highest
}
