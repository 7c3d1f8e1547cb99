package answer

import (
	"encoding/json"
	"fmt"

	"tolvera.example/oncopool/internal/method/document"
	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/method/frozen"
)

// ErrMismatch reports well-formed documents that the method does not reproduce.
var ErrMismatch = evidence.ErrMismatch

// Packets is a parsed packets document of any method version.
type Packets struct {
	// Inputs has what the document records. In a consultation, Inputs.Sites is that of the first stratum.
	Inputs   *Inputs
	ClosedBy string

	// Either consultation is set, or query and its document.
	consultation *document.Packets
	query        *frozen.Query
	queryJSON    []byte
}

// ParsePackets reads a packets document. The result refers to packetsJSON.
func ParsePackets(packetsJSON []byte) (*Packets, error) {
	var header struct {
		MethodVersion int `json:"method_version"`
	}
	p := &Packets{}
	err := json.Unmarshal(packetsJSON, &header)
	if err == nil && header.MethodVersion == MethodVersion6 {
		p.consultation, err = document.ParsePackets(packetsJSON)
	} else if err == nil {
		p.query, err = frozen.ParsePackets(packetsJSON)
	}
	switch c := p.consultation; {
	case err != nil:
		return nil, fmt.Errorf("packets document: %w", err)
	case c != nil:
		p.Inputs = newConsultationInputs(&c.Submission, c.Profile.Unwrap(), c.Therapies, c.Strata)
		p.ClosedBy = c.ClosedBy
	default:
		p.Inputs = newRecordedInputs(p.query)
		p.ClosedBy = p.query.ClosedBy
		p.queryJSON = packetsJSON
	}
	return p, nil
}

// Recompute decides on the replies of inputs, which is p.Inputs or a result of its CloneSites with other replies.
// It uses the document's method version, and the results of the clinical rules that it records.
func (p *Packets) Recompute(inputs *Inputs) (*Record, error) {
	if p.consultation != nil {
		return recomputeConsultation(p.consultation, inputs), nil
	}
	query := *p.query
	query.Sites = inputs.Sites
	recomputed, err := frozen.Recompute(&query, p.queryJSON)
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
