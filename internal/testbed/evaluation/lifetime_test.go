package evaluation

import (
	"os"
	"reflect"
	"testing"

	"tolvera.example/oncopool/internal/testbed/require"
)

func newSmallPanelStudy(lifetime LifetimeOptions) *panelStudy {
	options := &Options{Seed: 1, SiteCount: 100, MaxCaseCount: 30_000, Lifetime: lifetime}
	return &panelStudy{Options: options, network: require.Value(options.newNetwork(options.SiteCount))}
}

func TestLifetimeOfSmallSites(t *testing.T) {
	t.Parallel()
	study := newSmallPanelStudy(LifetimeOptions{MonthCount: 8, DailyQuestionCount: 500, SiteSizes: []int{300, 1500}, HistoryDirectory: t.TempDir()})
	require.NoError(t, study.runPanel(nil))
	for _, history := range study.histories {
		for month, m := range history.Months {
			if m.Spent == 0 || m.Spent > m.Limit || m.RefusedRareCount > 0 {
				t.Errorf("%s, month %d: %d of %d points spent and %d rare profiles refused", history.formatName(), month+1, m.Spent, m.Limit, m.RefusedRareCount)
			}
		}
		last := history.Months[len(history.Months)-1]
		requireWithin(t, history.formatName()+": sum of the patients' points", history.Exposure.Sum, float64(last.Spent)-1e-6, float64(last.Spent)+1e-6)
		// The limit is 25 points for each patient, and those who have withdrawn keep their points.
		meanPoints := 25 * float64(last.Spent) / float64(last.Limit)
		requireWithin(t, history.formatName()+": mean of the patients' points", history.Exposure.Mean, 0.99*meanPoints, 1.01*meanPoints)
	}
	requireWithin(t, "patients retained in the last month, %", study.histories[1].Months[7].computeRetainedPercent(), 55, 100)

	simulated := study.histories
	t.Run("stored histories", func(t *testing.T) {
		study.OnProgress = func(step string) { t.Errorf("a stored site was simulated again: %s", step) }
		require.NoError(t, study.collectHistories(study.Lifetime.listSiteKinds(false)))
		if !reflect.DeepEqual(study.histories, simulated) {
			t.Error("the stored histories differ from the simulated ones")
		}
		require.NoError(t, os.WriteFile(study.getHistoryPath(simulated[0].siteKind), []byte("{}"), 0o600))
		if _, err := study.readHistory(simulated[0].siteKind); err == nil {
			t.Error("a history without months was accepted")
		}
	})
	t.Run("whole network", func(t *testing.T) {
		study.OnProgress, study.Lifetime.SampleInterval = nil, 200
		require.NoError(t, study.writeHistory(simulated[0]))
		require.NoError(t, study.runPanel(newHeldOutModel()))
		for index, history := range study.histories {
			last := history.Months[7]
			ratio := study.spentPercents[7][index] / (100 * float64(last.Spent) / float64(last.Limit))
			requireWithin(t, history.formatName()+": the network model's spending over that of the single site", ratio, 0.5, 2)
		}
	})
}

func TestKnownIssueSmallPacketsRetainTooFewPatients(t *testing.T) {
	t.Parallel()
	study := newSmallPanelStudy(LifetimeOptions{MonthCount: 3, DailyQuestionCount: 500, SiteSizes: []int{1500}})
	require.NoError(t, study.runPanel(nil))
	require.KnownIssue(t, study.histories[0].Months[2].computeRetainedPercent() >= minRetainedPercent, true, false)
}
