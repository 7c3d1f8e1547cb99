package mapping

import (
	"fmt"

	"tolvera.example/oncopool/internal/ingest/icd"
	"tolvera.example/oncopool/internal/ingest/review"
)

const diagnosisValues = `an OncoTree code or "ignore"`

// NewDiagnosisItem returns the review item of a diagnosis without a cancer type.
func NewDiagnosisItem(term Term) *review.Item {
	return newRequiredItem("diagnoses", term, diagnosisValues)
}

// CodedDiagnosis is the result of ResolveICDCells.
type CodedDiagnosis struct {
	// CancerType is an OncoTree code, Ignore, or "" if Item is required.
	CancerType string
	// Item is set if the codes are ambiguous, or state only an organ.
	Item *review.Item
}

// ResolveICDCells translates a cell that icd.Parse accepts, with the row's morphology, which can be empty.
// An entry of [diagnoses] for the first cell alone applies unless the morphology is a code that can contradict it.
func (m *Mapping) ResolveICDCells(diagnosis, morphology string) CodedDiagnosis {
	text, terms := diagnosis, m.Definition.Vocabulary
	if !IsMissingValue(morphology) {
		text += "+" + morphology
	}
	if cancerType, isMapped := Lookup(m.Diagnoses, NewTerm(text)); isMapped {
		return CodedDiagnosis{CancerType: cancerType}
	}
	code, isCode := icd.Parse(text)
	coded, isCertain := icd.Translate(terms, code)
	item := NewDiagnosisItem(NewTerm(text))
	mapped, isMapped := Lookup(m.Diagnoses, NewTerm(diagnosis))
	refined, isConsistent := icd.RefineType(terms, mapped, coded)
	switch {
	case isMapped && isConsistent && isCertain:
		return CodedDiagnosis{CancerType: refined}
	case isMapped && (!isCode || mapped == Ignore || isConsistent && coded != ""):
		return CodedDiagnosis{CancerType: mapped}
	case isMapped || !isCertain || icd.HasThesaurusForm(text):
		item.Suggestion, item.Cause = coded, fmt.Errorf("the ICD code %.64q does not determine one cancer type", text)
		return CodedDiagnosis{Item: item}
	case len(terms.Lineage(coded)) == 1:
		item.IsRequired, item.Hint = false, "an OncoTree code that holds for every such row; without one, it counts as "+coded
		return CodedDiagnosis{coded, item}
	}
	return CodedDiagnosis{CancerType: coded}
}
