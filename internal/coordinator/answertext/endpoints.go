package answertext

import (
	"bytes"
	"fmt"
	"io"
	"slices"
	"strings"
	"text/tabwriter"

	"tolvera.example/oncopool/client"
)

// Comparison puts the answers to one profile under several endpoints side by side.
type Comparison struct {
	Columns      []ComparisonColumn `json:"columns"`
	Rows         []ComparisonRow    `json:"rows" doc:"In the order of the first column, and then of the others."`
	Disagreement string             `json:"disagreement,omitempty" doc:"Present if no therapy leads in every suggestion, or if only a further endpoint shows a benefit."`
}

// ComparisonColumn is one endpoint's saved answer.
type ComparisonColumn struct {
	QueryID  string   `json:"query_id"`
	Endpoint string   `json:"endpoint"`
	Headline string   `json:"headline"`
	Warnings []string `json:"warnings,omitempty" doc:"The answer's warnings that the first column's answer lacks."`
}

// ComparisonRow holds a therapy's figures for each column.
type ComparisonRow struct {
	Therapy string           `json:"therapy"`
	Cells   []ComparisonCell `json:"cells"`
	Note    string           `json:"note,omitempty" doc:"The therapy's note, unless the first column's answer already shows it."`
}

// ComparisonCell is empty if the endpoint has too few patients with the therapy.
type ComparisonCell struct {
	RateText   string `json:"rate_text"`
	DetailText string `json:"detail_text" doc:"The interval, the patient count and the rank."`
	IsLeading  bool   `json:"is_leading"`
}

// CompareEndpoints returns the comparison of answers, whose profiles differ only in the endpoint.
func CompareEndpoints(answers []*client.Answer) *Comparison {
	comparison := &Comparison{Rows: []ComparisonRow{}}
	var verdicts []string
	leadCounts, maxLeadCount := map[string]int{}, 0
	for column, answer := range answers {
		view := NewView(answer)
		comparison.Columns = append(comparison.Columns, ComparisonColumn{answer.QueryID, view.Endpoint, view.Summary, listFurtherWarnings(answer, answers[0])})
		var leaders []string
		for _, row := range slices.Concat(view.Ranked, view.Unranked) {
			index := slices.IndexFunc(comparison.Rows, func(other ComparisonRow) bool { return other.Therapy == row.Therapy })
			if index < 0 {
				index = len(comparison.Rows)
				comparison.Rows = append(comparison.Rows, ComparisonRow{Therapy: row.Therapy, Cells: make([]ComparisonCell, len(answers))})
				if column > 0 {
					comparison.Rows[index].Note = row.Note
				}
			}
			cell := newComparisonCell(&row)
			comparison.Rows[index].Cells[column] = cell
			if cell.IsLeading {
				leadCounts[row.Therapy]++
				leaders, maxLeadCount = append(leaders, row.Therapy), max(maxLeadCount, leadCounts[row.Therapy])
			}
		}
		if len(leaders) > 0 {
			verdicts = append(verdicts, fmt.Sprintf("%q favors %s", view.Endpoint, strings.Join(leaders, " or ")))
		} else if column == 0 && HasRankableTherapy(answer) {
			// Under a further endpoint, a lack of clear benefit is common and contradicts no suggestion.
			verdicts = append(verdicts, fmt.Sprintf("%q shows no clear benefit", view.Endpoint))
		}
	}
	if maxLeadCount > 0 && maxLeadCount < len(verdicts) {
		comparison.Disagreement = "The outcomes disagree: " + strings.Join(verdicts, "; ") + "."
	}
	return comparison
}

func listFurtherWarnings(answer, first *client.Answer) (messages []string) {
	for _, warning := range answer.Warnings {
		if !slices.ContainsFunc(first.Warnings, func(shown client.Warning) bool { return shown.Message == warning.Message }) {
			messages = append(messages, warning.Message)
		}
	}
	return messages
}

func newComparisonCell(row *ViewRow) ComparisonCell {
	standing := "rank " + row.RankText
	if row.Reason == "failed" {
		standing = "barred by a prior therapy"
	} else if row.RankText == "" {
		standing = "not ranked"
	}
	return ComparisonCell{row.RateText, fmt.Sprintf("%s, ~%d patients, %s", row.IntervalText, row.PatientCount, standing), row.IsSuggested}
}

// WriteComparison writes comparison as a table.
func WriteComparison(writer io.Writer, comparison *Comparison) error {
	text := bytes.NewBufferString("\nOutcomes side by side:\n")
	for _, column := range comparison.Columns {
		fmt.Fprintf(text, "  %s: %s (%s)\n", column.Endpoint, column.Headline, column.QueryID)
		for _, warning := range column.Warnings {
			fmt.Fprintf(text, "    Warning: %s\n", warning)
		}
	}
	notes := []string{comparison.Disagreement}
	if len(comparison.Rows) > 0 {
		table := tabwriter.NewWriter(text, 0, 0, 2, ' ', 0)
		fmt.Fprint(table, "\nTherapy")
		for _, column := range comparison.Columns {
			fmt.Fprint(table, "\t", column.Endpoint)
		}
		for _, row := range comparison.Rows {
			fmt.Fprint(table, "\n", row.Therapy)
			for _, cell := range row.Cells {
				fmt.Fprint(table, "\t", cell)
			}
			if row.Note != "" {
				notes = append(notes, row.Therapy+": "+row.Note)
			}
		}
		fmt.Fprintln(table)
		_ = table.Flush() // a bytes.Buffer does not fail
	}
	if paragraph := strings.TrimSpace(strings.Join(notes, "\n")); paragraph != "" {
		fmt.Fprintf(text, "\n%s\n", paragraph)
	}
	return WritePrintable(writer, text)
}

func (c ComparisonCell) String() string {
	if c.RateText == "" {
		return "no figures"
	}
	return c.RateText + " (" + c.DetailText + ")"
}
