package suggestion

import (
	"testing"

	"tolvera.example/oncopool/internal/testbed/require"
)

// Therapy a was given only in the early stage, where it leads. The packets do not say which stage that is.
func TestKnownIssueLeadInOneStageIsSuggestedForAll(t *testing.T) {
	d := decide("response", nil, newStratified(20, "a 16/20, b 6/20", "b 9/30, c 12/%d"))
	require.KnownIssue(t, summarize(d) == "a", false, true)
}
