package cohort

import (
	"cmp"
	"maps"
	"slices"

	"github.com/cespare/xxhash/v2"

	"tolvera.example/oncopool/internal/method/drug"
	"tolvera.example/oncopool/internal/method/profile"
)

// Refinement is the one value that a profile has among refiningDimensions. The zero value stands for none.
type Refinement struct {
	Dimension profile.Dimension
	Value     string
}

var refiningDimensions = [...]profile.Dimension{profile.DimensionAfter, profile.DimensionECOG}

// minRefinedFloor is the lowest floor of a profile with a refinement.
var minRefinedFloor = min(profile.Dimensions[profile.DimensionAfter].MinFloor, profile.Dimensions[profile.DimensionECOG].MinFloor)

// background holds the fields of the same names in Course. They are exported for encoding/gob.
type background struct {
	EarlierDrugs []string
	ECOG         string
}

// listRefinements returns the refinements that a course with this background meets, with repeats.
func (b *background) listRefinements() (refinements []Refinement) {
	var values []string
	for _, name := range b.EarlierDrugs {
		for _, d := range drug.ListTherapyDrugs(name) {
			values = d.AppendAfterValues(values)
		}
	}
	for _, value := range values {
		refinements = append(refinements, Refinement{profile.DimensionAfter, value})
	}
	if b.ECOG != "" {
		refinements = append(refinements, Refinement{profile.DimensionECOG, b.ECOG})
	}
	return refinements
}

func compareRefinements(a, b Refinement) int {
	return cmp.Or(cmp.Compare(a.Dimension, b.Dimension), cmp.Compare(a.Value, b.Value))
}

// resolveRefinements sets Refinements and BackgroundRefinements. The drug dictionary bounds their number.
func (t *Table) resolveRefinements(backgrounds []background) {
	lists, isUsed := make([][]Refinement, len(backgrounds)), map[Refinement]bool{{}: true}
	for index := range backgrounds {
		lists[index] = backgrounds[index].listRefinements()
		for _, refinement := range lists[index] {
			isUsed[refinement] = true
		}
	}
	t.Refinements = slices.SortedFunc(maps.Keys(isUsed), compareRefinements)
	for _, list := range lists {
		numbers := make([]uint16, len(list))
		for index, refinement := range list {
			numbers[index] = t.findRefinement(refinement)
		}
		slices.Sort(numbers)
		t.BackgroundRefinements = append(t.BackgroundRefinements, slices.Compact(numbers))
	}
}

// findRefinement returns the index of refinement in t.Refinements, or 0 if no course meets it.
func (t *Table) findRefinement(refinement Refinement) uint16 {
	if index, isFound := slices.BinarySearchFunc(t.Refinements, refinement, compareRefinements); isFound {
		return uint16(index)
	}
	return 0
}

func (t *Table) getRowRefinements(rowIndex uint32) []uint16 {
	if !t.HasNamedDimensions() {
		return nil
	}
	return t.BackgroundRefinements[t.RowBackgrounds[rowIndex]]
}

// HasNamedDimensions reports whether the table can answer the profiles for which FindNamedDimension finds one.
// Otherwise it needs an import, or a rebuild in evidence format 5.
func (t *Table) HasNamedDimensions() bool { return len(t.Refinements) > 0 }

// GetMinFloor returns the result of Profile.GetMinFloor for query, and at least MinPatientCount.
func (t *Table) GetMinFloor(query Query) int {
	if query.refinement == 0 {
		return MinPatientCount
	}
	return profile.Dimensions[t.Refinements[query.refinement].Dimension].MinFloor
}

// getAllowedStrata returns the bit mask of the strata that a canonical profile can have beside the refinement of query.
func (t *Table) getAllowedStrata(query Query) uint32 {
	const allStrata, strataWithoutLine = 0xffffffff, 0x11111111
	if query.refinement == 0 {
		return allStrata
	}
	if slices.Contains(profile.Dimensions[t.Refinements[query.refinement].Dimension].Excludes, profile.DimensionLine) {
		return strataWithoutLine
	}
	return allStrata
}

// countRecordedPatients sets Table.RecordedPatientCounts and Table.RefinementHash.
func (b *builder) countRecordedPatients() {
	t := b.table
	t.RecordedPatientCounts = make([]int, profile.DimensionCount)
	var patientEnds [profile.DimensionCount]uint32
	for index := range b.source.Courses {
		course := &b.source.Courses[index]
		if course.Outcomes == (Outcomes{}) {
			continue
		}
		addPatient := func(dimension profile.Dimension) {
			if patientEnds[dimension] != course.Patient+1 {
				patientEnds[dimension] = course.Patient + 1
				t.RecordedPatientCounts[dimension]++
			}
		}
		if len(b.source.Regimens[course.Regimen].Regimen) > 0 {
			addPatient(profile.DimensionTherapyLevel)
		}
		courseHash := MixBits(uint64(course.Patient)<<16 | uint64(course.Attributes))
		for _, number := range t.BackgroundRefinements[course.Background] {
			addPatient(t.Refinements[number].Dimension)
			t.RefinementHash += MixBits(courseHash + xxhash.Sum64String(t.Refinements[number].Value))
		}
	}
}
