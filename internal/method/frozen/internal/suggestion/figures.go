package suggestion

import (
	"cmp"
	"math"
	"slices"

	"tolvera.example/oncopool/internal/method/frozen/internal/document"
	"tolvera.example/oncopool/internal/method/frozen/internal/pooling"
	"tolvera.example/oncopool/internal/method/frozen/internal/posterior"
)

// setInterval sets the interval around the shown rate of figures. It allows for the offset and the rounding, and reveals no more than the rate.
func setInterval(figures *document.Figures, estimate *posterior.Estimate, offset Offset) {
	equivalentCount := document.RoundCount(estimate.EquivalentCount)
	if estimate.EquivalentCount < 5 {
		equivalentCount = max(document.RoundToStep(estimate.EquivalentCount, 1), 2)
	}
	stepCount, deviation := offset.GetStepCount(), offset.ComputeDeviation()
	center, strength := min(max(figures.ResponseRate, 0.25/stepCount), 1-0.25/stepCount), equivalentCount-1
	lower, upper := pooling.Beta{Alpha: float64(strength * center), Beta: float64(strength * (1 - center))}.Interval()
	// The offset and the rounding are symmetric, so they add to each side of the Beta interval in quadrature.
	coarseningVariance := float64(deviation*deviation) + 1/(12*stepCount*stepCount)
	widenMargin := func(margin float64) float64 {
		return math.Sqrt(float64(margin*margin) + float64(coarseningVariance*pooling.IntervalZ*pooling.IntervalZ))
	}
	figures.Lower = document.RoundToStep(max(center-widenMargin(center-lower), 0), max(stepCount, 100))
	figures.Upper = document.RoundToStep(min(center+widenMargin(upper-center), 1), max(stepCount, 100))
}

// The tiers of the rows. The shown rates follow their order wherever the exact ones do.
const (
	tierFirst = iota
	tierLeading
	tierRanked
	tierUnranked
)

func (r *rules) getTier(therapy int, leading []int) int {
	switch index := slices.Index(leading, therapy); {
	case index == 0:
		return tierFirst
	case index > 0:
		return tierLeading
	case len(leading) > 0 && r.rankable.Contains(therapy):
		return tierRanked
	}
	return tierUnranked
}

// findFirstWithSameCourses returns the first therapy that has exactly the courses of therapy. They share a variate, or their average would have less offset.
func (r *rules) findFirstWithSameCourses(therapy int) int {
	courseCount := r.exactCourseCounts[therapy]
	for other := range therapy {
		if courseCount > 0 && r.exactCourseCounts[other] == courseCount && r.sums.CountPartnerCourses(therapy, other) == courseCount {
			return other
		}
	}
	return therapy
}

// drawShownRates returns the offset and rounded rate of each shown therapy. Where the offsets
// reverse two ranked therapies of different tiers, the one with fewer courses gets the rate of the other.
func (r *rules) drawShownRates(leading []int, offsets []Offset) []float64 {
	estimates := r.fit.Estimates
	order := slices.SortedStableFunc(r.fit.Shown.All(), func(a, b int) int { return cmp.Compare(offsets[b].count, offsets[a].count) })
	isAhead := func(therapy, other int) bool {
		otherTier := r.getTier(other, leading)
		return r.getTier(therapy, leading) < otherTier && otherTier != tierUnranked && estimates[therapy].Rate >= estimates[other].Rate
	}
	rates := make([]float64, len(estimates))
	for position, therapy := range order {
		rates[therapy] = offsets[therapy].coarsenRate(estimates[therapy].Rate, r.findFirstWithSameCourses(therapy))
		for _, other := range order[:position] {
			if isAhead(therapy, other) {
				rates[therapy] = max(rates[therapy], rates[other])
			} else if isAhead(other, therapy) {
				rates[therapy] = min(rates[therapy], rates[other])
			}
		}
	}
	return rates
}

// setRows sets Ranking and Unranked. Within a tier, the order follows from the shown figures alone.
func (d *Decision) setRows(r *rules, leading []int) {
	offsets := ListOffsets(r.fit, r.packets, r.PatientBlock)
	rates := r.drawShownRates(leading, offsets)
	d.Ranking = make([]document.Row, len(leading))
	for therapy := range r.fit.Shown.All() {
		estimate := &r.fit.Estimates[therapy]
		row := document.Row{Figures: document.Figures{Therapy: r.Therapies[therapy], ResponseRate: rates[therapy]}}
		setInterval(&row.Figures, estimate, offsets[therapy])
		row.SetCounts(estimate.CourseCount, estimate.SiteCount)
		row.SetCombinationShare(r.combinationCounts[therapy], r.exactCourseCounts[therapy])
		switch tier := r.getTier(therapy, leading); tier {
		case tierFirst, tierLeading:
			row.IsTiedWithLeader = tier == tierLeading
			d.Ranking[slices.Index(leading, therapy)] = row
		case tierRanked:
			d.Ranking = append(d.Ranking, row)
		default:
			row.Reason = r.getUnrankedReason(therapy)
			d.Unranked = append(d.Unranked, row)
		}
	}
	slices.SortStableFunc(d.Ranking[len(leading):], document.CompareRows)
	slices.SortStableFunc(d.Ranking[min(len(leading), 1):len(leading)], document.CompareRows)
	slices.SortStableFunc(d.Unranked, document.CompareRows)
}

func (r *rules) getUnrankedReason(therapy int) string {
	switch {
	case r.rankable.Contains(therapy):
		return document.ReasonNoClearBenefit
	case r.foreign.Contains(therapy):
		return reasonOtherCancer
	case r.eligible.Contains(therapy):
		return ReasonPartnerNotRanked
	}
	return r.Assessments[therapy].Standing
}
