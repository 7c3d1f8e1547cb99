package suggestion

import (
	"crypto/sha256"
	"encoding/binary"
	"math"

	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/method/frozen/internal/document"
	"tolvera.example/oncopool/internal/method/frozen/internal/pooling"
	"tolvera.example/oncopool/internal/method/frozen/internal/posterior"
)

// An answer shows each rate with a pseudorandom offset, and rounded. With exact rates, the
// difference of two answers, across an import or an outage, isolates a patient's outcome.

// priorCourseCount is about the number of courses that the priors are worth.
const priorCourseCount = 3

// Offset determines how one therapy's rate is coarsened.
type Offset struct {
	// key determines the variate. It is the same whenever the rate is, so that repeated queries give nothing to average.
	key uint64
	// count is the therapy's effective course count.
	count float64
}

// ListOffsets returns the offset of each therapy in fit, which is the posterior of packets for patientBlock. The rates of one
// cancer type have their own variates, which would otherwise show in the rates of the other types, and could be subtracted.
func ListOffsets(fit *posterior.Posterior, packets []*evidence.Packet, patientBlock string) []Offset {
	var blockKey uint64
	if fit.IsForOwnType {
		digest := sha256.Sum256([]byte(patientBlock))
		blockKey = binary.BigEndian.Uint64(digest[:])
	}
	offsets := make([]Offset, len(fit.Estimates))
	for therapy, key := range pooling.ComputeOffsetKeys(packets, len(offsets)) {
		count := fit.Estimates[therapy].EffectiveCount
		if fit.IsForOwnType { // The other types lessen the effect of one outcome too.
			count = max(count, fit.Estimates[therapy].EquivalentCount-priorCourseCount)
		}
		offsets[therapy] = Offset{key + blockKey, count}
	}
	return offsets
}

// ComputeDeviation returns the standard deviation of the offset. One outcome moves an extreme
// rate as far as any other, so it follows the sampling deviation of a rate of one half.
func (o Offset) ComputeDeviation() float64 {
	count := document.RoundCount(o.count + priorCourseCount)
	return float64(offsetZ * min(0.5/math.Sqrt(count), maxOffsetCourses/count))
}

// GetStepCount returns the number of steps between the shown rates 0 and 1.
func (o Offset) GetStepCount() float64 { return document.GetStepCount(o.count) }

func (o Offset) coarsenRate(rate float64, variateIndex int) float64 {
	shifted := rate + float64(o.ComputeDeviation()*pooling.DrawOffsetVariate(o.key, variateIndex))
	return document.RoundToStep(min(max(shifted, 0), 1), o.GetStepCount())
}
