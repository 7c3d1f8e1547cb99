package importer

import (
	"errors"
	"fmt"
	"strings"

	"tolvera.example/oncopool/internal/profile"
	"tolvera.example/oncopool/internal/site/cohort"
)

// courseParser converts the text of a record to a canonical course. It parses
// each distinct value once, so equal values also share their memory.
type courseParser struct {
	parseCancerType func(string) (string, error)
	parseStage      func(string) (string, error)
	parseLine       func(string) (int, error)
	parseTherapy    func(string) (string, error)
	parseBiomarker  func(string) (profile.Biomarker, error)
	// The rows of a patient are usually adjacent and repeat the biomarker list.
	lastBiomarkerText string
	lastBiomarkers    []profile.Biomarker
}

func newCourseParser(definition *profile.Definition) *courseParser {
	return &courseParser{
		parseCancerType: memoizeParser(definition.Vocabulary.NormalizeCancerType),
		parseStage:      memoizeParser(profile.NormalizeStage),
		parseLine:       memoizeParser(profile.NormalizeLine),
		parseTherapy:    memoizeParser(definition.NormalizeTherapy),
		parseBiomarker: memoizeParser(func(text string) (profile.Biomarker, error) {
			// A gene without a variant is an unspecified alteration: only a gene-only criterion matches it.
			item := profile.SplitBiomarker(text)
			return definition.Vocabulary.NormalizeBiomarker(item.Gene, item.Variant)
		}),
	}
}

func memoizeParser[T any](parse func(string) (T, error)) func(string) (T, error) {
	values := map[string]T{}
	return func(text string) (T, error) {
		if value, isKnown := values[text]; isKnown {
			return value, nil
		}
		text = strings.Clone(text) // Do not retain the whole record.
		value, err := parse(text)
		if err == nil {
			values[text] = value
		}
		return value, err
	}
}

// parseCourse returns the course, or the index of the invalid column and the cause.
func (p *courseParser) parseCourse(record [columnCount]string) (course cohort.Course, column int, err error) {
	for _, column := range [...]int{columnPatientID, columnCancerType} {
		if record[column] == "" {
			return course, column, errors.New("value is empty")
		}
	}
	course.PatientID = strings.Clone(record[columnPatientID])
	if course.CancerType, err = p.parseCancerType(record[columnCancerType]); err != nil {
		return course, columnCancerType, err
	}
	if course.Stage, err = p.parseStage(record[columnStage]); err != nil {
		return course, columnStage, err
	}
	if course.Line, err = p.parseLine(record[columnLine]); err != nil {
		return course, columnLine, err
	}
	if course.Therapy, err = p.parseTherapy(record[columnTherapy]); err != nil {
		return course, columnTherapy, err
	}
	if course.Responded, err = parseOutcome(record[columnOutcome]); err != nil {
		return course, columnOutcome, err
	}
	course.Biomarkers, err = p.parseBiomarkers(record[columnBiomarkers])
	return course, columnBiomarkers, err
}

func (p *courseParser) parseBiomarkers(text string) ([]profile.Biomarker, error) {
	if text == p.lastBiomarkerText {
		return p.lastBiomarkers, nil
	}
	itemCount := strings.Count(text, ";") + 1
	if itemCount > cohort.MaxBiomarkerCount {
		return nil, fmt.Errorf("biomarker count %d exceeds the limit of %d", itemCount, cohort.MaxBiomarkerCount)
	}
	biomarkers := make([]profile.Biomarker, 0, itemCount)
	for item := range strings.SplitSeq(text, ";") {
		if item = strings.TrimSpace(item); item == "" {
			continue
		}
		biomarker, err := p.parseBiomarker(item)
		if err != nil {
			return nil, err
		}
		biomarkers = append(biomarkers, biomarker)
	}
	p.lastBiomarkerText, p.lastBiomarkers = text, biomarkers
	return biomarkers, nil
}

// parseOutcome reports whether a best response is a response.
func parseOutcome(text string) (bool, error) {
	switch strings.ToUpper(text) {
	case "CR", "PR":
		return true, nil
	case "SD", "PD":
		return false, nil
	}
	return false, fmt.Errorf("unknown outcome %q, expected CR, PR, SD or PD", text)
}
