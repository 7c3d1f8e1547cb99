package cohort

import (
	"math"
	"math/bits"
	"slices"
)

// Exclusions holds the fields of the same names in evidence.Packet.
type Exclusions struct{ Excluded, MostlyAltered uint64 }

// patientCounter counts distinct patients by therapy. Patients arrive in ascending order.
type patientCounter struct {
	counts [therapyIndexLimit]int32
	total  int32
	// patientEnd is the index of the last patient plus 1, and counted holds the therapies that count them.
	patientEnd uint32
	counted    uint64
}

func (c *patientCounter) addPatient(patient uint32, therapyMask uint64) {
	if c.patientEnd != patient+1 {
		c.total, c.patientEnd, c.counted = c.total+1, patient+1, 0
	}
	for added := therapyMask &^ c.counted; added != 0; added &= added - 1 {
		c.counts[bits.TrailingZeros64(added)]++
	}
	c.counted |= therapyMask
}

// selectTherapies returns the bit mask of the therapies with at least minCount patients.
func (c *patientCounter) selectTherapies(minCount int32) (mask uint64) {
	for therapy, count := range &c.counts {
		if count >= minCount {
			mask |= 1 << therapy
		}
	}
	return mask
}

// MayHaveExclusions is false if CountExclusions is zero for every selection that is being visited.
func (e *Enumerator) MayHaveExclusions() bool { return len(e.excluded) >= MinPatientCount }

// CountExclusions returns the exclusions of a selection that is being visited, over
// all patients who meet its criteria and have its endpoint's outcome, except the omitted ones.
func (e *Enumerator) CountExclusions(s *Selection, floor int, omitted []uint32) Exclusions {
	stratum, stratumMask := uint32(s.Query.stratum), getStratumMask(uint32(s.Query.stratum))
	isSelected := func(row *Row) bool {
		return row.Attributes.getStratum()&stratumMask == stratum && !slices.Contains(omitted, row.Patient)
	}
	var counter patientCounter
	for index := range e.excluded {
		if row := &e.excluded[index]; isSelected(row) {
			counter.addPatient(row.Patient, 1<<row.Attributes.GetTherapy())
		}
	}
	if int(counter.total) < floor {
		return Exclusions{}
	}
	excluded := counter.selectTherapies(int32(floor))
	unnamed := excluded &^ e.getNamedTherapies(s.Query).Named
	if unnamed == 0 {
		return Exclusions{Excluded: excluded}
	}
	counter = patientCounter{}
	for rows, others := e.gathered, e.excluded; len(rows)+len(others) > 0; rows = rows[1:] { // merges them by patient
		if len(rows) == 0 || len(others) > 0 && others[0].Patient < rows[0].Patient {
			rows, others = others, rows
		}
		if row := &rows[0]; isSelected(row) {
			counter.addPatient(row.Patient, e.GetTraits(row).AlteredTargets&unnamed)
		}
	}
	return Exclusions{excluded, counter.selectTherapies(counter.total/2 + 1)}
}

// MatchWithoutTargetRule is Match as if no therapy had a target gene.
func (x *Index) MatchWithoutTargetRule(rows []Row, query Query) []Row {
	return x.appendMatching(rows, query, targetMasks{math.MaxUint64, math.MaxUint64})
}
