package importer

import (
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"tolvera.example/oncopool/internal/profile"
	"tolvera.example/oncopool/internal/site/cohort"
)

// Column indexes of a record, in the order of columnNames.
const (
	columnPatientID = iota
	columnCancerType
	columnStage
	columnLine
	columnTherapy
	columnOutcome
	columnBiomarkers
	columnCount
)

var columnNames = [columnCount]string{"patient_id", "cancer_type", "stage", "line", "therapy", "outcome", "biomarkers"}

// RowError is an invalid value in an export.
type RowError struct {
	// Row is the 1-based line of the file on which the record starts.
	Row    int
	Column string
	Err    error
}

func (e *RowError) Error() string {
	return fmt.Sprintf("row %d, column %s: %v", e.Row, e.Column, e.Err)
}

func (e *RowError) Unwrap() error { return e.Err }

func readCSV(input io.Reader, definition *profile.Definition) ([]cohort.Course, error) {
	reader := csv.NewReader(input)
	reader.ReuseRecord = true
	header, err := reader.Read()
	if errors.Is(err, io.EOF) {
		return nil, fmt.Errorf("file is empty, expected the header %s", strings.Join(columnNames[:], ","))
	} else if err != nil {
		return nil, err
	}
	positions, err := findColumns(header)
	if err != nil {
		return nil, err
	}
	parser := newCourseParser(definition)
	var courses []cohort.Course
	for {
		fields, err := reader.Read()
		if errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return nil, err
		}
		if len(courses) == cohort.MaxCourseCount {
			return nil, fmt.Errorf("row count exceeds the limit of %d", cohort.MaxCourseCount)
		}
		var record [columnCount]string
		for column, position := range positions {
			record[column] = strings.TrimSpace(fields[position])
		}
		course, column, err := parser.parseCourse(record)
		if err != nil {
			row, _ := reader.FieldPos(0)
			return nil, &RowError{Row: row, Column: columnNames[column], Err: err}
		}
		courses = append(courses, course)
	}
	if len(courses) == 0 {
		return nil, errors.New("file has a header but no rows")
	}
	return courses, nil
}

// findColumns returns the position of each column in header. Its errors do not
// quote the header, which is a patient's row if the file has none.
func findColumns(header []string) (positions [columnCount]int, err error) {
	for index, name := range header {
		header[index] = strings.ToLower(strings.TrimSpace(name))
	}
	for column, name := range columnNames {
		position := slices.Index(header, name)
		if position < 0 {
			return positions, fmt.Errorf("row 1: column %s is missing, expected the header %s", name, strings.Join(columnNames[:], ","))
		}
		if slices.Contains(header[position+1:], name) {
			return positions, fmt.Errorf("row 1: column %s appears twice", name)
		}
		positions[column] = position
	}
	return positions, nil
}
