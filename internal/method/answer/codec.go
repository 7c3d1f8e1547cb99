package answer

import (
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"

	"tolvera.example/oncopool/internal/method/document"
	"tolvera.example/oncopool/internal/method/profile"
	"tolvera.example/oncopool/internal/method/version1"
	"tolvera.example/oncopool/internal/platform/varint"
)

// Encode returns the stored form of r, which must come from NewRecord. Package document defines the format, apart from the decision:
//
//	per therapy: standing, note; single_stratum; warnings; status, separation, reasons, reversal_possible, missing_could_change_top,
//	both coverages; ranking and unranked, per row: figures, reason, combination share, whether that exceeds half;
//	from method version 3 on, hasSingleSiteTherapy
func (r *Record) Encode() (body []byte, chunks [][]byte) {
	return r.EncodeWithBases(func(uint64) []byte { return nil })
}

// ListChunkFamilies returns the families for which EncodeWithBases calls getBase.
func ListChunkFamilies(queried profile.Profile, siteCount int) []uint64 {
	return document.ListFamilies(hashProfile(queried), siteCount)
}

func hashProfile(queried profile.Profile) uint64 { return xxhash.Sum64String(queried.Key()) }

// EncodeWithBases is Encode that reuses the stored chunks that getBase returns, where they are similar.
func (r *Record) EncodeWithBases(getBase func(family uint64) []byte) (body []byte, chunks [][]byte) {
	d, buffer := r.Decision, make([]byte, 0, 2048)
	for therapy, standing := range d.guidance.Standings {
		buffer = document.AppendTexts(buffer, standing, d.guidance.Notes[therapy])
	}
	buffer = document.AppendFlag(buffer, d.guidance.IsSingleStratum)
	buffer = document.AppendTexts(document.AppendList(buffer, r.query.Warnings, document.AppendWarning), d.Status, d.Separation)
	buffer = document.AppendList(document.AppendList(buffer, d.Reasons, varint.AppendBytes), d.ReversalPossible, varint.AppendBytes)
	buffer = document.AppendMillionths(document.AppendFlag(buffer, d.MissingCouldChangeTop), d.SiteCoverage, d.EvidenceCoverage)
	buffer = document.AppendList(document.AppendList(buffer, d.Ranking, appendRow), d.Unranked, appendRow)
	if d.methodVersion != MethodVersion2 {
		buffer = document.AppendFlag(buffer, d.hasSingleSiteTherapy)
	}
	return r.query.Encode(buffer, r.answerJSON, hashProfile(r.Inputs.Profile), getBase)
}

func appendRow(buffer []byte, row Row) []byte {
	buffer = document.AppendTexts(document.AppendFigures(buffer, &row.Figures), row.Reason)
	return document.AppendFlag(document.AppendMillionths(buffer, row.CombinationShare), row.IsMostlyCombined)
}

// DecodeRecord is the inverse of Record.Encode, for every method version. It renders the stored decision
// without recomputing it, and fails unless the documents are the ones that were first returned.
func DecodeRecord(body []byte, chunks [][]byte) (*Record, error) {
	record := &Record{}
	var err error
	if record.renderer, record.answerJSON, err = record.query.Decode(body, chunks, readDecision); err != nil {
		return nil, fmt.Errorf("decode stored answer: %w", err)
	}
	record.setFieldsFromQuery()
	return record, nil
}

func newUnknownVersionError(version int) error {
	return fmt.Errorf("method_version %d is unknown to this release", version)
}

func readDecision(reader *varint.Reader, q *document.Query) (document.Renderer, error) {
	if q.MethodVersion == version1.MethodVersion {
		return version1.ReadDecision(reader, q)
	} else if !isImplemented(q.MethodVersion) {
		return nil, newUnknownVersionError(q.MethodVersion)
	}
	d := &Decision{methodVersion: q.MethodVersion, guidance: guidance{Standings: make([]string, len(q.Therapies)), Notes: make([]string, len(q.Therapies))}}
	for therapy := range q.Therapies {
		d.guidance.Standings[therapy], d.guidance.Notes[therapy] = document.ReadText(reader), document.ReadText(reader)
	}
	d.guidance.IsSingleStratum = reader.ReadUint() != 0
	q.Warnings = document.ReadList(reader, document.ReadWarning)
	d.Status, d.Separation = document.ReadText(reader), document.ReadText(reader)
	d.Reasons, d.ReversalPossible = document.ReadList(reader, document.ReadText), document.ReadList(reader, document.ReadText)
	d.MissingCouldChangeTop, d.SiteCoverage, d.EvidenceCoverage = reader.ReadUint() != 0, document.ReadRate(reader), document.ReadRate(reader)
	var err error
	readRow := func(reader *varint.Reader) Row {
		row := Row{
			Figures: document.ReadFigures(reader), Reason: document.ReadText(reader),
			CombinationShare: document.ReadRate(reader), IsMostlyCombined: reader.ReadUint() != 0,
		}
		if !slices.Contains(q.Therapies, row.Therapy) {
			err = fmt.Errorf("therapy %q of a row is not in the roster chunk", row.Therapy)
		}
		return row
	}
	d.Ranking, d.Unranked = document.ReadList(reader, readRow), document.ReadList(reader, readRow)
	d.hasSingleSiteTherapy = q.MethodVersion != MethodVersion2 && reader.ReadUint() != 0
	return d, err
}
