package posterior

import (
	"math"
	"slices"
)

// fitShifts adds two independent shifts: that of the sites that gave a therapy, and that of its strata within those sites.
func (version5) fitShifts(m *model, sums *Sums, siteVariance float64) *shiftFit {
	size := len(m.therapies)
	c, secants := m.newComparisonModel(size), make([]matrix, len(m.groups))
	for group, groupSums := range m.groups {
		secants[group] = m.computeSecants(group)
		m.setLaplacian(c.laplacian, groupSums.comparisons)
		c.addNoise(m.counts[group], m.computeVarianceSum(group, c.laplacian)/computeSum(m.sizes[group]))
		for first, row := range c.laplacian {
			c.residuals[first] += convertToFloat(groupSums.cells[m.therapies[first]].score) - computeDot(row, m.rates[group])
			for second, secant := range secants[group][first][:first] {
				c.slope.addPairWeight(first, second, float64(-row[second]*secant))
			}
		}
	}
	prior := m.newMatrix(size, size)
	for index, row := range prior {
		row[index] = siteShiftVariance + siteVariance
	}
	conditioned := c.condition(prior)
	shifts := conditioned.computeShifts(m.therapyShares)
	// Two therapies meet mostly at the sites that prefer one of them, whose rates have another slope. One step allows for that, and cannot diverge.
	m.refineShifts(shifts.means, c.slope, conditioned.factor, conditioned.product)
	strata := m.newStrataModel(sums, secants, shifts.means)
	shifts.addWeighted(strata.fitShifts(m.therapyShares), 1)
	shifts.layout = &strata.layout
	for index, mean := range shifts.means {
		shifts.means[index] = clampLogOdds(mean)
	}
	shifts.completeVariances(0)
	return shifts
}

func (f *shiftFit) addWeighted(term *shiftFit, weight float64) {
	for first, row := range f.covariance {
		f.means[first] += float64(weight * term.means[first])
		for second, element := range term.covariance[first][:first+1] {
			row[second] += float64(weight * element)
		}
	}
}

// computeSecants returns the strict lower triangle of the differences between the rates in group, divided by those between their log odds. With that
// slope a linear model is exact both without shifts and where they explain a whole difference.
func (m *model) computeSecants(group int) matrix {
	logOdds, rates, secants := m.logOdds[group], m.newVector(len(m.therapies)), m.newMatrix(len(m.therapies), len(m.therapies))
	for first, row := range secants {
		rates[first] = ComputeRate(logOdds[first])
		for second := range first {
			row[second] = computeOutcomeVariance(rates[first])
			if difference := logOdds[first] - logOdds[second]; math.Abs(difference) > minLogOddsSecantWidth {
				row[second] = max((rates[first]-rates[second])/difference, minOutcomeVariance)
			}
		}
	}
	return secants
}

// conditionedModel is a comparisonModel under one prior covariance of the shifts.
type conditionedModel struct {
	*fitWorkspace
	// product is prior times the slope, and factor the Cholesky factor of the covariance of the residuals, which whitens them.
	prior, product, factor matrix
	residuals              []float64
	// logLikelihood is the marginal one, up to a constant.
	logLikelihood float64
}

// condition does not modify c.
func (c *comparisonModel) condition(prior matrix) *conditionedModel {
	size := len(prior)
	m := &conditionedModel{fitWorkspace: c.fitWorkspace, prior: prior, product: c.newMatrix(size, size), factor: c.newMatrix(size, size), residuals: slices.Clone(c.residuals)}
	for index, row := range m.product {
		addProduct(row, prior[index], c.slope)
	}
	for index, row := range m.factor {
		copy(row, c.noise[index][:index+1])
		addProduct(row[:index+1], c.slope[index], m.product)
		row[index] += ridge
	}
	m.factor.factorize(ridge)
	m.factor.solveLower(m.residuals)
	m.logLikelihood = -m.factor.computeLogDeterminant() - float64(computeDot(m.residuals, m.residuals)/2)
	return m
}

// computeShifts returns the posterior, centered by shares. It replaces product by the gains.
func (m *conditionedModel) computeShifts(shares []float64) *shiftFit {
	shifts, gains := m.newShiftFit(len(shares)), m.product
	meanGain, meanPrior := m.newVector(len(shares)), m.newVector(len(shares))
	addProduct(meanGain, shares, gains)
	addProduct(meanPrior, shares, m.prior)
	meanVariance := computeDot(meanPrior, shares)
	for _, gain := range gains {
		for index, mean := range meanGain {
			gain[index] -= mean
		}
	}
	m.factor.solveLowerForEach(gains)
	for first, gain := range gains {
		shifts.means[first] = -computeDot(gain, m.residuals)
		for second := range first + 1 {
			shifts.covariance[first][second] = m.prior[first][second] - meanPrior[first] - meanPrior[second] + meanVariance - computeDot(gain, gains[second])
		}
	}
	return shifts
}
