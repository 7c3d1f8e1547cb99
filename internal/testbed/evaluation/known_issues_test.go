package evaluation

import (
	"slices"
	"testing"

	"tolvera.example/oncopool/internal/method/answer"
	"tolvera.example/oncopool/internal/testbed/require"
)

func scoreNamedRegime(name string, trialCount int) *leaderScore {
	index := slices.IndexFunc(leaderRegimes, func(r leaderRegime) bool { return r.name == name })
	_, score := scoreLeaders(newHeldOutModel(), &leaderRegimes[index].regime, &Options{Seed: 1, TrialCount: trialCount})
	return &score
}

func TestKnownIssueWrongLeaders(t *testing.T) {
	for _, name := range []string{"all recorded: 30 sites, 2,000 cases", "confined therapies: 30 sites, 6,000 cases"} {
		t.Run(name, func(t *testing.T) {
			score := scoreNamedRegime(name, 200)
			require.KnownIssue(t, score.wrong.computePercent() <= 5, true, false)
		})
	}
}

func TestKnownIssueNarrowIntervals(t *testing.T) {
	score := scoreNamedRegime("confined therapies: 30 sites, 6,000 cases", 200)
	require.KnownIssue(t, score.figures.coverage.computePercent() >= 93, true, false)
}

func TestKnownIssueNeedlessEscalationsInSmallNetworks(t *testing.T) {
	require.KnownIssue(t, scoreUnevenNetworks(answer.MethodVersion, 1, 1000, 0).needless.computePercent() <= 0.1, true, false)
}
