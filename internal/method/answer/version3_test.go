package answer_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"tolvera.example/oncopool/internal/method/answer"
	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/method/frozen/inspect"
	"tolvera.example/oncopool/internal/testbed/answergen"
)

func TestSmallSiteWithMuchWeightIsFlaggedAndAwaited(t *testing.T) {
	largeSites, others := newIncluded(3, 1200, 1800, 900, 2100), newAbstained(20)
	runDecisionTests(t, []decisionTest{
		{"1% of the patients and a fifth of the weight", newLungInputs(largeSites, others, newUnheard(1, evidence.ReasonOffline, 200)), "[platinum taxane close flagged]"},
		{"that site is awaited", newLungInputs(largeSites, others, newUnheard(1, evidence.ReasonLate, 200)), "[platinum taxane close flagged waits]"},
	})
}

func TestFlagAndWaitFollowWhatAMissingSiteCouldDo(t *testing.T) {
	const late, offline = evidence.ReasonLate, evidence.ReasonOffline
	manySites := newIncluded(100, 12, 8, 5, 15)
	runDecisionTests(t, []decisionTest{
		{"two of 14 sites could use another therapy", newLungInputs(manySites[:12], newUnheard(2, late, 16)), "[platinum taxane clear flagged waits]"},
		{"one site gives a therapy no row", newLungInputs(manySites[:12], newUnheard(1, late, 40)), "[platinum taxane clear]"},
		{"a second site does", newLungInputs(manySites[:12], newIncluded(1, 0, 0, 0, 0, 0, 0, 20, 2), newUnheard(1, offline, 8)), "[platinum taxane clear flagged]"},
		{"two of 102 sites", newLungInputs(manySites, newUnheard(2, late, 32)), "[platinum taxane clear]"},
		{"two of 102 sites could use the targeted therapy", newInputs(egfrProfile, manySites, newUnheard(2, late, 32)), "[platinum taxane clear flagged waits]"},
		{"a missing site could give the only therapy an alternative", newLungInputs(newIncluded(12, 18, 2), newUnheard(1, offline, 8)), "[no_clear_benefit -platinum flagged]"},
	})
}

func newConfinedNetworks() map[string][]evidence.SiteResult {
	return map[string][]evidence.SiteResult{
		"three therapies":    newStratified(24, newStratum(81, 49, 0, 0, 0, 0, 17, 33), newStratum(2, 18, 7, 13)),
		"two therapies":      newStratified(24, newStratum(112, 68), newStratum(2, 18, 7, 13)),
		"two confined":       newStratified(24, newStratum(112, 68), newStratum(2, 18, 7, 13, 0, 0, 4, 16)),
		"small sites":        newStratified(200, newStratum(13, 8, 0, 0, 0, 0, 2, 4), newStratum(0, 3, 1, 2)),
		"a mild interaction": newStratified(24, newStratum(112, 68), newStratum(5, 15, 7, 13)),
	}
}

func TestRateIsNotCarriedToPatientsWithoutTheTherapy(t *testing.T) {
	// platinum has 62% in the first stratum and fails in the second, the only one with taxane.
	for name, sites := range newConfinedNetworks() {
		decision := answer.Decide(newLungInputs(sites))
		rows := slices.Concat(decision.Frozen.Ranking, decision.Frozen.Unranked)
		row := rows[slices.IndexFunc(rows, func(row answer.Row) bool { return row.Therapy == "taxane" })]
		if len(decision.Frozen.Ranking) > 0 && decision.Frozen.Ranking[0].Therapy != "platinum" || decision.Frozen.Separation == answer.SeparationClear ||
			!slices.Contains(decision.Frozen.ReversalPossible, inspect.ReversalCaseMix) || row.Lower > 0.35 || row.ResponseRate > 0.55 {
			t.Errorf("%s: decision = %s with %+v; expected no other leader than platinum, case_mix and an interval of taxane that holds its observed 35%%", name, summarize(decision), row.Figures)
		}
	}
	runDecisionTests(t, []decisionTest{
		{"a leader that a tenth of the patients could get", newLungInputs(newStratified(24, newStratum(54, 126), newStratum(3, 7, 9, 1))), "[taxane platinum close case_mix]"},
	})
}

func TestOneSiteGivesNoClearLead(t *testing.T) {
	sites := slices.Concat(newIncluded(1, 380, 20, 280, 120), newIncluded(6, 1, 0, 2, 0), newIncluded(5, 1, 0, 1, 1))
	runDecisionTests(t, []decisionTest{
		{"400 of 411 courses at one site", newLungInputs(sites), "[platinum taxane close]"},
		{"version 2", setVersion2(newLungInputs(sites)), "[platinum taxane clear]"},
	})
}

func TestNoiseAloneMakesNoRowAndNoAlternative(t *testing.T) {
	const noiseVariance = 25
	random, rowCount := rand.New(rand.NewPCG(1, 1)), 0
	for range 500 {
		var sites []evidence.SiteResult
		for range 12 {
			site := newIncluded(1, 12, 8)[0]
			site.Packet.NoiseVariance, site.Packet.Excess, site.Packet.Overlap = noiseVariance, nil, nil
			for therapy := range testTherapies {
				site.Packet.Responders[therapy] += int32(5 * random.NormFloat64())
				site.Packet.NonResponders[therapy] += int32(5 * random.NormFloat64())
			}
			sites = append(sites, site)
		}
		if actual := summarize(answer.Decide(newLungInputs(sites))); actual != "[no_clear_benefit -platinum]" {
			t.Fatalf("decision = %s, expected only a row of the one therapy that was given", actual)
		}
		version2 := decideWithAnyVersion(setVersion2(newLungInputs(sites)))
		rowCount += len(version2.Frozen.Ranking) + len(version2.Frozen.Unranked) - 1
	}
	if rowCount == 0 {
		t.Error("the noise gives no further row in version 2 either")
	}
}

func TestNoiseThatHidesManyPatientsGivesNoSuggestion(t *testing.T) {
	newNoisy := func(pairs ...int32) *answer.Inputs {
		sites := newIncluded(12, pairs...)
		for index := range sites {
			packet := &sites[index].Packet
			packet.NoiseVariance, packet.Excess, packet.Overlap = 25, nil, nil
		}
		inputs := newInputs(egfrProfile, sites)
		inputs.IsSingleStratum = true
		return inputs
	}
	runDecisionTests(t, []decisionTest{
		{"8% are hidden", newNoisy(10, 2, 1, 11, 1, 0, 1, 0), "[platinum taxane close case_mix]"},
		{"37% are hidden", newNoisy(10, 2, 1, 11, 7, 0, 7, 0), "[no_clear_benefit -platinum -taxane]"},
	})
}

func TestLimitedAdjustmentSuggestsNoTherapyThatIsWorseInEveryStratum(t *testing.T) {
	for _, strata := range [][]answergen.Stratum{
		{newStratum(130, 70, 8, 2), newStratum(1, 19, 15, 85)}, {newStratum(28, 12, 4, 1), newStratum(0, 10, 20, 180)},
	} {
		if d := answer.Decide(newLungInputs(newStratified(12, strata...))); len(d.Frozen.Ranking) > 0 || !slices.Contains(d.Frozen.ReversalPossible, inspect.ReversalCaseMix) {
			t.Errorf("%v: decision = %s, expected an escalation with case_mix", strata, summarize(d))
		}
	}
}

func TestOnlyComparingSiteDoesNotDecideAlone(t *testing.T) {
	separate := slices.Concat(newIncluded(12, 22, 18), newIncluded(12, 0, 0, 12, 28))
	runDecisionTests(t, []decisionTest{
		{"it contradicts the others", newLungInputs(separate, newIncluded(1, 10, 30, 24, 16)), "[no_clear_benefit case_mix -taxane -platinum]"},
		{"it agrees with them", newLungInputs(separate, newIncluded(1, 40, 10, 10, 40)), "[platinum taxane close]"},
		{"it is late", newLungInputs(separate, newUnheard(1, evidence.ReasonLate, 28)), "[platinum taxane close case_mix flagged waits]"},
	})
}

func TestNoiseInventsNoSecondSite(t *testing.T) {
	noisy := newIncluded(8, 12, 8, 5, 15, 0, 0, 1, 0)
	for index := range noisy {
		packet := &noisy[index].Packet
		packet.NoiseVariance, packet.Excess, packet.Overlap = 1, nil, nil
	}
	inputs := newLungInputs(noisy, newIncluded(1, 12, 8, 5, 15, 0, 0, 48, 12))
	inputs.IsSingleStratum = true
	runDecisionTests(t, []decisionTest{{"one site and noise", inputs, "[platinum taxane close case_mix]"}})
}

func TestUntargetedTherapyOfFewSitesChangesNoLeaderSilently(t *testing.T) {
	specialized, offline := newIncluded(3, 3, 3, 1, 5, 0, 0, 46, 4), newUnheard(3, evidence.ReasonOffline, 64)
	small := newIncluded(2, 0, 0, 0, 0, 0, 0, 28, 2)
	runDecisionTests(t, []decisionTest{
		{"2 of 42 sites give it", newLungInputs(commonSites, specialized[:2]), "[anti_pd1 platinum taxane close]"},
		{"they have under 5% of the patients", newLungInputs(commonSites, small), "[no_clear_benefit -anti_pd1:few_patients -platinum -taxane]"},
		{"one of those is missing", newLungInputs(commonSites, small[:1], newUnheard(1, evidence.ReasonOffline, 32)), "[platinum taxane clear flagged]"},
		{"they are missing", newLungInputs(commonSites, offline[:2]), "[platinum taxane clear flagged]"},
		{"3 of 43 sites give it", newLungInputs(commonSites, specialized), "[anti_pd1 platinum taxane close]"},
		{"one of them is missing", newLungInputs(commonSites, specialized[:2], offline[:1]), "[anti_pd1 platinum taxane close flagged]"},
		{"two of them are missing", newLungInputs(commonSites, specialized[:1], offline[:2]), "[platinum taxane clear flagged]"},
		{"a missing site would put it below 5%", newLungInputs(commonSites[:38], newIncluded(2, 3, 3, 1, 5, 0, 0, 37, 1), newUnheard(1, evidence.ReasonOffline, 4)), "[anti_pd1 platinum taxane close flagged]"},
		{"2 of 42 sites give a targeted one", newInputs(egfrProfile, commonSites, newIncluded(2, 3, 3, 1, 5, 46, 4)), "[egfr_inhibitor platinum taxane close]"},
	})
}

// isChangeFlagged reports whether an answer without two sites of 43 has the flag or their leader. A heard site gives
// anti_pd1 to one patient, and each of the two has the given pairs of responders and non-responders.
func isChangeFlagged(bound int32, pairs ...int32) bool {
	heard := slices.Concat(commonSites, newIncluded(1, 12, 8, 5, 15, 0, 0, 0, 1))
	partial := newLungInputs(heard, newUnheard(2, evidence.ReasonOffline, bound))
	return answer.Decide(partial).MissingCouldChangeTop || getLeader(partial) == getLeader(newLungInputs(heard, newIncluded(2, pairs...)))
}

func TestFewMissingSitesWithManyPatientsAreFlagged(t *testing.T) {
	if !isChangeFlagged(64, 3, 3, 1, 5, 0, 0, 46, 4) {
		t.Error("the leader changes without missing_could_change_top")
	}
}

func TestLeadWithinTheUncertaintyOfCaseMixIsNoSuggestion(t *testing.T) {
	// No stratum has two therapies.
	newSeparate := func(responderCount int32) *answer.Inputs {
		return newLungInputs(newStratified(20, newStratum(responderCount, 50-responderCount), newStratum(0, 0, 25, 25), newStratum(0, 0, 0, 0, 0, 0, 5, 45)))
	}
	runDecisionTests(t, []decisionTest{
		{"4 points", newSeparate(27), "[no_clear_benefit case_mix -platinum -taxane -anti_pd1]"},
		{"30 points", newSeparate(40), "[platinum taxane anti_pd1 close case_mix]"},
		{"4 points within a stratum", newLungInputs(newIncluded(20, 27, 23, 25, 25, 0, 0, 5, 45)), "[platinum taxane anti_pd1 close]"},
	})
}

func TestIntervalFollowsTheDispersionOfFewSites(t *testing.T) {
	computeWidth := func(sites ...[]evidence.SiteResult) float64 {
		row := answer.Decide(newLungInputs(sites...)).Frozen.Ranking[0]
		return row.Upper - row.Lower
	}
	// The sites have 30% or 80%, so a t interval is 57 points wide.
	dispersed, equal := computeWidth(newIncluded(3, 30, 70, 10, 90), newIncluded(3, 80, 20, 50, 50)), computeWidth(newIncluded(6, 55, 45, 30, 70))
	if dispersed < 0.4 || equal > 0.2 {
		t.Errorf("interval widths = %v for dispersed and %v for equal sites, expected at least 0.4 and at most 0.2", dispersed, equal)
	}
}

func TestThirdComparingSiteIsAwaited(t *testing.T) {
	separate, comparing := slices.Concat(newIncluded(11, 9, 21), newIncluded(11, 0, 0, 24, 6)), newIncluded(3, 10, 6, 5, 11)
	runDecisionTests(t, []decisionTest{
		{"three sites compare", newLungInputs(separate, comparing), "[platinum taxane close]"},
		{"one is late", newLungInputs(separate, comparing[:2], newUnheard(1, evidence.ReasonLate, 32)), "[no_clear_benefit case_mix -platinum -taxane flagged waits]"},
	})
}
