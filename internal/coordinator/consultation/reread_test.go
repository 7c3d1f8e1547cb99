package consultation

import (
	"context"
	"slices"
	"testing"

	"tolvera.example/oncopool/client"
	"tolvera.example/oncopool/internal/method/answer"
	"tolvera.example/oncopool/internal/method/definition"
	"tolvera.example/oncopool/internal/testbed/require"
)

// isReadAsIncomplete reads a consultation of which only savedIDs have answers, each with too few sites.
func isReadAsIncomplete(t *testing.T, level string, savedIDs ...string) bool {
	tumor := client.Profile{CancerType: "GB", Stage: "IV", Line: 2, TherapyLevel: level}
	request := Request{QueryID: "q", Interpretation: client.Interpretation{Profile: tumor, Relaxations: definition.DefaultDefinition().ListRelaxations(tumor)}}
	built, err := Build(t.Context(), request, func(_ context.Context, queryID string, tumor client.Profile) (*client.Answer, error) {
		if !slices.Contains(savedIDs, queryID) {
			return nil, ErrNotAsked
		}
		method := map[string]any{"version": float64(answer.MethodVersion5)}
		return &client.Answer{QueryID: queryID, Profile: tumor, Method: method, Reasons: []string{"too_few_sites"}}, nil
	})
	require.NoError(t, err)
	return built.Summary.Incomplete != ""
}

func TestReadOfACutOffConsultationIsMarked(t *testing.T) {
	require.Equal(t, isReadAsIncomplete(t, client.LevelRegimen, "q", "q:c"), true)
	require.Equal(t, isReadAsIncomplete(t, "", "q", "q:any_line"), true)
	require.Equal(t, isReadAsIncomplete(t, "", "q", "q:any_line", "q:any_stage"), false)
	require.Equal(t, isReadAsIncomplete(t, client.LevelRegimen, "q"), false)
}

// The store has the same records after a query that did not ask for broadening.
func TestKnownIssueConsultationCutOffAtItsFirstStepIsReadUnmarked(t *testing.T) {
	require.KnownIssue(t, isReadAsIncomplete(t, "", "q"), true, false)
}
