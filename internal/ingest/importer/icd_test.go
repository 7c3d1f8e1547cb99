package importer

import (
	"fmt"
	"strings"
	"testing"

	fhir "tolvera.example/oncopool/internal/ingest/mcode/mcodetest"
	"tolvera.example/oncopool/internal/testbed/require"
)

// describeDiagnoses lists the cancer types of the courses, and then the review items of [diagnoses].
func describeDiagnoses(result *Result) string {
	var words []string
	for _, course := range result.Courses {
		words = append(words, course.CancerType)
	}
	for _, entry := range result.ReviewEntries {
		if entry.Table == "diagnoses" {
			words = append(words, fmt.Sprintf("[%s?%s]", entry.Key, entry.Suggestion))
		}
	}
	return strings.Join(words, " ")
}

func TestCaseFileWithICDCodes(t *testing.T) {
	for _, test := range []struct{ cells, entries, expected string }{
		{"C34.1,8140/3", "", "LUAD"},
		{"8140/3-C34.1,", "", "LUAD"},
		{"LUSC,8140/3", "", "LUSC"},
		{"C61,N/A", "", "PROSTATE [C61?]"},
		{"C61,", `C61 = "PRAD"`, "PRAD"},
		{"C61,8041/3", `C61 = "ignore"`, ""},
		{"C61,8041/3", `C61 = "PRAD"`, "[C61+8041/3?PRSCC]"},
		{"C61,8000/3", `C61 = "PRAD"`, "PRAD"},
		{"C61,8041/3", "C61 = 'PRAD'\n'C61+8041/3' = 'PRNE'", "PRNE"},
		{"C61,8890/3", `C61 = "PRAD"`, "[C61+8890/3?]"},
		{"C8294,", "", "[C8294?FL]"},
		{"C82.94,", "", "FL"},
		{"C3411,8140/3", "", "LUAD"},
		{"C22.0,", "", "[C22.0?HCC]"},
		{"C50.9,8500/2", "", "[C50.9+8500/2?]"},
		{"C16.9,lymphoma", "", "[C16.9+lymphoma?]"},
	} {
		t.Run(test.cells, func(t *testing.T) {
			text := "patient_id,cancer_type,morphology,stage,line,therapy,outcome,biomarkers\np1," + test.cells + ",IV,1,platinum,PR,\n"
			result, err := readFiles(t, map[string]string{"cases.csv": text}, "cases.csv", "[diagnoses]\n"+test.entries)
			require.NoError(t, err)
			require.Equal(t, describeDiagnoses(result), test.expected)
			require.Equal(t, result.CheckImportable() == nil, len(result.Courses) > 0)
			if strings.HasPrefix(test.cells, "LUSC") {
				requireRemark(t, result.Notes, "row 2", "morphology: it is not read")
			}
		})
	}
}

func TestConditionWithICDCodes(t *testing.T) {
	newCoded := func(system, code string) fhir.Object {
		return fhir.Object{"coding": []fhir.Object{{"system": system, "code": code}}}
	}
	const icdO3 = "http://terminology.hl7.org/CodeSystem/icd-o-3"
	addMorphology := func(condition fhir.Object, code string) fhir.Object {
		const url = "http://hl7.org/fhir/us/mcode/StructureDefinition/mcode-histology-morphology-behavior"
		return condition.With("extension", []fhir.Object{{"url": url, "valueCodeableConcept": newCoded(icdO3, code)}})
	}
	for expected, condition := range map[string]fhir.Object{
		"LUNG":            fhir.NewProblem("C34.11", ""),
		"LUAD":            addMorphology(fhir.NewProblem("C34.11", "Non-small cell lung cancer"), "8140/3"),
		"LUSC":            addMorphology(fhir.NewCancer("363346000", "").With("bodySite", []fhir.Object{newCoded(icdO3, "C34.1")}), "8070/3"),
		"GIST":            fhir.NewProblem("C16.9", "Gastrointestinal stromal tumor"),
		"[C22.0?HCC]":     fhir.NewProblem("C22.0", ""),
		"[C3411?]":        fhir.NewCancer("c", "").With("code", newCoded("http://ncicb.nci.nih.gov/xml/owl/EVS/Thesaurus.owl", "C3411")),
		"[C34.1+8041/3?]": addMorphology(fhir.NewProblem("C34.1", "Lung adenocarcinoma"), "8041/3"),
	} {
		t.Run(expected, func(t *testing.T) {
			bundle := fhir.NewBundle(condition, fhir.NewAdministration("2020-02-01", "cisplatin"), fhir.NewDiseaseStatus("2020-04-01", "Partial response"))
			result, err := readFiles(t, map[string]string{"export.json": string(bundle.Encode())}, "", "")
			require.NoError(t, err)
			require.Equal(t, describeDiagnoses(result), expected)
		})
	}
}
