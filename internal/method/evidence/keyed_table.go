package evidence

import (
	"encoding/binary"
	"fmt"

	"tolvera.example/oncopool/internal/platform/varint"
)

// keyedTable maps tokens to step codes.
type keyedTable struct {
	boundTable
	// The table lacks the biomarker pairs up to omittedCode that have a gene outside Bounds.priorityGenes.
	omittedCode uint8
}

func (t *keyedTable) isPresent() bool { return len(t.cells) > 0 }

// findCode returns the largest code of tokens. A value above maxCode marks an absent
// token, and an absent token that passes this check only raises the result.
func (t *keyedTable) findCode(tokens *TokenPair, maxCode uint8, isOmissible bool) (code uint8) {
	if isOmissible {
		code = t.omittedCode
	}
	for index := range tokens.Tokens {
		if stored := t.getCode(tokens.Tokens[index].getValue()); stored <= uint16(maxCode) {
			code = max(code, uint8(stored))
		}
	}
	return code
}

// appendHeader appends everything except the cells.
func (t *keyedTable) appendHeader(data []byte) []byte {
	for _, number := range [...]uint64{uint64(t.omittedCode), t.seed, t.segmentLength, t.segmentCount} {
		data = binary.AppendUvarint(data, number)
	}
	return data
}

func (t *keyedTable) readHeader(reader *varint.Reader) error {
	omittedCode := reader.ReadUint()
	t.omittedCode, t.seed, t.segmentLength, t.segmentCount = uint8(omittedCode), reader.ReadUint(), reader.ReadUint(), reader.ReadUint()
	if omittedCode > uint64(encodeStep(MaxPatientCount)) {
		return fmt.Errorf("the catalog has a bound above %d", MaxPatientCount)
	}
	return nil
}
