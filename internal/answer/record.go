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

// digestBlockBytes is how much of the packets document is rendered before it is hashed, so that it stays in the L1 cache.
const digestBlockBytes = 4096

// digestBuffers holds buffers with room for a block and the entry that ends it.
var digestBuffers = sync.Pool{New: func() any { return new([2 * digestBlockBytes]byte) }}

// NewRecord renders the answer of decision, which Decide returned for inputs. The record keeps
// both, so the caller must not modify them afterwards.
func NewRecord(inputs *Inputs, decision *Decision, closedBy string) *Record {
	record := &Record{Inputs: inputs, Decision: decision, ClosedBy: closedBy, siteTable: inputs.SiteTable}
	if record.siteTable == nil {
		record.siteTable = NewSiteTable(inputs.Sites)
	}
	record.answerJSON = record.appendAnswer(make([]byte, 0, record.estimateAnswerBytes()), record.computePacketsDigest())
	return record
}

func (r *Record) computePacketsDigest() []byte {
	buffer := digestBuffers.Get().(*[2 * digestBlockBytes]byte)
	defer digestBuffers.Put(buffer)
	hash := sha256.New()
	hash.Write(r.appendPackets(buffer[:0], func(rendered []byte) []byte {
		if len(rendered) < digestBlockBytes {
			return rendered
		}
		hash.Write(rendered)
		return rendered[:0]
	}))
	return hash.Sum(nil)
}

// AnswerJSON returns the answer document. The caller must not modify it.
func (r *Record) AnswerJSON() []byte { return r.answerJSON }

// PacketsJSON renders the packets document, which holds every input of the answer.
func (r *Record) PacketsJSON() []byte {
	return r.appendPackets(nil, func(rendered []byte) []byte { return rendered })
}
