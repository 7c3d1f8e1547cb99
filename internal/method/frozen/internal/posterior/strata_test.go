package posterior_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/method/frozen/internal/posterior"
	"tolvera.example/oncopool/internal/testbed/answergen"
	"tolvera.example/oncopool/internal/testbed/require"
)

// fitStrata is for a profile without a stage or line.
func fitStrata(methodVersion int, packets []*evidence.Packet) *posterior.Posterior {
	return posterior.Fit(posterior.Summarize(packets, posterior.Scope{MethodVersion: methodVersion, TherapyCount: len(packets[0].Responders)}))
}

// newDisjointPackets returns 12 sites at which therapy t has rates[t] in every line, and crossoverShare of its courses in each line but t mod lineCount.
func newDisjointPackets(random *rand.Rand, rates []float64, lineCount int, crossoverShare float64) (packets []*evidence.Packet) {
	for site := range 12 {
		strata := answergen.NewStrata(lineCount, len(rates))
		for line, stratum := range strata {
			for therapy, rate := range rates {
				share := crossoverShare
				if therapy%lineCount == line {
					share = 1 - crossoverShare*float64(lineCount-1)
				}
				courseCount := int32(share*float64(100+10*site) + 0.5)
				stratum.Responders[therapy] = int32(rate*float64(courseCount) + random.Float64())
				stratum.NonResponders[therapy] = courseCount - stratum.Responders[therapy]
			}
		}
		packets = append(packets, new(answergen.NewPacket(strata...)))
	}
	return packets
}

func TestLeadWithinOneLineIsNoLeadOverAnotherLine(t *testing.T) {
	for _, rates := range [][]float64{{0.6, 0.4, 0.55, 0.1}, {0.99, 0.9, 0.95, 0.01}} {
		fit := fitStrata(5, newDisjointPackets(rand.New(rand.NewPCG(1, 0)), rates, 2, 0.05))
		if selection := fit.ChooseLeadingSet(unconstrained); len(selection.Therapies) == 0 || selection.Therapies[0] != 0 {
			t.Errorf("rates %v: selection = %+v, expected therapy 0 first", rates, selection)
		}
		for therapy, rate := range rates {
			requireWithin(t, "rate", fit.Estimates[therapy].Rate, rate-0.05, rate+0.05)
		}
	}
}

func TestDisjointLinesRarelyGiveAWrongSet(t *testing.T) {
	const trialCount = 100
	for _, test := range []struct {
		lineCount, therapyCount int
		crossoverShare          float64
	}{{2, 4, 0}, {2, 4, 0.05}, {2, 6, 0.02}, {3, 6, 0.025}, {3, 9, 0.05}} {
		random, wrongCounts, rightCount := rand.New(rand.NewPCG(1, 0)), map[int]float64{}, 0.0
		for range trialCount {
			rates := make([]float64, test.therapyCount)
			for therapy := range rates {
				rates[therapy] = 0.05 + 0.6*random.Float64()
			}
			packets := newDisjointPackets(random, rates, test.lineCount, test.crossoverShare)
			for _, methodVersion := range []int{4, 5} {
				set := fitStrata(methodVersion, packets).ChooseLeadingSet(unconstrained).Therapies
				isRight := slices.ContainsFunc(set, func(therapy int) bool { return rates[therapy] >= slices.Max(rates)-posterior.Margin })
				if len(set) > 0 && !isRight {
					wrongCounts[methodVersion]++
				} else if isRight && methodVersion == 5 {
					rightCount++
				}
			}
		}
		requireWithin(t, "wrong sets", wrongCounts[5], 0, 3)
		requireWithin(t, "right sets", rightCount, 60, trialCount)
		requireWithin(t, "wrong sets of method 4", wrongCounts[4], 6, trialCount)
	}
}

// countSparseEscalations returns, by method version, the escalations in 24 queries for 45 of 60 against 17 of 42.
// The patients are spread at random over the sites and 3 lines, so few strata have the 3 patients that a comparison needs.
func countSparseEscalations(siteCount int) map[int]float64 {
	const trialCount = 480
	random, escalationCounts := rand.New(rand.NewPCG(1, 0)), map[int]float64{}
	for range trialCount {
		sites := make([][]answergen.Stratum, siteCount)
		for index := range sites {
			sites[index] = answergen.NewStrata(3, 2)
		}
		for therapy, a := range []arm{{45, 15}, {17, 25}} {
			for course := range a.successes + a.failures {
				sites[random.IntN(len(sites))][random.IntN(3)].AddCourse(therapy, course < a.successes)
			}
		}
		var packets []*evidence.Packet
		for _, strata := range sites {
			if packet := answergen.NewPacket(strata...); packet.PatientCount >= evidence.MinPatientCount {
				packets = append(packets, &packet)
			}
		}
		for _, methodVersion := range []int{4, 5} {
			if len(fitStrata(methodVersion, packets).ChooseLeadingSet(unconstrained).Therapies) == 0 {
				escalationCounts[methodVersion] += 24.0 / trialCount
			}
		}
	}
	return escalationCounts
}

func TestLargeLeadIsFoundAcrossThreeSparseLines(t *testing.T) {
	escalationCounts := countSparseEscalations(25)
	requireWithin(t, "escalations in 24 queries", escalationCounts[5], 0, 2)
	requireWithin(t, "the same under method 4", escalationCounts[4], 5, 24)
}

// About a quarter of the patients are then at sites below the floor.
func TestKnownIssueLargeLeadEscalatesAtFortySmallSites(t *testing.T) {
	escalationCount := countSparseEscalations(40)[5]
	t.Logf("%.1f of 24 queries escalate", escalationCount)
	require.KnownIssue(t, escalationCount <= 2, true, false)
}

func TestSiteWithNoiseWeighsNoMoreThanOneWithout(t *testing.T) {
	arms := slices.Repeat([]arm{{3, 7}}, 8)
	arms[0] = arm{6, 4}
	ordinary := newPacket(arms...)
	arms[0] = arm{1000, 4000}
	outlying := newPacket(arms...)
	for _, packet := range []*evidence.Packet{ordinary, outlying} {
		packet.NoiseVariance, packet.Excess, packet.Overlap = 1, nil, nil
	}
	without, with := fitStrata(5, repeatPacket(20, ordinary)), fitStrata(5, append(repeatPacket(20, ordinary), outlying))
	requireWithin(t, "weight of the site", with.Estimates[0].WeightedCount-without.Estimates[0].WeightedCount, 12, 12.6)
	requireSet(t, with.ChooseLeadingSet(unconstrained), 0)
}

// Noise hides the courses of therapies 1 to 3, which does not make them rare.
func TestRivalsThatNoiseHidesStillCompete(t *testing.T) {
	packet := newPacket(arm{4, 3}, arm{1, 2}, arm{1, 2}, arm{1, 2})
	packet.NoiseVariance, packet.Excess, packet.Overlap = 4, nil, nil
	fit := fitPackets(repeatPacket(6, packet))
	if requireSet(t, fit.ChooseLeadingSet(unconstrained)); fit.Shown != 1 || fit.Observed != 0b1111 {
		t.Errorf("Shown = %b and Observed = %b, expected 1 and 1111", fit.Shown, fit.Observed)
	}
}

// Each of the ten rare rows has 5 successes in 12 courses.
func TestManyRareRowsDoNotPreventTheSuggestionOfAStandard(t *testing.T) {
	var packets []*evidence.Packet
	for site := range 24 {
		arms := []arm{{11, 9}, {6, 14}, {7, 13}}
		for therapy := range 10 {
			arms = append(arms, slices.Concat(slices.Repeat([]arm{{1, 0}}, 5), slices.Repeat([]arm{{0, 1}}, 7), make([]arm, 12))[(site+2*therapy)%24])
		}
		packets = append(packets, newPacket(arms...))
	}
	requireSet(t, fitStrata(4, packets).ChooseLeadingSet(unconstrained))
	selection := fitStrata(5, packets).ChooseLeadingSet(unconstrained)
	requireSet(t, selection, 0)
	requireWithin(t, "probability", selection.Probability, posterior.TentativeProbability, posterior.TentativeProbability)
}
