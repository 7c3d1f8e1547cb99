package disclosure

import (
	"encoding/binary"
	"slices"

	"tolvera.example/oncopool/internal/site/cohort"
)

// decision says what the site releases for one set of matched courses: those up to
// generation, without the omitted patients, under that generation's version.
type decision struct {
	isAbstention bool
	generation   uint16
	omitted      []uint32
}

// appendReleased appends the rows of matched that the decision releases. rows can be matched[:0].
func (d *decision) appendReleased(rows, matched []cohort.Row) []cohort.Row {
	if d.isAbstention {
		return rows
	}
	for index := range matched {
		if d.isReleased(&matched[index]) {
			rows = append(rows, matched[index])
		}
	}
	return rows
}

// isReleased reports whether the decision, which is no abstention, releases a matched row.
func (d *decision) isReleased(row *cohort.Row) bool {
	return row.Generation <= d.generation && !slices.Contains(d.omitted, row.Patient)
}

// appendOmitted appends the patients of matched of whom the decision releases no row.
func (d *decision) appendOmitted(patients []uint32, matched []cohort.Row) []uint32 {
	hasReleasedRow := false
	for index := range matched {
		hasReleasedRow = hasReleasedRow || d.isReleased(&matched[index])
		if index+1 < len(matched) && matched[index+1].Patient == matched[index].Patient {
			continue
		}
		if !hasReleasedRow {
			patients = append(patients, matched[index].Patient)
		}
		hasReleasedRow = false
	}
	return patients
}

// findDecision returns the version's decision on matched. It appends the omitted patients to buffer.
func (v *Version) findDecision(matched []cohort.Row, buffer []uint32) decision {
	if cohort.CountPatients(matched) < v.stored.Policy.Floor {
		return decision{isAbstention: true, omitted: buffer}
	}
	if record, isException := v.stored.exceptions.findRecord(hashCourses(matched)); isException {
		return parseDecision(record, buffer)
	}
	var maxGeneration uint16
	for index := range matched {
		maxGeneration = max(maxGeneration, matched[index].Generation)
	}
	return decision{generation: v.stored.getDefaultGeneration(maxGeneration), omitted: buffer}
}

// getDefaultGeneration returns the generation of the default decision, which releases all of a matched set: the
// one that completed it, which is the largest among its rows, or that last decided anew on every unsent release.
func (s *storedVersion) getDefaultGeneration(maxRowGeneration uint16) uint16 {
	return max(maxRowGeneration, s.PrunedGeneration)
}

// The record of a decision is empty for an abstention, and otherwise the generation
// and the omitted patients as uvarints.
func (d *decision) appendRecord(record []byte) []byte {
	if d.isAbstention {
		return record
	}
	record = binary.AppendUvarint(record, uint64(d.generation))
	for _, patient := range d.omitted {
		record = binary.AppendUvarint(record, uint64(patient))
	}
	return record
}

// parseDecision appends the omitted patients to buffer.
func parseDecision(record []byte, buffer []uint32) decision {
	if len(record) == 0 {
		return decision{isAbstention: true, omitted: buffer}
	}
	d := decision{generation: uint16(cutUvarint(&record)), omitted: buffer}
	for len(record) > 0 {
		d.omitted = append(d.omitted, uint32(cutUvarint(&record)))
	}
	return d
}
