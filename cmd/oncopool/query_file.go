package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"tolvera.example/oncopool/client"
	"tolvera.example/oncopool/internal/coordinator/boardlist"
	"tolvera.example/oncopool/internal/coordinator/consultation"
)

const (
	maxConcurrentPatients = 16
	// rowsPerRequest keeps a request with whole reports below the API's body limit.
	rowsPerRequest = 15
)

// boardRun asks the network about every patient of a board list.
type boardRun struct {
	command   *cobra.Command
	apiClient *client.Client
	fetch     consultation.Fetch
	// idPrefix and a row's number form its query id.
	idPrefix     string
	writeResults func(io.Writer, []boardlist.Result) error
}

func writeResultsJSON(writer io.Writer, results []boardlist.Result) error {
	return json.NewEncoder(writer).Encode(results)
}

// queryFile asks nothing until every row is understood, so a corrected file spends no budget twice.
func (b *boardRun) queryFile(path string) error {
	list, err := b.readList(path)
	if err != nil {
		return fmt.Errorf("--file: %w", err)
	}
	interpretations, err := b.interpretPatients(list.Patients)
	if err != nil {
		return err
	}
	results, bar := make([]boardlist.Result, len(list.Patients)), newProgressBar(len(list.Patients), "asking the network")
	var tasks errgroup.Group
	tasks.SetLimit(maxConcurrentPatients)
	for index, patient := range list.Patients {
		tasks.Go(func() (err error) {
			results[index], err = b.queryPatient(b.command.Context(), patient, interpretations[index])
			_ = bar.Add(1) // the results do not depend on the display
			return err
		})
	}
	if err = tasks.Wait(); err != nil {
		err = fmt.Errorf("%w\nto complete the list, run the command again with --query-id %s", err, b.idPrefix)
	}
	return errors.Join(b.writeResults(b.command.OutOrStdout(), results), err)
}

func (b *boardRun) readList(path string) (*boardlist.List, error) {
	input := b.command.InOrStdin()
	if path != "-" {
		file, err := os.Open(path)
		if err != nil {
			return nil, err
		}
		defer file.Close()
		input = file
	}
	list, err := boardlist.Read(input)
	if err == nil && len(list.UnusedHeadings) > 0 {
		b.command.PrintErrf("Columns that are not used: %q\n", list.UnusedHeadings)
	}
	return list, err
}

// interpretPatients returns an error that names every cell that is not understood.
func (b *boardRun) interpretPatients(patients []boardlist.Patient) (interpretations []*client.Interpretation, _ error) {
	var problems []string
	for chunk := range slices.Chunk(patients, rowsPerRequest) {
		var rows []client.BoardRow
		for _, patient := range chunk {
			rows = append(rows, patient.BoardRow)
		}
		results, err := b.apiClient.InterpretRows(b.command.Context(), rows)
		if err != nil {
			return nil, err
		}
		for index, result := range results {
			interpretations = append(interpretations, result.Interpretation)
			for _, note := range result.Unused {
				b.command.PrintErrf("row %d: %s\n", chunk[index].RowNumber, note)
			}
			for _, invalid := range result.Errors {
				problem := fmt.Sprintf("row %d, %s: %s", chunk[index].RowNumber, invalid.Field, invalid.Message)
				if len(invalid.Suggestions) > 0 {
					problem += ` (did you mean "` + strings.Join(invalid.Suggestions, `", "`) + `"?)`
				}
				problems = append(problems, problem)
			}
		}
	}
	if len(problems) > 0 {
		return nil, fmt.Errorf("nothing was asked; correct these cells:\n  %s", strings.Join(problems, "\n  "))
	}
	return interpretations, nil
}

func (b *boardRun) queryPatient(ctx context.Context, patient boardlist.Patient, interpretation *client.Interpretation) (boardlist.Result, error) {
	result := boardlist.Result{Label: patient.Label}
	request := consultation.Request{QueryID: fmt.Sprintf("%s-%d", b.idPrefix, patient.RowNumber), Interpretation: *interpretation, HasAllEndpoints: true}
	built, err := consultation.Build(ctx, request, b.fetch)
	if err != nil {
		result.Profile, result.Error = interpretation.Description, err.Error()
		return result, fmt.Errorf("row %d: %w", patient.RowNumber, err)
	}
	if result.Summary = built.Summary; built.IsIncomplete {
		return result, fmt.Errorf("row %d: %w", patient.RowNumber, errIncomplete)
	}
	return result, nil
}
