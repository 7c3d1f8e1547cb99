package importer

import (
	"slices"
	"strings"
	"testing"

	fhir "tolvera.example/oncopool/internal/ingest/mcode/mcodetest"
	"tolvera.example/oncopool/internal/testbed/require"
)

const fhirMapping = `drugs = {cisplatin = "platinum", carboplatin = "platinum", docetaxel = "taxane", pemetrexed = "other", prednisone = "ignore"}`

var (
	lungCancer = fhir.NewCancer("lung", "Lung adenocarcinoma")
	firstDose  = fhir.NewAdministration("2020-01-10", "cisplatin")
	response   = fhir.NewDiseaseStatus("2020-04-01", "Partial response")
)

func readResources(t testing.TB, resources ...fhir.Object) (*Result, error) {
	return readFiles(t, map[string]string{"a.json": string(fhir.NewBundle(append(resources, lungCancer)...).Encode())}, "a.json", fhirMapping)
}

func TestBundleAndNDJSONGiveTheSameCourses(t *testing.T) {
	resources := []fhir.Object{
		fhir.NewStageGroup("2020-01-02", "IVA"), fhir.NewVariant("2020-01-05", "KRAS", "p.Gly12Cys"), fhir.NewVariant("2020-08-01", "TP53", "p.Arg175His"),
		fhir.NewOrder("2020-01-08", "cisplatin"), firstDose, fhir.NewAdministration("2020-01-10", "pemetrexed"), fhir.NewAdministration("2020-03-01", "carboplatin"),
		response, fhir.NewDiseaseStatus("2020-09-01", "Progressive disease"),
		fhir.NewAdministration("2020-09-01", "docetaxel"), fhir.NewDiseaseStatus("2020-11-01", "Stable disease"), lungCancer,
	}
	const expected = fhir.PatientID + " LUAD IV/0 platinum true [KRAS:G12C]\n" + fhir.PatientID + " LUAD IV/0 taxane false [KRAS:G12C TP53:R175H]"
	result, err := readResources(t, resources...)
	requireCourses(t, result, err, expected)
	if summaries := NewReport(result).Therapies; summaries[0].CombinationCount != 1 || summaries[1].CombinationCount != 0 {
		t.Errorf("got %+v, expected only platinum in a combination", summaries)
	}
	lines := "\ufeff"
	for _, resource := range slices.Backward(resources) {
		lines += string(resource.Encode()) + "\r\n\n"
	}
	result, err = readFiles(t, map[string]string{"a.NDJSON": lines, "copy.ndjson": lines, "manifest.json": `{"transactionTime": "2021"}`}, "", fhirMapping)
	requireCourses(t, result, err, expected)
}

func TestUnusableCourseHasAReason(t *testing.T) {
	adjuvant := []fhir.Object{{"url": "http://hl7.org/fhir/us/mcode/StructureDefinition/mcode-procedure-intent", "valueCodeableConcept": fhir.NewConcept("373846009", "")}}
	for name, test := range map[string]struct {
		resources []fhir.Object
		reason    string
	}{
		"baseline status":      {[]fhir.Object{firstDose, fhir.NewDiseaseStatus("2020-01-10", "Partial response")}, "no disease status"},
		"after the next drug":  {[]fhir.Object{firstDose, fhir.NewAdministration("2020-03-01", "pemetrexed"), response}, "no disease status"},
		"long after last dose": {[]fhir.Object{firstDose, fhir.NewDiseaseStatus("2022-01-01", "Partial response")}, "no disease status"},
		"improved":             {[]fhir.Object{firstDose, fhir.NewDiseaseStatus("2020-04-01", "Improved")}, `lacks [outcomes] "Improved"`},
		"adjuvant":             {[]fhir.Object{firstDose.With("extension", adjuvant), response}, "adjuvant"},
		"not given":            {[]fhir.Object{firstDose.With("status", "not-done"), response}, "no cancer-related medication"},
		"incomplete date":      {[]fhir.Object{firstDose.With("effectiveDateTime", "2020-01"), response}, "no complete date"},
		"two possible cancers": {[]fhir.Object{firstDose, response, fhir.NewCancer("skin", "Melanoma")}, "several primary cancers"},
	} {
		t.Run(name, func(t *testing.T) {
			result, err := readResources(t, test.resources...)
			requireCourses(t, result, err, "")
			requireRemark(t, result.Dropped, "Patient/"+fhir.PatientID, test.reason)
		})
	}
}

func TestBestResponseEndsAtProgression(t *testing.T) {
	result, err := readResources(t, firstDose, fhir.NewDiseaseStatus("2020-03-01", "Progressive disease"), response)
	requireCourses(t, result, err, fhir.PatientID+" LUAD /0 platinum false []")
}

func TestReferencesSelectAmongCancersAndSupportiveDrugsAreIgnored(t *testing.T) {
	lung := fhir.NewReferences("Condition/lung")
	result, err := readResources(t, fhir.NewCancer("skin", "Melanoma"), firstDose.With("reasonReference", lung),
		fhir.NewAdministration("2020-03-01", "prednisone").With("reasonReference", lung), response.With("focus", lung),
		fhir.NewVariant("2019-01-01", "BRAF", "p.V600E").With("focus", fhir.NewReferences("Condition/skin")))
	requireCourses(t, result, err, fhir.PatientID+" LUAD /0 platinum true []")
}

func TestResourcesWithoutProfilesAreRecognized(t *testing.T) {
	newCondition := func(code string) fhir.Object {
		return fhir.NewCancer(code, "").With("meta", nil).With("code", fhir.Object{"coding": []fhir.Object{{"system": "http://hl7.org/fhir/sid/icd-10-cm", "code": code}}})
	}
	files := map[string]string{"a.json": string(fhir.NewBundle(newCondition("C34.9"), newCondition("C79.31"), newCondition("I10"), response,
		fhir.NewAdministration("2020-01-10", "Taxane").With("meta", nil), fhir.NewAdministration("2020-03-01", "aspirin").With("meta", nil)).Encode())}
	result, err := readFiles(t, files, "", "")
	require.NoError(t, err)
	requireError(t, result.CheckImportable(), `lacks 1 key, such as [diagnoses] "C34.9"`)
	result, err = readFiles(t, files, "", `diagnoses."C34.9" = "LUNG"`)
	requireCourses(t, result, err, fhir.PatientID+" LUNG /0 taxane true []")
}

func TestTruncatedNDJSONNamesTheLine(t *testing.T) {
	_, err := readFiles(t, map[string]string{"a.ndjson": string(lungCancer.Encode()) + "\n{\"id\": \"secret"}, "", "")
	requireError(t, err, "a.ndjson: line 2: invalid JSON")
}

func TestReportKeepsControlCharactersFromTheTerminal(t *testing.T) {
	result, err := readResources(t, fhir.NewAdministration("2020-01-10", "x\x1b[2J"))
	require.NoError(t, err)
	var text strings.Builder
	if NewReport(result).WriteText(&text); strings.Contains(text.String(), "\x1b") || !strings.Contains(text.String(), "[2J") {
		t.Errorf("got %q", &text)
	}
}

func TestMCODESample(t *testing.T) {
	if result := readSharedExport(t, "mcode/ndjson", ""); len(result.Courses) != 0 || result.CheckImportable() == nil {
		t.Errorf("got %v without a mapping, expected a refusal", result.Courses)
	}
	const expected = "cancer-patient-jenny-m BRCA II/0 endocrine true [ER:positive ERBB2:negative PALB2:Y1183* PR:negative]"
	for name, skippedCount := range map[string]int{"mcode/ndjson": 6, "mcode/bundles": 1, "mcode": 6} {
		result := readSharedExport(t, name, "mcode-mapping.toml")
		requireCourses(t, result, result.CheckImportable(), expected)
		skipped := slices.DeleteFunc(result.Dropped, func(remark Remark) bool { return !strings.HasPrefix(remark.Location, "Patient/") })
		if len(skipped) != skippedCount {
			t.Errorf("%s: got %v, expected a reason for %d patients", name, skipped, skippedCount)
		}
	}
}

func FuzzReadFHIR(f *testing.F) {
	f.Add(string(fhir.NewBundle(lungCancer, firstDose, response, fhir.NewVariant("2020", "KRAS", "p.G12C"), fhir.NewStageGroup("2020", "IV")).Encode()))
	f.Fuzz(func(t *testing.T, document string) {
		result, err := readFiles(t, map[string]string{"a.json": document}, "a.json", fhirMapping)
		checkFuzzResult(t, result, err)
	})
}

func TestNDJSONKeepsItsOrderAndLineNumbersAcrossBatches(t *testing.T) {
	// An array in subject is invalid in a resource of a chart, and is ignored in any other.
	paddingLine := `{"subject": [], "resourceType": "Encounter", "type": "` + strings.Repeat("x", ndjsonBatchSize/10) + "\"}\n\n"
	lines := string(lungCancer.Encode()) + "\n" + string(firstDose.Encode()) + "\n" + string(response.Encode()) + "\n" + strings.Repeat(paddingLine, 25) +
		string(response.With("valueCodeableConcept", fhir.NewConcept("x", "Stable disease")).Encode()) + "\n"
	result, err := readFiles(t, map[string]string{"a.ndjson": lines}, "a.ndjson", fhirMapping)
	requireCourses(t, result, err, fhir.PatientID+" LUAD /0 platinum false []")

	lines += string(response.With("code", 5).Encode()) + "\n{\n"
	const expected = "line 55: Observation: code is a JSON number"
	if _, err = readFiles(t, map[string]string{"a.ndjson": lines}, "a.ndjson", fhirMapping); err == nil || !strings.Contains(err.Error(), expected) {
		t.Errorf("got %v, expected an error with %q", err, expected)
	}
}
