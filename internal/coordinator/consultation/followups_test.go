package consultation

import (
	"fmt"
	"testing"

	"tolvera.example/oncopool/client"
	"tolvera.example/oncopool/internal/testbed/require"
)

func TestBothLevelsOfEachProfileAreFollowed(t *testing.T) {
	tumor := client.Profile{CancerType: "GB", Line: 1, TherapyLevel: client.LevelRegimen}
	outcomes := map[string]string{"q": "too_few_sites", "q:c": "too_few_sites", "q:any_line": "ample", "q:any_line:c": "ample"}
	require.Equal(t, fmt.Sprint(buildForProfile(t, tumor, outcomes, false).ListFollowedIDs()), "[q q:any_line q:any_line:c q:c]")
	tumor.TherapyLevel = ""
	require.Equal(t, fmt.Sprint(buildForProfile(t, tumor, outcomes, false).ListFollowedIDs()), "[q q:any_line]")
}

func TestSummaryLabelsTheFollowUpOfABroaderProfile(t *testing.T) {
	summary := SummarizeFollowUps([]client.FollowUp{
		{State: client.FollowUpPending, FirstQueryID: "q"},
		{State: client.FollowUpChanged, FirstQueryID: "q:any_line:c", QueryID: "a", Headline: "platinum is suggested"},
		{State: client.FollowUpChanged, FirstQueryID: "q:c", QueryID: "b", Headline: "taxane is suggested"},
	})
	require.Equal(t, summary, "follow-up pending; follow-up changed: a (broader profile: platinum is suggested); follow-up changed: b (taxane is suggested)")
}
