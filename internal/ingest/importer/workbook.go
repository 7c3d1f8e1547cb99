package importer

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"
	"time"

	"github.com/xuri/excelize/v2"

	"tolvera.example/oncopool/internal/ingest/mapping"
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
	// With equal limits, no sheet is copied to a temporary file outside the site's storage.
	workbook, err := excelize.OpenReader(&progressReader{files, file}, excelize.Options{UnzipSizeLimit: maxWorkbookSize, UnzipXMLSizeLimit: maxWorkbookSize})
	if err != nil {
		return fmt.Errorf("expected an .xlsx workbook without a password: %w", err)
	}
	defer workbook.Close()
	sheet, header, err := findSheetLayout(workbook, terms)
	if err != nil {
		return err
	}
	properties, err := workbook.GetWorkbookProps()
	if err != nil {
		return err
	}
	table := newCourseTable("", header.columns, 0, terms, result)
	err = visitSheetRows(workbook, sheet, excelize.TotalRows, func(number int, cells []string) error {
		if number <= header.headerRow {
			return nil
		}
		for _, position := range header.positions[firstDateColumn:] {
			if position != absentColumn && position < len(cells) {
				cells[position] = cmp.Or(placeholderSerials[cells[position]], convertDateSerial(cells[position], properties.Date1904 != nil && *properties.Date1904))
			}
		}
		return header.addRow(number, cells, table)
	})
	if err != nil {
		return err
	}
	return table.addCourses()
}

func findSheetLayout(workbook *excelize.File, terms *mapping.Mapping) (bestSheet string, best *layout, err error) {
	best = newEmptyLayout()
	for _, sheet := range workbook.GetSheetList() {
		err := visitSheetRows(workbook, sheet, maxHeaderRow, func(number int, cells []string) error {
			candidate := newLayout(cells, number, terms)
			if candidate.err == nil && best.err == nil && sheet != bestSheet {
				return fmt.Errorf("the sheets %q and %q both have the header of a case file; put all courses on one sheet", bestSheet, sheet)
			}
			if best.err != nil && (candidate.err == nil || candidate.foundCount > best.foundCount) {
				bestSheet, best = sheet, candidate
			}
			return nil
		})
		if err != nil {
			return "", nil, err
		}
	}
	return bestSheet, best, best.err
}

// visitSheetRows passes the stored values of the rows up to lastNumber that are not empty.
func visitSheetRows(workbook *excelize.File, sheet string, lastNumber int, visit func(number int, cells []string) error) error {
	rows, err := workbook.Rows(sheet)
	if err != nil {
		return err
	}
	for number := 1; err == nil && number <= lastNumber && rows.Next(); number++ {
		var cells []string
		if cells, err = rows.Columns(excelize.Options{RawCellValue: true}); err == nil && slices.ContainsFunc(cells, hasText) {
			err = visit(number, cells)
		}
	}
	return errors.Join(err, rows.Error(), rows.Close())
}

// convertDateSerial rewrites a spreadsheet's serial number as an ISO date, and returns other text unchanged.
func convertDateSerial(text string, is1904 bool) string {
	if serial, err := strconv.ParseFloat(text, 64); err == nil && serial >= minDateSerial && serial <= maxDateSerial {
		day, _ := excelize.ExcelDateToTime(serial, is1904) // it fails only for a negative serial
		return day.Format(time.DateOnly)
	}
	return text
}
