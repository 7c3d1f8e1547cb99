package decision

import (
	"crypto/sha256"
	"encoding/binary"
	"math"
)

// An answer shows each rate with a pseudorandom offset, and rounded. With exact rates,
// the difference of two answers, across an import or an outage, isolates a patient's outcome.

// roundCount rounds to 5, because an exact difference between two answers would prove that it is one patient.
func roundCount(count int64) int { return int((max(count, 0) + 2) / 5 * 5) }

// roundToStep rounds value half up to a multiple of 1/stepCount.
func roundToStep(value, stepCount float64) float64 {
	return math.Floor(float64(value*stepCount)+0.5) / stepCount
}

func clampRate(rate float64) float64 { return min(max(rate, 0), 1) }

// drawVariate returns a nearly normal variate with mean 0 and variance 1: the sum of four uniform ones.
func drawVariate(key uint64, index int) float64 {
	message := [9]byte{8: byte(index)}
	binary.BigEndian.PutUint64(message[:], key)
	digest := sha256.Sum256(message[:])
	const termCount, sumMean, sumDeviation = 4, 131070, 37837
	total := 0
	for term := range termCount {
		total += int(binary.BigEndian.Uint16(digest[2*term:]))
	}
	return float64(total-sumMean) / sumDeviation
}

// coarsening says how the rates of some number of courses are shown. It depends only on the rounded number.
type coarsening struct {
	count float64
	// deviation is that of the offset. One outcome moves an extreme rate as far as any other,
	// so it follows the sampling deviation of a rate of one half.
	deviation float64
	// stepCount is the number of steps between the rates 0 and 1. A step is about one standard deviation.
	stepCount float64
}

func newCoarsening(courseCount int64) coarsening {
	count := float64(max(roundCount(courseCount), minRowCourses))
	z := offsetZ
	if count < minRateCourses {
		z = countOnlyOffsetZ
	}
	c := coarsening{count: count, deviation: float64(z * min(0.5/math.Sqrt(count), maxOffsetCourses/count))}
	switch {
	case count < 100:
		c.stepCount = 10
	case count < 400:
		c.stepCount = 20
	case count < 2500:
		c.stepCount = 50
	default:
		c.stepCount = 100
	}
	return c
}

func (c coarsening) showRate(rate, variate float64) float64 {
	return roundToStep(clampRate(rate+float64(c.deviation*variate)), c.stepCount)
}

// computeRate returns the observed rate. Noise can take the quotient out of its range.
func (c *therapyCounts) computeRate() float64 {
	return clampRate(float64(c.successCount) / float64(max(c.courseCount, 1)))
}

// newFigures returns the shown form of counts, with the offset of variate.
func newFigures(counts *therapyCounts, variate float64) Figures {
	c := newCoarsening(counts.courseCount)
	rate := c.showRate(counts.computeRate(), variate)
	f := Figures{ResponseRate: rate, PatientCount: int(c.count), IsCountOnly: c.count < minRateCourses}
	f.SiteCount = min(counts.siteCount, f.PatientCount)
	// This is Wilson's interval, with the variance of the offset, the rounding and the sites' noise added to that of
	// the sample. It is computed from the shown figures, so it reveals no more than they do.
	const zSquare = intervalZ * intervalZ
	addedVariance := float64(c.deviation*c.deviation) + 1/float64(12*c.stepCount*c.stepCount) +
		float64(counts.noiseVariance)/float64(c.count*c.count)
	divisor := c.count + zSquare
	center := (float64(rate*c.count) + zSquare/2) / divisor
	variance := float64(c.count*rate*(1-rate)) + zSquare/4 + float64(c.count*divisor*addedVariance)
	radius := float64(intervalZ*math.Sqrt(variance)) / divisor
	f.Lower = roundToStep(clampRate(center-radius), 100)
	f.Upper = roundToStep(clampRate(center+radius), 100)
	return f
}

// findVariateIndex returns the index of the variate of therapy in the column.
// Therapies with exactly the same courses share one, or their average would have less offset.
func (c column) findVariateIndex(therapy int) int {
	counts := &c[therapy]
	for other := range min(therapy, len(counts.partnerCounts)) {
		count := counts.exactCount
		if count > 0 && c[other].exactCount == count && counts.partnerCounts[other] == count {
			return other
		}
	}
	return therapy
}

// show returns the shown form of therapy in the column, or nil if it has too few courses or sites.
func (c column) show(therapy int) *Column {
	if !c[therapy].hasFigures() {
		return nil
	}
	return &Column{Figures: newFigures(&c[therapy], drawVariate(c[therapy].offsetKey, c.findVariateIndex(therapy)))}
}
