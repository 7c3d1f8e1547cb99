package consultation

import (
	"strings"
	"testing"

	"tolvera.example/oncopool/client"
	"tolvera.example/oncopool/internal/coordinator/answertext"
	"tolvera.example/oncopool/internal/testbed/require"
)

func TestTextAdvisesNoRetryBesideAPendingFollowUp(t *testing.T) {
	result := buildFrom(t, map[string]string{"q": "site_coverage"}, false)
	result.FollowUps = []client.FollowUp{{FirstQueryID: "q", State: client.FollowUpPending}}
	var text strings.Builder
	require.NoError(t, result.WriteText(&text))
	require.Equal(t, strings.Contains(text.String(), "Follow-up of q: pending"), true)
	require.Equal(t, strings.Contains(text.String(), "Ask again once the sites are back"), false)
}

func TestAdviceWaitsForNoSiteAfterAnUnchangedFollowUp(t *testing.T) {
	for state, isSiteAwaited := range map[string]bool{client.FollowUpUnchanged: false, client.FollowUpExpired: true} {
		result := buildFrom(t, map[string]string{"q": "site_coverage"}, false)
		result.Exact.View.CanRetry = true
		result.SetFollowUpLinks(client.FollowUpLinks{FollowUps: []client.FollowUp{{FirstQueryID: "q", State: state}}})
		var text strings.Builder
		require.NoError(t, result.WriteText(&text))
		for _, output := range []string{text.String(), result.Summary.Cautions} {
			require.Equal(t, strings.Contains(output, "Ask again once the sites are back"), isSiteAwaited)
			require.Equal(t, strings.Contains(output, "asking again may find more"), !isSiteAwaited)
		}
	}
}

func TestSummaryOfABroadenedConsultationKeepsTheExactAnswersWarnings(t *testing.T) {
	newWarnedResult := func(warnings ...string) *Result {
		return &Result{Answer: &client.Answer{}, View: &answertext.AnswerView{Unranked: []answertext.ViewRow{{}}, Warnings: warnings}}
	}
	built := &Consultation{Exact: newWarnedResult("shared", "own"), Broader: newWarnedResult("shared")}
	if cautions := built.buildSummary("q").Cautions; !strings.HasPrefix(cautions, "Warning: shared. For the exact profile: Warning: own.") {
		t.Errorf("the cautions are %q, expected each warning once", cautions)
	}
}
