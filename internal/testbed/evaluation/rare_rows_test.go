package evaluation

import (
	"slices"
	"strings"
	"testing"

	"tolvera.example/oncopool/internal/method/answer"
)

// A regimen list has a few common rows and many rare ones. Here each rare one has about 7 courses, and is 5 points below the best.
func TestRareRowsSeldomLeadOverABetterCommonOne(t *testing.T) {
	t.Parallel()
	r := &regime{siteCount: 20, caseCount: 600, tau: 0.3, rareUsage: 0.035, adjustRates: func(rates []float64) {
		copy(rates, slices.Repeat([]float64{0.35}, len(rates)))
		rates[0] = 0.4
	}}
	m, random := newHeldOutModel(), newRandom(1, "rare rows")
	var onlyRareRows average
	for range 1000 {
		decision := m.drawTrial(r, random).decide(answer.MethodVersion)
		members := decision.Frozen.Ranking[:len(decision.LeadingSet)]
		onlyRareRows.addEvent(len(members) > 0 && !slices.ContainsFunc(members, func(row answer.Row) bool { return row.PatientCount >= 20 }))
	}
	requireWithin(t, "suggestions of only rare rows", onlyRareRows.computePercent(), 0, 0.5)
}

func TestUnevenPrescribingGivesFewWrongSetsAndHonestProbabilities(t *testing.T) {
	t.Parallel()
	for _, r := range prescribingRegimes {
		score := scoreRegime(newHeldOutModel(), &r, answer.MethodVersion4, &Options{Seed: 1, TrialCount: 150}, nil)
		requireWithin(t, r.name+": wrong sets", score.current.wrong.computePercent(), 0, 5)
		if r.equalRate == 0 {
			requireWithin(t, r.name+": right sets", score.current.right.computePercent(), 35, 100)
			requireWithin(t, r.name+": stated minus right", score.current.statedProbability.computePercent()-score.current.rightIfSuggested.computePercent(), -100, 3)
		}
		if strings.Contains(r.name, "60 and 55%") {
			requireWithin(t, r.name+": wrong sets of method 4", score.previous.wrong.computePercent(), 15, 100)
		}
	}
}
