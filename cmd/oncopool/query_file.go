package main

import (
	"bytes"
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
	"tolvera.example/oncopool/internal/coordinator/answertext"
	"tolvera.example/oncopool/internal/coordinator/boardlist"
	"tolvera.example/oncopool/internal/coordinator/boardlist/table"
	"tolvera.example/oncopool/internal/coordinator/boardlist/xlsx"
	"tolvera.example/oncopool/internal/coordinator/consultation"
	"tolvera.example/oncopool/internal/coordinator/input"
)

const maxConcurrentPatients = 16

// boardRun asks the network about every patient of a board list.
type boardRun struct {
	command *cobra.Command
	parser  *localParser
	// query has the settings of every row. Its ID and a row's number form the row's id.
	query        client.Query
	writeResults func(io.Writer, []boardResult) error
}

// parsedRow has the profile of a patient, or the reason why that patient is not asked.
type parsedRow struct {
	input.RowResult
	err error
}

// queryFile asks every row that is understood. The result of any other row is its error, and the command then fails.
func (b *boardRun) queryFile(path string, declarations []string) error {
	list, err := b.readList(path, declarations)
	if err != nil {
		return fmt.Errorf("--file: %w", err)
	}
	rows, err := b.parsePatients(list)
	if err != nil {
		return err
	}
	results, bar := make([]boardResult, len(list.Patients)), newProgressBar(len(list.Patients), "asking the network")
	var tasks errgroup.Group
	tasks.SetLimit(maxConcurrentPatients)
	for index, patient := range list.Patients {
		tasks.Go(func() (err error) {
			if row := rows[index]; row.err != nil {
				results[index] = boardResult{Label: patient.Label, Error: "Not asked: " + row.err.Error()}
			} else {
				results[index], err = b.queryPatient(b.command.Context(), patient, *row.Profile)
			}
			results[index].NotRead = strings.Join(slices.Concat(rows[index].Unused, list.Notes), " ")
			_ = bar.Add(1) // the results do not depend on the display
			return err
		})
	}
	if err = errors.Join(tasks.Wait(), describeUnaskedRows(rows)); err != nil {
		err = fmt.Errorf("%w\nto complete the list, run the command again with --query-id %s", err, b.query.ID)
	}
	return errors.Join(b.writeResults(b.command.OutOrStdout(), results), err)
}

// describeUnaskedRows returns an error that names every cell that is not understood, or nil.
func describeUnaskedRows(rows []parsedRow) error {
	var causes []string
	for _, row := range rows {
		if row.err != nil {
			causes = append(causes, row.err.Error())
		}
	}
	if len(causes) == 0 {
		return nil
	}
	return fmt.Errorf("%d of %d patients were not asked; correct these cells, and move no row:\n  %s",
		len(causes), len(rows), strings.Join(causes, "\n  "))
}

func (b *boardRun) openList(path string) (*boardlist.Source, error) {
	reader := b.command.InOrStdin()
	if path != "-" {
		file, err := os.Open(path)
		if err != nil {
			return nil, err
		}
		defer file.Close()
		reader = file
	}
	content, err := io.ReadAll(io.LimitReader(reader, table.MaxFileSize+1))
	if err != nil {
		return nil, err
	} else if !xlsx.IsWorkbook(content) {
		return boardlist.OpenText(&b.parser.Parser, content)
	}
	sheets, err := xlsx.ReadSheets(content)
	if err != nil {
		return nil, err
	}
	return boardlist.OpenWorkbook(&b.parser.Parser, sheets)
}

func (b *boardRun) readList(path string, declarations []string) (*boardlist.List, error) {
	source, err := b.openList(path)
	if err != nil {
		return nil, err
	}
	columns := source.ListColumns()
	if err := assignRoles(columns, declarations); err != nil {
		return nil, err
	}
	return source.BuildList(columns)
}

// parsePatients prints the notes of list, and returns one row for each patient.
func (b *boardRun) parsePatients(list *boardlist.List) (rows []parsedRow, _ error) {
	notes := &bytes.Buffer{}
	for _, note := range list.Notes {
		fmt.Fprintln(notes, note)
	}
	for _, patient := range list.Patients {
		if err := b.parser.lookUpGenes(b.command.Context(), b.parser.ListDeclaredSymbols(patient.Values.Findings)); err != nil {
			return nil, err
		}
		row := parsedRow{RowResult: patient.Parse(&b.parser.Parser)}
		for _, note := range row.Unused {
			fmt.Fprintf(notes, "row %d: %s\n", patient.RowNumber, note)
		}
		var problems []string
		for _, invalid := range row.Problems {
			problem := fmt.Sprintf("row %d, %s: %s", patient.RowNumber, invalid.Field, invalid.Message)
			if len(invalid.Suggestions) > 0 {
				problem += ` (did you mean "` + strings.Join(invalid.Suggestions, `", "`) + `"?)`
			}
			problems = append(problems, problem+b.parser.formatGeneAdvice(invalid.UnknownSymbol))
		}
		if row.Profile != nil {
			b.parser.keepDrugNames(row.Profile, input.SplitTherapies(patient.Values.PriorTherapies))
		} else {
			row.err = errors.New(strings.Join(problems, "; "))
		}
		rows = append(rows, row)
	}
	return rows, answertext.WritePrintable(b.command.ErrOrStderr(), notes)
}

func (b *boardRun) queryPatient(ctx context.Context, patient boardlist.Patient, tumor client.Profile) (boardResult, error) {
	result := boardResult{Label: patient.Label}
	built, err := b.buildConsultation(ctx, patient, tumor)
	if err != nil {
		result.Profile, result.Error = tumor.String(), err.Error()
		return result, fmt.Errorf("row %d: %w", patient.RowNumber, err)
	}
	result.FollowUp = consultation.SummarizeFollowUps(built.FollowUps)
	result.Summary, result.Error, result.built = built.Summary, built.Summary.Incomplete, built
	if built.IsIncomplete {
		return result, fmt.Errorf("row %d: %w", patient.RowNumber, errIncomplete)
	}
	return result, nil
}

// buildConsultation submits the row and --therapy-level as the source of its profile, so that a repeat finds its answer although the interpretation has changed.
func (b *boardRun) buildConsultation(ctx context.Context, patient boardlist.Patient, tumor client.Profile) (*consultation.Consultation, error) {
	row, _ := json.Marshal(client.BoardRow(patient.Values)) // strings always encode
	query := b.query
	query.ID = fmt.Sprintf("%s-%d", b.query.ID, patient.RowNumber)
	query.Profile = tumor
	result, _, err := consultation.Submit(client.WithSource(ctx, append(row, b.parser.statedLevel...)), b.parser.apiClient, query)
	return result, err
}
