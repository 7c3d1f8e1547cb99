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
	"tolvera.example/oncopool/internal/coordinator/input"
	"tolvera.example/oncopool/internal/ingest/review"
	"tolvera.example/oncopool/internal/method/profile"
)

const (
	maxSummaryLength   = 139 // characters; CDS Hooks requires fewer than 140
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
	description := "**Matched on** " + escapeMarkdown(subject.profile.String())
	addList := func(label string, items []string) {
		if len(items) > maxListedItemCount {
			items = append(items[:maxListedItemCount:maxListedItemCount], fmt.Sprintf("and %d more", len(items)-maxListedItemCount))
		}
		if len(items) > 0 {
			description += "\n\n**" + label + "** " + escapeMarkdown(strings.Join(items, ", "))
		}
	}
	addList("Not read, and can bar a therapy", subject.unreadItems)
	addList("Context, not matched", listBiomarkerNames(subject.profile.Context))
	addList("Details, not matched", subject.profile.Qualifiers)
	addList("Prior therapies, not matched", subject.profile.PriorTherapies)
	addList("Not sent, because it selects no therapy", append(listBiomarkerNames(subject.unsentBiomarkers), subject.unsentQualifiers...))
	addList("Not counted as prior therapies", subject.omittedDrugs)
	addList("Notes on the chart", subject.notes)
	addList("Searches without a complete result, whose records can bar a therapy", subject.searchGaps)
	return description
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
	if subject.profile.After == "" && len(subject.profile.PriorTherapies) > 0 {
		// The prior therapies are sorted by name, and the form would otherwise take the last one for the latest.
		parameters.Set("after", input.AnyHistory)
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
	addText := func(text string) { paragraphs = append(paragraphs, escapeMarkdown(text)) }
	for _, note := range result.notes {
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
		paragraphs = append(paragraphs, formatTable(slices.Concat(view.Ranked, view.Unranked)))
	}
	paragraphs = append(paragraphs, describeTumor(subject))
	for _, note := range view.Notes {
		addText(note)
	}
	for _, figure := range view.Coverage {
		addText(figure.String())
	}
	for _, group := range view.UnheardSites {
		addText(group.String())
	}
	// A client can show the summary alone, so the caveats follow the headline as far as they fit.
	summary := strings.Join(append([]string{fmt.Sprintf("%s (%s).", view.Summary, answer.Profile.CancerType)}, view.Caveats...), " ")
	return newCard(summary, paragraphs...).withLink("Open the saved answer", webURL, url.Values{"query": {answer.QueryID}})
}

func formatTable(rows []answertext.ViewRow) string {
	columnNames := append(answertext.ListColumnNames(), "Note")
	table := "| " + strings.Join(columnNames, " | ") + " |\n|" + strings.Repeat("---|", len(columnNames))
	for _, row := range rows {
		table += "\n|"
		for _, cell := range append(row.ListCells(), row.Note) {
			table += " " + escapeMarkdown(cell) + " |"
		}
	}
	return table
}
