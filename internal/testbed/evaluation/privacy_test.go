package evaluation

import (
	"math"
	"slices"
	"strings"
	"sync"
	"testing"

	"tolvera.example/oncopool/internal/method/profile"
	"tolvera.example/oncopool/internal/testbed/require"
)

// isSelectionTarget selects the targets for the whole answer across outages, which are the known issue below.
func isSelectionTarget(check Check) bool {
	return strings.Contains(check.Name, "by the whole answer") && !strings.Contains(check.Name, "import")
}

// The study's control arm shows that the same attack succeeds on unrounded figures.
func TestPooledAnswersIsolateNoPatient(t *testing.T) {
	report := require.Value(Run(Options{Seed: 1, Studies: []string{StudyPrivacy, StudyNoise}, TrialCount: 50, QueryCount: 500, SiteCount: 14, MaxCaseCount: 1000}))
	if len(report.Checks) == 0 || slices.ContainsFunc(report.Checks, func(check Check) bool { return !check.IsMet && !isSelectionTarget(check) }) {
		t.Fatalf("expected every other target than those for the whole answer across outages to be met:\n%s", report.FormatMarkdown())
	}
}

// scoreOutageAtSixtySites returns the scores of the rates alone and of the whole answer, for the endpoint that discloses most.
var scoreOutageAtSixtySites = sync.OnceValues(func() (rates, wholeAnswer isolationScore) {
	// These are the options of the small network in docs/privacy.md.
	options := &Options{Seed: 3, TrialCount: 300, SiteCount: 60, MaxCaseCount: 2500}
	network := require.Value(options.newNetwork(options.SiteCount))
	exact := require.Value(buildPolicyNetwork(network, options.Seed, 0))
	targets := slices.DeleteFunc(require.Value(exact.drawTargets(network, options, false)), func(t target) bool {
		return profile.Endpoints[t.endpoint] != profile.EndpointResponse
	})
	scores := scoreComparison(exact, &outageComparison, targets, []figureRule{ratesRule, defaultRule}, options.Seed)
	return scores[0], scores[1]
})

func TestRatesIsolateFewOutcomesAcrossAnOutage(t *testing.T) {
	if rates, _ := scoreOutageAtSixtySites(); rates.isolated.computePercent() > outageComparison.maxIsolatedPercent {
		t.Errorf("the rates isolate %s, expected at most %v%%", rates.formatCell(), outageComparison.maxIsolatedPercent)
	}
}

// At even prior odds, a likelihood ratio of 10 is right in 10 of 11 cases. An observer that is right less often overstates what it knows.
func TestObserverIsRightAsOftenAsItClaims(t *testing.T) {
	const minPercent = 100.0 * isolatingRatio / (isolatingRatio + 1)
	if _, wholeAnswer := scoreOutageAtSixtySites(); wholeAnswer.right.count == 0 || wholeAnswer.right.computePercent() < minPercent {
		t.Errorf("the whole answer isolates %s, expected at least %.0f%% of right verdicts", wholeAnswer.formatCell(), minPercent)
	}
}

// The status and the leading set have no offset, and one outcome can change them.
func TestKnownIssueLeadingSetIsolatesOutcomes(t *testing.T) {
	_, wholeAnswer := scoreOutageAtSixtySites()
	require.KnownIssue(t, wholeAnswer.isolated.computePercent() > outageComparison.maxIsolatedPercent, false, true)
}

// Rows of regimens and refined profiles are smaller, and give an observer more answers that hold one patient.
func TestKnownIssueRegimenAnswersIsolateOutcomes(t *testing.T) {
	options := &Options{Seed: 1, TrialCount: 50, SiteCount: 14, MaxCaseCount: 1000}
	network := require.Value(options.newNetwork(options.SiteCount))
	exact := require.Value(buildPolicyNetwork(network, options.Seed, 0))
	exact.hasNamedDimensions = true
	targets := slices.DeleteFunc(require.Value(exact.drawTargets(network, options, false)), func(t target) bool {
		return profile.Endpoints[t.endpoint] != profile.EndpointResponse
	})
	scores := scoreComparison(exact, &outageComparison, targets, []figureRule{ratesRule, defaultRule}, options.Seed)
	if scores[0].isolated.computePercent() > outageComparison.maxIsolatedPercent {
		t.Errorf("the rates isolate %s, expected at most %v%%", scores[0].formatCell(), outageComparison.maxIsolatedPercent)
	}
	require.KnownIssue(t, scores[1].isolated.computePercent() > outageComparison.maxIsolatedPercent, false, true)
}

// Without an answer that lacks the target, no shift is more likely than the true one. A small excess would add up over an observer's hundreds of rows.
func TestAnswersWithTheTargetAloneFavorNoShift(t *testing.T) {
	const radius, deviation = 0.5, 0.1
	for name, with := range map[string][]observation{
		"64 rates":  slices.Repeat([]observation{{-0.05, 0.05, deviation}}, maxAnswerCount),
		"selection": {{-0.02, 0.01, radius / 64}},
	} {
		computeLikelihood := newShiftLikelihood(with, nil, radius)
		for _, shift := range []float64{-0.02, 0.003, 0.05} {
			if logRatio := computeLikelihood(shift) - computeLikelihood(0); math.Abs(logRatio) > 1e-4 {
				t.Errorf("%s: the shift %v has a log likelihood ratio of %v, expected 0", name, shift, logRatio)
			}
		}
	}
}
