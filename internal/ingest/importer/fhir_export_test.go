package importer

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"testing"

	fhir "tolvera.example/oncopool/internal/ingest/mcode/mcodetest"
	"tolvera.example/oncopool/internal/method/definition"
	"tolvera.example/oncopool/internal/testbed/require"
)

func readDocuments(t *testing.T, documents ...fhir.Object) (*Result, error) {
	files := map[string]string{}
	for index, document := range append(documents, lungCancer, firstDose, response) {
		files[fmt.Sprint(index, ".json")] = string(document.Encode())
	}
	return readFiles(t, files, "", fhirMapping)
}

func TestIncompleteOrCollidingExportIsRefused(t *testing.T) {
	newPage := func(relation string) fhir.Object {
		return fhir.NewBundle(response).With("link", []fhir.Object{{"relation": relation, "url": "https://fhir.example/page2"}})
	}
	lastPage := fhir.NewBundle(response).With("link", []fhir.Object{{"relation": "self", "url": "https://fhir.example/page2"}, {"relation": "previous", "url": "https://fhir.example"}})
	newManifest := func(files ...fhir.Object) fhir.Object { return fhir.Object{"transactionTime": "2021", "output": files} }
	newPerson := func(number string) fhir.Object {
		return fhir.NewPatient("secret").With("identifier", []fhir.Object{{"system": "mrn", "value": number}})
	}
	subsetted := fhir.Object{"tag": []fhir.Object{{"code": "SUBSETTED"}}}
	newer := fhir.Object{"lastUpdated": "2021-01-01T00:00:00Z"}
	for name, test := range map[string]struct {
		documents []fhir.Object
		cause     string // empty for a complete export
	}{
		"first page":             {[]fhir.Object{newPage("next")}, "further pages"},
		"last page":              {[]fhir.Object{newPage("self").With("total", 2)}, "1 of 2 results"},
		"linked pages":           {[]fhir.Object{newPage("next"), newPage("self")}, ""},
		"last page twice":        {[]fhir.Object{newPage("next"), lastPage, lastPage}, ""},
		"counted pages":          {[]fhir.Object{newPage("next").With("total", 2), newPage("previous").With("total", 2)}, ""},
		"error":                  {[]fhir.Object{{"resourceType": "OperationOutcome", "issue": []fhir.Object{{"severity": "error"}}}}, "OperationOutcome"},
		"truncated file":         {[]fhir.Object{newManifest(fhir.Object{"type": "Observation", "count": 2})}, "manifest lists at least 2"},
		"absent file":            {[]fhir.Object{newManifest(fhir.Object{"type": "Observation", "url": "/3.json"}, fhir.Object{"type": "Observation", "url": "/4.json"})}, "4.json"},
		"renamed file":           {[]fhir.Object{newManifest(fhir.Object{"type": "Observation", "url": "/a", "count": 1})}, ""},
		"incremental":            {[]fhir.Object{newManifest().With("request", "https://fhir.example/$export?_since=2020")}, "_since"},
		"partial elements":       {[]fhir.Object{newManifest().With("request", "https://fhir.example/$export?_elements=id")}, "_elements"},
		"until":                  {[]fhir.Object{newManifest().With("request", "https://fhir.example/$export?_until=2020")}, "_until"},
		"filter on updates":      {[]fhir.Object{newManifest().With("request", "https://fhir.example/$export?_typeFilter=Observation%3F_lastUpdated%3Dgt2020")}, "_lastUpdated"},
		"outcome array":          {[]fhir.Object{newManifest().With("outcome", []fhir.Object{{"type": "OperationOutcome", "url": "/a"}})}, "0 OperationOutcome resources"},
		"file with another body": {[]fhir.Object{newManifest(fhir.Object{"type": "Observation", "url": "/1.json"}), {"message": "unavailable"}}, `"1.json" with 0 Observation`},
		"no encounters":          {[]fhir.Object{newManifest(fhir.Object{"type": "Encounter", "url": "/a", "count": 1})}, "0 Encounter resources"},
		"files without counts":   {[]fhir.Object{newManifest(fhir.Object{"type": "Observation", "url": "/a"}, fhir.Object{"type": "Observation", "url": "/b"})}, "at least 2"},
		"file without a type":    {[]fhir.Object{newManifest(fhir.Object{"url": "/a", "count": 4})}, "3 total resources"},
		"first manifest":         {[]fhir.Object{newManifest().With("link", []fhir.Object{{"relation": "next"}})}, "further pages"},
		"deletions":              {[]fhir.Object{newManifest().With("deleted", []fhir.Object{{"type": "Bundle"}})}, "deleted"},
		"only a later page":      {[]fhir.Object{newPage("previous")}, "earlier pages"},
		"subsetted patient":      {[]fhir.Object{fhir.NewPatient("a").With("meta", subsetted)}, "SUBSETTED"},
		"subsetted bundle":       {[]fhir.Object{fhir.NewBundle().With("meta", subsetted)}, "SUBSETTED"},
		"two people":             {[]fhir.Object{newPerson("1"), newPerson("2").With("meta", newer)}, "same id"},
		"two genders":            {[]fhir.Object{fhir.NewPatient("a").With("gender", "male"), fhir.NewPatient("a").With("gender", "female")}, "same id"},
		"two servers": {[]fhir.Object{
			response.With("id", "a").With("subject", fhir.Object{"reference": "https://east.example/Patient/1"}),
			response.With("id", "b").With("subject", fhir.Object{"reference": "https://west.example/Patient/1"}),
		}, "same id"},
		"two subjects":     {[]fhir.Object{response.With("meta", newer).With("subject", fhir.Object{"reference": "Patient/secret"})}, "same id"},
		"unordered copies": {[]fhir.Object{response.With("effectiveDateTime", "2020-05-01")}, "same id"},
	} {
		t.Run(name, func(t *testing.T) {
			if result, err := readDocuments(t, test.documents...); test.cause == "" {
				requireRegimens(t, result, err, "LUAD /1 cisplatin S?? []")
			} else {
				requireError(t, err, test.cause)
			}
		})
	}
}

func TestMergedRecordsAreOnePatient(t *testing.T) {
	newLinked := func(id, linkType, otherID string) fhir.Object {
		return fhir.NewPatient(id).With("link", []fhir.Object{{"type": linkType, "other": fhir.Object{"reference": "Patient/" + otherID}}})
	}
	copyTo := func(resource fhir.Object, id string) fhir.Object {
		return resource.With("id", id).With("subject", fhir.Object{"reference": "Patient/" + id})
	}
	number := []fhir.Object{{"system": "https://hospital.example/mrn", "value": "4711"}}
	result, err := readDocuments(t, newLinked("a", "replaced-by", "b"), newLinked(fhir.PatientID, "replaces", "b").With("identifier", number),
		fhir.NewPatient("z").With("identifier", number).With("deceasedDateTime", "2020-05-01"),
		copyTo(lungCancer, "a"), copyTo(firstDose, "a"), copyTo(response, "a"), copyTo(fhir.NewVariant("2020-01-05", "KRAS", "p.G12C"), "b"))
	requireRegimens(t, result, err, "LUAD /1 cisplatin SFF [KRAS:G12C]")
	if expected := map[string]string{"a": fhir.PatientID, "b": fhir.PatientID, "z": fhir.PatientID}; !maps.Equal(result.MergedPatientIDs, expected) || result.Courses[0].PatientID != fhir.PatientID {
		t.Errorf("got the merged ids %v and the patient %s, expected %v", result.MergedPatientIDs, result.Courses[0].PatientID, expected)
	}
}

func TestPatientWithoutAResourceIsNotPresumedAlive(t *testing.T) {
	result, err := readDocuments(t, fhir.NewDiseaseStatus("2020-11-01", "Stable disease"))
	requireRegimens(t, result, err, "LUAD /1 cisplatin S?? []")
	requireRemark(t, result.Notes, "Patient/"+fhir.PatientID, "lacks the Patient resource")
}

func TestServerWarningIsReported(t *testing.T) {
	for _, test := range []struct {
		severity, code, text, mappingText, expectedRefusal string
		expectedItemCount                                  int
	}{
		{"information", "informational", "Export completed", "", "", 0},
		{"information", "informational", "Exported 90 resources, 0 resources were skipped, failed: 0", "", "", 0},
		{"information", "informational", "0 failed, 10 skipped", "", "[warnings]", 1},
		{"warning", "processing", "Unknown parameter is ignored", "", "", 1},
		{"warning", "processing", "20 resources of Patient/secret were omitted", "", `[warnings] "processing resources of were omitted"`, 1},
		{"information", "informational", "3 resources were skipped", "", "[warnings]", 1},
		{"warning", "processing", "7 resources were omitted", "'processing resources were omitted' = 'harmless'", "", 0},
		{"warning", "processing", "", "processing = 'incomplete'", "partial search", 0},
		{"information", "suppressed", "", "", "[warnings]", 0},
		{"information", "suppressed", "", "suppressed = 'harmless'", "", 0},
		{"error", "suppressed", "", "suppressed = 'harmless'", "partial search", 0},
	} {
		outcome := fhir.Object{"resourceType": "OperationOutcome", "issue": []fhir.Object{{"severity": test.severity, "code": test.code, "diagnostics": test.text}}}
		bundle := fhir.NewBundle(outcome, lungCancer, firstDose, response)
		result, err := readFiles(t, map[string]string{"a.json": string(bundle.Encode())}, "", "[warnings]\n"+test.mappingText)
		if test.expectedRefusal == "" {
			require.NoError(t, getRefusal(result, err))
		} else {
			requireError(t, getRefusal(result, err), test.expectedRefusal)
		}
		if err == nil {
			require.Equal(t, len(result.ReviewEntries), test.expectedItemCount)
		}
	}
}

func TestRequestedTypeWithoutResourcesIsNoted(t *testing.T) {
	result := require.Value(readDocuments(t, fhir.Object{"transactionTime": "2021", "request": "https://fhir.example/$export?_type=Condition,MedicationRequest"}))
	requireRemark(t, result.Notes, "MedicationRequest", "has none")
}

func TestSnapshotDirectoriesAreNotRead(t *testing.T) {
	root := t.TempDir()
	for name, document := range map[string]fhir.Object{
		"$export": fhir.NewBundle(lungCancer, firstDose, response), ".snapshot/daily.0": fhir.NewAdministration("2020-03-01", "docetaxel"),
		"~snapshot": fhir.NewAdministration("2020-03-02", "docetaxel"), "$export/#recycle": fhir.NewAdministration("2020-03-03", "docetaxel"),
	} {
		require.NoError(t, os.MkdirAll(filepath.Join(root, name), 0o700))
		require.NoError(t, os.WriteFile(filepath.Join(root, name, "a.json"), document.Encode(), 0o600))
	}
	result, err := Read(root, Options{Definition: definition.DefaultDefinition()})
	requireRegimens(t, result, err, "LUAD /1 cisplatin S?? []")
	requireRemark(t, result.Notes, ".snapshot", "not read")
}
