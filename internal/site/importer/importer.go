// Package importer reads a hospital's export into canonical treatment courses.
package importer

import (
	"fmt"
	"os"

	"tolvera.example/oncopool/internal/profile"
	"tolvera.example/oncopool/internal/site/cohort"
)

// FormatCSV is the case file format: one row per treatment course.
const FormatCSV = "csv"

// Options is the argument of Read.
type Options struct {
	// Format names the export's format. Empty means FormatCSV.
	Format     string
	Definition *profile.Definition
}

// Result is the content of an export.
type Result struct {
	// Courses is in file order. Courses can share a Biomarkers slice.
	Courses      []cohort.Course
	PatientCount int
}

// Read parses the export at path. Its errors never quote a patient id.
func Read(path string, options Options) (*Result, error) {
	if options.Format != "" && options.Format != FormatCSV {
		return nil, fmt.Errorf("format %q is not supported, expected %q", options.Format, FormatCSV)
	}
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	courses, err := readCSV(file, options.Definition)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	patientIDs := make(map[string]struct{}, len(courses))
	for _, course := range courses {
		patientIDs[course.PatientID] = struct{}{}
	}
	return &Result{Courses: courses, PatientCount: len(patientIDs)}, nil
}
