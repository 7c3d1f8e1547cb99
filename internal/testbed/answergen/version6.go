package answergen

import (
	"math/rand/v2"

	"tolvera.example/oncopool/internal/method/answer"
	"tolvera.example/oncopool/internal/method/decision"
	"tolvera.example/oncopool/internal/method/document"
	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/method/profile"
)

// drawVersion6Record returns the consultation with the given index in the sequence of seed. It is smaller than most of
// DrawConsultation and has more often a verdict. It also has every section of a packet, and usually drawn standings.
func drawVersion6Record(seed uint64, index int) *document.Record {
	random := rand.New(rand.NewPCG(seed, uint64(index)))
	inputs := drawConsultation(random, drawVersion6Shape)
	drawVersion6Sections(random, inputs)
	drawVersion6Reasons(random, inputs.Strata)
	guidance := document.Guidance{
		Profile: document.NewProfile(inputs.Profile), MatchedProfile: document.NewProfile(inputs.Strata[0].Profile),
		RulesVersion: otherDefinitionRules, Decision: *answer.NewDecisionInputs(inputs),
	}
	for _, therapy := range guidance.Decision.Therapies {
		guidance.Therapies = append(guidance.Therapies, therapy.Name)
		if guidance.Decision.IsRegimenLevel {
			guidance.Drugs = append(guidance.Drugs, append([]string{}, therapy.Drugs...))
		}
	}
	if random.IntN(5) > 0 {
		drawVersion6Standings(random, &guidance)
	}
	submission := document.Submission{
		QueryID: inputs.QueryID, MethodVersion: answer.MethodVersion6, Hospital: inputs.Hospital,
		CreatedAt: inputs.CreatedAt, ClosedBy: choose(random, "complete", "stable", "deadline"),
		Warnings: sampleWarnings[:random.IntN(len(sampleWarnings)+1)],
	}
	members := decision.Decide(guidance.BindSites(inputs.Strata)).Members
	text := document.NewGuidanceText(&guidance, inputs.Strata)
	sites := document.NewSiteTable(inputs.Sites)
	return document.NewRecord(submission, inputs.Profile, text, inputs.Strata, sites, members)
}

func drawVersion6Shape(random *rand.Rand) Shape {
	percentRates := make([]int, choose(random, 0, 12, 12, 12))
	for therapy := range percentRates {
		percentRates[therapy] = choose(random, 10, 10, 65, 80) + random.IntN(12)
	}
	return Shape{
		PercentRates:    percentRates,
		SiteCount:       choose(random, 2, 3, 4, 6, 8, 8, 12, 12, 20, 30),
		TherapyCount:    choose(random, 2, 3, 3, 4, 4, 6, 6, 12, evidence.MaxTherapyCount),
		MaxPatientCount: choose(random, 3, 4, 6, 12, 12, 40, 40, 100, 300),
		UnheardPercent:  choose(random, 0, 0, 3, 10),
		FilterFactor:    1,
		NoiseVariance:   choose[int32](random, 0, 0, 0, 0, 0, 0, 1, 2),
		IsConfounded:    random.IntN(8) == 0,
	}
}

// drawVersion6Sections gives partners and exclusions to the packets of inputs that have no noise.
func drawVersion6Sections(random *rand.Rand, inputs *answer.Inputs) {
	partnerPercents := drawPartnerPercents(random, len(inputs.Therapies))
	partnerPercent := choose(random, 0, 80, 100)
	excludedTherapy := random.IntN(len(inputs.Therapies))
	excludingPercent := choose(random, 0, 20, 50)
	alteredPercent := choose(random, 0, 0, 75, 100)
	for _, stratum := range inputs.Strata {
		for _, packet := range evidence.ListPackets(stratum.Sites) {
			if !inputs.Profile.IsRegimenLevel() && random.IntN(100) < partnerPercent {
				packet.Partners = listPartners(packet, partnerPercents)
			}
			if packet.NoiseVariance == 0 && random.IntN(100) < excludingPercent {
				packet.Excluded = 1 << excludedTherapy
			}
			if random.IntN(100) < alteredPercent {
				packet.MostlyAltered = packet.Excluded
			}
		}
	}
}

// drawVersion6Reasons varies the reasons and the bounds of the results without a packet.
// Most bounds become small, so that the flag is computed more often than the coverage fails.
func drawVersion6Reasons(random *rand.Rand, strata []answer.Stratum) {
	boundDivisor := choose[int32](random, 1, 8, 8, 32)
	unrecordedPercent := choose(random, 0, 0, 0, 50, 100)
	unrecorded := choose(random, evidence.ReasonEndpointNotRecorded, evidence.ReasonDimensionNotRecorded)
	for _, stratum := range strata {
		for index := range stratum.Sites {
			switch site := &stratum.Sites[index]; {
			case !site.IsHeard() && random.IntN(100) == 0:
				site.Bound = evidence.UnknownBound
			case !site.IsHeard():
				site.Bound = (site.Bound + boundDivisor - 1) / boundDivisor
				if site.State == evidence.Refused && stratum.Role == profile.RoleOwn && random.IntN(4) == 0 {
					site.Reason = evidence.ReasonDuplicate
				}
			case site.State == evidence.Abstained && !site.IsWithheld() && random.IntN(100) < unrecordedPercent:
				site.Reason = unrecorded
			}
		}
	}
}

// drawVersion6Standings replaces what the clinical rules say about each therapy of guidance.
func drawVersion6Standings(random *rand.Rand, guidance *document.Guidance) {
	names := guidance.Therapies
	targetedPercent := choose(random, 0, 0, 30)
	// About one therapy in five consultations has each of the rare properties.
	isRare := func() bool { return random.IntN(5*len(names)) == 0 }
	for index, assessed := range guidance.Decision.Therapies {
		barred := choose(random, "off_target", "off_target", "failed", "unlisted_regimens", "negative_predictor")
		therapy := decision.Therapy{
			Name: assessed.Name, Drugs: assessed.Drugs,
			Standing:        choose(random, "eligible", "eligible", "eligible", barred),
			Note:            choose(random, "", "", "It has a note.", "A note on \"R213*\" <é>\t\x01\u2028."),
			Caution:         choose(random, "", "", "", "A caution."),
			UnstatedFinding: choose(random, "", "IDH1 or IDH2", "ALK"),
			NeedsMatch:      isRare(), IsAddOn: isRare(),
			IsMajoritySufficient: random.IntN(2) == 0, IsBackbone: random.IntN(3) == 0, IsAvoidable: random.IntN(3) > 0,
		}
		if random.IntN(100) < targetedPercent {
			therapy.Standing = "targeted"
			therapy.IsTargetShared = random.IntN(3) == 0
		}
		if isRare() && random.IntN(2) == 0 {
			therapy.RequiredFor = choose(random, "EGFR:T790M", "EGFR:T790M", "ERBB2:positive")
		}
		if random.IntN(10) == 0 {
			therapy.UnconfirmedFinding = "ER:positive"
		}
		if random.IntN(6) == 0 {
			therapy.Objection = "its results can include a regimen that this patient cannot have"
			therapy.ObjectionPartners = choose(random, nil, []string{choose(random, names...), "unknown"})
		}
		if random.IntN(4) == 0 {
			therapy.ContinuedPartners = []string{choose(random, names...), "unknown"}
		}
		guidance.Decision.Therapies[index] = therapy
	}
}
