package disclosure

import (
	"encoding/binary"
	"slices"

	"tolvera.example/oncopool/internal/site/cohort"
)

// ruling says what the site releases for one set of matched courses: those up to
// generation, without the omitted patients, under that generation's version.
type ruling struct {
	isAbstention bool
	generation   uint16
	omitted      []uint32
}

// appendReleased appends the rows of matched that the ruling releases. rows can be matched[:0].
func (r *ruling) appendReleased(rows, matched []cohort.Row) []cohort.Row {
	if r.isAbstention {
		return rows
	}
	for _, row := range matched {
		if row.Generation <= r.generation && !slices.Contains(r.omitted, row.Patient) {
			rows = append(rows, row)
		}
	}
	return rows
}

// getDefaultRuling releases all of matched, under the generation that completed it.
func getDefaultRuling(matched []cohort.Row) ruling {
	var r ruling
	for _, row := range matched {
		r.generation = max(r.generation, row.Generation)
	}
	return r
}

// The record of a ruling is empty for an abstention, and otherwise the generation
// and the omitted patients as uvarints.
func (r *ruling) appendRecord(record []byte) []byte {
	if r.isAbstention {
		return record
	}
	record = binary.AppendUvarint(record, uint64(r.generation))
	for _, patient := range r.omitted {
		record = binary.AppendUvarint(record, uint64(patient))
	}
	return record
}

func parseRuling(record []byte) ruling {
	if len(record) == 0 {
		return ruling{isAbstention: true}
	}
	r := ruling{generation: uint16(cutUvarint(&record))}
	for len(record) > 0 {
		r.omitted = append(r.omitted, uint32(cutUvarint(&record)))
	}
	return r
}
