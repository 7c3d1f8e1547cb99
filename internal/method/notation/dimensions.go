package notation

import (
	"cmp"
	"regexp"
	"slices"
	"strings"
	"sync"

	"tolvera.example/oncopool/internal/platform/lazyregexp"

	"tolvera.example/oncopool/internal/method/profile"
)

// loadECOGPattern matches a score or a range, in lower case and without spaces. Its groups are a comparison, the score and the end of the range.
var loadECOGPattern = sync.OnceValue(func() *regexp.Regexp {
	return regexp.MustCompile(`^(?:ecog|who)?-?(?:ps|performancestatus)?(?:of|[:=])?(>=|≥|<=|≤)?([0-4])(?:\.0)?(?:(?:-|–|/|to|or)([0-4])|(\+|ormore))?$`)
})

// NormalizeECOG returns the value of Profile.ECOG that holds the score or range in text, "" for blank text, or a *profile.FieldError.
func NormalizeECOG(text string) (string, error) {
	folded, values := strings.ToLower(strings.Join(strings.Fields(text), "")), profile.Dimensions[profile.DimensionECOG].Values
	if folded == "" || slices.Contains(values, folded) {
		return folded, nil
	}
	groups := loadECOGPattern().FindStringSubmatch(folded)
	if groups == nil || folded[0] == '-' {
		return "", profile.NewFieldError("ecog", slices.Clone(values), "%s is no ECOG performance status from 0 to 4", profile.QuoteTerm(text))
	}
	score, otherEnd := int(groups[2][0]-'0'), int(cmp.Or(groups[3], groups[2])[0]-'0')
	switch cmp.Or(groups[1], groups[4]) {
	case "":
	case "<=", "≤":
		otherEnd = 0
	default:
		otherEnd = profile.MaxECOGScore
	}
	if profile.GetECOGValue(score) != profile.GetECOGValue(otherEnd) {
		return "", profile.NewFieldError("ecog", slices.Clone(values), "ECOG %s spans both groups; choose one", profile.QuoteTerm(text))
	}
	return profile.GetECOGValue(score), nil
}

// NormalizeTherapyLevel returns the value of Profile.TherapyLevel that text spells, or a *profile.FieldError.
func NormalizeTherapyLevel(text string) (string, error) {
	switch strings.ToLower(strings.TrimSpace(text)) {
	case "", profile.LevelClass, "classes":
		return "", nil
	case profile.LevelRegimen, "regimens":
		return profile.LevelRegimen, nil
	}
	levels := []string{profile.LevelClass, profile.LevelRegimen}
	return "", profile.NewFieldError("therapy_level", levels, "unknown therapy level %s", profile.QuoteTerm(text))
}

// ecogFieldPattern matches a performance status at the start of a text, up to the end of its statement.
var ecogFieldPattern = lazyregexp.New(`(?i)^ *(?:ecog(?:[ -]?ps)?|(?:who )?ps|performance status)[ :=≥>]*[0-4](?: ?[-–] ?[1-4]|\+)? *(?:[,;\n]|\.?$|\. )`)

// IsECOGField reports whether text starts with a statement such as "ECOG 1" or "PS 2".
func IsECOGField(text string) bool { return ecogFieldPattern.MatchString(text) }

// stageFieldPattern is ecogFieldPattern for a stage group.
var stageFieldPattern = lazyregexp.New(`(?i)^ *stage[ :]*(?:IV|I{1,3}|[1-4])[A-C]? *(?:[,;\n]|\.?$|\. )`)
