package posterior

// fitShifts takes the virtual strata for the true ones. Its iteration has a fixed slope.
func (version4) fitShifts(m *model, sums *Sums, siteVariance float64) *shiftFit {
	priorVariance, c := m.limitShiftPrior(caseMixVariance+siteVariance, sums), newComparisonModel(len(m.therapies))
	for group, counts := range m.counts {
		m.setLaplacian(c.laplacian, m.groups[group].comparisons)
		varianceSum := m.computeVarianceSum(group, c.laplacian)
		c.addNoise(counts, varianceSum/computeSum(m.sizes[group]))
		slopeScale := varianceSum / computeSum(counts)
		for first, row := range c.laplacian {
			for second, element := range row {
				c.slope[first][second] += float64(slopeScale * element)
			}
		}
	}
	c.factorizeCovariance(priorVariance)
	shifts, gains := c.computeGains(priorVariance, m.therapyShares)
	for range iterationCount {
		residuals := m.computeResiduals(shifts.means)
		for index := range residuals {
			residuals[index] -= computeDot(c.slope[index], shifts.means)
		}
		c.noise.solveLower(residuals)
		for index, gain := range gains {
			shifts.means[index] = clampLogOdds(-computeDot(gain, residuals))
		}
	}
	shifts.completeVariances(priorVariance)
	return shifts
}

// computeResiduals returns the scores minus their expected values under shifts.
func (m *model) computeResiduals(shifts []float64) []float64 {
	residuals, oddsRatios := make([]float64, len(shifts)), make([]float64, len(shifts))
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

// factorizeCovariance replaces noise by the Cholesky factor of the residuals' covariance under independent shifts of priorVariance.
func (c *comparisonModel) factorizeCovariance(priorVariance float64) {
	for first, row := range c.noise {
		for second := range first + 1 {
			row[second] += float64(priorVariance * computeDot(c.slope[first], c.slope[second]))
		}
		row[first] += ridge
	}
	c.noise.factorize(ridge)
}

// computeGains follows factorizeCovariance. The mean of a shift is the negated product of its gain and the whitened residuals.
// The shifts are centered by shares. Their means are not set, and their variances lack priorVariance.
func (c *comparisonModel) computeGains(priorVariance float64, shares []float64) (shifts *shiftFit, gains matrix) {
	size := len(shares)
	meanSlopes, concentration := make([]float64, size), computeDot(shares, shares)
	for index, row := range c.slope {
		meanSlopes[index] = computeDot(shares, row)
	}
	shifts, gains = newShiftFit(size), newMatrix(size, size)
	for first, gain := range gains {
		for index := range gain {
			gain[index] = priorVariance * (c.slope[first][index] - meanSlopes[index])
		}
		c.noise.solveLower(gain)
		for second := range first + 1 {
			centering := float64(priorVariance * (concentration - shares[first] - shares[second]))
			shifts.covariance[first][second] = centering - computeDot(gain, gains[second])
		}
	}
	return shifts, gains
}
