package version3

import (
	"math"

	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/method/frozen/internal/threshold"
)

// noiseSummary tells the patients of a therapy from the noise in its counts. With the zero value, every count is of patients.
type noiseSummary struct {
	// deviation is the standard deviation of the noise in a therapy's course count, over all packets.
	deviation    float64
	patientCount int64
}

func summarizeNoise(packets []*evidence.Packet) (summary noiseSummary) {
	var variance int64
	for _, packet := range packets {
		variance += 2 * int64(packet.NoiseVariance)
		summary.patientCount += int64(packet.PatientCount)
	}
	summary.deviation = math.Sqrt(float64(variance))
	return summary
}

// shiftCourseCount returns the course count of therapy after the change that margin allows, by further patients and further noise.
func (r *ranking) shiftCourseCount(therapy int, margin float64) float64 {
	return threshold.ShiftCount(float64(r.Fit.Estimates[therapy].Pooled.PatientCount), margin) + float64(margin*r.noise.deviation)
}

// getSiteCount returns the site count of therapy. With a margin, further noise can hide its sites or reveal any number.
func (r *ranking) getSiteCount(therapy int, margin float64) int {
	switch {
	case r.noise.deviation == 0 || margin == 0:
		return r.Fit.Estimates[therapy].Pooled.SiteCount
	case margin < 0:
		return r.Fit.Estimates[therapy].SecureSiteCount
	}
	return len(r.Fit.Packets)
}

// exceedsNoise reports whether therapy has minCourseCount courses that noise cannot explain.
func (r *ranking) exceedsNoise(therapy int, minCourseCount, margin float64) bool {
	return r.noise.deviation == 0 || threshold.ShiftCount(float64(r.ExactCourseCounts[therapy]), max(margin, 0)) >= minCourseCount ||
		r.shiftCourseCount(therapy, margin) >= max(minCourseCount, (noiseZ-margin)*r.noise.deviation)
}

// hidesManyPatients reports whether noise hides the therapies of so many patients that the best one may well be among them.
// A margin also allows for the noise of missing sites, and for all their patients being hidden or visible.
func (r *ranking) hidesManyPatients(margin float64) bool {
	var visibleCount, visibleTherapyCount int64
	for therapy := range r.Standings {
		if r.exceedsNoise(therapy, threshold.MinShownCount, margin) {
			visibleCount, visibleTherapyCount = visibleCount+r.Fit.Estimates[therapy].Pooled.PatientCount, visibleTherapyCount+1
		} else {
			visibleCount += r.ExactCourseCounts[therapy]
		}
	}
	patientCount := float64(r.noise.patientCount)
	allowance := float64(math.Abs(margin)*patientCount)/(threshold.MissingZ*threshold.MissingZ) + float64(r.noise.deviation*math.Sqrt(float64(visibleTherapyCount)))
	return r.noise.deviation > 0 && 100*(float64(visibleCount)+float64(margin*allowance)) < minVisiblePercent*patientCount
}
