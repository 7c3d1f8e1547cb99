package importer

import (
	"errors"
	"fmt"
	"slices"

	"tolvera.example/oncopool/internal/platform/lazyregexp"

	"tolvera.example/oncopool/internal/ingest/mapping"
	"tolvera.example/oncopool/internal/ingest/review"
	"tolvera.example/oncopool/internal/method/notation"
	"tolvera.example/oncopool/internal/method/profile"
)

// These match the whole folded values of SAMPLE_TYPE and SAMPLE_CLASS in cBioPortal and TCGA.
var (
	tumorSamplePattern = lazyregexp.New(`^(?:(?:primary|metastasis|metastatic|distantmetastasis|(?:local)?recurrence|recurrent|relapse|unknown|unspecified|nototherwisespecified)?(?:solid)?(?:tumou?r)?|` +
		`c[ft]dna|dna|ffpe|tissue)$`)
	normalSamplePattern = lazyregexp.New(`^(?:(?:matched|(?:tumou?r)?adjacent|bloodderived|solidtissue)?normal|germline)$`)
)

// resolveSpecimen returns mapping.SpecimenTumor, mapping.SpecimenOther or "" for the sample of row.
// Circulating DNA counts as tumor, because a study lists only the variants that were found.
func (s *study) resolveSpecimen(row studyRow, patientID string, typePositions, diagnosisPositions []int) string {
	var items []*review.Item
	for _, position := range slices.Concat(typePositions, diagnosisPositions) {
		text := row.getField(position)
		switch value, isMapped := s.terms.LookupEntry(mapping.Specimens, mapping.NewTerm(text)); {
		case value == mapping.SpecimenOther, !isMapped && normalSamplePattern.MatchString(mapping.Fold(text)):
			return mapping.SpecimenOther
		case isMapped, slices.Contains(diagnosisPositions, position), mapping.IsMissingValue(text), tumorSamplePattern.MatchString(mapping.Fold(text)):
		default:
			items = append(items, mapping.Specimens.NewItem(mapping.NewTerm(text)))
		}
	}
	if items == nil {
		return mapping.SpecimenTumor
	}
	for _, item := range items {
		s.result.Review.Add(item, row.getLocation(), patientID)
		s.result.addNote(row.getLocation(), fmt.Sprintf("the sample type %.64q is unresolved, so the sample is left out", item.Key))
	}
	return ""
}

// statusCell is the result of a test for gene in a column of the sample file.
type statusCell struct {
	target              *sample
	gene, heading, text string
}

// addStatuses reads s.statusCells, once the other values of each column and the variants of each sample are known.
func (s *study) addStatuses() {
	hasValue := map[[2]string]bool{}
	for _, cell := range s.statusCells {
		hasValue[[2]string{cell.gene, mapping.Fold(cell.text)}] = true
	}
	for _, cell := range s.statusCells {
		// "-" is also a placeholder, and 1 the code of a positive status.
		term := mapping.NewTerm(cell.heading + ": " + cell.text)
		if value, isMapped := s.terms.LookupEntry(mapping.Results, term); isMapped {
			cell.text = value
		}
		isNegativeSign := cell.text == "-" && hasValue[[2]string{cell.gene, "+"}]
		if cell.text == mapping.Ignore || mapping.IsMissingValue(cell.text) && !isNegativeSign {
			continue
		}
		isAmbiguous := mapping.Fold(cell.text) == "1" && !hasValue[[2]string{cell.gene, "3"}] && !hasValue[[2]string{cell.gene, "3+"}]
		biomarker, err := s.normalizeBiomarker(cell.gene + "\t" + cell.text)
		switch location := cell.target.source.getLocation(); {
		case err != nil || !isStatus(biomarker) && biomarker.String() != "ERBB2:amp" || isAmbiguous:
			if _, isUnderstood := errors.AsType[*notation.NonAlteration](err); !isUnderstood {
				s.result.Review.Add(mapping.Results.NewItem(term), location, cell.target.patientID)
			}
			s.result.addNote(location, fmt.Sprintf("%s %.64q is not a definite result and is left out", cell.heading, cell.text))
		case !biomarker.IsAlteration() && slices.Contains(cell.target.biomarkers, profile.Biomarker{Gene: biomarker.Gene, Variant: "amp"}) && cell.gene == "ERBB2":
			s.result.addNote(location, cell.heading+" is not positive, but the sample has an amplification, which is kept")
		default:
			cell.target.biomarkers = append(cell.target.biomarkers, biomarker)
		}
	}
}

// isStatus reports whether finding is the result of a stain or of another marker test, and no genotype.
func isStatus(finding profile.Biomarker) bool {
	return slices.Contains([]string{"positive", "negative", "low", "high", "stable"}, finding.Variant)
}
