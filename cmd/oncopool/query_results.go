package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"slices"
	"strings"

	"tolvera.example/oncopool/internal/coordinator/answertext"
	"tolvera.example/oncopool/internal/coordinator/boardlist/table"
	"tolvera.example/oncopool/internal/coordinator/consultation"
)

// boardResult is one patient's summary or error.
type boardResult struct {
	Label string `json:"label"`
	consultation.Summary
	Error string `json:"error,omitempty"`
	// NotRead names the cells and items of the list that are not in the profile.
	NotRead  string `json:"not_read,omitempty"`
	FollowUp string `json:"follow_up,omitempty"`
	// built is nil after an error.
	built *consultation.Consultation
}

func writeResultsJSON(writer io.Writer, results []boardResult) error {
	return json.NewEncoder(writer).Encode(results)
}

func writeResultsCSV(writer io.Writer, results []boardResult) error {
	records := [][]string{slices.Concat([]string{"label"}, consultation.SummaryColumns, []string{"error", "not_read", "not_matched", "follow_up", "options"})}
	for _, result := range results {
		records = append(records, slices.Concat([]string{result.Label}, result.ListCells(), []string{result.Error, result.NotRead, result.NotMatched, result.FollowUp, result.Options}))
	}
	_, err := io.WriteString(writer, table.FormatCSV(records))
	return err
}

// writeResultsText writes one paragraph for each result.
func writeResultsText(writer io.Writer, results []boardResult) error {
	text := &bytes.Buffer{}
	for _, result := range results {
		fmt.Fprintln(text, strings.Join(strings.Fields(result.Label), " "))
		for _, line := range [][2]string{
			{"Profile:", result.Profile}, {"Prior:", result.PriorTherapies}, {"Omitted:", result.NotRead},
			{"Endpoint:", result.Endpoint}, {"Answer:", result.Headline},
			{"Relaxed:", result.Relaxed}, {"Broader:", result.BroaderHeadline}, {"Figures:", result.Leader},
			{"Options:", result.Options}, {"Cautions:", result.Cautions},
			{"Query:", result.QueryID}, {"Later:", result.FollowUp}, {"Error:", result.Error},
		} {
			if line[1] != "" {
				fmt.Fprintf(text, "  %-9s %s\n", line[0], line[1])
			}
		}
		text.WriteByte('\n')
	}
	return answertext.WritePrintable(writer, text)
}
