package pooling

import (
	"math"
	"slices"

	"tolvera.example/oncopool/internal/method/evidence"
)

// Constants of the case-mix adjustment. Every answer records them.
const (
	// PooledPrecision is the weight of a pooled rate against the comparisons within strata:
	// case mix is assumed to move it by a standard deviation of 0.1.
	PooledPrecision = 100
	// InteractionShare is the part of τ² that is specific to a therapy, and so does not cancel within a site.
	InteractionShare = 0.5
	// AdjustmentVarianceDivisor makes an adjustment uncertain by a quarter of its size, because
	// a difference of rates is not the same in all strata.
	AdjustmentVarianceDivisor = 16
	// CorrectionCount is the number of solutions after the first; see solveEffects.
	CorrectionCount = 2
)

// AdjustedEstimate is the result for one therapy after the case-mix adjustment.
type AdjustedEstimate struct {
	// Rate is the success rate if the therapy had the case mix of all courses.
	Rate float64
	// EquivalentCount is the number of independent courses that would give Rate its variance.
	EquivalentCount float64
	// Pooled is the result before the adjustment.
	Pooled Estimate
	// Support is the share of the patients that are like those who received the therapy. ExtrapolationVariance is the
	// part of Rate's variance that comes from the others. Without limits they are 1 and 0.
	Support, ExtrapolationVariance float64
	// UnlimitedRate is Rate before the limit on extrapolation.
	UnlimitedRate float64
	// ComparingSiteCount counts the sites that compare the therapy with another one. It is 0 without limits.
	ComparingSiteCount int
	// SecureSiteCount is the part of Pooled.SiteCount that the noise of further packets would not remove. It is 0 without limits.
	SecureSiteCount int
}

// Fit is the adjusted result for all therapies.
type Fit struct {
	// Estimates is indexed by therapy.
	Estimates []AdjustedEstimate
	// Packets are the inputs.
	Packets []*evidence.Packet
	// SiteCapacity is the effective course count that a therapy's weight at one site approaches.
	SiteCapacity float64

	hasLimits, isSingleStratum bool
	// outcomeVariance is v, the variance of one outcome at the prior mean.
	outcomeVariance float64
	// covariance is C, by rows. Only contrasts of it are meaningful.
	covariance []float64
	// exactWeightLead is the weight of the comparisons at sites without noise, minus that at the others.
	exactWeightLead float64
}

// FitAdjusted pools packets, and adjusts the rates for site, cancer type, stage and line by
// generalized least squares on the comparisons within strata. isSingleStratum says that only the site differs between courses.
func FitAdjusted(packets []*evidence.Packet, therapyCount int, isSingleStratum bool) *Fit {
	return fitPackets(packets, therapyCount, isSingleStratum, false)
}

// FitWithLimits is FitAdjusted with the limits of method version 3, on the weight of a site and on extrapolation.
func FitWithLimits(packets []*evidence.Packet, therapyCount int, isSingleStratum bool) *Fit {
	return fitPackets(packets, therapyCount, isSingleStratum, true)
}

// FitWithPackets returns a new fit of f.Packets followed by added, with the settings of f.
func (f *Fit) FitWithPackets(added []*evidence.Packet) *Fit {
	return fitPackets(slices.Concat(f.Packets, added), len(f.Estimates), f.isSingleStratum, f.hasLimits)
}

func fitPackets(packets []*evidence.Packet, therapyCount int, isSingleStratum, hasLimits bool) *Fit {
	pooled := poolPackets(packets, therapyCount, hasLimits)
	priorMean := clamp(pooled.PriorMean, MinWorkingRate, MaxWorkingRate)
	f := &Fit{
		Estimates: make([]AdjustedEstimate, therapyCount), Packets: packets, hasLimits: hasLimits, isSingleStratum: isSingleStratum,
		outcomeVariance: float64(priorMean * (1 - priorMean)),
	}
	f.SiteCapacity = min(1/float64(pooled.TauSquared*f.outcomeVariance), MaxSiteCount)
	for therapy := range f.Estimates {
		f.Estimates[therapy].Pooled = pooled.Estimates[therapy]
	}
	if hasLimits {
		f.countSites(isSingleStratum)
	}
	precision, scores, ownRates := f.sumComparisons(pooled.TauSquared, isSingleStratum)
	f.covariance = invertMatrix(slices.Clone(precision), therapyCount)
	effects := f.solveEffects(precision, scores, ownRates)
	meanRate, meanRateCount := f.fitMeanRate(&pooled, effects)

	var supports []float64
	if hasLimits && !isSingleStratum {
		supports = f.computeSupports()
	}
	dispersion := 1.0
	if hasLimits {
		dispersion = f.computeDispersion()
	}
	var weights [maxTherapyCount]float64
	for therapy := range f.Estimates {
		estimate := &f.Estimates[therapy]
		estimate.Rate, estimate.Support = standardizeRate(ownRates[therapy], ownRates[therapy]-effects[therapy], meanRate), 1
		estimate.UnlimitedRate = estimate.Rate
		if supports != nil {
			estimate.Support = supports[therapy]
			estimate.limitExtrapolation(ownRates[therapy])
		}
		shift := estimate.Rate - estimate.Pooled.Mean()
		scale := estimate.Pooled.computeVarianceScale(dispersion)
		samplingVariance := f.computeCovarianceForm(f.setContrastWeights(&weights, therapy, math.MaxUint64)) + f.outcomeVariance/meanRateCount
		variance := float64(scale*samplingVariance) + float64(float64(shift*shift)/AdjustmentVarianceDivisor) + estimate.ExtrapolationVariance
		estimate.EquivalentCount = min((estimate.Pooled.EffectiveCount+(PriorStrength+1))/scale, f.outcomeVariance/variance)
	}
	return f
}

// maxTherapyCount is the width of a group's bit mask.
const maxTherapyCount = 64

// sumComparisons returns the normal equations. A packet's overlaps are only the diagonal of its
// information matrix. The other elements follow Brewer's joint probabilities for a sample of two,
// which are symmetric and sum to that diagonal. ownRates holds each therapy's rate with the sites weighted as
// in the equations, so that it describes the same patients as the therapy's effect.
func (f *Fit) sumComparisons(tauSquared float64, isSingleStratum bool) (precision, scores, ownRates []float64) {
	therapyCount, v := len(f.Estimates), f.outcomeVariance
	precision, scores = make([]float64, therapyCount*therapyCount), make([]float64, therapyCount)
	interaction := float64(float64(float64(InteractionShare*tauSquared)*v) * v)
	ownRates = make([]float64, therapyCount)
	var buffer, shareBuffer, successSums, courseSums [maxTherapyCount]float64
	var indexBuffer [maxTherapyCount]int
	for _, packet := range f.Packets {
		if isSingleStratum && packet.NoiseVariance != 0 {
			f.exactWeightLead -= f.addNoisyComparisons(packet, interaction, precision, scores)
			continue
		}
		// A therapy without overlap would add only zeros.
		therapies := listNonzeroIndexes(&indexBuffer, packet.Overlap)
		if len(therapies) < 2 {
			continue
		}
		overlaps := buffer[:len(therapies)]
		var sum, squaredSum float64
		for index, therapy := range therapies {
			overlap := float64(float64(packet.Overlap[therapy]) / evidence.StratumScale)
			overlaps[index], sum, squaredSum = overlap, sum+overlap, squaredSum+float64(overlap*overlap)
		}
		// The quotient of the overlaps is the course count of a typical therapy.
		pairSum := sum - squaredSum/sum
		weight := 1 / f.limitDesignEffect(v+float64(interaction*squaredSum)/pairSum, v, squaredSum/pairSum)
		f.exactWeightLead += float64(weight * sum)
		shares, shareSum := shareBuffer[:len(overlaps)], 1.0
		for index, overlap := range overlaps {
			remainder := sum - float64(2*overlap)
			if remainder <= 0 { // The therapy is in every comparison, as each of only two therapies is.
				remainder = 0x1p-10
			}
			shares[index] = overlap / remainder
			shareSum += shares[index]
		}
		scale, courseWeight := weight/shareSum, weight*sum/float64(packet.PatientCount)
		for index, therapy := range therapies {
			successSums[therapy] += float64(courseWeight * float64(packet.Responders[therapy]))
			courseSums[therapy] += float64(courseWeight * float64(packet.Responders[therapy]+packet.NonResponders[therapy]))
			scores[therapy] += float64(weight * float64(float64(evidence.GetCount(packet.Excess, therapy))/evidence.StratumScale))
			share, row := float64(scale*shares[index]), precision[therapy*therapyCount:]
			for otherIndex, other := range therapies {
				row[other] += float64(share * overlaps[otherIndex])
			}
		}
	}
	for first := range therapyCount {
		for second := range first {
			link := max(precision[first*therapyCount+second]+precision[second*therapyCount+first], 0) // Noise can give a negative sum.
			precision[first*therapyCount+second], precision[second*therapyCount+first] = -link, -link
		}
	}
	for therapy := range therapyCount {
		row, diagonal := precision[therapy*therapyCount:][:therapyCount], float64(PooledPrecision)
		row[therapy] = 0
		for _, element := range row {
			diagonal -= element
		}
		row[therapy] = diagonal
		prior := float64(PooledPrecision * f.Estimates[therapy].Pooled.Mean())
		scores[therapy] += prior
		ownRates[therapy] = (successSums[therapy] + prior) / (courseSums[therapy] + PooledPrecision)
	}
	return precision, scores, ownRates
}

// fitMeanRate returns the rate of a therapy with the effect 0, and the effective course count behind it. It weights
// a site by all its courses, so that a large site with unusual outcomes does not count once per therapy.
// The second term keeps the prior's pull on the pooled rates.
func (f *Fit) fitMeanRate(pooled *Result, effects []float64) (meanRate, meanRateCount float64) {
	correlation := float64(pooled.TauSquared * f.outcomeVariance)
	var residualSum float64
	for _, packet := range f.Packets {
		var expected float64
		var courseCount, successCount int64
		responders, nonResponders := packet.Responders[:len(effects)], packet.NonResponders[:len(effects)]
		for therapy, effect := range effects {
			count := int64(responders[therapy]) + int64(nonResponders[therapy])
			courseCount, successCount, expected = courseCount+count, successCount+int64(responders[therapy]), expected+float64(float64(count)*effect)
		}
		if courseCount > 0 {
			designEffect := f.limitDesignEffect(1+float64(float64(courseCount-1)*correlation), 1, float64(courseCount))
			residualSum += (float64(successCount) - expected) / designEffect
			meanRateCount += float64(courseCount) / designEffect
		}
	}
	priorPull := f.computeWeightedMean(func(therapy int) float64 {
		return float64(PriorStrength * (pooled.PriorMean - pooled.Estimates[therapy].Mean()))
	})
	meanRateCount = max(meanRateCount, 1)
	return residualSum/meanRateCount + priorPull, meanRateCount + (PriorStrength + 1)
}

// computeWeightedMean returns the sum of each therapy's term over the sum of their effective counts.
func (f *Fit) computeWeightedMean(computeTerm func(therapy int) float64) float64 {
	var sum, effectiveCount float64
	for therapy := range f.Estimates {
		sum, effectiveCount = sum+computeTerm(therapy), effectiveCount+f.Estimates[therapy].Pooled.EffectiveCount
	}
	return sum / max(effectiveCount, 1)
}

// invertMatrix inverts in place by Gauss-Jordan elimination. matrix is diagonally dominant, so it needs no pivoting.
func invertMatrix(matrix []float64, size int) []float64 {
	for pivot := range size {
		pivotRow := matrix[pivot*size:][:size]
		reciprocal := 1 / pivotRow[pivot]
		pivotRow[pivot] = 1
		for column := range pivotRow {
			pivotRow[column] *= reciprocal
		}
		for index := range size {
			row := matrix[index*size:][:size]
			if factor := row[pivot]; index != pivot && factor != 0 {
				row[pivot] = 0
				for column, element := range pivotRow {
					row[column] -= float64(factor * element)
				}
			}
		}
	}
	return matrix
}

// computeDotProduct uses the first len(weights) elements of values.
func computeDotProduct(values, weights []float64) (sum float64) {
	for index, weight := range weights {
		sum += float64(values[index] * weight)
	}
	return sum
}
