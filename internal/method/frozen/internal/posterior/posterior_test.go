package posterior_test

import (
	"fmt"
	"math"
	"slices"
	"testing"

	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/method/frozen/internal/document"
	"tolvera.example/oncopool/internal/method/frozen/internal/posterior"
	"tolvera.example/oncopool/internal/testbed/answergen"
)

func TestSelectionFollowsTheEvidence(t *testing.T) {
	for name, test := range map[string]struct {
		siteCount int
		arms      []arm
		expected  []int
	}{
		"small clear cohort":                   {6, []arm{{10, 2}, {7, 5}, {2, 10}, {}}, []int{0}},
		"three sites of three patients":        {3, []arm{{2, 0}, {0, 1}}, []int{0}},
		"tied leaders":                         {6, []arm{{8, 4}, {8, 4}, {2, 10}}, []int{0, 1}},
		"equal therapies":                      {100, []arm{{10, 10}, {10, 10}, {10, 10}}, nil},
		"lead that chance explains":            {6, []arm{{6, 4}, {5, 5}}, nil},
		"certain lead below the least benefit": {2000, []arm{{53, 47}, {50, 50}}, nil},
		"no alternative":                       {6, []arm{{10, 2}, {}}, nil},
	} {
		t.Run(name, func(t *testing.T) {
			selection := fitPackets(repeatPacket(test.siteCount, newPacket(test.arms...))).ChooseLeadingSet(unconstrained)
			if requireSet(t, selection, test.expected...); selection.IsTentative {
				t.Errorf("selection %+v is tentative", selection)
			}
		})
	}
}

func TestTherapyOfOneSiteIsARivalWithoutARow(t *testing.T) {
	common := repeatPacket(20, newPacket(arm{5, 5}, arm{2, 8}, arm{}))
	// tentative is the weakest rival that makes the suggestion tentative, and escalating the weakest that prevents it.
	for methodVersion, rivals := range map[int]struct{ tentative, escalating arm }{4: {arm{7, 13}, arm{9, 11}}, 5: {arm{8, 12}, arm{12, 8}}} {
		selectWith := func(rival arm) posterior.Selection {
			packets := slices.Concat(common, repeatPacket(1, newPacket(arm{10, 10}, arm{4, 16}, rival)))
			fit := posterior.Fit(posterior.Summarize(packets, posterior.Scope{MethodVersion: methodVersion, TherapyCount: 3, IsSingleStratum: true}))
			if fit.Shown != 0b011 || fit.Observed != 0b111 {
				t.Errorf("method %d: Shown = %b and Observed = %b, expected 11 and 111", methodVersion, fit.Shown, fit.Observed)
			}
			return fit.ChooseLeadingSet(unconstrained)
		}
		requireSet(t, selectWith(arm{16, 4}))
		requireSet(t, selectWith(rivals.escalating))
		near, far := selectWith(rivals.tentative), selectWith(arm{2, 18})
		requireSet(t, near, 0)
		requireSet(t, far, 0)
		if !near.IsTentative || far.IsTentative {
			t.Errorf("method %d: selections = %+v and %+v, expected only the first to be tentative", methodVersion, near, far)
		}
	}
}

func TestConstraints(t *testing.T) {
	fit := fitPackets(repeatPacket(20, newPacket(arm{18, 2}, arm{13, 7}, arm{8, 12}, arm{3, 17})))
	for name, test := range map[string]struct {
		constraints posterior.Constraints
		expected    []int
	}{
		"barred therapy":      {posterior.Constraints{Allowed: 0b1110}, []int{1}},
		"better rival":        {posterior.Constraints{Allowed: 0b1110, Rivals: 0b0001}, nil},
		"partner":             {posterior.Constraints{Allowed: 0b1111, Partners: []document.TherapySet{0b0100, 0, 0, 0}}, []int{0, 2}},
		"partner's partner":   {posterior.Constraints{Allowed: 0b1111, Partners: []document.TherapySet{0b0100, 0, 0b0010, 0}}, []int{0, 1, 2}},
		"barred partner":      {posterior.Constraints{Allowed: 0b1011, Partners: []document.TherapySet{0b0100, 0, 0, 0}}, []int{1}},
		"leader as a partner": {posterior.Constraints{Allowed: 0b1111, Partners: []document.TherapySet{0, 0b0001, 0, 0}}, []int{0}},
	} {
		t.Run(name, func(t *testing.T) { requireSet(t, fit.ChooseLeadingSet(test.constraints), test.expected...) })
	}
}

func TestClassesOfARegimenCountAsOneTherapy(t *testing.T) {
	regimen, other := arm{6, 4}, arm{4, 6}
	constraints := posterior.Constraints{Allowed: 0b1111, Partners: []document.TherapySet{0b110, 0b101, 0b011, 0}}
	for siteCount, expected := range map[int][]int{2: nil, 7: {0, 1, 2}} {
		combined := fitPackets(repeatPacket(siteCount, combineTherapies(newPacket(regimen, regimen, regimen, other), 3)))
		requireSet(t, combined.ChooseLeadingSet(constraints), expected...)
		single := fitPackets(repeatPacket(siteCount, newPacket(regimen, other))).ComputeContrast(0, 1)
		probability := single.ComputeProbabilityAbove(0)
		requireWithin(t, "probability of a lead", combined.ComputeContrast(0, 3).ComputeProbabilityAbove(0), probability-0.05, probability+0.01)
		requireWithin(t, "deviation between two classes", combined.ComputeContrast(0, 1).Deviation, 0, single.Deviation/5)
	}
}

func TestStrataReverseAConfoundedOrder(t *testing.T) {
	// Therapy 0 has 36% over both strata and therapy 1 has 56%, but therapy 0 is 20 points ahead in each.
	favorable, poor := newStratum(arm{8, 2}, arm{54, 36}), newStratum(arm{28, 62}, arm{1, 9})
	byLine := fitPackets(repeatPacket(20, new(answergen.NewPacket(favorable, poor))))
	requireSet(t, byLine.ChooseLeadingSet(unconstrained), 0)
	byType := fitPackets(repeatPacket(20, newBlockPacket(0, favorable, poor)))
	requireSet(t, byType.ChooseLeadingSet(unconstrained), 0)
	requireWithin(t, "rate over both types", byType.Estimates[0].Rate, 0.52, 0.58)
}

func TestModestLeadSurvivesStrongRecordedConfounding(t *testing.T) {
	packet := answergen.NewPacket(newStratum(arm{17, 8}, arm{84, 66}), newStratum(arm{25, 30}, arm{11, 24}), newStratum(arm{30, 100}, arm{4, 16}))
	requireSet(t, fitPackets(repeatPacket(8, &packet)).ChooseLeadingSet(unconstrained), 0)
}

func TestOwnTypeNeedsThreeSites(t *testing.T) {
	common, rare := newStratum(arm{30, 20}, arm{10, 40}), newStratum(arm{2, 18}, arm{17, 3})
	for siteCount, expected := range map[int]int{2: 0, 3: 1} {
		fit := fitOwnType(getTypeCode(1), repeatPacket(30, newBlockPacket(0, common)), repeatPacket(siteCount, newBlockPacket(0, common, rare)))
		requireSet(t, fit.ChooseLeadingSet(unconstrained), expected)
		if isCountOwn := fit.Estimates[1].EffectiveCount < 65; fit.IsForOwnType != (siteCount == 3) || isCountOwn != fit.IsForOwnType {
			t.Errorf("%d sites: IsForOwnType = %t and EffectiveCount = %v", siteCount, fit.IsForOwnType, fit.Estimates[1].EffectiveCount)
		}
	}
}

func TestOwnTypeKeepsItsGroupAmongLargerTypes(t *testing.T) {
	larger := newBlockPacket(0, slices.Repeat([]answergen.Stratum{newStratum(arm{30, 20}, arm{10, 40})}, evidence.MaxBlockCount)...)
	fit := fitOwnType(getTypeCode(20), repeatPacket(5, larger), repeatPacket(5, newBlockPacket(20, newStratum(arm{2, 18}, arm{17, 3}))))
	requireSet(t, fit.ChooseLeadingSet(unconstrained), 1)
}

func TestOneSmallBlockHardlyMovesTheMixture(t *testing.T) {
	fit := fitPackets(repeatPacket(100, newPacket(arm{1, 3}, arm{1, 3})), repeatPacket(1, newBlockPacket(0, newStratum(arm{5, 0}, arm{5, 0}))))
	requireWithin(t, "rate", fit.Estimates[0].Rate, 0.25, 0.28)
}

func TestDisagreeingSitesWidenThePosterior(t *testing.T) {
	agreeing := fitPackets(repeatPacket(6, newPacket(arm{60, 40}, arm{40, 60})))
	disagreeing := fitPackets(repeatPacket(4, newPacket(arm{80, 20}, arm{20, 80})), repeatPacket(2, newPacket(arm{20, 80}, arm{80, 20})))
	requireSet(t, agreeing.ChooseLeadingSet(unconstrained), 0)
	requireSet(t, disagreeing.ChooseLeadingSet(unconstrained))
	requireWithin(t, "equivalent count", disagreeing.Estimates[0].EquivalentCount, 1, agreeing.Estimates[0].EquivalentCount/10)
	if agreeing.HasDisagreement() || !disagreeing.HasDisagreement() {
		t.Errorf("SiteCorrelation = %v and %v, expected a disagreement only in the second", agreeing.SiteCorrelation, disagreeing.SiteCorrelation)
	}
}

func TestNoiseOfAnUnusedTherapyChangesNothing(t *testing.T) {
	fitWith := func(unused arm) *posterior.Posterior {
		packets := []*evidence.Packet{newPacket(arm{30, 10}, arm{10, 30}, arm{}), newPacket(arm{30, 10}, arm{10, 30}, unused)}
		for _, packet := range packets {
			packet.PatientCount, packet.NoiseVariance, packet.Excess, packet.Overlap = 80, 4, nil, nil
		}
		return fitPackets(slices.Repeat(packets, 4))
	}
	quiet, noisy := fitWith(arm{}), fitWith(arm{4, -1})
	requireSet(t, noisy.ChooseLeadingSet(unconstrained), 0)
	if noisy.Observed != 0b011 || !slices.Equal(noisy.Estimates, quiet.Estimates) {
		t.Errorf("Observed = %b and Estimates = %v, expected 11 and %v", noisy.Observed, noisy.Estimates, quiet.Estimates)
	}
}

func TestOutstandingTherapyKeepsItsRateAmongManySimilarOnes(t *testing.T) {
	for _, therapyCount := range []int{12, 47, document.MaxTherapyCount} {
		arms := slices.Repeat([]arm{{2, 6}}, therapyCount)
		arms[0] = arm{6, 2}
		compared, uncompared := newPacket(arms...), newPacket(arms...)
		uncompared.Excess, uncompared.Overlap = nil, nil
		for siteCount, minRate := range map[int]float64{4: 0.68, 40: 0.73, 4000: 0.745} {
			name, fit := fmt.Sprintf("%d therapies at %d sites: ", therapyCount, siteCount), fitPackets(repeatPacket(siteCount, compared))
			requireWithin(t, name+"outstanding rate", fit.Estimates[0].Rate, minRate, 0.755)
			requireWithin(t, name+"ordinary rate", fit.Estimates[1].Rate, 0.24, 0.27)
			requireSet(t, fit.ChooseLeadingSet(unconstrained), 0)
			fit = fitPackets(repeatPacket(siteCount, uncompared))
			// Without comparisons, case mix can explain a part of the lead, and the posterior is that much wider.
			estimate := fit.Estimates[0]
			requireWithin(t, name+"outstanding rate without comparisons", estimate.Rate, 0.6, 0.755)
			requireWithin(t, name+"its error in deviations", (posterior.ComputeLogOdds(0.75)-estimate.LogOdds)/math.Sqrt(fit.Covariance[0][0]), 0, 1)
			if selection := fit.ChooseLeadingSet(unconstrained); therapyCount == 12 || len(selection.Therapies) > 0 {
				requireSet(t, selection, 0)
			}
		}
	}
}

func TestTherapyThatFailsInOneTypeKeepsItsRateThere(t *testing.T) {
	arms := slices.Repeat([]arm{{3, 7}}, 12)
	arms[0] = arm{7, 3}
	strata := slices.Repeat([]answergen.Stratum{newStratum(arms...)}, 7)
	arms[0] = arm{1, 9}
	strata[0] = newStratum(arms...)
	fit := fitOwnType(getTypeCode(0), repeatPacket(4, newBlockPacket(0, strata...)))
	requireWithin(t, "rate in that type", fit.Estimates[0].Rate, 0.1, 0.15)
}

func TestLoneAllowedTherapyIsComparedWithTheBarredOnes(t *testing.T) {
	fit := fitPackets(repeatPacket(10, newPacket(arm{8, 5}, arm{2, 4})))
	requireSet(t, fit.ChooseLeadingSet(posterior.Constraints{Allowed: 0b01}), 0)
	requireSet(t, fit.ChooseLeadingSet(posterior.Constraints{Allowed: 0b10}))
}

func TestAddOnIsComparedWithItsBackboneAlone(t *testing.T) {
	for addOn, expected := range map[arm][]int{{11, 5}: {0, 1}, {7, 9}: nil} {
		// The backbone alone has 9 successes in 20 courses.
		packet := newPacket(addOn, arm{addOn.successes + 9, addOn.failures + 11})
		fit := fitPackets(repeatPacket(10, combineTherapies(packet, 2)))
		requireSet(t, fit.ChooseLeadingSet(posterior.Constraints{Allowed: 0b11, Partners: []document.TherapySet{0b10, 0}}), expected...)
	}
}

func TestFewCoursesDoNotTurnATentativeSuggestionIntoASet(t *testing.T) {
	fit := fitPackets(repeatPacket(17, newPacket(arm{5, 5}, arm{2, 8}, arm{})), repeatPacket(3, newPacket(arm{5, 5}, arm{2, 8}, arm{1, 2})))
	selection := fit.ChooseLeadingSet(unconstrained)
	if requireSet(t, selection, 0); !selection.IsTentative || fit.Shown != 0b111 {
		t.Errorf("IsTentative = %t and Shown = %b, expected true and 111", selection.IsTentative, fit.Shown)
	}
}

func TestSetOmitsAPoorRowOfFewCourses(t *testing.T) {
	for name, test := range map[string]struct {
		smallArms                      [2]arm
		expected                       []int
		minProbability, maxProbability float64
	}{
		"1 of 5 courses": {[2]arm{{1, 2}, {0, 2}}, []int{0, 1}, posterior.SingleProbability, 0.949},
		"4 of 5 courses": {[2]arm{{2, 1}, {2, 0}}, []int{0, 1, 3}, posterior.SetProbability, 1},
	} {
		t.Run(name, func(t *testing.T) {
			packets := repeatPacket(18, newPacket(arm{5, 5}, arm{5, 5}, arm{1, 9}, arm{}))
			for _, smallArm := range test.smallArms {
				packets = append(packets, newPacket(arm{5, 5}, arm{5, 5}, arm{1, 9}, smallArm))
			}
			selection := fitPackets(packets).ChooseLeadingSet(unconstrained)
			requireSet(t, selection, test.expected...)
			requireWithin(t, "probability", selection.Probability, test.minProbability, test.maxProbability)
		})
	}
}

func TestRowOfFewCoursesIsNotFirstAmongAlternatives(t *testing.T) {
	for name, test := range map[string]struct {
		followers document.TherapySet
		expected  []int
	}{
		"an ordinary alternative": {0, []int{0, 2}},
		"a follower":              {1, []int{2, 0}},
	} {
		t.Run(name, func(t *testing.T) {
			packets := repeatPacket(18, newPacket(arm{3, 7}, arm{1, 9}, arm{}))
			packets = append(packets, newPacket(arm{3, 7}, arm{1, 9}, arm{2, 1}), newPacket(arm{3, 7}, arm{1, 9}, arm{1, 1}))
			fit, constraints := fitPackets(packets), unconstrained
			constraints.Followers = test.followers
			if actual := fit.ChooseLeadingSet(constraints).Therapies; !slices.Equal(actual, test.expected) || fit.Estimates[2].Rate <= fit.Estimates[0].Rate {
				t.Errorf("Therapies = %v, expected %v, of which therapy 2 has the higher rate: %+v", actual, test.expected, fit.Estimates)
			}
		})
	}
}
