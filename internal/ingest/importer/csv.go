package importer

import (
	"bufio"
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"

	"tolvera.example/oncopool/internal/ingest/mapping"
	"tolvera.example/oncopool/internal/site/cohort"
)

const (
	maxHeaderRow = 50 // the last row that can be the header
	minRowSize   = 24 // in bytes; it bounds the estimate of the row count
)

var expectedHeader = strings.Join(mapping.ColumnNames[:columnSetting], ",")

// RowError is an invalid value in an export.
type RowError struct {
	// Row is the 1-based line of the file on which the record starts.
	Row    int
	Column string
	Err    error
}

func (e *RowError) Error() string {
	return fmt.Sprintf("row %d, column %s: %s", e.Row, e.Column, strings.TrimPrefix(e.Err.Error(), e.Column+": "))
}

func (e *RowError) Unwrap() error { return e.Err }

// layout locates the header and the columns of a case file.
type layout struct {
	separator    rune
	headerRow    int
	bodyOffset   int
	foldedHeader []string
	positions    [columnCount]int
	// unnamedPositions follow the biomarkers, so an unquoted separator in that list can move values there.
	unnamedPositions []int
}

func readCaseFile(path string, files *inputFiles, terms *mapping.Mapping, result *Result) error {
	if err := files.addSizes(path); err != nil {
		return err
	}
	return files.readFile(path, func(input io.Reader) error { return readCSV(input, files.totalByteCount, terms, result) })
}

func readCSV(input io.Reader, fileSize int64, terms *mapping.Mapping, result *Result) error {
	limited := &io.LimitedReader{R: input, N: MaxRowSize}
	buffered := bufio.NewReaderSize(limited, readBufferSize)
	head, err := buffered.Peek(readBufferSize)
	if err != nil && !errors.Is(err, io.EOF) {
		return err
	}
	table, err := findLayout(head, terms)
	if err != nil {
		return err
	}
	// Growing the slice row by row would copy and scan it several times.
	meanRowSize := max(len(head)/(1+bytes.Count(head, []byte("\n"))), minRowSize)
	result.Courses = make([]cohort.Course, 0, min(fileSize/int64(meanRowSize)*9/8, cohort.MaxCourseCount))
	_, _ = buffered.Discard(table.bodyOffset) // the bytes are buffered
	reader, parser := newCSVReader(buffered, table.separator), newCourseParser(terms)
	for {
		limited.N = MaxRowSize + readBufferSize
		fields, err := reader.Read()
		if limited.N == 0 {
			return fmt.Errorf("a row after %s exceeds the limit of %d MiB; check for an unclosed quote",
				formatCount(len(result.Courses)+len(result.Dropped), "data row"), MaxRowSize>>20)
		} else if errors.Is(err, io.EOF) {
			break
		} else if syntax, ok := errors.AsType[*csv.ParseError](err); ok {
			return fmt.Errorf("row %d: %w", table.headerRow+syntax.StartLine, syntax.Err)
		} else if err != nil {
			return err
		}
		line, _ := reader.FieldPos(0)
		if err := table.addRow(table.headerRow+line, fields, parser, result); err != nil {
			return err
		}
	}
	return result.CheckImportable()
}

func newCSVReader(input io.Reader, separator rune) *csv.Reader {
	reader := csv.NewReader(input)
	reader.Comma, reader.FieldsPerRecord, reader.ReuseRecord = separator, -1, true
	reader.TrimLeadingSpace = separator != '\t' // it would also trim the separators of empty fields
	return reader
}

// findLayout selects the row and the separator that give the most known columns.
// Its errors do not quote the row, which is a patient's if the file has no header.
func findLayout(head []byte, terms *mapping.Mapping) (*layout, error) {
	if len(bytes.TrimSpace(head)) == 0 {
		return nil, fmt.Errorf("file is empty, expected the header %s", expectedHeader)
	}
	var best *layout
	var bestErr error
	bestCount, row, offset := 0, 0, 0
	for line := range bytes.Lines(head) {
		if row, offset = row+1, offset+len(line); row > maxHeaderRow || (best != nil && bestErr == nil) {
			break
		}
		for _, separator := range ",;\t|" {
			header, _ := newCSVReader(bytes.NewReader(line), separator).Read() // a title need not be valid CSV
			candidate := &layout{separator: separator, headerRow: row, bodyOffset: offset, foldedHeader: foldHeader(header)}
			if foundCount, err := candidate.findColumns(terms); foundCount > bestCount {
				best, bestCount, bestErr = candidate, foundCount, err
			}
		}
	}
	if best == nil {
		return nil, fmt.Errorf("no header in the first %d rows, expected %s; save a workbook as CSV, and name other columns in [columns] of a mapping file",
			maxHeaderRow, expectedHeader)
	}
	if bestErr != nil {
		return nil, fmt.Errorf("row %d: %w", best.headerRow, bestErr)
	}
	return best, nil
}

func (l *layout) findColumns(terms *mapping.Mapping) (foundCount int, err error) {
	var missingNames []string
	for column, name := range mapping.ColumnNames {
		names := listColumnNames(terms, column)
		position, repeatedErr := findColumn(l.foldedHeader, names...)
		l.positions[column], err = position, errors.Join(err, repeatedErr)
		if position != absentColumn {
			foundCount++
		} else if isRequired := column < columnSetting || terms.Columns[name] != ""; isRequired && !isDeclaredAbsent(terms, column) {
			missingNames = append(missingNames, strconv.Quote(names[0]))
		}
	}
	if len(missingNames) > 0 {
		return foundCount, fmt.Errorf(`the header lacks %s, expected %s; [columns] in a mapping file can name another column, or "" for none`,
			strings.Join(missingNames, ", "), expectedHeader)
	}
	for position, name := range l.foldedHeader {
		if name == "" && position > max(l.positions[columnBiomarkers], 0) {
			l.unnamedPositions = append(l.unnamedPositions, position)
		}
	}
	return foundCount, err
}

func (l *layout) addRow(row int, fields []string, parser *courseParser, result *Result) error {
	if !slices.ContainsFunc(fields, hasText) {
		return nil
	}
	if err := l.checkFieldCount(fields); err != nil {
		return fmt.Errorf("row %d: %w", row, err)
	}
	var values record
	for column, position := range l.positions {
		if position != absentColumn {
			values[column] = strings.TrimSpace(fields[position])
		}
	}
	parsed, column, err := parser.parseRecord(&values)
	if err != nil && slices.Equal(foldHeader(fields), l.foldedHeader) {
		parsed.dropReason = "the row repeats the header"
	} else if err != nil {
		return &RowError{Row: row, Column: mapping.ColumnNames[column], Err: err}
	}
	if parsed.dropReason == "" {
		return result.addCourse(parsed.course, parsed.isCombination)
	}
	if len(result.Dropped) >= cohort.MaxCourseCount {
		return fmt.Errorf("row count exceeds the limit of %d", cohort.MaxCourseCount)
	}
	result.addDropped("row "+strconv.Itoa(row), parsed.dropReason)
	return nil
}

func hasText(field string) bool { return strings.TrimSpace(field) != "" }

// checkFieldCount refuses a row whose values may be under the wrong columns.
func (l *layout) checkFieldCount(fields []string) error {
	namedCount := len(l.foldedHeader)
	for namedCount > 0 && l.foldedHeader[namedCount-1] == "" {
		namedCount--
	}
	if len(fields) < namedCount {
		return fmt.Errorf("%s, but the header has %d; remove the row if it is a total or a comment", formatCount(len(fields), "field"), namedCount)
	}
	isShifted := slices.ContainsFunc(fields[namedCount:], hasText) || (len(fields) > len(l.foldedHeader) && l.positions[columnBiomarkers] != namedCount-1)
	for _, position := range l.unnamedPositions {
		isShifted = isShifted || (position < len(fields) && hasText(fields[position]))
	}
	if isShifted {
		return fmt.Errorf("a field has no column name in the header; put a value that contains the separator %q in double quotes", l.separator)
	}
	return nil
}
