package version1

import (
	"cmp"
	"math"
	"slices"

	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/method/frozen/internal/document"
	"tolvera.example/oncopool/internal/method/frozen/internal/pooling"
)

// ranking orders the therapies that have enough evidence by their pooled score.
type ranking struct {
	counts   []*evidence.Packet
	pooled   pooling.Result
	guidance Guidance
	// withheld holds the off-target therapies that would have led.
	withheld document.TherapySet
	// scores is indexed by therapy.
	scores []float64
	// order holds the indexes of the ranked therapies, best first.
	order []int
}

func newRanking(counts []*evidence.Packet, therapyCount int, guidance Guidance) *ranking {
	r := &ranking{
		counts: counts, pooled: pooling.Pool(counts, therapyCount), guidance: guidance,
		scores: make([]float64, therapyCount), order: make([]int, 0, therapyCount),
	}
	for therapy := range therapyCount {
		r.scores[therapy] = r.pooled.Estimates[therapy].ComputeLowerQuantile(scoreZ)
		if !guidance.Excluded.Contains(therapy) && isRankable(&r.pooled.Estimates[therapy]) {
			r.order = append(r.order, therapy)
		}
	}
	slices.SortStableFunc(r.order, func(a, b int) int { return cmp.Compare(r.scores[b], r.scores[a]) })
	for len(r.order) > 0 && r.isOffTargetMinority(r.order[0]) {
		r.withheld.AddIf(r.order[0], true)
		r.order = r.order[1:]
	}
	return r
}

// isOffTargetMinority reports whether therapy targets a gene that the profile does not alter, and
// has a small share of the courses. Its patients were then probably chosen for an alteration that
// is not among its configured targets, as ROS1 fusions are for an ALK inhibitor.
func (r *ranking) isOffTargetMinority(therapy int) bool {
	if !r.guidance.OffTarget.Contains(therapy) {
		return false
	}
	var courseCount int64
	for index := range r.pooled.Estimates {
		courseCount += r.pooled.Estimates[index].PatientCount
	}
	return 100*r.pooled.Estimates[therapy].PatientCount < minOffTargetPercent*courseCount
}

// isRankable reports whether a therapy has enough evidence to be ranked.
func isRankable(estimate *pooling.Estimate) bool {
	return estimate.EffectiveCount >= minRankedCount && estimate.SiteCount >= minRankedSites
}

// hasBenefit reports whether the best score stands out from the mean of the therapies.
func (r *ranking) hasBenefit() bool {
	return r.scores[r.order[0]] > r.pooled.PriorMean
}

// isRival reports whether therapy, ranked or not, has enough evidence to be compared with leader.
func (r *ranking) isRival(therapy, leader int) bool {
	return therapy != leader && !(r.guidance.Excluded | r.withheld).Contains(therapy) && r.pooled.Estimates[therapy].EffectiveCount >= minRivalCount
}

// computeCombinedDeviation returns the standard deviation of the difference of two therapies' rates.
func (r *ranking) computeCombinedDeviation(first, second int) float64 {
	return math.Sqrt(r.pooled.Estimates[first].Variance() + r.pooled.Estimates[second].Variance())
}

func (r *ranking) isTied(leader, rival int) bool {
	advantage := r.pooled.Estimates[leader].Mean() - r.pooled.Estimates[rival].Mean()
	return advantage < tieZ*r.computeCombinedDeviation(leader, rival)
}
