package answergen

import (
	"math"

	"tolvera.example/oncopool/internal/method/evidence"
)

// Stratum holds the outcomes of one cancer type, stage and line at a site, with one course per patient.
type Stratum struct{ Responders, NonResponders []int32 }

// NewStrata returns stratumCount empty strata.
func NewStrata(stratumCount, therapyCount int) []Stratum {
	strata := make([]Stratum, stratumCount)
	for index := range strata {
		strata[index] = Stratum{make([]int32, therapyCount), make([]int32, therapyCount)}
	}
	return strata
}

// AddCourse counts one course.
func (s Stratum) AddCourse(therapy int, isSuccess bool) {
	if isSuccess {
		s.Responders[therapy]++
	} else {
		s.NonResponders[therapy]++
	}
}

// NewPacket returns the exact packet of strata, under evidence version 1 and with an empty release id.
func NewPacket(strata ...Stratum) evidence.Packet {
	therapyCount := len(strata[0].Responders)
	newCounts := func() []int32 { return make([]int32, therapyCount) }
	packet := evidence.Packet{
		EvidenceVersion: 1, Responders: newCounts(), NonResponders: newCounts(), Excess: newCounts(), Overlap: newCounts(), CombinationCourses: newCounts(),
	}
	excess, overlap := make([]float64, therapyCount), make([]float64, therapyCount)
	for _, stratum := range strata {
		var courseCount, successCount int32
		for therapy := range therapyCount {
			packet.Responders[therapy] += stratum.Responders[therapy]
			packet.NonResponders[therapy] += stratum.NonResponders[therapy]
			successCount += stratum.Responders[therapy]
			courseCount += stratum.Responders[therapy] + stratum.NonResponders[therapy]
		}
		packet.PatientCount += courseCount
		for therapy := 0; therapy < therapyCount && courseCount >= evidence.MinPatientCount; therapy++ {
			count := float64(stratum.Responders[therapy] + stratum.NonResponders[therapy])
			excess[therapy] += float64(stratum.Responders[therapy]) - count*float64(successCount)/float64(courseCount)
			overlap[therapy] += count * (float64(courseCount) - count) / float64(courseCount)
		}
	}
	for therapy := range therapyCount {
		packet.Excess[therapy] = int32(math.Floor(evidence.StratumScale*excess[therapy] + 0.5))
		packet.Overlap[therapy] = int32(math.Floor(evidence.StratumScale*overlap[therapy] + 0.5))
	}
	return packet
}
