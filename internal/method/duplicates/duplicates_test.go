package duplicates

import (
	"encoding/hex"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"tolvera.example/oncopool/internal/testbed/require"
)

var testKey = []byte("0123456789abcdef0123456789abcdef")

func drawRecords(random *rand.Rand, patientCount int, distinctCount uint64) []Record {
	const recordsPerStratum = 8
	records := make([]Record, patientCount)
	for index := range records {
		number := random.Uint64N(distinctCount)
		records[index] = Record{Hash: rand.NewPCG(number, 0).Uint64(), StratumHash: rand.NewPCG(number/recordsPerStratum, 1).Uint64()}
	}
	return records
}

func omitShare(random *rand.Rand, records []Record, share float64) []Record {
	return slices.DeleteFunc(slices.Clone(records), func(Record) bool { return random.Float64() < share })
}

func TestCopiesAreGroupedAndSamplesOfOnePopulationAreNot(t *testing.T) {
	for _, test := range []struct {
		distinctCount uint64
		omittedShare  float64
	}{{4, 0}, {30, 0}, {100, 0.005}, {300, 0.03}, {1500, 0.08}, {5000, 0.1}, {1 << 40, 0.2}} {
		random := rand.New(rand.NewPCG(test.distinctCount, 1))
		warehouse := drawRecords(random, 2400, test.distinctCount)
		var sketches []Sketch
		for range 3 {
			sketches = append(sketches, ComputeSketch(testKey, omitShare(random, warehouse, test.omittedShare)))
		}
		for range 40 {
			sketches = append(sketches, ComputeSketch(testKey, drawRecords(random, 2400, test.distinctCount)))
		}
		if actual := listDuplicates(sketches); !reflect.DeepEqual(actual, append([][]int{{1, 2}, {0, 2}, {0, 1}}, make([][]int, 40)...)) {
			t.Errorf("%+v: duplicates = %v; expected only the three copies", test, actual)
		}
	}
}

func TestSitesWithoutAComparableSketchJoinNoGroup(t *testing.T) {
	records := drawRecords(rand.New(rand.NewPCG(1, 1)), MinPatientCount, 1<<40)
	sketch, small := ComputeSketch(testKey, records), ComputeSketch(testKey, records[1:])
	sketches := []Sketch{small, sketch, small, ComputeSketch(nil, records), ComputeSketch([]byte("another key"), records), sketch[1:], sketch}
	if actual := listDuplicates(sketches); !reflect.DeepEqual(actual, [][]int{1: {6}, 6: {1}}) {
		t.Errorf("duplicates = %v; expected only sites 1 and 6", actual)
	}
}

func TestCommonRecordsAreDuplicatesOnlyIfShared(t *testing.T) {
	for _, size := range []struct{ patientCount, distinctCount int }{{3000, 48}, {100_000, 48}, {1200, 200}, {20_000, 480}, {100_000, 480}, {3000, 1500}} {
		random := rand.New(rand.NewPCG(uint64(size.patientCount), uint64(size.distinctCount)))
		warehouse := drawRecords(random, size.patientCount*11/10, uint64(size.distinctCount))
		records := warehouse[:size.patientCount]
		sketch := ComputeSketch(testKey, records)
		for _, test := range []struct {
			name        string
			other       []Record
			isDuplicate bool
		}{
			{"one more record", append(slices.Clone(records), Record{Hash: 1, StratumHash: 1}), true},
			{"a further cohort", append(slices.Repeat([]Record{{Hash: 1, StratumHash: 1}, {Hash: 2, StratumHash: 1}}, size.patientCount/20), records...), true},
			{"8% more with unique records", append(drawRecords(random, size.patientCount*8/100, 1<<40), records...), true},
			{"90% of the patients", omitShare(random, records, 0.1), true},
			{"90% shared and 10% own", warehouse[size.patientCount/10:], true},
			{"an independent sample", drawRecords(random, size.patientCount, uint64(size.distinctCount)), false},
			{"twice each count", slices.Repeat(records, 2), false},
		} {
			if actual := areDuplicates(sketch, ComputeSketch(testKey, test.other)); actual != test.isDuplicate {
				t.Errorf("%+v, %s: duplicates = %v; expected %v", size, test.name, actual, test.isDuplicate)
			}
		}
	}
}

func TestIndependentSitesWithFewDistinctRecordsAreNoDuplicates(t *testing.T) {
	for _, distinctCount := range []uint64{1, 2, 3, 4, 6, 12} {
		random := rand.New(rand.NewPCG(distinctCount, 2))
		var sketches []Sketch
		for range 80 {
			sketches = append(sketches, ComputeSketch(testKey, drawRecords(random, MinPatientCount+random.IntN(80), distinctCount)))
		}
		if actual := listDuplicates(sketches); actual != nil {
			t.Errorf("%d distinct records: duplicates = %v; expected none", distinctCount, actual)
		}
	}
}

func TestChainOfOverlappingSitesHasOnlyDirectDuplicates(t *testing.T) {
	warehouse := drawRecords(rand.New(rand.NewPCG(1, 3)), 3200, 1<<40)
	var sketches []Sketch
	for index := range 4 {
		sketches = append(sketches, ComputeSketch(testKey, warehouse[400*index:][:2000]))
	}
	if actual, expected := listDuplicates(sketches), [][]int{{1}, {0, 2}, {1, 3}, {2}}; !reflect.DeepEqual(actual, expected) {
		t.Errorf("duplicates = %v; expected %v", actual, expected)
	}
}

// A roster holds the sketches of sites that run an earlier release, or that have been offline since.
func TestSketchMatchesThatOfAnEarlierRelease(t *testing.T) {
	const earlierSketchHex = "b015fefdea888a9553d673a2fb492669a7a50278b8aec112bf0849b2d82e8a8690910878bf745ad87332ea00e6eb18aa68bb2a7a8a21fb5a059b97c884ea8047"
	earlier, err := hex.DecodeString(earlierSketchHex)
	current := ComputeSketch(testKey, drawRecords(rand.New(rand.NewPCG(1, 4)), 3000, 48))
	if err != nil || len(current) != extendedSketchSize || ComputeDistance(earlier, current) != 0 || !areDuplicates(earlier, current) {
		t.Errorf("sketch = %x, error %v; expected an extension of %s", current, err, earlierSketchHex)
	}
}

func TestFaultModelNearCopyWithFewDistinctRecords(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 5))
	records := drawRecords(random, 3000, 8)
	require.Equal(t, areDuplicates(ComputeSketch(testKey, records), ComputeSketch(testKey, omitShare(random, records, 0.1))), false)
}

func listDuplicates(fullSketches []Sketch) [][]int {
	sketches := make([]Sketches, len(fullSketches))
	for index, sketch := range fullSketches {
		sketches[index].Full = sketch
	}
	return ListDuplicates(sketches, nil)
}
