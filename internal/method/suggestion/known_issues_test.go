package suggestion

import (
	"testing"

	"tolvera.example/oncopool/internal/testbed/require"
)

// Therapy a was given only in a line with 70% of the patients, who are in two stages. Ordinary confounding gives the same packets.
func TestKnownIssueLeadInSeveralStrataIsSuggestedForAll(t *testing.T) {
	sites := newStratified(20, "a 24/30, b 12/%d", "a 32/40, b 7/23", "b 3/10, c 12/%d")
	require.KnownIssue(t, summarize(decideAcrossStrata(nil, sites)) == "a", false, true)
}
