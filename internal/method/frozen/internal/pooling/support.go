package pooling

import (
	"math"

	"tolvera.example/oncopool/internal/method/evidence"
)

// A packet does not say in which strata a therapy was given. But its overlap is smaller the more its courses
// concentrate in a few, which gives its support: the share of the patients that are like those who received it.

// Constants of the limit on the case-mix adjustment, from method version 3 on.
const (
	// A rate's odds change by a factor of at most 1 + OddsRatioPerSupport times the support.
	OddsRatioPerSupport = 3
	// Below FullSupport, a therapy's rate in the other patients is uncertain by up to UnsupportedDeviation.
	FullSupport          = 0.7
	UnsupportedDeviation = 0.2
	// At least MinComparableShare of the courses are assumed to have a stage and a line, and a site to
	// lose the comparisons of at most LostCoursesPerSite courses to small strata.
	MinComparableShare = 0.9
	LostCoursesPerSite = 20
	// MinSupportCount is the overlap that a therapy must be able to have to show which share of the courses is comparable.
	MinSupportCount = 20
	// An overlap can differ by chance by OverlapTolerance times the square root of its expectation.
	OverlapTolerance = 0.5
)

// computeSupports returns the support of each therapy, from 0 to 1.
func (f *Fit) computeSupports() []float64 {
	// A therapy that is spread evenly over a site's strata has the overlap courses − evenOwn, times the comparable share.
	var courses, evenOwn, overlaps [maxTherapyCount]float64
	var courseSum, comparableSum float64
	for _, packet := range f.Packets {
		if packet.NoiseVariance != 0 {
			continue
		}
		var siteCount float64
		for therapy, responderCount := range packet.Responders {
			siteCount += float64(responderCount + packet.NonResponders[therapy])
		}
		courseSum, comparableSum = courseSum+siteCount, comparableSum+max(siteCount-LostCoursesPerSite, 0)
		for therapy, responderCount := range packet.Responders {
			count := float64(responderCount + packet.NonResponders[therapy])
			courses[therapy] += count
			evenOwn[therapy] += float64(count*count) / siteCount
			overlaps[therapy] += float64(float64(evidence.GetCount(packet.Overlap, therapy)) / evidence.StratumScale)
		}
	}
	supports := make([]float64, len(f.Estimates))
	comparableShare := float64(MinComparableShare*comparableSum) / max(courseSum, 1)
	for therapy := range supports {
		if evenOverlap := courses[therapy] - evenOwn[therapy]; evenOverlap >= MinSupportCount {
			comparableShare = max(comparableShare, (overlaps[therapy]-float64(OverlapTolerance*math.Sqrt(evenOverlap)))/evenOverlap)
		}
	}
	for therapy := range supports {
		supports[therapy] = 1
	}
	for therapy := range supports {
		evenOverlap := courses[therapy] - evenOwn[therapy]
		if comparableShare == 0 || evenOverlap < MinSupportCount {
			continue
		}
		// All other therapies together have the same overlap. Where this one is nearly alone, each of them lacks support.
		lostOverlap := max(evenOverlap-(overlaps[therapy]+float64(OverlapTolerance*math.Sqrt(evenOverlap)))/comparableShare, 0)
		for other := range supports {
			own := evenOwn[therapy]
			if other != therapy {
				own = courseSum - courses[therapy] - evenOverlap
			}
			supports[other] = min(supports[other], own/(own+lostOverlap))
		}
	}
	return supports
}

// limitExtrapolation moves Rate back toward ownRate as far as the therapy's support requires, and sets ExtrapolationVariance.
func (e *AdjustedEstimate) limitExtrapolation(ownRate float64) {
	ratio, extrapolated := 1+float64(OddsRatioPerSupport*e.Support), e.Rate
	// A change far beyond the limit suggests that a comparator acts differently in these patients, and so says nothing about their prognosis.
	oddsRatio := float64(extrapolated*(1-ownRate)) / float64(ownRate*(1-extrapolated))
	ratio = clamp(float64(2*ratio*ratio)/max(oddsRatio, 1/oddsRatio), 1, ratio)
	e.Rate = clamp(extrapolated, ownRate/(ownRate+float64((1-ownRate)*ratio)), float64(ownRate*ratio)/(float64(ownRate*ratio)+(1-ownRate)))
	omitted, unsupported := (extrapolated-e.Rate)/2, float64(UnsupportedDeviation*max(1-e.Support/FullSupport, 0))
	e.ExtrapolationVariance = float64(omitted*omitted) + float64(unsupported*unsupported)
}
