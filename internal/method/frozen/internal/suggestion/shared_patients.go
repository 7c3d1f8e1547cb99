package suggestion

import (
	"cmp"
	"math"
	"math/bits"
	"slices"

	"tolvera.example/oncopool/internal/method/evidence"
)

// countImprobablyEqual returns the size of the largest group of packets with equal counts that chance can hardly explain, or 0.
//
// Let q bound the probability of those counts. If a group of k counts only when C(n, k)·q^(k−1) is below
// sharedPatientsRisk, then n independent sites have such a group of k with less than that probability.
func countImprobablyEqual(packets []*evidence.Packet) (largestSize int) {
	for _, group := range groupEqualPackets(packets) {
		size := int(group.size)
		if size <= max(largestSize, 1) {
			continue
		}
		probability, risk := boundPacketProbability(group.first), float64(len(packets))
		for count := 2; count <= size; count++ {
			risk = float64(float64(risk*probability)*float64(len(packets)-count+1)) / float64(count)
		}
		if risk < sharedPatientsRisk {
			largestSize = size
		}
	}
	return largestSize
}

// equalPackets is a group of packets with equal patient and outcome counts.
type equalPackets struct {
	first *evidence.Packet
	hash  uint32
	size  int32
}

// groupEqualPackets returns the groups of the packets without noise, among elements of size 0. The result is a hash table with linear probing.
func groupEqualPackets(packets []*evidence.Packet) []equalPackets {
	const multiplier = 0x9e3779b1
	indexBitCount := bits.Len(uint(len(packets) + len(packets)/4))
	groups := make([]equalPackets, 1<<indexBitCount)
	for _, packet := range packets {
		if packet.NoiseVariance != 0 {
			continue
		}
		hash := uint32(packet.PatientCount)
		for therapy, responders := range packet.Responders {
			hash = (hash + uint32(responders)<<8 + uint32(packet.NonResponders[therapy])) * multiplier
		}
		index := int(hash >> (32 - indexBitCount))
		for groups[index].size > 0 && (groups[index].hash != hash || !haveEqualCounts(groups[index].first, packet)) {
			index = (index + 1) & (len(groups) - 1)
		}
		groups[index] = equalPackets{cmp.Or(groups[index].first, packet), hash, groups[index].size + 1}
	}
	return groups
}

func haveEqualCounts(a, b *evidence.Packet) bool {
	return a.PatientCount == b.PatientCount && slices.Equal(a.Responders, b.Responders) && slices.Equal(a.NonResponders, b.NonResponders)
}

// boundPacketProbability returns about the highest probability that a site can have of sending the counts of packet:
// Stirling's approximation of the multinomial probability at the packet's own shares, times that of its size.
// Larger packets are rarer, so the k-th possible size has at most 1/k.
func boundPacketProbability(packet *evidence.Packet) float64 {
	const twoPi = 6.28
	var seen [][2]int32
	courseCount, product := 0.0, 1.0
	for therapy, responders := range packet.Responders {
		outcomes := [2]int32{responders, packet.NonResponders[therapy]}
		if slices.Contains(seen, outcomes) { // The classes of one regimen repeat its counts.
			continue
		}
		seen = append(seen, outcomes)
		for _, count := range outcomes {
			courseCount, product = courseCount+float64(count), float64(product*max(float64(twoPi*float64(count)), 1))
		}
	}
	return math.Sqrt(float64(twoPi*courseCount)/product) / float64(packet.PatientCount-evidence.MinPatientCount+1)
}
