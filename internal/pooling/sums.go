// Package pooling combines the response counts of many sites into one estimate per therapy.
//
// The package is pure and exactly reproducible: it uses only + − × ÷ and square root, in a fixed
// order. Every product is wrapped in float64(), which forbids the compiler to fuse it with an
// addition. docs/method.md specifies each operation; a change to any result needs a new method
// version in package answer.
package pooling

// Counts is one site's contribution. Both slices are indexed by therapy.
type Counts struct {
	Responders    []int32
	NonResponders []int32
	// NoiseVariance is the variance of the noise in each count; 0 means exact counts.
	NoiseVariance float64
}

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

// getBucketIndex returns the size class of a site with courseCount courses of one therapy.
func getBucketIndex(courseCount int64) int {
	index := 0
	for limit := int64(16); index < bucketCount-1 && courseCount >= limit; limit *= 4 {
		index++
	}
	return index
}

// sumCounts reduces the sites to per-therapy bucket sums.
func sumCounts(sites []Counts, therapyCount int) []therapySums {
	sums := make([]therapySums, therapyCount)
	for siteIndex := range sites {
		site := &sites[siteIndex]
		for therapy := range sums {
			responderCount := int64(site.Responders[therapy])
			courseCount := responderCount + int64(site.NonResponders[therapy])
			if courseCount == 0 && site.NoiseVariance == 0 {
				continue
			}
			sum := &sums[therapy]
			sum.patientCount += courseCount
			if courseCount > 0 {
				sum.siteCount++
			}
			n, r := float64(courseCount), float64(responderCount)
			b := &sum.buckets[getBucketIndex(courseCount)]
			b.siteCount++
			b.n += n
			b.r += r
			b.nn += float64(n * n)
			b.nr += float64(n * r)
			b.rr += float64(r * r)
			b.noise += site.NoiseVariance
		}
	}
	return sums
}
