package workbook

import (
	"cmp"
	"encoding/xml"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/xuri/excelize/v2"
)

type xmlRow struct {
	Number   int       `xml:"r,attr"`
	IsHidden bool      `xml:"hidden,attr"`
	Cells    []xmlCell `xml:"c"`
}

type xmlCell struct {
	Reference  string     `xml:"r,attr"`
	Type       string     `xml:"t,attr"`
	StyleIndex int32      `xml:"s,attr"`
	Formula    *string    `xml:"f"`
	Value      *string    `xml:"v"`
	Inline     *xmlString `xml:"is"`
}

// xmlColumns is a range of columns, which count from 1.
type xmlColumns struct {
	First    int  `xml:"min,attr"`
	Last     int  `xml:"max,attr"`
	IsHidden bool `xml:"hidden,attr"`
}

func (r *archiveReader) readSheet(partName string) (rows []Row, hasComments bool, _ error) {
	var mergedRanges []string
	var hiddenColumns []xmlColumns
	lastNumber := 0
	err := r.visitElements(partName, func(decoder *xml.Decoder, start *xml.StartElement) error {
		switch start.Name.Local {
		case "worksheet", "cols", "sheetData", "mergeCells":
			return nil
		case "legacyDrawing":
			hasComments = true
		case "col":
			var columns xmlColumns
			err := decoder.DecodeElement(&columns, start)
			if columns.IsHidden {
				hiddenColumns = append(hiddenColumns, columns)
			}
			return err
		case "mergeCell":
			var merged struct {
				Reference string `xml:"ref,attr"`
			}
			err := decoder.DecodeElement(&merged, start)
			mergedRanges = append(mergedRanges, merged.Reference)
			return err
		case "row":
			row, err := r.decodeRow(decoder, start, lastNumber)
			if err != nil {
				return fmt.Errorf("row %d: %w", row.Number, err)
			}
			lastNumber = row.Number
			if len(row.Cells) > 0 {
				rows = append(rows, row)
			}
			return nil
		}
		return decoder.Skip() // The anchor of a form control has elements named row and col too.
	})
	if err == nil {
		err = r.applyMergedRanges(rows, mergedRanges)
	}
	markHiddenColumns(rows, hiddenColumns)
	return rows, hasComments, err
}

// decodeRow decodes the row after lastNumber. A row or cell without a reference follows the previous one.
func (r *archiveReader) decodeRow(decoder *xml.Decoder, start *xml.StartElement, lastNumber int) (Row, error) {
	var source xmlRow
	err := decoder.DecodeElement(&source, start)
	row := Row{Number: cmp.Or(source.Number, lastNumber+1), IsHidden: source.IsHidden}
	if err != nil {
		return row, err
	} else if row.Number <= lastNumber {
		return row, fmt.Errorf("the row follows row %d", lastNumber)
	}
	lastColumn := 0 // from 1
	for _, sourceCell := range source.Cells {
		column := lastColumn + 1
		if sourceCell.Reference != "" {
			if column, _, err = excelize.CellNameToCoordinates(sourceCell.Reference); err != nil {
				return row, err
			}
		}
		if column <= lastColumn || column > excelize.MaxColumns {
			return row, fmt.Errorf("column %d follows column %d, expected ascending columns up to %d", column, lastColumn, excelize.MaxColumns)
		}
		cell, err := r.convertCell(&sourceCell)
		if err != nil {
			return row, err
		}
		lastColumn, cell.Column = column, column-1
		if cell.Kind == UncalculatedFormula || strings.TrimSpace(cell.Value) != "" {
			row.Cells = append(row.Cells, cell)
		}
	}
	return row, nil
}

func (r *archiveReader) convertCell(source *xmlCell) (Cell, error) {
	cell := Cell{styleIndex: source.StyleIndex, IsFormula: source.Formula != nil, IsStruck: r.styles.isStruck(source.StyleIndex)}
	if source.Value != nil {
		cell.Value = *source.Value
	}
	isNumber := source.Type == "" || source.Type == "n"
	// A library that cannot calculate stores no result, or 0 with a request to recalculate. Only a text result can be empty.
	if source.Formula != nil && source.Inline == nil &&
		(source.Value == nil || cell.Value == "" && source.Type != "str" || cell.Value == "0" && isNumber && r.isCalculationPending) {
		return Cell{Kind: UncalculatedFormula}, nil
	}
	switch {
	case source.Inline != nil:
		cell.Value, cell.IsStruck = source.Inline.getText(), cell.IsStruck || source.Inline.isStruck()
	case cell.Value == "":
	case isNumber:
		cell.Kind = Number
	case source.Type == "s":
		index, err := strconv.Atoi(strings.TrimSpace(cell.Value))
		if err != nil || index < 0 || index >= len(r.sharedStrings) {
			return cell, fmt.Errorf("a cell refers to none of the %d shared strings", len(r.sharedStrings))
		}
		cell.Value, cell.IsStruck = r.sharedStrings[index], cell.IsStruck || r.isStringStruck[index]
	case source.Type == "b":
		value, err := strconv.ParseBool(cell.Value)
		cell.Value = strings.ToUpper(strconv.FormatBool(value))
		return cell, err
	case source.Type == "e":
		cell.Kind = ErrorValue
	default:
		cell.Value = unescapeText(cell.Value)
	}
	return cell, nil
}

// applyMergedRanges copies the first cell of each range, such as "B2:C3", to the range's other cells in rows.
func (r *archiveReader) applyMergedRanges(rows []Row, references []string) error {
	copies := map[int][]Cell{} // by index in rows
	for _, reference := range references {
		firstName, lastName, _ := strings.Cut(reference, ":")
		firstColumn, firstNumber, firstErr := excelize.CellNameToCoordinates(firstName)
		lastColumn, lastNumber, lastErr := excelize.CellNameToCoordinates(cmp.Or(lastName, firstName))
		if firstErr != nil || lastErr != nil || lastColumn < firstColumn || lastNumber < firstNumber {
			return fmt.Errorf("the merged range %.64q is not valid", reference)
		}
		index, isFound := slices.BinarySearchFunc(rows, firstNumber, func(row Row, number int) int { return cmp.Compare(row.Number, number) })
		if !isFound {
			continue
		}
		cell := rows[index].FindCell(firstColumn - 1)
		for ; (cell.Value != "" || cell.Kind != Text) && index < len(rows) && rows[index].Number <= lastNumber; index++ {
			r.mergedCellCount += int64(lastColumn - firstColumn + 1)
			if r.mergedCellCount > r.maxSize/bytesPerMergedCell {
				return fmt.Errorf("the cell count of the merged ranges exceeds the limit of %d", r.maxSize/bytesPerMergedCell)
			}
			for column := firstColumn; column <= lastColumn; column++ {
				cell.Column, cell.IsMergedLeft, cell.IsMergedAbove = column-1, column > firstColumn, rows[index].Number > firstNumber
				copies[index] = append(copies[index], cell)
			}
		}
	}
	for index, cells := range copies {
		cells = append(cells, rows[index].Cells...)
		slices.SortStableFunc(cells, func(a, b Cell) int { return cmp.Compare(a.Column, b.Column) })
		merged := cells[:1]
		for _, cell := range cells[1:] {
			if last := &merged[len(merged)-1]; last.Column != cell.Column {
				merged = append(merged, cell)
			} else if last.Value != cell.Value {
				last.Kind = MergeConflict
			}
		}
		rows[index].Cells = merged
	}
	return nil
}

func markHiddenColumns(rows []Row, ranges []xmlColumns) {
	slices.SortFunc(ranges, func(a, b xmlColumns) int { return cmp.Compare(a.Last, b.Last) })
	for _, row := range rows {
		for cellIndex := range row.Cells {
			cell := &row.Cells[cellIndex]
			index, _ := slices.BinarySearchFunc(ranges, cell.Column+1, func(columns xmlColumns, column int) int { return cmp.Compare(columns.Last, column) })
			cell.IsColumnHidden = index < len(ranges) && ranges[index].First <= cell.Column+1
		}
	}
}
