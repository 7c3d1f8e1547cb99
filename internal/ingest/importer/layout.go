package importer

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"tolvera.example/oncopool/internal/ingest/mapping"
)

// maxHeaderRow is the last row that can be the header.
const maxHeaderRow = 50

const reasonRepeatedHeader = "the row repeats the header"

var expectedHeader = strings.Join(mapping.ColumnNames[:columnSetting], ",")

// layout locates the header and the columns of a case file.
type layout struct {
	headerRow    int
	foldedHeader []string
	positions    [columnCount]int
	columns      columnSet
	foundCount   int
	// unreadHeadings lists the headings that name no column of a case file.
	unreadHeadings []string
	// err says why the header is not complete.
	err error
	// separator and bodyOffset apply to CSV.
	separator  rune
	bodyOffset int
}

// newEmptyLayout returns the result for a file without a header. Its error does not quote a row, which is a patient's.
func newEmptyLayout(terms *mapping.Mapping) *layout {
	message := fmt.Sprintf("no header in the first %d rows, expected %s; if the file is not UTF-8 CSV or .xlsx, save it as one, "+
		"and name other columns in [columns] of a mapping file", maxHeaderRow, expectedHeader)
	return &layout{err: newHeaderError(message, new(columnSet).listMissingColumns(terms), nil)}
}

// listMissingColumns returns the columns that a case file with the columns c also needs.
func (c *columnSet) listMissingColumns(terms *mapping.Mapping) (missingColumns []int) {
	for column, name := range mapping.ColumnNames {
		isRequired := c.requiresColumn(column) || terms.Columns[name] != ""
		if isRequired && !c[column] && !isDeclaredAbsent(terms, column) {
			missingColumns = append(missingColumns, column)
		}
	}
	return missingColumns
}

// newLayout matches the candidate header on the given row with the case file's columns.
func newLayout(header []string, row int, terms *mapping.Mapping) *layout {
	l := &layout{headerRow: row, foldedHeader: foldHeader(header)}
	for column := range columnCount {
		position, err := findColumn(l.foldedHeader, listColumnNames(terms, column)...)
		l.positions[column], l.err = position, errors.Join(l.err, err)
		if position != absentColumn {
			l.columns[column] = true
			l.foundCount++
		}
	}
	l.unreadHeadings = l.listUnreadHeadings(header, terms)
	if missingColumns := l.columns.listMissingColumns(terms); len(missingColumns) > 0 {
		var missingNames []string
		for _, column := range missingColumns {
			missingNames = append(missingNames, strconv.Quote(listColumnNames(terms, column)[0]))
		}
		message := fmt.Sprintf(`the header lacks %s, expected %s; [columns] in a mapping file can name another column, or "" for none`,
			strings.Join(missingNames, ", "), expectedHeader)
		l.err = newHeaderError(message, missingColumns, l.unreadHeadings)
	}
	if l.err != nil {
		l.err = fmt.Errorf("row %d: %w", row, l.err)
	}
	return l
}

// addRow passes the fields of a row to table. Absent trailing fields are empty.
func (l *layout) addRow(number int, fields []string, table *courseTable) error {
	var values record
	for column, position := range l.positions {
		if position != absentColumn && position < len(fields) {
			values[column] = strings.TrimSpace(fields[position])
		}
	}
	if l.isRepeatedHeader(fields) {
		table.result.addDropped(table.getLocation(number), reasonRepeatedHeader)
		return nil
	}
	return table.addRecord(number, &values, nil, nil)
}

func (l *layout) isRepeatedHeader(fields []string) bool {
	// Folding every row would double the time of an import, and most ids have a digit.
	if position := l.positions[columnPatientID]; position >= 0 && position < len(fields) &&
		strings.ContainsAny(fields[position], "0123456789") != strings.ContainsAny(l.foldedHeader[position], "0123456789") {
		return false
	}
	return slices.EqualFunc(fields, l.foldedHeader, func(field, name string) bool { return foldHeading(field) == name })
}

func hasText(field string) bool { return strings.TrimSpace(field) != "" }
