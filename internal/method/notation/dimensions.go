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

// karnofskyPattern is like loadECOGPattern. Its group is the score.
var karnofskyPattern = lazyregexp.New(`^(?:kps|karnofsky(?:score|performancestatus)?)(?:of|[:=])?(100|[1-9]0)%?$`)

// minPoorECOGScore is the lowest score that gives PoorECOGTerm.
const minPoorECOGScore = 3

// PoorECOGTerm is the qualifier for the scores that the value "2+" does not tell apart from 2. The clinical rules read it.
const PoorECOGTerm = "ecog 3+"

// NormalizeECOG returns the value of Profile.ECOG that holds the score, range or Karnofsky score in text, "" for blank text, or a *profile.FieldError.
func NormalizeECOG(text string) (string, error) {
	value, _, err := parseECOG(text)
	return value, err
}

// ListECOGQualifiers returns the terms for what text states beyond the result of NormalizeECOG.
func ListECOGQualifiers(text string) []string {
	if _, lowestScore, _ := parseECOG(text); lowestScore >= minPoorECOGScore {
		return []string{PoorECOGTerm}
	}
	return nil
}

func parseECOG(text string) (value string, lowestScore int, _ error) {
	folded, values := strings.TrimSuffix(strings.ToLower(strings.Join(strings.Fields(text), "")), "."), profile.Dimensions[profile.DimensionECOG].Values
	if strings.TrimSpace(text) == "" || slices.Contains(values, folded) {
		return folded, 0, nil
	}
	if groups := karnofskyPattern.FindStringSubmatch(folded); groups != nil {
		return convertKarnofskyScore(groups[1])
	}
	groups := loadECOGPattern().FindStringSubmatch(folded)
	if groups == nil || folded[0] == '-' {
		return "", 0, profile.NewFieldError("ecog", slices.Clone(values), "%s is no ECOG performance status from 0 to 4", profile.QuoteTerm(text))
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
		return "", 0, profile.NewFieldError("ecog", slices.Clone(values), "ECOG %s spans both groups; choose one", profile.QuoteTerm(text))
	}
	return profile.GetECOGValue(score), min(score, otherEnd), nil
}

// convertKarnofskyScore follows Buccheri et al., Eur J Cancer 32A:1135 (1996). Their table has 70 as ECOG 2, and other tables as ECOG 1.
func convertKarnofskyScore(score string) (value string, lowestScore int, _ error) {
	switch score {
	case "100", "90", "80":
		return profile.ECOGLow, 0, nil
	case "70":
		return "", 0, profile.NewFieldError("ecog", []string{profile.ECOGLow, profile.ECOGHigh}, "KPS 70 can be ECOG 1 or 2; give the ECOG score")
	case "60":
		return profile.ECOGHigh, 0, nil
	}
	return profile.ECOGHigh, minPoorECOGScore, nil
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
var ecogFieldPattern = lazyregexp.New(`(?i)^ *(?:(?:ecog(?:[ -]?ps)?|(?:who )?ps|performance status)[ :=≥>]*[0-4](?: ?[-–] ?[1-4]|\+)?|(?:kps|karnofsky)[ :=]*(?:100|[1-9]0) ?%?) *(?:[,;\n]|\.?$|\. )`)

// IsECOGField reports whether text starts with a statement such as "ECOG 1" or "PS 2".
func IsECOGField(text string) bool { return ecogFieldPattern.MatchString(text) }

// stageFieldPattern is ecogFieldPattern for a stage group.
var stageFieldPattern = lazyregexp.New(`(?i)^ *stage[ :]*(?:IV|I{1,3}|[1-4])[A-C]? *(?:[,;\n]|\.?$|\. )`)
