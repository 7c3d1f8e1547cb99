package importer

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"tolvera.example/oncopool/internal/ingest/mapping"
	"tolvera.example/oncopool/internal/method/profile"
	"tolvera.example/oncopool/internal/site/cohort"
)

// addCourses joins each course row with its patient and tumor samples.
func (s *study) addCourses() error {
	parser := newCourseParser(s.terms)
	commonBiomarkers, err := parser.parseBiomarkers(s.terms.Study.Biomarkers)
	if err != nil {
		return fmt.Errorf("[cbioportal] biomarkers: %w", err)
	}
	missingReason, err := s.checkColumns()
	if err != nil {
		return err
	}
	treatedIDs := map[string]bool{}
	for _, row := range s.courseRows {
		treatedIDs[row.values[columnPatientID]] = true
		parsed := parsedRecord{dropReason: missingReason}
		if missingReason == "" {
			if parsed, err = s.parseCourse(parser, row, commonBiomarkers); err != nil {
				return fmt.Errorf("%s, %w", row.location, err)
			}
		}
		if parsed.dropReason != "" {
			s.result.addDropped(row.location, parsed.dropReason)
		} else if err := s.result.addCourse(parsed.course, parsed.isCombination); err != nil {
			return err
		}
	}
	var untreated []string
	for id, patient := range s.patients {
		if !treatedIDs[id] {
			untreated = append(untreated, patient.location)
		}
	}
	slices.SortFunc(untreated, func(a, b string) int { return cmp.Or(len(a)-len(b), strings.Compare(a, b)) })
	for _, location := range untreated {
		s.result.addDropped(location, "the patient has no row in the course file")
	}
	return nil
}

// checkColumns records the mappings that every course needs, and returns the reason for the last missing one.
func (s *study) checkColumns() (missingReason string, err error) {
	for column, name := range mapping.ColumnNames {
		isFound := slices.ContainsFunc(s.tables, func(table *clinicalTable) bool { return table.positions[column] != absentColumn })
		if mapped := s.terms.Columns[name]; !isFound && mapped != "" {
			return "", fmt.Errorf("[columns] %s is %q, but no clinical file has that column", name, mapped)
		}
		if isFound || s.terms.Defaults[name] != "" {
			continue
		}
		switch column {
		case columnOutcome:
			missingReason = s.result.addMissingMapping(&mapping.MissingError{Table: "columns", Key: name,
				Hint: "the column with the best response", Suggestion: s.findColumnContaining("response", "recist")})
		case columnCancerType, columnTherapy:
			missing := &mapping.MissingError{Table: "defaults", Key: name,
				Hint: fmt.Sprintf("the %s of every patient; or name its column in [columns]", strings.ReplaceAll(name, "_", " "))}
			if candidate := s.findColumnContaining("therapy", "treatment", "drug", "agent"); column == columnTherapy && candidate != "" {
				missing.Table, missing.Hint, missing.Suggestion = "columns", "the column with the drug", candidate
			}
			missingReason = s.result.addMissingMapping(missing)
		}
	}
	for _, samples := range s.tumorSamples {
		if len(samples) > 1 && s.terms.Study.Samples == "" {
			s.result.addMissingMapping(&mapping.MissingError{Table: "cbioportal", Key: "samples",
				Hint: `some patients have several tumor samples: "first" if the first listed precedes treatment, "all" if all do`})
			break
		}
	}
	return missingReason, nil
}

func (s *study) findColumnContaining(words ...string) string {
	for _, table := range s.tables {
		for position, name := range table.foldedHeader {
			if slices.ContainsFunc(words, func(word string) bool { return strings.Contains(name, word) }) {
				return table.header[position]
			}
		}
	}
	return ""
}

func (s *study) parseCourse(parser *courseParser, row clinicalRow, commonBiomarkers []profile.Biomarker) (parsedRecord, error) {
	patientID := row.values[columnPatientID]
	samples := s.tumorSamples[patientID]
	if s.terms.Study.Samples != mapping.SamplesAll {
		samples = samples[:min(len(samples), 1)]
	}
	values := row.values
	for column := range values {
		values[column] = cmp.Or(values[column], s.patients[patientID].values[column])
	}
	if values[columnCancerType] == "" {
		var isConsistent bool
		if values[columnCancerType], isConsistent = s.selectDiagnosis(parser, samples); !isConsistent {
			return parsedRecord{dropReason: "the patient's tumor samples have unrelated cancer types"}, nil
		}
	}
	biomarkers := slices.Clone(commonBiomarkers)
	for _, tumor := range samples {
		biomarkers = append(biomarkers, tumor.biomarkers...)
		for column := range values {
			values[column] = cmp.Or(values[column], tumor.values[column])
		}
	}
	parsed, column, err := parser.parseRecord(&values)
	switch missing, isMissing := errors.AsType[*mapping.MissingError](err); {
	case isMissing:
		return parsedRecord{dropReason: s.result.addMissingMapping(missing)}, nil
	case errors.Is(err, errEmptyValue) && column == columnCancerType && len(samples) == 0:
		return parsedRecord{dropReason: "the patient has no tumor sample, so the cancer type is unknown"}, nil
	case errors.Is(err, errEmptyValue):
		return parsedRecord{dropReason: mapping.ColumnNames[column] + " is empty"}, nil
	case err != nil:
		return parsed, fmt.Errorf("column %s: %w", mapping.ColumnNames[column], err)
	}
	biomarkers = append(biomarkers, parsed.course.Biomarkers...)
	slices.SortFunc(biomarkers, profile.CompareBiomarkers)
	if parsed.course.Biomarkers = slices.Compact(biomarkers); len(parsed.course.Biomarkers) > cohort.MaxBiomarkerCount {
		parsed.dropReason = fmt.Sprintf("biomarker count exceeds the limit of %d", cohort.MaxBiomarkerCount)
	}
	return parsed, nil
}

// selectDiagnosis returns the most specific diagnosis of samples, if the others are its ancestors.
func (s *study) selectDiagnosis(parser *courseParser, samples []*sample) (diagnosis string, isConsistent bool) {
	vocabulary, selectedType := s.terms.Definition.Vocabulary, ""
	for _, tumor := range samples {
		text := tumor.values[columnCancerType]
		if text == "" {
			continue
		}
		switch cancerType, err := parser.parseCancerType(text); {
		case err != nil:
			return text, true // parseRecord reports it
		case selectedType == "" || cancerType == selectedType || slices.Contains(vocabulary.Lineage(cancerType), selectedType):
			diagnosis, selectedType = text, cancerType
		case !slices.Contains(vocabulary.Lineage(selectedType), cancerType):
			return "", false
		}
	}
	return diagnosis, true
}
