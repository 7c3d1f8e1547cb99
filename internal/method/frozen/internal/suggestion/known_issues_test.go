package suggestion

import (
	"slices"
	"testing"

	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/testbed/require"
)

// Therapy a was given only in a line with 70% of the patients, who are in two stages. Ordinary confounding gives the same packets.
func TestKnownIssueLeadInSeveralStrataIsSuggestedForAll(t *testing.T) {
	sites := newStratified(20, "a 24/30, b 12/%d", "a 32/40, b 7/23", "b 3/10, c 12/%d")
	require.KnownIssue(t, summarize(decideAcrossStrata(nil, sites)) == "a", false, true)
}

// listShownRates returns the rates by therapy of one answer to sites for each of 100 release ids.
func listShownRates(sites []evidence.SiteResult) (ratesByAnswer []map[string]float64) {
	for releaseID := range byte(100) {
		sites[0].Packet.ReleaseID[0] = releaseID
		d, rates := decide("response", nil, sites), map[string]float64{}
		for _, row := range slices.Concat(d.Ranking, d.Unranked) {
			rates[row.Therapy] = row.ResponseRate
		}
		ratesByAnswer = append(ratesByAnswer, rates)
	}
	return ratesByAnswer
}

// Therapy a has 66 successes of 120, and b 22 of 50. Their privacy offsets are independent, and an escalation imposes no order.
func TestKnownIssueOffsetsReverseTheRatesOfAnEscalation(t *testing.T) {
	sites := slices.Concat(newIncluded(6, "a 7/12, b 2/5"), newIncluded(2, "a 6/12, b 2/5"), newIncluded(2, "a 6/12, b 3/5"))
	isReversed := func(rates map[string]float64) bool { return rates["b"] >= rates["a"]+0.09 }
	require.KnownIssue(t, slices.ContainsFunc(listShownRates(sites), isReversed), false, true)
}

// Therapy c has 5 successes of 30. The prior pulls its rate toward those of a and b, and the offset has a deviation of about 11 points.
func TestKnownIssueSmallRowIsShownFarAboveItsCounts(t *testing.T) {
	sites := slices.Concat(newIncluded(5, "a 3/10, b 3/10, c 1/3"), newIncluded(5, "a 3/10, b 3/10, c 0/3"))
	isOverstated := func(rates map[string]float64) bool { return rates["c"] >= 0.3 }
	require.KnownIssue(t, slices.ContainsFunc(listShownRates(sites), isOverstated), false, true)
}
