package posterior

// fitShifts takes the virtual strata for the true ones. Its iteration has a fixed slope.
func (version4) fitShifts(m *model, sums *Sums, siteVariance float64) *shiftFit {
	priorVariance, c := m.limitShiftPrior(caseMixVariance+siteVariance, sums), m.newComparisonModel(len(m.therapies))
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
		m.refineShifts(shifts.means, c.slope, c.noise, gains)
	}
	shifts.completeVariances(priorVariance)
	return shifts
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
	meanSlopes, concentration := c.newVector(size), computeDot(shares, shares)
	for index, row := range c.slope {
		meanSlopes[index] = computeDot(shares, row)
	}
	shifts, gains = c.newShiftFit(size), c.newMatrix(size, size)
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
