package version1

import (
	"math"

	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/method/frozen/internal/pooling"
)

// contrast compares two therapies using only the sites that gave both, so that a difference
// between sites cannot appear as a difference between therapies.
type contrast struct {
	// Difference is the weighted mean of the within-site differences of response rates.
	Difference float64
	// Deviation is the standard deviation of Difference; it is +Inf when no site gave both therapies.
	Deviation float64
}

// compareWithinSites returns the contrast of therapy first minus therapy second. The weights are
// Mantel-Haenszel weights with a random effect; they do not depend on a site's own outcomes.
func compareWithinSites(r *pooling.Result, packets []*evidence.Packet, first, second int) contrast {
	rate := min(max((r.Estimates[first].Mean()+r.Estimates[second].Mean())/2, pooling.MinWorkingRate), pooling.MaxWorkingRate)
	v := float64(rate * (1 - rate))
	// All of τ² is taken as specific to a therapy at a site, so none of it cancels in the difference.
	interaction := float64(float64(2*r.TauSquared) * float64(v*v))
	var weightedSum, weightSum float64
	for _, site := range packets {
		r1, r2 := float64(site.Responders[first]), float64(site.Responders[second])
		n1, n2 := r1+float64(site.NonResponders[first]), r2+float64(site.NonResponders[second])
		// The difference r1/n1 − r2/n2 and its variance are both scaled by powers of n1·n2.
		product := float64(n1 * n2)
		scaledVariance := float64(v*(n1+n2)) + float64(interaction*product)
		if site.NoiseVariance != 0 {
			if n1 <= 0 || n2 <= 0 {
				continue
			}
			scaledVariance += float64(float64((1-float64(2*v))*float64(site.NoiseVariance)) * (n1/n2 + n2/n1))
		}
		// A site without noise that lacks a therapy adds zeros, which costs less than a mispredicted branch.
		// The smallest normal number keeps 0/0 out, and is lost in the rounding of every other variance.
		scaledVariance += 0x1p-1022
		weightedSum += (float64(r1*n2) - float64(r2*n1)) / scaledVariance
		weightSum += product / scaledVariance
	}
	if weightSum == 0 {
		return contrast{Deviation: math.Inf(1)}
	}
	return contrast{Difference: weightedSum / weightSum, Deviation: math.Sqrt(1 / weightSum)}
}
