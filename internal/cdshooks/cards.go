package cdshooks

import (
	"errors"
	"fmt"
	"net/url"
	"strings"
	"unicode"

	"tolvera.example/oncopool/client"
	"tolvera.example/oncopool/internal/ingest/mapping"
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
			items = append(items[:maxListedItemCount], fmt.Sprintf("and %d more", len(items)-maxListedItemCount))
		}
		if len(items) > 0 {
			description += "\n\n**" + label + "** " + escapeMarkdown(strings.Join(items, ", "))
		}
	}
	addList("Context, not matched", listBiomarkerNames(subject.profile.Context))
	addList("Not sent, because no network therapy depends on it", listBiomarkerNames(subject.unsentBiomarkers))
	addList("Notes on the chart", subject.notes)
	return description
}

func withFormLink(base card, webURL string, subject tumor) card {
	parameters := url.Values{"cancer_type": {subject.profile.CancerType},
		"biomarker": listBiomarkerNames(subject.profile.Biomarkers), "context": listBiomarkerNames(subject.profile.Context)}
	if subject.profile.Stage != "" {
		parameters.Set("stage", subject.profile.Stage)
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
	if missing, ok := errors.AsType[*mapping.MissingError](err); ok {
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

func newAnswerCard(webURL string, subject tumor, answer *client.Answer) card {
	summary, paragraphs := answer.Message+": "+answer.Profile.String(), []string{escapeMarkdown(answer.Message)}
	if len(answer.Ranking) > 0 {
		summary = fmt.Sprintf("%s ranks first by observed response for %s", answer.Ranking[0].Therapy, answer.Profile)
		if answer.Separation != "clear" {
			summary = fmt.Sprintf("%s ranks first, with no clear lead, for %s", answer.Ranking[0].Therapy, answer.Profile)
		}
		paragraphs = append(paragraphs, formatRanking(answer.Ranking))
	} else {
		paragraphs = append(paragraphs, "**Reasons** "+escapeMarkdown(strings.ReplaceAll(strings.Join(answer.Reasons, ", "), "_", " ")))
	}
	if answer.HasOffset() {
		paragraphs = append(paragraphs, client.OffsetNotice)
	}
	for _, warning := range answer.Warnings {
		paragraphs = append(paragraphs, "**Warning** "+escapeMarkdown(warning.Message))
	}
	paragraphs = append(paragraphs, describeTumor(subject),
		fmt.Sprintf("Sites: %d included, %d abstained, %d refused, %d missing. These are observed response rates, not proof of benefit.",
			len(answer.Included), len(answer.Abstained), len(answer.Refused), len(answer.Missing)))
	return newCard(summary, paragraphs...).withLink("Open the saved answer", webURL, url.Values{"query": {answer.QueryID}})
}

func formatRanking(ranking []client.RankedTherapy) string {
	table := "| Therapy | Response | 95% interval | Patients | Sites |\n|---|---|---|---|---|"
	for _, entry := range ranking {
		name := escapeMarkdown(entry.Therapy)
		if entry.TiedWithLeader {
			name += " (tied)"
		}
		table += fmt.Sprintf("\n| %s | %.0f%% | %.0f to %.0f%% | about %d | %d |",
			name, 100*entry.ResponseRate, 100*entry.Lower, 100*entry.Upper, entry.PatientCount, entry.SiteCount)
	}
	return table
}
