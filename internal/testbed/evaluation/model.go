package evaluation

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"

	"tolvera.example/oncopool/internal/method/answer"
	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/method/pooling"
	"tolvera.example/oncopool/internal/method/profile"
)

// therapies are the therapies of the parametric models. None has a target gene or a prerequisite.
var therapies = func() []profile.Therapy {
	list := make([]profile.Therapy, 12)
	for index := range list {
		list[index].Name = fmt.Sprintf("therapy_%02d", index)
	}
	return list
}()

// model is a set of assumptions about how sites and therapies vary.
type model struct {
	name string
	// drawEffect draws a site effect with mean 0 and variance 1.
	drawEffect func(*rand.Rand) float64
	// interactionShare is the part of the between-site variance that is specific to a therapy.
	interactionShare float64
	// practiceDeviation is the standard deviation of a site's log preference for a therapy.
	practiceDeviation float64
	drawSiteSize      func(*rand.Rand) float64
	drawRate          func(*rand.Rand) float64

	// effectQuantiles are evenly spaced quantiles of the total effect on one therapy at one site.
	effectQuantiles []float64
}

// newTuningModel returns the model on which the constants were chosen. It meets the method's assumptions.
func newTuningModel() *model {
	return (&model{
		name:             "tuning",
		drawEffect:       (*rand.Rand).NormFloat64,
		interactionShare: 0.25,
		drawSiteSize:     func(random *rand.Rand) float64 { return math.Exp(random.NormFloat64()) },
		drawRate:         func(random *rand.Rand) float64 { return computeRate(-0.9 + 0.7*random.NormFloat64()) },
	}).tabulateEffects()
}

// newHeldOutModel returns the model on which results are reported: skewed site effects, Pareto
// site sizes, sites that prefer different therapies, and low rates with a few high ones.
func newHeldOutModel() *model {
	return (&model{
		name: "held-out",
		drawEffect: func(random *rand.Rand) float64 {
			return (random.ExpFloat64() + random.ExpFloat64() - 2) / math.Sqrt2
		},
		interactionShare:  0.6,
		practiceDeviation: 0.6,
		drawSiteSize:      func(random *rand.Rand) float64 { return min(math.Exp(random.ExpFloat64()/1.3), 100) },
		drawRate: func(random *rand.Rand) float64 {
			if random.Float64() < 0.12 {
				return 0.5 + 0.3*random.Float64()
			}
			return 0.05 + 0.4*random.Float64()
		},
	}).tabulateEffects()
}

func (m *model) tabulateEffects() *model {
	const quantileCount, drawsPerQuantile = 200, 500
	random := rand.New(rand.NewPCG(0, 0))
	effects := make([]float64, quantileCount*drawsPerQuantile)
	for index := range effects {
		effects[index] = m.combineEffects(m.drawEffect(random), m.drawEffect(random))
	}
	slices.Sort(effects)
	center := computeMean(effects)
	for slice := range slices.Chunk(effects, drawsPerQuantile) {
		m.effectQuantiles = append(m.effectQuantiles, computeMean(slice)-center)
	}
	return m
}

func (m *model) combineEffects(shared, specific float64) float64 {
	return math.Sqrt(1-m.interactionShare)*shared + math.Sqrt(m.interactionShare)*specific
}

// regime is a kind of profile.
type regime struct {
	name                 string
	siteCount, caseCount int
	// tau is the between-site standard deviation of the log odds.
	tau float64
	// maxSiteCaseCount, if set, gives each site 1 to that many cases instead of a share of caseCount.
	maxSiteCaseCount int
	// dominantShare is the share of the cases at site 0, and outlierShift is added to its log odds.
	dominantShare, outlierShift float64
	// isOutlierSignRandom negates outlierShift in half of the trials.
	isOutlierSignRandom bool
	// therapyCount is the number of therapies in use; 0 means all.
	therapyCount int
	// adjustRates, if set, modifies the therapies' rates.
	adjustRates func(rates []float64)
	// channeling makes the best therapy's rival preferred at sites with good outcomes, and the best
	// therapy at sites with poor ones: the log preference per standard deviation of the site effect.
	channeling    float64
	noiseVariance int32
	// isCalibrationRequired marks the regimes with enough data for the calibration targets.
	isCalibrationRequired bool
}

// trial is one profile's replies and its ground truth.
type trial struct {
	sites []evidence.SiteResult
	// trueRates holds each therapy's mean response rate over the population of sites.
	trueRates []float64
	// siteRateSums holds the sum of each therapy's true rates over the included sites.
	siteRateSums []float64
}

func (m *model) drawTrial(r *regime, random *rand.Rand) *trial {
	return m.drawOutcomes(r, m.drawCaseCounts(r, random), random)
}

func (m *model) drawCaseCounts(r *regime, random *rand.Rand) []int {
	caseCounts := make([]int, r.siteCount)
	if r.maxSiteCaseCount > 0 {
		for site := range caseCounts {
			caseCounts[site] = 1 + random.IntN(r.maxSiteCaseCount)
		}
		return caseCounts
	}
	sizes := make([]float64, r.siteCount)
	for site := range sizes {
		sizes[site] = m.drawSiteSize(random)
	}
	caseCounts[0] = int(r.dominantShare * float64(r.caseCount))
	cumulative := accumulate(sizes)
	for range r.caseCount - caseCounts[0] {
		caseCounts[drawIndex(cumulative, random)]++
	}
	return caseCounts
}

// drawOutcomes gives each case one course. A site with fewer cases than the floor abstains.
func (m *model) drawOutcomes(r *regime, caseCounts []int, random *rand.Rand) *trial {
	usedCount := len(therapies)
	if r.therapyCount > 0 {
		usedCount = r.therapyCount
	}
	rates, usage := make([]float64, usedCount), make([]float64, usedCount)
	for therapy := range usedCount {
		rates[therapy], usage[therapy] = m.drawRate(random), math.Exp(0.6*random.NormFloat64())
	}
	if r.adjustRates != nil {
		r.adjustRates(rates)
	}
	t := &trial{sites: make([]evidence.SiteResult, len(caseCounts)), trueRates: make([]float64, usedCount), siteRateSums: make([]float64, usedCount)}
	for therapy, rate := range rates {
		for _, effect := range m.effectQuantiles {
			t.trueRates[therapy] += computeRate(computeLogOdds(rate)+r.tau*effect) / float64(len(m.effectQuantiles))
		}
	}
	outlierShift := r.outlierShift
	if r.isOutlierSignRandom && random.IntN(2) == 0 {
		outlierShift = -outlierShift
	}
	order := sortDescending(rates)
	siteRates, siteUsage := make([]float64, usedCount), make([]float64, usedCount)
	for site, caseCount := range caseCounts {
		t.sites[site].Reply = evidence.Reply{State: evidence.Abstained, CatalogBound: evidence.RoundUpToBound(caseCount)}
		if caseCount < evidence.MinPatientCount {
			continue
		}
		shared := m.drawEffect(random)
		for therapy := range usedCount {
			logOdds := computeLogOdds(rates[therapy]) + r.tau*m.combineEffects(shared, m.drawEffect(random))
			if site == 0 {
				logOdds += outlierShift
			}
			siteRates[therapy] = computeRate(logOdds)
			t.siteRateSums[therapy] += siteRates[therapy]
			siteUsage[therapy] = usage[therapy] * math.Exp(m.practiceDeviation*random.NormFloat64())
		}
		siteUsage[order[0]] *= math.Exp(-r.channeling * shared)
		siteUsage[order[1]] *= math.Exp(r.channeling * shared)
		t.sites[site].State = evidence.Included
		t.sites[site].Packet = drawPacket(caseCount, siteRates, accumulate(siteUsage), r.noiseVariance, random)
	}
	return t
}

func drawPacket(caseCount int, rates, cumulativeUsage []float64, noiseVariance int32, random *rand.Rand) evidence.Packet {
	packet := newPacket(caseCount)
	packet.NoiseVariance = noiseVariance
	for range caseCount {
		therapy := drawIndex(cumulativeUsage, random)
		addCourse(&packet, therapy, random.Float64() < rates[therapy])
	}
	// A centered sum of four coin flips has variance 1.
	for range 4 * noiseVariance {
		for therapy := range therapies {
			packet.Responders[therapy] += random.Int32N(2)
			packet.NonResponders[therapy] += random.Int32N(2)
		}
	}
	for therapy := range therapies {
		packet.Responders[therapy] -= 2 * noiseVariance
		packet.NonResponders[therapy] -= 2 * noiseVariance
	}
	return packet
}

func newPacket(patientCount int) evidence.Packet {
	return evidence.Packet{
		EvidenceVersion: 1, PatientCount: int32(patientCount),
		Responders: make([]int32, len(therapies)), NonResponders: make([]int32, len(therapies)),
	}
}

func addCourse(packet *evidence.Packet, therapy int, isResponder bool) {
	if isResponder {
		packet.Responders[therapy]++
	} else {
		packet.NonResponders[therapy]++
	}
}

// stratifiedProfile fixes stage and line, so that only sites can confound.
var stratifiedProfile = profile.Profile{CancerType: "LUAD", Stage: "IV", Line: 1}

func (t *trial) decide() *answer.Decision {
	return answer.Decide(&answer.Inputs{Profile: stratifiedProfile, Therapies: therapies, Sites: t.sites})
}

func (t *trial) listCounts() []pooling.Counts {
	return answer.ListCounts(t.sites)
}

// getLeader returns the index of decision's leader among therapies, or -1 for an escalation.
func getLeader(decision *answer.Decision, therapies []profile.Therapy) int {
	if decision.Status != answer.StatusSuggestion {
		return -1
	}
	return slices.IndexFunc(therapies, func(therapy profile.Therapy) bool { return therapy.Name == decision.Ranking[0].Therapy })
}
