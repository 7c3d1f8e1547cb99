package answer_test

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"

	"tolvera.example/oncopool/client"
	"tolvera.example/oncopool/internal/method/answer"
	"tolvera.example/oncopool/internal/method/eligibility"
	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/method/profile"
	"tolvera.example/oncopool/internal/testbed/answergen"
)

var (
	testTherapies = []eligibility.Therapy{
		{Name: "platinum"},
		{Name: "taxane"},
		{Name: "egfr_inhibitor", TargetGenes: []string{"EGFR"}},
		{Name: "anti_pd1"},
	}
	stratifiedProfile = profile.Profile{CancerType: "LUAD", Stage: "IV", Line: 1}
	egfrProfile       = profile.Profile{CancerType: "LUAD", Biomarkers: []profile.Biomarker{{Gene: "EGFR", Variant: "L858R"}}}
)

func newStratum(pairs ...int32) answergen.Stratum {
	stratum := answergen.NewStrata(1, len(testTherapies))[0]
	for therapy := range len(pairs) / 2 {
		stratum.Responders[therapy], stratum.NonResponders[therapy] = pairs[2*therapy], pairs[2*therapy+1]
	}
	return stratum
}

func newStratified(count int, strata ...answergen.Stratum) []evidence.SiteResult {
	return slices.Repeat([]evidence.SiteResult{{Reply: evidence.Reply{State: evidence.Included, Packet: answergen.NewPacket(strata...)}}}, count)
}

// newIncluded returns count sites with the given pairs of responders and non-responders in one stratum.
func newIncluded(count int, pairs ...int32) []evidence.SiteResult {
	return newStratified(count, newStratum(pairs...))
}

func newAbstained(count int) []evidence.SiteResult {
	return slices.Repeat([]evidence.SiteResult{{Reply: evidence.Reply{State: evidence.Abstained}}}, count)
}

func newUnheard(count int, reason evidence.Reason, bound int32) []evidence.SiteResult {
	site := evidence.SiteResult{Reply: evidence.Reply{State: evidence.Refused, Reason: reason}, Bound: bound, CanReply: reason == evidence.ReasonLate}
	if reason == evidence.ReasonLate || reason == evidence.ReasonOffline || reason == evidence.ReasonShed {
		site.State = evidence.Missing
	}
	return slices.Repeat([]evidence.SiteResult{site}, count)
}

func newInputs(p profile.Profile, groups ...[]evidence.SiteResult) *answer.Inputs {
	inputs := &answer.Inputs{MethodVersion: testedMethodVersion, QueryID: "query-1", Hospital: "site-000", Profile: p, Therapies: testTherapies, Sites: slices.Concat(groups...)}
	for index := range inputs.Sites {
		inputs.Sites[index].Name, inputs.Sites[index].Region = fmt.Sprintf("site-%03d", index), fmt.Sprint("region-", index%3)
	}
	return inputs
}

// summarize lists the reasons or the ranking, and then whatever else is set.
func summarize(d *answer.Decision) string {
	words := slices.Clone(d.Reasons)
	for _, entry := range d.Frozen.Ranking {
		if entry.IsTiedWithLeader {
			entry.Therapy = "=" + entry.Therapy
		}
		words = append(words, entry.Therapy)
	}
	if d.Status == answer.StatusSuggestion {
		words = append(words, d.Frozen.Separation)
	}
	words = append(words, d.Frozen.ReversalPossible...)
	for _, row := range d.Frozen.Unranked {
		words = append(words, strings.TrimSuffix("-"+row.Therapy+":"+row.Reason, ":"+answer.ReasonNoClearBenefit))
	}
	for index, isSet := range []bool{d.MissingCouldChangeTop, d.ShouldWait, d.ShedCouldChangeResult} {
		if isSet {
			words = append(words, []string{"flagged", "waits", "shed"}[index])
		}
	}
	return fmt.Sprint(words)
}

type decisionTest struct {
	name     string
	inputs   *answer.Inputs
	expected string
}

func runDecisionTests(t *testing.T, tests []decisionTest) {
	for _, test := range tests {
		if actual := summarize(decideWithAnyVersion(test.inputs)); actual != test.expected {
			t.Errorf("%s: decision = %s, expected %s", test.name, actual, test.expected)
		}
	}
}

func newLungInputs(groups ...[]evidence.SiteResult) *answer.Inputs {
	return newInputs(stratifiedProfile, groups...)
}

func decideWithAnyVersion(inputs *answer.Inputs) *answer.Decision {
	return answergen.Decide(inputs, eligibility.AssessTherapies(inputs.Profile, inputs.Therapies))
}

func setVersion2(inputs *answer.Inputs) *answer.Inputs {
	inputs.MethodVersion = answer.MethodVersion2
	return inputs
}

var commonSites = newIncluded(40, 12, 8, 5, 15)

func TestHeadlineRules(t *testing.T) {
	afterEGFRInhibitor := egfrProfile
	afterEGFRInhibitor.PriorTherapies = []string{"egfr_inhibitor"}
	runDecisionTests(t, []decisionTest{
		{"separated", newLungInputs(commonSites), "[platinum taxane clear]"},
		{"nine sites are too few for clear", newLungInputs(commonSites[:9]), "[platinum taxane close]"},
		{"a near tie", newLungInputs(newIncluded(10, 61, 39, 60, 40, 0, 0, 10, 90)), "[platinum =taxane anti_pd1 close]"},
		{"no sites", newLungInputs(), "[site_coverage too_few_sites too_few_patients]"},
		{"nobody holds cases", newLungInputs(newAbstained(20)), "[too_few_sites too_few_patients]"},
		{"two sites", newLungInputs(commonSites[:2]), "[too_few_sites]"},
		{"four courses of each therapy", newLungInputs(newIncluded(4, 1, 0, 0, 1, 0, 1)), "[too_few_patients]"},
		{"a therapy at one site is not shown", newLungInputs(commonSites, newIncluded(1, 0, 0, 0, 0, 0, 0, 2, 40)), "[platinum taxane clear]"},
		{"equal therapies have figures", newLungInputs(newIncluded(10, 7, 3, 7, 3)), "[no_clear_benefit -platinum -taxane]"},
		{"a single therapy has figures and no lead", newLungInputs(newIncluded(40, 18, 2)), "[no_clear_benefit -platinum]"},
		{"rare variant", newInputs(egfrProfile, newIncluded(3, 0, 1, 0, 0, 3, 0)), "[egfr_inhibitor close]"},

		{"a failed therapy", newInputs(afterEGFRInhibitor, newIncluded(40, 8, 12, 3, 17, 16, 4)), "[platinum taxane clear -egfr_inhibitor:failed]"},
		{"only a failed therapy", newInputs(afterEGFRInhibitor, newIncluded(40, 0, 0, 0, 0, 16, 4)), "[no_clear_benefit -egfr_inhibitor:failed]"},
		{"off target in a minority", newLungInputs(newIncluded(40, 12, 8, 5, 15, 3, 0)), "[platinum taxane close -egfr_inhibitor:off_target]"},
		{"off target and hardly better", newLungInputs(newIncluded(40, 12, 8, 5, 15, 2, 1)), "[platinum taxane close -egfr_inhibitor:off_target]"},
		{"off target in a third", newLungInputs(newIncluded(40, 7, 5, 2, 10, 11, 1)), "[no_clear_benefit -egfr_inhibitor:off_target -platinum -taxane]"},
		{"off target in most", newLungInputs(newIncluded(40, 2, 8, 0, 0, 14, 6)), "[no_clear_benefit -egfr_inhibitor:off_target -platinum]"},
		{"ten lucky patients", newLungInputs(commonSites, newIncluded(5, 12, 8, 5, 15, 0, 0, 2, 0)), "[platinum taxane close -anti_pd1:few_patients]"},
		{"a minority that is as good", newLungInputs(commonSites, newIncluded(10, 12, 8, 5, 15, 0, 0, 2, 1)), "[platinum taxane close -anti_pd1:few_patients]"},
		{"a minority that is far better", newLungInputs(newIncluded(40, 8, 12, 5, 15, 0, 0, 1, 0)), "[anti_pd1 platinum taxane close]"},
		{"3% of the courses, but over 100", newLungInputs(newIncluded(40, 40, 60, 25, 75, 0, 0, 3, 2)), "[anti_pd1 platinum taxane clear]"},
		{"a targeted minority", newInputs(egfrProfile, newIncluded(10, 40, 60, 0, 0, 2, 1)), "[egfr_inhibitor platinum close]"},

		{"reversal across sites", newLungInputs(newIncluded(20, 60, 40, 8, 2), newIncluded(20, 1, 9, 30, 70)), "[taxane platinum clear]"},
		{"reversal across strata", newLungInputs(newStratified(20, newStratum(60, 40, 8, 2), newStratum(1, 9, 30, 70))), "[taxane platinum clear]"},
		{"no stratum has both", newLungInputs(newStratified(20, newStratum(18, 2), newStratum(0, 0, 2, 18))), "[platinum taxane close case_mix]"},
		{"two of twelve sites invert outcomes", newLungInputs(newIncluded(10, 30, 10, 10, 30), newIncluded(2, 10, 30, 30, 10)), "[platinum taxane close sites]"},
		{"the large site inverts outcomes", newLungInputs(newIncluded(1, 38, 112, 120, 30), newIncluded(2, 3, 1, 1, 3)), "[no_clear_benefit sites -taxane -platinum]"},
	})
}

func TestUnheardSites(t *testing.T) {
	const late, offline, shed, overBudget = evidence.ReasonLate, evidence.ReasonOffline, evidence.ReasonShed, evidence.ReasonBudgetExhausted
	nearTie := slices.Concat(newIncluded(38, 12, 8, 12, 8, 0, 0, 2, 18), newIncluded(2, 13, 7, 12, 8))
	others := newAbstained(20)
	smallSites := slices.Concat(newUnheard(1, overBudget, 4), newUnheard(1, late, 64), newUnheard(1, shed, 64))
	newHolders := func(count int) []evidence.SiteResult { return newIncluded(count, 1, 3, 0, 0, 5, 1) }
	runDecisionTests(t, []decisionTest{
		{"site coverage of exactly 0.8", newLungInputs(commonSites, newUnheard(10, offline, 0)), "[platinum taxane clear]"},
		{"site coverage lost", newLungInputs(commonSites, newUnheard(11, offline, 0), newUnheard(1, late, 64)), "[site_coverage]"},
		{"site coverage attainable", newLungInputs(commonSites, newUnheard(11, late, 0)), "[site_coverage waits]"},
		{"site coverage shed", newLungInputs(commonSites, newUnheard(11, shed, 0)), "[site_coverage shed]"},
		{"duplicates do not count", newLungInputs(commonSites, newUnheard(20, evidence.ReasonDuplicate, 0)), "[platinum taxane clear]"},
		{"the uncovered patients of a duplicate count", newLungInputs(commonSites, newUnheard(1, evidence.ReasonDuplicate, 512)), "[evidence_coverage]"},
		{"version 2 ignores them", setVersion2(newLungInputs(commonSites, newUnheard(20, evidence.ReasonDuplicate, 512))), "[platinum taxane clear]"},
		{"large site offline", newLungInputs(commonSites, newUnheard(1, offline, 512)), "[evidence_coverage]"},
		{"large site late", newLungInputs(commonSites, newUnheard(1, late, 512)), "[evidence_coverage waits]"},
		{"large site shed", newLungInputs(commonSites, newUnheard(1, shed, 512)), "[evidence_coverage shed]"},
		{"unknown site offline", newLungInputs(commonSites, newUnheard(1, offline, evidence.UnknownBound)), "[evidence_coverage]"},
		{"unknown site late", newLungInputs(commonSites, newUnheard(1, late, evidence.UnknownBound)), "[evidence_coverage waits]"},
		{"a late site cannot offset a large offline one", newLungInputs(commonSites, newUnheard(1, offline, 512), newUnheard(1, late, 64)), "[evidence_coverage]"},
		{"large site over budget", newLungInputs(commonSites, newUnheard(1, overBudget, 512)), "[evidence_coverage budget_exhausted]"},
		{"small sites", newLungInputs(commonSites, newUnheard(1, overBudget, 4), newUnheard(1, late, 8), newUnheard(1, shed, 4)), "[platinum taxane clear]"},
		{"two of 42 sites", newLungInputs(commonSites, newUnheard(1, late, 32), newUnheard(1, shed, 32)), "[platinum taxane clear]"},
		{"two with 7% of the patients", newLungInputs(commonSites, newUnheard(1, late, 64), newUnheard(1, shed, 64)), "[platinum taxane clear flagged]"},
		{"three of 43 sites could bring a therapy", newLungInputs(commonSites, smallSites), "[platinum taxane clear flagged]"},
		{"version 2 ignores that", setVersion2(newLungInputs(commonSites, smallSites)), "[platinum taxane clear]"},
		{"late site with 3%, near tie", newLungInputs(nearTie, newUnheard(1, late, 80)), "[platinum =taxane anti_pd1 close flagged waits]"},
		{"late site below 3%, near tie", newLungInputs(nearTie, newUnheard(1, late, 64)), "[platinum =taxane anti_pd1 close flagged]"},
		{"shed site below 3%, near tie", newLungInputs(nearTie, newUnheard(1, shed, 64)), "[platinum =taxane anti_pd1 close flagged shed]"},
		{"offline site, near tie", newLungInputs(nearTie, newUnheard(1, offline, 80)), "[platinum =taxane anti_pd1 close flagged]"},
		{"nearly a suggestion, late site below 3%", newLungInputs(newIncluded(10, 11, 10, 10, 10), newUnheard(1, late, 12)), "[no_clear_benefit -platinum -taxane flagged waits]"},
		{"nearly a suggestion", newLungInputs(newIncluded(10, 11, 10, 10, 10), newUnheard(1, late, 40)), "[no_clear_benefit -platinum -taxane flagged waits]"},
		{"rare variant, holder late", newInputs(egfrProfile, newHolders(2), others, newUnheard(1, late, 16)), "[evidence_coverage too_few_sites waits]"},
		{"rare variant, holder offline", newInputs(egfrProfile, newHolders(2), others, newUnheard(1, offline, 16)), "[evidence_coverage too_few_sites]"},
		{"a late holder would remove a reason", newInputs(egfrProfile, others, newUnheard(1, late, 16)), "[evidence_coverage too_few_sites too_few_patients waits]"},
		{"a shed holder would remove a reason", newInputs(egfrProfile, others, newUnheard(1, shed, 16)), "[evidence_coverage too_few_sites too_few_patients shed]"},
		{"a late holder cannot make three", newInputs(egfrProfile, commonSites[:1], others, newUnheard(1, late, 4)), "[too_few_sites too_few_patients]"},
		{"one packet could lift a rare rival", newLungInputs(newIncluded(3, 6, 4, 0, 1), newIncluded(2, 5, 5, 0, 1), newIncluded(1, 1, 1, 2, 0), others, newUnheard(1, offline, 4)), "[decisive_site_missing]"},
		{"a strong lead in sparse evidence", newInputs(egfrProfile, newHolders(5), others, newUnheard(1, offline, 4)), "[egfr_inhibitor platinum close case_mix]"},
		{"covered but decisive", newLungInputs(newIncluded(5, 5, 1, 5, 1, 0, 0, 0, 4), others, newUnheard(1, offline, 4)), "[decisive_site_missing]"},
	})
}

func TestEvidenceCoverageIsDecidedExactlyAndShownRoundedDown(t *testing.T) {
	for bound, expected := range map[int32]float64{0: 1, 1: 0.95, 18: 0.95, 19: 0.9, 40: 0.9, 41: 0.85, evidence.UnknownBound: 0} {
		decision := answer.Decide(newLungInputs(newIncluded(18, 6, 4, 2, 8), newUnheard(1, evidence.ReasonOffline, bound)))
		if decision.SiteCoverage != 0.947368 || decision.EvidenceCoverage != expected || decision.HasFigures() != (bound <= 40) {
			t.Errorf("bound %d beside 360 patients gives %+v, expected the evidence coverage %v", bound, decision.Frozen.Outcome, expected)
		}
	}
}

func TestOneCourseDoesNotShowInTheFigures(t *testing.T) {
	sites := newIncluded(40, 12, 8, 5, 15)
	before := answer.Decide(newInputs(stratifiedProfile, sites, newIncluded(1, 0, 0, 2, 3))).Frozen.Ranking[1]
	after := answer.Decide(newInputs(stratifiedProfile, sites, newIncluded(1, 0, 0, 2, 4))).Frozen.Ranking[1]
	if before != after || before.PatientCount != 805 {
		t.Errorf("figures change from %+v to %+v, expected both with 805 patients", before, after)
	}
}

func TestHeadlineStatesTheCaveats(t *testing.T) {
	resistant := egfrProfile
	resistant.Context = []profile.Biomarker{{Gene: "EGFR", Variant: "C797S"}}
	combined := newIncluded(40, 12, 8, 5, 15)
	combined[0].Packet.CombinationCourses[0] = 11 // The sites share this array.
	for expected, inputs := range map[string]*answer.Inputs{
		"platinum ranks first, with a clear lead. It was mostly given in combination.": newLungInputs(combined),
		"C797S":             newInputs(resistant, commonSites),
		"Sites disagree":    newLungInputs(newIncluded(10, 30, 10, 10, 30), newIncluded(2, 10, 30, 30, 10)),
		"Site site-040 was": newLungInputs(commonSites, newUnheard(1, evidence.ReasonOffline, evidence.UnknownBound)),
	} {
		var document client.Answer
		if err := json.Unmarshal(newRecord(inputs).AnswerJSON(), &document); err != nil || !strings.Contains(document.Headline, expected) {
			t.Errorf("headline %q with error %v, expected one with %q", document.Headline, err, expected)
		}
	}
}
