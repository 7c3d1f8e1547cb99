package evaluation

import (
	"slices"
	"testing"

	"tolvera.example/oncopool/internal/method/answer"
	"tolvera.example/oncopool/internal/method/document"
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
		members := decision.Ranking[:len(decision.ListLeadingSet())]
		onlyRareRows.addEvent(len(members) > 0 && !slices.ContainsFunc(members, func(row document.Row) bool { return row.PatientCount >= 20 }))
	}
	requireWithin(t, "suggestions of only rare rows", onlyRareRows.computePercent(), 0, 0.5)
}
