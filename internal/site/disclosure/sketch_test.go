package disclosure

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"tolvera.example/oncopool/internal/site/cohort"
)

// listRows returns one course per patient, with the given attributes.
func listRows(attributesOf map[uint32]cohort.Attributes) []cohort.Row {
	var rows []cohort.Row
	for _, patient := range slices.Sorted(maps.Keys(attributesOf)) {
		rows = append(rows, cohort.Row{Patient: patient, Attributes: attributesOf[patient]})
	}
	return rows
}

func TestSketchComparisonsEqualSetComparisons(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	version := buildVersion(t, nil, nil)
	for range 20_000 {
		// The largest range makes the sums wrap around and the square root inexact.
		patientRange := pickRandom[uint32](random, 30, 1000, 3*cohort.MaxCourseCount)
		first := map[uint32]cohort.Attributes{}
		for count := 8 + random.IntN(pickRandom(random, 1, 10, 200)); count > 0 || len(first) < 8; count-- {
			first[random.Uint32N(patientRange)] = 1
		}
		second, changed := maps.Clone(first), maps.Clone(first)
		patients := slices.Sorted(maps.Keys(first))
		random.Shuffle(len(patients), func(i, j int) { patients[i], patients[j] = patients[j], patients[i] })
		extra := slices.Sorted(slices.Values(patients[:random.IntN(4)]))
		for missingCount := random.IntN(4); missingCount > 0; missingCount-- {
			second[random.Uint32N(patientRange)] = 1
		}
		distance := len(extra) + len(second) - len(first)
		for _, patient := range extra {
			delete(second, patient)
			changed[patient] = 2
		}
		a, b := newSketch(listRows(first), 0, 0), newSketch(listRows(second), 0, 0)
		d, isNear := a.comparePatients(b.patientSums)
		if isNear != (distance < minDistance) {
			t.Fatalf("distance %d: isNear = %v", distance, isNear)
		}
		if isNear && (!areMasksNear(a.Mask, b.Mask) || d.getDistance() != distance || !slices.Equal(slices.Sorted(slices.Values(d.getExtra())), extra)) {
			t.Fatalf("got %+v, expected distance %d with the extra patients %v", d, distance, extra)
		}
		firstMoments, changedMoments := version.computeMoments(listRows(first)), version.computeMoments(listRows(changed))
		if isNear := areMomentsNear(&firstMoments.results, &changedMoments.results); isNear != (len(extra) == 1 || len(extra) == 2) {
			t.Fatalf("%d patients with other courses: areMomentsNear = %v", len(extra), isNear)
		}
	}
}

func TestRecordTableEqualsMap(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	for _, count := range []int{0, 1, 2, 5000} {
		var builder recordBuilder
		expected := map[uint64][]byte{}
		for index := range count {
			hash := pickRandom(random, random.Uint64(), random.Uint64(), uint64(index), ^uint64(index))
			expected[hash] = slices.Repeat([]byte{byte(index)}, index%200)
			builder.addRecord(hash, expected[hash])
		}
		table := builder.buildTable()
		for hash, record := range expected {
			if actual, isFound := table.findRecord(hash); !isFound || !slices.Equal(actual, record) {
				t.Fatalf("hash %x: got %v, %v, expected %v", hash, actual, isFound, record)
			}
		}
		for range 100 {
			if _, isFound := table.findRecord(random.Uint64()); isFound {
				t.Fatal("found a hash that was not added")
			}
		}
	}
}
