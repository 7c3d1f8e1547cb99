package posterior

import (
	"math"

	"tolvera.example/oncopool/internal/method/frozen/internal/document"
)

// Packets have no counts by stage or line. A therapy that is given in only some strata loses overlap, but so does every therapy
// through chance and courses of unknown stage. This file separates the two. journal/stratum-bound-leaders.md has the measurements.

// strataLayout is what the patterns of strataModel say about the strata. Its indexes, also those in peers, follow model.therapies.
type strataLayout struct {
	// patternReaches shows a confinement of all therapies, as with disjoint lines, even if all sites prescribe alike.
	patternReaches []float64
	// peers holds the therapies with the same strata as each.
	peers []document.TherapySet
}

// setStratumBound sets Reaches, StratumPeers, IsolatedShares and SingleStratumReaches. blockReaches is the result of allowForConfinement.
func (p *Posterior) setStratumBound(m *model, blockReaches []float64, layout *strataLayout) {
	// No therapy loses less than the share that is common to all. commonLossShare is an upper limit of that share, and leastLossShare an estimate.
	var overlapSum, fullOverlapSum, evenPairSum int64
	commonLossShare, leastLossShare := 1-minStratifiedShare, 1-minStratifiedShare
	for _, therapy := range m.therapies {
		c := m.sumStrataCells(therapy)
		overlapSum, fullOverlapSum, evenPairSum = overlapSum+c.unweightedOverlap, fullOverlapSum+c.fullOverlap, evenPairSum+c.evenPairs
		loss, deviation := c.computeOverlapLoss()
		commonLossShare = min(commonLossShare, (loss+deviation)/(convertToFloat(c.fullOverlap)+epsilon))
		leastLossShare = min(leastLossShare, loss/(convertToFloat(c.fullOverlap)+epsilon))
	}
	// Where hardly any course has a stage and a line, no profile could tell the strata apart either.
	if float64(overlapSum) <= minStratifiedShare*float64(fullOverlapSum) {
		return
	}
	p.Reaches, p.IsolatedShares = make([]float64, len(p.Estimates)), make([]float64, len(p.Estimates))
	p.StratumPeers, p.SingleStratumReaches = make([]document.TherapySet, len(p.Estimates)), make([]float64, len(p.Estimates))
	for index, therapy := range m.therapies {
		c := m.sumStrataCells(therapy)
		overlap := convertToFloat(c.unweightedOverlap)
		if overlap+math.Sqrt(overlap+1) < minStratifiedShare*(1-commonLossShare)*convertToFloat(c.fullOverlap) {
			// The sum of fullOverlap and evenPairs is the number of courses.
			p.IsolatedShares[therapy] = float64(c.fullOverlap+c.evenPairs) / float64(fullOverlapSum+evenPairSum)
		}
		lower, upper := c.lossTrend.computeInterceptLimits()
		_, deviation := c.computeOverlapLoss()
		reach := min(c.computePooledReach(min(commonLossShare, upper), deviation), layout.patternReaches[index])
		// Only the blocks' estimate works for two therapies, which lose the same overlap. It takes their courses of unknown stage for a confinement,
		// but those seldom bring it below minOrdinaryReach.
		if lower <= maxChanceLossShare || blockReaches[index] < minOrdinaryReach {
			reach = min(reach, blockReaches[index])
		}
		p.Reaches[therapy], p.SingleStratumReaches[therapy] = reach, c.computeSingleStratumReach(min(leastLossShare, upper))
		for peer := range layout.peers[index].All() {
			p.StratumPeers[therapy] |= 1 << m.therapies[peer]
		}
	}
}

// computeOverlapLoss returns the overlap that the therapy lacks because its blocks have several strata, and its standard deviation.
func (c *strataCell) computeOverlapLoss() (loss, deviation float64) {
	loss = convertToFloat(max(c.fullOverlap-c.unweightedOverlap, 0))
	return loss, math.Sqrt(loss + 1)
}

// computePooledReach returns the reach that the loss of overlap beyond commonLossShare and deviation implies.
func (c *strataCell) computePooledReach(commonLossShare, deviation float64) float64 {
	loss, _ := c.computeOverlapLoss()
	excess := (loss - deviation - float64(commonLossShare*convertToFloat(c.fullOverlap))) / (1 - commonLossShare)
	even := convertToFloat(c.evenPairs) + 1
	return even / (even + max(excess, 0))
}

// lossTrend holds the fixed-point sums of 1, w, wx, wy, wxx, wxy and wyy over the blocks, where y is the share of its overlap that
// a therapy loses, and x the odds of its courses. A confinement adds to y in proportion to x, so the intercept is the common share.
type lossTrend [7]int64

// addBlock takes the courses of all therapies as total.
func (t *lossTrend) addBlock(arm armCounts, total float64) {
	x, fullOverlap := arm.courses/(total-arm.courses), arm.courses*(total-arm.courses)/total
	if x > maxTrendOdds || total < minConcentrationCourses {
		return
	}
	y, weight := max(1-arm.overlap/fullOverlap, -1), fullOverlap/(1+float64(WorkingCorrelation*fullOverlap))
	for index, term := range [...]float64{1, weight, weight * x, weight * y, weight * x * x, weight * x * y, weight * y * y} {
		t[index] += convertToFixed(term)
	}
}

// computeInterceptLimits returns 0 and 1 if the blocks are too few or too similar for a regression.
func (t *lossTrend) computeInterceptLimits() (lower, upper float64) {
	blockCount, weight := convertToFloat(t[0]), convertToFloat(t[1])
	if blockCount < minTrendBlockCount {
		return 0, 1
	}
	getMean := func(index int) float64 { return convertToFloat(t[index]) / weight }
	x, y := getMean(2), getMean(3)
	xVariance, covariance, yVariance := getMean(4)-float64(x*x), getMean(5)-float64(x*y), getMean(6)-float64(y*y)
	if xVariance <= minTrendSpread*x*x {
		return 0, 1
	}
	slope := covariance / xVariance
	residualVariance := max(yVariance-float64(slope*covariance), 0) / (blockCount - 2)
	intercept, deviation := y-float64(slope*x), math.Sqrt(residualVariance*(1+x*x/xVariance))
	// Courses of unknown stage give no slope. A confinement gives one, and also an intercept if the size of its strata varies among the sites.
	if slope <= math.Sqrt(residualVariance/xVariance) {
		lower = intercept - deviation
	}
	return lower, max(intercept, 0) + float64(deviation/2)
}
