package answer

import (
	"math"

	"tolvera.example/oncopool/internal/method/evidence"
)

// couldChange reports whether the patients of absent could plausibly replace leader, the suggested
// therapy or -1, by another one or by none.
func (r *ranking) couldChange(leader int, c *coverage, absent siteGroup) bool {
	return absent.bound > 0 && (r.couldSimilarSitesChange(leader, c, absent) || r.couldDeviantSitesChange(leader, c, absent, twoCourseStep))
}

// couldSimilarSitesChange is couldChange for sites like the heard ones. Adding a share f of the patients, or of
// the weight, moves a statistic by about √f of its sampling standard deviation.
func (r *ranking) couldSimilarSitesChange(leader int, c *coverage, absent siteGroup) bool {
	z, share := float64(missingZ), max(float64(absent.bound)/float64(c.heardPatientCount+absent.bound), c.computeWeightShare(absent))
	if r.isSparse() {
		z = sparseMissingZ
	} else {
		share = max(share, r.computeComparisonShare(absent))
	}
	if r.noise.deviation > 0 { // A site adds the same noise whatever its size.
		share = max(share, float64(noisyShareFactor*absent.holderCount)/float64(c.packetCount+noisyShareFactor*absent.holderCount))
	}
	margin := float64(z * math.Sqrt(share))
	isBestSecure := r.best >= 0 && r.isRanked(r.best, -margin)
	if leader >= 0 && (!isBestSecure || !r.hasBenefit(leader, -margin)) {
		return true
	}
	for therapy := range r.standings {
		if therapy != leader && r.isRanked(therapy, margin) &&
			(!isBestSecure || isAhead(r.compareTherapies(therapy, r.best), 0, 0, margin)) && r.hasBenefit(therapy, margin) {
			return true
		}
	}
	return false
}

// computeComparisonShare returns the part that absent would have of the comparisons within sites with the best therapy.
// That is large if the heard sites each give only one therapy.
func (r *ranking) computeComparisonShare(absent siteGroup) float64 {
	if r.best < 0 || absent.weight == 0 {
		return 0
	}
	maxWeight, weight := r.computeMaxSiteWeight(), float64(pooledComparisonWeight)
	for _, packet := range r.fit.Packets {
		if canCompare(packet, r.best) {
			weight += computeSiteWeight(packet.PatientCount, maxWeight)
		}
	}
	return absent.weight / (weight + absent.weight)
}

// canCompare reports whether packet compares therapy with another one, or has noise that hides whether it does.
func canCompare(packet *evidence.Packet, therapy int) bool {
	return packet.NoiseVariance != 0 || evidence.GetCount(packet.Overlap, therapy) > 0
}

// computeMaxSiteWeight returns the patient count at which a site has half of its most weight for the most used therapy.
// It is 0 in method version 2, which ignores the weights of missing sites.
func (r *ranking) computeMaxSiteWeight() float64 {
	if r.methodVersion == MethodVersion2 || r.mostUsed < 0 {
		return 0
	}
	mostUsedCount := max(r.fit.Estimates[r.mostUsed].Pooled.PatientCount, 1)
	return float64(r.fit.SiteCapacity*float64(max(r.courseCount, mostUsedCount))) / float64(mostUsedCount)
}

// isSparse reports whether there is so little evidence that one more packet can decide the result.
func (r *ranking) isSparse() bool {
	totalCount := 0.0
	for therapy := range r.fit.Estimates {
		totalCount += r.fit.Estimates[therapy].Pooled.EffectiveCount
	}
	return len(r.fit.Packets) < rareSiteCount && totalCount < rareCount
}
