package suggestion

import (
	"testing"

	"tolvera.example/oncopool/internal/testbed/require"
)

// Therapy a was given only in a stage with 70% of the patients. Ordinary confounding gives the same packets.
func TestKnownIssueLeadInTheLargestStageIsSuggestedForAll(t *testing.T) {
	require.KnownIssue(t, summarize(decideAcrossStrata(nil, newStratified(20, "a 56/70, b 21/70", "b 3/10, c 12/%d"))) == "a", false, true)
}
