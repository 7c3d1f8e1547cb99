package posterior

import (
	"math"

	"tolvera.example/oncopool/internal/method/evidence"
)

// strataSums holds the fixed-point sums of the comparisons within the strata of one group. Each block has one weight for all
// its therapies, so that the residuals of therapies that share their strata with no others still add up to 0.
type strataSums struct {
	// pairs holds the pair weights of the virtual strata. distances sums each of those times the squared difference
	// between the mean stratum rates of the two therapies' courses. Both are indexed by getPairIndex.
	pairs, distances []int64
	// overlap and squaredOverlap sum the overlaps of all therapies, times the weight and times its square.
	overlap, squaredOverlap int64
}

// strataCell holds the fixed-point sums of one therapy that go with strataSums.
type strataCell struct {
	// courses, overlap and ownPairs, which is the pair weight of the therapy with itself, are of the blocks in which it has an overlap.
	courses, overlap, ownPairs int64
	// residual is the excess less that which the block's own rates would give in its virtual stratum.
	residual int64
	// unweightedOverlap is the sum of the overlaps, and fullOverlap what that would be if each block were one stratum.
	unweightedOverlap, fullOverlap int64
	// evenPairs is the sum of courses²/size of those blocks.
	evenPairs int64
	lossTrend lossTrend
	// singleStratumLogRatio is the sum of computeSingleStratumLogRatio.
	singleStratumLogRatio int64
	// comparable is of the blocks that have another therapy, and compared of those among them in which it has an overlap.
	comparable, compared weightedCounts
}

// weightedCounts holds fixed-point sums with the weights of cell.
type weightedCounts struct{ courses, successes int64 }

func (c *weightedCounts) add(term weightedCounts) {
	c.courses, c.successes = c.courses+term.courses, c.successes+term.successes
}

func (c *weightedCounts) computeRate() float64 {
	return float64(c.successes) / float64(max(c.courses, 1))
}

// addComparisons compares the therapies within the whole block, which is exact, and adds by how much its strata change that comparison.
func (version5) addComparisons(g *groupSums, block *evidence.Packet, arms []armCounts, w *blockWorkspace) {
	if len(arms) < 2 {
		return
	}
	s, total := &w.stratum, 0.0
	s.size = 0
	for _, arm := range arms {
		s.addTherapy(arm.therapy, float64(arm.weight*arm.courses), float64(arm.weight*float64(block.Responders[arm.therapy])))
		total += arm.courses
	}
	g.addStratum(s)
	for index, arm := range arms {
		c, counts := &g.cells[arm.therapy].strata, weightedCounts{convertToFixed(s.counts[index]), convertToFixed(s.scores[index])}
		c.comparable.add(counts)
		if arm.overlap > 0 {
			c.compared.add(counts)
		}
		c.unweightedOverlap += convertToFixed(arm.overlap)
		c.fullOverlap += convertToFixed(arm.courses * (total - arm.courses) / total)
		c.evenPairs += convertToFixed(arm.courses * arm.courses / total)
		c.lossTrend.addBlock(arm, total)
		c.singleStratumLogRatio += convertToFixed(computeSingleStratumLogRatio(block, arm, total))
	}
	if s.setVirtualCounts(block, arms) {
		g.addVirtualStratum(block, w)
	}
}

// clampToFixed is convertToFixed for a term of the virtual counts, which a valid packet's overlaps can make arbitrarily large.
// The conversion of a value beyond int64 depends on the processor.
func clampToFixed(value float64) int64 {
	switch { // A predicted branch costs less than min and max.
	case value > maxVirtualTerm:
		return maxVirtualTerm * fixedPointScale
	case value < -maxVirtualTerm:
		return -maxVirtualTerm * fixedPointScale
	}
	return convertToFixed(value)
}

// addVirtualStratum follows setVirtualCounts on w.stratum.
func (g *groupSums) addVirtualStratum(block *evidence.Packet, w *blockWorkspace) {
	s, rates, levels := &w.stratum, &w.rates, &w.levels
	var overlap float64
	for index, therapy := range s.therapies[:s.size] {
		courses, successes := float64(getCourseCount(block, int(therapy))), float64(block.Responders[therapy])
		rates[index], levels[index] = successes/courses, (successes-s.scores[index])/courses
		overlap += float64(float64(block.Overlap[therapy]) / evidence.StratumScale)
	}
	counts := s.counts[:s.size]
	total, weight := computeSum(counts), 1/(1+WorkingCorrelation*overlap/float64(s.size))
	meanRate := computeDot(counts, rates[:]) / total
	g.strata.overlap += convertToFixed(weight * overlap)
	g.strata.squaredOverlap += convertToFixed(weight * weight * overlap)
	for index, therapy := range s.therapies[:s.size] {
		c, share := &g.cells[therapy].strata, weight*counts[index]/total
		c.courses += convertToFixed(weight * float64(getCourseCount(block, int(therapy))))
		c.overlap += convertToFixed(weight * float64(block.Overlap[therapy]) / evidence.StratumScale)
		c.ownPairs += clampToFixed(share * counts[index])
		c.residual += clampToFixed(weight * (s.scores[index] - float64(counts[index]*(rates[index]-meanRate))))
		start := getPairIndex(int(therapy), 0)
		pairs, distances, level := g.strata.pairs[start:][:therapy], g.strata.distances[start:][:therapy], levels[index]
		for otherIndex, other := range s.therapies[:index] {
			pairWeight, difference := share*counts[otherIndex], level-levels[otherIndex]
			pairs[other] += clampToFixed(pairWeight)
			distances[other] += clampToFixed(pairWeight * difference * difference)
		}
	}
}

// addNoisyPacket weighs each therapy by its expected courses, because a weight that depends on a noisy count biases the rate.
// Only a count far above both that number and the noise lowers its weight, so that no site counts for more than one without noise.
func (version5) addNoisyPacket(sums *Sums, packet *evidence.Packet, therapies []int) {
	g, noise := &sums.groups[0], float64(packet.NoiseVariance)
	evenCourses, noiseLimit := float64(packet.PatientCount)/float64(max(len(therapies), 1)), float64(noiseZ*math.Sqrt(2*noise))
	var s stratum
	var expectedTotal float64
	for _, therapy := range therapies {
		courses := float64(getCourseCount(packet, therapy))
		expectedCourses := max(min(evenCourses, max(courses, 0)+noiseLimit), courses-noiseLimit)
		g.addNoisyCounts(packet, therapy, computeNoisyWeight(expectedCourses, noise))
		weight := computeNoisyWeight(expectedCourses, computeProductNoise(packet, expectedCourses))
		s.addTherapy(therapy, float64(weight*courses), float64(weight*float64(packet.Responders[therapy])))
		expectedTotal += float64(weight * expectedCourses)
	}
	// A noisy total can be near 0, so it is only a factor, and the divisor is at least its expected value.
	total, scoreTotal := computeSum(s.counts[:s.size]), computeSum(s.scores[:s.size])
	divisor := max(total, expectedTotal)
	for index, therapy := range s.therapies[:s.size] {
		g.cells[therapy].score += convertToFixed((float64(s.scores[index]*total) - float64(s.counts[index]*scoreTotal)) / divisor)
	}
	s.addPairs(g.comparisons, divisor)
}
