package disclosure

import (
	"math/bits"
	"math/rand/v2"
	"testing"

	"tolvera.example/oncopool/internal/site/cohort"
)

func TestCrowdedHistoryFindsEveryConflictAmongFewCandidates(t *testing.T) {
	const patientCount, releaseCount = 40, 12_000
	random, h := rand.New(rand.NewPCG(1, 2)), newHistory(patientCount, nil)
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
		h.addRelease(&s, cohort.Query{})
		patientMasks = append(patientMasks, patientMask)
	}
	for _, lists := range h.candidates {
		for _, list := range lists {
			if len(list) >= maxCandidateCount {
				t.Fatalf("a list has %d candidates, expected fewer than %d", len(list), maxCandidateCount)
			}
		}
	}
	for _, patientMask := range patientMasks[:3000] {
		for range 1 + random.IntN(2) {
			patientMask ^= 1 << random.IntN(patientCount)
		}
		if bits.OnesCount64(patientMask) < minDistance {
			continue
		}
		s, isFound := newMaskSketch(patientMask), map[*release]bool{}
		for _, c := range h.appendConflicts(nil, &s, func(*release) bool { return true }) {
			isFound[c.release] = true
		}
		for index, other := range patientMasks {
			if bits.OnesCount64(patientMask^other) < minDistance && !isFound[h.getRelease(uint32(index))] {
				t.Fatalf("the patients %b have no conflict with %b", patientMask, other)
			}
		}
	}
}
