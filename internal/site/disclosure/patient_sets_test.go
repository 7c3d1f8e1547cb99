package disclosure

import (
	"math/bits"
	"math/rand/v2"
	"testing"

	"tolvera.example/oncopool/internal/site/cohort"
)

func TestCrowdedHistoryFindsEveryConflictAmongFewCandidates(t *testing.T) {
	const patientCount, releaseCount = 40, 12_000
	random, h := rand.New(rand.NewPCG(1, 2)), newHistory(patientCount, nil, false, pagingOptions{t.TempDir(), 1 << 16})
	newMaskSketch := func(patientMask uint64) sketch {
		var rows []cohort.Row
		for ; patientMask != 0; patientMask &= patientMask - 1 {
			rows = append(rows, cohort.Row{Patient: uint32(bits.TrailingZeros64(patientMask))})
		}
		return newSketch(rows, 0, 0)
	}
	var patientMasks []uint64
	for range releaseCount {
		var patientMask uint64
		for _, patient := range random.Perm(patientCount)[:3+random.IntN(26)] {
			patientMask |= 1 << patient
		}
		s := newMaskSketch(patientMask)
		if len(patientMasks)%200 == 0 {
			s.ClassHashes = [minDistance]uint32{} // as in format 3
		}
		h.addRelease(&s, cohort.Query{}, 0, nil)
		patientMasks = append(patientMasks, patientMask)
	}
	maxCandidateCount := 0
	for _, patientMask := range patientMasks[:3000] {
		for range 1 + random.IntN(2) {
			patientMask ^= 1 << random.IntN(patientCount)
		}
		if bits.OnesCount64(patientMask) < minDistance {
			continue
		}
		s, isFound := newMaskSketch(patientMask), map[uint32]bool{}
		for _, c := range h.appendConflicts(nil, &s, func(releaseReference) bool { return true }) {
			isFound[c.index] = true
		}
		var candidates []uint32
		for _, key := range h.patientSets.keys {
			candidates = h.patientSets.indexesOf.appendValues(candidates, key)
		}
		maxCandidateCount = max(maxCandidateCount, len(candidates))
		for index, other := range patientMasks {
			if bits.OnesCount64(patientMask^other) < minDistance && !isFound[uint32(index)] {
				t.Fatalf("the patients %b have no conflict with %b", patientMask, other)
			}
		}
	}
	// The earlier lists by patient had up to 6 times 127 candidates, beside those that they had overflowed.
	if maxCandidateCount > 6*127 {
		t.Errorf("a search reads %d candidates, expected at most %d", maxCandidateCount, 6*127)
	}
}
