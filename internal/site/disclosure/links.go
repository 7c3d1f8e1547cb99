package disclosure

import (
	"cmp"
	"slices"

	"tolvera.example/oncopool/internal/site/cohort"
)

// idLink says that the import of Generation may have moved the courses of the patient index Predecessor to Successor.
type idLink struct {
	Predecessor, Successor uint32
	Generation             uint16
	// IsMerge is set if Successor had courses before. Only the preceding release reads it.
	IsMerge bool
}

// pseudonymLink is an idLink between two pseudonyms.
type pseudonymLink struct{ predecessor, successor uint64 }

// appendLinks appends those of added whose pseudonyms both have an index in pseudonyms. previous is the table of the preceding generation.
func appendLinks(links []idLink, added []pseudonymLink, pseudonyms []uint64, previous *cohort.Table) []idLink {
	if len(added) == 0 {
		return links
	}
	indexOf, start := make(map[uint64]uint32, len(pseudonyms)), len(links)
	for index, pseudonym := range pseudonyms {
		indexOf[pseudonym] = uint32(index)
	}
	for _, link := range added {
		predecessor, isKnown := indexOf[link.predecessor]
		if successor, isSuccessorKnown := indexOf[link.successor]; isKnown && isSuccessorKnown {
			links = append(links, idLink{predecessor, successor, previous.Generation + 1, int(successor) < len(previous.CourseCounts)})
		}
	}
	slices.SortStableFunc(links[start:], func(a, b idLink) int { return cmp.Compare(a.Predecessor, b.Predecessor) })
	return links
}

// FindUncertainIDChange returns the first evidence version whose import may have moved a record from or to one of pseudonyms, or 0.
func (v *Version) FindUncertainIDChange(pseudonyms []uint64) uint64 {
	all, patients := v.stored.listAllPseudonyms(pseudonyms), v.stored.Table.Pseudonyms
	for _, link := range v.stored.Links {
		if containsSorted(all, patients[link.Predecessor]) != containsSorted(all, patients[link.Successor]) {
			return v.stored.Numbers[link.Generation]
		}
	}
	return 0
}

// personMap maps each patient index to its person: the lowest index that a chain of links connects it with.
// An undone merge is a link too, so no true partition of the ids into persons is coarser.
type personMap []uint32

func newPersonMap(links []idLink, patientCount int) personMap {
	persons := make(personMap, patientCount)
	for patient := range persons {
		persons[patient] = uint32(patient)
	}
	findRoot := func(patient uint32) uint32 {
		for persons[patient] != patient {
			persons[patient] = persons[persons[patient]]
			patient = persons[patient]
		}
		return patient
	}
	for _, link := range links {
		first, second := findRoot(link.Predecessor), findRoot(link.Successor)
		persons[max(first, second)] = min(first, second)
	}
	for patient, parent := range persons { // A parent has a lower index, so it already has its root.
		persons[patient] = persons[parent]
	}
	return persons
}

// findFirstDifference returns the lowest patient index whose person differs in other, or the patient count.
func (p personMap) findFirstDifference(other personMap) int {
	for patient, person := range p {
		if other[patient] != person {
			return patient
		}
	}
	return len(p)
}
