package posterior

import (
	"math"
	"sync"

	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/method/frozen/internal/document"
)

// cell holds the fixed-point sums of one therapy in one group, for a site's weight w, r successes, f failures and c = r+f.
type cell struct {
	courses, successes int64 // w·c and w·r
	// binomial, clustered and noise are the coefficients of the variance: w²·c, w²·c·(site's courses − 1) and w²·noise_variance.
	binomial, clustered, noise int64
	// successPairs, mixedPairs and failurePairs are w²·r·(r−1), w²·r·f and w²·f·(f−1) of the packets without noise.
	successPairs, mixedPairs, failurePairs int64
	// squaredPairs is the square of w²·c·(c−1), which gives the degrees of freedom of those three.
	squaredPairs int64
	// score is the information vector of the comparisons: within strata in method 4, and within sites in method 5.
	score         int64
	strata        strataCell
	concentration concentration
}

func (c *cell) getWeightedCount() float64 { return convertToFloat(max(c.courses, 0)) }

// computeSize returns the number of independent courses that the cell is worth. noiseRatio is the number of courses that vary as much as one unit of noise variance.
func (c *cell) computeSize(correlation, noiseRatio float64) float64 {
	count := c.getWeightedCount()
	variance := convertToFloat(max(c.binomial, 1)) + float64(correlation*convertToFloat(max(c.clustered, 0))) + float64(noiseRatio*convertToFloat(c.noise))
	return count * count / variance
}

// groupSums holds the sums of one cancer type, or of all that have no group of their own.
type groupSums struct {
	cancerType               string
	patientCount, blockCount int64
	cells                    []cell
	// comparisons is the strict lower triangle of the information matrix, negated and indexed by getPairIndex.
	comparisons []int64
	strata      strataSums
}

// getPairIndex requires first > second.
func getPairIndex(first, second int) int { return first*(first-1)/2 + second }

// convertToFixed rounds toward zero.
func convertToFixed(value float64) int64 { return int64(value * fixedPointScale) }

func convertToFloat(value int64) float64 { return float64(float64(value) / fixedPointScale) }

// armCounts holds the courses of one therapy in a block.
type armCounts struct {
	therapy          int
	courses, overlap float64
	// weight is that of each course. addBlock sets it.
	weight float64
}

// listArms returns the therapies with a course in block, in order. Most rows of a regimen list have none, at unpredictable indexes, so its loop has no branch on that.
func listArms(block *evidence.Packet, buffer *[document.MaxTherapyCount + 1]armCounts) []armCounts {
	size := 0
	for therapy := range block.Responders {
		courseCount := getCourseCount(block, therapy)
		buffer[size] = armCounts{therapy, float64(courseCount), float64(float64(evidence.GetCount(block.Overlap, therapy)) / evidence.StratumScale), 0}
		size += int(min(courseCount, 1))
	}
	return buffer[:size]
}

// blockWorkspace is the scratch space of addBlock. As local variables, its arrays would be cleared for each block, and those that reach a method would be allocated.
type blockWorkspace struct {
	steps                  method
	arms                   [document.MaxTherapyCount + 1]armCounts
	stratum                stratum
	rates, levels, between [document.MaxTherapyCount]float64
	// remainder and its arrays are those of Sums.addBlocks.
	remainder       evidence.Packet
	remainderCounts [4][document.MaxTherapyCount]int32
}

var blockWorkspaces = sync.Pool{New: func() any { return new(blockWorkspace) }}

// acquireBlockWorkspace returns an element of blockWorkspaces, which the caller must put back.
func acquireBlockWorkspace(scope *Scope) *blockWorkspace {
	w := blockWorkspaces.Get().(*blockWorkspace)
	w.steps = scope.getMethod()
	return w
}

// addBlock adds block, which is a part of packet or all of it. The weights depend on the courses of the whole packet.
func (g *groupSums) addBlock(block, packet *evidence.Packet, w *blockWorkspace) {
	g.patientCount += int64(block.PatientCount)
	g.blockCount++
	arms := listArms(block, &w.arms)
	for index, arm := range arms {
		successes, courses := float64(block.Responders[arm.therapy]), arm.courses
		failures, otherCourses := courses-successes, float64(getCourseCount(packet, arm.therapy)-1)
		c, weight := &g.cells[arm.therapy], 1/(1+float64(WorkingCorrelation*otherCourses))
		square := weight * weight
		arms[index].weight = weight
		c.courses += convertToFixed(weight * courses)
		c.successes += convertToFixed(weight * successes)
		c.binomial += convertToFixed(square * courses)
		c.clustered += convertToFixed(square * courses * otherCourses)
		c.successPairs += convertToFixed(square * successes * (successes - 1))
		c.mixedPairs += convertToFixed(square * successes * failures)
		c.failurePairs += convertToFixed(square * failures * (failures - 1))
		pairs := square * courses * (courses - 1)
		c.squaredPairs += convertToFixed(pairs * pairs)
	}
	w.steps.addComparisons(g, block, arms, w)
	g.addConcentrations(arms, &w.between)
}

// fitVirtualCounts changes counts so that, multiplied by scale, they are about those of one stratum with the given overlaps.
// The counts of a single stratum are a fixed point.
func fitVirtualCounts(counts, overlaps []float64) (scale float64) {
	total := computeSum(counts)
	for range iterationCount {
		for index, count := range counts {
			counts[index] = math.Sqrt(count * overlaps[index] * total / applyFloor(total-count, epsilon))
		}
		total = computeSum(counts)
	}
	return computeSum(overlaps) / max(total-computeDot(counts, counts)/total, epsilon)
}

// stratum holds the weighted courses and successes of therapies that are compared with each other, in ascending order.
type stratum struct {
	size           int
	therapies      [document.MaxTherapyCount]uint8
	counts, scores [document.MaxTherapyCount]float64
	// overlaps is scratch space of setVirtualCounts.
	overlaps [document.MaxTherapyCount]float64
}

func (s *stratum) addTherapy(therapy int, count, score float64) {
	s.therapies[s.size], s.counts[s.size], s.scores[s.size] = uint8(therapy), count, score //nolint:gosec // therapy is below document.MaxTherapyCount.
	s.size++
}

// setVirtualCounts makes s one stratum with about the overlaps of arms, and the excesses of block as its scores. It returns false if arms hold no comparison.
func (s *stratum) setVirtualCounts(block *evidence.Packet, arms []armCounts) bool {
	s.size = 0
	for _, arm := range arms {
		if arm.overlap > 0 {
			s.overlaps[s.size] = arm.overlap
			s.addTherapy(arm.therapy, arm.courses, float64(evidence.GetCount(block.Excess, arm.therapy))/evidence.StratumScale)
		}
	}
	if s.size < 2 {
		return false
	}
	scale := fitVirtualCounts(s.counts[:s.size], s.overlaps[:s.size])
	for index := range s.size {
		s.counts[index] = float64(scale * s.counts[index])
	}
	return true
}

// addStratum adds the generalized least squares information of s, with the stratum's own level eliminated.
func (g *groupSums) addStratum(s *stratum) {
	total, scoreTotal := computeSum(s.counts[:s.size]), computeSum(s.scores[:s.size])
	for index, therapy := range s.therapies[:s.size] {
		g.cells[therapy].score += convertToFixed(s.scores[index] - float64(s.counts[index]/total*scoreTotal))
	}
	s.addPairs(g.comparisons, total)
}

// addPairs adds the product of each two counts, divided by divisor, to pairs.
func (s *stratum) addPairs(pairs []int64, divisor float64) {
	for index, therapy := range s.therapies[:s.size] {
		share, row := s.counts[index]/divisor, pairs[getPairIndex(int(therapy), 0):]
		for otherIndex, other := range s.therapies[:index] {
			row[other] += convertToFixed(share * s.counts[otherIndex])
		}
	}
}

// addNoisyCounts adds the counts of therapy in a packet with noise.
func (g *groupSums) addNoisyCounts(packet *evidence.Packet, therapy int, weight float64) {
	c, courses, noise := &g.cells[therapy], float64(getCourseCount(packet, therapy)), float64(packet.NoiseVariance)
	square := weight * weight
	c.courses += convertToFixed(weight * courses)
	c.successes += convertToFixed(weight * float64(packet.Responders[therapy]))
	c.binomial += convertToFixed(square * courses)
	c.clustered += convertToFixed(square * (float64(courses*(courses-1)) - float64(2*noise)))
	c.noise += convertToFixed(square * noise)
}

func computeNoisyWeight(expectedCourses, noise float64) float64 {
	return 1 / (1 + float64(WorkingCorrelation*expectedCourses) + workingNoiseRatio*noise/expectedCourses)
}

// computeProductNoise returns the noise of a comparison, which allows for the variance of a product of two noisy counts.
func computeProductNoise(packet *evidence.Packet, expectedCourses float64) float64 {
	noise := float64(packet.NoiseVariance)
	return noise * (1 + workingNoiseRatio*noise/(float64(packet.PatientCount)*expectedCourses))
}
