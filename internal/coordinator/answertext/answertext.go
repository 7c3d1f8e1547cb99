// Package answertext puts an answer into words for every display, and renders it for a terminal.
package answertext

import (
	"bytes"
	"cmp"
	"fmt"
	"io"
	"math"
	"slices"
	"strings"
	"text/tabwriter"
	"time"
	"unicode"

	"tolvera.example/oncopool/client"
)

// plotWidth is the number of columns for 0% to 100%, in steps of 4 points.
const plotWidth = 26

// Write writes answer as text. Control characters in its strings are replaced,
// so that they cannot act on the terminal.
func Write(writer io.Writer, answer *client.Answer) error {
	return WriteView(writer, answer, NewView(answer), RetryAdvice)
}

// RetryAdvice follows the reasons of an answer whose view has CanRetry.
const RetryAdvice = "Ask again once the sites are back."

// WriteView is Write with the given view of answer. retryAdvice, which may be empty, replaces RetryAdvice.
func WriteView(writer io.Writer, answer *client.Answer, view *AnswerView, retryAdvice string) error {
	text := &bytes.Buffer{}
	if view.Brief != nil {
		writeBrief(text, answer, view, retryAdvice)
		return WritePrintable(writer, text)
	}
	fmt.Fprintf(text, "Query:    %s (%s)\nProfile:  %s\n", answer.QueryID, answer.CreatedAt.Format(time.RFC3339), answer.Profile)
	writeNotMatched := func(label, statements string) {
		if statements != "" {
			fmt.Fprintf(text, "%-10s%s (not matched)\n", label, statements)
		}
	}
	writeNotMatched("Details:", strings.Join(answer.Profile.Qualifiers, ", "))
	writeNotMatched("Context:", strings.Trim(fmt.Sprint(answer.Profile.Context), "[]"))
	writeNotMatched("Prior:", strings.Join(answer.Profile.PriorTherapies, ", "))
	fmt.Fprintf(text, "Endpoint: %s\n\n%s\n", view.Endpoint, view.Headline)
	for _, caveat := range view.Caveats {
		fmt.Fprintf(text, "  %s\n", caveat)
	}
	for _, reason := range view.Reasons {
		fmt.Fprintf(text, "  %s: %s\n", reason.Code, reason.Text)
	}
	if lacksEndpoint(answer) && len(view.Ranked) == 0 {
		text.WriteString("  Ask again with --all-endpoints, or with another --endpoint.\n")
	}
	if view.CanRetry && retryAdvice != "" {
		fmt.Fprintf(text, "  %s\n", retryAdvice)
	}
	for _, warning := range view.Warnings {
		fmt.Fprintf(text, "\nWarning: %s\n", warning)
	}
	if view.HasFigures() {
		writeFigures(text, view)
	}
	writeCoverage(text, answer, view)
	return WritePrintable(writer, text)
}

// WritePrintable writes text with its control characters replaced, except newlines.
func WritePrintable(writer io.Writer, text *bytes.Buffer) error {
	_, err := writer.Write(bytes.Map(func(r rune) rune {
		if r != '\n' && !unicode.IsPrint(r) {
			return unicode.ReplacementChar
		}
		return r
	}, text.Bytes()))
	return err
}

func writeFigures(text *bytes.Buffer, view *AnswerView) {
	text.WriteByte('\n')
	rows, table := slices.Concat(view.Ranked, view.Unranked), tabwriter.NewWriter(text, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "%s\t0%%%*s\n", strings.Join(ListColumnNames(), "\t"), plotWidth, "100%")
	for _, row := range rows {
		fmt.Fprintf(table, "%s\t|%s|\n", strings.Join(row.ListCells(), "\t"), plotInterval(row.RankedTherapy))
	}
	_ = table.Flush() // a bytes.Buffer does not fail
	var notes []string
	for _, row := range rows {
		if row.Note != "" {
			notes = append(notes, row.Therapy+": "+row.Note)
		}
	}
	for _, paragraph := range [][]string{notes, view.Notes} {
		if len(paragraph) > 0 {
			fmt.Fprintf(text, "\n%s\n", strings.Join(paragraph, "\n"))
		}
	}
}

// ListColumnNames returns the headings of a table in text.
func ListColumnNames() []string {
	return []string{"Rank", "Therapy", "Rate", "95% interval", "Patients", "Sites", "Combined"}
}

// ListCells returns the row's text for each of ListColumnNames.
func (r *ViewRow) ListCells() []string {
	return []string{cmp.Or(r.RankText, "none"), r.Therapy, r.RateText, r.IntervalText, fmt.Sprint("~", r.PatientCount), fmt.Sprint(r.SiteCount), cmp.Or(r.CombinationText, "unknown")}
}

func plotInterval(entry client.RankedTherapy) []byte {
	toColumn := func(rate float64) int { return min(max(int(math.Round(rate*(plotWidth-1))), 0), plotWidth-1) }
	plot := bytes.Repeat([]byte{' '}, plotWidth)
	for column := toColumn(entry.Lower); column <= toColumn(entry.Upper); column++ {
		plot[column] = '-'
	}
	plot[toColumn(entry.ResponseRate)] = 'o'
	return plot
}

func writeCoverage(text *bytes.Buffer, answer *client.Answer, view *AnswerView) {
	text.WriteByte('\n')
	for _, figure := range view.Coverage {
		fmt.Fprintln(text, figure)
	}
	fmt.Fprintf(text, "Sites: %d included, %d abstained (too few matches), %d refused, %d missing\n",
		len(answer.Included), len(answer.Abstained), len(answer.Refused), len(answer.Missing))
	if answer.WithheldSiteCount > 0 {
		fmt.Fprintf(text, "  Abstained with at most 10 matching patients, whom this answer did not need: %d\n", answer.WithheldSiteCount)
	}
	for _, group := range view.UnheardSites {
		fmt.Fprintln(text, " ", group)
	}
	if age := answer.EvidenceAge; age != nil {
		fmt.Fprintf(text, "Evidence: imported %s\n", strings.Join(slices.Compact([]string{age.Oldest.Format(time.DateOnly), age.Newest.Format(time.DateOnly)}), " to "))
	}
}
