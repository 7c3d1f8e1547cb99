package consultation

import (
	"testing"

	"tolvera.example/oncopool/client"
	"tolvera.example/oncopool/internal/testbed/require"
)

func TestSummaryLabelsTheFollowUpOfABroaderProfile(t *testing.T) {
	summary := SummarizeFollowUps([]client.FollowUp{
		{State: client.FollowUpPending, FirstQueryID: "q"},
		{State: client.FollowUpChanged, FirstQueryID: "q:any_line:c", QueryID: "a", Headline: "platinum is suggested"},
		{State: client.FollowUpChanged, FirstQueryID: "q:c", QueryID: "b", Headline: "taxane is suggested"},
	})
	require.Equal(t, summary, "follow-up pending; follow-up changed: a (broader profile: platinum is suggested); follow-up changed: b (taxane is suggested)")
}
