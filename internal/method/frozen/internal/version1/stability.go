package version1

import (
	"math"
	"slices"

	"tolvera.example/oncopool/internal/method/evidence"
)

// isUnstable reports whether the patients of the unheard sites could plausibly change the leader or remove its
// benefit. Adding a share f of the patients moves a statistic by about √f standard deviations.
func (r *ranking) isUnstable(check *withinSiteCheck, c *coverage) bool {
	if c.unheardBound == 0 {
		return false
	}
	missing := c.estimatePatients()
	margin := float64(missingZ * math.Sqrt(missing/(float64(c.heardPatientCount)+missing)))
	best := r.order[0]
	for rival := range r.scores {
		if r.isRival(rival, best) && r.scores[best]-r.scores[rival] < float64(margin*r.computeCombinedDeviation(best, rival)) {
			return true
		}
	}
	return r.scores[best]-r.pooled.PriorMean < float64(margin*math.Sqrt(r.pooled.Estimates[best].Variance())) ||
		math.Abs(check.strength) < margin ||
		check.isReversed() && check.strength-check.nextStrength < margin
}

// isSparse reports whether there is too little evidence for the approximation of isUnstable.
func (r *ranking) isSparse() bool {
	totalCount := 0.0
	for therapy := range r.pooled.Estimates {
		totalCount += r.pooled.Estimates[therapy].EffectiveCount
	}
	return totalCount < sparseCount || len(r.counts) < rareSiteCount && totalCount < rareCount
}

// isDisplaceable reports whether the evidence is sparse and one more packet from an unheard site could
// displace the leader, with courses that are failures of the leader or successes of one rival.
func (r *ranking) isDisplaceable(c *coverage) bool {
	if c.unheardBound == 0 || len(r.order) == 0 || !r.hasBenefit() || !r.isSparse() {
		return false
	}
	// Where most of the bound matches, the catalog describes the profile itself and is taken in full.
	addedCount := float64(c.unheardBound)
	if missing := c.estimatePatients(); missing < addedCount/2 {
		addedCount = math.Floor(missing)
	}
	if addedCount == 0 {
		return false
	}
	courseCount, leader, therapyCount := int32(min(addedCount, rareCount)), r.order[0], len(r.scores)
	added := &evidence.Packet{Responders: make([]int32, therapyCount), NonResponders: make([]int32, therapyCount)}
	counts := append(slices.Clip(r.counts), added)
	isDisplacedBy := func(rival int, successCount int32) bool {
		clear(added.Responders)
		added.Responders[rival], added.NonResponders[leader] = successCount, courseCount-successCount
		changed := newRanking(counts, therapyCount, r.guidance)
		return len(changed.order) == 0 || changed.order[0] != leader || !changed.hasBenefit()
	}
	if isDisplacedBy(leader, 0) {
		return true
	}
	for rival := range therapyCount {
		if rival != leader && r.pooled.Estimates[rival].SiteCount > 0 && (isDisplacedBy(rival, courseCount/2) || isDisplacedBy(rival, courseCount)) {
			return true
		}
	}
	return false
}
