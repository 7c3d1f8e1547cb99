package cohort

import (
	"math/bits"
	"slices"
)

// Traits holds what the sections of a packet need to know about a row, as bit masks of therapy indexes.
// Few values occur, so rows share them. The fields are exported for encoding/gob.
type Traits struct {
	// Partners holds the other therapies in the regimen of a combination.
	Partners uint64
	// AlteredTargets holds the therapies that target a gene in which the course has an alteration.
	AlteredTargets uint64
	// ListID is the result of Row.GetListID. The masks refer to that list.
	ListID uint8
	// EventTime is that of the course, in a row of alive_12m. If further follow-up has changed it in
	// ExtendedGeneration, it was EarlierEventTime before. Otherwise those two are zero.
	EventTime, EarlierEventTime EventTime
	ExtendedGeneration          uint16
}

// HasTraits is false for a table of evidence format 4 or earlier.
func (t *Table) HasTraits() bool { return len(t.Traits) > 0 }

// GetTraits returns the traits of row, or the zero value if the table has none.
func (t *Table) GetTraits(row *Row) Traits {
	if !t.HasTraits() {
		return Traits{}
	}
	return t.Traits[row.Details>>courseNumberBitCount]
}

// GetPartnerCode identifies the therapy and the partners of row in every generation.
func (t *Table) GetPartnerCode(row *Row) uint64 {
	return t.hashTherapies(t.GetTraits(row).Partners) + uint64(row.therapyID)
}

// hashTherapies returns a hash of the therapies in mask that does not depend on their order in the network's list.
func (t *Table) hashTherapies(mask uint64) (hash uint64) {
	for ; mask != 0; mask &= mask - 1 {
		hash += MixBits(uint64(t.TherapyIDs[bits.TrailingZeros64(mask)]))
	}
	return hash
}

// newPartnerComparer returns a function that reports whether a row of t and one of previous have the same partners
// among the therapies of both tables. A changed partner then corrects a patient, and a changed therapy list does not.
func (t *Table) newPartnerComparer(previous *Table) func(row, previousRow *Row) bool {
	var mask, previousMask uint64
	if t.HasTraits() && previous.HasTraits() {
		mask, previousMask = t.findTherapies(previous.TherapyIDs), previous.findTherapies(t.TherapyIDs)
	}
	return func(row, previousRow *Row) bool {
		return t.hashTherapies(t.GetTraits(row).Partners&mask) == previous.hashTherapies(previous.GetTraits(previousRow).Partners&previousMask)
	}
}

// findTherapies returns the bit mask of the table's therapies that have one of therapyIDs.
func (t *Table) findTherapies(therapyIDs []uint16) (mask uint64) {
	for therapy, id := range t.TherapyIDs {
		if slices.Contains(therapyIDs, id) {
			mask |= 1 << therapy
		}
	}
	return mask
}

// findRegimenTherapies returns the therapies in the regimen of course, which is a combination. An export with one row
// per drug has them in the patient's other courses of that line. From line 3 on, only the outcomes tell regimens apart.
func (b *builder) findRegimenTherapies(course *sourceCourse) (mask uint64) {
	if len(b.source.Regimens[course.Regimen].Drugs) > 1 {
		return b.partnerMasks[course.Regimen]
	}
	isEarlyLine := course.Attributes.getLineRank() < 2
	for index := range b.patientCourses {
		other := &b.patientCourses[index]
		isSameLine := other.CancerType == course.CancerType && other.Attributes == course.Attributes
		if isSameLine && (isEarlyLine || other.Outcomes == course.Outcomes) {
			mask |= b.therapyMasks[other.Regimen]
		}
	}
	return mask
}
