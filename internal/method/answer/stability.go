package answer

import "math"

// couldChange reports whether the patients of absent could plausibly replace leader, the suggested
// therapy or -1, by another one or by none. Adding a share f of the patients moves a statistic by
// about √f of its sampling standard deviation.
func (r *ranking) couldChange(leader int, c *coverage, absent siteGroup) bool {
	if absent.bound == 0 {
		return false
	}
	z := float64(missingZ)
	if r.isSparse() {
		z = sparseMissingZ
	}
	margin := float64(z * math.Sqrt(float64(absent.bound)/float64(c.heardPatientCount+absent.bound)))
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

// isSparse reports whether there is so little evidence that one more packet can decide the result.
func (r *ranking) isSparse() bool {
	totalCount := 0.0
	for therapy := range r.fit.Estimates {
		totalCount += r.fit.Estimates[therapy].Pooled.EffectiveCount
	}
	return len(r.fit.Packets) < rareSiteCount && totalCount < rareCount
}
