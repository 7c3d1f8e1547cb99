package answer

import (
	"cmp"
	"math"
	"slices"

	"tolvera.example/oncopool/internal/pooling"
)

// ranking orders the therapies that have enough evidence.
type ranking struct {
	pooled   *pooling.Result
	excluded therapySet
	// scores is indexed by therapy.
	scores []float64
	// order holds the indexes of the ranked therapies, best first.
	order []int
}

func newRanking(pooled *pooling.Result, excluded therapySet) ranking {
	therapyCount := len(pooled.Estimates)
	r := ranking{pooled: pooled, excluded: excluded, scores: make([]float64, therapyCount), order: make([]int, 0, therapyCount)}
	for therapy := range pooled.Estimates {
		estimate := &pooled.Estimates[therapy]
		r.scores[therapy] = estimate.Score()
		if !excluded.contains(therapy) && estimate.EffectiveCount >= minRankedCount && estimate.SiteCount >= minRankedSites {
			r.order = append(r.order, therapy)
		}
	}
	slices.SortStableFunc(r.order, func(a, b int) int { return cmp.Compare(r.scores[b], r.scores[a]) })
	return r
}

// hasBenefit reports whether the leader stands out from the mean of the therapies.
func (r *ranking) hasBenefit() bool {
	return r.scores[r.order[0]] > r.pooled.PriorMean
}

// computeCombinedDeviation returns the standard deviation of the leader's rate minus rival's.
func (r *ranking) computeCombinedDeviation(rival int) float64 {
	return math.Sqrt(r.pooled.Estimates[r.order[0]].Variance() + r.pooled.Estimates[rival].Variance())
}

func (r *ranking) isTiedWithLeader(rival int) bool {
	advantage := r.pooled.Estimates[r.order[0]].Mean() - r.pooled.Estimates[rival].Mean()
	return advantage < tieZ*r.computeCombinedDeviation(rival)
}

// isUnstable reports whether the patients of absent could plausibly change the leader. Adding a
// share f of the patients moves a difference by about √f of its standard deviation.
func (r *ranking) isUnstable(c *coverage, absent holders) bool {
	if absent.bound == 0 {
		return false
	}
	missing := c.estimatePatients(absent)
	margin := float64(missingZ * math.Sqrt(missing/(float64(c.heardPatientCount)+missing)))
	leader := r.order[0]
	for rival := range r.scores {
		if rival != leader && !r.excluded.contains(rival) && r.pooled.Estimates[rival].EffectiveCount >= minRivalCount &&
			r.scores[leader]-r.scores[rival] < float64(margin*r.computeCombinedDeviation(rival)) {
			return true
		}
	}
	return false
}

// isDisplaceable reports whether the evidence is sparse and the courses that absent is estimated
// to hold would displace the leader, if each were a failure of the leader or a success of one rival.
func (r *ranking) isDisplaceable(c *coverage, absent holders) bool {
	if absent.bound == 0 || len(r.order) == 0 {
		return false
	}
	totalCount := 0.0
	for therapy := range r.pooled.Estimates {
		totalCount += r.pooled.Estimates[therapy].EffectiveCount
	}
	if totalCount >= sparseCount {
		return false
	}
	addedCount := int(min(math.Ceil(c.estimatePatients(absent)), maxAddedCourses))
	for successCount := range addedCount + 1 {
		leader := r.pooled.Estimates[r.order[0]].Beta
		leader.Beta += float64(addedCount - successCount)
		leaderScore := leader.Score()
		for therapy, rival := range r.pooled.Estimates {
			rival.Alpha += float64(successCount)
			if therapy != r.order[0] && !r.excluded.contains(therapy) &&
				rival.EffectiveCount+float64(successCount) >= minRankedCount &&
				rival.SiteCount+min(successCount, absent.siteCount) >= minRankedSites && rival.Score() > leaderScore {
				return true
			}
		}
	}
	return false
}
