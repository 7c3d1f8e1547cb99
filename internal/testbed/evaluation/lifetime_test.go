package evaluation

import (
	"testing"

	"tolvera.example/oncopool/internal/testbed/require"
)

func TestLifetimeOfSmallSites(t *testing.T) {
	t.Parallel()
	options := &Options{Seed: 1, SiteCount: 100, MaxCaseCount: 30_000, Lifetime: LifetimeOptions{
		MonthCount: 8, DailyQuestionCount: 500, SiteSizes: []int{300, 1500},
	}}
	sites := require.Value(simulateLifetime(options, require.Value(options.newNetwork(options.SiteCount)), false))
	for _, site := range sites {
		for month, m := range site.months {
			if m.spent == 0 || m.spent > m.limit || m.refusedRareCount > 0 {
				t.Errorf("%s, month %d: %d of %d points spent and %d rare profiles refused", site.formatName(), month+1, m.spent, m.limit, m.refusedRareCount)
			}
		}
		var exposureSum float64
		for _, exposure := range site.exposures {
			exposureSum += exposure
		}
		spent := float64(site.months[len(site.months)-1].spent)
		requireWithin(t, site.formatName()+": sum of the patients' points", exposureSum, spent-1e-6, spent+1e-6)
	}
	requireWithin(t, "patients retained in the last month, %", sites[1].months[7].computeRetainedPercent(), 55, 100)
}
