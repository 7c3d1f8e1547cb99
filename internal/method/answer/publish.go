package answer

import (
	"math"

	"tolvera.example/oncopool/internal/method/pooling"
)

// An answer shows coarser figures than the method computes. With exact ones, the difference of two
// answers, before and after a site goes offline, isolates a single patient's outcome.
const (
	patientCountStep = 5
	// evidenceCoverageStep is in millionths.
	evidenceCoverageStep = 10_000
)

// DescribeEstimate returns the figures that an answer shows for estimate.
func DescribeEstimate(therapy string, estimate *pooling.Estimate) RankedTherapy {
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
	patientCount := (max(estimate.PatientCount, 0) + patientCountStep/2) / patientCountStep * patientCountStep
	return RankedTherapy{
		Therapy:      therapy,
		ResponseRate: roundToStep(estimate.Mean()),
		Lower:        roundToStep(lower),
		Upper:        roundToStep(upper),
		PatientCount: patientCount,
		SiteCount:    min(int64(estimate.SiteCount), patientCount),
	}
}

// coarsenEvidenceCoverage rounds down, so that the figure shown is on the same side of the required one.
func coarsenEvidenceCoverage(coverage float64) float64 {
	return fromMillionths(toMillionths(coverage) / evidenceCoverageStep * evidenceCoverageStep)
}
