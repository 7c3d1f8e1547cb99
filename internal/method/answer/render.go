package answer

import (
	"slices"
	"strconv"
	"strings"

	"tolvera.example/oncopool/internal/method/document"
	"tolvera.example/oncopool/internal/method/evidence"
)

// Every text of this file is part of the method version, because verification compares an answer's bytes.

var endpointNotes = map[string]string{
	"response":             "A rate is the share of patients with a complete or partial response.",
	"no_next_treatment_6m": "A rate is the share of patients alive and without a next treatment 6 months after the start.",
	"alive_12m":            "A rate is the share of patients alive 12 months after the start.",
}

var reasonNotesByVersion = map[int]map[string]string{
	MethodVersion2: {
		ReasonFewPatients: "It has too few patients to be ranked against the most used therapy.",
		standingOffTarget: "It is not ranked, because the profile lacks its target and it has under a fifth of the courses.",
	},
	MethodVersion: {
		ReasonFewPatients: "It has too few patients or sites to be ranked against the most used therapy.",
		standingOffTarget: "It is not ranked, because the matched biomarkers lack its target.",
	},
}

const (
	adjustmentNote = "Rates are adjusted for site, cancer type, stage and line where similar patients received different therapies. " +
		"Small counts are pulled toward the average."
	offsetNote      = "To protect patients, rates are rounded and have a small random offset, which the intervals allow for."
	omissionNote    = "Privacy rules omit some matching patients, also at the sites that were heard. So does a missing outcome."
	combinationNote = "It was mostly given in combination."
	// maxNamedTies is the most tied therapies that a headline names.
	maxNamedTies = 2
)

// GetMethodJSON implements document.Renderer.
func (d *Decision) GetMethodJSON() []byte { return methodJSONByVersion[d.methodVersion] }

// AppendGuidance implements document.Renderer.
func (d *Decision) AppendGuidance(buffer []byte, _ *document.Query) []byte {
	buffer = document.AppendStringsMember(buffer, "standings", d.guidance.Standings)
	buffer = document.AppendStringsMember(buffer, "therapy_notes", d.guidance.Notes)
	return strconv.AppendBool(append(buffer, `,"single_stratum":`...), d.guidance.IsSingleStratum)
}

// AppendDecision implements document.Renderer.
func (d *Decision) AppendDecision(buffer []byte, q *document.Query) []byte {
	headline, message := d.formatHeadline(q), EscalationMessage
	var withheld []string
	if len(d.Ranking) > 0 {
		message = headline
		for index := 0; index < len(d.Unranked) && d.Unranked[index].ResponseRate > d.Ranking[0].ResponseRate; index++ {
			withheld = append(withheld, d.Unranked[index].Therapy)
		}
	}
	notes := []string{endpointNotes[q.Profile.Endpoint], adjustmentNote, offsetNote, omissionNote}
	if !d.HasFigures() {
		notes = notes[len(notes)-1:]
	}
	buffer = document.AppendStringMember(buffer, "message", message)
	buffer = document.AppendStringMember(buffer, "headline", headline)
	buffer = document.AppendStringsMember(buffer, "reasons", d.Reasons)
	buffer = d.appendRows(document.AppendKey(buffer, "ranking"), d.Ranking, q)
	buffer = d.appendRows(document.AppendKey(buffer, "unranked"), d.Unranked, q)
	buffer = document.AppendStringsMember(buffer, "notes", notes)
	buffer = document.AppendStringsMember(buffer, "withheld", withheld)
	buffer = append(document.AppendStringMember(buffer, "separation", d.Separation), `,"reordered_within_sites":false`...)
	return document.AppendStringsMember(buffer, "reversal_possible", d.ReversalPossible)
}

func (d *Decision) appendRows(buffer []byte, rows []Row, q *document.Query) []byte {
	buffer = append(buffer, '[')
	for index := range rows {
		row := &rows[index]
		switch buffer = row.AppendRowStart(buffer); {
		case row.Reason != "":
			buffer = document.AppendStringMember(buffer, "reason", row.Reason)
		case row.IsTiedWithLeader:
			buffer = append(buffer, `,"rank":1`...)
		default:
			buffer = document.AppendInt(append(buffer, `,"rank":`...), index+1)
		}
		buffer = document.AppendRate(document.AppendKey(buffer, "combination_share"), row.CombinationShare)
		buffer = append(document.AppendOptionalMember(buffer, "note", d.formatNote(row, q)), '}')
	}
	return append(buffer, ']')
}

func (d *Decision) formatNote(row *Row, q *document.Query) string {
	sentences := make([]string, 0, 3)
	if note := d.guidance.Notes[slices.Index(q.Therapies, row.Therapy)]; note != "" {
		sentences = append(sentences, note)
	}
	if sentence := reasonNotesByVersion[d.methodVersion][row.Reason]; sentence != "" {
		sentences = append(sentences, sentence)
	}
	if row.IsMostlyCombined {
		sentences = append(sentences, combinationNote)
	}
	return strings.Join(sentences, " ")
}

func (d *Decision) formatHeadline(q *document.Query) string {
	sentences := append(make([]string, 0, 8), d.formatResult(q))
	addIf := func(holds bool, sentence string) {
		if holds {
			sentences = append(sentences, sentence)
		}
	}
	addIf(len(d.Ranking) > 0 && d.Ranking[0].IsMostlyCombined, combinationNote)
	for _, warning := range q.Warnings {
		addIf(warning.Code == resistanceCode, warning.Message)
	}
	addIf(slices.Contains(d.ReversalPossible, ReversalSites), "Sites disagree strongly about the therapy with the best rate.")
	addIf(slices.Contains(d.ReversalPossible, ReversalCaseMix), "Few similar patients could be compared, so case mix could explain the order.")
	addIf(d.MissingCouldChangeTop, "Sites that were not heard could change the result.")
	addIf(len(d.Ranking) > 0, "Observed rates are not proof of benefit.")
	// An unknown bound gives an evidence coverage of 0.
	for index := 0; d.EvidenceCoverage == 0 && index < len(q.Sites); index++ {
		if site := &q.Sites[index]; site.GetUnheardBound(q.MethodVersion) >= evidence.UnknownBound {
			sentences = append(sentences, "Site "+site.Name+" was not heard and may hold any number of matching patients.")
		}
	}
	return strings.Join(sentences, " ")
}

// lacksUsualTherapy is ranking.lacksUsualTherapy for a decision with figures and without a suggestion.
func (d *Decision) lacksUsualTherapy(q *document.Query) bool {
	return slices.Contains(d.guidance.Standings, standingPresumedTarget) && !slices.ContainsFunc(d.Unranked, func(row Row) bool {
		return row.Reason == ReasonNoClearBenefit && d.guidance.Standings[slices.Index(q.Therapies, row.Therapy)] == standingPresumedTarget
	})
}

// formatResult returns the first sentence of the headline.
func (d *Decision) formatResult(q *document.Query) string {
	var tiedNames []string
	for rank := 1; rank < len(d.Ranking) && d.Ranking[rank].IsTiedWithLeader; rank++ {
		tiedNames = append(tiedNames, d.Ranking[rank].Therapy)
	}
	switch {
	case !d.HasFigures():
		return "Insufficient evidence, escalate."
	case len(d.Ranking) == 0 && d.lacksUsualTherapy(q):
		return "No therapy is suggested. The matched biomarkers lack the usual target of this cancer type."
	case d.hasSingleSiteTherapy:
		return "No therapy is suggested. Many of the patients received a therapy that only one site gave, whose results cannot be shown."
	case len(d.Ranking) == 0:
		return "No therapy is suggested: none that suits this patient stands out from an alternative."
	case d.Separation == SeparationClear:
		return d.Ranking[0].Therapy + " ranks first, with a clear lead."
	case len(d.Ranking) == 1:
		return d.Ranking[0].Therapy + " is the only ranked therapy."
	case len(tiedNames) == 0 && d.Ranking[0].SiteCount < rareSiteCount:
		return d.Ranking[0].Therapy + " ranks first, on results from fewer than 10 sites."
	case len(tiedNames) == 0:
		return d.Ranking[0].Therapy + " ranks first, but the order is uncertain."
	case len(tiedNames) > maxNamedTies:
		return d.Ranking[0].Therapy + " ranks first, tied with " + strconv.Itoa(len(tiedNames)) + " other therapies."
	}
	return d.Ranking[0].Therapy + " ranks first, tied with " + strings.Join(tiedNames, " and ") + "."
}
