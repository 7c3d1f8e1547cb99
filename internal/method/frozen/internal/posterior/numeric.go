package posterior

import "math"

// These functions use only + − × ÷ and the square root, because math.Exp and math.Log differ between processors.
// In the whole package, float64() around a product keeps the compiler from fusing it with an addition.

// ComputeExp returns the 64th power of a Padé approximation of the exponential at value/64. It limits value to ±40.
func ComputeExp(value float64) float64 {
	x := float64(min(max(value, -40), 40) / 64)
	result := (12 + float64(x*(6+x))) / (12 - float64(x*(6-x)))
	for range 6 {
		result = float64(result * result)
	}
	return result
}

// ComputeLog returns the natural logarithm of a positive value, as 32 times a series for that of its 32nd root.
func ComputeLog(value float64) float64 {
	for range 5 {
		value = math.Sqrt(value)
	}
	x := (value - 1) / (value + 1)
	square, series := x*x, 0.0
	for _, coefficient := range [...]float64{1.0 / 9, 1.0 / 7, 1.0 / 5, 1.0 / 3, 1} {
		series = coefficient + float64(square*series)
	}
	return float64(64 * x * series)
}

// ComputeRate is the logistic function.
func ComputeRate(logOdds float64) float64 { return 1 / (1 + ComputeExp(-logOdds)) }

// ComputeLogOdds is the inverse of ComputeRate, for a rate above 0 and below 1.
func ComputeLogOdds(rate float64) float64 { return ComputeLog(rate / (1 - rate)) }

// ComputeNormalCDF is a logistic approximation with an absolute error below 0.0002.
func ComputeNormalCDF(z float64) float64 { return ComputeRate(z * (1.5976 + float64(0.070566*z*z))) }

// applyFloor equals max for a positive floor, and is faster if that rarely applies.
func applyFloor(value, floor float64) float64 {
	if value < floor {
		return floor
	}
	return value
}

// computeOutcomeVariance returns the variance of one outcome, with a floor that keeps rates of 0 and 1 finite.
func computeOutcomeVariance(rate float64) float64 { return max(rate*(1-rate), minOutcomeVariance) }

func clampLogOdds(logOdds float64) float64 { return min(max(logOdds, -maxLogOdds), maxLogOdds) }

// normalizeShares divides values by their sum.
func normalizeShares(values []float64) {
	total := computeSum(values)
	for index := range values {
		values[index] /= total
	}
}

func computeSum(values []float64) (sum float64) {
	for _, value := range values {
		sum += value
	}
	return sum
}

// computeDot ignores the elements of second beyond the length of first.
func computeDot(first, second []float64) (sum float64) {
	second = second[:len(first)]
	for index, value := range first {
		sum += float64(value * second[index])
	}
	return sum
}

// gridPoint is one value of a standard deviation, with its prior weight.
type gridPoint struct{ deviation, weight float64 }

// estimateVariance returns the posterior mean of the variance over grid.
func estimateVariance(grid []gridPoint, computeLogLikelihood func(variance float64) float64) float64 {
	logLikelihoods, highest := make([]float64, 0, 8), math.Inf(-1)
	for index, point := range grid {
		logLikelihoods = append(logLikelihoods, computeLogLikelihood(float64(point.deviation*point.deviation)))
		highest = max(highest, logLikelihoods[index])
	}
	var sum, total float64
	for index, point := range grid {
		weight := float64(point.weight * ComputeExp(logLikelihoods[index]-highest))
		sum, total = sum+float64(weight*point.deviation*point.deviation), total+weight
	}
	return sum / total
}
