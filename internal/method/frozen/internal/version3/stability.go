package version3

import (
	"math"

	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/method/frozen/internal/tally"
	"tolvera.example/oncopool/internal/method/frozen/internal/threshold"
)

// CouldChange reports whether the patients of absent could plausibly replace leader, the suggested
// therapy or -1, by another one or by none.
func (r *ranking) CouldChange(leader int, c *tally.Tally, absent tally.Group) bool {
	return absent.Bound > 0 && (r.couldSimilarSitesChange(leader, c, absent) || r.couldDeviantSitesChange(leader, c, absent, twoCourseStep))
}

// couldSimilarSitesChange is CouldChange for sites like the heard ones. Adding a share f of the patients, or of
// the weight, moves a statistic by about √f of its sampling standard deviation.
func (r *ranking) couldSimilarSitesChange(leader int, c *tally.Tally, absent tally.Group) bool {
	z, share := float64(threshold.MissingZ), max(float64(absent.Bound)/float64(c.HeardPatientCount+absent.Bound), c.ComputeWeightShare(absent))
	if r.IsSparse() {
		z = threshold.SparseMissingZ
	} else {
		share = max(share, r.computeComparisonShare(absent))
	}
	if r.noise.deviation > 0 { // A site adds the same noise whatever its size.
		share = max(share, float64(noisyShareFactor*absent.HolderCount)/float64(c.PacketCount+noisyShareFactor*absent.HolderCount))
	}
	return r.CouldMarginChange(leader, float64(z*math.Sqrt(share)))
}

// computeComparisonShare returns the part that absent would have of the comparisons within sites with the best therapy.
// That is large if the heard sites each give only one therapy.
func (r *ranking) computeComparisonShare(absent tally.Group) float64 {
	if r.Best < 0 || absent.Weight == 0 {
		return 0
	}
	maxWeight, weight := r.computeMaxSiteWeight(), float64(pooledComparisonWeight)
	for _, packet := range r.Fit.Packets {
		if canCompare(packet, r.Best) {
			weight += tally.ComputeSiteWeight(packet.PatientCount, maxWeight)
		}
	}
	return absent.Weight / (weight + absent.Weight)
}

// canCompare reports whether packet compares therapy with another one, or has noise that hides whether it does.
func canCompare(packet *evidence.Packet, therapy int) bool {
	return packet.NoiseVariance != 0 || evidence.GetCount(packet.Overlap, therapy) > 0
}

// computeMaxSiteWeight returns the patient count at which a site has half of its most weight for the most used therapy.
func (r *ranking) computeMaxSiteWeight() float64 {
	if r.MostUsed < 0 {
		return 0
	}
	mostUsedCount := max(r.Fit.Estimates[r.MostUsed].Pooled.PatientCount, 1)
	return float64(r.Fit.SiteCapacity*float64(max(r.CourseCount, mostUsedCount))) / float64(mostUsedCount)
}
