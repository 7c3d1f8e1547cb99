// Package duplicates finds sites that hold nearly the same patient records, such as several
// hospitals of a health system that load one warehouse. journal/duplicate-sites.md has the figures.
package duplicates

import (
	"crypto/hmac"
	"crypto/sha512"
	"encoding/binary"
	"math"
	"math/bits"
	"slices"
)

const (
	// MinPatientCount is the size below which a site has no sketch and always counts.
	MinPatientCount = 1000
	// SketchSize is the length of the plain part of a Sketch in bytes. Rosters hold those of earlier releases, so its formula is frozen.
	SketchSize = sha512.Size
	// SketchVersion is 1 from the release that computes extensions and digests.
	SketchVersion = 1
	// minRecordCount is the number of distinct records below which independent sites can have equal counts by chance.
	minRecordCount = 4

	bitCount = 8 * SketchSize
	// maxDistance is the largest Hamming distance between duplicates. It corresponds to 71% of shared features.
	maxDistance = bitCount / 4
	// bucketWidth is the resolution of a record's patient count, in standard deviations of a Poisson count.
	// Two independent samples of one population then share under 45% of their features, however common the records are.
	bucketWidth = 1.2
	// fullWidthRecordCount is the number of distinct records below which the buckets narrow in
	// proportion, because a few features can agree by chance.
	fullWidthRecordCount = 200
)

// Sketch is a keyed SimHash of a site's records. Each bit is the sign of a sum over all of them,
// so no bit belongs to one patient. It is empty for a site that always counts.
// It has a plain part of SketchSize bytes, then an extension if the site's records repeat, and then a digest.
type Sketch []byte

// Sketches holds the sketches of one site. Two sites are duplicates if either kind shows it.
type Sketches struct {
	// Full covers the records as the import stored them.
	Full Sketch
	// Stable omits what another release or vocabulary derives differently from the same export, and has no digest. It is nil if it equals Full.
	Stable Sketch
}

// Equal reports whether both kinds are equal.
func (s Sketches) Equal(other Sketches) bool {
	return slices.Equal(s.Full, other.Full) && slices.Equal(s.Stable, other.Stable)
}

func (s Sketches) getStable() Sketch {
	if len(s.Stable) == 0 {
		return s.Full
	}
	return s.Stable
}

func (s Sketches) isDuplicateOf(other Sketches) bool {
	return areDuplicates(s.Full, other.Full) || len(s.Stable)+len(other.Stable) > 0 && areDuplicates(s.getStable(), other.getStable())
}

// Record identifies the record of one patient. Its hashes must not depend on patient ids or on the site.
type Record struct {
	Hash uint64
	// StratumHash is equal for the records that differ only in treatments and outcomes.
	StratumHash uint64
}

// ComputeSketch returns the sketch of a site with one element of records per patient.
// The result is nil without catalogKey, or below MinPatientCount or minRecordCount.
func ComputeSketch(catalogKey []byte, records []Record) Sketch {
	patientCounts := map[Record]int{}
	for _, record := range records {
		patientCounts[record]++
	}
	if len(catalogKey) == 0 || len(records) < MinPatientCount || len(patientCounts) < minRecordCount {
		return nil
	}
	sketch := computePlainSketch(catalogKey, patientCounts)
	if needsExtension(patientCounts, len(records)) {
		return appendExtension(sketch, catalogKey, patientCounts, len(records))
	}
	return sketch
}

func computePlainSketch(catalogKey []byte, patientCounts map[Record]int) Sketch {
	width := bucketWidth * min(1, float64(len(patientCounts))/fullWidthRecordCount)
	mac := hmac.New(sha512.New, catalogKey)
	var setCounts [bitCount]int
	var buffer []byte
	for record, patientCount := range patientCounts {
		// Twice the square root of a Poisson count has a standard deviation of about 1.
		// The offset gives each record its own bucket boundaries.
		offset := float64(uint32(record.Hash)) / (1 << 32)
		bucket := uint64(2*math.Sqrt(float64(patientCount))/width + offset)
		buffer = binary.BigEndian.AppendUint64(append(buffer[:0], "duplicate sketch:"...), record.Hash)
		buffer = binary.BigEndian.AppendUint64(buffer, bucket)
		mac.Reset()
		mac.Write(buffer)
		buffer = mac.Sum(buffer[:0])
		for bit := range setCounts {
			setCounts[bit] += int(buffer[bit/8] >> (bit % 8) & 1)
		}
	}
	return appendMajorityBits(nil, setCounts[:], len(patientCounts))
}

// appendMajorityBits appends one bit for each of setCounts, which is set if it is over half of totalWeight.
func appendMajorityBits(sketch Sketch, setCounts []int, totalWeight int) Sketch {
	start := len(sketch)
	sketch = append(sketch, make([]byte, len(setCounts)/8)...)
	for bit, setCount := range setCounts {
		// Ties alternate. Otherwise unrelated sketches of few records would agree in most bits.
		if 2*setCount+bit%2 > totalWeight {
			sketch[start+bit/8] |= 1 << (bit % 8)
		}
	}
	return sketch
}

// ComputeDistance returns the Hamming distance between the plain parts of two sketches.
func ComputeDistance(first, second Sketch) int {
	return countDifferentBits(first[:SketchSize], second[:SketchSize])
}

// countDifferentBits requires equal lengths that are a multiple of 8.
func countDifferentBits(first, second []byte) (count int) {
	for offset := 0; offset < len(first); offset += 8 {
		count += bits.OnesCount64(binary.LittleEndian.Uint64(first[offset:]) ^ binary.LittleEndian.Uint64(second[offset:]))
	}
	return count
}

// areDuplicates compares the extensions if both sketches have one, because the plain sketch fails for common records.
func areDuplicates(first, second Sketch) bool {
	if min(len(first), len(second)) < SketchSize {
		return false
	}
	if len(first) >= extendedSketchSize && len(second) >= extendedSketchSize {
		return haveSimilarExtensions(first[:extendedSketchSize], second[:extendedSketchSize])
	}
	return ComputeDistance(first, second) <= maxDistance
}

// ListDuplicates returns, for each of sketches, the ascending indexes of its duplicates, or nil if there is no pair.
// The relation is not transitive. A sketch below SketchSize has no duplicate.
//
// isSettled is nil, or marks sites of which no two are duplicates. With few other sites the time is linear, and else quadratic.
func ListDuplicates(sketches []Sketches, isSettled []bool) (duplicatesBySite [][]int) {
	for first, sketch := range sketches {
		if len(sketch.Full) < SketchSize || isSettled != nil && isSettled[first] {
			continue
		}
		for second, other := range sketches {
			if (second < first || isSettled != nil && isSettled[second]) && sketch.isDuplicateOf(other) {
				if duplicatesBySite == nil {
					duplicatesBySite = make([][]int, len(sketches))
				}
				duplicatesBySite[first], duplicatesBySite[second] = append(duplicatesBySite[first], second), append(duplicatesBySite[second], first)
			}
		}
	}
	for _, indexes := range duplicatesBySite {
		slices.Sort(indexes)
	}
	return duplicatesBySite
}
