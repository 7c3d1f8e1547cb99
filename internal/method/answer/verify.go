package answer

import (
	"fmt"

	"tolvera.example/oncopool/internal/method/frozen"
)

// ErrMismatch reports well-formed documents that the method does not reproduce.
var ErrMismatch = frozen.ErrMismatch

// Packets is a parsed packets document of any method version.
type Packets struct {
	// Inputs has what the document records, as in a decoded record.
	Inputs   *Inputs
	document []byte
	query    *frozen.Query
}

// ParsePackets reads a packets document. The result refers to packetsJSON.
func ParsePackets(packetsJSON []byte) (*Packets, error) {
	query, err := frozen.ParsePackets(packetsJSON)
	if err != nil {
		return nil, fmt.Errorf("packets document: %w", err)
	}
	return &Packets{Inputs: newRecordedInputs(query), document: packetsJSON, query: query}, nil
}

// Recompute decides on the replies of inputs, which is p.Inputs or a copy with other replies.
// It uses the document's method version, and the results of the clinical rules that it records.
func (p *Packets) Recompute(inputs *Inputs) (*Record, error) {
	query := *p.query
	query.Sites = inputs.Sites
	recomputed, err := frozen.Recompute(&query, p.document)
	if err != nil {
		return nil, fmt.Errorf("packets document: %w", err)
	}
	return newDecodedRecord(recomputed, recomputed.RenderAnswer()), nil
}

// Verify recomputes the answer from the packets document, with the method version that it names, and returns
// nil only if both documents are reproduced byte for byte, apart from whitespace between JSON tokens.
func Verify(answerJSON, packetsJSON []byte) error {
	packets, err := ParsePackets(packetsJSON)
	if err != nil {
		return err
	}
	recomputed, err := packets.Recompute(packets.Inputs)
	if err != nil {
		return err
	}
	return recomputed.documents.Verify(answerJSON, packetsJSON)
}
