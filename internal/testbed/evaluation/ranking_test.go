package evaluation

import (
	"slices"
	"strings"
	"testing"

	"tolvera.example/oncopool/internal/method/answer"
)

func findRegime(name string) *regime {
	regimes := slices.Concat(calibrationRegimes, confoundingRegimes, prescribingRegimes, ownLineRegimes)
	return &regimes[slices.IndexFunc(regimes, func(r regime) bool { return r.name == name })]
}

func scoreNamedRegime(name string, trialCount int) *regimeScore {
	return scoreRegime(newHeldOutModel(), findRegime(name), answer.MethodVersion3, &Options{Seed: 1, TrialCount: trialCount}, nil)
}

// requireTargets applies the command's targets to the named regimes.
func requireTargets(t *testing.T, trialCount int, names ...string) {
	t.Helper()
	report := &Report{}
	reportRankings(t.Name(), mapInParallel(len(names), func(index int) *regimeScore { return scoreNamedRegime(names[index], trialCount) }), report)
	if len(report.ListMisses()) > 0 {
		t.Errorf("expected no miss:\n%s", report.FormatMarkdown())
	}
}

func TestIntervalsAreCalibrated(t *testing.T) {
	t.Parallel()
	m := newHeldOutModel()
	for _, r := range calibrationRegimes {
		if !r.hasAccuracyTargets() || r.caseCount > 20_000 || r.hasOutstandingTherapy {
			continue
		}
		var baseline baselineScore
		figures := scoreRegime(m, &r, answer.MethodVersion3, &Options{Seed: 1, TrialCount: 150}, baseline.addTrial).current.figures
		requireWithin(t, r.name+": coverage", figures.coverage.computePercent(), 92, 98)
		requireWithin(t, r.name+": bias", figures.bias.computePercent(), -1, 1)
		// Inverse-variance pooling is biased toward 50% where a site has few courses of a therapy, so it needs many therapies and low rates to show.
		if r.therapyCount == 0 && r.equalRate < 0.4 && !strings.HasPrefix(r.name, "similar") {
			requireWithin(t, r.name+": bias of inverse variance", baseline.inverseVariance.bias.computePercent(), 2, 20)
		}
		if r.dominantShare > 0.5 {
			requireWithin(t, r.name+": coverage of summed counts", baseline.summedCounts.coverage.computePercent(), 0, 85)
			requireWithin(t, r.name+": coverage of the exact fit", baseline.hierarchical.coverage.computePercent(), 89, 100)
		}
	}
}

func TestAdjustmentCorrectsRecordedConfounders(t *testing.T) {
	t.Parallel()
	for _, r := range confoundingRegimes {
		score := scoreNamedRegime(r.name, 100)
		rightIfClear := score.current.rightIfClear
		requireWithin(t, r.name+": wrong and clear", float64(rightIfClear.count)-rightIfClear.sum, 0, 5)
		if r.hasAccuracyTargets() && !r.hasEqualTherapies() {
			requireWithin(t, r.name+": wrong sets", score.current.wrong.computePercent(), 0, 5)
			requireWithin(t, r.name+": interval coverage", getCoverage(score), 92, 98)
		}
	}
	requireWithin(t, "wrong sets without a confounder", scoreNamedRegime("none", 500).current.wrong.computePercent(), 0, 1)
}

func TestUnrecordedConfounderAndInvertingSitesDoNoWorseThanMethodVersion3(t *testing.T) {
	t.Parallel()
	requireTargets(t, 1000, "all, and an unrecorded one", "none: 3 of 12 sites invert outcomes", "Simpson: 6 sites, 1,200 cases")
}

func TestConfoundingStudyChecksEveryTargetRepeatably(t *testing.T) {
	t.Parallel()
	options := Options{Seed: 1, Studies: []string{StudyConfounding}, TrialCount: 5, QueryCount: 2000, SiteCount: 10, MaxCaseCount: 10_000}
	report, err := Run(options)
	if err != nil {
		t.Fatal(err)
	}
	if len(report.Checks) != 17 || !report.Checks[14].IsMet {
		t.Errorf("expected 17 targets, and that of the target-gene rule to be met:\n%s", report.FormatMarkdown())
	}
	options.IsTuning = true
	first, _ := Run(options)
	if second, _ := Run(options); first.FormatMarkdown() != second.FormatMarkdown() {
		t.Error("equal options give different reports")
	}
}

func TestWrongSetsAreRareWithLittleEvidenceAndConfinedTherapies(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"all recorded: 30 sites, 2,000 cases", "confined therapies: 30 sites, 6,000 cases", "none: 30 sites, 500 cases"} {
		score := scoreNamedRegime(name, 1000)
		requireWithin(t, name+": wrong sets", score.current.wrong.computePercent(), 0, 5)
		requireWithin(t, name+": right sets", score.current.right.computePercent(), 85, 100)
		requireWithin(t, name+": wrong leaders of method version 3", score.previous.wrongFirst.computePercent(), 10, 100)
	}
}

func TestIntervalsCoverAndClearIsRightWithConfinedTherapies(t *testing.T) {
	t.Parallel()
	score := scoreNamedRegime("confined therapies: 30 sites, 6,000 cases", 1000)
	requireWithin(t, "coverage", getCoverage(score), 93, 98)
	requireWithin(t, "coverage of method version 3", score.previous.figures.coverage.computePercent(), 0, 85)
	requireWithin(t, "right if clear", score.current.rightIfClear.computePercent(), 95, 100)
	requireWithin(t, "clear", score.current.separated.computePercent(), 30, 100)
}

func TestIntervalsCoverWhereFewSitesDifferMuch(t *testing.T) {
	t.Parallel()
	requireWithin(t, "interval coverage", getCoverage(scoreNamedRegime("Simpson: 6 sites, 1,200 cases", 4000)), 93, 98)
}

func TestSmallCohortsFindAStrongTherapyAndRarelyAnEqualOne(t *testing.T) {
	t.Parallel()
	requireTargets(t, 1000, "none: 3 sites of 3 or 4, 75% against 20%", "3 equal therapies: 3 sites of 3 or 4", "2 equal therapies: 30 sites, 500 cases")
}

func TestIntervalCoversAnOutstandingTherapy(t *testing.T) {
	t.Parallel()
	requireTargets(t, 500, "one outstanding therapy: 30 sites, 500 cases", "one outstanding therapy with 0.7% of the courses", "one outstanding therapy, no comparisons")
}

func TestMethodVersion3MissesTheRankingTargets(t *testing.T) {
	t.Parallel()
	for name, expected := range map[string]string{
		"none: 30 sites, 500 cases":                 "wrong sets, %",
		"confined therapies: 30 sites, 6,000 cases": "interval coverage with confined therapies",
		"all recorded":                              "escalations from 400 sites",
		"2 equal therapies: 30 sites, 500 cases":    "suggestions among equal therapies",
	} {
		score, report := scoreNamedRegime(name, 100), &Report{}
		score.current, score.previous = score.previous, score.current
		reportRankings(name, []*regimeScore{score}, report)
		if !slices.ContainsFunc(report.ListMisses(), func(check Check) bool { return strings.HasPrefix(check.Name, expected) }) {
			t.Errorf("expected a miss of %q:\n%s", expected, report.FormatMarkdown())
		}
	}
}

func TestNoiseLeavesMostSuggestions(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"all recorded, with noise of variance 1", "that noise, 9 unused therapies: 30 sites, 2,000 cases"} {
		requireWithin(t, name+": right sets", scoreNamedRegime(name, 200).current.right.computePercent(), 80, 100)
	}
}

func TestLeaderOfOneLineRarelyGivesAWrongSet(t *testing.T) {
	t.Parallel()
	requireTargets(t, 100, "leader of one of two disjoint lines: 30 sites, 6,000 cases", "leader of one of three lines: 400 sites, 5,000 cases",
		"leader of one of two equal lines: 30 sites, 6,000 cases", "leader of one line with 70% of the patients: 30 sites, 6,000 cases")
}
