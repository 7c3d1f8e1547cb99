package posterior

import "tolvera.example/oncopool/internal/method/evidence"

// addComparisons replaces the strata of block by one virtual stratum, in which each therapy is compared with every other.
func (version4) addComparisons(g *groupSums, block *evidence.Packet, arms []armCounts, w *blockWorkspace) {
	s := &w.stratum
	if !s.setVirtualCounts(block, arms) {
		return
	}
	for index, count := range s.counts[:s.size] {
		weight := 1 / (1 + float64(WorkingCorrelation*count))
		s.counts[index], s.scores[index] = float64(weight*count), float64(weight*s.scores[index])
	}
	g.addStratum(s)
}

// addNoisyPacket uses one weight for all therapies, because a weight that depends on a noisy count biases the rate.
func (version4) addNoisyPacket(sums *Sums, packet *evidence.Packet, therapies []int) {
	g, expectedCourses := &sums.groups[0], float64(packet.PatientCount)/float64(max(len(therapies), 1))
	for _, therapy := range therapies {
		g.addNoisyCounts(packet, therapy, computeNoisyWeight(expectedCourses, float64(packet.NoiseVariance)))
	}
	if sums.scope.IsSingleStratum {
		g.addNoisyComparisons(packet, therapies, computeNoisyWeight(expectedCourses, computeProductNoise(packet, expectedCourses)))
	}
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
