package suggestion

import (
	"sync"

	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/method/frozen/internal/document"
	"tolvera.example/oncopool/internal/method/frozen/internal/posterior"
)

// pool holds what follows from the packets of one query, whatever the states of the other sites.
type pool struct {
	packets  []*evidence.Packet
	sums     *posterior.Sums
	heardFit *posterior.Posterior
	// getEarlierFit returns the posterior of the packets' earlier endpoint.
	getEarlierFit func() *posterior.Posterior
	// combinationCounts and exactCourseCounts are summed over the packets without noise.
	combinationCounts, exactCourseCounts [document.MaxTherapyCount]int64
	// excludingPatientCounts and alteredPatientCounts sum the patients of the packets with a therapy's bit in Excluded, and in MostlyAltered.
	excludingPatientCounts, alteredPatientCounts [document.MaxTherapyCount]int64
	// getEqualPacketCount returns the result of countImprobablyEqual.
	getEqualPacketCount func() int
}

func newPool(packets []*evidence.Packet, scope posterior.Scope, sums *posterior.Sums) *pool {
	p := &pool{packets: packets, sums: sums}
	p.heardFit = posterior.Fit(p.sums)
	p.combinationCounts, p.exactCourseCounts = document.CountCombinations(packets)
	var earlierPackets []*evidence.Packet
	for _, packet := range packets {
		for therapy := range document.TherapySet(packet.Excluded).All() {
			p.excludingPatientCounts[therapy] += int64(packet.PatientCount)
		}
		for therapy := range document.TherapySet(packet.MostlyAltered).All() {
			p.alteredPatientCounts[therapy] += int64(packet.PatientCount)
		}
		if packet.Earlier != nil {
			earlierPackets = append(earlierPackets, packet.Earlier)
		}
	}
	p.getEarlierFit = sync.OnceValue(func() *posterior.Posterior { return posterior.Fit(posterior.Summarize(earlierPackets, scope)) })
	p.getEqualPacketCount = sync.OnceValue(func() int { return countImprobablyEqual(packets) })
	return p
}
