package form

import (
	"slices"
	"testing"

	"tolvera.example/oncopool/internal/coordinator/input"
	"tolvera.example/oncopool/internal/method/definition"
	"tolvera.example/oncopool/internal/method/profile"
	"tolvera.example/oncopool/internal/testbed/require"
)

// The two levels rank findings differently, so a choice that is automatic at one level is explicit at the other.
func TestReopenedProfileKeepsItsMatchesAtEachLevel(t *testing.T) {
	findings := profile.SplitBiomarkers("ERBB2:amp MET:amp PIK3CA:H1047R CLDN18:positive FGFR2:fusion")
	for _, level := range []string{"", profile.LevelClass, profile.LevelRegimen} {
		parser := &input.Parser{Definition: definition.DefaultDefinition(), IsCatalogGene: func(string) bool { return false }, RefinesProfiles: true}
		for _, cancerType := range []string{"IDC", "STAD", "IHCH"} {
			for _, unmatched := range findings[2:] {
				stated := profile.Profile{CancerType: cancerType, TherapyLevel: level}
				state := State{Profile: stated, Entries: []Entry{
					{Text: findings[0].String(), Origin: Reopened}, {Text: findings[1].String(), Origin: Reopened}, {Text: unmatched.String(), Origin: ReopenedContext},
				}}
				stated.Biomarkers, stated.Context = findings[:2], []profile.Biomarker{unmatched}
				expected := require.Value(parser.NormalizeConsultation(stated))
				if actual := Parse(parser, state).Profile; !slices.Equal(actual.Biomarkers, expected.Biomarkers) {
					t.Errorf("%s with the context %s reopens as %s", expected.Key(), unmatched, actual.Key())
				}
			}
		}
	}
}
