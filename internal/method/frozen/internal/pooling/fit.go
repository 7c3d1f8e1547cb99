package pooling

import "tolvera.example/oncopool/internal/method/evidence"

// Constants of the fit. Every answer records them.
const (
	// PriorStrength is κ, the weight of the shared Beta prior in courses.
	PriorStrength = 6.0
	// PriorRate is the response rate assumed before any data.
	PriorRate = 0.3
	// InitialTauSquared is the prior guess of τ², the between-site variance of the log odds.
	InitialTauSquared = 0.09
	// TauPriorWeight is the weight of InitialTauSquared in the estimate of τ².
	TauPriorWeight = 200.0
	// MinTauSquared and MaxTauSquared clamp the estimate of τ².
	MinTauSquared = 0.01
	MaxTauSquared = 1.0
	// MinWorkingRate and MaxWorkingRate clamp the rate at which variances are evaluated.
	MinWorkingRate = 0.02
	MaxWorkingRate = 0.98
	// IterationCount is the number of updates of τ².
	IterationCount = 3
)

// Estimate is the pooled result for one therapy.
type Estimate struct {
	Beta
	// EffectiveCount is the course count after down-weighting large sites.
	EffectiveCount float64
	// PatientCount is the unweighted course count; noise can make it negative.
	PatientCount int64
	// SiteCount is the number of sites with a positive course count.
	SiteCount int
}

// Result is the pooled result for all therapies.
type Result struct {
	// Estimates is indexed by therapy.
	Estimates []Estimate
	// PriorMean is m, the mean of the prior that the therapies share.
	PriorMean float64
	// TauSquared is the estimated between-site variance of the log odds.
	TauSquared float64
}

// bucketTerms are the variance components of a bucket's responder count at one working rate.
type bucketTerms struct {
	v        float64 // q(1−q)
	within   float64 // B, the binomial and noise variance
	between  float64 // X, the coefficient of τ²
	variance float64 // V = B + τ²X
	weight   float64 // w = vN/V
}

func (b *bucket) computeTerms(workingRate, tauSquared float64) bucketTerms {
	v := float64(workingRate * (1 - workingRate))
	binomial := float64(v * b.n)
	within := binomial + float64((1-float64(2*v))*b.noise)
	between := float64(float64(v*v) * max(0, b.nn-b.n-float64(2*b.noise)))
	variance := within + float64(tauSquared*between)
	return bucketTerms{v: v, within: within, between: between, variance: variance, weight: binomial / variance}
}

// therapyFit is the state of one therapy during the iteration.
type therapyFit struct {
	workingRate float64 // q
	n, r        float64 // weighted course and responder counts
	// surplusN and surplusR are the parts of n and r beyond MaxSiteCount.
	surplusN, surplusR float64
}

type fit struct {
	sums       []therapySums
	therapies  []therapyFit
	priorMean  float64
	tauSquared float64
}

// Pool fits the model to packets, whose counts must have therapyCount elements.
func Pool(packets []*evidence.Packet, therapyCount int) Result {
	return poolPackets(packets, therapyCount, false)
}

func poolPackets(packets []*evidence.Packet, therapyCount int, hasSiteLimit bool) Result {
	state := fit{
		sums:       sumCounts(packets, therapyCount),
		therapies:  make([]therapyFit, therapyCount),
		tauSquared: InitialTauSquared,
	}
	for therapy := range state.therapies {
		state.therapies[therapy].workingRate = PriorRate
	}
	for range IterationCount {
		state.updateWeightedCounts()
		state.updateTauSquared()
	}
	if hasSiteLimit {
		state.setSurplusCounts(packets)
	}
	state.updateWeightedCounts()

	result := Result{Estimates: make([]Estimate, therapyCount), PriorMean: state.priorMean, TauSquared: state.tauSquared}
	for therapy, t := range state.therapies {
		result.Estimates[therapy] = Estimate{
			Beta: Beta{
				Alpha: t.r + float64(PriorStrength*state.priorMean),
				Beta:  t.n - t.r + float64(PriorStrength*(1-state.priorMean)),
			},
			EffectiveCount: t.n,
			PatientCount:   state.sums[therapy].patientCount,
			SiteCount:      state.sums[therapy].siteCount,
		}
	}
	return result
}

// updateWeightedCounts recomputes each therapy's weighted counts and the shared prior mean.
func (f *fit) updateWeightedCounts() {
	numerator, denominator := PriorRate, 1.0
	for therapy := range f.therapies {
		t := &f.therapies[therapy]
		n, r := 0.0, 0.0
		for index := range bucketCount {
			b := &f.sums[therapy].buckets[index]
			if b.n <= 0 {
				continue
			}
			terms := b.computeTerms(t.workingRate, f.tauSquared)
			// Noise is in both n and r, so it correlates the weight with the responder count.
			noiseBias := float64(float64(float64((1-float64(2*t.workingRate))*b.noise)*(terms.v/terms.variance)) * (1 - terms.weight))
			n += float64(terms.weight * b.n)
			r += float64(terms.weight*b.r) - noiseBias
		}
		t.n, t.r = n-t.surplusN, clamp(r-t.surplusR, 0, n-t.surplusN)
		numerator += t.r / (t.n + PriorStrength)
		denominator += t.n / (t.n + PriorStrength)
	}
	f.priorMean = numerator / denominator
}

// updateTauSquared updates the working rates and takes one weighted moment step for τ².
func (f *fit) updateTauSquared() {
	numerator, denominator := TauPriorWeight*InitialTauSquared, TauPriorWeight
	for therapy := range f.therapies {
		t := &f.therapies[therapy]
		p := (t.r + float64(PriorStrength*f.priorMean)) / (t.n + PriorStrength)
		t.workingRate = clamp(p, MinWorkingRate, MaxWorkingRate)
		for index := range bucketCount {
			b := &f.sums[therapy].buckets[index]
			if b.n <= 0 {
				continue
			}
			terms := b.computeTerms(t.workingRate, f.tauSquared)
			squaredResiduals := b.rr - float64(float64(2*p)*b.nr) + float64(float64(p*p)*b.nn)
			gain := float64(b.siteCount*terms.between) / float64(terms.variance*terms.variance)
			// The residuals are taken around p, which these sites helped to estimate.
			freedom := max(0, 1-float64(terms.weight*b.n)/float64(b.siteCount*(t.n+PriorStrength)))
			numerator += float64(gain * (squaredResiduals - float64(freedom*terms.within)))
			denominator += float64(float64(gain*freedom) * terms.between)
		}
	}
	f.tauSquared = clamp(numerator/denominator, MinTauSquared, MaxTauSquared)
}

func clamp(value, lower, upper float64) float64 {
	return min(max(value, lower), upper)
}
