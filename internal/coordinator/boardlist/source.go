// Package boardlist reads a tumor board's list of patients.
//
// A list names its patients, so it is never sent to a coordinator: the command and the page's WebAssembly module both run this package.
// A known heading gives a column its role, and the user declares every other role. A role of the profile is proposed only
// for a heading of which every word is understood. See journal/column-roles.md.
package boardlist

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"slices"

	"tolvera.example/oncopool/internal/coordinator/boardlist/table"
	"tolvera.example/oncopool/internal/coordinator/input"
)

// The limits of a list. MaxPatientCount is an ordinary token's daily limit of profiles.
const (
	MaxPatientCount = 150
	maxHeaderRow    = 20
	maxColumnCount  = 256
	maxRowCount     = 20 * MaxPatientCount
)

// compoundFileSignature starts the container of Excel 97 workbooks and of encrypted ones.
const compoundFileSignature = "\xd0\xcf\x11\xe0\xa1\xb1\x1a\xe1"

var errNoHeader = errors.New("no header row was found; put a row of headings, such as Label, Cancer type and Findings, above the patients")

// Source is the sheet of a file that holds the list.
type Source struct {
	parser    *input.Parser
	separator byte
	titleRows []table.Row
	header    table.Row
	// subheader is the second level of headings, or has no cells.
	subheader table.Row
	// body holds the visible rows below the headings, without repetitions of the header.
	body, hiddenRows []table.Row
	// notes names the sheets and comments that are not read.
	notes []string
	// isParsedByValue caches isValueOf.
	isParsedByValue map[roleValue]bool
}

// OpenText finds the list in a text whose cells are separated by tabs, commas, semicolons or bars.
func OpenText(parser *input.Parser, content []byte) (*Source, error) {
	if len(content) > table.MaxFileSize {
		return nil, table.ErrTooLarge
	}
	if bytes.HasPrefix(content, []byte(compoundFileSignature)) {
		return nil, errors.New("the file is an .xls or a password-protected workbook; save it as .xlsx without a password, or as CSV")
	}
	text, err := table.DecodeText(content)
	if err != nil {
		return nil, err
	}
	var candidates []table.Sheet
	for _, separator := range []byte("\t,;|") {
		candidates = append(candidates, table.SplitText(text, separator, maxHeaderRow+1))
	}
	s := &Source{parser: parser, isParsedByValue: map[roleValue]bool{}}
	headers := s.findHeaders(candidates)
	if len(headers) == 0 {
		return nil, errNoHeader
	}
	return s, s.setRows(table.SplitText(text, candidates[headers[0].sheetIndex].Separator, math.MaxInt), headers[0].rowIndex)
}

// OpenWorkbook finds the one visible sheet that has a header, and names the others in the list's notes.
func OpenWorkbook(parser *input.Parser, sheets []table.Sheet) (*Source, error) {
	s := &Source{parser: parser, isParsedByValue: map[roleValue]bool{}}
	headers := s.findHeaders(sheets)
	if len(headers) == 0 {
		return nil, errNoHeader
	} else if len(headers) > 1 {
		return nil, errors.New("several sheets hold a list; keep one, or save that sheet as CSV")
	}
	for index, sheet := range sheets {
		switch isList := index == headers[0].sheetIndex; {
		case isList && sheet.HasComments:
			s.notes = append(s.notes, "The sheet's comments and form controls are not read.")
		case isList, len(sheet.Rows) == 0:
		case sheet.IsHidden:
			s.notes = append(s.notes, `The sheet "`+sheet.Name+`" is not read, because it is hidden.`)
		default:
			s.notes = append(s.notes, `The sheet "`+sheet.Name+`" is not read, because it has no header.`)
		}
	}
	return s, s.setRows(sheets[headers[0].sheetIndex], headers[0].rowIndex)
}

type headerPosition struct{ sheetIndex, rowIndex int }

// findHeaders returns the header of each visible sheet that has one. Known headings in any sheet take precedence over a row's position.
func (s *Source) findHeaders(sheets []table.Sheet) (headers []headerPosition) {
	for _, findHeader := range []func([]table.Row) int{findKnownHeader, s.findRowAbovePatients} {
		for sheetIndex, sheet := range sheets {
			if sheet.IsHidden {
				continue
			}
			if rowIndex := findHeader(sheet.Rows[:min(len(sheet.Rows), maxHeaderRow+1)]); rowIndex >= 0 && sheet.Rows[rowIndex].Number <= maxHeaderRow {
				headers = append(headers, headerPosition{sheetIndex, rowIndex})
			}
		}
		if len(headers) > 0 {
			break
		}
	}
	return headers
}

func findKnownHeader(rows []table.Row) int {
	return slices.IndexFunc(rows, func(row table.Row) bool {
		var known []Role
		for _, cell := range row.ListOwnCells() {
			if role := findKnownRole(cell.Text); role != Unassigned {
				known = append(known, role)
			}
		}
		return len(known) > 1 && (slices.Contains(known, CancerType) || slices.Contains(known, Findings))
	})
}

// findRowAbovePatients returns the index of the last row of several cells before a row with a cancer type or a variant, or -1.
func (s *Source) findRowAbovePatients(rows []table.Row) int {
	isPatientCell := func(cell table.Cell) bool {
		return findKnownRole(cell.Text) == Unassigned && (s.statesVariant(cell.Text) || s.isValueOf(CancerType, cell.Text) && !s.namesGene(cell.Text))
	}
	headerIndex := -1
	for index, row := range rows {
		switch cells := row.ListOwnCells(); {
		case len(cells) < 2 || len(cells) > maxColumnCount:
		case !slices.ContainsFunc(cells, isPatientCell):
			// Among rows of equal width the first is the header, and the others are patients with unknown words.
			if headerIndex < 0 || len(cells) > len(rows[headerIndex].ListOwnCells()) {
				headerIndex = index
			}
		case headerIndex >= 0:
			return headerIndex
		}
	}
	return -1
}

func (s *Source) setRows(sheet table.Sheet, headerIndex int) error {
	s.separator, s.titleRows, s.header = sheet.Separator, sheet.Rows[:headerIndex], sheet.Rows[headerIndex]
	hasCell := map[int]bool{}
	for _, row := range sheet.Rows[headerIndex:] {
		for _, cell := range row.Cells {
			hasCell[cell.Column] = true
		}
		switch {
		case len(hasCell) > maxColumnCount:
			return fmt.Errorf("the list exceeds the limit of %d columns", maxColumnCount)
		case len(s.body) > maxRowCount:
			return fmt.Errorf("the list exceeds the limit of %d patients, or of %d visible rows", MaxPatientCount, maxRowCount)
		case row.IsMalformed:
			return fmt.Errorf("row %d has a misplaced or unclosed double quote", row.Number)
		case s.repeatsHeader(row):
		case row.IsHidden:
			s.hiddenRows = append(s.hiddenRows, row)
		default:
			s.body = append(s.body, row)
		}
	}
	if len(s.body) > 1 && s.isSubheader(s.body[0]) {
		s.subheader, s.body = s.body[0], s.body[1:]
	}
	return nil
}

func (s *Source) repeatsHeader(row table.Row) bool {
	return slices.EqualFunc(row.ListOwnCells(), s.header.ListOwnCells(), func(a, b table.Cell) bool {
		return a.Column == b.Column && foldHeading(a.Text) == foldHeading(b.Text)
	})
}

// isSubheader reports whether row, which follows the header, holds no value, and divides a heading or leaves the first one undivided.
// A text file has a merged heading as one heading and blank cells.
func (s *Source) isSubheader(row table.Row) bool {
	cells := slices.DeleteFunc(row.ListOwnCells(), func(cell table.Cell) bool { return cell.IsMergedAbove })
	dividesHeading := slices.ContainsFunc(cells, func(cell table.Cell) bool {
		heading := s.header.FindCell(cell.Column)
		return heading.IsMergedLeft || heading.Text == ""
	})
	if len(cells) == 0 || !dividesHeading && cells[0].Column <= s.header.Cells[0].Column {
		return false
	}
	return !slices.ContainsFunc(cells, func(cell table.Cell) bool { return s.resemblesValue(cell.Text) })
}
