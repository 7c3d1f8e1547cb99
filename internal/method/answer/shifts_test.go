package answer_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"tolvera.example/oncopool/internal/method/answer"
	"tolvera.example/oncopool/internal/method/evidence"
)

func decideWithVersion4(groups ...[]evidence.SiteResult) *answer.Decision {
	inputs := newLungInputs(groups...)
	inputs.MethodVersion = answer.MethodVersion4
	return answer.Decide(inputs)
}

// Most courses are of platinum, whose outcomes hardly vary. The compared courses of the large sites vary far more.
func TestCommonFailingTherapyReversesNoComparison(t *testing.T) {
	for trial := range uint64(200) {
		random := rand.New(rand.NewPCG(1, trial))
		large := newIncluded(2+random.IntN(4), random.Int32N(5), 36, 14, 26, 0, 0, 90, 60)
		decision := decideWithVersion4(large, newIncluded(13, 0, 0, 1, 2), newIncluded(20+random.IntN(360), 0, 3+random.Int32N(10)))
		if !slices.Contains(decision.LeadingSet, "anti_pd1") {
			t.Errorf("trial %d: decision = %s, expected anti_pd1 in the leading set", trial, summarize(decision))
		}
	}
}

// platinum has 62% in the first stratum and fails in the second, the only one with taxane. The packets have no blocks.
func TestLargeShiftGivesNoSureLead(t *testing.T) {
	for name, sites := range newConfinedNetworks() {
		decision := decideWithVersion4(sites)
		rows, leadingSet := slices.Concat(decision.Frozen.Ranking, decision.Frozen.Unranked), decision.LeadingSet
		row := rows[slices.IndexFunc(rows, func(row answer.Row) bool { return row.Therapy == "taxane" })]
		if len(leadingSet) > 0 && !slices.Contains(leadingSet, "platinum") || decision.Frozen.Separation == answer.SeparationClear || row.Lower > 0.35 {
			t.Errorf("%s: decision = %s with %+v; expected no set without platinum, and an interval of taxane that holds its observed 35%%", name, summarize(decision), row.Figures)
		}
	}
}
