package importer

import (
	"strings"

	"tolvera.example/oncopool/internal/ingest/icd"
	"tolvera.example/oncopool/internal/ingest/mapping"
	"tolvera.example/oncopool/internal/method/notation"
	"tolvera.example/oncopool/internal/site/cohort"
)

// resolveDiagnosis reads cancer_type as a name, or else with the morphology as ICD codes.
func (t *courseTable) resolveDiagnosis(row *tableRow, fields *record) (notation.Diagnosis, error) {
	cells := [2]string{fields[columnCancerType], fields[columnMorphology]}
	if behavior := fields[columnBehavior]; behavior != "" && len(cells[1]) == len("8140") {
		cells[1] = strings.TrimSuffix(cells[1]+"/"+normalizeCell(behavior), "/")
	}
	diagnosis, err := t.parseDiagnosis(cells[0])
	if err == nil && cells[1] == "" {
		return diagnosis, nil
	}
	coded, _ := t.parseICDCells(cells[0] + cellSeparator + cells[1])
	if coded != (mapping.CodedDiagnosis{}) && !mapping.IsMissingValue(cells[1]) {
		t.terms.RecordText(cohort.ReadingDiagnosis, mapping.NewTerm(cells[0]+"+"+cells[1]), "")
	}
	switch {
	case coded == mapping.CodedDiagnosis{}:
		if err == nil && !mapping.IsMissingValue(cells[1]) {
			t.addCellNote(row, columnMorphology, "it is not read, because cancer_type is not an ICD code")
		}
		return diagnosis, err
	case coded.CancerType == "":
		return notation.Diagnosis{}, coded.Item
	case coded.Item != nil: // The course counts, so the item names no patient and counts toward no limit.
		t.result.Review.Add(coded.Item, t.getLocation(int(row.number)), "")
	}
	return notation.Diagnosis{CancerType: coded.CancerType}, nil
}

// cellSeparator joins two cells into the key of a memoized parser.
const cellSeparator = "\x00"

// resolveICDCells returns the zero value unless the first of the joined cells is an ICD code.
func resolveICDCells(terms *mapping.Mapping, joinedCells string) mapping.CodedDiagnosis {
	diagnosis, morphology, _ := strings.Cut(joinedCells, cellSeparator)
	if _, isCode := icd.Parse(diagnosis); !isCode {
		return mapping.CodedDiagnosis{}
	}
	return terms.ResolveICDCells(diagnosis, morphology)
}
