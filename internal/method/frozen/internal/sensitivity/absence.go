package sensitivity

import (
	"math"

	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/method/frozen/internal/document"
	"tolvera.example/oncopool/internal/method/frozen/internal/posterior"
)

// practice says how the heard sites prescribe.
type practice struct {
	packetCount, noisyPacketCount, patientCount float64
	// prescriberPatients holds, by therapy, the patients of the packets with a course of it.
	prescriberPatients [document.MaxTherapyCount]int64
}

func summarizePractice(sites []evidence.SiteResult) (p practice) {
	for index := range sites {
		if sites[index].State != evidence.Included {
			continue
		}
		packet := &sites[index].Packet
		p.packetCount++
		p.noisyPacketCount += float64(min(packet.NoiseVariance, 1))
		p.patientCount += float64(packet.PatientCount)
		// No processor could predict a branch on whether a site has given a therapy.
		for therapy, responders := range packet.Responders {
			p.prescriberPatients[therapy] += int64(min(max(responders+packet.NonResponders[therapy], 0), 1) * packet.PatientCount)
		}
	}
	return p
}

func (p *practice) countUnusualPatients() float64 {
	count := math.Floor(max(unusualPacketScale/p.packetCount, unusualPatientScale/p.patientCount))
	if count < minUnusualCount {
		return 0
	}
	return count
}

// severity says how far a completion departs from what the heard sites predict.
type severity struct {
	z float64
	// unusualCount is the number of patients who may have any therapies and outcomes.
	unusualCount float64
	// allowsFirstUse lets a site report the first course of a therapy in the patient's own cancer type.
	allowsFirstUse bool
}

// absence is what a group of unheard sites can add to the evidence.
type absence struct {
	severity
	// bounds is in descending order. patientCount is their sum, and weightedCount the weight of one course for each of those patients.
	bounds                      []float64
	patientCount, weightedCount float64
	// patientRatio is patientCount, and siteRatio the bound of the average such patient's site, over the heard patients.
	patientRatio, siteRatio float64
	// noiseRatio is the standard deviation of the noise that the sites add to a course count, over that of the heard packets.
	noiseRatio float64
	exposures  []exposure
}

// exposure is the expected use of one therapy by the unheard sites.
type exposure struct {
	courseCount, weightedCount float64
	// dispersion is the variance of the weighted successes at a known rate, over that of weightedCount independent courses.
	dispersion float64
}

func newAbsence(fit *posterior.Posterior, heard *practice, bounds []float64, s severity) *absence {
	a := &absence{severity: s, bounds: bounds, exposures: make([]exposure, len(fit.Estimates))}
	siteCount, squareSum := float64(len(bounds)), 0.0
	for _, bound := range bounds {
		a.patientCount += bound
		a.weightedCount += bound / computeDesignEffect(bound, posterior.WorkingCorrelation)
		squareSum += float64(bound * bound)
	}
	a.patientRatio, a.siteRatio = a.patientCount/heard.patientCount, squareSum/a.patientCount/heard.patientCount
	a.noiseRatio = math.Sqrt(siteCount / max(heard.noisyPacketCount, 1))
	for therapy := range a.exposures {
		// The largest sites prescribe it, each as often as the heard sites that do.
		estimate := &fit.Estimates[therapy]
		expectedCount := siteCount * (float64(estimate.SiteCount) + 0.5) / (heard.packetCount + 1)
		prescriberCount := min(int(shiftCount(expectedCount, s.z)+0.5), len(bounds))
		share := min(float64(estimate.CourseCount)/float64(max(heard.prescriberPatients[therapy], 1)), 1)
		a.exposures[therapy] = newExposure(bounds[:prescriberCount], share, fit.SiteCorrelation)
	}
	return a
}

// newExposure lets the sites with bounds give a therapy to share of their patients.
func newExposure(bounds []float64, share, correlation float64) exposure {
	e, variance := exposure{dispersion: 1}, 0.0
	for _, bound := range bounds {
		courseCount := float64(share * bound)
		divisor := computeDesignEffect(courseCount, posterior.WorkingCorrelation)
		e.courseCount += courseCount
		e.weightedCount += courseCount / divisor
		variance += courseCount * computeDesignEffect(courseCount, correlation) / divisor / divisor
	}
	if e.weightedCount > 0 {
		e.dispersion = variance / e.weightedCount
	}
	return e
}

// computeDesignEffect returns the factor by which correlation raises the variance of the successes among one site's courseCount courses.
func computeDesignEffect(courseCount, correlation float64) float64 {
	return 1 + float64(correlation*max(courseCount-1, 0))
}

// shiftCount moves a Poisson count with mean by z standard deviations. Its square root has a standard deviation of about 1/2 for any mean.
func shiftCount(mean, z float64) float64 {
	root := max(math.Sqrt(mean)+float64(z/2), 0)
	return float64(root * root)
}

// splitCount divides about expectedCount items into those inside and outside a class with share. The first gain z standard
// deviations and extraCount items, or the second do if z is negative. Their sum is at most maxCount.
func splitCount(expectedCount, share, z, extraCount, maxCount float64) (inside, outside float64) {
	if z < 0 {
		outside, inside = splitCount(expectedCount, 1-share, -z, extraCount, maxCount)
		return inside, outside
	}
	inside = min(shiftCount(expectedCount*share, z*math.Sqrt(1-share))+extraCount, maxCount)
	return inside, min(shiftCount(expectedCount*(1-share), -z*math.Sqrt(share)), maxCount-inside)
}
