package decision

import "tolvera.example/oncopool/internal/method/evidence"

// curveMonths holds the ends of the intervals of a life table.
var curveMonths = [evidence.IntervalCount]int{3, 6, 12}

// showColumn returns the shown form of therapy in c, with its curve, or nil.
func (a *analysis) showColumn(c column, therapy int) *Column {
	shown := c.show(therapy)
	counts := &c[therapy]
	if shown == nil || shown.IsCountOnly || !a.inputs.usesLifeTables() {
		return shown
	}
	if roundCount(counts.atRisk[0]) >= minRateCourses && 2*counts.atRisk[0] >= counts.courseCount {
		shown.Curve = drawCurve(counts, shown.ResponseRate, c.findVariateIndex(therapy))
		shown.MedianMonths = interpolateMedian(shown.Curve)
	}
	return shown
}

// drawCurve returns the shown curve of counts. It passes through the shown rate at 6 months, so it gives no second
// offset to average with that one. The other points have offsets of their own, which hide when an event occurred.
// It is nil if no course is followed into the last interval, although some have had no event.
func drawCurve(counts *therapyCounts, shownRate float64, variateIndex int) []CurvePoint {
	var survivals [evidence.IntervalCount]float64
	for interval, atRisk := range counts.atRisk {
		if atRisk > 0 {
			survivals[interval] = 1 - float64(counts.events[interval])/float64(atRisk)
		} else if interval > 0 && survivals[interval-1] > 0 {
			return nil
		}
	}
	// earlyShare is the share of the events of 6 months that occurred in the first 3.
	earlyShare := 0.5
	if eventShare := 1 - float64(survivals[0]*survivals[1]); eventShare > 0 {
		earlyShare = (1 - survivals[0]) / eventShare
	}
	c := newCoarsening(counts.atRisk[0])
	showPoint := func(rate float64, point int) float64 {
		variate := drawVariate(counts.offsetKey, variateIndex+point*evidence.MaxTherapyCount)
		return c.showRate(rate, float64(curveOffsetRatio*variate))
	}
	return []CurvePoint{
		{curveMonths[0], max(showPoint(1-float64((1-shownRate)*earlyShare), 1), shownRate)},
		{curveMonths[1], shownRate},
		{curveMonths[2], min(showPoint(float64(shownRate*survivals[2]), 2), shownRate)},
	}
}

// interpolateMedian returns the whole month in which curve reaches one half, or 0 if it does not.
func interpolateMedian(curve []CurvePoint) float64 {
	previous := CurvePoint{0, 1}
	for _, point := range curve {
		if point.Rate <= 0.5 {
			share := (previous.Rate - 0.5) / (previous.Rate - point.Rate)
			return roundToStep(float64(previous.Month)+float64(share*float64(point.Month-previous.Month)), 1)
		}
		previous = point
	}
	return 0
}
