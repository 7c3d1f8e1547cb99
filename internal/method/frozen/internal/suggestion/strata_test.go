package suggestion

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/testbed/require"
)

func decideAcrossStrata(assessments assessmentsByName, sites []evidence.SiteResult) testDecision {
	inputs := newInputs("response", assessments, sites)
	inputs.SpansStrata = true
	return decideInputs(inputs)
}

func TestLeadInOneStageIsNotSuggestedForAll(t *testing.T) {
	const escalation = "no_clear_benefit"
	for _, test := range []struct {
		name, expected string
		assessments    assessmentsByName
		strata         []string
	}{
		{"equal therapies elsewhere", escalation, nil, []string{"a 16/20, b 6/20", "b 9/30, c 12/%d"}},
		{"one rival, half of the patients", escalation, nil, []string{"a 20/25, b 8/25", "b 15/%d"}},
		{"70% of the patients", escalation, nil, []string{"a 56/70, b 21/70", "b 3/10, c 12/%d"}},
		{"70% of the patients, and one rival", escalation, nil, []string{"a 43/53, b 17/%d", "b 14/43"}},
		{"70% of the patients, and a best therapy elsewhere", "a b", nil, []string{"a 56/70, b 28/70", "b 8/20, c 4/%d"}},
		{"a small share of the largest stage", escalation, nil, []string{"a 12/14, b 30/100, c 12/%d", "b 12/40, c 6/20"}},
		{"95% of the patients", "a", nil, []string{"a 56/70, b 21/70, c 12/%d", "b 2/5, c 1/4"}},
		{"a best therapy elsewhere", "b a", nil, []string{"a 32/40, b 16/40, c 4/20", "b 28/70, c 6/%d"}},
		{"one rival, and a poor therapy elsewhere", escalation, nil, []string{"a 40/50, b 10/33", "c 2/%d"}},
		{"one rival, and a good therapy elsewhere", "a c", nil, []string{"a 40/50, b 10/33", "c 32/%d"}},
		{"disjoint lines", "a c", nil, []string{"a 40/50, b 15/50", "c 25/50, d 8/%d"}},
		{"a combination", "b d a", nil, []string{"a+d 19/20, b 10/20", "b 30/60, c 8/%d"}},
		{"a lone therapy elsewhere", escalation, nil, []string{"a 10/12, c 1/10", "b 14/%d"}},
		{"a lone therapy elsewhere that has failed", "a b:failed", assessmentsByName{"b": {Standing: standingFailed}}, []string{"a 10/12, c 1/10", "b 14/%d"}},
		{"targeted", "a", assessmentsByName{"a": targeted}, []string{"a 16/20, b 6/20", "b 9/30, c 12/%d"}},
		{"every stage", "a", nil, []string{"a 16/20, b 6/20", "a 24/30, b 9/30, c 12/%d"}},
		{"Simpson's paradox at 9 to 1", "a", nil, []string{"a 5/5, b 35/%d", "a 24/50, b 1/5"}},
		{"uneven use in two stages", "a", nil, []string{"a 56/70, b 15/%d", "a 7/9, b 21/70"}},
		{"no recorded stage", "a", nil, []string{"a 16/20", "b 6/%d"}},
		{"a third without a stage", "a", nil, []string{"a 32/40, b 12/40, c 12/%d", "a 16/20", "b 6/20", "c 6/25"}},
	} {
		d := decideAcrossStrata(test.assessments, newStratified(20, test.strata...))
		if actual := summarize(d); actual != test.expected || strings.Contains(d.headline, stratumAdvice) == slices.Contains([]string{"a", "a b:failed"}, test.expected) {
			t.Errorf("%s: decision = %q with the headline %q, expected %q", test.name, actual, d.headline, test.expected)
		}
	}
}

func TestAvoidableObjectionLeavesTheOtherLeader(t *testing.T) {
	objected := Assessment{Standing: standingEligible, Objection: "it was adjuvant"}
	avoidable := objected
	avoidable.IsAvoidable = true
	tied, ahead := newDistinct(20, "a 21/40, b 20/40, c 8/%d"), newDistinct(20, "a 34/40, b 20/40, c 8/%d")
	d := decide("response", assessmentsByName{"a": avoidable}, tied)
	require.Equal(t, summarize(d), "b")
	require.Equal(t, strings.Contains(d.headline, "a may be as good or better, but is left out of that comparison: it was adjuvant."), true)
	require.Equal(t, summarize(decide("response", assessmentsByName{"a": objected}, tied)), "no_clear_benefit")
	require.Equal(t, summarize(decide("response", assessmentsByName{"a": avoidable}, ahead)), "no_clear_benefit")
}

func TestStandardReplacesAnAvoidableTargetedLeader(t *testing.T) {
	standard, sites := Assessment{Standing: standingTargeted, RequiredFor: "EGFR"}, newDistinct(20, "a 34/40, b 20/40, c 8/%d")
	avoidable := Assessment{Standing: standingTargeted, Objection: "it was adjuvant", IsAvoidable: true}
	d := decide("response", assessmentsByName{"a": avoidable, "b": standard}, sites)
	require.Equal(t, summarize(d), "b")
	require.Equal(t, strings.Contains(d.headline, "a may be as good or better"), true)
	require.Equal(t, summarize(decide("response", assessmentsByName{"a": avoidable, "b": targeted}, sites)), "no_clear_benefit")
	avoidable.Standing = standingEligible
	require.Equal(t, summarize(decide("response", assessmentsByName{"a": avoidable, "b": standard}, sites)), "no_clear_benefit")
}

func TestAvoidableRivalCompetesWithTheStandard(t *testing.T) {
	assessments := assessmentsByName{
		"a": {Standing: standingTargeted, Objection: "it was adjuvant", IsAvoidable: true},
		"b": {Standing: standingTargeted, RequiredFor: "EGFR"},
		"c": {Standing: standingEligible, Objection: "it was adjuvant", IsAvoidable: true},
	}
	require.Equal(t, summarize(decide("response", assessments, newDistinct(20, "a 36/40, b 12/40, c 28/40, d 2/%d"))), "no_clear_benefit")
	require.Equal(t, summarize(decide("response", assessments, newDistinct(20, "a 36/40, b 24/40, c 12/%d"))), "b")
	d := decide("response", assessments, newDistinct(20, "a 36/40, b 20/40, c 21/40, d 2/%d"))
	require.Equal(t, summarize(d), "b")
	require.Equal(t, strings.Count(d.headline, "may be as good or better"), 2)
}

// Sites that give a more often also have more patients in its stage.
func TestLeadInOneStageIsBoundAtSitesOfUnequalCaseMix(t *testing.T) {
	for _, otherCount := range []int{24, 44} {
		var sites []evidence.SiteResult
		for index := range 20 {
			count := 5 + index%4*5
			sites = append(sites, newStratified(1, fmt.Sprintf("a %d/%d, b 2/5", count*4/5, count), fmt.Sprintf("b 7/%d", otherCount+index%5))...)
		}
		require.Equal(t, summarize(decideAcrossStrata(nil, sites)), "no_clear_benefit")
	}
}
