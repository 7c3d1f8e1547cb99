package decision

import (
	"encoding/json"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/method/profile"
)

func drawTherapy(name string, random *rand.Rand) Therapy {
	standings := []string{
		standingEligible, standingEligible, standingEligible, standingTargeted, standingOffTarget, standingFailed,
	}
	isRare := func() bool { return random.IntN(8) == 0 }
	drawText := func() string {
		if isRare() {
			return "X"
		}
		return ""
	}
	therapy := Therapy{
		Name: name, Standing: standings[random.IntN(len(standings))], RequiredFor: drawText(), Objection: drawText(),
		UnstatedFinding: drawText(), UnconfirmedFinding: drawText(), IsTargetShared: isRare(), IsAvoidable: isRare(),
		IsMajoritySufficient: isRare(), IsAddOn: isRare(), IsBackbone: isRare(),
	}
	if isRare() {
		therapy.ObjectionPartners = []string{"a"}
	}
	return therapy
}

// drawResult returns any kind of result. A packet's counts need not be those of any patients.
func drawResult(therapyCount, maxCourseCount int, random *rand.Rand) evidence.SiteResult {
	switch kind := random.IntN(100); {
	case kind < 3:
		return evidence.SiteResult{Bound: int32(random.IntN(maxCourseCount)), CanReply: kind == 0}
	case kind < 40:
		return evidence.SiteResult{Reply: evidence.Reply{State: evidence.Abstained}}
	}
	packet := drawPacket(evidence.MinPatientCount+random.IntN(maxCourseCount), therapyCount, random)
	if random.IntN(3) == 0 {
		packet.LifeTable = nil
	}
	if packet.LifeTable == nil && random.IntN(3) == 0 {
		packet.NoiseVariance = 4
		for therapy := range therapyCount {
			packet.Responders[therapy] += random.Int32N(9) - 4
			packet.NonResponders[therapy] += random.Int32N(9) - 4
		}
	}
	for therapy := 0; therapy < therapyCount && packet.NoiseVariance == 0; therapy++ {
		courseCount := int32(countCourses(&packet, therapy))
		overlap := random.Int32N(evidence.StratumScale*courseCount + 1)
		packet.Overlap = append(packet.Overlap, overlap)
		packet.Excess = append(packet.Excess, random.Int32N(2*overlap+1)-overlap)
		packet.CombinationCourses = append(packet.CombinationCourses, courseCount*int32(therapy%2))
		if therapy%2 == 1 && courseCount > 0 {
			pair := evidence.Partner{Therapy: uint8(therapy), Partner: uint8(therapy - 1), CourseCount: courseCount}
			packet.Partners = append(packet.Partners, pair)
		}
	}
	return evidence.SiteResult{Reply: evidence.Reply{State: evidence.Included, Packet: packet}}
}

func drawArbitraryInputs(random *rand.Rand) *Inputs {
	inputs := newInputs(make([]string, 2+random.IntN(7))...)
	inputs.Endpoint = profile.Endpoints[random.IntN(profile.EndpointCount)]
	inputs.HasStage = random.IntN(4) > 0
	inputs.HasFindings = random.IntN(4) > 0
	inputs.IsRegimenLevel = random.IntN(2) > 0
	for index := range inputs.Therapies {
		inputs.Therapies[index] = drawTherapy(inputs.Therapies[index].Name, random)
	}
	for _, stratum := range inputs.Strata {
		maxCourseCount := 1 << random.IntN(9)
		for index := range random.IntN(testSiteCount + 1) {
			stratum.Sites[index] = drawResult(len(inputs.Therapies), maxCourseCount, random)
		}
	}
	return inputs
}

func TestEveryAnswerKeepsTheInterface(t *testing.T) {
	random := rand.New(rand.NewPCG(9, 10))
	suggestionCount := 0
	for trial := range 3000 {
		inputs := drawArbitraryInputs(random)
		d := Decide(inputs)
		m := &d.Members
		encoded, err := json.Marshal(m)
		var names []string
		for _, row := range slices.Concat(m.Ranking, m.Unranked) {
			names = append(names, row.Therapy)
		}
		isSuggestion := m.Status == StatusSuggestion
		isCovered := m.Coverage.Site >= m.Coverage.RequiredSite && m.Coverage.Evidence >= m.Coverage.RequiredEvidence
		for _, stratum := range inputs.Strata {
			slices.Reverse(stratum.Sites)
		}
		for invariant, holds := range map[string]bool{
			"every figure is a number":       err == nil,
			"only a suggestion ranks":        isSuggestion == (len(m.Ranking) > 0) && isSuggestion == (len(m.Reasons) == 0),
			"the rows begin with options":    len(names) >= len(m.Options) && slices.Equal(names[:len(m.Options)], m.Options),
			"options begins with the set":    slices.Equal(m.Options[:len(m.LeadingSet)], m.LeadingSet),
			"no therapy has two rows":        len(slices.Compact(slices.Sorted(slices.Values(names)))) == len(names),
			"figures need the coverage":      isCovered || !m.HasFigures(),
			"a pending coverage is awaited":  d.ShouldWait || !IsCoveragePending(inputs),
			"the order of sites is no input": reflect.DeepEqual(Decide(inputs), d),
		} {
			if !holds {
				t.Fatalf("trial %d violates %q: %s %v", trial, invariant, encoded, err)
			}
		}
		if isSuggestion {
			suggestionCount++
		}
	}
	if suggestionCount < 100 {
		t.Errorf("only %d suggestions were checked", suggestionCount)
	}
}
