package importer

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"tolvera.example/oncopool/internal/ingest/mapping"
	"tolvera.example/oncopool/internal/method/profile"
)

// study holds the tables of a cBioPortal study directory.
type study struct {
	terms  *mapping.Mapping
	result *Result

	tables []*clinicalTable
	// courseRows has a row per course: the rows of the course file, or else those of the patient file.
	courseRows []clinicalRow
	patients   map[string]clinicalRow
	samples    map[string]*sample
	// tumorSamples maps a patient id to its tumor samples, in file order.
	tumorSamples map[string][]*sample
}

// clinicalTable locates the case file columns in a patient, sample or course file.
type clinicalTable struct {
	*studyTable
	positions [columnCount]int
}

// clinicalRow holds the case file columns of one row. A missing value is empty.
type clinicalRow struct {
	location string
	values   record
}

type sample struct {
	clinicalRow
	isNormal   bool
	biomarkers []profile.Biomarker
}

type studyFile struct {
	path          string
	newRowHandler rowHandlerFactory
}

func readStudy(directory string, files *inputFiles, terms *mapping.Mapping, result *Result) error {
	s := &study{terms: terms, result: result, patients: map[string]clinicalRow{}, samples: map[string]*sample{}, tumorSamples: map[string][]*sample{}}
	studyFiles, err := s.listFiles(directory)
	if err != nil {
		return err
	}
	for _, file := range studyFiles {
		if err := files.addSizes(file.path); err != nil {
			return err
		}
	}
	for _, file := range studyFiles {
		if err := readStudyTable(file.path, files, file.newRowHandler); err != nil {
			return err
		}
	}
	return s.addCourses()
}

// listFiles returns the files to read, clinical ones first, and notes every other data file.
func (s *study) listFiles(directory string) ([]studyFile, error) {
	entries, err := os.ReadDir(directory)
	if err != nil {
		return nil, fmt.Errorf("expected a study directory: %w", err)
	}
	namesByStem := map[string][]string{}
	for _, entry := range entries {
		name, extension := entry.Name(), getExtension(entry.Name())
		if stem := strings.TrimSuffix(strings.ToLower(name), extension); slices.Contains([]string{".txt", ".tsv", ".maf"}, extension) {
			namesByStem[stem] = append(namesByStem[stem], name)
		}
	}
	var files []studyFile
	for _, kind := range []struct {
		stems         []string
		isRequired    bool
		newRowHandler rowHandlerFactory
	}{
		{[]string{"data_clinical_patient", "data_clinical_patients"}, true, s.newPatientHandler},
		{[]string{"data_clinical_sample", "data_clinical_samples"}, true, s.newSampleHandler},
		{[]string{"data_mutations", "data_mutations_extended"}, false, s.newMutationHandler},
		{[]string{"data_cna", "data_cna_discrete", "data_cna_discrete_long"}, false, s.newCopyNumberHandler},
		{[]string{"data_sv", "data_structural_variants"}, false, s.newStructuralVariantHandler},
		{[]string{"data_fusions"}, false, s.newFusionHandler},
	} {
		var names []string
		for _, stem := range kind.stems {
			names = append(names, namesByStem[stem]...)
		}
		switch {
		case len(names) > 1:
			return nil, fmt.Errorf("%s hold the same kind of data; remove all but one", strings.Join(names, " and "))
		case len(names) == 1:
			files = append(files, studyFile{filepath.Join(directory, names[0]), kind.newRowHandler})
		case kind.isRequired:
			return nil, fmt.Errorf("the directory lacks %s.txt", kind.stems[0])
		}
	}
	if name := s.terms.Study.CourseFile; name != "" {
		files = append(files, studyFile{filepath.Join(directory, name), s.newCourseHandler})
	}
	for _, entry := range entries {
		isRead := slices.ContainsFunc(files, func(file studyFile) bool { return filepath.Base(file.path) == entry.Name() })
		if !isRead && strings.HasPrefix(strings.ToLower(entry.Name()), "data_") {
			s.result.addNote(entry.Name(), "the file is not read")
		}
	}
	return files, nil
}

// newClinicalHandler returns a handler that passes the case file columns of each row to handleRow.
func (s *study) newClinicalHandler(table *studyTable, handleRow func(studyRow, clinicalRow) error) (func(studyRow) error, error) {
	clinical := &clinicalTable{studyTable: table}
	for column := range columnCount {
		names := listColumnNames(s.terms, column)
		if column == columnCancerType {
			slices.Reverse(names) // CANCER_TYPE is a broad category here, and ONCOTREE_CODE the diagnosis.
		}
		var err error
		if clinical.positions[column], err = findColumn(table.foldedHeader, names...); err != nil {
			return nil, err
		}
	}
	s.tables = append(s.tables, clinical)
	_, err := table.findColumns(1, listColumnNames(s.terms, columnPatientID))
	return func(row studyRow) error {
		parsed := clinicalRow{location: row.getLocation()}
		for column, position := range clinical.positions {
			// "NA" can be a patient id, and the mapping can translate it as an outcome.
			if value := row.getField(position); column == columnPatientID || column == columnOutcome || !mapping.IsMissingValue(value) {
				parsed.values[column] = strings.Clone(value)
			}
		}
		if parsed.values[columnPatientID] == "" {
			return errors.New("the patient id is empty")
		}
		return handleRow(row, parsed)
	}, err
}

func (s *study) newPatientHandler(table *studyTable) (func(studyRow) error, error) {
	return s.newClinicalHandler(table, func(_ studyRow, patient clinicalRow) error {
		id := patient.values[columnPatientID]
		if previous, exists := s.patients[id]; exists {
			return fmt.Errorf("the patient id repeats that of %s", previous.location)
		}
		s.patients[id] = patient
		if s.terms.Study.CourseFile == "" {
			s.courseRows = append(s.courseRows, patient)
		}
		return nil
	})
}

func (s *study) newCourseHandler(table *studyTable) (func(studyRow) error, error) {
	return s.newClinicalHandler(table, func(_ studyRow, course clinicalRow) error {
		s.courseRows = append(s.courseRows, course)
		return nil
	})
}

func (s *study) newSampleHandler(table *studyTable) (func(studyRow) error, error) {
	positions, err := table.findColumns(1, []string{"SAMPLE_ID"}, []string{"MSI_TYPE", "MSI_STATUS"},
		[]string{"SAMPLE_TYPE"}, []string{"SAMPLE_CLASS"}, []string{"ONCOTREE_CODE"}, []string{"CANCER_TYPE"})
	if err != nil {
		return nil, err
	}
	return s.newClinicalHandler(table, func(row studyRow, clinical clinicalRow) error {
		id, patientID := row.getField(positions[0]), clinical.values[columnPatientID]
		if previous := s.samples[id]; previous != nil {
			return fmt.Errorf("the sample id repeats that of %s", previous.location)
		}
		added := &sample{clinicalRow: clinical, isNormal: slices.ContainsFunc(positions[2:], func(position int) bool {
			return slices.Contains(strings.Fields(strings.ToLower(strings.ReplaceAll(row.getField(position), "_", " "))), "normal")
		})}
		s.samples[id] = added
		switch mapping.Fold(row.getField(positions[1])) {
		case "instable", "unstable", "msih", "msihigh":
			added.biomarkers = []profile.Biomarker{{Gene: "MSI", Variant: "high"}}
		case "stable", "mss":
			added.biomarkers = []profile.Biomarker{{Gene: "MSI", Variant: "stable"}}
		}
		if _, exists := s.patients[patientID]; !exists && s.terms.Study.CourseFile == "" {
			s.result.addDropped(clinical.location, "the sample's patient is not in the clinical patient file")
		}
		if !added.isNormal {
			s.tumorSamples[patientID] = append(s.tumorSamples[patientID], added)
		}
		return nil
	})
}
