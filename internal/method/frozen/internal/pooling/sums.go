// Package pooling combines the response counts of many sites into one estimate per therapy.
//
// The package is pure and exactly reproducible: it uses only + − × ÷ and square root, in a fixed
// order. Every product is wrapped in float64(), which forbids the compiler to fuse it with an
// addition. tools/answer_verifier/method-2.md and method-3.md specify each operation. Saved answers depend on
// each result, so none may change.
package pooling

import (
	"math/bits"

	"tolvera.example/oncopool/internal/method/evidence"
)

const bucketCount = 6

// bucket holds the sums over the sites whose course count n for one therapy is in one size class.
// All but noise are sums of integers, exact in float64 up to 2^53.
type bucket struct {
	siteCount float64 // K
	n, r      float64 // N, R
	nn        float64 // Σn²
	nr        float64 // Σnr
	rr        float64 // Σr²
	noise     float64 // S
}

// therapySums holds everything that the fit needs to know about one therapy.
type therapySums struct {
	buckets      [bucketCount]bucket
	patientCount int64
	siteCount    int
}

// getBucketIndex returns the size class of a site with courseCount courses of one therapy:
// below 16, 64, 256, 1024 or 4096, or the rest.
func getBucketIndex(courseCount int64) int {
	return min((bits.Len64(uint64(max(courseCount, 15)))-3)/2, bucketCount-1)
}

// sumCounts reduces packets to per-therapy bucket sums.
func sumCounts(packets []*evidence.Packet, therapyCount int) []therapySums {
	sums := make([]therapySums, therapyCount)
	for _, site := range packets {
		responders, nonResponders := site.Responders[:therapyCount], site.NonResponders[:therapyCount]
		// A site with noise is in a bucket whatever its count.
		var minSiteCount int64
		noiseVariance, mask := float64(site.NoiseVariance), site.ComputeTherapyMask()
		if site.NoiseVariance != 0 {
			minSiteCount, mask = 1, 1<<therapyCount-1
		}
		for ; mask != 0; mask &= mask - 1 {
			therapy := bits.TrailingZeros64(mask)
			responderCount := int64(responders[therapy])
			courseCount := responderCount + int64(nonResponders[therapy])
			siteCount := int64(uint64(-courseCount) >> 63) // 1 if courseCount is positive
			sum := &sums[therapy]
			sum.patientCount += courseCount
			sum.siteCount += int(siteCount)
			n, r := float64(courseCount), float64(responderCount)
			b := &sum.buckets[getBucketIndex(courseCount)]
			b.siteCount += float64(siteCount | minSiteCount)
			b.n += n
			b.r += r
			b.nn += float64(n * n)
			b.nr += float64(n * r)
			b.rr += float64(r * r)
			b.noise += noiseVariance
		}
	}
	return sums
}

// listNonzeroIndexes has no branch on a count, which the processor could not predict.
func listNonzeroIndexes(buffer *[maxTherapyCount]int, counts []int32) []int {
	length := 0
	for index, count := range counts {
		buffer[length] = index
		length += int(uint32(count|-count) >> 31)
	}
	return buffer[:length]
}
