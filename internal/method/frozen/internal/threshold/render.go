package threshold

import (
	"cmp"
	"slices"
	"strconv"
	"strings"

	"tolvera.example/oncopool/internal/method/frozen/internal/document"
)

// Every text of this file is part of the method version, because verification compares an answer's bytes.

// maxNamedTies is the most tied therapies that a headline names.
const maxNamedTies = 2

// GetMethodJSON implements document.Renderer.
func (d *Decision) GetMethodJSON() []byte { return d.Version.MethodJSON }

// AppendGuidance implements document.Renderer.
func (d *Decision) AppendGuidance(buffer []byte, _ *document.Query) []byte {
	return d.Guidance.AppendJSON(buffer)
}

// AppendDecision implements document.Renderer.
func (d *Decision) AppendDecision(buffer []byte, q *document.Query) []byte {
	return d.AppendMembers(buffer, q, d.formatHeadline(q), func(row *document.Row) string { return d.formatNote(row, q) })
}

func (d *Decision) formatNote(row *document.Row, q *document.Query) string {
	sentences := make([]string, 0, 3)
	if note := d.Guidance.Notes[slices.Index(q.Therapies, row.Therapy)]; note != "" {
		sentences = append(sentences, note)
	}
	if sentence := d.Version.ReasonNotes[row.Reason]; sentence != "" {
		sentences = append(sentences, sentence)
	}
	if row.IsMostlyCombined {
		sentences = append(sentences, document.CombinationNote)
	}
	return strings.Join(sentences, " ")
}

func (d *Decision) formatHeadline(q *document.Query) string {
	sentences := append(make([]string, 0, 8), d.formatResult())
	addIf := func(holds bool, sentence string) {
		if holds {
			sentences = append(sentences, sentence)
		}
	}
	addIf(len(d.Ranking) > 0 && d.Ranking[0].IsMostlyCombined, document.CombinationNote)
	for _, warning := range q.Warnings {
		addIf(warning.Code == document.ResistanceCode, warning.Message)
	}
	addIf(slices.Contains(d.ReversalPossible, document.ReversalSites), "Sites disagree strongly about the therapy with the best rate.")
	addIf(slices.Contains(d.ReversalPossible, document.ReversalCaseMix), "Few similar patients could be compared, so case mix could explain the order.")
	addIf(d.MissingCouldChangeTop, "Sites that were not heard could change the result.")
	addIf(len(d.Ranking) > 0, "Observed rates are not proof of benefit.")
	sentences = append(sentences, d.DescribeUnboundedSites(q)...)
	return strings.Join(sentences, " ")
}

// formatResult returns the first sentence of the headline.
func (d *Decision) formatResult() string {
	var tiedNames []string
	for rank := 1; rank < len(d.Ranking) && d.Ranking[rank].IsTiedWithLeader; rank++ {
		tiedNames = append(tiedNames, d.Ranking[rank].Therapy)
	}
	switch {
	case !d.HasFigures():
		return "Insufficient evidence, escalate."
	case len(d.Ranking) == 0:
		return cmp.Or(d.Explanation, "No therapy is suggested: none that suits this patient stands out from an alternative.")
	case d.Separation == document.SeparationClear:
		return d.Ranking[0].Therapy + " ranks first, with a clear lead."
	case len(d.Ranking) == 1:
		return d.Ranking[0].Therapy + " is the only ranked therapy."
	case len(tiedNames) == 0 && d.Ranking[0].SiteCount < RareSiteCount:
		return d.Ranking[0].Therapy + " ranks first, on results from fewer than 10 sites."
	case len(tiedNames) == 0:
		return d.Ranking[0].Therapy + " ranks first, but the order is uncertain."
	case len(tiedNames) > maxNamedTies:
		return d.Ranking[0].Therapy + " ranks first, tied with " + strconv.Itoa(len(tiedNames)) + " other therapies."
	}
	return d.Ranking[0].Therapy + " ranks first, tied with " + strings.Join(tiedNames, " and ") + "."
}
