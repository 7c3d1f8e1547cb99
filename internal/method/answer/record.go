package answer

import (
	"crypto/sha256"
	"sync"
)

// Record is a closed query. It is immutable and safe for concurrent use.
type Record struct {
	Inputs   *Inputs
	Decision *Decision
	ClosedBy string

	siteTable  *SiteTable
	answerJSON []byte
}

// packetsBuffers holds scratch space for packets documents that are hashed and then dropped.
var packetsBuffers = sync.Pool{New: func() any { return new([]byte) }}

// NewRecord renders the answer of decision, which Decide returned for inputs. The record keeps
// both, so the caller must not modify them afterwards.
func NewRecord(inputs *Inputs, decision *Decision, closedBy string) *Record {
	record := &Record{Inputs: inputs, Decision: decision, ClosedBy: closedBy, siteTable: inputs.SiteTable}
	if record.siteTable == nil {
		record.siteTable = NewSiteTable(inputs.Sites)
	}
	buffer := packetsBuffers.Get().(*[]byte)
	defer packetsBuffers.Put(buffer)
	*buffer = record.appendPackets((*buffer)[:0])
	record.answerJSON = record.appendAnswer(make([]byte, 0, record.estimateAnswerBytes()), sha256.Sum256(*buffer))
	return record
}

// AnswerJSON returns the answer document. The caller must not modify it.
func (r *Record) AnswerJSON() []byte { return r.answerJSON }

// PacketsJSON renders the packets document, which holds every input of the answer.
func (r *Record) PacketsJSON() []byte { return r.appendPackets(nil) }
