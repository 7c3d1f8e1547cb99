// Package frozen reads and verifies the answers of methods 1 to 5, and decides by method 5.
//
// Invariant: no byte of a document or of a stored record of these methods changes. Saved answers depend on every
// sentence, constant and rounding below this package, because a read renders both documents again. The code is
// therefore in internal packages that nothing else can import, and package answer pins each method by digests.
// It reads no vocabulary and no clinical rule. It shares only package evidence with the live method, and ignores the
// fields that a later packet adds.
//
// Package answer hides it from the rest of the program. To freeze a further method, move it under internal, add it to
// methodsByVersion, and pin its digests.
package frozen

import (
	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/method/frozen/internal/document"
	"tolvera.example/oncopool/internal/platform/varint"
)

// The recorded inputs of an answer.
type (
	// Query holds all of them, apart from the clinical rules' view of each therapy.
	Query = document.Query
	// Profile is Query.Profile.
	Profile = document.Profile
	// Biomarker is a finding of a Profile.
	Biomarker = document.Biomarker
	// Warning is an element of Query.Warnings.
	Warning = document.Warning
	// SiteTable is Query.SiteTable.
	SiteTable = document.SiteTable
)

// Result is what a Decision has found. That of method 1 has no rows.
type Result = document.Result

// Row is one therapy's entry in a Result.
type Row = document.Row

// NewSiteTable returns the table of sites. It ignores their replies.
func NewSiteTable(sites []evidence.SiteResult) *SiteTable { return document.NewSiteTable(sites) }

// ListChunkFamilies returns the families for which Record.Encode calls getBase.
func ListChunkFamilies(family uint64, siteCount int) []uint64 {
	return document.ListFamilies(family, siteCount)
}

// PrerenderPacket stores the text of packet in it, so that each document only copies that.
func PrerenderPacket(packet *evidence.Packet) { document.PrerenderPacket(packet) }

// Record is a query with its decision.
type Record struct {
	Query
	renderer document.Renderer
}

// NewRecord returns the record of decision, which is for the inputs of query.
func NewRecord(query Query, decision Decision) *Record { return &Record{query, decision} }

// GetResult returns what the decision has found.
func (r *Record) GetResult() *Result {
	if decision, hasRows := r.renderer.(Decision); hasRows {
		return decision.GetResult()
	}
	return &Result{Outcome: *r.renderer.GetOutcome()}
}

// RenderAnswer returns the answer document.
func (r *Record) RenderAnswer() []byte { return r.Query.RenderAnswer(r.renderer) }

// RenderPackets returns the packets document.
func (r *Record) RenderPackets() []byte { return r.AppendPackets(nil, r.renderer) }

// Encode returns the stored form of a record from NewRecord. answerJSON is the result of RenderAnswer.
// family is equal for the queries of one profile, and getBase returns a stored chunk of a family, or nil.
func (r *Record) Encode(answerJSON []byte, family uint64, getBase func(uint64) []byte) (body []byte, chunks [][]byte) {
	stored := r.renderer.(Decision).AppendStored(make([]byte, 0, 2048), &r.Query)
	return r.Query.Encode(stored, answerJSON, family, getBase)
}

// Read is the inverse of Encode. It renders the stored decision without recomputing it,
// and fails unless the documents are the ones that were first returned.
func Read(body []byte, chunks [][]byte) (record *Record, answerJSON []byte, err error) {
	record = &Record{}
	record.renderer, answerJSON, err = record.Decode(body, chunks, readDecision)
	return record, answerJSON, err
}

func readDecision(reader *varint.Reader, q *Query) (document.Renderer, error) {
	versioned, err := findMethod(q.MethodVersion)
	if err != nil {
		return nil, err
	}
	return versioned.ReadDecision(reader, q)
}

// ParsePackets returns the inputs in a packets document.
func ParsePackets(packetsJSON []byte) (*Query, error) { return document.ParsePackets(packetsJSON) }

// Recompute decides on query under its method version, with the results of the clinical rules in packetsJSON.
func Recompute(query *Query, packetsJSON []byte) (*Record, error) {
	versioned, err := findMethod(query.MethodVersion)
	if err != nil {
		return nil, err
	}
	renderer, err := versioned.Recompute(query, packetsJSON)
	return &Record{*query, renderer}, err
}

// Verify returns nil only if both documents are those of r, apart from whitespace between JSON tokens.
func (r *Record) Verify(answerJSON, packetsJSON []byte) error {
	return r.Compare(r.renderer, answerJSON, packetsJSON)
}
