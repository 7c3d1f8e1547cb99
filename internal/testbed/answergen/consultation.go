package answergen

import (
	"math/rand/v2"

	"tolvera.example/oncopool/internal/method/answer"
	"tolvera.example/oncopool/internal/method/definition"
	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/method/profile"
)

// patients are the profiles of DrawConsultation, before their endpoint, level, stage and line are drawn.
var patients = []profile.Profile{
	{CancerType: "LUAD", Biomarkers: []profile.Biomarker{{Gene: "EGFR", Variant: "L858R"}}},
	{CancerType: "LUAD", Biomarkers: []profile.Biomarker{{Gene: "KRAS", Variant: "G12C"}}, ECOG: profile.ECOGHigh},
	{CancerType: "COAD", Biomarkers: []profile.Biomarker{{Gene: "KRAS"}}, PriorTherapies: []string{"FOLFOX"}},
	{CancerType: "IDC", Biomarkers: []profile.Biomarker{{Gene: "ER", Variant: "positive"}, {Gene: "PIK3CA"}}},
	{CancerType: "PAAD", Qualifiers: []string{"brain metastases"}},
	{Biomarkers: []profile.Biomarker{{Gene: "BRAF", Variant: "V600E"}}},
}

// DrawConsultation returns the valid inputs of the consultation with the given index in the sequence of seed.
// Its strata and therapies are those of the built-in definition, and its packets are drawn.
func DrawConsultation(seed uint64, index int) *answer.Inputs {
	return drawConsultation(rand.New(rand.NewPCG(seed, uint64(index))), func(random *rand.Rand) Shape {
		shape := DrawShape(random)
		shape.SiteCount = min(shape.SiteCount, choose(random, 30, 60, 600)) * choose(random, 1, 1, 1, 1, 1, 1, 2)
		shape.TherapyCount = evidence.MaxTherapyCount
		return shape
	})
}

// drawConsultation keeps at most the first TherapyCount rows of the definition, where drawShape gives that number.
func drawConsultation(random *rand.Rand, drawShape func(*rand.Rand) Shape) *answer.Inputs {
	network := definition.DefaultDefinition()
	patient := choose(random, patients...)
	patient.Endpoint = choose(random, profile.Endpoints[:]...)
	patient.TherapyLevel = choose(random, "", profile.LevelRegimen, profile.LevelRegimen)
	patient.Stage = choose(random, "IV", "IV", "IV", "")
	patient.Line = choose(random, 0, 1, 2, 2, 3)
	canonical, err := network.NormalizeProfile(patient, func(string) bool { return true })
	if err != nil {
		panic(err) // Each of patients is valid.
	}
	patient, strata := network.PlanConsultation(canonical)
	strata = definition.AddOtherEndpoints(strata, profile.Endpoints[random.IntN(len(profile.Endpoints)):])

	shape := drawShape(random)
	rows := network.ListAssessedRows(strata[0].Profile)
	rows = rows[:min(len(rows), shape.TherapyCount)]
	shape.TherapyCount = len(rows)
	inputs := DrawInputs(random, shape)
	inputs.Requester = "north/clinician"
	inputs.Profile = patient
	inputs.Therapies = rows
	for _, stratum := range strata {
		sites := drawStratumSites(random, shape, inputs, stratum)
		inputs.Strata = append(inputs.Strata, answer.Stratum{Stratum: stratum, Sites: sites})
	}
	inputs.Sites = inputs.Strata[0].Sites
	return inputs
}

// drawStratumSites leaves the sites unheard that are so in inputs.Sites, and a few others refusing.
func drawStratumSites(random *rand.Rand, shape Shape, inputs *answer.Inputs, stratum profile.Stratum) []evidence.SiteResult {
	shape.UnheardPercent = 0
	if stratum.Role == profile.RoleBorrowed {
		shape.MaxPatientCount *= 8
	}
	sites := DrawInputs(random, shape).Sites
	tablePercent := choose(random, 0, 80, 100)
	for index := range sites {
		site := &sites[index]
		hasLine := false
		for _, earlier := range inputs.Strata {
			hasLine = hasLine || earlier.Sites[index].State != evidence.Abstained
		}
		switch whole := &inputs.Sites[index]; {
		case !whole.IsHeard():
			site.Reply = whole.Reply
		case stratum.Role == profile.RoleAnyLine && hasLine:
			site.Reply = evidence.Reply{State: evidence.Abstained}
		case random.IntN(100) == 0:
			site.Reply = evidence.Reply{State: evidence.Refused, Reason: evidence.ReasonBudgetExhausted, Retry: evidence.RetryIfRare}
		case site.State == evidence.Included && stratum.Profile.Endpoint == profile.EndpointNoNextTreatment &&
			shape.NoiseVariance == 0 && random.IntN(100) < tablePercent:
			drawLifeTable(random, &site.Packet)
		}
	}
	if stratum.Role != profile.RoleAnyLine && random.IntN(3) == 0 {
		withholdPackets(random, sites)
		markOutdatedPackets(sites)
	}
	return sites
}

// drawLifeTable spreads the failures of packet over the first two intervals, and censors or fails some others in the third.
func drawLifeTable(random *rand.Rand, packet *evidence.Packet) {
	packet.LifeTable = make([]evidence.LifeTableRow, len(packet.Responders))
	for therapy, successCount := range packet.Responders {
		failureCount := packet.NonResponders[therapy]
		earlyCount, followedCount := random.Int32N(failureCount+1), successCount-random.Int32N(successCount/8+1)
		packet.LifeTable[therapy] = evidence.LifeTableRow{
			AtRisk: [...]int32{successCount + failureCount, successCount + failureCount - earlyCount, followedCount},
			Events: [...]int32{earlyCount, failureCount - earlyCount, random.Int32N(followedCount + 1)},
		}
	}
}
