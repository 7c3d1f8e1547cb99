package posterior

import "math"

// shiftFit is the posterior of the shifts, centered on the average course. Only the lower triangle of covariance is set.
type shiftFit struct {
	means      []float64
	covariance matrix
	// residualVariance is the part of each variance that allows for unrecorded confounders.
	residualVariance float64
	// layout is nil under method 4.
	layout *strataLayout
}

func (w *fitWorkspace) newShiftFit(size int) *shiftFit {
	return &shiftFit{means: w.newVector(size), covariance: w.newMatrix(size, size)}
}

// completeVariances adds baseVariance and the allowances that depend on the means.
func (f *shiftFit) completeVariances(baseVariance float64) {
	f.residualVariance = residualConfoundingRatio * residualConfoundingRatio * computeDot(f.means, f.means) / float64(len(f.means))
	for index, row := range f.covariance {
		extrapolationError := extrapolationRatio * max(math.Abs(f.means[index])-maxOrdinaryShift, 0)
		row[index] += baseVariance + f.residualVariance + float64(extrapolationError*extrapolationError)
	}
}

// limitShiftPrior lowers the prior variance of a shift by the share of the patients in packets without comparisons within strata.
// Nothing tells their shifts from effects, so the full variance would explain away any difference between therapies.
func (m *model) limitShiftPrior(variance float64, sums *Sums) float64 {
	logOdds, count := m.logOdds[0], float64(len(m.therapies))
	mean, uncomparedShare := computeSum(logOdds)/count, float64(sums.uncomparedPatientCount)/float64(sums.PatientCount)
	spread := max(computeDot(logOdds, logOdds)/count-float64(mean*mean), 0)
	return variance - float64(uncomparedShare*max(variance-float64(maxConfoundedShare*spread), 0))
}

// comparisonModel describes residuals, which are scores less their expected values at zero shifts. They have the mean −slope·shifts,
// and are uncorrelated with the pooled rates. noise is the lower triangle of their covariance, until a Cholesky factor replaces it.
type comparisonModel struct {
	*fitWorkspace
	slope, noise matrix
	residuals    []float64
	// laplacian is the information matrix of the group that is being added.
	laplacian matrix
}

func (w *fitWorkspace) newComparisonModel(size int) *comparisonModel {
	return &comparisonModel{
		fitWorkspace: w, slope: w.newMatrix(size, size), noise: w.newMatrix(size, size), residuals: w.newVector(size), laplacian: w.newMatrix(size, size),
	}
}

// setLaplacian sets laplacian to the information matrix of pairs, which is indexed by getPairIndex.
func (m *model) setLaplacian(laplacian matrix, pairs []int64) {
	for first, therapy := range m.therapies {
		clear(laplacian[first])
		for second, other := range m.therapies[:first] {
			laplacian.addPairWeight(first, second, convertToFloat(max(pairs[getPairIndex(therapy, other)], 0)))
		}
	}
}

// computeVarianceSum returns the sum of the outcome variances of the weighted courses in group, as if all were like the compared ones where that is more.
func (m *model) computeVarianceSum(group int, laplacian matrix) float64 {
	var varianceSum, comparedVarianceSum, comparisonCount float64
	for index, row := range laplacian {
		variance := computeOutcomeVariance(ComputeRate(m.logOdds[group][index]))
		varianceSum += float64(m.counts[group][index] * variance)
		comparedVarianceSum, comparisonCount = comparedVarianceSum+float64(row[index]*variance), comparisonCount+row[index]
	}
	return max(varianceSum, comparedVarianceSum/(comparisonCount+ridge)*computeSum(m.counts[group]))
}

// addNoise adds the sampling error of the scores of c.laplacian, less the part that they share with the rates of counts. scale is the variance of one comparison.
func (c *comparisonModel) addNoise(counts []float64, scale float64) {
	scaled, inverseCounts := c.newVector(len(counts)), c.newVector(len(counts))
	for index, row := range c.laplacian {
		// bound replaces the count where the overlaps imply more comparisons than the count allows.
		bound := ridge
		for other, element := range row {
			bound += element * element / (c.laplacian[other][other] + ridge)
		}
		inverseCounts[index] = sharedErrorShare / max(counts[index], bound)
	}
	for first, row := range c.laplacian {
		for second, element := range row {
			scaled[second] = element * inverseCounts[second]
		}
		for second := range first + 1 {
			c.noise[first][second] += float64(scale * (row[second] - computeDot(scaled, c.laplacian[second])))
		}
	}
}

// refineShifts takes one step toward the shifts that explain the scores. factor whitens the residuals, and gains turns them into shifts.
func (m *model) refineShifts(shifts []float64, slope, factor, gains matrix) {
	residuals := m.computeResiduals(shifts)
	for index := range residuals {
		residuals[index] -= computeDot(slope[index], shifts)
	}
	factor.solveLower(residuals)
	for index, gain := range gains {
		shifts[index] = clampLogOdds(-computeDot(gain, residuals))
	}
}

// computeResiduals returns the scores minus their expected values under shifts.
func (m *model) computeResiduals(shifts []float64) []float64 {
	residuals, oddsRatios := m.newVector(len(shifts)), m.newVector(len(shifts))
	for index, shift := range shifts {
		oddsRatios[index] = ComputeExp(shift)
	}
	for group, sums := range m.groups {
		rates := m.rates[group]
		for first, therapy := range m.therapies {
			residuals[first] += convertToFloat(sums.cells[therapy].score)
			for second, other := range m.therapies[:first] {
				weight := convertToFloat(sums.comparisons[getPairIndex(therapy, other)])
				expected := float64(weight * (scaleOdds(rates[first], oddsRatios[second]) - scaleOdds(rates[second], oddsRatios[first])))
				residuals[first] -= expected
				residuals[second] += expected
			}
		}
	}
	return residuals
}

func scaleOdds(rate, oddsRatio float64) float64 {
	scaled := float64(rate * oddsRatio)
	return scaled / (1 - rate + scaled)
}
