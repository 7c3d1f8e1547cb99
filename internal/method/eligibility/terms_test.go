package eligibility

import (
	"os"
	"slices"
	"strings"
	"testing"

	"tolvera.example/oncopool/internal/method/notation"
	"tolvera.example/oncopool/internal/method/profile"
	"tolvera.example/oncopool/internal/testbed/require"
)

// A term that the grammar accepts and that nobody has classified would be shown to the reader and ignored by the rules.
func TestEveryTermIsReadOrDeclaredNeutral(t *testing.T) {
	read := slices.Concat(loadRules().pretreatedTerms, loadRules().resistanceTerms)
	for _, r := range loadRules().listRules() {
		read = slices.Concat(read, r.Qualifiers, r.ExceptQualifiers)
	}
	for _, dimension := range [...]profile.Dimension{profile.DimensionStage, profile.DimensionLine} { // see getOwnValue
		for _, value := range profile.Dimensions[dimension].Values {
			read = append(read, dimension.FormatQualifier(value))
		}
	}
	var neutral []string
	for line := range strings.Lines(string(require.Value(os.ReadFile("testdata/neutral_terms.txt")))) {
		if line = strings.TrimSpace(line); line != "" && line[0] != '#' {
			neutral = append(neutral, strings.Split(line, ", ")...)
		}
	}
	terms := notation.ListTerms()
	for _, term := range terms {
		if isRead, isNeutral := slices.Contains(read, term), slices.Contains(neutral, term); isRead == isNeutral {
			t.Errorf("term %q: isRead = %t, isNeutral = %t", term, isRead, isNeutral)
		}
	}
	for _, term := range neutral {
		if !slices.Contains(terms, term) {
			t.Errorf("the neutral term %q is no term of the grammar", term)
		}
	}
}
