package boardlist

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"maps"
	"slices"
	"strings"

	"tolvera.example/oncopool/internal/coordinator/boardlist/table"
	"tolvera.example/oncopool/internal/coordinator/input"
)

const maxExampleCount = 5

// Column is a column that has a cell below the header.
type Column struct {
	// Index counts from 0.
	Index   int    `json:"index"`
	Heading string `json:"heading"`
	// SecondHeading is the text directly above or below Heading, if that can change the column's meaning.
	SecondHeading string `json:"second_heading"`
	// ID identifies the column and its SecondHeading within a layout, without their text.
	ID string `json:"id"`
	// Examples holds the first distinct cells.
	Examples []string `json:"examples"`
	// Role is a proposal, or Unassigned, unless IsKnown is set.
	Role    Role `json:"role"`
	IsKnown bool `json:"is_known"`
	// Choices holds the roles that fit the cells of an Unassigned column. Their order is no preference.
	Choices []Role `json:"choices,omitempty"`
}

// FormatName returns the column's name for a message.
func (c Column) FormatName() string {
	if c.Heading == "" {
		return fmt.Sprintf("column %d (no heading)", c.Index+1)
	}
	return `"` + c.Heading + `"`
}

// formatMarkerHeading returns the text after which the cells of a Marker or Negative column are parsed.
// A known heading adds nothing to a second one.
func (c Column) formatMarkerHeading() string {
	if c.Role == Negative {
		return negativeHeading
	}
	heading := c.Heading
	if c.SecondHeading != "" && findKnownRole(heading) == Findings {
		heading = ""
	}
	heading = strings.TrimRight(strings.Join(strings.Fields(heading+" "+c.SecondHeading), " "), ":?")
	return cmp.Or(cutResultWord(heading), heading)
}

// ListColumns returns the columns with their known roles, and a proposal or choices for each of the others.
func (s *Source) ListColumns() []Column {
	examplesByIndex := map[int][]string{}
	for _, row := range s.body {
		for _, cell := range row.ListOwnCells() {
			if examples := examplesByIndex[cell.Column]; len(examples) < maxExampleCount && !slices.Contains(examples, cell.Text) {
				examplesByIndex[cell.Column] = append(examples, cell.Text)
			}
		}
	}
	var columns []Column
	for _, index := range slices.Sorted(maps.Keys(examplesByIndex)) {
		if s.separator != 0 && index >= s.header.FieldCount {
			break // checkCellCount refuses the row
		}
		column := Column{Index: index, Heading: s.header.FindCell(index).Text, SecondHeading: s.findSecondHeading(index), Examples: examplesByIndex[index]}
		column.ID = fmt.Sprintf("%d-%.8x", index, sha256.Sum256([]byte(column.SecondHeading)))
		column.Role = s.findCertainRole(column, columns)
		column.IsKnown = column.Role != Unassigned
		columns = append(columns, column)
	}
	s.proposeRoles(columns)
	return columns
}

// findSecondHeading ignores the text above a column of labels or single values, and a title that is merged over one.
func (s *Source) findSecondHeading(index int) string {
	if below := s.subheader.FindCell(index); below.Text != "" && !below.IsMergedAbove {
		return below.Text
	}
	if len(s.titleRows) == 0 || s.titleRows[len(s.titleRows)-1].Number != s.header.Number-1 {
		return ""
	}
	row := s.titleRows[len(s.titleRows)-1]
	above := row.FindCell(index)
	isTitle := slices.ContainsFunc(row.Cells, func(cell table.Cell) bool {
		if cell.Text != above.Text {
			return false
		}
		role := findKnownRole(s.header.FindCell(cell.Column).Text)
		return role == Label || role.hasOneValue()
	})
	if isTitle || s.header.FindCell(index).IsMergedAbove || s.isNeutralHeading(above.Text) {
		return ""
	}
	return above.Text
}

// findCertainRole returns the role of a known heading, unless the layout leaves a doubt. earlier holds the columns to the left.
func (s *Source) findCertainRole(column Column, earlier []Column) Role {
	role := findKnownRole(column.Heading)
	isVisibleFindings := func(cell table.Cell) bool { return !cell.IsColumnHidden && findKnownRole(cell.Text) == Findings }
	switch {
	case column.SecondHeading != "", role.hasOneValue() && hasRole(earlier, role):
		return Unassigned
	case role != Findings:
		return role
	case s.header.FindCell(column.Index).IsColumnHidden && slices.ContainsFunc(s.header.Cells, isVisibleFindings):
		return Ignore // it can hold an earlier report
	case hasRole(earlier, Findings) && s.canHoldResults(column, findTestColumn(earlier, column.Index)):
		return Unassigned
	}
	return Findings
}

// canHoldResults reports whether a further column of findings has a cell without a gene beside a cell of the column test.
// Under a repetition of that column's heading, a placeholder or "pending" only says that there is no further finding.
func (s *Source) canHoldResults(column, test Column) bool {
	isRepetition := foldHeading(column.Heading) == foldHeading(test.Heading)
	return slices.ContainsFunc(s.body, func(row table.Row) bool {
		text, testText := row.FindCell(column.Index).Text, row.FindCell(test.Index).Text
		if text == "" || input.IsPlaceholder(testText) {
			return false
		} else if s.hasNoResult(text) {
			return !isRepetition
		}
		return !s.namesGene(text) && s.isValueOf(Findings, testText+": "+text)
	})
}

func hasRole(columns []Column, role Role) bool {
	return slices.ContainsFunc(columns, func(column Column) bool { return column.Role == role })
}

// findTestColumn returns the Findings column that a result at index completes: the nearest to its left, or else to its right.
// Without one, the result is Unassigned.
func findTestColumn(columns []Column, index int) (test Column) {
	for _, column := range columns {
		if column.Role == Findings && (column.Index < index || test.Role == Unassigned) {
			test = column
		}
	}
	return test
}

// ComputeLayoutID returns a digest of the header. Lists with equal ids can share the roles of their columns.
func (s *Source) ComputeLayoutID() string {
	digest := sha256.New()
	for _, cell := range s.header.Cells {
		fmt.Fprintf(digest, "%d %q\n", cell.Column, strings.ToLower(cell.Text))
	}
	return fmt.Sprintf("%x", digest.Sum(nil))
}

func checkRoles(columns []Column) error {
	for index, column := range columns {
		switch {
		case !slices.Contains(Roles, column.Role):
			return fmt.Errorf("%s has no role; assign one, or ignore the column", column.FormatName())
		case column.Role.isJoined() && !hasRole(columns, Findings):
			return fmt.Errorf("%s has the role %s, which needs a column with the role %s", column.FormatName(), column.Role, Findings)
		case column.Role.hasOneValue() && column.Role != CancerType && hasRole(columns[:index], column.Role):
			return fmt.Errorf("%s is a second column with the role %s; ignore one of them", column.FormatName(), column.Role)
		}
	}
	if !hasRole(columns, CancerType) && !hasRole(columns, Findings) && !hasRole(columns, Marker) && !hasRole(columns, Negative) {
		return errNoPatient
	}
	return nil
}
