package posterior

import (
	"math"
	"slices"

	"tolvera.example/oncopool/internal/method/frozen/internal/document"
)

// A packet gives each therapy's overlap with all others together, and not which therapies share its strata. The virtual stratum, in which
// each meets every other, is one pattern with those overlaps. Therapies of the same strata also have the same mean stratum rate at every
// site, so further patterns compare a pair less and less as those rates differ. The shifts are averaged over all that the counts allow.

// strataModel holds the comparisons within strata, summed over the groups. Its matrices are strict lower triangles.
type strataModel struct {
	*fitWorkspace
	// These hold each pair's weight in the virtual strata, and its mean secant and difference of rates.
	pairs, secants, differences matrix
	// affinities holds 1 for two therapies of the same strata, and less the more their strata differ.
	affinities matrix
	// These are the sums of strataCell. separateShares holds the share of each therapy's courses that the virtual strata lack.
	courses, overlaps, ownPairs, residuals, separateShares []float64
	// commonShares holds the share of the comparable courses that the virtual strata have.
	commonShares []float64
	// uncomparedVariances holds the least prior variance of a therapy with hardly any comparison.
	uncomparedVariances []float64
	// priorScale multiplies the other prior variances.
	priorScale float64
	// meanWeight is that of the blocks, by their weighted overlaps.
	meanWeight float64
	// layout is complete after fitShifts.
	layout strataLayout
}

// newStrataModel takes the result of computeSecants for each group, and the shifts of the sites.
func (m *model) newStrataModel(sums *Sums, secants []matrix, siteShifts []float64) *strataModel {
	size := len(m.therapies)
	vectors := m.newMatrix(8, size)
	s := &strataModel{
		fitWorkspace: m.fitWorkspace,
		pairs:        m.newMatrix(size, size), secants: m.newMatrix(size, size), differences: m.newMatrix(size, size), affinities: m.newMatrix(size, size),
		courses: vectors[0], overlaps: vectors[1], ownPairs: vectors[2], residuals: vectors[3], separateShares: vectors[4],
		commonShares: vectors[5], uncomparedVariances: vectors[6], layout: strataLayout{patternReaches: vectors[7], peers: make([]document.TherapySet, size)},
	}
	uncomparedVariance := m.limitShiftPrior(caseMixVariance, sums)
	s.priorScale = uncomparedVariance / caseMixVariance
	if sums.scope.IsSingleStratum {
		uncomparedVariance = 0
	}
	var largestCount int64
	for _, therapy := range m.therapies {
		courseCount, _ := sums.countCourses(therapy, 0)
		largestCount = max(largestCount, courseCount)
	}
	for index, therapy := range m.therapies {
		c := m.sumStrataCells(therapy)
		s.courses[index], s.overlaps[index] = convertToFloat(c.courses), convertToFloat(c.overlap)
		s.ownPairs[index], s.residuals[index] = convertToFloat(c.ownPairs), convertToFloat(c.residual)
		s.separateShares[index] = max(s.courses[index]-s.overlaps[index]-s.ownPairs[index], 0) / (s.courses[index] + epsilon)
		s.commonShares[index] = (1 - s.separateShares[index]) * float64(c.compared.courses) / float64(max(c.comparable.courses, 1))
		courseCount, _ := sums.countCourses(therapy, 0)
		isUnusual := largestCount >= minUsualCourses && courseCount < min(largestCount, minAdditionCourses)
		s.uncomparedVariances[index] = uncomparedVariance * c.computeVarianceRatio(isUnusual, computeDot(m.groupShares, m.groupRates))
	}
	if sums.scope.IsSingleStratum && computeSum(s.courses) == 0 {
		s.priorScale = 0
	}
	var overlap, squaredOverlap int64
	for group, groupSums := range m.groups {
		overlap, squaredOverlap = overlap+groupSums.strata.overlap, squaredOverlap+groupSums.strata.squaredOverlap
		s.addGroup(m, group, secants[group], siteShifts)
	}
	s.meanWeight = float64(squaredOverlap) / float64(max(overlap, 1))
	s.normalizePairs()
	return s
}

func (m *model) sumStrataCells(therapy int) (sum strataCell) {
	for _, group := range m.groups {
		sum.add(&group.cells[therapy].strata)
	}
	return sum
}

// computeVarianceRatio returns the least prior variance of the therapy's shift, as a multiple of that without comparisons.
// An unusual therapy that hardly ever meets another in a stratum is probably given to unusual patients. Those are mostly
// in late lines, so they can explain a rate below meanRate, but hardly one above it.
func (c *strataCell) computeVarianceRatio(isUnusual bool, meanRate float64) float64 {
	overlap := convertToFloat(c.unweightedOverlap)
	ratio := max(1-overlap/(convertToFloat(c.fullOverlap)+epsilon)/minComparedShare, 0)
	if isUnusual && c.comparable.courses > 0 {
		lag := min(max((meanRate-c.comparable.computeRate())/fullUnusualLag, 0), 1)
		return max(ratio, unusualVarianceRatio*lag*(1-overlap/minUsualOverlap))
	}
	return ratio
}

func (c *strataCell) add(term *strataCell) {
	c.courses, c.overlap, c.ownPairs, c.residual = c.courses+term.courses, c.overlap+term.overlap, c.ownPairs+term.ownPairs, c.residual+term.residual
	c.unweightedOverlap, c.fullOverlap, c.evenPairs = c.unweightedOverlap+term.unweightedOverlap, c.fullOverlap+term.fullOverlap, c.evenPairs+term.evenPairs
	for index, sum := range term.lossTrend {
		c.lossTrend[index] += sum
	}
	c.singleStratumLogRatio += term.singleStratumLogRatio
	c.comparable.add(term.comparable)
	c.compared.add(term.compared)
}

// addGroup adds the weighted terms of each pair. It leaves the sums of the distances in affinities.
func (s *strataModel) addGroup(m *model, group int, secants matrix, siteShifts []float64) {
	sums, rates, selectionErrors := &m.groups[group].strata, m.rates[group], s.newVector(len(m.therapies))
	for first, therapy := range m.therapies {
		// The residuals refer to the rates of the compared blocks. The other blocks can hold the patients of other strata.
		c := &m.groups[group].cells[therapy].strata
		selectionErrors[first] = c.compared.computeRate() - c.comparable.computeRate()
		for second, other := range m.therapies[:first] {
			index, secant := getPairIndex(therapy, other), secants[first][second]
			weight := convertToFloat(sums.pairs[index])
			change := float64(weight * (selectionErrors[first] - selectionErrors[second]))
			s.residuals[first] += change
			s.residuals[second] -= change
			s.pairs[first][second] += weight
			s.secants[first][second] += float64(weight * secant)
			s.differences[first][second] += float64(weight * (rates[first] - rates[second] - float64(secant*(siteShifts[first]-siteShifts[second]))))
			s.affinities[first][second] += convertToFloat(sums.distances[index])
		}
	}
}

// normalizePairs turns the sums of addGroup into means, and the distances into the affinities of the first pattern.
func (s *strataModel) normalizePairs() {
	var weightSum, distanceSum float64
	for first, row := range s.pairs {
		weightSum, distanceSum = weightSum+computeSum(row), distanceSum+computeSum(s.affinities[first])
	}
	scale := firstSharpness * weightSum / (distanceSum + epsilon)
	for first, row := range s.pairs {
		s.layout.peers[first] = 1 << first
		for second, weight := range row[:first] {
			if weight > 0 {
				s.secants[first][second] /= weight
				s.differences[first][second] /= weight
				s.affinities[first][second] = ComputeExp(-scale * s.affinities[first][second] / weight)
			}
			isPeer := s.affinities[first][second] > minPeerAffinity
			s.layout.peers[first].AddIf(second, isPeer)
			s.layout.peers[second].AddIf(first, isPeer)
		}
	}
}

// fitShifts returns the mean and covariance of the mixture of the hypotheses' posteriors.
func (s *strataModel) fitShifts(shares []float64) *shiftFit {
	hypotheses := s.listHypotheses()
	weights := s.newVector(len(hypotheses))
	for index, h := range hypotheses {
		weights[index] = float64(likelihoodExponent*h.logLikelihood) + h.logPrior
	}
	highest := slices.Max(weights)
	for index, logWeight := range weights {
		if weights[index] = ComputeExp(logWeight - highest); weights[index] < minHypothesisWeight {
			weights[index] = 0
		}
	}
	normalizeShares(weights)
	mixture, fits := s.newShiftFit(len(shares)), make([]*shiftFit, len(hypotheses))
	for index, h := range hypotheses {
		if weights[index] > 0 {
			fits[index] = h.computeShifts(shares)
			mixture.addWeighted(fits[index], weights[index])
			for therapy, reach := range h.reaches {
				s.layout.patternReaches[therapy] += float64(weights[index] * reach)
			}
		}
	}
	for index, fit := range fits {
		if fit == nil {
			continue
		}
		for first, row := range mixture.covariance {
			deviation := weights[index] * (fit.means[first] - mixture.means[first])
			for second := range first + 1 {
				row[second] += float64(deviation * (fit.means[second] - mixture.means[second]))
			}
		}
	}
	return mixture
}

// hypothesis is a pattern with a prior of the shifts.
type hypothesis struct {
	*conditionedModel
	logPrior float64
	reaches  []float64
}

// listHypotheses returns the virtual strata with small and with large shifts, and the sharper patterns that the counts allow. It modifies affinities.
func (s *strataModel) listHypotheses() []hypothesis {
	size, virtual := len(s.courses), s.buildModel(s.pairs)
	factors := slices.Repeat([]float64{1}, size)
	fullReaches := slices.Clone(factors)
	hypotheses := []hypothesis{
		{virtual.condition(s.addVariances(s.newMatrix(size, size), smallShiftVariance)), ComputeLog(smallShiftWeight), fullReaches},
		{virtual.condition(s.addVariances(s.newMatrix(size, size), caseMixVariance)), ComputeLog(largeShiftWeight), fullReaches},
	}
	courseSum := computeSum(s.courses)
	if computeDot(s.separateShares, s.courses) <= minSeparateShare*courseSum {
		return hypotheses
	}
	for range patternCount {
		pairs := s.fitPattern(factors)
		explained, surplus := s.compareCourses(factors)
		z := surplus / courseSum / surplusDeviation
		if z > maxSurplusZ {
			break
		}
		// Chance keeps courses out of the virtual strata of small blocks, which have weights near 1. In large ones that needs an explanation.
		logPrior := explanationBonus*(1-s.meanWeight)*explained/courseSum - float64(z*z/2)
		hypotheses = append(hypotheses, hypothesis{s.buildModel(pairs).condition(s.addVariances(s.buildSharedPrior(), ownShiftVariance)), logPrior, s.computeReaches(factors)})
		for first, row := range s.affinities {
			for second, affinity := range row[:first] {
				row[second] = affinity * affinity * affinity
			}
		}
	}
	return hypotheses
}

// fitPattern multiplies the pair weights by the affinities, and by a factor for each therapy that restores its overlap. It starts from factors, and updates them.
func (s *strataModel) fitPattern(factors []float64) matrix {
	pairs := s.newMatrix(len(factors), len(factors))
	for first, row := range pairs {
		for second := range first {
			row[second] = s.pairs[first][second] * max(s.affinities[first][second], minAffinity)
			pairs[second][first] = row[second]
		}
	}
	sums := s.newVector(len(factors))
	for range scalingStepCount {
		for index, row := range pairs {
			sums[index] = computeDot(row, factors)
		}
		for index, sum := range sums {
			factors[index] = math.Sqrt(factors[index] * s.overlaps[index] / (sum + epsilon))
		}
	}
	for first, factor := range factors {
		for second := range first {
			pairs[first][second] = pairs[first][second] * factor * factors[second]
		}
	}
	return pairs
}

// compareCourses follows fitPattern, in which a therapy also meets itself more often and so needs more courses than in the virtual strata.
// explained counts those of them that exist, and surplus those that do not.
func (s *strataModel) compareCourses(factors []float64) (explained, surplus float64) {
	for index, courses := range s.courses {
		neededCourses := float64(factors[index]*factors[index]*s.ownPairs[index]) + s.overlaps[index]
		explained += min(neededCourses, courses) - min(s.ownPairs[index]+s.overlaps[index], courses)
		surplus += min(max(neededCourses-courses, 0), float64(maxSurplusShare*courses))
	}
	return explained, surplus
}

// computeReaches follows fitPattern. A therapy's reach is how often it would meet itself under even prescribing, divided by how often it does in the pattern.
func (s *strataModel) computeReaches(factors []float64) []float64 {
	reaches := s.newVector(len(factors))
	for index, courses := range s.courses {
		evenPairs := courses * s.ownPairs[index] / (s.ownPairs[index] + s.overlaps[index] + epsilon)
		patternPairs := min(factors[index]*factors[index]*s.ownPairs[index], courses-s.overlaps[index])
		reaches[index] = (evenPairs + epsilon) / (max(patternPairs, evenPairs) + epsilon)
	}
	return reaches
}

// buildModel returns the model in which the strict lower triangle of pairs holds the true pair weights.
func (s *strataModel) buildModel(pairs matrix) *comparisonModel {
	c := s.newComparisonModel(len(pairs))
	copy(c.residuals, s.residuals)
	for first, row := range pairs {
		for second, weight := range row[:first] {
			virtualWeight := s.pairs[first][second]
			if virtualWeight == 0 {
				continue
			}
			change := float64((virtualWeight - weight) * s.differences[first][second])
			c.residuals[first] += change
			c.residuals[second] -= change
			c.slope.addPairWeight(first, second, float64(weight*s.secants[first][second]))
			// The sampling error cancels as far as the two therapies have the same strata.
			commonShare := min(s.commonShares[first], s.commonShares[second]) * min(weight/virtualWeight, 1)
			c.noise.addPairWeight(first, second, float64(weight*s.secants[first][second]*s.meanWeight*(1-float64(cancelledErrorShare*commonShare))))
		}
	}
	// The overlaps of two therapies determine their pair weight.
	overlapSum := computeSum(s.overlaps) + epsilon
	freeShare := max(1-2*computeDot(s.overlaps, s.overlaps)/(overlapSum*overlapSum), 0)
	for index, row := range c.noise {
		deviation := patternDeviation * freeShare * s.separateShares[index] * s.overlaps[index]
		row[index] += float64(deviation * deviation)
	}
	return c
}

// buildSharedPrior returns the covariance of the shifts that therapies share through their strata. A product of rows of unit length is positive semidefinite.
func (s *strataModel) buildSharedPrior() matrix {
	size := len(s.affinities)
	rows, prior := s.newMatrix(size, size), s.newMatrix(size, size)
	for first, row := range rows {
		row[first] = 1
		for second, affinity := range s.affinities[first][:first] {
			row[second], rows[second][first] = affinity, affinity
		}
	}
	for first, row := range rows {
		scale := math.Sqrt(s.priorScale * sharedShiftVariance / computeDot(row, row))
		for index := range row {
			row[index] *= scale
		}
		for second := range first + 1 {
			prior[first][second] = computeDot(row, rows[second])
			prior[second][first] = prior[first][second]
		}
	}
	return prior
}

// addVariances adds the independent part of each shift to prior, and returns it.
func (s *strataModel) addVariances(prior matrix, variance float64) matrix {
	for index, row := range prior {
		row[index] += max(float64(s.priorScale*variance), s.uncomparedVariances[index])
	}
	return prior
}
