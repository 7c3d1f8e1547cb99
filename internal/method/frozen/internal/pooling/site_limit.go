package pooling

import "tolvera.example/oncopool/internal/method/evidence"

// MaxSiteCount is the most effective courses of a therapy for which one site counts, from method version 3 on.
// The weights alone give about that limit only at a rate near PriorRate and a τ² near InitialTauSquared.
const MaxSiteCount = 50

// setSurplusCounts sets the weighted counts that sites have beyond MaxSiteCount, at the current weights.
func (f *fit) setSurplusCounts(packets []*evidence.Packet) {
	for _, packet := range packets {
		for therapy := range f.therapies {
			courseCount := getCourseCount(packet, therapy)
			if courseCount <= MaxSiteCount {
				continue
			}
			t := &f.therapies[therapy]
			weight := f.sums[therapy].buckets[getBucketIndex(courseCount)].computeTerms(t.workingRate, f.tauSquared).weight
			surplus := max(float64(weight*float64(courseCount))-MaxSiteCount, 0)
			t.surplusN += surplus
			t.surplusR += float64(surplus*float64(packet.Responders[therapy])) / float64(courseCount)
		}
	}
}

// limitDesignEffect returns at least the design effect that gives courseCount courses an effective count of MaxSiteCount,
// in units of unitVariance.
func (f *Fit) limitDesignEffect(designEffect, unitVariance, courseCount float64) float64 {
	if !f.hasLimits {
		return designEffect
	}
	return max(designEffect, float64(unitVariance*courseCount)/MaxSiteCount)
}
