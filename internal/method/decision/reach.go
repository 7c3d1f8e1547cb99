package decision

import (
	"math"

	"tolvera.example/oncopool/internal/method/evidence"
)

// A profile without a line or a stage does not say which of them the patient has. A therapy that is given in only some
// can be the best there and no option for this patient.
// Its reach is the share of the courses in whose strata it is given.

// reachesPatient reports whether therapy is given in nearly all lines and stages that the profile leaves open.
func (p *pool) reachesPatient(therapy int, s *shift) bool {
	return p.reachesLines(therapy, s) && (!p.isMixed || p.reachesStages(therapy, s))
}

func (p *pool) reachesLines(therapy int, s *shift) bool {
	var therapyCount, totalCount, reachedCount int64
	for index := range p.strata {
		therapyCount += max(p.strata[index].courseCounts[therapy], 0)
		totalCount += max(sum(p.strata[index].courseCounts), 0)
	}
	minShare := float64(minReachRatio*float64(therapyCount)) / float64(max(totalCount, 1))
	for index := range p.strata {
		counts := p.strata[index].courseCounts
		lineCount := max(sum(counts), 0)
		if lineCount == totalCount || s.exceeds(counts[therapy], lineCount, minShare) {
			reachedCount += lineCount
		}
	}
	return reachedCount == totalCount || s.exceeds(reachedCount, totalCount, minLineReach)
}

// spread sums, in units of 1/spreadScale, how often the courses of a therapy share a hidden stratum with each other.
// With the share p of a packet and the reach q, the therapy has p/q of its own strata. So even is proportional to p,
// surplus to p/q − p, and the reach is even / (even + surplus).
type spread struct{ even, surplus int64 }

const spreadScale = 1024

// addSpread adds the spreads of therapies in packet, which has courses of given.
func (p *pool) addSpread(packet *evidence.Packet, given, therapies therapySet) {
	if !p.isMixed || packet.NoiseVariance != 0 {
		return
	}
	totalCount, leastCount := int64(0), int64(math.MaxInt64)
	for therapy := range given.all() {
		totalCount += countCourses(packet, therapy)
		leastCount = min(leastCount, countCourses(packet, therapy))
	}
	// Small strata lower every therapy's overlap by one factor. The rarest therapies measure it.
	rareCount := max(leastCount, int64(rareShare*float64(totalCount)))
	var rareOverlap, rarePairCount int64
	for therapy := range given.all() {
		if count := countCourses(packet, therapy); count <= rareCount {
			rareOverlap += int64(evidence.GetCount(packet.Overlap, therapy))
			rarePairCount += count * (totalCount - count)
		}
	}
	const overlapScale = spreadScale / evidence.StratumScale
	overlapPerPair := float64(overlapScale*rareOverlap) / float64(max(rarePairCount, 1))
	for therapy := range therapies.all() {
		count := countCourses(packet, therapy)
		evenOverlap := int64(overlapPerPair * float64(count*(totalCount-count)))
		p.spreads[therapy].even += int64(overlapPerPair * float64(count*count))
		p.spreads[therapy].surplus += evenOverlap - overlapScale*int64(evidence.GetCount(packet.Overlap, therapy))
	}
}

func (p *pool) reachesStages(therapy int, s *shift) bool {
	even := float64(p.spreads[therapy].even)
	reach := even / max(even+float64(p.spreads[therapy].surplus), 1)
	courseCount := max(float64(p.line[therapy].exactCount), 1)
	return reach+float64(s.z*s.getWiderLack().computeDeviation(courseCount))/courseCount >= minStageReach
}
