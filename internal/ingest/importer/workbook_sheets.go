package importer

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"tolvera.example/oncopool/internal/ingest/icd"
	"tolvera.example/oncopool/internal/ingest/mapping"
	"tolvera.example/oncopool/internal/platform/workbook"
)

// sheetLayout is the best header of a sheet. The positions of layout are indexes in headings.
type sheetLayout struct {
	*layout
	sheet  *workbook.Sheet
	header workbook.Row
	// headings has the cells of header, with one for each merged range.
	headings []workbook.Cell
	// rows holds the rows below the header.
	rows []workbook.Row
}

func findSheetLayout(sheet *workbook.Sheet, terms *mapping.Mapping) *sheetLayout {
	best := &sheetLayout{layout: newEmptyLayout(terms), sheet: sheet}
	for index, row := range sheet.Rows {
		if row.Number > maxHeaderRow || best.err == nil {
			break
		}
		headings := slices.DeleteFunc(slices.Clone(row.Cells), func(cell workbook.Cell) bool { return cell.IsMergedLeft })
		names := make([]string, len(headings))
		for position, heading := range headings {
			names[position] = heading.Value
		}
		if candidate := newLayout(names, row.Number, terms); candidate.err == nil || candidate.foundCount > best.foundCount {
			best = &sheetLayout{candidate, sheet, row, headings, sheet.Rows[index+1:]}
		}
	}
	return best
}

// findPrecedingColumn returns the case file column of the last heading before sheetColumn, or absentColumn.
func (s *sheetLayout) findPrecedingColumn(sheetColumn int) int {
	position, _ := slices.BinarySearchFunc(s.headings, sheetColumn, func(cell workbook.Cell, column int) int { return cmp.Compare(cell.Column, column) })
	if position == 0 {
		return absentColumn
	}
	return slices.Index(s.positions[:], position-1)
}

// selectCourseSheet returns the one sheet with a complete header. It refuses another sheet that can hold courses, and notes the rest.
func selectCourseSheet(book *workbook.Workbook, terms *mapping.Mapping, result *Result) (*sheetLayout, error) {
	best := &sheetLayout{layout: newEmptyLayout(terms)}
	var layouts []*sheetLayout
	for index := range book.Sheets {
		candidate := findSheetLayout(&book.Sheets[index], terms)
		if candidate.err == nil && best.err == nil {
			return nil, fmt.Errorf("%s and %s both have the header of a case file; put all courses on one sheet", describeSheet(best.sheet), describeSheet(candidate.sheet))
		}
		layouts = append(layouts, candidate)
		if best.err != nil && (candidate.err == nil || candidate.foundCount > best.foundCount) {
			best = candidate
		}
	}
	if best.err != nil {
		return nil, best.err
	}
	parser := newCellParser(terms)
	for _, other := range layouts {
		switch {
		case other == best && other.sheet.IsHidden:
			result.addNote(describeSheet(other.sheet), "the courses are read from this sheet")
		case other == best || len(other.sheet.Rows) == 0:
		case other.hasCourseHeader() || best.matchesRows(other.sheet.Rows, parser):
			return nil, fmt.Errorf("%s appears to hold courses too, but lacks a complete header; move its rows to %s, or delete it", describeSheet(other.sheet), describeSheet(best.sheet))
		default:
			result.addNote(describeSheet(other.sheet), "the sheet has no header of a case file and is not read")
		}
	}
	return best, nil
}

// hasCourseHeader reports whether an incomplete header describes treatments, unlike that of a lookup table of patients.
func (s *sheetLayout) hasCourseHeader() bool {
	const minColumnCount = 4
	return s.foundCount >= minColumnCount && len(s.rows) > 0 &&
		(s.columns[columnTherapy] || s.columns[columnRegimen] || s.columns[columnOutcome] || s.columns.hasDate(dateStart))
}

// matchesRows reports whether one of the first rows has an id, a known diagnosis and a known drug in the columns of s.
func (s *sheetLayout) matchesRows(rows []workbook.Row, parser *cellParser) bool {
	return slices.ContainsFunc(rows[:min(len(rows), maxHeaderRow)], func(row workbook.Row) bool {
		getText := func(column int) string {
			if s.positions[column] == absentColumn {
				return ""
			}
			return strings.TrimSpace(row.FindCell(s.headings[s.positions[column]].Column).Value)
		}
		drugs := parser.parseDrugs(cmp.Or(getText(columnRegimen), getText(columnTherapy)))
		_, err := parser.parseDiagnosis(getText(columnCancerType))
		_, isICDCode := icd.Parse(getText(columnCancerType))
		// A sheet of the values for drop-down lists has no ids.
		return (err == nil || isICDCode) && drugs != nil && drugs.items == nil && getText(columnPatientID) != ""
	})
}

func describeSheet(sheet *workbook.Sheet) string {
	if sheet.IsHidden {
		return fmt.Sprintf("the hidden sheet %.64q", sheet.Name)
	}
	return fmt.Sprintf("the sheet %.64q", sheet.Name)
}
