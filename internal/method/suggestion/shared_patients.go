package suggestion

import (
	"cmp"
	"math"
	"slices"

	"tolvera.example/oncopool/internal/method/evidence"
)

// countImprobablyEqual returns the size of the largest group of packets with equal counts that chance can hardly explain, or 0.
//
// Let q bound the probability of those counts. If a group of k counts only when C(n, k)·q^(k−1) is below
// sharedPatientsRisk, then n independent sites have such a group of k with less than that probability.
func countImprobablyEqual(packets []*evidence.Packet) (largestSize int) {
	for packet, size := range countEqualPackets(listPossiblyEqual(packets)) {
		probability, risk := boundPacketProbability(packet), float64(len(packets))
		for count := 2; count <= size; count++ {
			risk = float64(float64(risk*probability)*float64(len(packets)-count+1)) / float64(count)
		}
		if risk < sharedPatientsRisk {
			largestSize = max(largestSize, size)
		}
	}
	return largestSize
}

// listPossiblyEqual returns the packets without noise whose counts have the hash of another one's. Sorting all of them would cost several times as much.
func listPossiblyEqual(packets []*evidence.Packet) (candidates []*evidence.Packet) {
	const hashBitCount, multiplier = 13, 0x9e3779b1
	var occurrenceCounts [1 << hashBitCount]uint8
	hashes := make([]uint16, len(packets))
	for index, packet := range packets {
		hash := uint32(packet.PatientCount)
		for therapy, responders := range packet.Responders {
			hash = (hash + uint32(responders)<<8 + uint32(packet.NonResponders[therapy])) * multiplier
		}
		hashes[index] = uint16(hash >> (32 - hashBitCount))
		occurrenceCounts[hashes[index]] = min(occurrenceCounts[hashes[index]]+1, 2)
	}
	for index, packet := range packets {
		if occurrenceCounts[hashes[index]] > 1 && packet.NoiseVariance == 0 {
			candidates = append(candidates, packet)
		}
	}
	return candidates
}

// countEqualPackets returns, for each group of packets with equal patient and outcome counts, one packet and its size. It reorders packets.
func countEqualPackets(packets []*evidence.Packet) map[*evidence.Packet]int {
	slices.SortFunc(packets, compareCounts)
	sizes := map[*evidence.Packet]int{}
	for first, index := 0, 1; index < len(packets); index++ {
		if compareCounts(packets[first], packets[index]) == 0 {
			sizes[packets[first]] = index - first + 1
		} else {
			first = index
		}
	}
	return sizes
}

func compareCounts(a, b *evidence.Packet) int {
	if a.PatientCount != b.PatientCount {
		return cmp.Compare(a.PatientCount, b.PatientCount)
	}
	if order := slices.Compare(a.Responders, b.Responders); order != 0 {
		return order
	}
	return slices.Compare(a.NonResponders, b.NonResponders)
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
