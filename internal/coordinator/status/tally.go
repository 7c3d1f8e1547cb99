package status

import (
	"encoding/binary"
	"fmt"

	"tolvera.example/oncopool/internal/platform/varint"
)

// tally counts the answers that list a site.
type tally struct {
	answerCount uint64
	// unheardCount of them did not hear the site, and escalationCount escalated for a coverage to which it could have added.
	unheardCount, escalationCount uint64
}

func (t *tally) add(other tally) {
	t.answerCount += other.answerCount
	t.unheardCount += other.unheardCount
	t.escalationCount += other.escalationCount
}

// computeHeardShare rounds down to 0.001. It returns nil without answers.
func (t tally) computeHeardShare() *float64 {
	if t.answerCount == 0 {
		return nil
	}
	return new(float64(1000*(t.answerCount-t.unheardCount)/t.answerCount) / 1000)
}

// encodeTallies takes about 4 bytes a site, because nearly every site has the answerCount of the one before it.
func encodeTallies(tallies []tally) []byte {
	data, previousCount := make([]byte, 0, 4*len(tallies)), uint64(0)
	for _, encoded := range tallies {
		data = binary.AppendVarint(data, int64(encoded.answerCount-previousCount))
		data = binary.AppendUvarint(binary.AppendUvarint(data, encoded.unheardCount), encoded.escalationCount)
		previousCount = encoded.answerCount
	}
	return data
}

// decodeTallies reads the result of encodeTallies for siteCount sites.
func decodeTallies(data []byte, siteCount int) ([]tally, error) {
	tallies, reader, answerCount := make([]tally, siteCount), varint.NewReader(data), uint64(0)
	for index := range tallies {
		answerCount += uint64(reader.ReadInt())
		tallies[index] = tally{answerCount, min(reader.ReadUint(), answerCount), reader.ReadUint()}
	}
	if err := reader.Finish(); err != nil {
		return nil, fmt.Errorf("read the tallies of %d sites: %w", siteCount, err)
	}
	return tallies, nil
}
