// Package regimen holds the lists of regimens that are the rows of an answer at regimen level.
// docs/regimens.md describes the file format.
package regimen

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"slices"

	"tolvera.example/oncopool/internal/method/drug"
	"tolvera.example/oncopool/internal/method/eligibility"
)

// List holds the regimens of some cancer types. No set of drugs matches two of them. It is immutable.
type List struct {
	Name string
	// Index is the list's index in Lists.All.
	Index int
	// CancerTypes is empty only for the general list.
	CancerTypes []string
	// Rows has at most eligibility.MaxTherapyCount elements. The last one is eligibility.OtherName.
	Rows []eligibility.Therapy

	// rowsByDrug has, for a drug's name, the bit 1<<index of each row that requires or permits it.
	rowsByDrug map[string]uint64
	// classes holds those of the drugs in rowsByDrug.
	classes map[string]bool
}

// HasClass reports whether a regimen requires or permits a drug of class.
func (l *List) HasClass(class string) bool { return l.classes[class] }

// GetOtherIndex returns the index of the row for the courses that match no regimen.
func (l *List) GetOtherIndex() int { return len(l.Rows) - 1 }

// FindRow returns the index of the one row for a course with the given drugs, in any order. It ignores supportive drugs.
func (l *List) FindRow(given []drug.Drug) int {
	candidates := ^uint64(0)
	for _, d := range given {
		if !d.IsSupportive() {
			candidates &= l.rowsByDrug[d.Name]
		}
	}
	isGiven := func(d drug.Drug) bool { return slices.Contains(given, d) }
	for index := range l.GetOtherIndex() {
		if candidates>>index&1 != 0 && fillsEverySlot(l.Rows[index].Slots, isGiven) {
			return index
		}
	}
	return l.GetOtherIndex()
}

func fillsEverySlot(slots [][]drug.Drug, isGiven func(drug.Drug) bool) bool {
	return !slices.ContainsFunc(slots, func(slot []drug.Drug) bool { return !slices.ContainsFunc(slot, isGiven) })
}

// Lists holds the lists of a network. It is immutable.
type Lists struct {
	// All begins with the general list.
	All []*List
	// Digest is a hex SHA-256 that is equal for two values only if their rows, and the row of every course, are equal.
	Digest string

	byCancerType map[string]*List
}

// FindList returns the list of the first code in lineage that has one, or else the general list.
func (l *Lists) FindList(lineage []string) *List {
	for _, code := range lineage {
		if list := l.byCancerType[code]; list != nil {
			return list
		}
	}
	return l.All[0]
}

// HasRegimen reports whether a course with the given drugs matches a regimen of any list.
func (l *Lists) HasRegimen(given []drug.Drug) bool {
	return slices.ContainsFunc(l.All, func(list *List) bool { return list.FindRow(given) != list.GetOtherIndex() })
}

func (l *Lists) computeDigest() string {
	var text []byte
	for _, list := range l.All {
		text = fmt.Appendln(text, "list", list.CancerTypes, list.rowsByDrug) // fmt sorts a map by key
		for _, row := range list.Rows {
			text = fmt.Appendln(text, "row", row.Name, row.Slots, row.TargetGenes)
		}
	}
	digest := sha256.Sum256(text)
	return hex.EncodeToString(digest[:])
}
