package suggestion

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"tolvera.example/oncopool/internal/method/evidence"
)

// newUnheard returns sites as they appear before they reply. A bound is the patient count, rounded up to a multiple of 4.
func newUnheard(reason evidence.Reason, sites []evidence.SiteResult) (unheard []evidence.SiteResult) {
	for _, site := range sites {
		unheard = append(unheard, evidence.SiteResult{
			Reply: evidence.Reply{Reason: reason}, Bound: (site.Packet.PatientCount + 3) / 4 * 4, CanReply: reason == evidence.ReasonLate,
		})
	}
	return unheard
}

// setPatientCount makes the courses of each of sites those of patientCount patients.
func setPatientCount(sites []evidence.SiteResult, patientCount int) []evidence.SiteResult {
	for index := range sites {
		sites[index].Packet.PatientCount = int32(patientCount)
	}
	return sites
}

func decideSites(groups ...[]evidence.SiteResult) testDecision {
	return decide("", nil, slices.Concat(groups...))
}

// isChanged reports whether complete has another status than partial, or a leader outside its set.
func isChanged(partial, complete testDecision) bool {
	return partial.Status != complete.Status || len(complete.Ranking) > 0 && !slices.Contains(partial.ListLeadingSet(), complete.Ranking[0].Therapy)
}

// drawSites returns siteCount sites of 3 to maxPatientCount patients. Each site prefers one therapy.
func drawSites(random *rand.Rand, siteCount, maxPatientCount, maxTherapyCount int) (sites []evidence.SiteResult) {
	rates := []float64{random.Float64(), random.Float64(), random.Float64()}[:min(2+random.IntN(2), maxTherapyCount)]
	preferredShare := random.Float64()
	for range siteCount {
		var cohorts []string
		preferred := random.IntN(len(rates))
		for range 3 + random.IntN(maxPatientCount-2) {
			therapy := preferred
			if random.Float64() > preferredShare {
				therapy = random.IntN(len(rates))
			}
			cohorts = append(cohorts, fmt.Sprintf("%s %d/1", testTherapies[therapy], int(rates[therapy]+random.Float64())))
		}
		sites = append(sites, newIncluded(1, strings.Join(cohorts, ", "))...)
	}
	return sites
}

// findsExtremeChange reports whether siteCount equal sites of patientCount patients can change partial. They divide their patients
// between failures of one therapy and responses to another, in steps of one patient or an eighth, or each patient has both.
func findsExtremeChange(partial testDecision, heard []evidence.SiteResult, siteCount, patientCount int) bool {
	splits := [][2]int{{patientCount, patientCount}}
	for failureCount := 0; failureCount <= patientCount; failureCount += max(patientCount/8, 1) {
		splits = append(splits, [2]int{failureCount, patientCount - failureCount})
	}
	for _, failing := range testTherapies {
		for _, responding := range testTherapies {
			isChangedBy := func(split [2]int) bool {
				extreme := newIncluded(siteCount, fmt.Sprintf("%s 0/%d, %s %d/%[4]d", failing, split[0], responding, split[1]))
				return isChanged(partial, decideSites(heard, setPatientCount(extreme, patientCount)))
			}
			if failing != responding && slices.ContainsFunc(splits, isChangedBy) {
				return true
			}
		}
	}
	return false
}

func TestExtremeMissingSitesChangeNoAnswerWithoutTheFlag(t *testing.T) {
	for _, test := range []struct {
		name                                        string
		trialCount                                  uint64
		minSiteCount, maxSiteCount, maxPatientCount int
		missingCount, minBound, maxBound            int
		maxTherapyCount                             int
	}{
		{"one small site", 1500, 10, 59, 8, 1, 4, 8, 3},
		{"one site with about 7% of a few hundred patients", 300, 12, 16, 45, 1, 20, 28, 3},
		{"one small site beside a lone therapy", 300, 10, 59, 8, 1, 4, 8, 1},
		{"three small sites", 300, 20, 80, 8, 3, 4, 4, 3},
		{"six small sites", 200, 60, 160, 8, 6, 4, 4, 3},
		{"two larger sites", 300, 10, 80, 60, 2, 16, 40, 3},
	} {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			var changedCount, stableCount, flaggedStableCount int
			for trial := range test.trialCount {
				random := rand.New(rand.NewPCG(1, trial))
				heard := drawSites(random, test.minSiteCount+random.IntN(test.maxSiteCount-test.minSiteCount+1), test.maxPatientCount, test.maxTherapyCount)
				bound := test.minBound + 4*random.IntN((test.maxBound-test.minBound)/4+1)
				partial := decideSites(heard, slices.Repeat(newOffline(int32(bound)), test.missingCount))
				switch {
				case !partial.HasFigures():
				case findsExtremeChange(partial, heard, test.missingCount, bound):
					changedCount++
					if !partial.MissingCouldChangeTop {
						t.Errorf("trial %d: decision = %s, expected the flag", trial, summarize(partial))
					}
				case len(partial.Ranking) > 0:
					stableCount++
					if partial.MissingCouldChangeTop {
						flaggedStableCount++
					}
				}
			}
			t.Logf("%d answers can change, and %d of the other %d suggestions are flagged", changedCount, flaggedStableCount, stableCount)
			if changedCount < 100 || stableCount >= 100 && 5*flaggedStableCount >= stableCount {
				t.Error("expected at least 100 that can change, and under a fifth of the others with the flag")
			}
		})
	}
}

// The first site gives c to one patient, and no site gives d.
func newCommonSites() []evidence.SiteResult {
	return slices.Concat(newIncluded(1, "a 12/20, b 5/20, c 0/1"), newIncluded(40, "a 12/20, b 5/20"))
}

// newSiteList returns one site for each of cohorts.
func newSiteList(cohorts ...string) (sites []evidence.SiteResult) {
	for _, cohort := range cohorts {
		sites = append(sites, newIncluded(1, cohort)...)
	}
	return sites
}

func TestEveryKindOfChangeIsFlagged(t *testing.T) {
	onlyAB := assessmentsByName{"c": failed, "d": failed}
	for _, test := range []struct {
		name, endpoint string
		assessments    assessmentsByName
		heard, missing []evidence.SiteResult
	}{
		{name: "two of 43 sites prescribe unlike the others", heard: newCommonSites(), missing: newIncluded(2, "c 28/30")},
		{name: "one site gives a lone therapy its first alternative", heard: newIncluded(12, "a 18/20"), missing: newIncluded(1, "b 0/8")},
		{name: "one site brings a rival without a row", heard: newCommonSites(), missing: newIncluded(1, "d 7/8")},
		{
			name: "each of 7% of the patients failed the leader and responded to a rival", assessments: onlyAB,
			heard: newIncluded(13, "a 7/12, b 5/12"), missing: setPatientCount(newIncluded(1, "a 0/24, b 24/24"), 24),
		},
		{
			name: "2% of the patients have a third of the weight", assessments: onlyAB,
			heard: slices.Concat(newIncluded(3, "a 900/2000, b 600/2000"), newAbstained(5, evidence.ReasonNone)), missing: newIncluded(2, "a 22/100, b 55/100"),
		},
		{
			name: "one site outweighs three comparisons", assessments: onlyAB, missing: newIncluded(1, "a 0/2, b 2/2"),
			heard: newSiteList("b 1/4", "a 2/3", "a 3/4", "a 2/3", "a 2/3, b 1/1", "a 2/3, b 0/1", "a 3/3", "a 4/4", "a 4/4", "a 3/4", "a 4/4", "a 3/4", "a 1/3, b 0/1"),
		},
		{
			name: "five of 109 sites reverse four comparisons", assessments: onlyAB, missing: newIncluded(5, "a 0/2, b 2/2"),
			heard: slices.Concat(newIncluded(50, "a 4/4"), newIncluded(50, "b 1/4"), newIncluded(4, "a 2/2, b 0/2")),
		},
		{
			name: "one of 131 sites compares an isolated rival", missing: newIncluded(1, "a 0/8, d 8/8"),
			heard: slices.Concat(newIncluded(100, "a 12/20, b 5/20"), newIncluded(30, "d 8/20")),
		},
		{
			name: "a second site gives the best therapy a row", assessments: assessmentsByName{"d": failed}, missing: newIncluded(1, "c 3/4"),
			heard: slices.Concat(newIncluded(200, "a 8/20, b 5/20"), newIncluded(1, "c 50/60")),
		},
		{
			name: "a required therapy gets a row", assessments: assessmentsByName{"c": {Standing: standingTargeted, RequiredFor: "GENE"}, "d": failed},
			heard: slices.Concat(newIncluded(200, "a 12/20, b 5/20"), newIncluded(4, "a 2/3, c 0/1")), missing: newIncluded(1, "a 2/3, c 0/1"),
		},
		{
			name: "most courses of the leader turn out to include a barred partner", assessments: onlyAB, missing: newIncluded(1, "a+c 12/20"),
			heard: slices.Concat(newIncluded(100, "a 12/20, b 5/20"), newIncluded(100, "a+c 12/20, b 5/20")),
		},
		{
			name: "an off-target leader loses its majority", missing: newIncluded(1, "b 5/20"),
			assessments: assessmentsByName{"a": {Standing: standingOffTarget, IsMajoritySufficient: true}, "c": failed, "d": failed},
			heard:       slices.Concat(newIncluded(200, "a 12/20, b 5/20"), newIncluded(1, "a 3/5")),
		},
		{
			name: "most patients turn out to have an unstated target", assessments: assessmentsByName{"c": offTarget, "d": failed},
			heard:   slices.Concat(setExclusion(newIncluded(150, "a 12/20, b 5/20"), true), setExclusion(newIncluded(50, "a 12/20, b 5/20"), false)),
			missing: setExclusion(newIncluded(1, "a 12/20, b 5/20"), true),
		},
		{
			name: "the earlier endpoint turns against a survival leader", endpoint: survivalEndpoint, assessments: onlyAB,
			heard:   slices.Concat(newIncluded(200, "a 14/20, b 5/20"), setEarlier(newIncluded(4, "a 14/20, b 5/20"), "a 8/20, b 10/20")),
			missing: setEarlier(newIncluded(3, "a 14/20, b 5/20"), "a 7/20, b 12/20"),
		},
	} {
		decideWith := func(sites []evidence.SiteResult) testDecision {
			return decide(test.endpoint, test.assessments, slices.Concat(test.heard, sites))
		}
		partial, complete := decideWith(newUnheard(evidence.ReasonShed, test.missing)), decideWith(test.missing)
		if !isChanged(partial, complete) {
			t.Errorf("%s: decision = %s, and %s with all sites; expected a change", test.name, summarize(partial), summarize(complete))
		}
		if !partial.MissingCouldChangeTop || !partial.ShedCouldChangeResult {
			t.Errorf("%s: decision = %s with %+v; expected the flag and ShedCouldChangeResult", test.name, summarize(partial), partial.Advice)
		}
	}
}

func TestFlagAndWaitAreSeparate(t *testing.T) {
	const late, offline, shed = evidence.ReasonLate, evidence.ReasonOffline, evidence.ReasonShed
	small, large := newIncluded(1, "a 2/4"), newIncluded(1, "a 20/40")
	sparse := slices.Concat(newIncluded(6, "a 3/4, b 1/4"), newAbstained(20, evidence.ReasonNone))
	sparseAndCertain := slices.Concat(newIncluded(9, "a 5/5, b 0/5"), newAbstained(20, evidence.ReasonNone))
	borderline := newIncluded(12, "a 11/20, b 10/21")
	for _, test := range []struct {
		name           string
		heard, unheard []evidence.SiteResult
		expected       string
	}{
		{"four patients cannot change a clear lead", newIncluded(40, "a 12/20, b 5/20"), newUnheard(late, small), "[a]"},
		{"nor can they if they are shed", newIncluded(40, "a 12/20, b 5/20"), newUnheard(shed, small), "[a]"},
		{"nor beside a site that could", newIncluded(40, "a 12/20, b 5/20"), slices.Concat(newUnheard(shed, small), newUnheard(offline, large)), "[a flagged]"},
		{"3% of 400 sites", newIncluded(388, "a 12/20, b 5/20"), newUnheard(late, slices.Repeat(large, 12)), "[a]"},
		{"a change is possible but unlikely", newCommonSites(), newUnheard(late, large), "[a flagged]"},
		{"a shed site counts although it is unlikely", newCommonSites(), newUnheard(shed, large), "[a flagged shed]"},
		{"a change is likely", borderline, newUnheard(late, large), "[no_clear_benefit flagged waits]"},
		{"a small network awaits a possible end of an escalation", newIncluded(14, "a 50/100, b 50/101"), newUnheard(late, newIncluded(1, "a 12/24")), "[no_clear_benefit flagged waits]"},
		{"a large one does not", slices.Concat(newIncluded(14, "a 50/100, b 50/101"), newAbstained(50, evidence.ReasonNone)), newUnheard(late, newIncluded(1, "a 12/24")), "[no_clear_benefit flagged]"},
		{"an offline site is not awaited", borderline, newUnheard(offline, large), "[no_clear_benefit flagged]"},
		{"a holder of a rare profile is awaited if a change is possible", newIncluded(9, "a 30/50, b 10/50"), newUnheard(late, large), "[a flagged waits]"},
		{"and otherwise not", newIncluded(9, "a 30/50, b 10/50"), newUnheard(late, small), "[a]"},
		{"unless the evidence is sparse", sparseAndCertain, newUnheard(late, small), "[a waits]"},
		{"sparse evidence that can change escalates", sparse, newUnheard(offline, small), "[decisive_site_missing]"},
		{"but only after the wait", sparse, newUnheard(late, small), "[decisive_site_missing waits]"},
		{"and not for a shed site", sparse, newUnheard(shed, small), "[decisive_site_missing shed]"},
	} {
		d := decideSites(test.heard, test.unheard)
		words := slices.Concat(d.Reasons, d.ListLeadingSet())
		for index, isSet := range []bool{d.MissingCouldChangeTop, d.ShouldWait, d.ShedCouldChangeResult} {
			if isSet {
				words = append(words, []string{"flagged", "waits", "shed"}[index])
			}
		}
		if actual := fmt.Sprint(words); actual != test.expected {
			t.Errorf("%s: decision = %s, expected %s", test.name, actual, test.expected)
		}
	}
}

// This is a documented limit. Allowing for such a site would flag most answers of a large network.
func TestFlagAssumesNoUnprecedentedSiteInALargeNetwork(t *testing.T) {
	unprecedented := newIncluded(1, "c 28/30")
	for packetCount, expected := range map[int]bool{100: true, 400: false} {
		heard := newIncluded(packetCount, "a 12/20, b 5/20")
		partial := decideSites(heard, newUnheard(evidence.ReasonOffline, unprecedented))
		if !isChanged(partial, decideSites(heard, unprecedented)) || partial.MissingCouldChangeTop != expected {
			t.Errorf("%d packets: decision = %s, expected a change and the flag %t", packetCount, summarize(partial), expected)
		}
	}
}
