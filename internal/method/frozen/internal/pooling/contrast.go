package pooling

import (
	"math"

	"tolvera.example/oncopool/internal/method/evidence"
)

// Contrast is one therapy's adjusted rate minus the mean of a group of therapies.
type Contrast struct {
	Difference float64
	// Deviation is the sampling standard deviation of Difference.
	Deviation float64
	// ExtrapolationDeviation is the further standard deviation from patients who did not receive the therapies.
	ExtrapolationDeviation float64
	// ConfoundingDeviation is the standard deviation that case mix adds to that of the pooled rates, with ExtrapolationDeviation.
	// It is 0 in a single stratum, and without limits.
	ConfoundingDeviation float64
	// IsStratified reports that comparisons within strata weigh more in Difference than the pooled rates do, and
	// that most are exact. ComputeHeterogeneity cannot check the others.
	IsStratified bool
}

// ComputeContrast compares therapy with group, a bit mask of therapies that are weighted by effective count.
func (f *Fit) ComputeContrast(therapy int, group uint64) Contrast {
	var buffer [maxTherapyCount]float64
	weights := f.setContrastWeights(&buffer, therapy, group)
	var difference, shift, pooledVariance, extrapolationVariance float64
	for index, weight := range weights {
		if weight != 0 {
			difference += float64(weight * f.Estimates[index].Rate)
			shift += float64(weight * (f.Estimates[index].Rate - f.Estimates[index].Pooled.Mean()))
			pooledVariance += float64(float64(weight*weight) * f.Estimates[index].Pooled.Variance())
			extrapolationVariance += float64(float64(weight*weight) * f.Estimates[index].ExtrapolationVariance)
		}
	}
	variance := f.computeCovarianceForm(weights)
	var confoundingVariance float64
	if f.hasLimits && !f.isSingleStratum {
		confoundingVariance = max(variance-pooledVariance, 0) + extrapolationVariance + float64(float64(shift*shift)/AdjustmentVarianceDivisor)
	}
	return Contrast{
		Difference: difference, Deviation: math.Sqrt(max(variance, pooledVariance)), ExtrapolationDeviation: math.Sqrt(extrapolationVariance),
		ConfoundingDeviation: math.Sqrt(confoundingVariance), IsStratified: variance < 1.0/PooledPrecision && f.exactWeightLead >= 0,
	}
}

func (f *Fit) setContrastWeights(buffer *[maxTherapyCount]float64, therapy int, group uint64) []float64 {
	weights, groupCount := buffer[:len(f.Estimates)], 0.0
	for index := range weights {
		weights[index] = 0
		if group>>index&1 != 0 {
			weights[index] = -f.Estimates[index].Pooled.EffectiveCount
			groupCount -= weights[index]
		}
	}
	for index, weight := range weights {
		if weight != 0 {
			weights[index] = weight / groupCount
		}
	}
	weights[therapy]++
	return weights
}

// computeCovarianceForm returns w·C·w.
func (f *Fit) computeCovarianceForm(weights []float64) (sum float64) {
	for index, weight := range weights {
		if weight != 0 {
			sum += float64(weight * computeDotProduct(f.covariance[index*len(weights):], weights))
		}
	}
	return sum
}

// Heterogeneity describes how one therapy's advantage within strata varies between sites.
type Heterogeneity struct {
	// Z is the excess of Cochran's Q over its mean among equal sites, in standard deviations.
	Z float64
	// Deviation is the DerSimonian-Laird estimate of the advantage's standard deviation between sites.
	Deviation float64
	// ShiftWithoutLargestSite is the change of the advantage when only the other sites estimate it.
	ShiftWithoutLargestSite float64
}

// ComputeHeterogeneity returns the zero value unless two sites compared therapy with another one.
func (f *Fit) ComputeHeterogeneity(therapy int) Heterogeneity {
	var siteCount, overlapSum, squaredOverlapSum, residualSum, squaredResidualSum, largestOverlap, largestResidual float64
	for _, packet := range f.Packets {
		if evidence.GetCount(packet.Overlap, therapy) == 0 {
			continue
		}
		var otherOverlap, otherRateSum float64
		for other, scaled := range packet.Overlap {
			if other != therapy {
				otherOverlap += float64(scaled)
				otherRateSum += float64(float64(scaled) * f.Estimates[other].Rate)
			}
		}
		if otherOverlap == 0 {
			continue
		}
		overlap := float64(float64(packet.Overlap[therapy]) / evidence.StratumScale)
		residual := float64(float64(evidence.GetCount(packet.Excess, therapy))/evidence.StratumScale) -
			float64(overlap*(f.Estimates[therapy].Rate-otherRateSum/otherOverlap))
		siteCount++
		overlapSum, squaredOverlapSum = overlapSum+overlap, squaredOverlapSum+float64(overlap*overlap)
		residualSum, squaredResidualSum = residualSum+residual, squaredResidualSum+float64(residual*residual)/overlap
		if overlap > largestOverlap {
			largestOverlap, largestResidual = overlap, residual
		}
	}
	if siteCount < 2 {
		return Heterogeneity{}
	}
	surplus := max(0, (squaredResidualSum-float64(residualSum*residualSum)/overlapSum)/f.outcomeVariance-(siteCount-1))
	return Heterogeneity{
		Z:                       surplus / math.Sqrt(2*(siteCount-1)),
		Deviation:               math.Sqrt(float64(surplus*f.outcomeVariance) / (overlapSum - squaredOverlapSum/overlapSum)),
		ShiftWithoutLargestSite: (residualSum - largestResidual) / (overlapSum - largestOverlap),
	}
}
