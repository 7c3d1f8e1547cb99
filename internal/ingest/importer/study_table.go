package importer

import (
	"bufio"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"strings"

	"tolvera.example/oncopool/internal/ingest/review"
)

var errMissingColumn = errors.New("the header lacks the column")

// studyTable is the header of a file of a cBioPortal study.
type studyTable struct {
	fileName             string
	header, foldedHeader []string
	separator            rune
}

// studyRow is one data row of a studyTable.
type studyRow struct {
	table  *studyTable
	number int
	fields []string
	// unresolvedCall is set if an annotation of the row's variant is unresolved.
	unresolvedCall *review.Item
}

func (r studyRow) getLocation() string { return fmt.Sprintf("%s row %d", r.table.fileName, r.number) }

// getField returns the value at position. Editors remove trailing tabs, so a row can be short.
func (r studyRow) getField(position int) string {
	if position == absentColumn || position >= len(r.fields) {
		return ""
	}
	return r.fields[position]
}

// findColumns returns the position of a column for each list of names, of which the first requiredCount must exist.
func (t *studyTable) findColumns(requiredCount int, nameLists ...[]string) ([]int, error) {
	positions := make([]int, len(nameLists))
	for index, names := range nameLists {
		var err error
		if positions[index], err = findColumn(t.foldedHeader, names...); err != nil {
			return nil, err
		}
		if index < requiredCount && positions[index] == absentColumn {
			return nil, fmt.Errorf("%w %s", errMissingColumn, names[0])
		}
	}
	return positions, nil
}

// rowHandlerFactory checks a header and returns the handler of its rows. If it returns errMissingColumn, it can be called again with another header.
type rowHandlerFactory func(*studyTable) (func(studyRow) error, error)

// splitStudyLine returns the trimmed fields of line. The tab-separated format has no quoting, so a quote character never joins fields.
// Another separator comes from a spreadsheet, which quotes as CSV does.
func splitStudyLine(line string, separator rune) (fields []string, err error) {
	if separator == '\t' || !hasText(line) {
		fields = strings.Split(line, "\t")
	} else {
		fields, err = newCSVReader(strings.NewReader(line), separator).Read()
	}
	for position, field := range fields {
		fields[position] = strings.Trim(field, "\" \r")
	}
	return fields, err
}

// readHeader advances scanner and row to the first line that newRowHandler accepts as a header, with any separator.
// Without such a line, the error describes the candidate with the most fields. It returns nil and no error if there is no candidate.
func (t *studyTable) readHeader(scanner *bufio.Scanner, row *studyRow, newRowHandler rowHandlerFactory) (handleRow func(studyRow) error, headerErr error) {
	maxFieldCount := 0
	for candidateCount := 0; candidateCount < maxHeaderRow && scanner.Scan(); {
		row.number++
		if text := strings.TrimLeft(scanner.Text(), "\" "); !hasText(text) || strings.HasPrefix(text, "#") {
			continue
		}
		candidateCount++
		for _, separator := range "\t,;" {
			header, err := splitStudyLine(scanner.Text(), separator)
			if err != nil { // A title need not be valid CSV.
				continue
			}
			t.header, t.foldedHeader, t.separator = header, foldHeader(header), separator
			handleRow, err = newRowHandler(t)
			if err == nil {
				return handleRow, nil
			}
			err = fmt.Errorf("%s: %w", row.getLocation(), err)
			if !errors.Is(err, errMissingColumn) {
				return nil, err
			}
			if len(header) > maxFieldCount {
				maxFieldCount, headerErr = len(header), err
			}
		}
	}
	return nil, headerErr
}

// splitRow returns the fields of a line below the header.
func (t *studyTable) splitRow(line string) ([]string, error) {
	fields, err := splitStudyLine(line, t.separator)
	surplusFields := fields[min(len(t.header), len(fields)):]
	// A comma or a semicolon is also part of values, so even an empty surplus field shows that the others may have moved.
	isShifted := slices.ContainsFunc(surplusFields, hasText) || (t.separator != '\t' && len(surplusFields) > 0)
	if syntax, ok := errors.AsType[*csv.ParseError](err); ok {
		return nil, fmt.Errorf("%w; a field cannot contain a line break", syntax.Err)
	} else if isShifted {
		return nil, fmt.Errorf("%d fields, but the header has %d", len(fields), len(t.header))
	}
	return fields, err
}

// readStudyTable streams the rows of the file at path.
func readStudyTable(path string, files *inputFiles, newRowHandler rowHandlerFactory) error {
	table := &studyTable{fileName: filepath.Base(path)}
	return files.readFile(path, func(input io.Reader) error {
		scanner := bufio.NewScanner(input)
		scanner.Buffer(make([]byte, readBufferSize), MaxRowSize)
		row, dataRowCount := studyRow{table: table}, 0
		handleRow, err := table.readHeader(scanner, &row, newRowHandler)
		if err != nil {
			return err
		}
		for handleRow != nil && scanner.Scan() {
			row.number++
			row.fields, err = table.splitRow(scanner.Text())
			if slices.ContainsFunc(row.fields, hasText) {
				dataRowCount++
				err = handleRow(row)
			}
			if err != nil {
				return fmt.Errorf("%s: %w", row.getLocation(), err)
			}
		}
		switch err := scanner.Err(); {
		case errors.Is(err, bufio.ErrTooLong):
			row.number++
			return fmt.Errorf("%s: row size exceeds the limit of %d MiB", row.getLocation(), MaxRowSize>>20)
		case err == nil && dataRowCount == 0:
			return fmt.Errorf("%s: file has no data row; export it again, or remove it if that is expected", table.fileName)
		default:
			return err
		}
	})
}
