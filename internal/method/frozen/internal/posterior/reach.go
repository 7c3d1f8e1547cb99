package posterior

import (
	"math"

	"tolvera.example/oncopool/internal/method/frozen/internal/document"
)

// concentration holds the fixed-point sums that measure how unevenly one therapy was given across the strata of a
// group. It depends on no outcome.
type concentration struct {
	// even is the sum of courses²/stratum size under equal prescribing in all strata, and excess what is observed
	// beyond it and beyond chance. variance is that of excess under equal prescribing.
	even, excess, variance int64
}

// computeReach returns the share of the group's patients who are in strata that receive the therapy.
func (c *concentration) computeReach() float64 {
	excess := convertToFloat(c.excess) - float64(concentrationZ*math.Sqrt(convertToFloat(c.variance)))
	even := convertToFloat(c.even) + 1
	return even / (even + max(excess, 0))
}

// addConcentrations derives each therapy's sum of squares between the strata of a block from its overlap.
// Chance adds to that sum in proportion to the number of strata, which is estimated from the other therapies. between is scratch space.
func (g *groupSums) addConcentrations(arms []armCounts, between *[document.MaxTherapyCount]float64) {
	var total, squareTotal, betweenTotal float64
	for _, arm := range arms {
		total, squareTotal = total+arm.courses, squareTotal+float64(arm.courses*arm.courses)
	}
	if total < minConcentrationCourses || len(arms) == 1 {
		return
	}
	for index, arm := range arms {
		between[index] = arm.courses*(total-arm.courses)/total - arm.overlap
		betweenTotal += between[index]
	}
	for index, arm := range arms {
		count := arm.courses
		otherCount := total - count
		otherShare, otherPurity := otherCount/total, (squareTotal-float64(count*count))/(otherCount*otherCount)
		otherBetween := betweenTotal - float64(between[index]*(1+otherPurity))
		stratumCount := (otherBetween + stratumPriorWeight*priorStratumCount) /
			(float64(otherShare*(1-otherPurity)) + stratumPriorWeight)
		unit := count * otherShare / total
		chance := float64(unit * min(max(stratumCount, 1), total))
		c := &g.cells[arm.therapy].concentration
		c.even += convertToFixed(count * count / total)
		c.excess += convertToFixed(between[index] - chance)
		c.variance += convertToFixed(4 * unit * chance)
	}
}

// allowForConfinement sets Confined, and widens the posterior of a therapy whose rate is mostly extrapolated to strata
// that do not receive it. shares holds the weight of each group. The interactions already cover the empty cells.
// It returns the reach of each of m.therapies, in which the groups without its courses count as reached.
func (p *Posterior) allowForConfinement(m *model, shares []float64) (reaches []float64) {
	reaches = m.newVector(len(m.therapies))
	for index, therapy := range m.therapies {
		var reach, emptyShare float64
		for group, share := range shares {
			if c := &m.groups[group].cells[therapy]; c.courses > 0 {
				reach += float64(share * c.concentration.computeReach())
			} else {
				emptyShare += share
			}
		}
		p.Confined.AddIf(therapy, reach < minGeneralReach)
		reaches[index] = reach + emptyShare
		deviation := float64(confinedDeviation * max(1-(reach+emptyShare)/minOrdinaryReach, 0))
		p.Covariance[therapy][therapy] += float64(deviation * deviation)
	}
	return reaches
}
