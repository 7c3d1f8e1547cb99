package pooling

import "math"

// A few sites cannot move τ² far from its prior, and leave it uncertain. From method version 3 on, the sampling variance behind an
// interval is therefore scaled by the observed dispersion, as in the Hartung-Knapp method. See journal/bugs/bug-narrow-intervals.md.

// Constants of that scale.
const (
	// FewSitesCorrection, over a therapy's site count, multiplies the excess dispersion once more. It replaces a t quantile.
	FewSitesCorrection = 32
	// DispersionStepCount rounds the dispersion down to multiples of its reciprocal, so that an interval's width rarely follows one outcome.
	DispersionStepCount = 8
)

// computeDispersion returns Cochran's Q of the sites' rates, over all therapies, per degree of freedom. It is at least 1.
func (f *Fit) computeDispersion() float64 {
	squareSum, degreesOfFreedom := 1.0, 1.0
	for therapy := range f.Estimates {
		rate, therapySum, siteCount := f.Estimates[therapy].Pooled.Mean(), 0.0, 0.0
		for _, packet := range f.Packets {
			if courseCount := float64(getCourseCount(packet, therapy)); courseCount > 0 && packet.NoiseVariance == 0 {
				residual := float64(packet.Responders[therapy]) - float64(courseCount*rate)
				therapySum += float64(residual*residual) / float64(courseCount*(f.SiteCapacity+(courseCount-1)))
				siteCount++
			}
		}
		squareSum += float64(therapySum*f.SiteCapacity) / float64(rate*(1-rate))
		degreesOfFreedom += max(siteCount-1, 0)
	}
	return max(math.Floor(float64(DispersionStepCount*squareSum)/degreesOfFreedom)/DispersionStepCount, 1)
}

// computeVarianceScale returns the factor of the sampling variance. The correction applies to the share of the courses that τ² removes from the effective count.
func (e *Estimate) computeVarianceScale(dispersion float64) float64 {
	betweenShare := max(1-e.EffectiveCount/float64(max(e.PatientCount, 1)), 0)
	return dispersion + float64(float64(FewSitesCorrection*betweenShare)*(dispersion-1))/float64(max(e.SiteCount, 1))
}
