package boardlist

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"tolvera.example/oncopool/internal/coordinator/boardlist/table"
	"tolvera.example/oncopool/internal/coordinator/input"
)

const maxNamedRowCount = 10

var errNoPatient = errors.New("the list has no patient with a cancer type or a finding below its header")

// List is the content of a file. Each cell is in a Patient, or is named in a note.
type List struct {
	Patients []Patient `json:"patients"`
	// Notes names the rows and sheets that were not read.
	Notes []string `json:"notes,omitempty"`
}

// Patient is one row of a list, or the rows of one merged label.
type Patient struct {
	RowNumber    int           `json:"row_number"`
	Label        string        `json:"label"`
	Values       input.Row     `json:"values"`
	Annotations  []Annotation  `json:"annotations,omitempty"`
	IgnoredCells []IgnoredCell `json:"ignored_cells,omitempty"`
}

// doubtMark follows a text of the findings whose meaning the list leaves open. The doubt is a part of the text,
// so that no edit elsewhere in the cell can end it.
const doubtMark = "[?]"

// Annotation says how a patient's cells were read.
type Annotation struct {
	Field   Role   `json:"field,omitempty"`
	Message string `json:"message"`
	// IsBlocking is set if the patient must not be asked while the findings contain MarkedText.
	IsBlocking bool   `json:"is_blocking,omitempty"`
	MarkedText string `json:"marked_text,omitempty"`
}

// IgnoredCell is a cell of a column with the role Ignore.
type IgnoredCell struct {
	ColumnName string `json:"column_name"`
	// Text is truncated.
	Text string `json:"text"`
}

// Parse returns the profile of the patient's values, unless the findings have a doubt.
// Unused starts with the annotations that do not block.
func (p *Patient) Parse(parser *input.Parser) input.RowResult {
	var doubts []input.Problem
	var notes []string
	for _, annotation := range p.Annotations {
		if !annotation.IsBlocking {
			notes = append(notes, annotation.Message)
		} else if strings.Contains(p.Values.Findings, annotation.MarkedText) {
			doubts = append(doubts, input.Problem{Field: string(Findings), Message: annotation.Message})
		}
	}
	values := p.Values
	values.Findings = strings.ReplaceAll(values.Findings, doubtMark, "")
	if doubts == nil && values != p.Values {
		doubts = []input.Problem{{Field: string(Findings), Message: "the text before " + doubtMark + " has no clear result"}}
	}
	result := parser.ParseRow(values)
	result.Unused = append(notes, result.Unused...)
	if doubts == nil {
		return result
	}
	for index, problem := range result.Problems {
		if problem.Field == string(Findings) {
			result.Problems[index].Suggestions = nil // each is the whole cell without its marks
		}
	}
	result.Profile = nil
	result.Problems = append(doubts, result.Problems...)
	return result
}

// BuildList returns the patients. columns is the result of ListColumns, with the roles that the user has confirmed.
func (s *Source) BuildList(columns []Column) (*List, error) {
	if err := checkRoles(columns); err != nil {
		return nil, err
	}
	l, list := &layout{s, columns, map[int]Column{}}, &List{}
	for _, column := range columns {
		l.columnsByIndex[column.Index] = column
		if column.Role.isInProfile() && s.header.FindCell(column.Index).IsColumnHidden {
			list.Notes = append(list.Notes, "The hidden column "+column.FormatName()+" is read.")
		}
	}
	groups, otherRows, err := l.groupRows()
	if err != nil {
		return nil, err
	}
	for _, rows := range groups {
		patient, err := l.buildPatient(rows)
		switch {
		case err != nil:
			return nil, err
		case patient.Values == input.Row{}:
			otherRows = append(otherRows, rows...)
		case len(list.Patients) == MaxPatientCount:
			return nil, fmt.Errorf("the list exceeds the limit of %d patients", MaxPatientCount)
		default:
			list.Patients = append(list.Patients, patient)
		}
	}
	if len(list.Patients) == 0 {
		return nil, errNoPatient
	}
	MakeLabelsDistinct(list.Patients)
	titleRows := slices.DeleteFunc(slices.Clone(s.titleRows), func(row table.Row) bool { return len(row.ListOwnCells()) == 1 })
	list.Notes = slices.Concat(describeRows("above the header", titleRows), describeRows("hidden", s.hiddenRows), describeRows("no tumor profile", otherRows), list.Notes, s.notes)
	if len(s.subheader.Cells) > 0 {
		list.Notes = append(list.Notes, fmt.Sprintf("Row %d is read as a second level of headings.", s.subheader.Number))
	}
	return list, nil
}

// describeRows returns the note that rows were not read for reason, or nil without rows.
func describeRows(reason string, rows []table.Row) []string {
	if len(rows) == 0 {
		return nil
	}
	slices.SortFunc(rows, func(a, b table.Row) int { return a.Number - b.Number })
	var numbers []string
	for _, row := range rows[:min(len(rows), maxNamedRowCount)] {
		numbers = append(numbers, strconv.Itoa(row.Number))
	}
	rest := ""
	if len(rows) > maxNamedRowCount {
		rest = fmt.Sprintf(" and %d more", len(rows)-maxNamedRowCount)
	}
	return []string{fmt.Sprintf("Not read (%s): row %s%s.", reason, strings.Join(numbers, ", "), rest)}
}

func (l *layout) buildPatient(rows []table.Row) (Patient, error) {
	patient, textsByRole := Patient{RowNumber: rows[0].Number}, map[Role][]string{}
	for rowIndex, row := range rows {
		for _, cell := range row.ListOwnCells() {
			if rowIndex > 0 && rows[rowIndex-1].FindCell(cell.Column).Text == cell.Text {
				continue
			}
			column := l.columnsByIndex[cell.Column]
			if err := l.checkCell(cell, rowIndex > 0); err != nil {
				return Patient{}, fmt.Errorf("row %d, %s: %w", row.Number, column.FormatName(), err)
			}
			switch {
			case column.Role == Ignore:
				patient.IgnoredCells = append(patient.IgnoredCells, IgnoredCell{column.FormatName(), fmt.Sprintf("%.200s", cell.Text)})
				textsByRole[Ignore] = appendDistinct(textsByRole[Ignore], column.FormatName())
			case column.Role == Label || column.Role == CancerType || !input.IsPlaceholder(cell.Text):
				textsByRole[column.Role] = append(textsByRole[column.Role], cell.Text)
			}
		}
	}
	joinTexts := func(role Role, separator string) string { return strings.Join(textsByRole[role], separator) }
	patient.Label = joinTexts(Label, " ")
	patient.Values = input.Row{
		CancerType: joinTexts(CancerType, " "), Stage: joinTexts(Stage, "; "), Line: joinTexts(Line, "; "),
		PriorTherapies: joinTexts(PriorTherapies, "; "), Endpoint: joinTexts(Endpoint, "; "), ECOG: joinTexts(ECOG, "; "),
	}
	l.joinFindings(rows, &patient)
	if len(patient.IgnoredCells) > 0 {
		patient.Annotations = append(patient.Annotations, Annotation{Message: "Not read: " + joinTexts(Ignore, ", ") + "."})
	}
	hasCancerTypeHeading := slices.ContainsFunc(l.header.Cells, func(cell table.Cell) bool { return findKnownRole(cell.Text) == CancerType })
	if patient.Values.CancerType == "" && (hasCancerTypeHeading || hasRole(l.columns, CancerType)) {
		patient.Annotations = append(patient.Annotations, Annotation{Field: CancerType, Message: "The list gives no cancer type."})
	}
	return patient, nil
}

func appendDistinct(texts []string, text string) []string {
	if slices.Contains(texts, text) {
		return texts
	}
	return append(texts, text)
}

// checkCell returns why cell cannot be read. isContinuation is set if it is below the patient's first row.
func (l *layout) checkCell(cell table.Cell, isContinuation bool) error {
	role := l.getRole(cell)
	describesPatient := role.hasOneValue() || role == Label && !l.isRowCounter(cell)
	switch {
	case role == Ignore:
	case cell.Problem != "":
		return errors.New(cell.Problem)
	case cell.IsStruck && role != Label:
		return errors.New("the cell has struck-through text; delete that text, or hide the row")
	case isContinuation && describesPatient:
		return errors.New("the row continues the patient above, but has its own value; give it its own label, or merge this cell too")
	}
	return nil
}

// MakeLabelsDistinct gives each empty or repeated label its row number.
func MakeLabelsDistinct(patients []Patient) {
	counts := map[string]int{}
	for _, patient := range patients {
		counts[strings.TrimSpace(patient.Label)]++
	}
	for index, patient := range patients {
		if label := strings.TrimSpace(patient.Label); label == "" {
			patients[index].Label = fmt.Sprint("Row ", patient.RowNumber)
		} else if counts[label] > 1 {
			patients[index].Label = fmt.Sprintf("%s (row %d)", label, patient.RowNumber)
		}
	}
}
