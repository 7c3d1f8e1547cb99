package cdshooks

import (
	"errors"
	"fmt"
	"net/url"
	"slices"
	"strings"
	"unicode"

	"tolvera.example/oncopool/client"
	"tolvera.example/oncopool/internal/coordinator/answertext"
	"tolvera.example/oncopool/internal/ingest/review"
	"tolvera.example/oncopool/internal/method/profile"
)

const (
	maxSummaryLength   = 139 // characters; CDS Hooks requires fewer than 140
	maxTitleLength     = 100
	maxListedItemCount = 20
)

// card is a CDS Hooks card. It has no field for suggestions, so it cannot draft an order.
type card struct {
	Summary   string `json:"summary"`
	Detail    string `json:"detail"`
	Indicator string `json:"indicator"`
	Source    struct {
		Label string `json:"label"`
	} `json:"source"`
	Links []cardLink `json:"links,omitempty"`
}

type cardLink struct {
	Label string `json:"label"`
	URL   string `json:"url"`
	Type  string `json:"type"`
}

// newCard takes a plain-text summary and the Markdown paragraphs of the detail.
func newCard(summary string, paragraphs ...string) card {
	if characters := []rune(summary); len(characters) > maxSummaryLength {
		summary = string(characters[:maxSummaryLength-1]) + "…"
	}
	result := card{Summary: summary, Detail: strings.Join(paragraphs, "\n\n"), Indicator: "info"}
	result.Source.Label = "oncopool"
	return result
}

// withLink adds a link to the web page. The parameters are in the fragment, which no server logs.
func (c card) withLink(label, webURL string, parameters url.Values) card {
	c.Links = []cardLink{{label, webURL + "/#" + parameters.Encode(), "absolute"}}
	return c
}

// escapeMarkdown returns Markdown that renders as text on one line, with no link, emphasis or HTML.
func escapeMarkdown(text string) string {
	var escaped strings.Builder
	for _, character := range text {
		if !unicode.IsPrint(character) {
			character = ' '
		} else if strings.ContainsRune("\\`*_{}[]<>()#+-=.!|~&:@$", character) {
			escaped.WriteByte('\\')
		}
		escaped.WriteRune(character)
	}
	return escaped.String()
}

func listBiomarkerNames(biomarkers []profile.Biomarker) []string {
	var names []string
	for _, biomarker := range biomarkers {
		names = append(names, biomarker.String())
	}
	return names
}

func describeTumor(subject tumor) string {
	return "**Matched on** " + escapeMarkdown(subject.profile.String()) + formatUnreadItems(subject) +
		formatList("Context, not matched", listBiomarkerNames(subject.profile.Context)) +
		formatList("Details, not matched", subject.profile.Qualifiers) +
		formatList("Prior therapies, not matched", subject.profile.PriorTherapies) + formatChartNotes(subject)
}

// formatList returns a paragraph that follows another one, or "" without items.
func formatList(label string, items []string) string {
	if len(items) == 0 {
		return ""
	}
	if len(items) > maxListedItemCount {
		items = slices.Concat(items[:maxListedItemCount], []string{fmt.Sprintf("and %d more", len(items)-maxListedItemCount)})
	}
	return "\n\n**" + label + "** " + escapeMarkdown(strings.Join(items, ", "))
}

func formatUnreadItems(subject tumor) string {
	return formatList("Not read, and can bar a therapy", subject.unreadItems)
}

// formatChartNotes returns the paragraphs on what the chart has beyond the profile.
func formatChartNotes(subject tumor) string {
	unsent := append(listBiomarkerNames(subject.unsentBiomarkers), subject.unsentQualifiers...)
	return formatList("Not sent, because it selects no therapy", unsent) +
		formatList("Not counted as prior therapies", subject.omittedDrugs) + formatList("Notes on the chart", subject.notes) +
		formatList("Searches without a complete result, whose records can bar a therapy", subject.searchGaps)
}

func withFormLink(base card, webURL string, subject tumor) card {
	parameters := url.Values{"cancer_type": {subject.profile.CancerType},
		"biomarker": listBiomarkerNames(subject.profile.Biomarkers), "context": listBiomarkerNames(subject.profile.Context),
		"prior_therapy": subject.profile.PriorTherapies, "qualifier": subject.profile.Qualifiers}
	for dimension, schema := range profile.Dimensions {
		if value := subject.profile.GetValue(profile.Dimension(dimension)); value != "" {
			parameters.Set(schema.Field, value)
		}
	}
	if subject.profile.Endpoint != "" {
		parameters.Set("endpoint", string(subject.profile.Endpoint))
	}
	return base.withLink("Review the profile and ask the network", webURL, parameters)
}

func newProfileCard(webURL string, subject tumor) card {
	return withFormLink(newCard("Pooled outcomes can be requested for "+subject.profile.String(),
		describeTumor(subject), "Nothing has left the hospital."), webURL, subject)
}

func newReviewCard(webURL string, subject tumor) card {
	return withFormLink(newCard("Review the tumor profile before asking the network: "+subject.profile.String(),
		escapeMarkdown(subject.reviewReason), describeTumor(subject), "Nothing has left the hospital."), webURL, subject)
}

func newUnreadableCard(summary string, err error) card {
	cause := err.Error()
	if missing, ok := errors.AsType[*review.Item](err); ok {
		cause = fmt.Sprintf("The administrator must add %.200q to [%s] in the mapping file (%.400s)", missing.Key, missing.Table, missing.Hint)
	}
	return newCard(summary, escapeMarkdown(cause), "Nothing has left the hospital.")
}

func newFailureCard(webURL string, subject tumor, err error) card {
	cause := "No coordinator could be reached. Try again later."
	if problem, ok := errors.AsType[*client.Problem](err); ok {
		cause = problem.Error()
	}
	return withFormLink(newCard("The network gave no answer for "+subject.profile.String(), escapeMarkdown(cause), describeTumor(subject)), webURL, subject)
}

func newAnswerCard(webURL string, subject tumor, result networkResult) card {
	answer := result.answer
	view := answertext.NewView(answer)
	if result.relaxed != "" {
		view.Summary, view.Headline = "In a broader profile, "+view.Summary, "With "+result.relaxed+", "+view.Headline
	}
	if result.isIncomplete {
		view.Caveats = slices.Insert(view.Caveats, 0, "The consultation is incomplete: select the order again.")
	}
	if len(subject.unreadItems) > 0 {
		view.Caveats = slices.Insert(view.Caveats, 0, "Check the chart: an unread item can bar a therapy.")
	}
	verdict := strings.Join(append([]string{view.Headline + "."}, view.Caveats...), " ")
	paragraphs := []string{"**" + escapeMarkdown(verdict) + "**"}
	title := view.Summary
	if view.Brief == nil {
		paragraphs = append(paragraphs, listRankingParagraphs(view, subject, result.notes)...)
	} else {
		paragraphs = append(paragraphs, listBriefParagraphs(view, subject)...)
		if view.Brief.Verdict == answertext.VerdictOptions { // a client can show the summary alone
			title = "Options without a winner: " + strings.Join(answer.Options, "; ")
		}
	}
	for _, figure := range view.Coverage {
		paragraphs = append(paragraphs, escapeMarkdown(figure.String()))
	}
	for _, group := range view.UnheardSites {
		paragraphs = append(paragraphs, escapeMarkdown(group.String()))
	}
	link := url.Values{"query": {answer.QueryID}}
	return newCard(formatSummary(title, answer.Profile.CancerType, view.Caveats), paragraphs...).withLink("Open the saved answer", webURL, link)
}

// formatSummary shortens a long title, so that the start of the first caveat is in every summary.
func formatSummary(title, cancerType string, caveats []string) string {
	if characters := []rune(title); len(characters) > maxTitleLength && len(caveats) > 0 {
		title = string(characters[:maxTitleLength-1]) + "…"
	}
	return strings.Join(append([]string{fmt.Sprintf("%s (%s).", title, cancerType)}, caveats...), " ")
}

// listBriefParagraphs describes an answer with strata. The saved answer has its other therapies and its method.
func listBriefParagraphs(view *answertext.AnswerView, subject tumor) (paragraphs []string) {
	brief := view.Brief
	texts := slices.Clone(brief.FurtherCaveats)
	for _, reason := range view.Reasons {
		texts = append(texts, reason.Text)
	}
	if view.CanRetry {
		texts = append(texts, answertext.RetryAdvice)
	}
	if text := strings.TrimSpace(strings.Join(append(texts, brief.NextStep), " ")); text != "" {
		paragraphs = append(paragraphs, escapeMarkdown(text))
	}
	paragraphs = append(paragraphs, "**Endpoint** "+escapeMarkdown(view.Endpoint))
	if len(brief.Rows) > 0 {
		paragraphs = append(paragraphs, formatBriefTable(brief), escapeMarkdown(brief.RateNotice))
	}
	match := "**Matched on** " + escapeMarkdown(brief.Matched.String())
	if brief.NotMatched != "" {
		match += formatList("Not matched", []string{brief.NotMatched})
	}
	return append(paragraphs, match+formatUnreadItems(subject)+formatChartNotes(subject))
}

func formatBriefTable(brief *answertext.Brief) string {
	headings := []string{"Therapy", "Standing"}
	for _, column := range brief.Columns {
		headings = append(headings, escapeMarkdown(strings.TrimSuffix(column.Title+": "+column.Description, ": ")))
	}
	var rows [][]string
	for _, row := range brief.Rows {
		cells := []string{row.Therapy, row.Standing}
		for _, cell := range row.Cells {
			cells = append(cells, cell.String())
		}
		rows = append(rows, append(cells, row.Note))
	}
	return formatTable(append(headings, "Note"), rows)
}

// listRankingParagraphs describes an answer of a method before 6.
func listRankingParagraphs(view *answertext.AnswerView, subject tumor, notes []string) (paragraphs []string) {
	addText := func(text string) { paragraphs = append(paragraphs, escapeMarkdown(text)) }
	for _, note := range notes {
		addText(note)
	}
	for _, reason := range view.Reasons {
		addText(reason.Text)
	}
	for _, warning := range view.Warnings {
		paragraphs = append(paragraphs, "**Warning** "+escapeMarkdown(warning))
	}
	paragraphs = append(paragraphs, "**Endpoint** "+escapeMarkdown(view.Endpoint))
	if view.HasFigures() {
		var rows [][]string
		for _, row := range slices.Concat(view.Ranked, view.Unranked) {
			rows = append(rows, append(row.ListCells(), row.Note))
		}
		paragraphs = append(paragraphs, formatTable(append(answertext.ListColumnNames(), "Note"), rows))
	}
	paragraphs = append(paragraphs, describeTumor(subject))
	for _, note := range view.Notes {
		addText(note)
	}
	return paragraphs
}

// formatTable takes headings as Markdown, and the cells of rows as text.
func formatTable(headings []string, rows [][]string) string {
	table := "| " + strings.Join(headings, " | ") + " |\n|" + strings.Repeat("---|", len(headings))
	for _, cells := range rows {
		table += "\n|"
		for _, cell := range cells {
			table += " " + escapeMarkdown(cell) + " |"
		}
	}
	return table
}
