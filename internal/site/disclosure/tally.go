package disclosure

import (
	"crypto/aes"
	"encoding/binary"
	"slices"

	"tolvera.example/oncopool/internal/site/cohort"
)

// tally holds the exact counts of a release. patientCount is 0 for an abstention.
type tally struct {
	courseHash   uint64
	generation   uint16
	patientCount int32
	// counts holds the responders by therapy and then the non-responders.
	counts []int32
}

// Scratch holds the buffers that Version.ComputeReply reuses. The zero value is ready for use.
type Scratch struct {
	rows   []cohort.Row
	counts []int32
	block  [aes.BlockSize]byte
}

func (s *Scratch) resetCounts(therapyCount int) []int32 {
	s.counts = slices.Grow(s.counts[:0], 2*therapyCount)[:2*therapyCount]
	clear(s.counts)
	return s.counts
}

func (v *Version) newTally(rows []cohort.Row, generation uint16, scratch *Scratch) tally {
	therapyCount := v.countTherapies()
	t := tally{hashCourses(rows), generation, int32(cohort.CountPatients(rows)), scratch.resetCounts(therapyCount)}
	for _, row := range rows {
		position := row.Attributes.GetTherapy()
		if !row.Attributes.IsResponder() {
			position += therapyCount
		}
		t.counts[position]++
	}
	return t
}

func (t *tally) appendRecord(record []byte) []byte {
	record = binary.LittleEndian.AppendUint64(record, t.courseHash)
	record = binary.AppendUvarint(binary.AppendUvarint(record, uint64(t.generation)), uint64(t.patientCount))
	for _, count := range t.counts {
		record = binary.AppendUvarint(record, uint64(count))
	}
	return record
}

func parseTally(record []byte, therapyCount int, scratch *Scratch) tally {
	t := tally{courseHash: binary.LittleEndian.Uint64(record), counts: scratch.resetCounts(therapyCount)}
	record = record[8:]
	t.generation = uint16(cutUvarint(&record))
	t.patientCount = int32(cutUvarint(&record))
	for position := range t.counts {
		t.counts[position] = int32(cutUvarint(&record))
	}
	return t
}
