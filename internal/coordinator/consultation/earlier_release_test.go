package consultation

import (
	"context"
	"strings"
	"testing"

	"tolvera.example/oncopool/client"
	"tolvera.example/oncopool/internal/method/answer"
	"tolvera.example/oncopool/internal/method/definition"
	"tolvera.example/oncopool/internal/method/profile"
	"tolvera.example/oncopool/internal/testbed/require"
)

// Method 4's releases took any_history before one_finding, and had no other_finding.
func TestConsultationOfAnEarlierReleaseKeepsItsBroaderAnswer(t *testing.T) {
	for _, test := range []struct {
		tumor                  client.Profile
		unaskedStep, finalStep string
	}{
		{client.Profile{CancerType: "COAD", Biomarkers: profile.SplitBiomarkers("MSI:high PIK3CA"), After: "irinotecan"}, "one_finding", "any_history"},
		{client.Profile{CancerType: "PAAD", Biomarkers: profile.SplitBiomarkers("KRAS:G12D PIK3CA:H1047R"), Line: 2}, "other_finding", "no_finding"},
	} {
		request := Request{QueryID: "q", Interpretation: client.Interpretation{Profile: test.tumor, Relaxations: definition.DefaultDefinition().ListRelaxations(test.tumor)}}
		// With method 5, a step without an answer was refused, and its consultation ended there.
		for version, expectedID := range map[int]string{answer.MethodVersion4: "q:" + test.finalStep, answer.MethodVersion5: "q"} {
			built, err := Build(t.Context(), request, func(_ context.Context, queryID string, tumor client.Profile) (*client.Answer, error) {
				saved := &client.Answer{QueryID: queryID, Profile: tumor, Method: map[string]any{"version": float64(version)}}
				switch queryID {
				case "q:" + test.unaskedStep:
					return nil, ErrNotAsked
				case "q:" + test.finalStep:
					saved.Ranking = []client.RankedTherapy{{Therapy: "anti_pd1"}}
				default:
					saved.Reasons = []string{"too_few_sites"}
				}
				return saved, nil
			})
			require.NoError(t, err)
			hasNote := strings.Contains(built.Summary.Cautions, "was not asked")
			if actualID := built.GetClosest().Answer.QueryID; actualID != expectedID || hasNote != (expectedID == "q") {
				t.Errorf("method %d without %s: the closest answer is %s, expected %s; the notes are %q", version, test.unaskedStep, actualID, expectedID, built.Notes)
			}
		}
	}
}

// The previous release showed the classes here. The choice of the level is not saved, and an upgraded network also asks
// by method 4 until its version is raised, so a read cannot tell such a consultation from a new one that must withhold the class.
func TestKnownIssueEarlierConsultationLosesItsSuggestionByClass(t *testing.T) {
	method := map[string]any{"version": float64(answer.MethodVersion4)}
	classes := &client.Answer{Method: method, LeadingSet: []string{"taxane"}, Ranking: []client.RankedTherapy{{Therapy: "taxane", PatientCount: 40}}}
	regimens := &client.Answer{Method: method, Unranked: []client.RankedTherapy{
		{Therapy: "docetaxel + abiraterone", Drugs: []string{"docetaxel", "abiraterone"}, Reason: "failed", PatientCount: 30},
		{Therapy: "docetaxel", Drugs: []string{"docetaxel"}, Reason: "no_clear_benefit", PatientCount: 10},
	}}
	require.KnownIssue(t, prefersRegimens(regimens, classes), false, true)
}
