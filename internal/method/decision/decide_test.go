package decision

import (
	"fmt"
	"slices"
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
		sites[index] = evidence.SiteResult{Name: fmt.Sprintf("s%02d", index), Reply: evidence.Reply{State: evidence.Abstained}}
	}
	inputs.Strata = append(inputs.Strata, Stratum{Role: role, Line: line, Endpoint: inputs.Endpoint, Sites: sites})
	return &inputs.Strata[len(inputs.Strata)-1]
}

// setPackets gives the first sites of a stratum one packet each.
func setPackets(inputs *Inputs, stratumIndex int, sites ...outcomes) {
	for siteIndex, counts := range sites {
		packet := evidence.Packet{EvidenceVersion: 1, ReleaseID: evidence.ReleaseID{byte(stratumIndex), byte(siteIndex), 1}}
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
		t.Errorf("leading_set %v and options %v, expected %v and %v: %s", m.LeadingSet, m.Options, leadingSet, options, m.Headline)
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
	setPackets(inputs, ownIndex, outcomes{{0, 1}, {3, 0}, {}}, outcomes{{0, 1}, {3, 0}, {}}, outcomes{{0, 1}, {2, 0}, {}})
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
