package version1

import (
	"math"

	"tolvera.example/oncopool/internal/method/frozen/internal/pooling"
)

// An answer that lacks a site which may hold cases shows each rate with a pseudorandom offset.
// Rounding alone leaves a conclusive difference from the complete answer whenever a figure crosses
// a step. See journal/pooled-inference.md.

// computeOffsetDeviation returns the standard deviation of the offset that addOffset adds to estimate.
func computeOffsetDeviation(estimate *pooling.Estimate) float64 {
	return min(float64(offsetZ*math.Sqrt(estimate.Variance())), maxOffsetDeviation, maxOffsetCourses/(estimate.Alpha+estimate.Beta.Beta))
}

// addOffset returns estimate, the pooled result for therapy, with its mean moved by the offset for
// key and its variance increased by the offset's, which keeps the interval calibrated.
func addOffset(estimate pooling.Estimate, key uint64, therapy int) pooling.Estimate {
	const minRate, maxRate = 0.000001, 0.999999
	deviation, variance := computeOffsetDeviation(&estimate), estimate.Variance()
	rate := min(max(estimate.Mean()+float64(deviation*pooling.DrawOffsetVariate(key, therapy)), minRate), maxRate)
	strength := float64((estimate.Alpha+estimate.Beta.Beta+1)*variance)/(variance+float64(deviation*deviation)) - 1
	estimate.Beta = pooling.Beta{Alpha: float64(strength * rate), Beta: float64(strength * (1 - rate))}
	return estimate
}
