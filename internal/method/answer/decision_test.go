package answer_test

import (
	"fmt"
	"slices"
	"testing"

	"tolvera.example/oncopool/internal/method/answer"
	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/method/profile"
)

var (
	testTherapies = []profile.Therapy{
		{Name: "platinum"},
		{Name: "taxane"},
		{Name: "egfr_inhibitor", TargetGenes: []string{"EGFR"}},
		{Name: "endocrine", Prerequisites: []profile.Biomarker{{Gene: "ER", Variant: "positive"}}},
	}
	stratifiedProfile = profile.Profile{CancerType: "LUAD", Stage: "IV", Line: 1}
	egfrProfile       = profile.Profile{CancerType: "LUAD", Biomarkers: []profile.Biomarker{{Gene: "EGFR", Variant: "L858R"}}}
)

// newIncluded returns count sites with the given pairs of responders and non-responders.
func newIncluded(count int, pairs ...int32) []evidence.SiteResult {
	packet := evidence.Packet{EvidenceVersion: 1, Responders: make([]int32, len(testTherapies)), NonResponders: make([]int32, len(testTherapies))}
	for therapy := range len(pairs) / 2 {
		packet.Responders[therapy], packet.NonResponders[therapy] = pairs[2*therapy], pairs[2*therapy+1]
		packet.PatientCount += pairs[2*therapy] + pairs[2*therapy+1]
	}
	reply := evidence.Reply{State: evidence.Included, CatalogBound: evidence.RoundUpToBound(int(packet.PatientCount)), Packet: packet}
	return slices.Repeat([]evidence.SiteResult{{Reply: reply}}, count)
}

func newAbstained(count int, bound int32) []evidence.SiteResult {
	return slices.Repeat([]evidence.SiteResult{{Reply: evidence.Reply{State: evidence.Abstained, CatalogBound: bound}}}, count)
}

func newUnheard(count int, reason evidence.Reason, bound int32) []evidence.SiteResult {
	site := evidence.SiteResult{Reply: evidence.Reply{State: evidence.Refused, Reason: reason, CatalogBound: bound}, CanReply: reason == evidence.ReasonLate}
	if reason == evidence.ReasonLate || reason == evidence.ReasonOffline {
		site.State = evidence.Missing
	}
	return slices.Repeat([]evidence.SiteResult{site}, count)
}

func newInputs(p profile.Profile, groups ...[]evidence.SiteResult) *answer.Inputs {
	inputs := &answer.Inputs{QueryID: "query-1", Hospital: "site-000", Profile: p, Therapies: testTherapies, Sites: slices.Concat(groups...)}
	for index := range inputs.Sites {
		inputs.Sites[index].Name, inputs.Sites[index].Region = fmt.Sprintf("site-%03d", index), fmt.Sprint("region-", index%3)
	}
	return inputs
}

// summarize lists the reasons or the ranking, and then whatever else is set.
func summarize(d *answer.Decision) string {
	words := slices.Clone(d.Reasons)
	for _, entry := range d.Ranking {
		if entry.IsTiedWithLeader {
			entry.Therapy = "=" + entry.Therapy
		}
		words = append(words, entry.Therapy)
	}
	if d.Status == answer.StatusSuggestion {
		words = append(append(words, d.Separation), d.ReversalPossible...)
	}
	for _, therapy := range d.Withheld {
		words = append(words, "withheld:"+therapy)
	}
	for index, isSet := range []bool{d.IsReorderedWithinSites, d.MissingCouldChangeTop, d.ShouldWait} {
		if isSet {
			words = append(words, []string{"reordered", "flagged", "waits"}[index])
		}
	}
	return fmt.Sprint(words)
}

func TestDecide(t *testing.T) {
	const late, offline, overBudget = evidence.ReasonLate, evidence.ReasonOffline, evidence.ReasonBudgetExhausted
	common, nearTie := newIncluded(40, 12, 8, 5, 15), slices.Concat(newIncluded(38, 12, 8, 12, 8, 0, 0, 2, 18), newIncluded(2, 13, 7, 12, 8))
	others := newAbstained(20, 0)
	newHolders := func(count int) []evidence.SiteResult { return newIncluded(count, 1, 3, 0, 0, 5, 1) }
	receptorNegative := stratifiedProfile
	receptorNegative.Context = []profile.Biomarker{{Gene: "ER", Variant: "negative"}}

	for _, test := range []struct {
		name     string
		inputs   *answer.Inputs
		expected string
	}{
		{"separated", newInputs(stratifiedProfile, common), "[platinum taxane clear]"},
		{"an exact tie keeps the therapy order", newInputs(stratifiedProfile, newIncluded(10, 6, 4, 6, 4, 0, 0, 1, 9)), "[platinum =taxane endocrine close]"},
		{"no sites", newInputs(stratifiedProfile), "[site_coverage too_few_sites too_few_patients]"},
		{"nobody holds cases", newInputs(stratifiedProfile, others), "[too_few_sites too_few_patients]"},
		{"two sites", newInputs(stratifiedProfile, common[:2]), "[too_few_sites]"},
		{"four courses of each therapy", newInputs(stratifiedProfile, newIncluded(4, 1, 0, 0, 1, 0, 1)), "[too_few_patients]"},
		{"a therapy at one site is not ranked", newInputs(stratifiedProfile, common, newIncluded(1, 0, 0, 0, 0, 0, 0, 2, 40)), "[platinum taxane clear]"},
		{"an unranked rival prevents clear", newInputs(stratifiedProfile, common, newIncluded(1, 0, 0, 0, 0, 0, 0, 4, 0)), "[platinum taxane close]"},
		{"equal therapies", newInputs(stratifiedProfile, newIncluded(10, 2, 8, 2, 8)), "[no_clear_benefit]"},

		{"site coverage of exactly 0.8", newInputs(stratifiedProfile, common, newUnheard(10, offline, 0)), "[platinum taxane clear]"},
		{"site coverage lost", newInputs(stratifiedProfile, common, newUnheard(11, offline, 0), newUnheard(1, late, 64)), "[site_coverage]"},
		{"site coverage curable", newInputs(stratifiedProfile, common, newUnheard(11, late, 0)), "[site_coverage waits]"},
		{"large site offline", newInputs(stratifiedProfile, common, newUnheard(1, offline, 512)), "[evidence_coverage]"},
		{"large site late", newInputs(stratifiedProfile, common, newUnheard(1, late, 512)), "[evidence_coverage waits]"},
		{"a late site cannot offset a large offline one", newInputs(stratifiedProfile, common, newUnheard(1, offline, 512), newUnheard(1, late, 64)), "[evidence_coverage]"},
		{"large site over budget", newInputs(stratifiedProfile, common, newUnheard(1, overBudget, 512)), "[evidence_coverage budget_exhausted]"},
		{"small site over budget", newInputs(stratifiedProfile, common, newUnheard(1, overBudget, 4)), "[platinum taxane clear]"},
		{"a filter lowers the estimate", newInputs(stratifiedProfile, common, newAbstained(20, 512), newUnheard(1, offline, 512)), "[platinum taxane clear]"},
		{"late site, separated", newInputs(stratifiedProfile, common, newUnheard(1, late, 64)), "[platinum taxane clear]"},
		{"late site, near tie", newInputs(stratifiedProfile, nearTie, newUnheard(1, late, 64)), "[platinum =taxane endocrine close flagged waits]"},
		{"offline site, near tie", newInputs(stratifiedProfile, nearTie, newUnheard(1, offline, 64)), "[platinum =taxane endocrine close flagged]"},

		{"rare variant", newInputs(egfrProfile, newHolders(3), others), "[egfr_inhibitor platinum clear]"},
		{"rare variant, holder late", newInputs(egfrProfile, newHolders(2), others, newUnheard(1, late, 16)), "[evidence_coverage decisive_site_missing too_few_sites waits]"},
		{"rare variant, holder offline", newInputs(egfrProfile, newHolders(2), others, newUnheard(1, offline, 16)), "[evidence_coverage decisive_site_missing too_few_sites]"},
		{"a late holder cannot make three", newInputs(egfrProfile, others, newUnheard(1, late, 16)), "[evidence_coverage too_few_sites too_few_patients]"},
		{"rare variant, covered but decisive", newInputs(stratifiedProfile, newIncluded(5, 4, 3, 4, 3, 0, 0, 0, 2), others, newUnheard(1, offline, 4)), "[decisive_site_missing]"},

		{"reversal across sites", newInputs(stratifiedProfile, newIncluded(20, 70, 30, 8, 2), newIncluded(20, 1, 9, 20, 80)), "[taxane =platinum close sites reordered]"},
		{"no site gave both", newInputs(stratifiedProfile, newIncluded(20, 14, 6), newIncluded(20, 0, 0, 4, 16)), "[platinum taxane close sites]"},
		{"stage and line open", newInputs(profile.Profile{CancerType: "LUAD"}, common), "[platinum taxane close stage line]"},
		{"line open", newInputs(profile.Profile{CancerType: "LUAD", Stage: "IV"}, newIncluded(40, 10, 10, 5, 15)), "[platinum taxane close line]"},
		{"line open, beyond its bound", newInputs(profile.Profile{CancerType: "LUAD", Stage: "IV"}, newIncluded(40, 16, 4, 4, 16)), "[platinum taxane clear]"},
		{"targeted, well separated", newInputs(egfrProfile, newIncluded(40, 8, 12, 0, 0, 14, 6)), "[egfr_inhibitor platinum clear]"},
		{"targeted, less separated", newInputs(egfrProfile, newIncluded(40, 8, 12, 0, 0, 11, 9)), "[egfr_inhibitor platinum close stage line]"},
		{"off target in a minority", newInputs(stratifiedProfile, newIncluded(40, 12, 8, 5, 15, 3, 0)), "[platinum taxane clear withheld:egfr_inhibitor]"},
		{"off target in most", newInputs(stratifiedProfile, newIncluded(40, 2, 8, 0, 0, 14, 6)), "[egfr_inhibitor platinum clear]"},
		{"prerequisite contradicted", newInputs(receptorNegative, newIncluded(40, 15, 5, 2, 18, 0, 0, 16, 4)), "[platinum taxane clear]"},
	} {
		t.Run(test.name, func(t *testing.T) {
			if actual := summarize(answer.Decide(test.inputs)); actual != test.expected {
				t.Errorf("decision = %s, expected %s", actual, test.expected)
			}
		})
	}
}

func TestCoverageFigures(t *testing.T) {
	// H = 400 and the heard bounds sum to 640, so E = 32 × 443 / 640 = 22.15 and the coverage is 0.9475.
	decision := answer.Decide(newInputs(stratifiedProfile, newIncluded(20, 6, 4, 2, 8), newUnheard(1, evidence.ReasonOffline, 32)))
	if decision.SiteCoverage != 0.952381 || decision.EvidenceCoverage != 0.94 {
		t.Errorf("coverage = %v and %v, expected 0.952381 and 0.94", decision.SiteCoverage, decision.EvidenceCoverage)
	}
}

func TestOneCourseDoesNotShowInTheFigures(t *testing.T) {
	sites := newIncluded(40, 12, 8, 5, 15)
	before := answer.Decide(newInputs(stratifiedProfile, sites, newIncluded(1, 0, 0, 2, 3))).Ranking[1]
	after := answer.Decide(newInputs(stratifiedProfile, sites, newIncluded(1, 0, 0, 2, 4))).Ranking[1]
	if before != after || before.PatientCount != 805 {
		t.Errorf("figures change from %+v to %+v, expected both with 805 patients", before, after)
	}
}

func TestWarningsFollowTheRanking(t *testing.T) {
	p := stratifiedProfile
	p.PriorTherapies = []string{"platinum", "endocrine"}
	warnings := answer.Decide(newInputs(p, newIncluded(40, 12, 8, 5, 15))).Warnings
	if len(warnings) != 1 || warnings[0].Code != profile.WarningPriorTherapy || warnings[0].Therapy != "platinum" {
		t.Errorf("warnings = %+v, expected one about platinum as a prior therapy", warnings)
	}
}
