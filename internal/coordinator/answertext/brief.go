package answertext

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"tolvera.example/oncopool/client"
	"tolvera.example/oncopool/internal/method/profile"
)

// This file describes an answer with strata. A display shows the headline, the caveats and Brief.Rows at once, and
// everything else on request. No text has the rate of a figure with CountOnly.

// Verdict is the kind of an answer's result.
type Verdict string

// The verdicts.
const (
	VerdictSuggestion Verdict = "suggestion"
	VerdictTentative  Verdict = "tentative"
	// VerdictOptions is a usable result: several usual therapies, none of which did better than the others.
	VerdictOptions Verdict = "options"
	// VerdictUndecided has figures, and a cause of its own for suggesting nothing.
	VerdictUndecided  Verdict = "undecided"
	VerdictEscalation Verdict = "escalation"
)

// undecidedPrefix starts the headline of an answer with VerdictUndecided.
const undecidedPrefix = "No therapy is suggested"

const rateNotice = "Each rate has a random offset that protects patients, so read its 95% interval. " +
	"Patients were not randomized, so a difference is no proof of benefit."

// Brief is the part of an AnswerView that only an answer with strata has.
type Brief struct {
	Verdict Verdict `json:"verdict" enum:"suggestion,tentative,options,undecided,escalation"`
	// FurtherCaveats did not fit into AnswerView.Caveats.
	FurtherCaveats []string       `json:"further_caveats" doc:"Those that concern this patient, beyond the first 40 words."`
	Matched        client.Profile `json:"matched" doc:"What the counted patients have in common with this one."`
	NotMatched     string         `json:"not_matched" doc:"In what they can differ. Empty if in nothing that was stated."`
	Columns        []BriefColumn  `json:"columns"`
	Rows           []BriefRow     `json:"rows" doc:"The options, or else the commonest therapies, and any standard with few patients."`
	OtherRows      []BriefRow     `json:"other_rows"`
	RateNotice     string         `json:"rate_notice" doc:"Accompanies the rows wherever the view's notes are not shown."`
	// NextStep is empty if the answer has a suggestion or usable options.
	NextStep string `json:"next_step,omitempty"`
}

// BriefColumn is one group of patients under one endpoint.
type BriefColumn struct {
	Key         string `json:"key" doc:"with_finding, in_line, or an endpoint that does not decide."`
	Title       string `json:"title"`
	Description string `json:"description" doc:"Which patients it counts."`
}

// BriefRow is one therapy, with a cell for each of Brief.Columns.
type BriefRow struct {
	Therapy     string      `json:"therapy"`
	Standing    string      `json:"standing" doc:"Such as suggested, option or already failed."`
	IsSuggested bool        `json:"is_suggested"`
	IsOption    bool        `json:"is_option"`
	Note        string      `json:"note,omitempty"`
	Cells       []BriefCell `json:"cells"`
}

// BriefCell is empty if too few patients or sites have the therapy in its column.
type BriefCell struct {
	CountText string `json:"count_text,omitempty"`
	// The remaining members are empty if the count is too small for a rate.
	RateText     string              `json:"rate_text,omitempty"`
	IntervalText string              `json:"interval_text,omitempty"`
	MedianText   string              `json:"median_text,omitempty"`
	Figures      *client.Figures     `json:"figures,omitempty"`
	Curve        []client.CurvePoint `json:"curve,omitempty"`
}

func (c BriefCell) String() string {
	if c.RateText == "" {
		return cmp.Or(c.CountText, "-")
	}
	return strings.TrimSuffix(fmt.Sprintf("%s (%s), %s, %s", c.RateText, c.IntervalText, c.CountText, c.MedianText), ", ")
}

// The values of BriefColumn.Key, which are also those of a row's Basis.
const (
	findingColumnKey = "with_finding"
	lineColumnKey    = "in_line"
)

const (
	maxCauseRowCount = 3
	// mixedRowReason is that of the row for all regimens that have no row of their own.
	mixedRowReason = "unlisted_regimens"
)

var standingsByReason = map[string]string{
	"failed": "already failed", "few_patients": "seldom given", "off_target": "lacks its target",
	mixedRowReason: "mixed regimens",
}

// setBrief completes v, the view of an answer with strata.
func (v *AnswerView) setBrief(answer *client.Answer) {
	brief := &Brief{
		Verdict: classifyVerdict(answer), Matched: getMatchedProfile(answer), RateNotice: rateNotice,
		Rows: []BriefRow{}, OtherRows: []BriefRow{},
	}
	brief.NotMatched = describeNotMatched(answer.NotMatched, brief.Matched)
	brief.Columns = listColumns(answer, brief.Matched)
	brief.unmatchBorrowedECOG(answer)
	v.Brief = brief
	v.NotMatched = append([]string{}, answer.NotMatched...)
	v.Headline = strings.TrimSuffix(answer.Headline, ".")
	if brief.Verdict == VerdictEscalation {
		_, cause, _ := strings.Cut(v.Headline, ": ")
		v.Headline = answer.Message + ": " + cause
	} else {
		v.Reasons = []ViewReason{} // the headline has the cause
	}
	v.Summary, _, _ = strings.Cut(strings.Replace(v.Headline, "; ", ": ", 1), ": ")
	if brief.Verdict == VerdictEscalation || brief.Verdict == VerdictUndecided {
		brief.NextStep = "Refer the case for expert review. This is not evidence against any therapy."
	}
	v.distributeWarnings(answer)
	for _, row := range slices.Concat(v.Ranked, v.Unranked) {
		shown := newBriefRow(answer, row, brief.Columns)
		// Without an option, the notes of the commonest therapies say why none suits the patient.
		showsCause := len(answer.Options) == 0 && len(brief.Rows) < maxCauseRowCount && row.Reason != mixedRowReason
		if shown.IsOption || showsCause || isStandardWithFewPatients(answer, row) {
			brief.Rows = append(brief.Rows, shown)
		} else {
			brief.OtherRows = append(brief.OtherRows, shown)
		}
	}
}

func classifyVerdict(answer *client.Answer) Verdict {
	switch {
	case answer.Tentative:
		return VerdictTentative
	case len(answer.LeadingSet) > 0:
		return VerdictSuggestion
	case len(answer.Unranked) == 0:
		return VerdictEscalation
	case strings.HasPrefix(answer.Headline, undecidedPrefix):
		return VerdictUndecided
	}
	return VerdictOptions
}

// getMatchedProfile returns the profile of the first stratum. A patient without a line has a stratum for each line.
func getMatchedProfile(answer *client.Answer) client.Profile {
	matched := answer.Strata[0].Profile
	if len(answer.Strata) > 1 && answer.Strata[1].Role == client.RoleOwn {
		matched.Line = 0
	}
	return matched
}

// unmatchBorrowedECOG moves the ECOG from b.Matched to b.NotMatched if every deciding rate has patients of any ECOG.
func (b *Brief) unmatchBorrowedECOG(answer *client.Answer) {
	// The column of the findings, if there is one, precedes that of the line.
	hasOnlyLineRates := len(b.Columns) > 0 && b.Columns[0].Key == lineColumnKey
	if !hasOnlyLineRates || b.Matched.ECOG == getLineProfile(answer, b.Matched).ECOG {
		return
	}
	b.NotMatched = strings.TrimSuffix(fmt.Sprintf("ECOG %s; %s", b.Matched.ECOG, b.NotMatched), "; ")
	b.Matched.ECOG = ""
}

// getLineProfile returns the profile of the patients in the column of the line.
func getLineProfile(answer *client.Answer, matched client.Profile) client.Profile {
	isBorrowed := func(stratum client.Stratum) bool { return stratum.Role == client.RoleBorrowed && stratum.Used }
	if index := slices.IndexFunc(answer.Strata, isBorrowed); index >= 0 {
		return answer.Strata[index].Profile
	}
	return matched
}

// describeNotMatched groups the statements of Answer.NotMatched. It marks a finding whose gene is matched, as by its class.
func describeNotMatched(statements []string, matched client.Profile) string {
	var parts, therapies []string
	for _, statement := range statements {
		kind, value, _ := strings.Cut(statement, ": ")
		hasGene := func(finding profile.Biomarker) bool { return strings.HasPrefix(value, finding.Gene+":") }
		switch {
		case kind == "prior therapy":
			therapies = append(therapies, value)
		case kind == "cancer type":
			parts = append(parts, "the subtype "+value)
		case kind == "context" && slices.ContainsFunc(matched.Biomarkers, hasGene):
			parts = append(parts, "the exact form "+value)
		default:
			parts = append(parts, strings.TrimPrefix(statement, "context: "))
		}
	}
	if len(therapies) > 0 {
		parts = append(parts, "prior therapies: "+strings.Join(therapies, ", "))
	}
	return strings.Join(parts, "; ")
}

// listColumns returns the columns that some row has. One of another endpoint needs a rate for an option.
func listColumns(answer *client.Answer, matched client.Profile) []BriefColumn {
	finding := BriefColumn{Key: findingColumnKey, Title: "With this finding", Description: "other lines included"}
	if len(matched.Biomarkers) > 1 {
		finding.Title = "With these findings"
	}
	if len(matched.Biomarkers) > 0 {
		finding.Description = profile.JoinBiomarkers(matched.Biomarkers, " and ") + "; " + finding.Description
	}
	columns := []BriefColumn{finding, describeLineColumn(answer, matched)}
	for _, endpoint := range profile.Endpoints {
		columns = append(columns, BriefColumn{string(endpoint), endpointNames[endpoint], "matched patients only"})
	}
	return slices.DeleteFunc(columns, func(column BriefColumn) bool {
		return !slices.ContainsFunc(slices.Concat(answer.Ranking, answer.Unranked), func(row client.RankedTherapy) bool {
			figures := findColumn(row, column.Key)
			decides := column.Key == findingColumnKey || column.Key == lineColumnKey
			return figures != nil && (decides || !figures.CountOnly && slices.Contains(answer.Options, row.Therapy))
		})
	})
}

func describeLineColumn(answer *client.Answer, matched client.Profile) BriefColumn {
	column := BriefColumn{Key: lineColumnKey, Title: "In this line"}
	var criteria []string
	switch {
	case matched.After != "":
		criteria = append(criteria, "after "+matched.After)
	case matched.Line == 0:
		column.Title = "In all possible lines"
	default:
		criteria = append(criteria, profile.DimensionLine.FormatValue(fmt.Sprint(matched.Line)))
	}
	counted := getLineProfile(answer, matched)
	findings := counted.Biomarkers
	if len(findings) > 0 {
		criteria = append(criteria, profile.JoinBiomarkers(findings, " and "))
	}
	isShared := func(finding profile.Biomarker) bool { return slices.Contains(findings, finding) }
	if optional := slices.DeleteFunc(slices.Clone(matched.Biomarkers), isShared); len(optional) > 0 {
		// The method counts no other patient for a therapy that targets a finding, or that the finding can bar.
		criteria = append(criteria,
			"with or without "+profile.JoinBiomarkers(optional, " and ")+", unless the therapy depends on that")
	}
	if matched.ECOG != counted.ECOG {
		criteria = append(criteria, "any ECOG")
	}
	column.Description = strings.Join(criteria, "; ")
	return column
}

// findColumn returns the figures of row under a BriefColumn.Key, or nil.
func findColumn(row client.RankedTherapy, key string) *client.Column {
	switch key {
	case findingColumnKey:
		return row.WithFinding
	case lineColumnKey:
		return row.InLine
	}
	for _, other := range row.OtherEndpoints {
		if string(other.Endpoint) == key {
			return &client.Column{Figures: other.Figures}
		}
	}
	return nil
}

// isStandardWithFewPatients reports whether a warning names row as the therapy that the patient's findings call for.
func isStandardWithFewPatients(answer *client.Answer, row ViewRow) bool {
	return row.Reason == "few_patients" && slices.ContainsFunc(answer.Warnings, func(warning client.Warning) bool {
		isStandard := warning.Code == client.WarningTherapyNeedsPatients || warning.Code == unlistedStandardCode
		return isStandard && warning.Therapy == row.Therapy
	})
}

func newBriefRow(answer *client.Answer, row ViewRow, columns []BriefColumn) BriefRow {
	shown := BriefRow{Therapy: row.Therapy, IsSuggested: row.IsSuggested, Note: row.Note}
	shown.IsOption = slices.Contains(answer.Options, row.Therapy)
	switch {
	case row.IsSuggested && row.TiedWithLeader:
		shown.Standing = "also suggested"
	case row.IsSuggested:
		shown.Standing = "suggested"
	case shown.IsOption:
		shown.Standing = "option"
	default:
		shown.Standing = cmp.Or(standingsByReason[row.Reason], "not suitable")
	}
	for _, column := range columns {
		shown.Cells = append(shown.Cells, newBriefCell(findColumn(row.RankedTherapy, column.Key)))
	}
	return shown
}

func newBriefCell(column *client.Column) BriefCell {
	if column == nil {
		return BriefCell{}
	}
	cell := BriefCell{CountText: fmt.Sprintf("~%d patients", column.PatientCount)}
	if column.CountOnly {
		return cell
	}
	cell.RateText = formatPercent(column.ResponseRate) + "%"
	cell.IntervalText = formatPercent(column.Lower) + "-" + formatPercent(column.Upper) + "%"
	cell.Figures = &column.Figures
	cell.Curve = column.Curve
	if column.MedianMonths > 0 {
		cell.MedianText = fmt.Sprintf("median %g mo", column.MedianMonths)
	} else if len(column.Curve) > 0 {
		cell.MedianText = fmt.Sprintf("median over %d mo", column.Curve[len(column.Curve)-1].Month)
	}
	return cell
}

// FormatFigures returns the figures of row that decide, with their columns' titles, for one line of text.
func (b *Brief) FormatFigures(row BriefRow) string {
	var parts []string
	for index, column := range b.Columns {
		if cell := row.Cells[index]; cell.CountText != "" && (column.Key == findingColumnKey || column.Key == lineColumnKey) {
			parts = append(parts, strings.ToLower(column.Title)+" "+cell.String())
		}
	}
	return row.Therapy + ": " + strings.Join(parts, ", and ")
}
