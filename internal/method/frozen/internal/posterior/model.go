package posterior

import "slices"

// model holds the groups and the therapies that have courses. The log odds of a therapy in a group are the sum of the group's
// level, the therapy's effect, their interaction and the therapy's shift, which is the prognosis of the patients who received it.
// The counts measure that sum, and the comparisons within strata measure the shifts.
type model struct {
	*fitWorkspace
	groups    []*groupSums
	therapies []int
	// The matrices are indexed like groups and therapies. A size is the binomial sample size with the precision of the rate.
	counts, rates, sizes, logOdds matrix
	// groupShares holds shares of the patients, and therapyShares of the courses.
	groupShares, groupRates, therapyShares []float64
}

func newModel(sums *Sums, memory *fitWorkspace) *model {
	m := &model{fitWorkspace: memory, therapies: make([]int, 0, len(sums.therapies)), therapyShares: make([]float64, 0, len(sums.therapies))}
	for index := range sums.groups {
		if group := &sums.groups[index]; slices.ContainsFunc(group.cells, func(c cell) bool { return c.courses > 0 }) {
			m.groups, m.groupShares = append(m.groups, group), append(m.groupShares, float64(group.patientCount))
		}
	}
	for therapy, counts := range sums.therapies {
		if slices.ContainsFunc(m.groups, func(group *groupSums) bool { return group.cells[therapy].courses > 0 }) {
			m.therapies, m.therapyShares = append(m.therapies, therapy), append(m.therapyShares, float64(max(counts.exactCourses+counts.noisyCourses, 1)))
		}
	}
	normalizeShares(m.groupShares)
	normalizeShares(m.therapyShares)
	m.counts, m.rates, m.sizes, m.logOdds = m.newCellMatrix(), m.newCellMatrix(), m.newCellMatrix(), m.newCellMatrix()
	for group, counts := range m.counts {
		for index, therapy := range m.therapies {
			if c := &m.groups[group].cells[therapy]; c.courses > 0 {
				counts[index] = c.getWeightedCount()
				m.rates[group][index] = min(max(convertToFloat(c.successes)/counts[index], 0), 1)
			}
		}
		m.groupRates = append(m.groupRates, (computeDot(counts, m.rates[group])+0.5)/(computeSum(counts)+1))
	}
	return m
}

func (m *model) newCellMatrix() matrix { return m.newMatrix(len(m.groups), len(m.therapies)) }

// estimateCorrelation returns a moment estimate of the correlation within a site, raised where it rests on a few sites that disagree.
func (m *model) estimateCorrelation() float64 {
	var productSum, pairSum, squareSum float64
	for group, sums := range m.groups {
		for index, therapy := range m.therapies {
			c, count, rate := &sums.cells[therapy], m.counts[group][index], m.rates[group][index]
			if rate <= 0 || rate >= 1 {
				continue
			}
			pairs := convertToFloat(c.successPairs + 2*c.mixedPairs + c.failurePairs)
			// The pooled rate follows the sites that it is compared with, by this share.
			leverage := min(pairs/(count*count), 1)
			products := float64(convertToFloat(c.successPairs)*(1-rate)*(1-rate)) -
				float64(convertToFloat(2*c.mixedPairs)*rate*(1-rate)) + float64(convertToFloat(c.failurePairs)*rate*rate)
			productSum += products/computeOutcomeVariance(rate) + float64(leverage*convertToFloat(c.binomial))
			pairSum += float64(pairs * (1 - leverage))
			squareSum += float64(convertToFloat(c.squaredPairs) * (1 - leverage))
		}
	}
	correlation := max((productSum+priorCorrelation*correlationPriorWeight)/(pairSum+correlationPriorWeight), minCorrelation)
	degreesOfFreedom := pairSum*pairSum/max(squareSum, 1) + 1
	return min(correlation+max(correlation-priorCorrelation, 0)*fewSitesCorrection/degreesOfFreedom, 1)
}

// initializeCells sets sizes, and logOdds to those of the rates after two courses at the group's rate are added.
func (m *model) initializeCells(correlation float64) {
	for group, sums := range m.groups {
		for index, therapy := range m.therapies {
			count := m.counts[group][index]
			smoothed := (float64(count*m.rates[group][index]) + float64(2*m.groupRates[group])) / (count + 2)
			m.sizes[group][index] = sums.cells[therapy].computeSize(correlation, 1/computeOutcomeVariance(smoothed)-2)
			m.logOdds[group][index] = clampLogOdds(ComputeLogOdds(smoothed))
		}
	}
}

// hasRemainder reports whether the first group is that of the remaining cancer types.
func (m *model) hasRemainder() bool { return m.groups[0].cancerType == "" }

// findOwnGroup returns the index of cancerType's group if enough sites have a block of it, and otherwise -1.
func (m *model) findOwnGroup(cancerType string) int {
	if cancerType == "" {
		return -1
	}
	return slices.IndexFunc(m.groups, func(group *groupSums) bool {
		return group.cancerType == cancerType && group.blockCount >= minOwnTypeSiteCount
	})
}

// computeTargetShares returns the weight of each group in the rates. ownGroup is the result of findOwnGroup.
func (m *model) computeTargetShares(ownGroup int) []float64 {
	shares := slices.Clone(m.groupShares)
	if ownGroup >= 0 {
		clear(shares)
		shares[ownGroup] = 1
	} else if m.hasRemainder() {
		// The remainder mixes the cancer types, in other proportions for each therapy. The larger the other groups are, the more
		// of it has their types. That part is divided equally among them, because a rare type reaches a block at fewer sites.
		remainderShare := shares[0]
		shares[0] = remainderShare * remainderShare
		for group := 1; group < len(shares); group++ {
			shares[group] += remainderShare * (1 - remainderShare) / float64(len(shares)-1)
		}
	}
	return shares
}
