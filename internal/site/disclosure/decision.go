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
	for _, row := range matched {
		if row.Generation <= d.generation && !slices.Contains(d.omitted, row.Patient) {
			rows = append(rows, row)
		}
	}
	return rows
}

// getDefaultDecision releases all of matched, under the generation that completed it.
func getDefaultDecision(matched []cohort.Row) decision {
	var d decision
	for _, row := range matched {
		d.generation = max(d.generation, row.Generation)
	}
	return d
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

func parseDecision(record []byte) decision {
	if len(record) == 0 {
		return decision{isAbstention: true}
	}
	d := decision{generation: uint16(cutUvarint(&record))}
	for len(record) > 0 {
		d.omitted = append(d.omitted, uint32(cutUvarint(&record)))
	}
	return d
}
