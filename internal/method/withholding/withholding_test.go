package withholding

import (
	"math/rand/v2"
	"slices"
	"testing"

	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/method/profile"
)

// newTestNetwork has 20 sites of each size from 2,048 to 262,144 patients. Its samples are every tenth site, at one prevalence.
func newTestNetwork(patientsPerMatch int) (*Network, []Sample) {
	var totalBounds []int32
	var samples []Sample
	for index := range 160 {
		total := 2048 << (index / 20)
		totalBounds = append(totalBounds, int32(total))
		if index%10 == 0 {
			samples = append(samples, Sample{int32(total), evidence.RoundUpToBound(total / patientsPerMatch)})
		}
	}
	return NewNetwork(totalBounds), samples
}

func TestDemandFollowsTheCoarseBounds(t *testing.T) {
	network, samples := newTestNetwork(100)
	if demand := network.StateDemand(samples, 0); !demand.IsCommon || demand.Floor != 11 || demand.MaxTotalBound < 4096 || demand.MaxTotalBound > 16384 {
		t.Errorf("a common profile has the demand %+v", demand)
	}
	refined := profile.Profile{CancerType: "LUAD", Stage: "IV", After: "platinum", Biomarkers: make([]profile.Biomarker, 2)}
	if network, samples = newTestNetwork(500); network.StateDemand(samples, 1).Floor == 0 || network.StateDemand(samples, CountFilters(&refined)) != (Demand{IsCommon: true}) {
		t.Error("expected a profile of 20,000 patients to have a floor with one filter, and none with three")
	}
	network, samples = newTestNetwork(20_000)
	withoutReserve := Demand{IsCommon: true, IsRepeated: true}
	if demand := network.StateDemand(samples, 0); demand != withoutReserve {
		t.Errorf("a rare profile has the demand %+v", demand)
	}
	samples[0].CoarseBound = 512
	if demand := network.StateDemand(samples, 0); demand != withoutReserve {
		t.Errorf("a rare profile with one referral center has the demand %+v", demand)
	}
	if demand := network.StateDemand(nil, 0); demand != withoutReserve {
		t.Errorf("an entry without catalogs has the demand %+v", demand)
	}
}

func TestOutageLeavesOnlyTheSmallestSitesMinor(t *testing.T) {
	demand := Demand{IsCommon: true, Floor: 11, MaxTotalBound: 8001, MaxCoarseBound: 16}
	for absentBound, expected := range map[int64]int32{0: 8001, 30: 8001, 40: 5600, 50: 3200, 900: 3200} {
		if actual := demand.AllowForAbsence(absentBound, 1000); actual.MaxTotalBound != expected || actual.Floor != demand.Floor {
			t.Errorf("with %d of 1,000 patients absent: got %+v, expected MaxTotalBound %d", absentBound, actual, expected)
		}
	}
}

func TestChooseAction(t *testing.T) {
	common := Demand{IsCommon: true, Floor: 11, MaxTotalBound: 4096, MaxCoarseBound: 8}
	repeated := Demand{IsCommon: true, IsRepeated: true}
	for _, test := range []struct {
		name                                  string
		demand                                Demand
		patientCount, totalBound, coarseBound int32
		spent                                 uint64
		hasPaidPacket                         bool
		action                                Action
		retry                                 evidence.Retry
	}{
		{"minor site", common, 10, 4096, 64, 0, true, ActionWithhold, evidence.RetryAlways},
		{"minor holder", common, 3, 1 << 17, 8, 0, false, ActionWithhold, evidence.RetryAlways},
		{"packet at the floor", common, 11, 4096, 64, 0, false, ActionSend, 0},
		{"floor above the maximum", Demand{IsCommon: true, Floor: 99, MaxTotalBound: 4096}, 11, 4096, 64, 0, false, ActionSend, 0},
		{"floor within a step", Demand{IsCommon: true, Floor: 4, MaxTotalBound: 4096}, 3, 4096, 64, 0, false, ActionSend, 0},
		{"major site", common, 3, 5120, 16, 0, true, ActionSend, 0},
		{"rare profile", Demand{}, 3, 2048, 4, 0, false, ActionSend, 0},
		{"major site near its limit", common, 3, 1 << 17, 64, 10 * NearLimitPercent, false, ActionWithhold, evidence.RetryIfDecisive},
		{"possibly rare profile near the limit", Demand{IsCommon: true}, 3, 2048, 4, 10 * NearLimitPercent, false, ActionWithhold, evidence.RetryIfDecisive},
		{"replay near the limit", common, 6, 1 << 17, 64, 10 * NearLimitPercent, true, ActionReplay, 0},
		{"second request near the limit", repeated, 3, 2048, 4, 10 * NearLimitPercent, false, ActionSend, 0},
		{"large packet near the limit", common, 11, 2048, 16, 10 * NearLimitPercent, false, ActionSend, 0},
		{"successor of a large packet near the limit", common, 14, 2048, 16, 10 * NearLimitPercent, true, ActionReplay, 0},
		{"large packet beyond first requests", common, 11, 2048, 16, 10 * maxFirstRequestPercent, false, ActionRefuse, evidence.RetryIfDecisive},
		{"second request beyond first requests", repeated, 14, 2048, 16, 10 * maxFirstRequestPercent, true, ActionSend, 0},
		{"small packet at the reserve", common, 3, 2048, 4, 10 * maxCommonPercent, false, ActionWithhold, evidence.RetryIfRare},
		{"second request at the reserve", repeated, 3, 2048, 4, 10 * maxCommonPercent, false, ActionRefuse, evidence.RetryIfRare},
		{"large packet at the reserve", common, 11, 2048, 16, 10 * maxCommonPercent, false, ActionRefuse, evidence.RetryIfRare},
		{"rare profile spends the last points", Demand{}, 3, 2048, 4, 990, true, ActionSend, 0},
		{"exhausted, common", common, 3, 1 << 17, 64, 1000, false, ActionWithhold, evidence.RetryNever},
		{"exhausted, rare", Demand{}, 3, 2048, 4, 991, false, ActionRefuse, evidence.RetryNever},
		{"exhausted, rare, with a paid packet", Demand{}, 6, 2048, 8, 1000, true, ActionReplay, 0},
		{"free packet above the limit", common, 31, 2048, 32, 2000, true, ActionSend, 0},
	} {
		action, reply := test.demand.ChooseAction(&Site{
			PatientCount: test.patientCount, Cost: uint64(30 / test.patientCount), TotalBound: test.totalBound, CoarseBound: test.coarseBound,
			Spent: test.spent, Limit: 1000, HasPaidPacket: func() bool { return test.hasPaidPacket },
		})
		if action != test.action || reply.Retry != test.retry || reply.IsWithheld() != (action == ActionWithhold) {
			t.Errorf("%s: got action %d and %+v, expected action %d and retry %d", test.name, action, reply, test.action, test.retry)
		}
		if reply.IsWithheld() && reply.WithheldBound < test.patientCount {
			t.Errorf("%s: the bound %d is below %d patients", test.name, reply.WithheldBound, test.patientCount)
		}
	}
}

func newIncluded(count int, patientCount int32) []evidence.SiteResult {
	return slices.Repeat([]evidence.SiteResult{{Reply: evidence.Reply{State: evidence.Included, Packet: evidence.Packet{PatientCount: patientCount}}}}, count)
}

func newWithheld(count int, bound int32, retry evidence.Retry) []evidence.SiteResult {
	reply := evidence.Reply{State: evidence.Abstained, Reason: evidence.ReasonWithheld, WithheldBound: bound, Retry: retry}
	return slices.Repeat([]evidence.SiteResult{{Reply: reply}}, count)
}

func newOutdated(count int, unsentBound int32, retry evidence.Retry) []evidence.SiteResult {
	reply := evidence.Reply{State: evidence.Included, Retry: retry, Packet: evidence.Packet{PatientCount: 3, UnsentBound: unsentBound}}
	return slices.Repeat([]evidence.SiteResult{{Reply: reply}}, count)
}

func newRefused(count int, retry evidence.Retry) []evidence.SiteResult {
	return slices.Repeat([]evidence.SiteResult{{Reply: evidence.Reply{State: evidence.Refused, Reason: evidence.ReasonBudgetExhausted, Retry: retry}, Bound: 12}}, count)
}

func TestReview(t *testing.T) {
	common, payable := newIncluded(100, 20), newWithheld(10, 8, evidence.RetryAlways)
	reserved, large := newRefused(1, evidence.RetryIfRare), newIncluded(70, 200)
	shed := []evidence.SiteResult{{Reply: evidence.Reply{Reason: evidence.ReasonShed}, Bound: 640}}
	abstaining := slices.Repeat([]evidence.SiteResult{{Reply: evidence.Reply{State: evidence.Abstained}}}, 300)
	for _, test := range []struct {
		name                       string
		sites                      [][]evidence.SiteResult
		isChangeLikely, isRare     bool
		requestCount, refusalCount int
	}{
		{name: "within the limit", sites: [][]evidence.SiteResult{common, payable, reserved}},
		{name: "likely change", sites: [][]evidence.SiteResult{common, payable}, isChangeLikely: true, requestCount: 10},
		{name: "over the limit", sites: [][]evidence.SiteResult{common, payable, payable}, requestCount: 8},
		{name: "over the limit, exhausted", sites: [][]evidence.SiteResult{common, payable, newWithheld(5, 8, evidence.RetryNever)}, refusalCount: 3},
		{name: "over the limit, near their own", sites: [][]evidence.SiteResult{common, payable, newWithheld(5, 8, evidence.RetryIfDecisive)}, refusalCount: 3},
		{name: "decisive for the coverage", sites: [][]evidence.SiteResult{common, newWithheld(10, 8, evidence.RetryIfDecisive), {{Bound: 160}}}, requestCount: 3},
		{name: "only the reserve could give the coverage", sites: [][]evidence.SiteResult{common, newWithheld(10, 8, evidence.RetryIfRare), {{Bound: 160}}}},
		{name: "coverage within reach", sites: [][]evidence.SiteResult{common, payable, {{Bound: 160}}}, requestCount: 3},
		{name: "coverage out of reach", sites: [][]evidence.SiteResult{common, payable, {{Bound: 640}}}},
		{name: "coverage needs a late site", sites: [][]evidence.SiteResult{common, payable, {{Bound: 640, CanReply: true}}}},
		{
			name: "few patients", isRare: true, requestCount: 2, refusalCount: 1,
			sites: [][]evidence.SiteResult{newIncluded(45, 20), newWithheld(1, 4, evidence.RetryIfRare), newWithheld(1, 4, evidence.RetryNever), reserved},
		},
		{name: "outdated, within the coverage", sites: [][]evidence.SiteResult{common, newOutdated(10, 9, evidence.RetryIfDecisive)}},
		{name: "outdated, decisive for the coverage", sites: [][]evidence.SiteResult{common, newOutdated(10, 9, evidence.RetryIfDecisive), {{Bound: 160}}}, requestCount: 3},
		{name: "outdated, beside too many withheld", sites: [][]evidence.SiteResult{common, newOutdated(2, 9, evidence.RetryIfDecisive), newWithheld(14, 8, evidence.RetryIfRare)}, refusalCount: 2},
		{name: "outdated, rare", sites: [][]evidence.SiteResult{newOutdated(2, 9, evidence.RetryIfDecisive), newOutdated(1, 1, evidence.RetryNever)}, isRare: true, requestCount: 2},
		{name: "rare, coverage out of reach", sites: [][]evidence.SiteResult{newOutdated(2, 9, evidence.RetryIfRare), newOutdated(1, 9, evidence.RetryNever)}, isRare: true},
		{name: "rare, with a late holder", sites: [][]evidence.SiteResult{newIncluded(5, 20), reserved, {{Bound: 40, CanReply: true}}}, isRare: true, requestCount: 1},
		{name: "common by a late holder", sites: [][]evidence.SiteResult{newIncluded(20, 20), newWithheld(1, 8, evidence.RetryIfRare), {{Bound: 3000, CanReply: true}}}, refusalCount: 1},
		{name: "common by its refusals", sites: [][]evidence.SiteResult{newRefused(120, evidence.RetryIfRare)}},
		{name: "coverage needs a shed site and payments", sites: [][]evidence.SiteResult{common, newOutdated(40, 9, evidence.RetryIfDecisive), shed}, requestCount: 6},
		{name: "refusals within both coverages", sites: [][]evidence.SiteResult{large, newRefused(17, evidence.RetryIfDecisive)}},
		{name: "refusals decisive for the site coverage", sites: [][]evidence.SiteResult{large, payable, newRefused(30, evidence.RetryIfDecisive)}, requestCount: 8},
		{name: "refusals decisive for the evidence coverage", sites: [][]evidence.SiteResult{common, newRefused(22, evidence.RetryIfDecisive)}, requestCount: 4},
		{name: "a refused packet is asked for before smaller ones", sites: [][]evidence.SiteResult{common, newWithheld(10, 4, evidence.RetryIfDecisive), newRefused(2, evidence.RetryIfDecisive), {{Bound: 178}}}, requestCount: 2},
		{name: "site coverage out of reach", sites: [][]evidence.SiteResult{common, payable, newRefused(2, evidence.RetryIfDecisive), make([]evidence.SiteResult, 40), {{Bound: 160}}}},
		{name: "few holders", sites: [][]evidence.SiteResult{newIncluded(5, 900), payable, abstaining}, isRare: true, requestCount: 10},
	} {
		revision := Review(slices.Concat(test.sites...), test.isChangeLikely)
		if len(revision.RequestIndexes) != test.requestCount || len(revision.RefusalIndexes) != test.refusalCount || revision.Demand != (Demand{IsCommon: !test.isRare, IsRepeated: !test.isRare}) {
			t.Errorf("%s: got %+v, expected %d requests and %d refusals", test.name, revision, test.requestCount, test.refusalCount)
		}
	}
}

func TestOneRevisionMeetsTheWithheldLimit(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	for trial := range 2000 {
		sites := newIncluded(random.IntN(80), int32(3+random.IntN(60)))
		for range random.IntN(60) {
			sites = append(sites, newWithheld(1, evidence.RoundUpWithheld(int32(3+random.IntN(8))), evidence.Retry(random.IntN(4)))...)
		}
		revision := Review(sites, false)
		for _, index := range revision.RequestIndexes {
			sites[index] = newIncluded(1, map[int32]int32{4: 3, 8: 5, 10: 9}[sites[index].WithheldBound])[0]
		}
		for _, index := range revision.RefusalIndexes {
			sites[index] = evidence.SiteResult{Reply: evidence.Reply{State: evidence.Refused}, Bound: sites[index].WithheldBound}
		}
		if revised := sumSites(sites); revised.exceedsWithheldLimit() || revised.heard.isRare() && revised.withheldBound > 0 {
			t.Fatalf("trial %d: %+v after %+v", trial, revised, revision)
		}
	}
}
