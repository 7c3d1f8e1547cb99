package sensitivity_test

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"testing"

	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/method/frozen/internal/document"
	"tolvera.example/oncopool/internal/method/frozen/internal/posterior"
	"tolvera.example/oncopool/internal/method/frozen/internal/sensitivity"
	"tolvera.example/oncopool/internal/testbed/answergen"
)

// drawSites returns siteCount sites of 60 patients, of which 3% are late. Therapy 0 has leadRate, and all others 30%.
func drawSites(siteCount, therapyCount int, leadRate float64) []evidence.SiteResult {
	const patientCount = 60
	random, sites := rand.New(rand.NewPCG(1, 1)), make([]evidence.SiteResult, siteCount)
	for site, stratum := range answergen.NewStrata(siteCount, therapyCount) {
		for patient := range patientCount {
			therapy, rate := 1+random.IntN(therapyCount-1), 0.3
			if patient%4 == 0 {
				therapy, rate = 0, leadRate
			}
			stratum.AddCourse(therapy, random.Float64() < rate)
		}
		sites[site].Reply = evidence.Reply{State: evidence.Included, Packet: answergen.NewPacket(stratum)}
		if site%33 == 32 {
			sites[site] = evidence.SiteResult{Reply: evidence.Reply{Reason: evidence.ReasonLate}, Bound: patientCount, CanReply: true}
		}
	}
	return sites
}

func fitSites(sites []evidence.SiteResult, scope posterior.Scope) *posterior.Posterior {
	return posterior.Fit(posterior.Summarize(evidence.ListPackets(sites), scope))
}

// analyzeSites allows every therapy. It also returns the number of completions.
func analyzeSites(fit *posterior.Posterior, sites []evidence.SiteResult) (result sensitivity.Result, completionCount int) {
	constraints := posterior.Constraints{Allowed: ^document.TherapySet(0) >> (document.MaxTherapyCount - len(fit.Estimates))}
	result = sensitivity.Analyze(sensitivity.Scope{MethodVersion: 5}, fit, sites, constraints.Allowed, fit.ChooseLeadingSet(constraints).Therapies, func(c *sensitivity.Completion) []int {
		completionCount++
		return c.Apply(fit).ChooseLeadingSet(constraints).Therapies
	})
	return result, completionCount
}

func TestCompletionCountIsIndependentOfTheTherapies(t *testing.T) {
	for siteCount, expected := range map[int]int{30: 0, 100: 8, 400: 5} {
		for _, therapyCount := range []int{4, document.MaxTherapyCount} {
			sites := drawSites(siteCount, therapyCount, 0.9)
			result, actual := analyzeSites(fitSites(sites, posterior.Scope{TherapyCount: therapyCount}), sites)
			if actual != expected || result != (sensitivity.Result{}) {
				t.Errorf("%d sites and %d therapies: %+v after %d completions, expected no change after %d", siteCount, therapyCount, result, actual, expected)
			}
		}
	}
}

// A gather reuses its fit for later decisions.
func TestAnalysisLeavesTheFitUnchanged(t *testing.T) {
	for _, leadRate := range []float64{0.3, 0.9} {
		sites, scope := drawSites(100, 4, leadRate), posterior.Scope{TherapyCount: 4}
		fit := fitSites(sites, scope)
		analyzeSites(fit, sites)
		if !reflect.DeepEqual(fit, fitSites(sites, scope)) {
			t.Errorf("leadRate = %v: Analyze modified the posterior", leadRate)
		}
	}
}

// From three blocks of the patient's cancer type, the rates are those of that type.
func TestThirdBlockOfTheOwnTypeCanChangeTheLeader(t *testing.T) {
	newSite := func(cancerType string, responders, nonResponders []int32) evidence.SiteResult {
		packet := answergen.NewPacket(answergen.Stratum{Responders: responders, NonResponders: nonResponders})
		packet.Blocks = []evidence.Block{{CancerType: cancerType, Packet: packet}}
		return evidence.SiteResult{Reply: evidence.Reply{State: evidence.Included, Packet: packet}}
	}
	sites := []evidence.SiteResult{{Reply: evidence.Reply{Reason: evidence.ReasonOffline}, Bound: 40}}
	for range 200 {
		sites = append(sites, newSite("LUAD", []int32{12, 5}, []int32{8, 15}))
	}
	for blockCount := 1; blockCount <= 2; blockCount++ {
		sites = append(sites, newSite("LUSC", []int32{2, 18}, []int32{18, 2}))
		result, _ := analyzeSites(fitSites(sites, posterior.Scope{TherapyCount: 2, CancerType: "LUSC"}), sites)
		if expected := blockCount == 2; result.CouldChange != expected {
			t.Errorf("with %d blocks, CouldChange = %t, expected %t", blockCount, result.CouldChange, expected)
		}
	}
}

func TestLargeNetworkWaitsBeforeMoreEscalations(t *testing.T) {
	constraints, waitCounts := posterior.Constraints{Allowed: 0b1111}, map[int64]int{}
	for step := range 100 {
		sites := drawSites(200, 4, 0.3+0.001*float64(step))
		fit := fitSites(sites, posterior.Scope{TherapyCount: 4})
		decide := func(c *sensitivity.Completion) []int { return c.Apply(fit).ChooseLeadingSet(constraints).Therapies }
		for _, bound := range []int64{2_000_000, 20_000_000} {
			scope := sensitivity.Scope{MethodVersion: 5, NetworkPatientBound: bound}
			if leading := decide(nil); len(leading) == 0 && sensitivity.Analyze(scope, fit, sites, constraints.Allowed, leading, decide).ShouldWait {
				waitCounts[bound]++
			}
		}
	}
	if waitCounts[20_000_000] <= waitCounts[2_000_000] {
		t.Errorf("the escalations that wait, by the network's patients, are %v; expected more in the larger network", waitCounts)
	}
}

func BenchmarkAnalyze(b *testing.B) {
	for _, therapyCount := range []int{12, document.MaxTherapyCount} {
		for _, siteCount := range []int{100, 400} {
			for _, leadRate := range []float64{0.3, 0.42, 0.6} {
				sites := drawSites(siteCount, therapyCount, leadRate)
				fit := fitSites(sites, posterior.Scope{TherapyCount: therapyCount})
				b.Run(fmt.Sprintf("therapies=%d/sites=%d/lead=%v", therapyCount, siteCount, leadRate), func(b *testing.B) {
					completionCount := 0
					for b.Loop() {
						_, completionCount = analyzeSites(fit, sites)
					}
					b.ReportMetric(float64(completionCount), "completions")
				})
			}
		}
	}
}
