package suggestion

import (
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"

	"gonum.org/v1/gonum/stat"

	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/method/frozen/internal/document"
)

var testTherapies = []string{"a", "b", "c", "d"}

// newPacket returns the packet of one stratum. cohorts is like "a 3/4, b+c 1/5": per regimen, its successes and patients.
func newPacket(cohorts string) evidence.Packet {
	newCounts := func() []int32 { return make([]int32, len(testTherapies)) }
	packet := evidence.Packet{
		EvidenceVersion: 1, Responders: newCounts(), NonResponders: newCounts(), Excess: newCounts(), Overlap: newCounts(), CombinationCourses: newCounts(),
	}
	var partnerCounts [4][4]int32
	var courseTotal, successTotal int32
	for cohort := range strings.SplitSeq(cohorts, ", ") {
		var regimen string
		var successCount, patientCount int32
		if _, err := fmt.Sscanf(cohort, "%s %d/%d", &regimen, &successCount, &patientCount); err != nil {
			panic(err)
		}
		packet.PatientCount += patientCount
		members := document.NewTherapySet(testTherapies, strings.Split(regimen, "+"))
		for therapy := range members.All() {
			packet.Responders[therapy] += successCount
			packet.NonResponders[therapy] += patientCount - successCount
			packet.CombinationCourses[therapy] += patientCount * int32(min(members.Count()-1, 1))
			courseTotal, successTotal = courseTotal+patientCount, successTotal+successCount
			for partner := range (members &^ (1 << therapy)).All() {
				partnerCounts[therapy][partner] += patientCount
			}
		}
	}
	convertToUnits := func(numerator int32) int32 {
		return int32(math.Floor(evidence.StratumScale*float64(numerator)/float64(courseTotal) + 0.5))
	}
	for therapy, responders := range packet.Responders {
		courseCount := responders + packet.NonResponders[therapy]
		packet.Excess[therapy] = convertToUnits(responders*courseTotal - courseCount*successTotal)
		packet.Overlap[therapy] = convertToUnits(courseCount * (courseTotal - courseCount))
		for partner, count := range partnerCounts[therapy] {
			if count > 0 {
				packet.Partners = append(packet.Partners, evidence.Partner{Therapy: uint8(therapy), Partner: uint8(partner), CourseCount: count})
			}
		}
	}
	return packet
}

func newIncluded(count int, cohorts string) []evidence.SiteResult {
	return slices.Repeat([]evidence.SiteResult{{Reply: evidence.Reply{State: evidence.Included, Packet: newPacket(cohorts)}}}, count)
}

// newDistinct returns count sites whose packets differ. format has one verb, for a patient count from 40 up.
func newDistinct(count int, format string) (sites []evidence.SiteResult) {
	for index := range count {
		sites = append(sites, newIncluded(1, fmt.Sprintf(format, 40+index))...)
	}
	return sites
}

func newAbstained(count int, reason evidence.Reason) []evidence.SiteResult {
	return slices.Repeat([]evidence.SiteResult{{Reply: evidence.Reply{State: evidence.Abstained, Reason: reason}}}, count)
}

func newOffline(bound int32) []evidence.SiteResult {
	return []evidence.SiteResult{{Reply: evidence.Reply{Reason: evidence.ReasonOffline}, Bound: bound}}
}

// setExclusion reports an exclusion of therapy c.
func setExclusion(sites []evidence.SiteResult, isMostlyAltered bool) []evidence.SiteResult {
	for index := range sites {
		sites[index].Packet.Excluded = 1 << 2
		if isMostlyAltered {
			sites[index].Packet.MostlyAltered = 1 << 2
		}
	}
	return sites
}

func setEarlier(sites []evidence.SiteResult, cohorts string) []evidence.SiteResult {
	earlier := newPacket(cohorts)
	for index := range sites {
		sites[index].Packet.Earlier = &earlier
	}
	return sites
}

type assessmentsByName = map[string]Assessment

var (
	failed    = Assessment{Standing: "failed"}
	targeted  = Assessment{Standing: standingTargeted}
	offTarget = Assessment{Standing: standingOffTarget, UnstatedFinding: "GENE"}
)

type testDecision struct {
	*Decision
	headline string
}

func decide(endpoint string, assessments assessmentsByName, sites []evidence.SiteResult) testDecision {
	return decideInputs(newInputs(endpoint, assessments, sites))
}

// newInputs treats every therapy without an assessment as eligible.
func newInputs(endpoint string, assessments assessmentsByName, sites []evidence.SiteResult) *Inputs {
	inputs := &Inputs{MethodVersion: MethodVersion5, Sites: sites, Therapies: testTherapies, Endpoint: endpoint}
	for _, name := range testTherapies {
		assessment, isAssessed := assessments[name]
		if !isAssessed {
			assessment.Standing = standingEligible
		}
		inputs.Assessments = append(inputs.Assessments, assessment)
	}
	return inputs
}

func decideInputs(inputs *Inputs) testDecision {
	d := new(FitCache).Decide(inputs)
	return testDecision{d, d.formatHeadline(&document.Query{Sites: inputs.Sites, Therapies: testTherapies, Profile: document.Profile{Endpoint: inputs.Endpoint}})}
}

// summarize lists the reasons or the leading set, the barred rows, and the warnings about one therapy.
func summarize(d testDecision) string {
	words := slices.Concat(d.Reasons, d.ListLeadingSet())
	for _, row := range d.Unranked {
		if row.Reason != document.ReasonNoClearBenefit {
			words = append(words, row.Therapy+":"+row.Reason)
		}
	}
	for _, warning := range d.ListWarnings(&document.Query{Therapies: testTherapies}) {
		if warning.Therapy != "" {
			words = append(words, warning.Therapy+":"+warning.Code)
		}
	}
	slices.Sort(words[len(d.Reasons)+len(d.ListLeadingSet()):])
	if d.MissingCouldChangeTop {
		words = append(words, "flagged")
	}
	return strings.Join(words, " ")
}

type decisionTest struct {
	name        string
	assessments assessmentsByName
	sites       []evidence.SiteResult
	// expected is the result of summarize, and expectedText a part of the headline.
	expected, expectedText string
}

func runDecisionTests(t *testing.T, endpoint string, tests []decisionTest) {
	t.Helper()
	for _, test := range tests {
		d := decide(endpoint, test.assessments, test.sites)
		if actual := summarize(d); actual != test.expected || !strings.Contains(d.headline, test.expectedText) {
			t.Errorf("%s: decision = %q with the headline %q, expected %q with %q", test.name, actual, d.headline, test.expected, test.expectedText)
		}
	}
}

func TestHeadlineStatesSuggestionProbabilityAndLimit(t *testing.T) {
	runDecisionTests(t, "response", []decisionTest{
		{"ample evidence", nil, newDistinct(12, "a 28/40, b 8/%d"), "a", "a is suggested: it is at least 95% likely to be the best eligible option or within 2 points of it; " +
			"the answer is no surer because these are observed rates, not a randomized comparison."},
		{"few sites", nil, newDistinct(4, "a 28/40, b 8/%d"), "a", "because only 4 sites gave a."},
		{"few patients", nil, newDistinct(3, "a 6/7, b 8/%d"), "a", "because only about 20 patients received a."},
		{"tentative", nil, newIncluded(3, "a 2/3, b 1/1, c 0/1, d 0/1"), "a", "a is a tentative suggestion: it is at least 8"},
		{"set", nil, newDistinct(12, "a 25/40, b 25/41, c 8/%d"), "a b", "a and b are suggested as a set, in no certain order: one of them is at least 95%"},
		{"equal therapies", nil, newIncluded(12, "a 20/40, b 20/40, c 20/40"), "no_clear_benefit", "does not show any eligible therapy"},
		{"no alternative", nil, newIncluded(12, "a 30/40"), "no_clear_benefit", "a is the only eligible therapy with figures"},
		{"only a failed therapy", assessmentsByName{"a": failed}, newIncluded(12, "a 30/40"), "no_clear_benefit a:failed", "none of the therapies with figures suits this patient"},
		{"abstentions", nil, slices.Concat(newIncluded(2, "a 3/5"), newAbstained(9, evidence.ReasonNone)), "too_few_sites", "abstaining sites may hold matching patients"},
		{"endpoint", nil, newAbstained(6, evidence.ReasonEndpointNotRecorded), "too_few_sites too_few_patients", "The endpoint response is not recorded at 6 of the 6 sites"},
	})
}

func TestClearLeadNeedsOneSureTherapyAtManySites(t *testing.T) {
	for name, test := range map[string]struct {
		sites    []evidence.SiteResult
		expected string
	}{
		"ten sites":                      {newIncluded(10, "a 28/40, b 8/40"), document.SeparationClear},
		"nine sites":                     {newIncluded(9, "a 28/40, b 8/40"), document.SeparationClose},
		"nearly all courses at one site": {slices.Concat(newIncluded(1, "a 280/400, b 80/400"), newIncluded(11, "a 1/1, b 1/4")), document.SeparationClose},
		"a set":                          {newIncluded(12, "a 28/40, b 28/40, c 8/40"), document.SeparationClose},
		"two sites invert the outcomes":  {slices.Concat(newIncluded(10, "a 34/40, b 6/40"), newIncluded(2, "a 6/40, b 34/40")), document.SeparationClose},
	} {
		if actual := decide("response", nil, test.sites).Separation; actual != test.expected {
			t.Errorf("%s: separation = %q, expected %q", name, actual, test.expected)
		}
	}
}

func TestOnlyEligibleTherapiesAreCompared(t *testing.T) {
	byMajority := assessmentsByName{"c": {Standing: standingOffTarget, IsMajoritySufficient: true}}
	others := slices.Concat(newIncluded(13, "b 1/3"), newIncluded(26, "a 0/3"))
	runDecisionTests(t, "response", []decisionTest{
		{"a better failed therapy", assessmentsByName{"c": failed}, newIncluded(12, "a 8/20, b 2/20, c 18/20"), "a c:failed", ""},
		{"a better off-target therapy", assessmentsByName{"c": offTarget}, newIncluded(12, "a 8/20, b 2/20, c 6/8"), "a c:off_target", ""},
		{"a use that a majority shows", byMajority, newIncluded(12, "a 4/10, c 15/20"), "c", ""},
		{"a use of a minority", byMajority, newIncluded(12, "a 8/20, b 2/20, c 15/20"), "a c:off_target", ""},
		{"a better therapy of one site", nil, slices.Concat(newIncluded(1, "a 4/40, b 14/40, c 45/60"), others), "no_clear_benefit c:single_site_therapy", "Only one site gave c"},
		{"a worse therapy of one site", nil, slices.Concat(newIncluded(1, "a 4/40, b 14/40, c 0/60"), others), "b c:single_site_therapy", ""},
	})
}

func TestRequiredTherapyIsRankedOrNothingIsSuggested(t *testing.T) {
	required := Assessment{Standing: standingTargeted, RequiredFor: "GENE:variant", Note: "A later drug is untried."}
	inContext := Assessment{Standing: standingOffTarget, RequiredFor: "GENE:variant", Note: "Match the finding."}
	withoutC := newIncluded(12, "a 12/20, b 2/20")
	runDecisionTests(t, "response", []decisionTest{
		{"it leads", assessmentsByName{"a": required}, withoutC, "a", "a: A later drug is untried."},
		{"it is ranked behind another", assessmentsByName{"b": required}, withoutC, "a", ""},
		{"it has no row", assessmentsByName{"c": required}, withoutC, "no_clear_benefit c:therapy_needs_more_patients", "GENE:variant calls for c, which too few of the matching patients received. A later drug is untried."},
		{"its finding is not matched", assessmentsByName{"b": inContext}, withoutC, "no_clear_benefit b:off_target", "Match the finding."},
		{"another therapy for the finding is ranked", assessmentsByName{"a": required, "c": required}, withoutC, "a", ""},
		{"a missing site could give it a row", assessmentsByName{"c": required}, slices.Concat(withoutC, newIncluded(1, "c 1/4"), newOffline(8)), "no_clear_benefit c:therapy_needs_more_patients flagged", ""},
	})
}

func TestCombinedTherapyNeverLeadsWithoutItsPartner(t *testing.T) {
	addedToB := newIncluded(6, "b 9/18, a+b 6/6, c 1/6, d 5/10")
	addOn := assessmentsByName{"a": {Standing: standingEligible, IsAddOn: true}}
	runDecisionTests(t, "response", []decisionTest{
		{"eligible partner", nil, addedToB, "a b", "a and b are suggested together"},
		{"classes of one regimen", nil, newIncluded(6, "a+b 14/20, c 5/20"), "a b", "a and b are suggested together"},
		{"failed partner", assessmentsByName{"b": failed}, addedToB, "d a:partner_not_ranked b:failed", ""},
		{"continued backbone", assessmentsByName{"b": {Standing: "failed", IsBackbone: true}}, addedToB, "a b:failed", "a: It was most often given together with b."},
		{"continued partner", assessmentsByName{"a": {Standing: standingEligible, ContinuedPartners: []string{"b"}}, "b": failed}, addedToB, "a b:failed", ""},
		{"targeted therapy with a failed partner", assessmentsByName{"a": targeted, "b": failed}, addedToB, "no_clear_benefit a:partner_not_ranked b:failed", "the targeted a was given in combinations"},
		{"several failed partners", assessmentsByName{"b": failed, "c": failed}, newIncluded(6, "a+b 8/8, a+c 8/8, a 1/4, d 4/20"), "no_clear_benefit a:partner_not_ranked b:failed c:failed", ""},
		{"partner of a partner failed", assessmentsByName{"c": failed}, newIncluded(6, "a+b 5/5, b+c 10/20, d 4/20"), "no_clear_benefit a:partner_not_ranked b:partner_not_ranked c:failed", ""},
		{"mostly given alone", assessmentsByName{"b": failed}, newIncluded(6, "a 12/16, a+b 4/5, c 5/20"), "a b:failed", ""},
		{"add-on with several partners", addOn, newIncluded(12, "a+b 8/8, a+c 7/7, a+d 6/6, b 4/20, c 4/20, d 4/20"), "a b", ""},
		{"add-on without a recorded partner", addOn, newIncluded(6, "a 18/20, b 12/20, c 2/20"), "b a:partner_not_ranked", ""},
		{"lone small row", assessmentsByName{"b": failed}, newIncluded(3, "a 3/3, b 9/18, c 0/1"), "no_clear_benefit a:therapy_needs_more_patients b:failed", "few patients received it"},
		{"small row beside a failed therapy", assessmentsByName{"b": failed}, newIncluded(3, "a 3/3, b 0/4"), "no_clear_benefit a:therapy_needs_more_patients b:failed", ""},
		{"small row of most patients", nil, newIncluded(3, "a 3/3, c 0/1"), "a", ""},
	})
}

func TestSurvivalAloneSuggestsNothing(t *testing.T) {
	newSites := func() []evidence.SiteResult { return newIncluded(6, "a 20/20, b 12/20") }
	runDecisionTests(t, survivalEndpoint, []decisionTest{
		{"the endpoints agree", nil, setEarlier(newSites(), "a 15/20, b 8/20"), "a", ""},
		{"equal at 6 months", nil, setEarlier(newSites(), "a 10/20, b 10/20"), "a", ""},
		{"contradicted", nil, setEarlier(newSites(), "a 2/20, b 17/20"), "no_clear_benefit", "b did better at 6 months"},
		{"contradicted only by a failed therapy", assessmentsByName{"c": failed}, setEarlier(newSites(), "a 10/20, b 8/20, c 19/20"), "a", ""},
		{"it displaces the targeted therapy", assessmentsByName{"b": targeted}, newSites(), "no_clear_benefit", "cannot put a ahead of the targeted b"},
		{"the targeted therapy leads", assessmentsByName{"a": targeted}, newSites(), "a", ""},
	})
	runDecisionTests(t, "response", []decisionTest{{"another endpoint", assessmentsByName{"b": targeted}, setEarlier(newSites(), "a 2/20, b 17/20"), "a", ""}})
}

func TestUnconfirmedResultEscalatesOnlyIfItsTherapyLeads(t *testing.T) {
	unconfirmed := Assessment{Standing: "eligible", Objection: "needs MARKER:positive"}
	runDecisionTests(t, "response", []decisionTest{
		{"it leads", assessmentsByName{"a": unconfirmed}, newIncluded(6, "a 16/20, b 6/20"), "no_clear_benefit", "a leads, but needs MARKER:positive"},
		{"another therapy leads", assessmentsByName{"b": unconfirmed}, newIncluded(6, "a 16/20, b 6/20"), "a", ""},
	})
}

func TestReportedExclusionAsksForTheFinding(t *testing.T) {
	newSites := func(count int) []evidence.SiteResult { return newIncluded(count, "a 8/20, b 2/20") }
	unstated := assessmentsByName{"c": offTarget}
	runDecisionTests(t, "response", []decisionTest{
		{"no site gave the therapy", unstated, newSites(12), "a", ""},
		{"a minority has the target", unstated, setExclusion(newSites(12), false), "a c:finding_needed", ""},
		{"most have the target", unstated, setExclusion(newSites(12), true), "no_clear_benefit c:finding_needed", "Enter the result for GENE"},
		{"about half have it, so the sites differ", unstated, slices.Concat(setExclusion(newSites(7), true), setExclusion(newSites(5), false)), "a c:finding_needed", ""},
		{"most have it at the only reporting site", unstated, slices.Concat(setExclusion(newSites(1), true), newSites(11)), "a c:finding_needed", ""},
		{"the profile denies the target", assessmentsByName{"c": {Standing: "prerequisite_not_met"}}, setExclusion(newSites(12), true), "a", ""},
		{"the warning would identify a site", unstated, setExclusion(newSites(2), true), "too_few_sites", ""},
	})
}

func TestEqualPacketsWarnOnlyBeyondChance(t *testing.T) {
	for _, test := range []struct {
		name       string
		sites      []evidence.SiteResult
		isExpected bool
	}{
		{"three copies of 12 patients", newIncluded(3, "a 5/6, b 1/6"), true},
		{"two copies of 80 patients among 12 sites", slices.Concat(newDistinct(11, "a 28/40, b 8/%d"), newIncluded(1, "a 28/40, b 8/40")), true},
		{"three sites of 3 patients", newIncluded(3, "a 2/2, b 0/1"), false},
		{"one regimen of three classes", newIncluded(3, "a+b+c 2/3"), false},
		{"a pair of 12 patients among 100 sites", slices.Concat(newDistinct(98, "a 28/40, b 8/%d"), newIncluded(2, "a 5/6, b 1/6")), false},
	} {
		d := decide("response", nil, test.sites)
		if strings.Contains(d.headline, "may share patients") != test.isExpected {
			t.Errorf("%s: headline %q; expected a warning: %t", test.name, d.headline, test.isExpected)
		}
	}
}

func TestOffsetFollowsTheEvidenceAndMovesOnlyFigures(t *testing.T) {
	// 30 single courses and the prior count as 35, whose rate of 0.5 has a deviation of 0.085. Rounding to 0.1 adds 0.029.
	for _, test := range []struct {
		courseCount, abstainedCount          int
		samplingDeviation, roundingDeviation float64
	}{{30, 0, 0.085, 0.029}, {30, 370, 0.085, 0.029}, {200, 200, 0.035, 0.014}} {
		sites := slices.Concat(newIncluded(test.courseCount/2, "a 1/1, b 0/5"), newIncluded(test.courseCount/2, "a 0/1, b 0/5"),
			newAbstained(test.abstainedCount, evidence.ReasonNone))
		expectedDeviation := math.Hypot(1.25*test.samplingDeviation, test.roundingDeviation)
		var rates []float64
		for releaseID := range uint64(1000) {
			binary.BigEndian.PutUint64(sites[0].Packet.ReleaseID[:], releaseID)
			d := decide("response", nil, sites)
			if summarize(d) != "a" || d.LeadingProbability != maxProbability {
				t.Fatalf("release id %d gives %q with probability %v", releaseID, summarize(d), d.LeadingProbability)
			}
			rates = append(rates, d.Ranking[0].ResponseRate)
		}
		if deviation := stat.StdDev(rates, nil); math.Abs(deviation-expectedDeviation) > 0.006 {
			t.Errorf("%+v: the shown rates have a deviation of %v, expected %v", test, deviation, expectedDeviation)
		}
	}
}

func TestOffsetOfASmallLeaderMovesNoLargerRow(t *testing.T) {
	sites := slices.Concat(newIncluded(2, "a 6/6"), newIncluded(20, "b 15/40"))
	rivalRates := map[float64]bool{}
	for releaseID := range uint64(500) {
		binary.BigEndian.PutUint64(sites[0].Packet.ReleaseID[:], releaseID)
		ranking := decide("response", nil, sites).Ranking
		if len(ranking) != 2 || ranking[1].ResponseRate > ranking[0].ResponseRate {
			t.Fatalf("release id %d: ranking = %+v", releaseID, ranking)
		}
		rivalRates[ranking[1].ResponseRate] = true
	}
	if len(rivalRates) != 1 {
		t.Errorf("the rival has the rates %v, expected one", rivalRates)
	}
}

func TestClassesOfTheSameCoursesShowTheSameRate(t *testing.T) {
	sites := newIncluded(4, "a+b 4/5, c 1/5")
	for releaseID := range uint64(100) {
		binary.BigEndian.PutUint64(sites[0].Packet.ReleaseID[:], releaseID)
		if ranking := decide("response", nil, sites).Ranking; ranking[0].ResponseRate != ranking[1].ResponseRate {
			t.Fatalf("release id %d: ranking = %+v", releaseID, ranking)
		}
	}
}

func TestHeadlineRepeatsTheConditionsOfItsMembers(t *testing.T) {
	d := decide("response", nil, newDistinct(4, "a 28/40, b 8/%d"))
	for warning, isExpected := range map[document.Warning]bool{
		{Code: warningPrerequisiteUnconfirmed, Therapy: "a"}: true, {Code: warningPrerequisiteUnconfirmed, Therapy: "b"}: false,
		{Code: document.ResistanceCode, Therapy: "a"}: true, {Code: document.ResistanceCode, Therapy: "b"}: false,
		{Code: warningUnlistedStandard}: true, {Code: "no_targeted_therapy"}: false,
	} {
		warning.Message = "The message."
		headline := d.formatHeadline(&document.Query{Therapies: testTherapies, Warnings: []document.Warning{warning}})
		if strings.Contains(headline, warning.Message) != isExpected {
			t.Errorf("%+v: headline = %q, expected to repeat it: %t", warning, headline, isExpected)
		}
	}
}

func TestSmallRowNeedsTheProbabilityOfASetToLeadOverALargeOne(t *testing.T) {
	runDecisionTests(t, "response", []decisionTest{
		{"over a small row", nil, newIncluded(3, "a 2/3, b 1/1, c 0/1, d 0/1"), "a", "a is a tentative suggestion"},
		{"over a large row", nil, slices.Concat(newIncluded(2, "a 5/6"), newIncluded(20, "b 15/40")), "no_clear_benefit", "does not show any eligible therapy"},
		{"far ahead of it", nil, slices.Concat(newIncluded(2, "a 6/6"), newIncluded(20, "b 15/40")), "a", "at least 95%"},
	})
}

func TestLoneSmallRowDisplacesNoTargetedTherapy(t *testing.T) {
	newSites := func() []evidence.SiteResult {
		return slices.Concat(newIncluded(3, "a 3/3, b 0/1"), newIncluded(1, "c 0/3"))
	}
	runDecisionTests(t, "response", []decisionTest{
		{"no target", nil, newSites(), "a", ""},
		{"it is targeted too", assessmentsByName{"a": targeted, "d": targeted}, newSites(), "a", ""},
		{"another is targeted", assessmentsByName{"d": targeted}, newSites(), "no_clear_benefit a:therapy_needs_more_patients", "few patients received it"},
	})
}
