package decision

import (
	"fmt"
	"slices"
	"testing"

	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/method/profile"
)

// setLate makes a site pending in every stratum, with the given bounds in the first strata.
func setLate(inputs *Inputs, siteIndex int, bounds ...int32) {
	for index := range inputs.Strata {
		site := &inputs.Strata[index].Sites[siteIndex]
		*site = evidence.SiteResult{Name: site.Name, CanReply: true, Reply: evidence.Reply{Reason: evidence.ReasonLate}}
		if index < len(bounds) {
			site.Bound = bounds[index]
		}
	}
}

func assertEscalation(t *testing.T, inputs *Inputs, shouldWait bool, reasons ...string) {
	t.Helper()
	d := Decide(inputs)
	if m := &d.Members; !slices.Equal(m.Reasons, reasons) || m.HasFigures() || len(m.Options) > 0 ||
		d.ShouldWait != shouldWait {
		t.Errorf("reasons %v, options %v and ShouldWait %v, expected %v, no figures and %v", m.Reasons, m.Options,
			d.ShouldWait, reasons, shouldWait)
	}
	if IsCoveragePending(inputs) && !d.ShouldWait {
		t.Error("a coverage is pending, but ShouldWait is false")
	}
}

func TestSiteCoverageIsRequired(t *testing.T) {
	inputs := newLeaderInputs()
	for siteIndex := range 4 {
		setLate(inputs, siteIndex)
	}
	if m := decide(t, inputs); m.Status != StatusSuggestion || m.Coverage.Site != 0.8 || IsCoveragePending(inputs) {
		t.Errorf("status %s at the coverage %+v", m.Status, m.Coverage)
	}
	setLate(inputs, 4)
	assertEscalation(t, inputs, true, ReasonSiteCoverage)
}

func TestBorrowingDoesNotHideAMissingHolder(t *testing.T) {
	inputs := newInputs(standingEligible, standingEligible)
	setPackets(inputs, ownIndex, repeatSite(3, outcomes{{3, 0}, {0, 1}})...)
	setPackets(inputs, borrowedIndex, repeatSite(testSiteCount, outcomes{{40, 10}, {20, 40}})...)
	setLate(inputs, 10, 0, 0, 4, 110)
	assertEscalation(t, inputs, true, ReasonEvidenceCoverage)
	inputs.Strata[anyLineIndex].Sites[10] = evidence.SiteResult{
		Bound: 4, Reply: evidence.Reply{State: evidence.Refused, Reason: evidence.ReasonBudgetExhausted},
	}
	assertEscalation(t, inputs, false, ReasonEvidenceCoverage, ReasonBudgetExhausted)
}

func TestUnknownBoundGivesNoCoverage(t *testing.T) {
	inputs := newLeaderInputs()
	setLate(inputs, 0, evidence.UnknownBound)
	assertEscalation(t, inputs, true, ReasonEvidenceCoverage)
	if m := decide(t, inputs); m.Coverage.Evidence != 0 || !hasWarning(m, WarningUnboundedSite) {
		t.Errorf("coverage %+v and warnings %v", m.Coverage, m.Warnings)
	}
}

func TestBorrowedStratumBelowItsCoverageIsOmittedOpenly(t *testing.T) {
	inputs := newLeaderInputs()
	setPackets(inputs, borrowedIndex, repeatSite(testSiteCount, outcomes{{40, 10}, {20, 40}, {20, 40}})...)
	setLate(inputs, 0, 33, 0, 0, 1000)
	d := Decide(inputs)
	m := &d.Members
	if !m.MissingCouldChangeTop || !hasWarning(m, WarningBorrowedOmitted) || m.Strata[borrowedIndex].IsUsed ||
		!d.ShouldWait {
		t.Errorf("advice %+v and members %+v", d.Advice, m)
	}
	if row := m.Ranking[0]; row.InLine.PatientCount != row.WithFinding.PatientCount {
		t.Errorf("in_line has %d patients, and with_finding %d", row.InLine.PatientCount, row.WithFinding.PatientCount)
	}
}

func TestEscalationNamesTheRefusalsOfSitesThatAreListedAsHeard(t *testing.T) {
	for reason, cause := range map[evidence.Reason]string{
		evidence.ReasonBudgetExhausted: "their disclosure budget is spent",
		evidence.ReasonRequesterLimit:  "their limit for this requester is reached",
	} {
		inputs := newInputs(standingEligible, standingEligible)
		setPackets(inputs, borrowedIndex, outcomes{{40, 10}, {20, 40}})
		// Site 0 is listed as included, site 1 as abstained, and site 2 as refused.
		for siteIndex, stratumIndex := range []int{ownIndex, borrowedIndex, ownIndex} {
			site := &inputs.Strata[stratumIndex].Sites[siteIndex]
			site.State = evidence.Refused
			site.Reason = reason
			site.Bound = 8
		}
		expected := profile.Warning{Code: WarningCountsRefused, Message: fmt.Sprintf(
			"2 of the %d sites count as heard, but refused some counts because %s.", testSiteCount, cause)}
		if warnings := decide(t, inputs).Warnings; !slices.Equal(warnings, []profile.Warning{expected}) {
			t.Errorf("the warnings are %v, expected %v", warnings, expected)
		}
	}
}

func TestTwoSitesGiveNoFigures(t *testing.T) {
	inputs := newInputs(standingEligible, standingEligible)
	setPackets(inputs, ownIndex, repeatSite(2, outcomes{{40, 10}, {20, 40}})...)
	assertEscalation(t, inputs, false, ReasonTooFewSites)
	setLate(inputs, 10, 4)
	assertEscalation(t, inputs, true, ReasonDecisiveSiteMissing, ReasonTooFewSites)
}

func TestMissingSiteMattersOnlyToACloseResult(t *testing.T) {
	clearInputs := newLeaderInputs()
	setLate(clearInputs, 0, 36)
	if d := Decide(clearInputs); d.Members.MissingCouldChangeTop || d.Advice != (Advice{}) {
		t.Errorf("a clear result has the advice %+v: %s", d.Advice, d.Members.Headline)
	}
	closeInputs := newInputs(standingEligible, standingEligible)
	setPackets(closeInputs, ownIndex, repeatSite(testSiteCount, outcomes{{11, 9}, {9, 11}})...)
	for expected, change := range map[Advice]func(*evidence.SiteResult){
		{ShouldWait: true}:            func(site *evidence.SiteResult) { site.CanReply = true },
		{ShedCouldChangeResult: true}: func(site *evidence.SiteResult) { site.Reason = evidence.ReasonShed },
		{NeedsWithheld: true}:         func(site *evidence.SiteResult) { site.Retry = evidence.RetryIfDecisive },
		{}:                            func(*evidence.SiteResult) {},
	} {
		site := &closeInputs.Strata[ownIndex].Sites[0]
		*site = evidence.SiteResult{Bound: 80}
		change(site)
		if d := Decide(closeInputs); !d.Members.MissingCouldChangeTop || d.Advice != expected {
			t.Errorf("advice %+v, expected the flag and %+v: %s", d.Advice, expected, d.Members.Headline)
		}
	}
}

func TestOtherEndpointGivesOnlyFigures(t *testing.T) {
	inputs := newLeaderInputs()
	addStratum(inputs, profile.RoleOtherEndpoint, 2).Endpoint = profile.EndpointAlive
	const otherIndex = borrowedIndex + 1
	setPackets(inputs, otherIndex, repeatSite(testSiteCount, outcomes{{1, 9}, {9, 1}, {}})...)
	m := decide(t, inputs)
	assertVerdict(t, m, []string{"a"}, []string{"a", "b", "c"})
	other := m.Ranking[0].OtherEndpoints
	if len(other) != 1 || other[0].Endpoint != profile.EndpointAlive || other[0].Upper > 0.4 {
		t.Errorf("other_endpoints %+v", other)
	}
	inputs.Strata[otherIndex].Sites[0] = evidence.SiteResult{Bound: 100, CanReply: true}
	d := Decide(inputs)
	if d.Members.Ranking[0].OtherEndpoints != nil || d.ShouldWait || d.Members.MissingCouldChangeTop {
		t.Errorf("below its coverage: advice %+v and members %+v", d.Advice, d.Members)
	}
}
