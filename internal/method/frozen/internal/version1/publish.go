package version1

import (
	"math"

	"tolvera.example/oncopool/internal/method/frozen/internal/document"
	"tolvera.example/oncopool/internal/method/frozen/internal/pooling"
)

// evidenceCoverageStep is in millionths.
const evidenceCoverageStep = 10_000

// describeEstimate returns the figures that an answer shows for estimate.
func describeEstimate(therapy string, estimate *pooling.Estimate) document.Figures {
	// The step stays below one standard deviation, so that rounding leaves the interval calibrated.
	stepCount := 500.0
	switch {
	case estimate.EffectiveCount < 1000:
		stepCount = 100
	case estimate.EffectiveCount < 4000:
		stepCount = 200
	}
	roundToStep := func(rate float64) float64 { return math.Floor(float64(rate*stepCount)+0.5) / stepCount }
	lower, upper := estimate.Interval()
	figures := document.Figures{Therapy: therapy, ResponseRate: roundToStep(estimate.Mean()), Lower: roundToStep(lower), Upper: roundToStep(upper)}
	figures.SetCounts(estimate.PatientCount, estimate.SiteCount)
	return figures
}

// coarsenEvidenceCoverage rounds down, so that the figure shown is on the same side of the required one.
func coarsenEvidenceCoverage(coverage float64) float64 {
	return document.FromMillionths(document.ToMillionths(coverage) / evidenceCoverageStep * evidenceCoverageStep)
}
