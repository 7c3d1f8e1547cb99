// Package threshold holds what the frozen method versions 2 and 3 share. Both suggest the therapy whose lead
// passes fixed thresholds, and they have one document layout. None of its results or bytes may change.
package threshold

import (
	"tolvera.example/oncopool/internal/method/frozen/internal/document"
	"tolvera.example/oncopool/internal/method/frozen/internal/tally"
	"tolvera.example/oncopool/internal/platform/varint"
)

// Version holds the texts in which the documents of the two versions differ.
type Version struct {
	MethodJSON []byte
	// ReasonNotes holds the sentence for a row's reason.
	ReasonNotes map[string]string
}

// Decision is a document.Decision.
type Decision struct {
	document.Result
	Version  *Version
	Guidance document.Guidance
	// Explanation replaces the first sentence of the headline of an escalation with figures, unless it is empty. It is not stored.
	Explanation string
}

// Decide returns the decision without its advice, and the suggested therapy or -1.
// It clears the notes of g for the therapies that it does not show, which keeps stored records small.
func (r *Ranking) Decide(version *Version, sites *tally.Tally, therapies []string, g document.Guidance) (d *Decision, leader int) {
	d = &Decision{Result: sites.NewEscalation(), Version: version, Guidance: g}
	failures := sites.FindFailures()
	failures.HasTooFewPatients = r.Shown == 0
	leader, hasDisagreement, canChange := -1, false, false
	// Below these minimums nothing in the answer depends on an outcome.
	if failures.AllowFigures() {
		leader, hasDisagreement = r.FindLeader()
		canChange = r.rules.CouldChange(leader, sites, sites.Unheard)
	}
	failures.IsDecisiveSiteMissing = leader >= 0 && canChange && r.IsSparse()
	hasFigures := failures.AllowFigures()
	failures.HasNoBenefit = hasFigures && leader < 0
	d.Reasons = failures.ListReasons()
	for therapy := range g.Notes {
		if !hasFigures || !r.Shown.Contains(therapy) {
			g.Notes[therapy] = ""
		}
	}
	if !hasFigures {
		return d, -1
	}

	d.MissingCouldChangeTop = canChange
	if hasDisagreement {
		d.ReversalPossible = append(d.ReversalPossible, document.ReversalSites)
	}
	isFarAhead, isConfounded := r.rules.AssessLead(leader)
	if isConfounded {
		d.ReversalPossible = append(d.ReversalPossible, document.ReversalCaseMix)
	}
	if leader >= 0 {
		d.Status, d.Separation = document.StatusSuggestion, document.SeparationClose
	}
	if isFarAhead && len(d.ReversalPossible) == 0 {
		d.Separation = document.SeparationClear
	}
	d.setRows(r, leader, therapies)
	return d, leader
}

// AppendStored implements document.Decision: per therapy its standing and note, single_stratum, and the result.
func (d *Decision) AppendStored(buffer []byte, q *document.Query) []byte {
	for therapy, standing := range d.Guidance.Standings {
		buffer = document.AppendTexts(buffer, standing, d.Guidance.Notes[therapy])
	}
	return d.AppendResult(document.AppendFlag(buffer, d.Guidance.IsSingleStratum), q)
}

// ReadDecision is the inverse of Decision.AppendStored.
func (v *Version) ReadDecision(reader *varint.Reader, q *document.Query) (*Decision, error) {
	g := document.Guidance{Standings: make([]string, len(q.Therapies)), Notes: make([]string, len(q.Therapies))}
	for therapy := range q.Therapies {
		g.Standings[therapy], g.Notes[therapy] = document.ReadText(reader), document.ReadText(reader)
	}
	g.IsSingleStratum = reader.ReadUint() != 0
	d := &Decision{Version: v, Guidance: g}
	return d, d.ReadResult(reader, q)
}
