package document

import (
	"fmt"
	"slices"

	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/platform/varint"
)

// Values of Result.ReversalPossible, in the order in which an answer lists them.
const (
	// ReversalSites reports that sites disagree strongly about the best therapy.
	ReversalSites = "sites"
	// ReversalCaseMix reports a ranked rival that was hardly compared with the leader within strata, or an extrapolated order.
	ReversalCaseMix = "case_mix"
)

// ResistanceCode is the code of the warnings that a headline repeats.
const ResistanceCode = "resistance_variant"

// CombinationNote describes a row with IsMostlyCombined.
const CombinationNote = "It was mostly given in combination."

const (
	adjustmentNote = "Rates are adjusted for site, cancer type, stage and line where similar patients received different therapies. " +
		"Small counts are pulled toward the average."
	offsetNote = "To protect patients, rates are rounded and have a small random offset, which the intervals allow for."
	// largeOffsetNote replaces offsetNote from method version 4 on, whose offset is larger.
	largeOffsetNote = "To protect patients, rates are rounded and have a random offset, which can exceed 10 points where patients or sites are few. " +
		"The intervals allow for it."
	omissionNote = "Privacy rules omit some matching patients, also at the sites that were heard. So does a missing outcome."
)

var endpointNotes = map[string]string{
	"response":             "A rate is the share of patients with a complete or partial response.",
	"no_next_treatment_6m": "A rate is the share of patients alive and without a next treatment 6 months after the start.",
	"alive_12m":            "A rate is the share of patients alive 12 months after the start.",
}

// Decision is a decision of method version 2 or later.
type Decision interface {
	Renderer
	GetResult() *Result
	// AppendStored appends the method's own part of a stored body, which includes q.Warnings.
	AppendStored(buffer []byte, q *Query) []byte
}

// Result is what a Decision tells the rest of the program.
type Result struct {
	Outcome
	Advice
	// Ranking is empty without a suggestion. Both are empty in an answer without figures.
	Ranking, Unranked []Row
	// ReversalPossible names what could explain the best therapy's advantage.
	ReversalPossible []string
	// LeadingProbability and IsTentative are set in a suggestion of method version 4 or later, which also stores them.
	LeadingProbability float64
	IsTentative        bool
}

// Advice tells a gather what the sites that can still be heard could do. It is in no document and is not stored.
type Advice struct {
	// ShouldWait reports that the sites with CanReply could give figures to an answer that has none, or are likely enough to change its result.
	ShouldWait bool
	// ShedCouldChangeResult reports that the sites with evidence.ReasonShed could give the answer figures or change its result.
	ShedCouldChangeResult bool
	// NeedsWithheld reports that the evidence for which sites would pay could give figures to an answer that has none, or is likely enough to change its result.
	NeedsWithheld bool
}

// GetResult returns r. It implements a part of Decision.
func (r *Result) GetResult() *Result { return r }

// HasFigures reports whether the answer shows any therapy.
func (r *Result) HasFigures() bool { return len(r.Ranking)+len(r.Unranked) > 0 }

// ListLeadingSet returns the first therapy of the ranking and those that are tied with it.
func (r *Result) ListLeadingSet() (therapies []string) {
	for rank, row := range r.Ranking {
		if rank == 0 || row.IsTiedWithLeader {
			therapies = append(therapies, row.Therapy)
		}
	}
	return therapies
}

// AppendMembers appends the members of the answer from message to reversal_possible.
func (r *Result) AppendMembers(buffer []byte, q *Query, headline string, formatNote func(*Row) string) []byte {
	message := EscalationMessage
	var withheld []string
	if len(r.Ranking) > 0 {
		message = headline
		for index := 0; index < len(r.Unranked) && r.Unranked[index].ResponseRate > r.Ranking[0].ResponseRate; index++ {
			withheld = append(withheld, r.Unranked[index].Therapy)
		}
	}
	notes := []string{endpointNotes[q.Profile.Endpoint], adjustmentNote, offsetNote, omissionNote}
	if q.hasVersion4Layout() {
		notes[slices.Index(notes, offsetNote)] = largeOffsetNote
	}
	if !r.HasFigures() {
		notes = notes[len(notes)-1:]
	}
	buffer = AppendStringMember(buffer, "message", message)
	buffer = AppendStringMember(buffer, "headline", headline)
	buffer = AppendStringsMember(buffer, "reasons", r.Reasons)
	buffer = q.appendRows(AppendKey(buffer, "ranking"), r.Ranking, formatNote)
	buffer = q.appendRows(AppendKey(buffer, "unranked"), r.Unranked, formatNote)
	buffer = AppendStringsMember(buffer, "notes", notes)
	buffer = AppendStringsMember(buffer, "withheld", withheld)
	buffer = append(AppendStringMember(buffer, "separation", r.Separation), `,"reordered_within_sites":false`...)
	return AppendStringsMember(buffer, "reversal_possible", r.ReversalPossible)
}

// DescribeUnboundedSites returns a sentence for each site that was not heard and has no bound.
func (r *Result) DescribeUnboundedSites(q *Query) (sentences []string) {
	// An unknown bound gives an evidence coverage of 0.
	for index := 0; r.EvidenceCoverage == 0 && index < len(q.Sites); index++ {
		if site := &q.Sites[index]; site.GetUnheardBound(q.MethodVersion) >= evidence.UnknownBound {
			sentences = append(sentences, "Site "+site.Name+" was not heard and may hold any number of matching patients.")
		}
	}
	return sentences
}

// AppendResult appends the stored form of q.Warnings and r: status, separation, reasons, reversal_possible, missing_could_change_top,
// both coverages; ranking and unranked, per row: figures, reason, combination share, whether that exceeds half.
func (r *Result) AppendResult(buffer []byte, q *Query) []byte {
	buffer = q.AppendWords(AppendList(buffer, q.Warnings, AppendWarning), r.Status, r.Separation)
	buffer = AppendList(AppendList(buffer, r.Reasons, varint.AppendBytes), r.ReversalPossible, varint.AppendBytes)
	buffer = AppendMillionths(AppendFlag(buffer, r.MissingCouldChangeTop), r.SiteCoverage, r.EvidenceCoverage)
	return AppendList(AppendList(buffer, r.Ranking, q.appendStoredRow), r.Unranked, q.appendStoredRow)
}

// ReadResult is the inverse of AppendResult.
func (r *Result) ReadResult(reader *varint.Reader, q *Query) error {
	q.Warnings = ReadList(reader, ReadWarning)
	r.Status, r.Separation = q.ReadWord(reader), q.ReadWord(reader)
	r.Reasons, r.ReversalPossible = ReadList(reader, ReadText), ReadList(reader, ReadText)
	r.MissingCouldChangeTop, r.SiteCoverage, r.EvidenceCoverage = reader.ReadUint() != 0, ReadRate(reader), ReadRate(reader)
	r.Ranking, r.Unranked = ReadList(reader, q.readRow), ReadList(reader, q.readRow)
	for _, row := range slices.Concat(r.Ranking, r.Unranked) {
		if !slices.Contains(q.Therapies, row.Therapy) {
			return fmt.Errorf("therapy %q of a row is not in the roster chunk", row.Therapy)
		}
	}
	return nil
}
