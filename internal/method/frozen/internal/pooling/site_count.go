package pooling

import (
	"math"

	"tolvera.example/oncopool/internal/method/evidence"
)

// NoisySitesZ is the number of standard deviations by which noisy counts must show that a site, or a further one, has a therapy.
const NoisySitesZ = 3

// SecureSitesZ replaces it for AdjustedEstimate.SecureSiteCount.
const SecureSitesZ = 4.5

// countSites sets each ComparingSiteCount and SecureSiteCount, and removes from Pooled.SiteCount the sites whose courses can be noise alone.
func (f *Fit) countSites(isSingleStratum bool) {
	var noisyCourses, largestNoisyCourses [maxTherapyCount]int64
	var noisySiteCounts [maxTherapyCount]int
	var variance int64
	for _, packet := range f.Packets {
		if packet.NoiseVariance == 0 {
			for therapy, overlap := range packet.Overlap {
				f.Estimates[therapy].ComparingSiteCount += int(min(overlap, 1))
			}
			continue
		}
		variance += 2 * int64(packet.NoiseVariance)
		for therapy := range f.Estimates {
			count := getCourseCount(packet, therapy)
			noisyCourses[therapy], largestNoisyCourses[therapy] = noisyCourses[therapy]+count, max(largestNoisyCourses[therapy], count)
			if count > 0 {
				noisySiteCounts[therapy]++
			}
		}
	}
	countRealSites := func(therapy int, z float64) int {
		switch threshold := float64(z * math.Sqrt(float64(variance))); {
		case float64(noisyCourses[therapy]) < threshold:
			return 0
		case float64(noisyCourses[therapy]-largestNoisyCourses[therapy]) < threshold:
			return 1
		}
		return noisySiteCounts[therapy]
	}
	for therapy := range f.Estimates {
		exactSiteCount, realSiteCount := f.Estimates[therapy].Pooled.SiteCount-noisySiteCounts[therapy], countRealSites(therapy, NoisySitesZ)
		f.Estimates[therapy].Pooled.SiteCount, f.Estimates[therapy].SecureSiteCount = exactSiteCount+realSiteCount, exactSiteCount+countRealSites(therapy, SecureSitesZ)
		if isSingleStratum {
			f.Estimates[therapy].ComparingSiteCount += realSiteCount
		}
	}
}

func getCourseCount(packet *evidence.Packet, therapy int) int64 {
	return int64(packet.Responders[therapy]) + int64(packet.NonResponders[therapy])
}
