package answertext

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"tolvera.example/oncopool/client"
)

// writeBrief writes a view with a Brief in the order of the page: the verdict, the options, and then the details.
func writeBrief(text *bytes.Buffer, answer *client.Answer, view *AnswerView, retryAdvice string) {
	brief := view.Brief
	fmt.Fprintf(text, "Query:    %s (%s)\nProfile:  %s\nEndpoint: %s\n\n%s\n",
		answer.QueryID, answer.CreatedAt.Format(time.RFC3339), answer.Profile, view.Endpoint, view.Headline)
	lines := slices.Concat(view.Caveats, brief.FurtherCaveats)
	for _, reason := range view.Reasons {
		lines = append(lines, reason.Code+": "+reason.Text)
	}
	if lacksEndpoint(answer) && !view.HasFigures() {
		lines = append(lines, "Ask again with another --endpoint.")
	}
	if view.CanRetry {
		lines = append(lines, retryAdvice)
	}
	for _, line := range append(lines, brief.NextStep) {
		if line != "" {
			fmt.Fprintf(text, "  %s\n", line)
		}
	}
	writeBriefTable(text, brief.Columns, brief.Rows)
	fmt.Fprintf(text, "\nMatched:     %s\n", brief.Matched)
	if brief.NotMatched != "" {
		fmt.Fprintf(text, "Not matched: %s\n", brief.NotMatched)
	}
	for _, column := range brief.Columns {
		if column.Description != "" {
			fmt.Fprintf(text, "%s: %s\n", column.Title, column.Description)
		}
	}
	writeOtherRows(text, brief.OtherRows)
	if notes := slices.Concat(view.Warnings, view.Notes); len(notes) > 0 {
		fmt.Fprintf(text, "\n%s\n", strings.Join(notes, "\n"))
	}
	writeCoverage(text, answer, view)
}

func writeBriefTable(text *bytes.Buffer, columns []BriefColumn, rows []BriefRow) {
	if len(rows) == 0 {
		return
	}
	table := tabwriter.NewWriter(text, 0, 0, 2, ' ', 0)
	fmt.Fprint(table, "\nTherapy\tStanding")
	for _, column := range columns {
		fmt.Fprint(table, "\t", column.Title)
	}
	var notes []string
	for _, row := range rows {
		fmt.Fprint(table, "\n", row.Therapy, "\t", row.Standing)
		for _, cell := range row.Cells {
			fmt.Fprint(table, "\t", cell)
		}
		if row.Note != "" {
			notes = append(notes, row.Note)
		}
	}
	fmt.Fprintln(table)
	_ = table.Flush() // a bytes.Buffer does not fail
	if len(notes) > 0 {
		fmt.Fprintf(text, "\n%s\n", strings.Join(notes, "\n"))
	}
}

// writeOtherRows names the therapies of each standing.
func writeOtherRows(text *bytes.Buffer, rows []BriefRow) {
	var standings []string
	namesByStanding := map[string][]string{}
	for _, row := range rows {
		if namesByStanding[row.Standing] == nil {
			standings = append(standings, row.Standing)
		}
		namesByStanding[row.Standing] = append(namesByStanding[row.Standing], row.Therapy)
	}
	if len(rows) > 0 {
		text.WriteString("\nOther therapies, whose figures and causes are in --therapy-csv and --json:\n")
	}
	for _, standing := range standings {
		fmt.Fprintf(text, "  %s: %s\n", standing, strings.Join(namesByStanding[standing], "; "))
	}
}
