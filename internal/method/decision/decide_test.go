package decision

import (
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"

	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/method/profile"
)

// outcomes holds the successes and the failures of each therapy at one site.
type outcomes [][2]int32

const testSiteCount = 20

// newInputs returns a consultation in line 2 whose sites all abstain, with one therapy for each of standings.
func newInputs(standings ...string) *Inputs {
	inputs := &Inputs{
		Endpoint: profile.EndpointNoNextTreatment, HasCancerType: true, HasFindings: true, HasStage: true,
		IsRegimenLevel: true,
	}
	for index, standing := range standings {
		inputs.Therapies = append(inputs.Therapies, Therapy{Name: string(rune('a' + index)), Standing: standing})
	}
	addStratum(inputs, profile.RoleOwn, 2)
	addStratum(inputs, profile.RoleAdjacentLine, 3)
	addStratum(inputs, profile.RoleAnyLine, 0)
	addStratum(inputs, profile.RoleBorrowed, 2)
	return inputs
}

// The indexes of the strata of newInputs.
const (
	ownIndex = iota
	adjacentIndex
	anyLineIndex
	borrowedIndex
)

func addStratum(inputs *Inputs, role profile.Role, line int) *Stratum {
	sites := make([]evidence.SiteResult, testSiteCount)
	for index := range sites {
		sites[index] = evidence.SiteResult{Name: fmt.Sprintf("s%02d", index),
			Reply: evidence.Reply{State: evidence.Abstained}}
	}
	inputs.Strata = append(inputs.Strata, Stratum{Role: role, Line: line, Endpoint: inputs.Endpoint, Sites: sites})
	return &inputs.Strata[len(inputs.Strata)-1]
}

// setPackets gives the first sites of a stratum one packet each.
func setPackets(inputs *Inputs, stratumIndex int, sites ...outcomes) {
	for siteIndex, counts := range sites {
		packet := evidence.Packet{EvidenceVersion: 1,
			ReleaseID: evidence.ReleaseID{byte(stratumIndex), byte(siteIndex), 1}}
		for _, count := range counts {
			packet.Responders = append(packet.Responders, count[0])
			packet.NonResponders = append(packet.NonResponders, count[1])
			packet.PatientCount += count[0] + count[1]
		}
		inputs.Strata[stratumIndex].Sites[siteIndex].Reply = evidence.Reply{State: evidence.Included, Packet: packet}
	}
}

func repeatSite(count int, counts outcomes) []outcomes {
	return slices.Repeat([]outcomes{counts}, count)
}

func decide(t *testing.T, inputs *Inputs) *Members {
	t.Helper()
	if err := inputs.Validate(); err != nil {
		t.Fatal(err)
	}
	return &Decide(inputs).Members
}

func assertVerdict(t *testing.T, m *Members, leadingSet, options []string) {
	t.Helper()
	if !slices.Equal(m.LeadingSet, leadingSet) || !slices.Equal(m.Options, options) {
		t.Errorf("leading_set %v and options %v, expected %v and %v: %s", m.LeadingSet, m.Options, leadingSet,
			options, m.Headline)
	}
	if isSuggestion := m.Status == StatusSuggestion; isSuggestion != (len(leadingSet) > 0) {
		t.Errorf("status %s with the leading_set %v", m.Status, leadingSet)
	}
}

func TestRowWithoutFailuresBeatsOneWithHalf(t *testing.T) {
	inputs := newInputs(standingEligible, standingEligible)
	setPackets(inputs, ownIndex, outcomes{{3, 3}, {6, 0}}, outcomes{{3, 3}, {6, 0}}, outcomes{{2, 3}, {5, 0}})
	assertVerdict(t, decide(t, inputs), []string{"b"}, []string{"b", "a"})
}

func TestRareVariantListsItsBestTherapyFirstAgainstTheLine(t *testing.T) {
	inputs := newInputs(standingEligible, standingEligible, standingTargeted)
	setPackets(inputs, ownIndex, outcomes{{0, 1}, {3, 0}, {}}, outcomes{{0, 1}, {3, 0}, {}},
		outcomes{{0, 1}, {2, 0}, {}})
	setPackets(inputs, borrowedIndex, repeatSite(testSiteCount, outcomes{{30, 20}, {20, 30}, {}})...)
	assertVerdict(t, decide(t, inputs), nil, []string{"b", "a"})
	inputs.Therapies[2].Standing = standingOffTarget
	assertVerdict(t, decide(t, inputs), []string{"b"}, []string{"b", "a"})
}

func TestEqualTherapiesAreOptions(t *testing.T) {
	inputs := newInputs(standingEligible, standingEligible, standingFailed)
	setPackets(inputs, ownIndex, repeatSite(12, outcomes{{5, 5}, {5, 5}, {9, 1}})...)
	m := decide(t, inputs)
	assertVerdict(t, m, nil, []string{"a", "b"})
	if !slices.Equal(m.Reasons, []string{ReasonNoClearBenefit}) || m.Unranked[2].Reason != standingFailed {
		t.Errorf("reasons %v and rows %+v", m.Reasons, m.Unranked)
	}
}

// newLeaderInputs returns a consultation in which a is clearly better than b and c at every site.
func newLeaderInputs() *Inputs {
	inputs := newInputs(standingEligible, standingEligible, standingEligible)
	setPackets(inputs, ownIndex, repeatSite(testSiteCount, outcomes{{8, 2}, {5, 7}, {4, 7}})...)
	return inputs
}

func hasWarning(m *Members, code string) bool {
	return slices.ContainsFunc(m.Warnings, func(w profile.Warning) bool { return w.Code == code })
}

func TestEachEndpointPrefersSuccesses(t *testing.T) {
	for _, endpoint := range profile.Endpoints {
		inputs := newLeaderInputs()
		inputs.Endpoint = endpoint
		m := decide(t, inputs)
		assertVerdict(t, m, []string{"a"}, []string{"a", "b", "c"})
		if m.Separation != SeparationClear || m.LeadingProbability != 0.95 || m.Message != m.Headline {
			t.Errorf("%s: separation %s, leading_probability %v, message %q", endpoint, m.Separation,
				m.LeadingProbability, m.Message)
		}
	}
}

func TestLineAloneSuggestsNothing(t *testing.T) {
	inputs := newInputs(standingEligible, standingEligible)
	setPackets(inputs, borrowedIndex, repeatSite(testSiteCount, outcomes{{40, 10}, {20, 40}})...)
	m := decide(t, inputs)
	assertVerdict(t, m, nil, []string{"a", "b"})
	if !hasWarning(m, WarningFewWithFinding) || m.Unranked[0].Basis != BasisLine {
		t.Errorf("warnings %v, basis %s", m.Warnings, m.Unranked[0].Basis)
	}
}

func TestLineConfirmsTheFindingsAndNeverOverrulesThem(t *testing.T) {
	for _, test := range []struct {
		own        outcomes
		leadingSet []string
	}{{outcomes{{3, 2}, {2, 3}}, []string{"a"}}, {outcomes{{2, 3}, {3, 2}}, nil}} {
		inputs := newInputs(standingEligible, standingEligible)
		setPackets(inputs, ownIndex, repeatSite(5, test.own)...)
		setPackets(inputs, borrowedIndex, repeatSite(testSiteCount, outcomes{{40, 10}, {20, 40}})...)
		if m := decide(t, inputs); !slices.Equal(m.LeadingSet, test.leadingSet) {
			t.Errorf("with %v at each holder, leading_set is %v, expected %v", test.own, m.LeadingSet, test.leadingSet)
		}
	}
}

func TestTargetedTherapyBorrowsOnlyForASharedTarget(t *testing.T) {
	inputs := newInputs(standingTargeted, standingEligible)
	setPackets(inputs, borrowedIndex, repeatSite(testSiteCount, outcomes{{10, 10}, {20, 20}})...)
	m := decide(t, inputs)
	assertVerdict(t, m, nil, []string{"b"})
	if !strings.Contains(m.Headline, "too few comparable patients received the targeted a") {
		t.Errorf("headline %q", m.Headline)
	}
	inputs.Therapies[0].IsTargetShared = true
	assertVerdict(t, decide(t, inputs), nil, []string{"a", "b"})
}

func TestUncommonTherapyNeverLeads(t *testing.T) {
	inputs := newInputs(standingEligible, standingEligible, standingEligible)
	setPackets(inputs, ownIndex, repeatSite(testSiteCount, outcomes{{30, 30}, {30, 30}, {1, 0}})...)
	m := decide(t, inputs)
	assertVerdict(t, m, nil, []string{"a", "b"})
	if m.Unranked[2].Reason != ReasonFewPatients {
		t.Errorf("reason %s", m.Unranked[2].Reason)
	}
	setPackets(inputs, ownIndex, repeatSite(testSiteCount, outcomes{{30, 30}, {30, 30}, {6, 1}})...)
	assertVerdict(t, decide(t, inputs), nil, []string{"c", "a", "b"})
}

func TestClinicalRulesCancelASuggestion(t *testing.T) {
	for name, test := range map[string]struct {
		change   func(therapies []Therapy)
		options  []string
		headline string
	}{
		"objection": {func(s []Therapy) { s[0].Objection = "X" }, []string{"b", "c"},
			"a did better than the usual alternatives, but X;"},
		"condition": {func(s []Therapy) { s[0].UnconfirmedFinding = "X" }, []string{"a", "b", "c"}, "but needs X,"},
		"add-on": {func(s []Therapy) { s[0].IsAddOn = true }, []string{"b", "c"},
			"No therapy is shown to be better"},
		"targeted": {func(s []Therapy) { s[2].Standing = standingTargeted }, []string{"c", "a", "b"},
			"No therapy is shown to be better"},
		"required": {
			func(s []Therapy) { s[2] = Therapy{Name: "c", Standing: "other_variant", RequiredFor: "X"} },
			[]string{"a", "b"}, "X calls for c, which these records cannot assess",
		},
	} {
		t.Run(name, func(t *testing.T) {
			inputs := newLeaderInputs()
			test.change(inputs.Therapies)
			m := decide(t, inputs)
			assertVerdict(t, m, nil, test.options)
			if !strings.Contains(m.Headline, test.headline) {
				t.Errorf("headline %q lacks %q", m.Headline, test.headline)
			}
		})
	}
}

func TestRequiredTherapyHasNoBorrowedAlternative(t *testing.T) {
	inputs := newInputs(standingTargeted, standingEligible, standingEligible)
	inputs.Therapies[0].RequiredFor = "X"
	setPackets(inputs, ownIndex, repeatSite(3, outcomes{{}, {3, 0}, {0, 1}})...)
	setPackets(inputs, borrowedIndex, repeatSite(testSiteCount, outcomes{{}, {10, 10}, {20, 20}})...)
	assertVerdict(t, decide(t, inputs), nil, []string{"b"})
}

func TestAvoidableLeaderYieldsToAnEqualOne(t *testing.T) {
	inputs := newInputs(standingEligible, standingEligible, standingEligible)
	setPackets(inputs, ownIndex, repeatSite(testSiteCount, outcomes{{9, 3}, {8, 3}, {10, 30}})...)
	inputs.Therapies[0].Objection = "X"
	assertVerdict(t, decide(t, inputs), nil, []string{"b", "c"})
	inputs.Therapies[0].IsAvoidable = true
	assertVerdict(t, decide(t, inputs), []string{"b"}, []string{"b", "c"})
}

func TestUnstatedTargetCancelsASuggestion(t *testing.T) {
	inputs := newInputs(standingEligible, standingEligible, standingOffTarget)
	inputs.Therapies[2].UnstatedFinding = "X"
	setPackets(inputs, ownIndex, repeatSite(testSiteCount, outcomes{{7, 3}, {3, 7}, {10, 0}})...)
	if m := decide(t, inputs); len(m.LeadingSet) > 0 ||
		!strings.Contains(m.Headline, "enter the result for its target X") {
		t.Errorf("with a better rival: %s", m.Headline)
	}
	setPackets(inputs, ownIndex, repeatSite(testSiteCount, outcomes{{7, 3}, {3, 7}, {}})...)
	for _, packet := range evidence.ListPackets(inputs.Strata[ownIndex].Sites) {
		packet.Excluded = 1 << 2
		packet.MostlyAltered = 1 << 2
	}
	if m := decide(t, inputs); len(m.LeadingSet) > 0 || !hasWarning(m, WarningFindingNeeded) {
		t.Errorf("with a mostly altered target: %s", m.Headline)
	}
}

func TestClassesOfOneRegimenLeadTogether(t *testing.T) {
	inputs := newInputs(standingEligible, standingEligible, standingEligible)
	inputs.IsRegimenLevel = false
	setPackets(inputs, ownIndex, repeatSite(testSiteCount, outcomes{{8, 2}, {8, 2}, {4, 6}})...)
	for _, packet := range evidence.ListPackets(inputs.Strata[ownIndex].Sites) {
		packet.CombinationCourses = []int32{10, 10, 0}
		packet.Partners = []evidence.Partner{{Therapy: 0, Partner: 1, CourseCount: 10},
			{Therapy: 1, Partner: 0, CourseCount: 10}}
	}
	m := decide(t, inputs)
	assertVerdict(t, m, []string{"a", "b"}, []string{"a", "b", "c"})
	if !strings.HasPrefix(m.Headline, "a with b is suggested") || m.Ranking[0].Figures != m.Ranking[1].Figures {
		t.Errorf("headline %q and rows %+v, expected one offset for the same courses", m.Headline, m.Ranking)
	}
	inputs.Therapies[0].Objection = "X"
	inputs.Therapies[0].ObjectionPartners = []string{"c"}
	assertVerdict(t, decide(t, inputs), []string{"a", "b"}, []string{"a", "b", "c"})
	inputs.Therapies[0].ObjectionPartners = []string{"b"}
	assertVerdict(t, decide(t, inputs), nil, []string{"b", "c"})
	inputs.Therapies[1].Standing = standingFailed
	m = decide(t, inputs)
	assertVerdict(t, m, nil, []string{"c"})
	row := m.Unranked[1]
	if row.Reason != ReasonPartnerNotRanked || !strings.HasPrefix(row.Note, "a was most often given with b") {
		t.Errorf("row %+v", row)
	}
}

func TestTherapyOfOneLineDoesNotLeadAnOpenLine(t *testing.T) {
	inputs := newLeaderInputs()
	inputs.Strata[adjacentIndex].Role = profile.RoleOwn
	setPackets(inputs, adjacentIndex, repeatSite(testSiteCount, outcomes{{}, {3, 7}, {3, 7}})...)
	assertVerdict(t, decide(t, inputs), nil, []string{"a", "b", "c"})
	setPackets(inputs, adjacentIndex, repeatSite(testSiteCount, outcomes{{4, 2}, {3, 7}, {3, 7}})...)
	assertVerdict(t, decide(t, inputs), []string{"a"}, []string{"a", "b", "c"})
}

func TestOpenStageNeedsComparisonsWithinStages(t *testing.T) {
	inputs := newLeaderInputs()
	inputs.HasStage = false
	if m := decide(t, inputs); len(m.LeadingSet) > 0 || len(m.Options) != 3 {
		t.Errorf("without an overlap: %s", m.Headline)
	}
	for _, packet := range evidence.ListPackets(inputs.Strata[ownIndex].Sites) {
		packet.Excess = []int32{46, -19, -27}
		packet.Overlap = []int32{112, 122, 117}
	}
	assertVerdict(t, decide(t, inputs), []string{"a"}, []string{"a", "b", "c"})
}

func TestNoiseAloneGivesNoRow(t *testing.T) {
	inputs := newInputs(standingEligible, standingEligible)
	setPackets(inputs, ownIndex,
		slices.Repeat([]outcomes{{{20, 20}, {3, 1}}, {{20, 20}, {-1, -1}}}, testSiteCount/2)...)
	for _, packet := range evidence.ListPackets(inputs.Strata[ownIndex].Sites) {
		packet.NoiseVariance = 4
	}
	if m := decide(t, inputs); len(m.Unranked) != 1 {
		t.Errorf("rows %+v, expected only a", m.Unranked)
	}
}

func TestValidateRefusesOtherShapes(t *testing.T) {
	for name, change := range map[string]func(*Inputs){
		"no strata":      func(inputs *Inputs) { inputs.Strata = nil },
		"unknown role":   func(inputs *Inputs) { inputs.Strata[1].Role = "other" },
		"fewer sites":    func(inputs *Inputs) { inputs.Strata[1].Sites = inputs.Strata[1].Sites[1:] },
		"more therapies": func(inputs *Inputs) { inputs.Therapies = append(inputs.Therapies, Therapy{}) },
	} {
		inputs := newLeaderInputs()
		if change(inputs); inputs.Validate() == nil {
			t.Errorf("%s: no error", name)
		}
	}
}

// The digest shows that every processor computes the same bits. It changes only with the specification.
func TestFrozenMembers(t *testing.T) {
	digest := sha256.New()
	for _, size := range [][3]int{{20, 12, 40}, {20, 40, 300}, {60, 12, 2000}} {
		for _, endpoint := range profile.Endpoints {
			inputs := drawInputs(size[0], size[1], size[2])
			inputs.Endpoint = endpoint
			p := newPool(inputs, true)
			fit := newAnalysis(inputs, newTally(inputs), p).model.pooledFit
			if err := json.NewEncoder(digest).Encode([]any{decide(t, inputs), fit.GetMean(0), fit.GetMean(1)}); err !=
				nil {
				t.Fatal(err)
			}
		}
	}
	if actual, expected := hex.EncodeToString(digest.Sum(nil)[:8]), "1a098aa935dbad61"; actual != expected {
		t.Errorf("digest %s, expected %s", actual, expected)
	}
}
