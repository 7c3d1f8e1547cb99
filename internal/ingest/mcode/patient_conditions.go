package mcode

import (
	"cmp"
	"encoding/json"
	"fmt"
	"slices"
	"strings"

	"tolvera.example/oncopool/internal/method/notation"
)

// This file reads the conditions of a patient that exclude a drug. Only CDS Hooks needs them: they select no patients, so imports do not.

// patientTest is a test whose result, after name, is a statement for notation.FindConditionTerm.
type patientTest struct {
	name string
	// codes holds its LOINC codes, and spellings what the name of an Observation contains, in upper case.
	codes, spellings []string
}

var patientTests = []patientTest{
	{"DPYD", []string{"79719-1"}, []string{"DPYD"}},
	{"UGT1A1", nil, []string{"UGT1A1"}},
	{"LVEF", []string{"10230-1", "8806-2"}, []string{"LVEF", "LEFT VENTRICULAR EJECTION FRACTION"}},
}

// ListPatientTestCodes returns the LOINC codes of the observations that ReadPatientConditions may read.
func ListPatientTestCodes() []string {
	// These observations of a metabolic activity and of a genotype count only if they name the gene.
	codes := []string{"79718-3", "84413-4"}
	for _, test := range patientTests {
		codes = append(codes, test.codes...)
	}
	return codes
}

// ReadPatientConditions returns the qualifiers, such as "dpd deficiency", that the active Conditions and the latest results of
// patientTests state, and a note for each such result that gives none. Each of bundles must have passed Collector.AddDocument.
func ReadPatientConditions(bundles ...json.RawMessage) (terms []string, notes []Note) {
	var items []*resource
	for _, encoded := range bundles {
		for _, bundle := range decodeList[struct{ Entry []struct{ Resource resource } }](encoded) {
			for index := range bundle.Entry {
				items = append(items, &bundle.Entry[index].Resource)
			}
		}
	}
	items = slices.DeleteFunc(items, (*resource).isVoid)
	for _, item := range items {
		if item.ResourceType == "Condition" && !item.ClinicalStatus.hasCode("inactive", "resolved") {
			terms = append(terms, findConditionTerms("", item.Code.toTerm().Names)...)
		}
	}
	for _, test := range patientTests {
		for _, item := range test.listLatestResults(items) {
			values := item.listValueTexts()
			found := findConditionTerms(test.name+" ", values)
			if len(found) == 0 {
				notes = append(notes, Note{TestName: test.name, Reason: fmt.Sprintf("the result %.80q is not read; check it before ordering", strings.Join(values, ", "))})
			}
			terms = append(terms, found...)
		}
	}
	slices.Sort(terms)
	return slices.Compact(terms), notes
}

// findConditionTerms reads each of texts with and without prefix, because a value can repeat the name of its test.
func findConditionTerms(prefix string, texts []string) (terms []string) {
	for _, text := range texts {
		if term := cmp.Or(notation.FindConditionTerm(prefix+text), notation.FindConditionTerm(text)); term != "" {
			terms = append(terms, term)
		}
	}
	return terms
}

// listLatestResults returns the results of t on the last day that has one, and those without a date. A variant is a finding, and no such result.
func (t patientTest) listLatestResults(items []*resource) []*resource {
	var results []*resource
	var latestDay string
	for _, item := range items {
		name := strings.ToUpper(joinNames(append(item.listComponents(geneCode), item.Code)...))
		isNamed := slices.ContainsFunc(t.spellings, func(spelling string) bool { return strings.Contains(name, spelling) })
		if item.ResourceType == "Observation" && !item.isVariant() && (isNamed || item.Code.hasCode(t.codes...)) && len(item.listValueTexts()) > 0 {
			results, latestDay = append(results, item), max(latestDay, item.getEffectiveDay())
		}
	}
	return slices.DeleteFunc(results, func(item *resource) bool { return cmp.Or(item.getEffectiveDay(), latestDay) != latestDay })
}

func (r *resource) getEffectiveDay() string {
	read := r.readDates()
	day, _, _ := strings.Cut(cmp.Or(read.start, read.recorded), "T")
	return day
}

// listValueTexts returns the names of the value, and a quantity as a whole number with its unit.
func (r *resource) listValueTexts() []string {
	texts := r.getValue().toTerm().Names
	type boundedQuantity struct {
		quantity
		Comparator string `json:"comparator"`
	}
	for _, amount := range decodeList[boundedQuantity](r.ValueQuantity) {
		if amount.Value != nil {
			texts = append(texts, fmt.Sprintf("%s%d%s", amount.Comparator, int(*amount.Value), cmp.Or(amount.Code, amount.Unit)))
		}
	}
	return texts
}
