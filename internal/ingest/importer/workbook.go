package importer

import (
	"cmp"
	"fmt"
	"io"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"tolvera.example/oncopool/internal/platform/lazyregexp"

	"github.com/xuri/excelize/v2"

	"tolvera.example/oncopool/internal/ingest/mapping"
	"tolvera.example/oncopool/internal/platform/workbook"
)

const (
	// maxWorkbookSize bounds a workbook before and after decompression, in bytes.
	maxWorkbookSize = 1 << 30
	// Serial numbers are read from 1982 to 2173. A smaller number can be a year, or a day count of SAS or R.
	minDateSerial, maxDateSerial = 30_000, 99_999
)

// placeholderSerials holds the serial numbers of the dates that stand for no date.
var placeholderSerials = map[string]string{"0": "1899-12-31", "1": "1900-01-01", "2": "1900-01-02", "25569": "1970-01-01", "401768": "2999-12-31", "2958465": "9999-12-31"}

func isWorkbook(path string) bool { return getExtension(path) == ".xlsx" }

// sheetReader passes the rows of the sheet of courses to a table.
type sheetReader struct {
	*sheetLayout
	book  *workbook.Workbook
	table *courseTable
	// unnamedColumns holds the columns without a heading that a remark already names.
	unnamedColumns map[int]bool
	// pending is the last course, to which the next row can add findings. pendingNumber is its row, or 0.
	pending       record
	pendingNumber int
	// subheadings is the second row of a header, or empty.
	subheadings workbook.Row
}

// readWorkbook reads the one sheet of an .xlsx file that has the header of a case file.
func readWorkbook(path string, files *inputFiles, terms *mapping.Mapping, result *Result) error {
	if files.totalByteCount > maxWorkbookSize {
		return fmt.Errorf("workbook size exceeds the limit of %d MiB; save it as CSV", maxWorkbookSize>>20)
	}
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	content, err := io.ReadAll(&progressReader{files, file})
	if err != nil {
		return err
	}
	book, err := workbook.Read(content, maxWorkbookSize)
	if err != nil {
		return err
	}
	header, err := selectCourseSheet(book, terms, result)
	if err != nil {
		return err
	}
	if header.furtherPositions != nil {
		return fmt.Errorf("[columns] has %s, which only a CSV file can have; save the sheet as one", numberPlaceholder)
	}
	reportUnreadHeadings(header.unreadHeadings, terms, result)
	reader := sheetReader{sheetLayout: header, book: book, table: newCourseTable("", header.columns, len(header.rows), terms, result), unnamedColumns: map[int]bool{}}
	for index := range header.rows {
		if err := reader.addSheetRow(&header.rows[index]); err != nil {
			return err
		}
	}
	if err := reader.addPendingRecord(); err != nil {
		return err
	}
	// The stored number stays the id, because withdrawals are hashes of it. Its displayed text is an alias.
	for index := 0; index < len(reader.table.courses) && result.MergedPatientIDs != nil; index++ {
		course := &reader.table.courses[index]
		course.PatientID = cmp.Or(result.MergedPatientIDs[course.PatientID], course.PatientID)
	}
	return reader.table.addCourses()
}

func (s *sheetReader) addSheetRow(row *workbook.Row) error {
	result, location := s.table.result, s.table.getLocation(row.Number)
	if len(row.Cells) > 1 && !slices.ContainsFunc(row.Cells[1:], func(cell workbook.Cell) bool { return !cell.IsMergedLeft }) {
		result.addDropped(location, "the row is one merged cell, such as a section title")
		return nil
	}
	if row == &s.rows[0] && s.isSubheadingRow(row) {
		s.subheadings = *row
		result.addDropped(location, "the row has no course, and is read as the second row of the header")
		return nil
	}
	var values record
	isHeader := true
	for column, position := range s.positions {
		if position == absentColumn {
			continue
		}
		text, err := s.readCell(row, s.headings[position].Column, column)
		if err != nil {
			return fmt.Errorf("%s, column %s: %w", location, mapping.ColumnNames[column], err)
		}
		values[column], isHeader = text, isHeader && foldHeading(text) == s.foldedHeader[position]
	}
	if isHeader {
		result.addDropped(location, reasonRepeatedHeader)
		return nil
	}
	if row.IsHidden {
		result.addNote(location, "the row is hidden or filtered out, and is read like the others; delete it if it must not count")
	}
	if err := s.readUnnamedCells(row, &values); err != nil {
		return fmt.Errorf("%s: %w", location, err)
	}
	if s.continuesPendingCourse(row, values) {
		if values[columnBiomarkers] != s.pending[columnBiomarkers] && !s.isMergedAbove(row, columnBiomarkers) {
			s.pending[columnBiomarkers] = joinFindings(s.pending[columnBiomarkers], values[columnBiomarkers])
		}
		return nil
	}
	err := s.addPendingRecord()
	s.pending, s.pendingNumber = values, row.Number
	return err
}

// isSubheadingRow reports whether row, which follows the header, has no patient, cancer type or treatment of its own.
func (s *sheetReader) isSubheadingRow(row *workbook.Row) bool {
	return !slices.ContainsFunc([]int{columnPatientID, columnCancerType, columnTherapy, columnRegimen}, func(column int) bool {
		return s.positions[column] != absentColumn && row.FindCell(s.headings[s.positions[column]].Column).Value != "" && !s.isMergedAbove(row, column)
	})
}

// findingsSubheadingPattern matches a subheading under which a cell means the same as under biomarkers alone.
var findingsSubheadingPattern = lazyregexp.New(`(?i)^((positive|detected|altered|mutated|other|(finding|mutation|variant|alteration|(bio)?marker)s?)\s*)*(gene\s*#?\d+|#?\d*)$`)

// checkSubheading refuses a finding in one of several columns under biomarkers whose subheading, such as Negative, can change its meaning.
func (s *sheetReader) checkSubheading(sheetColumn int, text string) {
	subheading := s.subheadings.FindCell(sheetColumn)
	hasSeveralColumns := s.header.FindCell(sheetColumn).IsMergedLeft || s.header.FindCell(sheetColumn+1).IsMergedLeft
	if !hasSeveralColumns || subheading.IsMergedAbove || mapping.IsMissingValue(text) || s.unnamedColumns[sheetColumn] ||
		findingsSubheadingPattern.MatchString(strings.TrimSpace(subheading.Value)) {
		return
	}
	s.unnamedColumns[sheetColumn] = true
	s.table.result.addError("column "+workbook.FormatColumn(sheetColumn),
		fmt.Sprintf("the subheading %.64q can change the meaning of the findings under it; write each in full, such as EGFR negative, and delete the subheadings", subheading.Value))
}

func (s *sheetReader) addPendingRecord() error {
	if s.pendingNumber == 0 {
		return nil
	}
	return s.table.addRecord(s.pendingNumber, &s.pending, nil, nil)
}

func (s *sheetReader) isMergedAbove(row *workbook.Row, column int) bool {
	return s.positions[column] != absentColumn && row.FindCell(s.headings[s.positions[column]].Column).IsMergedAbove
}

// continuesPendingCourse reports whether row lies in the merged id and treatment of the previous one, and has only findings of its own.
func (s *sheetReader) continuesPendingCourse(row *workbook.Row, values record) bool {
	for column, text := range values {
		if text != "" && column != columnBiomarkers && !s.isMergedAbove(row, column) {
			return false
		}
	}
	return s.pendingNumber != 0 && values[columnPatientID] != "" && values[columnTherapy]+values[columnRegimen] != ""
}

func joinFindings(first, second string) string {
	return strings.Join(slices.DeleteFunc([]string{first, second}, mapping.IsMissingValue), "; ")
}

// readCell returns the text of the cell in sheetColumn, which holds the case file's column.
func (s *sheetReader) readCell(row *workbook.Row, sheetColumn, column int) (string, error) {
	cell, result := row.FindCell(sheetColumn), s.table.result
	text := strings.TrimSpace(cell.Value)
	switch {
	case cell.IsMergedLeft && cell.Kind != workbook.MergeConflict: // The value is that of the first column, as the label of a total row is.
		result.addNote(s.table.getLocation(row.Number), mapping.ColumnNames[column]+": the cell is merged into the previous column, and is read as empty")
		return "", nil
	case cell.Kind == workbook.ErrorValue: // It is then read like the same text in a CSV file.
		result.addNote(s.table.getLocation(row.Number), mapping.ColumnNames[column]+": "+cell.DescribeProblem())
	case cell.DescribeProblem() != "":
		result.addError(s.table.getLocation(row.Number)+", column "+mapping.ColumnNames[column], cell.DescribeProblem())
	case cell.IsStruck && text != "":
		result.addError(s.table.getLocation(row.Number)+", column "+mapping.ColumnNames[column], "the cell has struck-through text; delete that text or the row, or remove the format")
	case column == columnBiomarkers:
		s.checkSubheading(sheetColumn, text)
	case column == columnPatientID && cell.IsFormula && text == "0":
		result.addNote(s.table.getLocation(row.Number), "patient_id: the formula gives 0, as a reference to an empty cell does, so it is read as empty")
		return "", nil
	case column == columnPatientID && cell.Kind == workbook.Number:
		displayed, err := s.book.FormatCell(cell)
		if digits := strings.Map(keepDigit, displayed); displayed != text && digits != "" && strings.TrimLeft(digits, "0") == text {
			if result.MergedPatientIDs == nil {
				result.MergedPatientIDs = map[string]string{}
			}
			result.MergedPatientIDs[strings.TrimSpace(displayed)] = text
		}
		return text, err
	case column >= firstDateColumn:
		return s.convertDateCell(cell, cmp.Or(placeholderSerials[text], convertDateSerial(text, s.book.Is1904)))
	}
	return text, nil
}

func keepDigit(r rune) rune {
	if r < '0' || r > '9' {
		return -1
	}
	return r
}

// convertDateCell returns date, or only its month: a spreadsheet stores the input 2021-03 as March 1, with a format that has no day.
func (s *sheetReader) convertDateCell(cell workbook.Cell, date string) (string, error) {
	month, isFirstDay := strings.CutSuffix(date, "-01")
	serial, err := strconv.Atoi(cell.Value)
	if !isFirstDay || err != nil || serial < minDateSerial {
		return date, nil //nolint:nilerr // Text, or a date with a time of day, is not a month.
	}
	firstDayText, err := s.book.FormatCell(cell)
	if err != nil {
		return "", err
	}
	cell.Value = strconv.Itoa(serial + 1)
	if secondDayText, err := s.book.FormatCell(cell); err != nil || secondDayText == firstDayText {
		return month, err
	}
	return date, nil
}

// readUnnamedCells uses or reports the cells of row that have no heading of their own.
func (s *sheetReader) readUnnamedCells(row *workbook.Row, values *record) error {
	for _, cell := range row.Cells {
		heading := s.header.FindCell(cell.Column)
		if heading.Value != "" && !heading.IsMergedLeft || cell.IsMergedLeft {
			continue
		}
		column := s.findPrecedingColumn(cell.Column)
		if heading.IsMergedLeft && column == columnBiomarkers {
			text, err := s.readCell(row, cell.Column, column)
			if err != nil {
				return err
			}
			values[column] = joinFindings(values[column], text)
			continue
		}
		if s.unnamedColumns[cell.Column] {
			continue
		}
		s.unnamedColumns[cell.Column] = true
		location := "column " + workbook.FormatColumn(cell.Column)
		if heading.IsMergedLeft && column != absentColumn || column == columnBiomarkers && s.header.FindCell(cell.Column-1).Value != "" {
			s.table.result.addError(location, fmt.Sprintf("the column has values but no heading of its own, so it can be part of %s; give it a heading, or move its values", mapping.ColumnNames[column]))
		} else {
			s.table.result.addNote(location, "the column has no heading of its own and is not read")
		}
	}
	return nil
}

// convertDateSerial rewrites a spreadsheet's serial number as an ISO date, and returns other text unchanged.
func convertDateSerial(text string, is1904 bool) string {
	if serial, err := strconv.ParseFloat(text, 64); err == nil && serial >= minDateSerial && serial <= maxDateSerial {
		day, _ := excelize.ExcelDateToTime(serial, is1904) // it fails only for a negative serial
		return day.Format(time.DateOnly)
	}
	return text
}
