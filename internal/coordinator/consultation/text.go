package consultation

import (
	"bytes"
	"fmt"
	"io"
	"slices"
	"strings"

	"tolvera.example/oncopool/client"
	"tolvera.example/oncopool/internal/coordinator/answertext"
	"tolvera.example/oncopool/internal/method/profile"
)

// Summary is a consultation as one row of a board list.
type Summary struct {
	Profile         string `json:"profile"`
	PriorTherapies  string `json:"prior_therapies"`
	Endpoint        string `json:"endpoint"`
	Status          string `json:"status" doc:"Of the exact answer."`
	Headline        string `json:"headline" doc:"Of the exact answer."`
	Relaxed         string `json:"relaxed"`
	BroaderHeadline string `json:"broader_headline"`
	Leader          string `json:"leader" doc:"The figures of each suggested therapy, from the broader answer if there is one."`
	Options         string `json:"options,omitempty" doc:"The figures of each option that is not suggested. From method version 6 on."`
	Cautions        string `json:"cautions" doc:"That answer's caveats, reasons and warnings, a disagreement of the endpoints, and the notes."`
	QueryID         string `json:"query_id"`
	NotMatched      string `json:"not_matched" doc:"The statements that selected no patients, from the broader answer if there is one."`
	Incomplete      string `json:"incomplete,omitempty" doc:"Present if a further query has failed or was refused. An escalation is then not the consultation's result."`
}

// SummaryColumns holds the JSON names of the members that follow the label in an export. NotMatched is an export's last column.
var SummaryColumns = strings.Fields("profile prior_therapies endpoint status headline relaxed broader_headline leader cautions query_id")

// ListCells returns the value for each of SummaryColumns.
func (s *Summary) ListCells() []string {
	return []string{s.Profile, s.PriorTherapies, s.Endpoint, s.Status, s.Headline, s.Relaxed, s.BroaderHeadline, s.Leader, s.Cautions, s.QueryID}
}

func (c *Consultation) buildSummary(queryID string) Summary {
	exact, closest := c.Exact.Answer, c.GetClosest()
	view := closest.View
	summary := Summary{
		Profile: exact.Profile.String(), PriorTherapies: strings.Join(exact.Profile.PriorTherapies, ", "), Endpoint: view.Endpoint,
		Status: exact.Status, Headline: c.Exact.View.Headline, Relaxed: closest.Relaxed, QueryID: queryID,
	}
	if c.IsIncomplete || c.lacksStep {
		summary.Incomplete = "Incomplete, because a further query has no answer yet."
	}
	unmatched := slices.Clone(exact.Profile.Qualifiers)
	if len(exact.Profile.Context) > 0 {
		unmatched = append(unmatched, profile.JoinBiomarkers(exact.Profile.Context, " "))
	}
	if len(unmatched) > 0 {
		summary.Profile += "; not matched: " + strings.Join(unmatched, ", ")
	}
	if c.Broader != nil {
		summary.BroaderHeadline = view.Headline
	}
	if view.Brief != nil {
		c.summarizeBrief(&summary)
		return summary
	}
	var figures []string
	for _, row := range view.Ranked {
		if row.IsSuggested {
			figures = append(figures, fmt.Sprintf("%s: %s (%s), ~%d patients", row.Therapy, row.RateText, row.IntervalText, row.PatientCount))
		}
	}
	summary.Leader, summary.NotMatched = strings.Join(figures, "; "), strings.Join(view.NotMatched, "; ")
	cautions := c.ListCautions(closest)
	if c.Broader != nil && c.Exact.View.HasFigures() {
		for _, caution := range c.ListCautions(c.Exact) {
			if !slices.Contains(cautions, caution) {
				cautions = append(cautions, "For the exact profile: "+caution)
			}
		}
	}
	if len(view.Ranked) == 0 && view.HasFigures() {
		cautions = append(cautions, "Refer the case for expert review; the full answer has the figures.")
	}
	summary.Cautions = strings.Join(cautions, " ")
	return summary
}

// summarizeBrief completes the summary of an answer with strata. Its cautions are those that the page shows at once.
func (c *Consultation) summarizeBrief(summary *Summary) {
	view := c.Exact.View
	cautions := slices.Concat(view.Caveats, view.Brief.FurtherCaveats)
	var leaders, options []string
	for _, row := range view.Brief.Rows {
		if row.IsSuggested {
			leaders = append(leaders, view.Brief.FormatFigures(row))
		} else if row.IsOption {
			options = append(options, view.Brief.FormatFigures(row))
		}
		cautions = append(cautions, row.Note)
	}
	if view.CanRetry {
		cautions = append(cautions, c.getRetryAdvice())
	}
	cautions = append(cautions, view.Brief.NextStep)
	summary.Leader = strings.Join(leaders, "; ")
	summary.Options = strings.Join(options, "; ")
	summary.NotMatched = strings.Join(view.NotMatched, "; ")
	summary.Cautions = strings.Join(slices.DeleteFunc(cautions, func(text string) bool { return text == "" }), " ")
}

// ListCautions returns the sentences that qualify result, which is c.Exact or c.Broader. Every table of a consultation shows them.
func (c *Consultation) ListCautions(result *Result) []string {
	cautions := slices.Clone(result.View.Caveats)
	if brief := result.View.Brief; brief != nil {
		cautions = append(cautions, brief.FurtherCaveats...)
	}
	if advice := c.getRetryAdvice(); result.View.CanRetry && advice != "" {
		cautions = append(cautions, advice)
	}
	for _, warning := range result.View.Warnings {
		cautions = append(cautions, "Warning: "+strings.TrimSuffix(warning, ".")+".")
	}
	if result.Endpoints != nil && result.Endpoints.Disagreement != "" {
		cautions = append(cautions, result.Endpoints.Disagreement)
		for _, column := range result.Endpoints.Columns {
			for _, warning := range column.Warnings {
				cautions = append(cautions, fmt.Sprintf("Warning for %q: %s.", column.Endpoint, strings.TrimSuffix(warning, ".")))
			}
		}
	}
	if !c.Exact.View.HasFigures() && c.Exact.hasFigures() {
		cautions = append(cautions, "The exact profile has figures for another outcome.")
	}
	for _, note := range c.Notes {
		if !slices.Contains(cautions, note) {
			cautions = append(cautions, note)
		}
	}
	return cautions
}

// getRetryAdvice returns the advice for a result with CanRetry, or "" if a follow-up is pending or has another result.
func (c *Consultation) getRetryAdvice() string {
	advice := answertext.RetryAdvice
	for _, followUp := range c.FollowUps {
		switch followUp.State {
		case client.FollowUpPending, client.FollowUpChanged:
			return ""
		case client.FollowUpUnchanged:
			if !c.Exact.Answer.HasStrata() {
				advice = "A follow-up is not broadened, so asking again may find more."
			}
		}
	}
	return advice
}

// SetFollowUpLinks sets c.FollowUpLinks, on which c.Summary depends.
func (c *Consultation) SetFollowUpLinks(links client.FollowUpLinks) {
	c.FollowUpLinks = links
	c.Summary = c.buildSummary(c.Summary.QueryID)
}

// WriteText writes the consultation for a terminal.
func (c *Consultation) WriteText(writer io.Writer) error {
	text := &bytes.Buffer{}
	retryAdvice := c.getRetryAdvice()
	if c.Exact.Relaxed != "" {
		text.WriteString(FormatRelaxedBanner(c.Exact.Relaxed))
	}
	c.Exact.writeText(text, retryAdvice)
	if len(c.Steps) > 0 {
		text.WriteString("\nBroader queries:\n")
	}
	for _, step := range c.Steps {
		fmt.Fprintf(text, "  %s: %s (%s)\n", step.Relaxed, step.Headline, step.QueryID)
	}
	if c.Broader != nil {
		text.WriteString("\n" + FormatRelaxedBanner(c.Broader.Relaxed))
		c.Broader.writeText(text, retryAdvice)
	}
	for _, note := range c.Notes {
		fmt.Fprintf(text, "\n%s\n", note)
	}
	text.WriteString(answertext.FormatFollowUpLinks(c.FollowUpLinks))
	return answertext.WritePrintable(writer, text)
}

// FormatRelaxedBanner returns the lines that precede a broader answer in a terminal.
func FormatRelaxedBanner(relaxed string) string {
	return "--- Closest evidence, not this patient's exact profile: " + relaxed + " ---\n\n"
}

// writeText ignores errors, because a bytes.Buffer does not fail.
func (r *Result) writeText(text *bytes.Buffer, retryAdvice string) {
	_ = answertext.WriteView(text, r.Answer, r.View, retryAdvice)
	if r.Endpoints != nil {
		_ = answertext.WriteComparison(text, r.Endpoints)
	}
	if r.OtherLevelID != "" && r.Answer.Profile.IsRegimenLevel() {
		fmt.Fprintf(text, "\nThe same patients by drug class: %s\n", r.OtherLevelID)
	} else if r.OtherLevelID != "" {
		fmt.Fprintf(text, "\nThese are drug classes, because the regimens have too little evidence: %s\n", r.OtherLevelID)
	}
}
