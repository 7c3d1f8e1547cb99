package answergen

import (
	"math/rand/v2"
	"slices"

	"tolvera.example/oncopool/internal/method/answer"
	"tolvera.example/oncopool/internal/method/drug"
	"tolvera.example/oncopool/internal/method/eligibility"
	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/method/frozen"
	"tolvera.example/oncopool/internal/method/profile"
)

var blockTypes = []string{"BLADDER", "BONE", "BOWEL", "BRAIN", "BREAST", "KIDNEY", "LIVER", "LUNG", "SKIN", `TYPE_"<é>"`}

// drawVersion4Decision adds what method version 4 records to inputs, and decides with drawn results of the clinical rules.
func drawVersion4Decision(random *rand.Rand, inputs *answer.Inputs, rulesVersion string) *answer.Decision {
	// In such a network, the only therapy with figures can have a small share of the patients.
	if random.IntN(12) == 0 {
		sparse := DrawInputs(random, Shape{SiteCount: 8, TherapyCount: 12, MaxPatientCount: 6, FilterFactor: 1})
		inputs.Therapies, inputs.Sites = sparse.Therapies, sparse.Sites
	}
	objectedTherapy := -1
	hasRival := inputs.MethodVersion >= answer.MethodVersion5 && inputs.CreatedAt.Unix()%20 == 2
	switch isOfRegimens := random.IntN(5) < 2; {
	case hasRival:
		drawRivalNetwork(random, inputs)
	case inputs.MethodVersion >= answer.MethodVersion5 && inputs.CreatedAt.Unix()%5 == 1:
		objectedTherapy = drawUnevenNetwork(random, inputs)
	case inputs.CreatedAt.Unix()%20 == 0:
		drawMinorRowNetwork(random, inputs)
	case isOfRegimens:
		drawRegimenNetwork(random, inputs)
	default:
		drawPartnersAndBlocks(random, inputs)
	}
	drawOtherSections(random, inputs)
	if random.IntN(2) == 0 {
		shrinkBounds(random, inputs.Sites)
	}
	if random.IntN(3) == 0 {
		withholdPackets(random, inputs.Sites)
		markOutdatedPackets(inputs.Sites)
		if inputs.MethodVersion >= answer.MethodVersion5 {
			markUnpaidSections(inputs.Sites)
		}
	}
	guidance := frozen.Guidance{RulesVersion: rulesVersion, IsSingleStratum: inputs.IsSingleStratum}
	if random.IntN(3) == 0 {
		inputs.Profile.Qualifiers, inputs.Profile.ContextCancerType = []string{"brain metastases"}, "LUAD"
		guidance.NotMatched, guidance.PatientBlock = []string{"brain metastases", "prior therapy: therapy_2"}, choose(random, blockTypes...)
	}
	if random.IntN(4) == 0 {
		drawDimensions(random, inputs)
	}
	query := answer.NewQuery(inputs, nil, "")
	// About one therapy in four queries has each of the rare properties.
	isRare := func() bool { return random.IntN(4*len(query.Therapies)) == 0 }
	for therapy := range query.Therapies {
		assessment := frozen.Assessment{
			Standing: choose(random, "eligible", "eligible", "eligible", "eligible", choose(random, "targeted", "off_target", "failed", "negative_predictor")),
			Note:     choose(random, "", "", `A note on "R213*".`), UnstatedFinding: choose(random, "", "IDH1 or IDH2"),
			IsMajoritySufficient: random.IntN(2) == 0, IsAddOn: isRare(), IsBackbone: random.IntN(3) == 0,
		}
		// A targeted add-on is often barred, which gives an escalation its own cause.
		if assessment.Standing == "targeted" && assessment.IsBackbone {
			assessment.IsAddOn = true
		}
		if isRare() {
			assessment.RequiredFor = choose(random, "EGFR:T790M", "EGFR:T790M", "ERBB2:positive")
		}
		if isRare() || therapy == objectedTherapy {
			assessment.Objection = "needs ER:positive, and the profile does not state that result"
		}
		if inputs.MethodVersion >= answer.MethodVersion5 && random.IntN(8) == 0 {
			assessment.Objection, assessment.IsAvoidable = "the patient had adjuvant oxaliplatin", true
		}
		if random.IntN(4) == 0 {
			assessment.ContinuedPartners = []string{choose(random, query.Therapies...), "therapy_1"}
		}
		if inputs.MethodVersion >= answer.MethodVersion5 && assessment.Objection == "" && random.IntN(4) == 0 {
			assessment.Objection = "its results can include a regimen that this patient cannot have"
			assessment.ObjectionPartners = []string{choose(random, query.Therapies...), "therapy_1"}
		}
		guidance.Assessments = append(guidance.Assessments, assessment)
	}
	if hasRival {
		guidance.Assessments[rivalTherapy] = frozen.Assessment{Standing: "off_target", UnstatedFinding: "ALK"}
	}
	decision := answer.NewDecision(new(frozen.FitCache).Decide(&frozen.Inputs{
		MethodVersion: inputs.MethodVersion,
		SpansTissues:  inputs.Profile.CancerType == "", SpansStrata: inputs.Profile.Stage == "" || inputs.Profile.Line == 0,
		Sites: query.Sites, Therapies: query.Therapies, Endpoint: query.Profile.Endpoint, Guidance: guidance,
	}))
	for range random.IntN(3) {
		code := choose(random, "no_targeted_therapy", "resistance_variant", "prerequisite_unconfirmed", "unlisted_standard")
		if code == "no_targeted_therapy" && inputs.MethodVersion >= answer.MethodVersion5 {
			code = choose(random, code, "caution")
		}
		decision.Warnings = append(decision.Warnings, profile.Warning{Code: code, Therapy: choose(random, "", "therapy_0", "therapy_1"), Message: "A warning: " + code + "."})
	}
	return decision
}

const rivalTherapy = 2

// drawRivalNetwork gives inputs a leader, a poor therapy, and rivalTherapy, whose share and lead are near the limits of its veto.
func drawRivalNetwork(random *rand.Rand, inputs *answer.Inputs) {
	network := DrawInputs(random, Shape{SiteCount: 20, TherapyCount: 4, MaxPatientCount: 30, FilterFactor: 1})
	inputs.Therapies, inputs.Sites = network.Therapies, network.Sites
	responderCount, nonResponderCount := 5+random.Int32N(6), 1+random.Int32N(4)
	for index, stratum := range NewStrata(len(inputs.Sites), len(inputs.Therapies)) {
		copy(stratum.Responders, []int32{8, 1, responderCount})
		copy(stratum.NonResponders, []int32{6 + random.Int32N(3), 5 + int32(index), nonResponderCount})
		inputs.Sites[index].Reply = evidence.Reply{State: evidence.Included, Packet: NewPacket(stratum)}
	}
}

// drawMinorRowNetwork gives inputs two tied leaders, a poor therapy, and a row of 6 courses that a leading set may leave out.
func drawMinorRowNetwork(random *rand.Rand, inputs *answer.Inputs) {
	network := DrawInputs(random, Shape{SiteCount: 20, TherapyCount: 4, MaxPatientCount: 30, FilterFactor: 1})
	inputs.Therapies, inputs.Sites = network.Therapies, network.Sites
	for index, stratum := range NewStrata(len(inputs.Sites), len(inputs.Therapies)) {
		copy(stratum.Responders, []int32{5, 5, 1})
		copy(stratum.NonResponders, []int32{4 + random.Int32N(3), 4 + random.Int32N(3), 5 + int32(index)})
		if index < 2 {
			stratum.Responders[3] = random.Int32N(2)
			stratum.NonResponders[3] = 3 - stratum.Responders[3]
		}
		inputs.Sites[index].Reply = evidence.Reply{State: evidence.Included, Packet: NewPacket(stratum)}
	}
}

// drawDimensions gives inputs a history or a performance status, which sites can lack, and can make its therapies regimens.
func drawDimensions(random *rand.Rand, inputs *answer.Inputs) {
	p := &inputs.Profile
	p.After, p.TherapyLevel = choose(random, "", "osimertinib"), choose(random, "", profile.LevelRegimen, profile.LevelRegimen)
	if p.After == "" {
		p.ECOG = profile.ECOGHigh
	}
	if p.IsRegimenLevel() {
		inputs.Therapies = slices.Clone(inputs.Therapies)
		slots := [][]drug.Drug{drug.FindListedDrugs("pemetrexed"), drug.FindListedDrugs("carboplatin")}
		for index, therapy := range inputs.Therapies {
			inputs.Therapies[index] = eligibility.NewRegimen(therapy.Name, slots[:index%3], make([][]string, len(slots)))
		}
	}
	isMostlyUnrecorded := inputs.MethodVersion >= answer.MethodVersion5 && random.IntN(8) == 0
	for index := range inputs.Sites {
		site := &inputs.Sites[index]
		if isMostlyUnrecorded {
			site.Reply = evidence.Reply{State: evidence.Abstained, Reason: evidence.ReasonEndpointNotRecorded}
		}
		if site.Reason == evidence.ReasonEndpointNotRecorded && (!isMostlyUnrecorded || index%5 != 0) {
			site.Reason = evidence.ReasonDimensionNotRecorded
		}
	}
}

// shrinkBounds leaves few patients unheard, but at least one, so that the missing sites are analyzed more often than they fail the coverage.
func shrinkBounds(random *rand.Rand, sites []evidence.SiteResult) {
	for index := range sites {
		if index == 4 {
			sites[index].Reply = evidence.Reply{Reason: evidence.ReasonOffline}
		}
		sites[index].Bound = 1 + random.Int32N(1+min(sites[index].Bound, 256)/4)
	}
}

// withholdPackets gives abstaining sites a withheld packet, as long as an answer allows their bounds.
func withholdPackets(random *rand.Rand, sites []evidence.SiteResult) {
	var patientCount, boundSum int64
	for _, packet := range evidence.ListPackets(sites) {
		patientCount += int64(packet.PatientCount)
	}
	for index := range sites {
		bound := choose[int32](random, 4, 8, 10)
		if sites[index].State == evidence.Abstained && 100*(boundSum+int64(bound)) <= answer.MaxWithheldPercent*patientCount {
			sites[index].Reason, sites[index].WithheldBound = evidence.ReasonWithheld, bound
			boundSum += int64(bound)
		}
	}
}

// markOutdatedPackets gives an unsent bound to about one packet in 16.
func markOutdatedPackets(sites []evidence.SiteResult) {
	for _, packet := range evidence.ListPackets(sites) {
		if packet.ReleaseID[0]%16 == 0 {
			packet.UnsentBound = 1 + int32(packet.ReleaseID[1]%24)
		}
	}
}

// markUnpaidSections states, in about one packet in 24, that it has not paid for some of the sections that it lacks.
func markUnpaidSections(sites []evidence.SiteResult) {
	for _, packet := range evidence.ListPackets(sites) {
		if packet.ReleaseID[2]%24 == 0 {
			packet.UnpaidSections = evidence.SectionSet(packet.ReleaseID[3]) & evidence.AllSections &^ packet.GetSections()
		}
	}
}

// drawPartnerPercents returns, by therapy and partner, the share of the therapy's combined courses with that partner.
func drawPartnerPercents(random *rand.Rand, therapyCount int) [][]int32 {
	partnerPercents := make([][]int32, therapyCount)
	maxPercent := choose[int32](random, 45, 100, 100)
	// Therapy 0 can be the partner of all others, which are not partners of each other. No correlation matrix has that pattern.
	hasCommonPartner := random.IntN(8) == 0
	for therapy := range partnerPercents {
		partnerPercents[therapy] = make([]int32, therapyCount)
		for range choose(random, 0, 0, 1, 3, 8) {
			partnerPercents[therapy][random.IntN(therapyCount)] = min(choose[int32](random, 30, 45, 52, 100), maxPercent)
		}
		if hasCommonPartner {
			partnerPercents[0][therapy], partnerPercents[therapy][0] = 100, 100
		}
	}
	return partnerPercents
}

func drawPartnersAndBlocks(random *rand.Rand, inputs *answer.Inputs) {
	partnerPercents := drawPartnerPercents(random, len(inputs.Therapies))
	blockPercent := choose(random, 0, 50, 100)
	for _, packet := range evidence.ListPackets(inputs.Sites) {
		packet.Partners = listPartners(packet, partnerPercents)
		if packet.NoiseVariance == 0 && random.IntN(100) < blockPercent {
			drawBlocks(random, packet)
		}
	}
}

// drawOtherSections gives earlier packets and exclusions to the packets of inputs, and a reason to its abstentions. It can make packets equal.
func drawOtherSections(random *rand.Rand, inputs *answer.Inputs) {
	therapyCount := len(inputs.Therapies)
	earlierPercent, excludingPercent := choose(random, 0, 50, 90, 100), choose(random, 20, 50)
	unrecordedPercent, alteredPercent := choose(random, 0, 0, 50, 100), choose(random, 0, 0, 30, 75, 100)
	isEarlierInverted, excludedTherapy, copyCount := random.IntN(3) == 0, random.IntN(2*therapyCount), choose(random, 0, 0, 0, 0, 0, 1, 2)
	for index := range inputs.Sites {
		if site := &inputs.Sites[index]; site.State == evidence.Abstained && random.IntN(100) < unrecordedPercent {
			site.Reason = evidence.ReasonEndpointNotRecorded
		}
	}
	packets := evidence.ListPackets(inputs.Sites)
	for index, packet := range packets {
		if index > 0 && index <= copyCount {
			*packet = *packets[0]
			continue
		}
		if inputs.Profile.Endpoint == profile.EndpointAlive && random.IntN(100) < earlierPercent {
			earlier := *packet
			earlier.Blocks, earlier.Partners = nil, nil
			if isEarlierInverted {
				earlier.Responders, earlier.NonResponders, earlier.Excess, earlier.Overlap = packet.NonResponders, packet.Responders, nil, nil
			}
			packet.Earlier = &earlier
		}
		if packet.NoiseVariance == 0 && excludedTherapy < therapyCount && random.IntN(100) < excludingPercent {
			packet.Excluded = 1 << excludedTherapy
		}
		if random.IntN(100) < alteredPercent {
			packet.MostlyAltered = packet.Excluded
		}
	}
}

func listPartners(packet *evidence.Packet, partnerPercents [][]int32) (partners []evidence.Partner) {
	for therapy, percents := range partnerPercents {
		for partner, percent := range percents {
			if count := evidence.GetCount(packet.CombinationCourses, therapy) * percent / 100; count > 0 && partner != therapy {
				partners = append(partners, evidence.Partner{Therapy: uint8(therapy), Partner: uint8(partner), CourseCount: count})
			}
		}
	}
	return partners
}

// drawBlocks gives packet up to three blocks, each with a quarter to a sixth of every count.
func drawBlocks(random *rand.Rand, packet *evidence.Packet) {
	for typeIndex := random.IntN(6); typeIndex < len(blockTypes) && len(packet.Blocks) < 3; typeIndex += 1 + random.IntN(4) {
		stratum := NewStrata(1, len(packet.Responders))[0]
		for therapy, responders := range packet.Responders {
			stratum.Responders[therapy], stratum.NonResponders[therapy] = responders/(4+random.Int32N(3)), packet.NonResponders[therapy]/(4+random.Int32N(3))
		}
		block := NewPacket(stratum)
		for therapy, combinationCount := range packet.CombinationCourses {
			courseCount := max(packet.Responders[therapy]+packet.NonResponders[therapy], 1)
			block.CombinationCourses[therapy] = (block.Responders[therapy] + block.NonResponders[therapy]) * combinationCount / courseCount
		}
		packet.Blocks = append(packet.Blocks, evidence.Block{CancerType: blockTypes[typeIndex], Packet: block})
		if packet.Validate() != nil {
			packet.Blocks = packet.Blocks[:len(packet.Blocks)-1]
		}
	}
}
