package posterior

import (
	"math"

	"tolvera.example/oncopool/internal/method/frozen/internal/document"
)

// Contrast is a normally distributed difference of rates. It allows for unrecorded confounders.
type Contrast struct{ Mean, Deviation float64 }

// ComputeProbabilityAbove returns the probability that the difference exceeds threshold.
func (c Contrast) ComputeProbabilityAbove(threshold float64) float64 {
	return ComputeNormalCDF((c.Mean - threshold) / c.Deviation)
}

const unrecordedVariance = UnrecordedDeviation * UnrecordedDeviation

// getSelectionCovariance returns the covariance of two log odds, with the allowance for unrecorded confounders.
func (p *Posterior) getSelectionCovariance(first, second int) float64 {
	return p.Covariance[first][second] + float64(unrecordedVariance*p.partnerCorrelations[first][second])
}

// computePairDeviation returns the standard deviation of the difference of two log odds.
func (p *Posterior) computePairDeviation(first, second int) float64 {
	variance := p.getSelectionCovariance(first, first) + p.getSelectionCovariance(second, second) - float64(2*p.getSelectionCovariance(first, second))
	return math.Sqrt(max(variance, epsilon))
}

// ComputeContrast returns the lead of therapy over other.
func (p *Posterior) ComputeContrast(therapy, other int) Contrast {
	return p.newContrast(therapy, p.Estimates[other].Rate, p.computePairDeviation(therapy, other))
}

// newContrast converts deviation from log odds to rates by the secant of the logistic function.
func (p *Posterior) newContrast(therapy int, otherRate, deviation float64) Contrast {
	const minSecantWidth = 0.001
	mean, slope := p.Estimates[therapy].Rate-otherRate, computeOutcomeVariance(otherRate)
	if math.Abs(mean) > minSecantWidth {
		slope = mean / (p.Estimates[therapy].LogOdds - ComputeLogOdds(otherRate))
	}
	return Contrast{mean, slope * deviation}
}

// comparison is the difference of log odds between one therapy and the average course of some others.
type comparison struct {
	mean, variance, priorVariance float64
	// unitVariance is its variance if the therapies have a variance of 1, and only their shared courses correlate them.
	unitVariance float64
	otherRate    float64
}

// compareWithAverage leaves out the courses of others that included therapy. It returns false if none remains.
func (p *Posterior) compareWithAverage(therapy int, others document.TherapySet) (c comparison, hasCourses bool) {
	var buffer [document.MaxTherapyCount]float64
	weights := buffer[:len(p.Estimates)]
	for other := range others.All() {
		if estimate := &p.Estimates[other]; estimate.CourseCount > 0 || p.Observed.Contains(other) {
			weights[other] = estimate.EffectiveCount * (1 - p.sums.GetPartnerShare(other, therapy))
		}
	}
	if computeSum(weights) <= 0 {
		return c, false
	}
	normalizeShares(weights)
	for other, weight := range weights {
		c.otherRate += float64(weight * p.Estimates[other].Rate)
	}
	weights[therapy] = -1
	// Most rows of a regimen list have no weight, and add nothing to any sum.
	weighted := make([]int, 0, document.MaxTherapyCount)
	for other, weight := range weights {
		if weight != 0 {
			weighted = append(weighted, other)
		}
	}
	for _, other := range weighted {
		var covariance, correlation float64
		weight, covariances, correlations := weights[other], p.Covariance[other], p.partnerCorrelations[other]
		for _, column := range weighted {
			covariance, correlation = covariance+float64(weights[column]*covariances[column]), correlation+float64(weights[column]*correlations[column])
		}
		c.mean -= float64(weight * p.Estimates[other].LogOdds)
		c.priorVariance += float64(weight * weight * p.priorVariances[other])
		c.variance += float64(weight * covariance)
		c.unitVariance += float64(weight * correlation)
	}
	c.variance, c.unitVariance = max(c.variance, epsilon), max(c.unitVariance, epsilon)
	c.priorVariance = c.priorVariance * c.unitVariance / computeDot(weights, weights)
	return c, true
}

// computeChanceDeviation returns the standard deviation of the mean of c among equal therapies without an unrecorded confounder.
func (p *Posterior) computeChanceDeviation(c *comparison) float64 {
	// The prior has shrunk the mean, and each of its errors, by the factor reliability.
	reliability := max(1-c.variance/c.priorVariance, minVarianceShare)
	// Half of the residual variance is taken for unrecorded confounders, and half for the error of the adjustment.
	samplingShare := max(1-reliability*p.residualVariance*c.unitVariance/(2*c.variance), minVarianceShare)
	return math.Sqrt(c.variance * reliability * samplingShare)
}
