package suggestion

import (
	"slices"

	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/method/frozen/internal/document"
)

// hasObjection reports whether the Objection of therapy holds. One with ObjectionPartners holds
// only if over maxObjectedShare of the therapy's courses can have had one of those partners.
func (r *rules) hasObjection(therapy int) bool {
	assessment := &r.Assessments[therapy]
	if assessment.Objection == "" || len(assessment.ObjectionPartners) == 0 {
		return assessment.Objection != ""
	}
	objectedCount, courseCount := r.boundPartnerCourses(therapy, document.NewTherapySet(r.Therapies, assessment.ObjectionPartners))
	return courseCount == 0 || r.completion.ComputeShare(objectedCount, courseCount) > maxObjectedShare
}

// boundPartnerCourses returns an upper bound of the courses of therapy with one of partners, and
// the number of all its courses. The bound includes each course of a packet with noise.
func (p *pool) boundPartnerCourses(therapy int, partners document.TherapySet) (partnerCount, courseCount int64) {
	var noisyCount int64
	for _, packet := range p.packets {
		if packet.NoiseVariance != 0 {
			noisyCount += countPacketCourses(packet, therapy)
		} else {
			partnerCount += boundPacketPartnerCourses(packet, therapy, partners)
		}
	}
	noisyCount = max(noisyCount, 0)
	return partnerCount + noisyCount, p.exactCourseCounts[therapy] + noisyCount
}

// boundPacketPartnerCourses is the bound of one packet without noise. If partners contains therapy, every other drug is a partner.
func boundPacketPartnerCourses(packet *evidence.Packet, therapy int, partners document.TherapySet) int64 {
	var partnerCount int64
	// Without any combination, the site may record one row per class. Two classes of a regimen are then two courses of one patient.
	if !slices.ContainsFunc(packet.CombinationCourses, func(count int32) bool { return count > 0 }) {
		surplusCount := -int64(packet.PatientCount)
		for other := range packet.Responders {
			surplusCount += countPacketCourses(packet, other)
			if partners.Contains(other) {
				partnerCount += countPacketCourses(packet, other)
			}
		}
		return min(countPacketCourses(packet, therapy), partnerCount, surplusCount)
	}
	combinationCount := int64(evidence.GetCount(packet.CombinationCourses, therapy))
	if len(packet.Partners) == 0 || partners.Contains(therapy) {
		return combinationCount
	}
	for _, pair := range packet.Partners {
		if int(pair.Therapy) == therapy && partners.Contains(int(pair.Partner)) {
			partnerCount += int64(pair.CourseCount)
		}
	}
	return min(combinationCount, partnerCount)
}

func countPacketCourses(packet *evidence.Packet, therapy int) int64 {
	return int64(packet.Responders[therapy]) + int64(packet.NonResponders[therapy])
}
