package threshold

import (
	"cmp"
	"math"
	"slices"

	"tolvera.example/oncopool/internal/method/frozen/internal/document"
	"tolvera.example/oncopool/internal/method/frozen/internal/pooling"
)

// An answer shows each rate with a pseudorandom offset, and rounded. With exact rates, the difference of two
// answers, across an import or an outage, isolates a patient's outcome. Below the leader, the order, the
// ties and the intervals follow from the shown rates, so that they reveal no more than those.

// computeOffsetDeviation returns the standard deviation of the offset of a shown rate.
func computeOffsetDeviation(rate, effectiveCount float64) float64 {
	count := document.RoundCount(effectiveCount + (pooling.PriorStrength + 1))
	return min(offsetZ*math.Sqrt(rate*(1-rate)/count), maxOffsetCourses/count)
}

// describeEstimate returns the figures that an answer shows for estimate, and the variance of their rate.
// variate is that of the offset, and the shown rate does not exceed maxRate.
func describeEstimate(estimate *pooling.AdjustedEstimate, variate, maxRate float64) (figures document.Figures, variance float64) {
	effectiveCount := estimate.Pooled.EffectiveCount
	stepCount := document.GetStepCount(effectiveCount)
	offsetRate := estimate.Rate + float64(computeOffsetDeviation(estimate.Rate, effectiveCount)*variate)
	figures.ResponseRate = min(document.RoundToStep(max(offsetRate, 0), stepCount), maxRate)

	rate := min(max(figures.ResponseRate, 0.25/stepCount), 1-0.25/stepCount)
	outcomeVariance, deviation := float64(rate*(1-rate)), computeOffsetDeviation(rate, effectiveCount)
	variance = outcomeVariance/document.RoundCount(estimate.EquivalentCount) + float64(deviation*deviation) + 1/(12*stepCount*stepCount)
	strength := outcomeVariance/variance - 1
	lower, upper := pooling.Beta{Alpha: float64(strength * rate), Beta: float64(strength * (1 - rate))}.Interval()
	figures.Lower = min(document.RoundToStep(lower, max(stepCount, 100)), figures.ResponseRate)
	figures.Upper = max(document.RoundToStep(upper, max(stepCount, 100)), figures.ResponseRate)
	figures.SetCounts(estimate.Pooled.PatientCount, estimate.Pooled.SiteCount)
	return figures, variance
}

// setRows sets Ranking and Unranked. leader is the suggested therapy, or -1.
func (d *Decision) setRows(r *Ranking, leader int, therapies []string) {
	keys := pooling.ComputeOffsetKeys(r.Fit.Packets, len(therapies))
	var variances [document.MaxTherapyCount]float64
	newRow := func(therapy int, maxRate float64) (row document.Row) {
		row.Figures, variances[therapy] = describeEstimate(&r.Fit.Estimates[therapy], pooling.DrawOffsetVariate(keys[therapy], therapy), maxRate)
		row.Therapy = therapies[therapy]
		row.SetCombinationShare(r.CombinationCounts[therapy], r.ExactCourseCounts[therapy])
		return row
	}
	rows, rankedCount := make([]document.Row, r.Shown.Count()), 0
	if leader >= 0 {
		rankedCount = r.Ranked.Count()
		rows[0], d.Ranking = newRow(leader, 1), rows[:1:rankedCount]
	}
	d.Unranked = rows[rankedCount:rankedCount]
	for therapy := range therapies {
		switch {
		case therapy == leader || !r.Shown.Contains(therapy):
		case leader >= 0 && r.Ranked.Contains(therapy):
			d.Ranking = append(d.Ranking, newRow(therapy, d.Ranking[0].ResponseRate))
		default:
			row := newRow(therapy, 1)
			row.Reason = r.Standings[therapy]
			if r.Candidates.Contains(therapy) {
				row.Reason = cmp.Or(r.rules.FindUnrankedReason(therapy, 0), document.ReasonNoClearBenefit)
			}
			d.Unranked = append(d.Unranked, row)
		}
	}
	slices.SortStableFunc(d.Unranked, document.CompareRows)
	slices.SortStableFunc(d.Ranking[min(rankedCount, 1):], document.CompareRows)
	for rank := 1; rank < rankedCount && d.Separation != document.SeparationClear; rank++ {
		row := &d.Ranking[rank]
		variance := variances[leader] + variances[slices.Index(therapies, row.Therapy)]
		if IsAhead(pooling.Contrast{Difference: document.RoundToMillionths(d.Ranking[0].ResponseRate - row.ResponseRate), Deviation: math.Sqrt(variance)}, TieZ, MinDifference, 0) {
			break
		}
		row.IsTiedWithLeader = true
	}
}
