// Package boardlist reads a tumor board's list of patients and writes its results, for the terminal.
//
// A list names its patients, so it is never sent to a coordinator. The web page therefore has its own reader,
// web/assets/table.js, header.js, patients.js and words.js, with the same rules and columns; the page's tests run both on the same files.
package boardlist

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"iter"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	unicodeencoding "golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"tolvera.example/oncopool/internal/platform/workbook"
)

// The limits of a list. MaxPatientCount is an ordinary token's daily limit of profiles.
const (
	MaxPatientCount = 150
	maxFileSize     = 2 << 20
	maxUnzippedSize = 16 << 20
	maxHeaderRow    = 20
)

var errNoHeader = errors.New("no header row was found; expected the columns Label, Cancer type, Findings, Stage, Line and Prior therapies")

// table holds the rows of a file that have text. A text file has the cells of a workbook without merged ranges.
type table struct {
	titleRows []workbook.Row
	// rows starts with the header.
	rows []workbook.Row
	// book formats the labels.
	book  *workbook.Workbook
	notes []string
}

// record is a row of a text file.
type record struct {
	workbook.Row
	fieldCount  int
	isMalformed bool
}

// Read reads a CSV file, separated by commas, semicolons, tabs or bars, or an .xlsx workbook.
func Read(input io.Reader) (*List, error) {
	content, err := io.ReadAll(io.LimitReader(input, maxFileSize+1))
	if err != nil {
		return nil, err
	} else if len(content) > maxFileSize {
		return nil, fmt.Errorf("the file exceeds the limit of %d MiB", maxFileSize>>20)
	}
	readTable := readTextTable
	if bytes.HasPrefix(content, []byte("PK\x03\x04")) {
		readTable = readWorkbookTable
	}
	source, err := readTable(content)
	if err != nil {
		return nil, err
	}
	return buildList(source)
}

// parseRecords yields the records of text, whose lines end with LF, up to a malformed one. A quote inside a field is text.
// A spreadsheet's clipboard does not escape a leading quote either, so between tabs no field is malformed.
// Package csv would refuse both, or with LazyQuotes join every row after an unclosed quote.
func parseRecords(text, separator string, firstNumber int) iter.Seq[record] {
	pattern := `^(?: *"([^"]*(?:""[^"]*)*)" *|( *(?:[^ "S\n][^S\n]*)?))([S\n]|$)`
	if separator == "\t" {
		pattern = `^(?: *"([^"S]*(?:""[^"S]*)*)" *|([^S\n]*))([S\n]|$)`
	}
	fieldPattern := regexp.MustCompile(strings.ReplaceAll(pattern, "S", separator))
	return func(yield func(record) bool) {
		current := record{Row: workbook.Row{Number: firstNumber}}
		for rest, number := text, firstNumber; ; {
			match := fieldPattern.FindStringSubmatch(rest)
			if current.isMalformed = match == nil; current.isMalformed {
				yield(current)
				return
			}
			if value := strings.TrimSpace(strings.ReplaceAll(match[1], `""`, `"`) + match[2]); value != "" {
				current.Cells = append(current.Cells, workbook.Cell{Value: value, Column: current.fieldCount})
			}
			current.fieldCount++
			if rest, number = rest[len(match[0]):], number+strings.Count(match[0], "\n"); match[3] == separator {
				continue
			}
			isEmptyLine := current.fieldCount == 1 && len(current.Cells) == 0 && current.Number != firstNumber
			if !isEmptyLine && !yield(current) || match[3] == "" {
				return
			}
			current = record{Row: workbook.Row{Number: number}}
		}
	}
}

func parseFirstRow(text, separator string, number int) workbook.Row {
	for first := range parseRecords(text, separator, number) {
		return first.Row
	}
	return workbook.Row{}
}

func readTextTable(content []byte) (*table, error) {
	content, _, err := transform.Bytes(unicodeencoding.BOMOverride(transform.Nop), content)
	if err != nil || !utf8.Valid(content) {
		return nil, errors.New(`the file is not UTF-8 text; save it as "CSV UTF-8", or as .xlsx without a password`)
	}
	lines := strings.SplitAfterN(strings.NewReplacer("\r\n", "\n", "\r", "\n").Replace(string(content)), "\n", maxHeaderRow+1)
	for index := range min(len(lines), maxHeaderRow) {
		rest := strings.Join(lines[index:], "")
		for _, separator := range []string{"\t", ",", ";", "|"} {
			if !isHeader(parseFirstRow(rest, separator, 1)) {
				continue
			}
			source := &table{book: &workbook.Workbook{}}
			for lineIndex, line := range lines[:index] {
				source.titleRows = append(source.titleRows, parseFirstRow(line, separator, lineIndex+1))
			}
			source.rows, err = checkRecords(parseRecords(rest, separator, index+1), separator)
			return source, err
		}
	}
	return nil, errNoHeader
}

// checkRecords refuses a row whose cells may be shifted. A short row between tabs can lack only its empty last cells, as editors
// trim them, or any cell, as a browser copies no tab for a merged one. Its content must tell which.
func checkRecords(records iter.Seq[record], separator string) (rows []workbook.Row, _ error) {
	expectedCount, h := 0, (*header)(nil)
	for current := range records {
		switch count := current.fieldCount; {
		case current.isMalformed:
			return nil, fmt.Errorf("row %d has a misplaced or unclosed double quote", current.Number)
		case expectedCount == 0:
			var err error
			if h, err = readHeader(current.Row); err != nil {
				return nil, err
			}
			expectedCount = count
		case len(current.Cells) == 0, separator == "\t" && count < expectedCount && h.isAligned(current.Row, expectedCount-count):
		case count != expectedCount:
			remedy := fmt.Sprintf("put a value that contains %q or a line break in double quotes", separator)
			if separator == "\t" {
				remedy = "give each row all its tabs, unmerge its cells or use an .xlsx file, remove a line break in a cell"
			}
			return nil, fmt.Errorf("the cell count of row %d is %d, but the header's is %d; %s, and remove a row that is no patient", current.Number, count, expectedCount, remedy)
		}
		if len(current.Cells) > 0 {
			rows = append(rows, current.Row)
		}
	}
	return rows, nil
}

// readWorkbookTable reads the one visible sheet that has a header, and names the others.
func readWorkbookTable(content []byte) (*table, error) {
	book, err := workbook.Read(content, maxUnzippedSize)
	if err != nil {
		return nil, fmt.Errorf("the file is not a valid .xlsx workbook: %w", err)
	}
	source := &table{book: book}
	for _, sheet := range book.Sheets {
		headerIndex := slices.IndexFunc(sheet.Rows, func(row workbook.Row) bool { return row.Number <= maxHeaderRow && isHeader(row) })
		switch {
		case len(sheet.Rows) == 0:
		case sheet.IsHidden:
			source.notes = append(source.notes, `The sheet "`+sheet.Name+`" is not read, because it is hidden.`)
		case headerIndex < 0:
			source.notes = append(source.notes, `The sheet "`+sheet.Name+`" is not read, because it has no header.`)
		case source.rows != nil:
			return nil, errors.New("several sheets hold a list; keep one, or save that sheet as CSV")
		default:
			source.titleRows, source.rows = sheet.Rows[:headerIndex], sheet.Rows[headerIndex:]
			if sheet.HasComments {
				source.notes = slices.Insert(source.notes, 0, "The sheet's comments and form controls are not read.")
			}
		}
	}
	if source.rows == nil {
		return nil, errNoHeader
	}
	return source, nil
}
