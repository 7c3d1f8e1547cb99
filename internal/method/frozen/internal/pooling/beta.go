package pooling

import "math"

const (
	// IntervalZ is the normal quantile of the 95% interval.
	IntervalZ = 1.96
	// MinBeta is the floor of the second shape parameter in Paulson's approximation.
	MinBeta = 0.5
)

// Beta is a Beta distribution of a response rate.
type Beta struct{ Alpha, Beta float64 }

// Mean returns the expected response rate.
func (d Beta) Mean() float64 {
	return d.Alpha / (d.Alpha + d.Beta)
}

// Variance returns the variance of the response rate.
func (d Beta) Variance() float64 {
	mean := d.Mean()
	return float64(mean*(1-mean)) / (d.Alpha + d.Beta + 1)
}

// Interval returns the central 95% interval.
func (d Beta) Interval() (lower, upper float64) {
	return computeLowerQuantile(d.Alpha, d.Beta, IntervalZ), 1 - computeLowerQuantile(d.Beta, d.Alpha, IntervalZ)
}

// ComputeLowerQuantile returns the quantile z standard deviations below the median.
func (d Beta) ComputeLowerQuantile(z float64) float64 {
	return computeLowerQuantile(d.Alpha, d.Beta, z)
}

// computeLowerQuantile returns Paulson's approximation of the Beta quantile at Φ(−z).
func computeLowerQuantile(alpha, beta, z float64) float64 {
	beta = max(beta, MinBeta)
	c := 1 / float64(9*alpha)
	d := 1 / float64(9*beta)
	a, b := 1-c, 1-d
	u := float64(a*a) - float64(float64(z*z)*c)
	if a <= 0 || u <= 0 {
		return 0
	}
	y := u / (float64(a*b) + float64(z*math.Sqrt(float64(d*u)+float64(float64(b*b)*c))))
	scaled := float64(alpha * float64(float64(y*y)*y))
	return scaled / (scaled + beta)
}

// ComputeStandardError returns the standard error of one site's response rate: the standard
// deviation of Beta(1+responders, 1+nonResponders), with noisy negative counts taken as 0.
func ComputeStandardError(responders, nonResponders int32) float64 {
	return math.Sqrt(Beta{Alpha: float64(max(responders, 0)) + 1, Beta: float64(max(nonResponders, 0)) + 1}.Variance())
}
