package sensitivity

import (
	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/method/frozen/internal/document"
	"tolvera.example/oncopool/internal/method/frozen/internal/posterior"
)

// refitPosterior puts the unusual patients at the largest sites. Unlike an update, it finds what a site
// does to the disagreement between sites, and to an adjustment for case mix that rests on few comparisons.
func (c *Completion) refitPosterior(fit *posterior.Posterior) *posterior.Posterior {
	var packets []*evidence.Packet
	remainingCount := c.unusualCount
	for _, bound := range c.bounds {
		patientCount := min(bound, remainingCount)
		if patientCount == 0 {
			break
		}
		packets = append(packets, newOpposingPacket(len(fit.Estimates), int32(patientCount), c.raised, c.lowered))
		remainingCount -= patientCount
	}
	refitted, factor := fit.Refit(packets, 0), refitVarianceRatio
	if !c.opposesSuggestion {
		factor = 1 / factor
	}
	refitted.Covariance = scaleCovariance(refitted.Covariance, func(int, int) float64 { return factor })
	return refitted
}

// newOpposingPacket returns an exact packet of one stratum, in which each patient had a success with every one of raised and a failure with every one of lowered.
func newOpposingPacket(therapyCount int, patientCount int32, raised, lowered document.TherapySet) *evidence.Packet {
	newCounts := func() []int32 { return make([]int32, therapyCount) }
	packet := &evidence.Packet{PatientCount: patientCount, Responders: newCounts(), NonResponders: newCounts(), Excess: newCounts(), Overlap: newCounts()}
	raisedCount, usedCount := int32(raised.Count()), int32((raised | lowered).Count())
	for therapy := range (raised | lowered).All() {
		packet.Overlap[therapy] = evidence.StratumScale * patientCount * (usedCount - 1) / usedCount
		if raised.Contains(therapy) {
			packet.Responders[therapy], packet.Excess[therapy] = patientCount, evidence.StratumScale*patientCount*(usedCount-raisedCount)/usedCount
		} else {
			packet.NonResponders[therapy], packet.Excess[therapy] = patientCount, -(evidence.StratumScale * patientCount * raisedCount / usedCount)
		}
	}
	return packet
}
