package evaluation

import (
	"slices"
	"testing"

	"tolvera.example/oncopool/internal/testbed/require"
)

// The limits of these tests are the targets of the study, less three standard errors of their few trials.

func TestConsultationsFindRareVariantsAndRarelyEqualOnes(t *testing.T) {
	for _, v := range listVariantRegimes() {
		if v.variant.maxSize > 4 {
			continue
		}
		score := (&survivalRegime{name: v.name, variant: &v.variant, courseCount: 1500}).scoreClaims(11, 400)
		found := score.rightSets.computePercent()
		wrong := score.claims.computePercent() - found
		if found < v.minFoundPercent-7.5 || wrong > v.maxWrongPercent+3 {
			t.Errorf("%s: %.1f%% of right sets and %.1f%% of other claims", v.name, found, wrong)
		}
	}
}

func TestConsultationsRarelyClaimWithoutAnEffect(t *testing.T) {
	names := []string{
		"permuted outcomes", "8 equal, noise of variance 4", "confined to lines, equal, line open",
		"Simpson's paradox at 6 sites, equal",
	}
	scoredCount := 0
	for _, r := range commonRegimes {
		if !slices.Contains(names, r.name) {
			continue
		}
		scoredCount++
		if score := r.scoreClaims(12, 300); score.claims.computePercent() > 8.5 {
			t.Errorf("%s: %s of claims", r.name, score.claims.formatPercent(1))
		}
	}
	if scoredCount != len(names) {
		t.Errorf("scored %d of the regimes %q", scoredCount, names)
	}
}

func TestMissingSitesChangeNoConsultationSilently(t *testing.T) {
	var changedCount float64
	for _, r := range unsentRegimes {
		if r.siteCount > 0 {
			continue
		}
		score := r.scoreUnsent(13, 100)
		if changedCount += score.changed.sum; score.silentlyChanged.sum > 0 || score.flagged.computePercent() > 75 {
			t.Errorf("%v", score.formatRow(r.name))
		}
	}
	if changedCount < 30 {
		t.Errorf("only %v answers differ from those of all sites", changedCount)
	}
}

func TestConsultationStudiesRunThroughTheRealImport(t *testing.T) {
	report := require.Value(Run(Options{
		Seed: 1, Studies: []string{StudyConsultationClosing, StudyConsultationPrivacy},
		TrialCount: 2, QueryCount: 250, SiteCount: 10, MaxCaseCount: 300,
	}))
	if silent := report.Checks[0]; !silent.IsMet || len(report.Tables) != 2 {
		t.Errorf("expected both tables, and no silent change:\n%s", report.FormatMarkdown())
	}
}
