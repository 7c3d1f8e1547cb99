package consultation

import (
	"strings"
	"testing"

	"tolvera.example/oncopool/client"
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
