package duplicates

import (
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
)

var testKey = []byte("0123456789abcdef0123456789abcdef")

func drawRecords(random *rand.Rand, patientCount int, distinctCount uint64) []uint64 {
	records := make([]uint64, patientCount)
	for index := range records {
		records[index] = rand.NewPCG(random.Uint64N(distinctCount), 0).Uint64()
	}
	return records
}

func omitShare(random *rand.Rand, records []uint64, share float64) []uint64 {
	return slices.DeleteFunc(slices.Clone(records), func(uint64) bool { return random.Float64() < share })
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
		groups := GroupSites(sketches)
		if len(groups) != 1 || !slices.Equal(slices.Sorted(slices.Values(groups[0])), []int{0, 1, 2}) {
			t.Errorf("%+v: groups = %v; expected only the three copies", test, groups)
		}
	}
}

func TestSitesWithoutAComparableSketchJoinNoGroup(t *testing.T) {
	records := drawRecords(rand.New(rand.NewPCG(1, 1)), MinPatientCount, 1<<40)
	sketch, small := ComputeSketch(testKey, records), ComputeSketch(testKey, records[1:])
	sketches := []Sketch{small, sketch, small, ComputeSketch(nil, records), ComputeSketch([]byte("another key"), records), sketch[1:], sketch}
	if groups := GroupSites(sketches); !reflect.DeepEqual(groups, [][]int{{1, 6}}) {
		t.Errorf("groups = %v; expected [[1 6]]", groups)
	}
}
