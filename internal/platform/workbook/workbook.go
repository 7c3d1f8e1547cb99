// Package workbook reads the cells of an .xlsx file, for case files and board lists.
//
// It decodes the XML parts itself, because the row iterator of excelize treats a decoding error as the
// end of the sheet, omits a cell's type and allocates every column up to the last one that is used.
package workbook

import (
	"cmp"
	"slices"
	"strconv"

	"github.com/xuri/excelize/v2"
)

// Workbook holds the cells of a file. It is not safe for concurrent use.
type Workbook struct {
	// Sheets is in tab order, and includes hidden and empty sheets.
	Sheets []Sheet
	// Is1904 is set if serial dates count from 1904.
	Is1904  bool
	formats numberFormats
}

// Sheet is one tab of a workbook.
type Sheet struct {
	Name     string
	IsHidden bool
	// HasComments is set if the sheet has comments or form controls, which are not read.
	HasComments bool
	// Rows is in ascending order. It omits a row that has no cell of its own, even inside a merged range.
	Rows []Row
}

// Row holds the cells of a row that are not blank, in ascending order of Column.
type Row struct {
	Number   int // from 1
	IsHidden bool
	Cells    []Cell
}

// Kind is the type of a cell's value.
type Kind uint8

// The kinds. A caller must report or refuse the last three in each column that it uses.
const (
	// Text includes the booleans TRUE and FALSE, and dates that are stored as ISO 8601.
	Text Kind = iota
	// Number includes serial dates.
	Number
	// ErrorValue has a Value such as #N/A or #REF!.
	ErrorValue
	// UncalculatedFormula is a formula without a stored result. Its Value is empty.
	UncalculatedFormula
	// MergeConflict is a cell of a merged range that stores another value than the range displays. Value is the displayed one.
	MergeConflict
)

// Cell is a cell that is not blank. Each cell of a merged range has the value of the range's first cell.
type Cell struct {
	// Value is the stored value, without the number format. FormatCell returns the displayed text.
	Value  string
	Column int // from 0
	Kind   Kind
	// IsMergedLeft and IsMergedAbove are set if the merged range of the cell starts in an earlier column or row.
	IsMergedLeft, IsMergedAbove bool
	IsColumnHidden              bool
	// IsFormula is set if Value is the stored result of a formula.
	IsFormula bool
	// IsStruck is set if the cell's font, or a part of its text, is struck through.
	IsStruck   bool
	styleIndex int32
}

// FindCell returns the cell in column, or an empty Text cell.
func (r *Row) FindCell(column int) Cell {
	if index, isFound := slices.BinarySearchFunc(r.Cells, column, func(cell Cell, column int) int { return cmp.Compare(cell.Column, column) }); isFound {
		return r.Cells[index]
	}
	return Cell{Column: column}
}

// DescribeProblem returns why the cell's Value cannot be used as data, or "" for Text and Number.
func (c Cell) DescribeProblem() string {
	switch c.Kind {
	case ErrorValue:
		return "the cell has the error value " + strconv.Quote(c.Value)
	case UncalculatedFormula:
		return "the formula has no stored result; open the workbook in a spreadsheet program, recalculate it and save it"
	case MergeConflict:
		return "the cell stores another value than its merged range displays; unmerge the range"
	}
	return ""
}

// FormatColumn returns the letters of column, which counts from 0.
func FormatColumn(column int) string {
	name, _ := excelize.ColumnNumberToName(column + 1) // Read refuses a column that is out of range.
	return name
}
