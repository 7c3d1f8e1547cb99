package posterior

import (
	"math"

	"tolvera.example/oncopool/internal/method/document"
	"tolvera.example/oncopool/internal/method/evidence"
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
	// score is the information vector of the comparisons within strata.
	score         int64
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
}

// listArms returns the therapies with a course in block, in order. Most rows of a regimen list have none, at unpredictable indexes, so its loop has no branch on that.
func listArms(block *evidence.Packet, buffer *[document.MaxTherapyCount + 1]armCounts) []armCounts {
	size := 0
	for therapy := range block.Responders {
		courseCount := getCourseCount(block, therapy)
		buffer[size] = armCounts{therapy, float64(courseCount), float64(float64(evidence.GetCount(block.Overlap, therapy)) / evidence.StratumScale)}
		size += int(min(courseCount, 1))
	}
	return buffer[:size]
}

// addBlock adds block, which is a part of packet or all of it. The weights depend on the courses of the whole packet.
func (g *groupSums) addBlock(block, packet *evidence.Packet) {
	g.patientCount += int64(block.PatientCount)
	g.blockCount++
	var buffer [document.MaxTherapyCount + 1]armCounts
	arms := listArms(block, &buffer)
	for _, arm := range arms {
		successes, courses := float64(block.Responders[arm.therapy]), arm.courses
		failures, otherCourses := courses-successes, float64(getCourseCount(packet, arm.therapy)-1)
		c, weight := &g.cells[arm.therapy], 1/(1+float64(WorkingCorrelation*otherCourses))
		square := weight * weight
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
	g.addComparisons(block, arms)
	g.addConcentrations(arms)
}

// addComparisons replaces the strata of block by one virtual stratum with about their overlaps, and adds
// its generalized least squares information, with the stratum's own level eliminated.
func (g *groupSums) addComparisons(block *evidence.Packet, arms []armCounts) {
	var therapies [document.MaxTherapyCount]uint8
	var counts, overlaps, scores [document.MaxTherapyCount]float64
	size := 0
	for _, arm := range arms {
		if arm.overlap > 0 {
			therapies[size] = uint8(arm.therapy) //nolint:gosec // therapy is below document.MaxTherapyCount.
			counts[size], overlaps[size] = arm.courses, arm.overlap
			size++
		}
	}
	if size < 2 {
		return
	}
	scale := fitVirtualCounts(counts[:size], overlaps[:size])
	var total, scoreTotal float64
	for index, therapy := range therapies[:size] {
		count := scale * counts[index]
		weight := 1 / (1 + float64(WorkingCorrelation*count))
		counts[index] = float64(weight * count)
		scores[index] = float64(weight * float64(evidence.GetCount(block.Excess, int(therapy))) / evidence.StratumScale)
		total, scoreTotal = total+counts[index], scoreTotal+scores[index]
	}
	for index, therapy := range therapies[:size] {
		share := counts[index] / total
		g.cells[therapy].score += convertToFixed(scores[index] - float64(share*scoreTotal))
		row := g.comparisons[getPairIndex(int(therapy), 0):]
		for otherIndex, other := range therapies[:index] {
			row[other] += convertToFixed(share * counts[otherIndex])
		}
	}
}

// fitVirtualCounts changes counts so that, multiplied by scale, they are about those of one stratum with the given overlaps.
// The counts of a single stratum are a fixed point.
func fitVirtualCounts(counts, overlaps []float64) (scale float64) {
	total := computeSum(counts)
	for range iterationCount {
		for index, count := range counts {
			counts[index] = math.Sqrt(count * overlaps[index] * total / max(total-count, epsilon))
		}
		total = computeSum(counts)
	}
	return computeSum(overlaps) / max(total-computeDot(counts, counts)/total, epsilon)
}

// addNoisyPacket adds the counts of therapies. It uses one weight for all, because a weight that depends on a noisy count biases the rate.
func (g *groupSums) addNoisyPacket(packet *evidence.Packet, therapies []int, isSingleStratum bool) {
	g.patientCount += int64(packet.PatientCount)
	patients, noise := float64(packet.PatientCount), float64(packet.NoiseVariance)
	expectedCourses := patients / float64(max(len(therapies), 1))
	weight := computeNoisyWeight(expectedCourses, noise)
	square := weight * weight
	for _, therapy := range therapies {
		c, courses := &g.cells[therapy], float64(getCourseCount(packet, therapy))
		c.courses += convertToFixed(weight * courses)
		c.successes += convertToFixed(weight * float64(packet.Responders[therapy]))
		c.binomial += convertToFixed(square * courses)
		c.clustered += convertToFixed(square * (float64(courses*(courses-1)) - float64(2*noise)))
		c.noise += convertToFixed(square * noise)
	}
	if isSingleStratum {
		// The factor of noise allows for the variance of a product of two noisy counts.
		g.addNoisyComparisons(packet, therapies, computeNoisyWeight(expectedCourses, noise*(1+workingNoiseRatio*noise/(patients*expectedCourses))))
	}
}

func computeNoisyWeight(expectedCourses, noise float64) float64 {
	return 1 / (1 + float64(WorkingCorrelation*expectedCourses) + workingNoiseRatio*noise/expectedCourses)
}

// addNoisyComparisons takes packet for one stratum.
func (g *groupSums) addNoisyComparisons(packet *evidence.Packet, therapies []int, weight float64) {
	var courseTotal, successTotal int64
	for _, therapy := range therapies {
		courseTotal, successTotal = courseTotal+getCourseCount(packet, therapy), successTotal+int64(packet.Responders[therapy])
	}
	weight /= float64(max(int64(packet.PatientCount), courseTotal))
	for index, therapy := range therapies {
		courseCount := getCourseCount(packet, therapy)
		g.cells[therapy].score += convertToFixed(weight * float64(int64(packet.Responders[therapy])*courseTotal-courseCount*successTotal))
		for _, other := range therapies[:index] {
			g.comparisons[getPairIndex(therapy, other)] += convertToFixed(weight * float64(courseCount*getCourseCount(packet, other)))
		}
	}
}
