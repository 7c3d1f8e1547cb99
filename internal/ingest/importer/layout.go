package importer

import (
	"cmp"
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
	// furtherPositions has the positions for the second and each later drug of a row with numbered columns.
	furtherPositions [][columnCount]int
	columns          columnSet
	foundCount       int
	// unreadHeadings lists the headings that name no column of a case file.
	unreadHeadings []string
	// err says why the header is not complete, and ambiguityErr why it cannot even be a part of a case file.
	err, ambiguityErr error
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
		position, err := findColumn(l.foldedHeader, listNumberedNames(terms, column, 1)...)
		if isIgnoredHeading(terms, header, position, column) {
			position = absentColumn
		}
		l.positions[column], l.ambiguityErr = position, errors.Join(l.ambiguityErr, err)
		if position != absentColumn {
			l.columns[column] = true
			l.foundCount++
		}
	}
	l.findFurtherDrugs(terms)
	l.unreadHeadings = l.listUnreadHeadings(header, terms)
	l.err = cmp.Or(l.columns.checkComplete(terms, l.unreadHeadings), l.ambiguityErr)
	if l.err != nil {
		l.err = fmt.Errorf("row %d: %w", row, l.err)
	}
	return l
}

// checkComplete returns a *HeaderError if a case file needs further columns than c.
func (c *columnSet) checkComplete(terms *mapping.Mapping, unreadHeadings []string) error {
	missingColumns := c.listMissingColumns(terms)
	if len(missingColumns) == 0 {
		return nil
	}
	var missingNames []string
	for _, column := range missingColumns {
		missingNames = append(missingNames, strconv.Quote(listColumnNames(terms, column)[0]))
	}
	message := fmt.Sprintf(`the header lacks %s, expected %s; [columns] in a mapping file can name another column, `+
		`or "" for none`,
		strings.Join(missingNames, ", "), expectedHeader)
	return newHeaderError(message, missingColumns, unreadHeadings)
}

// findFurtherDrugs sets l.furtherPositions.
func (l *layout) findFurtherDrugs(terms *mapping.Mapping) {
	const maxDrugCount = 100
	for number := 2; number <= maxDrugCount && strings.Contains(terms.Columns["regimen"], numberPlaceholder); number++ {
		var positions [columnCount]int
		for column := range positions {
			positions[column] = l.positions[column]
			if strings.Contains(terms.Columns[mapping.ColumnNames[column]], numberPlaceholder) {
				var err error
				positions[column], err = findColumn(l.foldedHeader, listNumberedNames(terms, column, number)...)
				l.ambiguityErr = errors.Join(l.ambiguityErr, err)
			}
		}
		if positions[columnRegimen] == absentColumn {
			return
		}
		l.furtherPositions = append(l.furtherPositions, positions)
	}
}

// readsPosition reports whether the field at position is a column of the case file.
func (l *layout) readsPosition(position int) bool {
	return slices.Contains(l.positions[:], position) ||
		slices.ContainsFunc(l.furtherPositions, func(positions [columnCount]int) bool {
			return slices.Contains(positions[:], position)
		})
}

// fillRecord sets values to the fields at positions. Absent trailing fields are empty.
func fillRecord(values *record, fields []string, positions *[columnCount]int) {
	for column, position := range positions {
		values[column] = ""
		if position != absentColumn && position < len(fields) {
			values[column] = strings.TrimSpace(fields[position])
		}
	}
}

// readRecords calls addRecord for the fields of a row, and again for each further drug that they name.
func (l *layout) readRecords(fields []string, values *record, addRecord func() error) error {
	fillRecord(values, fields, &l.positions)
	err := addRecord()
	for index := 0; index < len(l.furtherPositions) && err == nil; index++ {
		fillRecord(values, fields, &l.furtherPositions[index])
		if text := values[columnRegimen]; !mapping.IsMissingValue(text) || statesUnknownDrug(text) {
			err = addRecord()
		}
	}
	return err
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
