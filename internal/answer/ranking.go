package answer

import (
	"cmp"
	"math"
	"slices"

	"tolvera.example/oncopool/internal/pooling"
)

// ranking orders the therapies that have enough evidence by their pooled score.
type ranking struct {
	counts   []pooling.Counts
	pooled   pooling.Result
	excluded therapySet
	// scores is indexed by therapy.
	scores []float64
	// order holds the indexes of the ranked therapies, best first.
	order []int
}

func newRanking(counts []pooling.Counts, therapyCount int, excluded therapySet) *ranking {
	r := &ranking{
		counts: counts, pooled: pooling.Pool(counts, therapyCount), excluded: excluded,
		scores: make([]float64, therapyCount), order: make([]int, 0, therapyCount),
	}
	for therapy := range therapyCount {
		r.scores[therapy] = r.pooled.Estimates[therapy].Score()
		if !excluded.contains(therapy) && IsRankable(&r.pooled.Estimates[therapy]) {
			r.order = append(r.order, therapy)
		}
	}
	slices.SortStableFunc(r.order, func(a, b int) int { return cmp.Compare(r.scores[b], r.scores[a]) })
	return r
}

// IsRankable reports whether a therapy has enough evidence to be ranked.
func IsRankable(estimate *pooling.Estimate) bool {
	return estimate.EffectiveCount >= minRankedCount && estimate.SiteCount >= minRankedSites
}

// hasBenefit reports whether the best score stands out from the mean of the therapies.
func (r *ranking) hasBenefit() bool {
	return r.scores[r.order[0]] > r.pooled.PriorMean
}

// isRival reports whether therapy, ranked or not, has enough evidence to be compared with leader.
func (r *ranking) isRival(therapy, leader int) bool {
	return therapy != leader && !r.excluded.contains(therapy) && r.pooled.Estimates[therapy].EffectiveCount >= minRivalCount
}

// computeCombinedDeviation returns the standard deviation of the difference of two therapies' rates.
func (r *ranking) computeCombinedDeviation(first, second int) float64 {
	return math.Sqrt(r.pooled.Estimates[first].Variance() + r.pooled.Estimates[second].Variance())
}

func (r *ranking) isTied(leader, rival int) bool {
	advantage := r.pooled.Estimates[leader].Mean() - r.pooled.Estimates[rival].Mean()
	return advantage < tieZ*r.computeCombinedDeviation(leader, rival)
}
