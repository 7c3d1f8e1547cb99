package boardlist

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"tolvera.example/oncopool/internal/platform/lazyregexp"

	"tolvera.example/oncopool/internal/coordinator/boardlist/table"
	"tolvera.example/oncopool/internal/coordinator/input"
	"tolvera.example/oncopool/internal/method/notation"
)

// This file decides which rows are patients, and refuses a row whose cells may not be under their headings.

// totalPattern matches the joined cells of a row that counts the patients.
var totalPattern = lazyregexp.New(`(?i)^(grand |sub-?)?total\b[^\t]*(\t\d+( patients?)?)*$`)

// layout is a Source with a role for each column.
type layout struct {
	*Source
	columns        []Column
	columnsByIndex map[int]Column
}

func (l *layout) getRole(cell table.Cell) Role { return l.columnsByIndex[cell.Column].Role }

func (l *layout) listProfileCells(row table.Row) []table.Cell {
	return slices.DeleteFunc(row.ListOwnCells(), func(cell table.Cell) bool { return !l.getRole(cell).isInProfile() })
}

// isRowCounter reports whether cell is a label that can number the rows instead of the patients.
func (l *layout) isRowCounter(cell table.Cell) bool {
	return foldHeading(l.columnsByIndex[cell.Column].Heading) == "no"
}

// groupRows returns the rows of each patient, and the other rows. A label that is merged over several rows joins them.
func (l *layout) groupRows() (groups [][]table.Row, otherRows []table.Row, _ error) {
	end := len(l.body)
	for end > 1 && l.canBeFooter(l.body[end-1]) {
		end--
	}
	for _, row := range l.body[:end] {
		if err := l.checkCellCount(row); err != nil {
			return nil, nil, err
		}
		var previous []table.Row
		if len(groups) > 0 {
			previous = groups[len(groups)-1]
		}
		switch {
		case l.isSectionOrTotal(row):
			otherRows = append(otherRows, row)
		case l.canBeHeader(row):
			return nil, nil, fmt.Errorf("row %d may be a second header; correct or remove it, and give all patients the same columns", row.Number)
		case previous != nil && l.sharesLabel(row, previous[len(previous)-1]):
			groups[len(groups)-1] = append(previous, row)
		case previous != nil && l.canContinue(row, previous[0]):
			return nil, nil, fmt.Errorf("row %d has neither a label nor a cancer type of its own; move its cells to the patient that it continues, or give it a label", row.Number)
		default:
			groups = append(groups, []table.Row{row})
		}
	}
	return groups, append(otherRows, l.body[end:]...), nil
}

// sharesLabel reports whether a merged label covers row and the earlier row above. Its range must not start in a row between them.
func (l *layout) sharesLabel(row, above table.Row) bool {
	return slices.ContainsFunc(row.Cells, func(cell table.Cell) bool {
		startsRange := func(other table.Row) bool {
			return other.Number > above.Number && other.Number <= row.Number && !other.FindCell(cell.Column).IsMergedAbove
		}
		isMergedLabel := l.getRole(cell) == Label && cell.IsMergedAbove
		return isMergedLabel && !slices.ContainsFunc(l.body, startsRange) && !slices.ContainsFunc(l.hiddenRows, startsRange)
	})
}

// canContinue reports whether row can belong to the patient that starts in the row first. A spreadsheet copies and exports a merged range as one value and blank cells.
func (l *layout) canContinue(row, first table.Row) bool {
	hasLabel := func(row table.Row) bool {
		return slices.ContainsFunc(row.Cells, func(cell table.Cell) bool { return l.getRole(cell) == Label && !l.isRowCounter(cell) })
	}
	hasCell := func(row table.Row, role Role, isMergedAbove bool) bool {
		return slices.ContainsFunc(row.Cells, func(cell table.Cell) bool { return l.getRole(cell) == role && cell.IsMergedAbove == isMergedAbove })
	}
	switch {
	case hasLabel(row):
		return false
	case hasCell(row, CancerType, false):
		return hasCell(row, Ignore, true) && !hasRole(l.columns, Label) // the merged cell can be a name
	case hasLabel(first), hasCell(row, CancerType, true):
		return true
	}
	return !hasCell(row, Label, false) && (hasCell(first, Label, false) || hasCell(first, CancerType, false))
}

// canBeFooter reports whether row is a line of text, which commas can have split, without any term of a profile.
func (l *layout) canBeFooter(row table.Row) bool {
	cells := row.ListOwnCells()
	isOneText := len(cells) == 1 || l.separator == ',' && row.FieldCount < l.header.FieldCount
	return isOneText && cells[0].Column <= l.header.Cells[0].Column && !slices.ContainsFunc(cells, func(cell table.Cell) bool {
		return l.resemblesValue(cell.Text) || l.findBareResult(cell.Text) != ""
	})
}

func (l *layout) isSectionOrTotal(row table.Row) bool {
	var texts []string
	for _, cell := range row.ListOwnCells() {
		texts = append(texts, cell.Text)
	}
	spannedRoles := map[Role]bool{}
	for _, cell := range row.Cells {
		spannedRoles[l.getRole(cell)] = true
	}
	isBanner := len(texts) == 1 && len(spannedRoles) > 2
	return isBanner || len(l.listProfileCells(row)) == 0 || totalPattern.MatchString(strings.Join(texts, "\t"))
}

// canBeHeader reports whether row has no value in a column of the profile, and a known heading or several unknown texts.
func (l *layout) canBeHeader(row table.Row) bool {
	cells := slices.DeleteFunc(l.listProfileCells(row), func(cell table.Cell) bool { return input.IsPlaceholder(cell.Text) || strings.HasPrefix(cell.Text, "#") })
	// The gene ID3, "Patient 1" and the result "failed" also fold to headings.
	isHeading := func(cell table.Cell) bool {
		return findKnownRole(cell.Text) != Unassigned && !strings.ContainsAny(cell.Text, notation.Digits) && l.findBareResult(cell.Text) == ""
	}
	if slices.ContainsFunc(cells, func(cell table.Cell) bool { return !isHeading(cell) && l.isValueOf(l.getRole(cell), cell.Text) }) {
		return false
	}
	isUsedHeading := func(cell table.Cell) bool { return l.getRole(cell) != Ignore && isHeading(cell) }
	if len(cells) > 0 && len(row.Cells) > 1 && slices.ContainsFunc(row.Cells, isUsedHeading) {
		return true
	}
	// A patient whose results are awaited has "TBD" or "pending" in several cells, and a header has distinct headings.
	cells = slices.CompactFunc(slices.DeleteFunc(cells, func(cell table.Cell) bool { return l.hasNoResult(cell.Text) }), func(a, b table.Cell) bool { return strings.EqualFold(a.Text, b.Text) })
	return len(cells) > 1 && !slices.ContainsFunc(cells, func(cell table.Cell) bool {
		return strings.ContainsAny(cell.Text, notation.Digits) || l.resemblesValue(cell.Text)
	})
}

// checkCellCount refuses a row of a text whose cells may be shifted.
func (l *layout) checkCellCount(row table.Row) error {
	missingCount := l.header.FieldCount - row.FieldCount
	if missingCount == 0 || l.separator == '\t' && missingCount > 0 && l.isAligned(row, missingCount) {
		return nil
	}
	remedy := fmt.Sprintf("put a value that contains %q or a line break in double quotes", string(l.separator))
	if l.separator == '\t' {
		remedy = "give each row all its tabs, unmerge its cells or use an .xlsx file, remove a line break in a cell"
	}
	return fmt.Errorf("the cell count of row %d is %d, but the header's is %d; %s, and remove a row that is no patient", row.Number, row.FieldCount, l.header.FieldCount, remedy)
}

// isAligned reports whether row, which lacks missingCount tabs, has a cancer type and no cell that also fits a later column.
// An editor trims the tabs of the last cells, but a browser copies no tab for a merged cell in any column.
func (l *layout) isAligned(row table.Row, missingCount int) bool {
	for _, cell := range slices.Backward(row.Cells) {
		for index := cell.Column + 1; index <= cell.Column+min(missingCount, maxColumnCount); index++ {
			role := cmp.Or(l.columnsByIndex[index].Role, findKnownRole(l.header.FindCell(index).Text))
			if role != l.getRole(cell) && l.isValueOf(role, cell.Text) {
				return false
			}
		}
		if l.isValueOf(l.getRole(cell), cell.Text) {
			break // a shifted cell shifts all that follow it, so the earlier ones are not shifted either
		}
	}
	keyRole := CancerType
	if !hasRole(l.columns, CancerType) {
		keyRole = Findings
	}
	return slices.ContainsFunc(row.Cells, func(cell table.Cell) bool { return l.getRole(cell) == keyRole && l.resemblesValue(cell.Text) })
}
