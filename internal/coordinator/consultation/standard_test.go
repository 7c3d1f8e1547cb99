package consultation

import (
	"context"
	"slices"
	"strings"
	"testing"

	"tolvera.example/oncopool/client"
	"tolvera.example/oncopool/internal/coordinator/answertext"
	"tolvera.example/oncopool/internal/method/answer"
	"tolvera.example/oncopool/internal/method/definition"
	"tolvera.example/oncopool/internal/method/eligibility"
	"tolvera.example/oncopool/internal/method/profile"
	"tolvera.example/oncopool/internal/testbed/require"
)

// buildWithAnswers answers each query with the result of newAnswer for its id, and the warnings of the clinical rules.
func buildWithAnswers(t *testing.T, tumor client.Profile, newAnswer func(queryID string) client.Answer) *Consultation {
	network := definition.DefaultDefinition()
	request := Request{QueryID: "q", Interpretation: client.Interpretation{Profile: tumor, Relaxations: network.ListRelaxations(tumor)}}
	return require.Value(Build(t.Context(), request, func(_ context.Context, queryID string, tumor client.Profile) (*client.Answer, error) {
		answer := newAnswer(queryID)
		answer.QueryID, answer.Profile, answer.Headline = queryID, tumor, "A headline."
		answer.Warnings = eligibility.FindWarnings(tumor, network.ListAssessedRows(tumor), answer.LeadingSet)
		return &answer, nil
	}))
}

func newSuggestion(therapy string, patientCount int) client.Answer {
	return client.Answer{LeadingSet: []string{therapy}, Ranking: []client.RankedTherapy{{Therapy: therapy, PatientCount: patientCount}}}
}

func TestBroadeningGoesOnUntilTheStandardHasARow(t *testing.T) {
	for _, test := range []struct {
		line, patientCount   int
		standardID, expected string
	}{
		{2, 20, "q:any_line", "q:any_line"}, {2, 20, "q:any_stage", "q"}, {2, amplePatientCount, "q:any_line", "q"},
		{1, 20, "q:any_line", "q"}, {1, 20, "q:parent_type", "q:parent_type"},
	} {
		tumor := client.Profile{CancerType: "LUAD", Biomarkers: profile.SplitBiomarkers("KRAS:G12C"), Stage: "IV", Line: test.line}
		result := buildWithAnswers(t, tumor, func(queryID string) client.Answer {
			if queryID == test.standardID {
				return newSuggestion("kras_inhibitor", test.patientCount)
			}
			return newSuggestion("taxane", test.patientCount)
		})
		require.Equal(t, result.GetClosest().Answer.QueryID, test.expected)
		isDoubt := func(caveat string) bool { return strings.Contains(caveat, "does not confirm") }
		require.Equal(t, slices.ContainsFunc(result.Exact.View.Caveats, isDoubt), test.expected != "q")
	}
}

func TestMissingThirdHolderEndsTheBroadening(t *testing.T) {
	for mayHoldCases, expected := range map[bool]string{true: "q", false: "q:parent_type"} {
		result := buildWithAnswers(t, client.Profile{CancerType: "LUAS"}, func(queryID string) client.Answer {
			if queryID != "q" {
				return newSuggestion("taxane", amplePatientCount)
			}
			missing := []client.UnheardSite{{Site: "third", Reason: "offline", MayHoldCases: mayHoldCases}}
			return client.Answer{Reasons: []string{"too_few_sites"}, Included: make([]client.IncludedSite, 2), Missing: missing}
		})
		require.Equal(t, result.GetClosest().Answer.QueryID, expected)
		require.Equal(t, result.CanRetry, mayHoldCases)
	}
}

var offlineHolders = []client.UnheardSite{{Site: "center", Reason: "offline", MayHoldCases: true}}

func TestSearchForTheStandardReportsAnUnheardHolder(t *testing.T) {
	flagged := newSuggestion("taxane", 20)
	flagged.Missing, flagged.MissingCouldChangeTop = offlineHolders, true
	for _, step := range []client.Answer{{Reasons: []string{"evidence_coverage"}, Missing: offlineHolders}, flagged} {
		tumor := client.Profile{CancerType: "LUAD", Biomarkers: profile.SplitBiomarkers("KRAS:G12C"), Stage: "IV", Line: 2}
		result := buildWithAnswers(t, tumor, func(queryID string) client.Answer {
			if queryID == "q:any_line" {
				return step
			}
			return newSuggestion("taxane", 20)
		})
		require.Equal(t, strings.Contains(result.Summary.Cautions, "were not heard"), true)
		require.Equal(t, result.CanRetry, len(step.Reasons) > 0)
	}
}

func TestHolderThatCouldAddASuitableRowEndsTheBroadening(t *testing.T) {
	for _, test := range []struct {
		isFlagged              bool
		unsuitableID, expected string
	}{{true, "q", "q"}, {false, "q", "q:parent_type"}, {true, "q:parent_type", "q:parent_type"}, {false, "q:parent_type", "q:any_line"}} {
		result := buildWithAnswers(t, client.Profile{CancerType: "LUAD", Line: 2}, func(queryID string) client.Answer {
			switch queryID {
			case test.unsuitableID:
				barred := []client.RankedTherapy{{Therapy: "platinum", Reason: "failed", PatientCount: 400}}
				return client.Answer{
					Reasons: []string{"no_clear_benefit"}, Unranked: barred, Missing: offlineHolders, MissingCouldChangeTop: test.isFlagged,
					Method: map[string]any{"version": float64(answer.MethodVersion5)},
				}
			case "q":
				return client.Answer{Reasons: []string{"too_few_sites"}}
			}
			return newSuggestion("taxane", amplePatientCount)
		})
		require.Equal(t, result.GetClosest().Answer.QueryID, test.expected)
		require.Equal(t, result.CanRetry, test.isFlagged)
	}
}

func TestUncoveredPatientsOfADuplicateDoNotEndTheBroadening(t *testing.T) {
	for reason, expected := range map[string]string{"paused": "q", "duplicate": "q:parent_type"} {
		result := buildWithAnswers(t, client.Profile{CancerType: "LUAS"}, func(queryID string) client.Answer {
			if queryID != "q" {
				return newSuggestion("taxane", amplePatientCount)
			}
			refused := []client.UnheardSite{{Site: "fourth", Reason: reason, MayHoldCases: true}}
			return client.Answer{Reasons: []string{"decisive_site_missing", "too_few_patients"}, Included: make([]client.IncludedSite, 3), Refused: refused}
		})
		require.Equal(t, result.GetClosest().Answer.QueryID, expected)
	}
}

func TestClassesDoNotHideAHolderThatTheRegimensLack(t *testing.T) {
	regimens := &client.Answer{Reasons: []string{"evidence_coverage"}, Missing: []client.UnheardSite{{Site: "holder", Reason: "offline", MayHoldCases: true}}}
	classes := newSuggestion("taxane", amplePatientCount)
	require.Equal(t, prefersRegimens(regimens, &classes), true)
	classes.Included = []client.IncludedSite{{Site: "holder"}}
	require.Equal(t, prefersRegimens(regimens, &classes), false)
	regimens.Method = map[string]any{"version": float64(answer.MethodVersion5)}
	require.Equal(t, prefersRegimens(regimens, &classes), true)
}

func TestClassesDoNotReplaceTheBarredRegimensThatTheyRestOn(t *testing.T) {
	classes := newSuggestion("taxane", 60)
	for reason, expected := range map[string]bool{"failed": true, "negative_predictor": true, "off_target": false} {
		regimens := &client.Answer{Reasons: []string{"no_clear_benefit"}, Unranked: []client.RankedTherapy{
			{Therapy: "gemcitabine + nab-paclitaxel", Drugs: []string{"gemcitabine", "nab-paclitaxel"}, Reason: reason, PatientCount: 50},
			{Therapy: "docetaxel", Drugs: []string{"docetaxel"}, Reason: "no_clear_benefit", PatientCount: 10},
		}}
		require.Equal(t, prefersRegimens(regimens, &classes), expected)
	}
}

func TestTableOfEndpointsCallsNoUntriedDrugFailed(t *testing.T) {
	answer := &client.Answer{Headline: "A headline.", Unranked: []client.RankedTherapy{{Therapy: "enzalutamide", Reason: "failed"}}}
	detail := answertext.CompareEndpoints([]*client.Answer{answer}).Rows[0].Cells[0].DetailText
	require.Equal(t, strings.HasSuffix(detail, ", barred by a prior therapy"), true)
}
