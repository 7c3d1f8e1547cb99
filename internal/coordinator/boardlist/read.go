// Package boardlist reads a tumor board's list of patients and writes its results, for the terminal.
//
// A list names its patients, so it is never sent to a coordinator. The web page therefore has its own
// reader, web/assets/table.js, with the same rules and columns; the page's tests run both on the same files.
package boardlist

import (
	"bytes"
	"cmp"
	_ "embed"
	"encoding/csv"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/xuri/excelize/v2"
	unicodeencoding "golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
	"golang.org/x/text/unicode/norm"

	"tolvera.example/oncopool/client"
)

// The limits of a list. MaxPatientCount is an ordinary token's daily limit of profiles.
const (
	MaxPatientCount = 150
	maxFileSize     = 2 << 20
	maxUnzippedSize = 16 << 20
	maxHeaderRow    = 20
	maxSheetRow     = 2000
)

// ColumnsJSON maps each column to its accepted headings, as foldHeading returns them.
//
//go:embed columns.json
var ColumnsJSON []byte

var columnByHeading = func() map[string]string {
	var headings map[string][]string
	if err := json.Unmarshal(ColumnsJSON, &headings); err != nil {
		panic(err)
	}
	columns := map[string]string{}
	for column, names := range headings {
		for _, name := range names {
			columns[name] = column
		}
	}
	return columns
}()

var errNoHeader = errors.New("no header row was found; expected the columns Label, Cancer type, Findings, Stage, Line and Prior therapies")

// Patient is one row of a list.
type Patient struct {
	RowNumber int
	Label     string
	client.BoardRow
}

// List is the content of a file.
type List struct {
	Patients []Patient
	// UnusedHeadings names the columns that were not read.
	UnusedHeadings []string
}

type tableRow struct {
	number int
	cells  []string
}

// Read reads a CSV file, separated by commas, semicolons, tabs or bars, or an .xlsx workbook.
func Read(input io.Reader) (*List, error) {
	content, err := io.ReadAll(io.LimitReader(input, maxFileSize+1))
	if err != nil {
		return nil, err
	} else if len(content) > maxFileSize {
		return nil, fmt.Errorf("the file exceeds the limit of %d MiB", maxFileSize>>20)
	}
	readRows := readTextRows
	if bytes.HasPrefix(content, []byte("PK\x03\x04")) {
		readRows = readWorkbookRows
	}
	rows, err := readRows(content)
	if err != nil {
		return nil, err
	}
	return buildList(rows[0].cells, rows[1:])
}

// foldHeading keeps only the letters, so that "Biomarker 2" is another column of findings.
func foldHeading(heading string) string {
	return strings.Join(strings.FieldsFunc(strings.ToLower(norm.NFKC.String(heading)), func(r rune) bool { return !unicode.IsLetter(r) }), "")
}

func listColumns(headings []string) []string {
	columns := make([]string, len(headings))
	for index, heading := range headings {
		columns[index] = columnByHeading[foldHeading(heading)]
	}
	return columns
}

func isHeader(cells []string) bool {
	known := slices.DeleteFunc(listColumns(cells), func(column string) bool { return column == "" })
	return len(known) > 1 && (slices.Contains(known, "cancer_type") || slices.Contains(known, "findings"))
}

func hasText(cell string) bool { return strings.TrimSpace(cell) != "" }

func newCSVReader(text string, separator rune) *csv.Reader {
	reader := csv.NewReader(strings.NewReader(text))
	reader.Comma, reader.FieldsPerRecord, reader.TrimLeadingSpace = separator, -1, separator != '\t'
	return reader
}

// readTextRows returns the header and the rows below it.
func readTextRows(content []byte) ([]tableRow, error) {
	content, _, err := transform.Bytes(unicodeencoding.BOMOverride(transform.Nop), content)
	if err != nil || !utf8.Valid(content) {
		return nil, errors.New(`the file is not UTF-8 text; save it as "CSV UTF-8", or as .xlsx without a password`)
	}
	lines := strings.SplitAfterN(strings.NewReplacer("\r\n", "\n", "\r", "\n").Replace(string(content)), "\n", maxHeaderRow+1)
	for index, line := range lines[:min(len(lines), maxHeaderRow)] {
		for _, separator := range "\t,;|" {
			if cells, _ := newCSVReader(line, separator).Read(); isHeader(cells) { // a title need not be valid CSV
				return readCSVRows(newCSVReader(strings.Repeat("\n", index)+strings.Join(lines[index:], ""), separator))
			}
		}
	}
	return nil, errNoHeader
}

// readCSVRows refuses a row whose cells may be shifted, because part of a label could then be sent as a cancer type.
func readCSVRows(reader *csv.Reader) (rows []tableRow, _ error) {
	for {
		cells, err := reader.Read()
		if errors.Is(err, io.EOF) {
			return rows, nil
		} else if err != nil {
			return nil, err
		}
		if !slices.ContainsFunc(cells, hasText) {
			continue
		}
		number, _ := reader.FieldPos(0)
		rows = append(rows, tableRow{number, cells})
		if expectedCount := len(rows[0].cells); len(cells) > expectedCount || len(cells) < expectedCount && reader.Comma != '\t' {
			return nil, fmt.Errorf("the cell count of row %d is %d, but the header's is %d; put a value that contains %q in double quotes, and remove a row that is no patient",
				number, len(cells), expectedCount, string(reader.Comma))
		}
	}
}

// readWorkbookRows returns the header and the rows below it, from the one sheet that has a header.
func readWorkbookRows(content []byte) (rows []tableRow, _ error) {
	workbook, err := excelize.OpenReader(bytes.NewReader(content), excelize.Options{UnzipSizeLimit: maxUnzippedSize, UnzipXMLSizeLimit: maxUnzippedSize})
	if err != nil {
		return nil, fmt.Errorf("the file is not a valid .xlsx workbook: %w", err)
	}
	defer workbook.Close()
	for _, sheet := range workbook.GetSheetList() {
		sheetRows, err := readSheetRows(workbook, sheet)
		switch {
		case err != nil:
			return nil, err
		case sheetRows != nil && rows != nil:
			return nil, errors.New("several sheets hold a list; keep one, or save that sheet as CSV")
		case sheetRows != nil:
			rows = sheetRows
		}
	}
	if rows == nil {
		return nil, errNoHeader
	}
	return rows, nil
}

func readSheetRows(workbook *excelize.File, sheet string) (rows []tableRow, _ error) {
	iterator, err := workbook.Rows(sheet)
	if err != nil {
		return nil, err
	}
	for number := 1; err == nil && iterator.Next() && (rows != nil || number <= maxHeaderRow) && len(rows) < maxSheetRow; number++ {
		var cells []string
		if cells, err = iterator.Columns(excelize.Options{RawCellValue: true}); slices.ContainsFunc(cells, hasText) && (rows != nil || isHeader(cells)) {
			rows = append(rows, tableRow{number, cells})
		}
	}
	return rows, errors.Join(err, iterator.Error(), iterator.Close())
}

func buildList(headings []string, rows []tableRow) (*List, error) {
	list, columns := &List{}, listColumns(headings)
	for index, column := range columns {
		if column == "" && hasText(headings[index]) {
			list.UnusedHeadings = append(list.UnusedHeadings, strings.TrimSpace(headings[index]))
		} else if column != "" && column != "label" && column != "findings" && slices.Index(columns, column) < index {
			return nil, fmt.Errorf("the columns %q and %q mean the same; keep one", headings[slices.Index(columns, column)], headings[index])
		}
	}
	// The diagnosis or the findings could be in a column that is not read.
	if len(list.UnusedHeadings) > 0 && (!slices.Contains(columns, "cancer_type") || !slices.Contains(columns, "findings")) {
		return nil, fmt.Errorf("the header has the unknown column %q, so it needs both Cancer type and Findings; rename or add the missing one", list.UnusedHeadings[0])
	}
	for _, row := range rows {
		if isHeader(row.cells) && slices.Equal(listColumns(row.cells), columns) {
			continue // a header that is repeated on each page
		}
		if list.Patients = append(list.Patients, buildPatient(columns, row)); len(list.Patients) > MaxPatientCount {
			return nil, fmt.Errorf("the list exceeds the limit of %d patients", MaxPatientCount)
		}
	}
	if len(list.Patients) == 0 {
		return nil, errors.New("the list has no patient below its header")
	}
	return list, nil
}

func buildPatient(columns []string, row tableRow) Patient {
	values := map[string][]string{}
	for index, cell := range row.cells[:min(len(row.cells), len(columns))] {
		if hasText(cell) {
			values[columns[index]] = append(values[columns[index]], strings.TrimSpace(cell))
		}
	}
	getValue := func(column string) string { return strings.Join(values[column], "; ") }
	return Patient{row.number, cmp.Or(strings.Join(values["label"], " "), fmt.Sprint("Row ", row.number)), client.BoardRow{
		CancerType: getValue("cancer_type"), Findings: getValue("findings"), Stage: getValue("stage"), Line: getValue("line"),
		PriorTherapies: getValue("prior_therapies"), Endpoint: getValue("endpoint"),
	}}
}
