package hazard

import "math"

// ComputeLog returns the natural logarithm of a positive value, as 32 times a series for that of its 32nd root.
func ComputeLog(value float64) float64 {
	for range 5 {
		value = math.Sqrt(value)
	}
	x := (value - 1) / (value + 1)
	square := x * x
	series := 0.0
	for _, coefficient := range [...]float64{1.0 / 9, 1.0 / 7, 1.0 / 5, 1.0 / 3, 1} {
		series = coefficient + float64(square*series)
	}
	return float64(64 * x * series)
}

// ComputeCriticalZ returns the value that a standard normal variate exceeds with the probability alpha, up to 0.5.
// It is formula 26.2.23 of Abramowitz and Stegun, whose error is below 0.00045.
func ComputeCriticalZ(alpha float64) float64 {
	t := math.Sqrt(-2 * ComputeLog(alpha))
	numerator := 2.515517 + float64(t*(0.802853+float64(t*0.010328)))
	denominator := 1 + float64(t*(1.432788+float64(t*(0.189269+float64(t*0.001308)))))
	return t - numerator/denominator
}
