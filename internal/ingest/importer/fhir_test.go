package importer

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	fhir "tolvera.example/oncopool/internal/ingest/mcode/mcodetest"
	"tolvera.example/oncopool/internal/site/cohort"
	"tolvera.example/oncopool/internal/testbed/require"
)

const fhirMapping = `drugs = {cisplatin = "platinum", carboplatin = "platinum", docetaxel = "taxane", pemetrexed = "other", prednisone = "ignore"}`

var (
	lungCancer = fhir.NewCancer("lung", "Lung adenocarcinoma")
	firstDose  = fhir.NewAdministration("2020-01-10", "cisplatin")
	response   = fhir.NewDiseaseStatus("2020-04-01", "Partial response")
)

func readResources(t testing.TB, resources ...fhir.Object) (*Result, error) {
	return readFiles(t, map[string]string{"a.json": string(fhir.NewBundle(append(resources, lungCancer, fhir.NewPatient(fhir.PatientID))...).Encode())}, "a.json", fhirMapping)
}

// requireRegimens compares the cancer type, stage, line, drugs, outcomes and biomarkers of each course.
// The outcomes are in the order of profile.Endpoints: S is a success, F a failure and ? unknown.
func requireRegimens(t *testing.T, result *Result, err error, expected ...string) {
	t.Helper()
	require.NoError(t, err)
	var actual []string
	for _, course := range result.Courses {
		outcomes := ""
		for _, outcome := range course.Outcomes {
			outcomes += string("?FS"[outcome])
		}
		actual = append(actual, fmt.Sprintf("%s %s/%d %s %s %v", course.CancerType, course.Stage, course.Line, strings.Join(course.Drugs, "+"), outcomes, course.Biomarkers))
	}
	if !slices.Equal(actual, expected) {
		t.Errorf("got %q, expected %q; dropped: %v", actual, expected, result.Dropped)
	}
}

func TestBundleAndNDJSONGiveTheSameCourses(t *testing.T) {
	resources := []fhir.Object{
		fhir.NewStageGroup("2020-01-02", "IVA"), fhir.NewVariant("2020-01-05", "KRAS", "p.Gly12Cys"), fhir.NewVariant("2020-08-01", "TP53", "p.Arg175His"),
		fhir.NewOrder("2020-01-08", "cisplatin"), firstDose, fhir.NewAdministration("2020-01-10", "pemetrexed"),
		response, fhir.NewDiseaseStatus("2020-09-01", "Progressive disease"), fhir.NewPatient(fhir.PatientID).With("deceasedDateTime", "2021-02-01"),
		fhir.NewAdministration("2020-09-01", "docetaxel"), fhir.NewDiseaseStatus("2020-11-01", "Stable disease"), lungCancer,
	}
	expected := []string{"LUAD IV/1 cisplatin+(other) SSS [KRAS:G12C]", "LUAD IV/2 docetaxel FFF [KRAS:G12C TP53:R175H]"}
	result, err := readResources(t, resources...)
	requireRegimens(t, result, err, expected...)
	if !result.Courses[0].IsCombination || result.Courses[1].IsCombination {
		t.Errorf("got %+v, expected only the first course to be a combination", result.Courses)
	}
	lines := "\ufeff"
	for _, resource := range slices.Backward(resources) {
		lines += string(resource.Encode()) + "\r\n\n"
	}
	result, err = readFiles(t, map[string]string{
		"a.NDJSON": lines, "copy.ndjson": lines, "manifest.json": `{"transactionTime": "2021"}`, "log.ndjson": `{"status": 200}`, "parameters.json": "{}",
	}, "", fhirMapping)
	requireRegimens(t, result, err, expected...)
	requireRemark(t, result.Notes, "log.ndjson", "no FHIR resource")
}

func TestUnusableCourseHasAReason(t *testing.T) {
	newIntent := func(name string) []fhir.Object {
		return []fhir.Object{{"url": "http://hl7.org/fhir/us/mcode/StructureDefinition/" + name, "valueCodeableConcept": fhir.NewConcept("373846009", "")}}
	}
	patient := fhir.NewPatient(fhir.PatientID)
	for name, test := range map[string]struct {
		resources []fhir.Object
		reason    string
	}{
		"baseline status":      {[]fhir.Object{firstDose, fhir.NewDiseaseStatus("2020-01-10", "Partial response")}, "response is missing"},
		"improved":             {[]fhir.Object{firstDose, fhir.NewDiseaseStatus("2020-04-01", "Improved")}, `lacks [outcomes] "Improved"`},
		"adjuvant":             {[]fhir.Object{firstDose.With("extension", newIntent("mcode-procedure-intent")), response}, "adjuvant"},
		"adjuvant in mCODE 1":  {[]fhir.Object{firstDose.With("extension", newIntent("mcode-treatment-intent")), response}, "adjuvant"},
		"not given":            {[]fhir.Object{firstDose.With("status", "not-done"), response}, "not given"},
		"refused":              {[]fhir.Object{fhir.NewOrder("2020-01-10", "cisplatin").With("statusReason", fhir.NewConcept("105480006", "")), response}, "refused"},
		"only a year":          {[]fhir.Object{firstDose.With("effectiveDateTime", "2020"), response}, "no start date"},
		"before the birth":     {[]fhir.Object{firstDose, response, patient.With("birthDate", "2020-02")}, "no start date"},
		"two possible cancers": {[]fhir.Object{firstDose, response, fhir.NewCancer("skin", "Melanoma")}, "several primary cancers"},
		"other reason code":    {[]fhir.Object{firstDose.With("reasonCode", []fhir.Object{{"text": "Rheumatoid arthritis"}}), response}, "not a confirmed cancer"},
		"unlisted cancer":      {[]fhir.Object{firstDose.With("reasonCode", []fhir.Object{{"text": "Colon adenocarcinoma"}}), response}, "no confirmed Condition"},
		"topical":              {[]fhir.Object{fhir.NewAdministration("2020-01-10", "fluorouracil 5 % topical cream"), response}, "not a systemic"},
		"reported":             {[]fhir.Object{fhir.NewOrder("2020-01-10", "cisplatin").With("reportedBoolean", true), response}, "only reported"},
		"unknown stem":         {[]fhir.Object{fhir.NewAdministration("2020-01-10", "examplertinib").With("meta", nil), response}, "lacks [drugs]"},
		"test label":           {[]fhir.Object{firstDose, response, patient.With("meta", fhir.Object{"security": []fhir.Object{{"code": "HTEST"}}})}, "test patient"},
		"test name":            {[]fhir.Object{firstDose, response, patient.With("name", []fhir.Object{{"family": "ZZTEST"}})}, "test patient"},
	} {
		t.Run(name, func(t *testing.T) {
			result, err := readResources(t, test.resources...)
			requireRegimens(t, result, err)
			requireRemark(t, result.Dropped, "Patient/"+fhir.PatientID, test.reason)
		})
	}
}

func TestResponseIsCreditedToTheRightDrug(t *testing.T) {
	newBounds := func(start, end string) []fhir.Object {
		return []fhir.Object{{"timing": fhir.Object{"repeat": fhir.Object{"boundsPeriod": fhir.Object{"start": start, "end": end}}}}}
	}
	lung, lateResponse, order := fhir.NewReferences("Condition/lung"), fhir.NewDiseaseStatus("2022-01-01", "Partial response"), fhir.NewOrder("2020-01-05", "docetaxel")
	melanoma, otherDrug := fhir.NewCancer("skin", "Melanoma"), fhir.NewAdministration("2020-03-01", "pembrolizumab").With("meta", nil)
	ongoing := firstDose.With("status", "in-progress").With("effectiveDateTime", nil).With("effectivePeriod", fhir.Object{"start": "2020-01-10", "end": "9999-12-31"})
	visit := fhir.Object{"resourceType": "Encounter", "subject": firstDose["subject"], "status": "finished", "period": fhir.Object{"start": "2021-06-01"}}
	for name, test := range map[string]struct {
		resources []fhir.Object
		expected  string
	}{
		"after progression":    {[]fhir.Object{firstDose, fhir.NewDiseaseStatus("2020-03-01", "Progressive disease"), response}, "LUAD /1 cisplatin F?? []"},
		"after the next drug":  {[]fhir.Object{firstDose, otherDrug, response}, "LUAD /1 cisplatin ?F? [];LUAD /2 pembrolizumab S?? []"},
		"long after last dose": {[]fhir.Object{firstDose, lateResponse}, "LUAD /1 cisplatin ?SS []"},
		"order left open":      {[]fhir.Object{order, lateResponse}, "LUAD /1 docetaxel ?SS []"},
		"no response":          {[]fhir.Object{order.With("status", "stopped").With("statusReason", fhir.NewConcept("266721009", ""))}, "LUAD /1 docetaxel F?? []"},
		"stop after response":  {[]fhir.Object{order.With("status", "stopped").With("statusReason", fhir.NewConcept("266721009", "")), response}, "LUAD /1 docetaxel S?? []"},
		"until 9999":           {[]fhir.Object{ongoing, lateResponse}, "LUAD /1 cisplatin SSS []"},
		"statement":            {[]fhir.Object{firstDose.With("resourceType", "MedicationStatement"), response}, "LUAD /1 cisplatin S?? []"},
		"order dated 1900":     {[]fhir.Object{order.With("authoredOn", "1900-01-01"), firstDose, response}, "LUAD /0 cisplatin S?? []"},
		"dated history":        {[]fhir.Object{order.With("dosageInstruction", newBounds("2019-01-01", "2019-04-01")), firstDose, response}, "LUAD /2 cisplatin S?? []"},
		"undated history":      {[]fhir.Object{order.With("reportedBoolean", true), firstDose, response}, "LUAD /0 cisplatin S?? []"},
		"visit as follow-up":   {[]fhir.Object{firstDose, visit}, "LUAD /1 cisplatin ?SS []"},
		"cancelled visit":      {[]fhir.Object{firstDose, response, visit.With("status", "cancelled")}, "LUAD /1 cisplatin S?? []"},
		"other indication": {[]fhir.Object{
			firstDose, response, fhir.NewProblem("H35.32", ""), fhir.NewAdministration("2020-03-01", "bevacizumab").With("reasonReference", fhir.NewReferences("Condition/H35.32")),
		}, "LUAD /1 cisplatin S?? []"},
		"references select the cancer": {[]fhir.Object{
			melanoma, fhir.NewOrder("2020-01-08", "cisplatin").With("reasonReference", lung), firstDose, response.With("focus", lung),
			fhir.NewAdministration("2020-03-01", "prednisone").With("reasonReference", lung), fhir.NewVariant("2019-01-01", "BRAF", "p.V600E").With("focus", fhir.NewReferences("Condition/skin")),
		}, "LUAD /1 cisplatin S?? []"},
		"default date": {[]fhir.Object{
			fhir.NewCancer("earlier", "Lung adenocarcinoma").With("recordedDate", "2020-01-01"), order.With("authoredOn", "2000-01-01"), firstDose, response,
		}, "LUAD /1 cisplatin S?? []"},
		"same drug years later": {[]fhir.Object{
			melanoma.With("onsetDateTime", "2019-12-01"), fhir.NewAdministration("2012-01-10", "cisplatin"), firstDose, visit,
		}, "LUAD /1 cisplatin ?SS []"},
		"next drug of either cancer": {[]fhir.Object{melanoma, firstDose.With("reasonReference", lung), otherDrug, response.With("focus", lung), visit}, "LUAD /1 cisplatin ??S []"},
	} {
		t.Run(name, func(t *testing.T) {
			result, err := readResources(t, test.resources...)
			requireRegimens(t, result, err, strings.Split(test.expected, ";")...)
		})
	}
}

func TestResourcesWithoutProfilesAreRecognized(t *testing.T) {
	newCondition := func(code string) fhir.Object {
		return fhir.NewCancer(code, "").With("meta", nil).With("code", fhir.Object{"coding": []fhir.Object{{"system": "http://hl7.org/fhir/sid/icd-10-cm", "code": code}}})
	}
	files := map[string]string{"a.json": string(fhir.NewBundle(newCondition("C39.9"), newCondition("C79.31"), newCondition("I10"), response,
		fhir.NewAdministration("2020-01-10", "Taxane").With("meta", nil), fhir.NewAdministration("2020-03-01", "aspirin").With("meta", nil)).Encode())}
	result, err := readFiles(t, files, "", "")
	require.NoError(t, err)
	requireError(t, result.CheckImportable(), `lacks 1 key, such as [diagnoses] "C39.9"`)
	result, err = readFiles(t, files, "", `diagnoses."C39.9" = "LUNG"`)
	requireRegimens(t, result, err, "LUNG /1 taxane S?? []")
	requireRemark(t, result.Notes, "aspirin", "not read as an anticancer drug")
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
	if result := readSharedExport(t, "mcode/ndjson", ""); result.CheckImportable() == nil {
		t.Errorf("got %v without a mapping, expected a refusal", result.Courses)
	}
	const findings = " [ER:positive ERBB2:negative PALB2:Y1183* PR:negative]"
	for name, skippedCount := range map[string]int{"mcode/ndjson": 4, "mcode/bundles": 1, "mcode": 4} {
		result := readSharedExport(t, name, "mcode-mapping.toml")
		result.Courses = slices.DeleteFunc(result.Courses, func(course cohort.Course) bool { return course.PatientID != "cancer-patient-jenny-m" })
		requireRegimens(t, result, result.CheckImportable(), "BRCA II/1 cyclophosphamide+doxorubicin+paclitaxel ?SS"+findings, "BRCA II/1 anastrozole S??"+findings)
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
		string(response.With("valueCodeableConcept", fhir.NewConcept("x", "Stable disease")).With("meta", fhir.Object{"lastUpdated": "2021-01-01T00:00:00Z"}).Encode()) + "\n"
	result, err := readFiles(t, map[string]string{"a.ndjson": lines}, "a.ndjson", fhirMapping)
	requireRegimens(t, result, err, "LUAD /1 cisplatin F?? []")

	lines += string(response.With("code", 5).Encode()) + "\n{\n"
	const expected = "line 55: Observation: code is a JSON number"
	if _, err = readFiles(t, map[string]string{"a.ndjson": lines}, "a.ndjson", fhirMapping); err == nil || !strings.Contains(err.Error(), expected) {
		t.Errorf("got %v, expected an error with %q", err, expected)
	}
}

func TestMedicationRecordsGiveTheTreatment(t *testing.T) {
	type objects = []fhir.Object
	visit := fhir.Object{"resourceType": "Encounter", "subject": firstDose["subject"], "status": "finished", "period": fhir.Object{"start": "2022-06-01"}}
	newMixture := func(code string, names ...string) objects {
		var ingredients objects
		for _, name := range names {
			ingredients = append(ingredients, fhir.Object{"itemCodeableConcept": fhir.Object{"text": name}})
		}
		return objects{{"resourceType": "Medication", "id": "m", "code": fhir.Object{"text": code}, "ingredient": ingredients},
			firstDose.With("medicationCodeableConcept", nil).With("medicationReference", fhir.Object{"reference": "Medication/m"})}
	}
	newPrescription := func(date string, refillCount int) fhir.Object {
		return fhir.NewOrder(date, "osimertinib").With("id", date).With("status", "stopped").
			With("dispenseRequest", fhir.Object{"numberOfRepeatsAllowed": refillCount, "expectedSupplyDuration": fhir.Object{"value": 30, "unit": "days"}})
	}
	adjuvant, nextDose := firstDose.With("reasonCode", objects{{"text": "Adjuvant chemotherapy"}}), fhir.NewAdministration("2020-03-20", "cisplatin")
	otherDose := fhir.NewAdministration("2020-03-01", "docetaxel")
	for name, test := range map[string]struct {
		resources objects
		expected  []string
	}{
		"ingredients":            {newMixture("", "mannitol", "etoposide", "cisplatin"), []string{"LUAD /1 etoposide+cisplatin ?SS []"}},
		"product of one drug":    {newMixture("Abraxane", "paclitaxel", "albumin"), []string{"LUAD /1 nab-paclitaxel ?SS []"}},
		"renewal within supply":  {objects{newPrescription("2020-01-10", 5), newPrescription("2020-06-28", 5)}, []string{"LUAD /1 osimertinib ?SS []"}},
		"restart after supply":   {objects{newPrescription("2020-01-10", 0), newPrescription("2020-06-28", 0)}, []string{"LUAD /1 osimertinib ?FS []", "LUAD /2 osimertinib ?SS []"}},
		"appetite stimulant":     {objects{firstDose, fhir.NewAdministration("2020-03-01", "megestrol")}, []string{"LUAD /1 cisplatin ?SS []"}},
		"ambiguous acronym":      {objects{fhir.NewAdministration("2020-01-10", "THP")}, nil},
		"held dose":              {objects{firstDose, otherDose.With("status", "on-hold")}, []string{"LUAD /1 cisplatin ?SS []"}},
		"dose of zero":           {objects{firstDose, otherDose.With("dosage", fhir.Object{"dose": fhir.Object{"value": 0}})}, []string{"LUAD /1 cisplatin ?SS []"}},
		"order before the dose":  {objects{fhir.NewOrder("2019-12-01", "cisplatin"), firstDose, fhir.NewStageGroup("2020-01-01", "IV")}, []string{"LUAD IV/1 cisplatin ?SS []"}},
		"adjuvant course":        {objects{adjuvant, nextDose}, nil},
		"adjuvant, then relapse": {objects{adjuvant, fhir.NewMetastasis("2020-03-01"), nextDose}, []string{"LUAD /1 cisplatin ?SS []"}},
	} {
		t.Run(name, func(t *testing.T) {
			result, err := readResources(t, append(test.resources, visit)...)
			requireRegimens(t, result, err, test.expected...)
		})
	}
}

func TestOrderDatesTheStartOfADrugTakenAtHome(t *testing.T) {
	oral := []fhir.Object{{"route": fhir.NewConcept("26643006", "")}}
	for _, test := range []struct {
		drug          string
		dosages       []fhir.Object
		isTakenAtHome bool
	}{{"Lumakras", nil, true}, {"olaparib 150 mg", nil, true}, {"etoposide", oral, true}, {"etoposide", nil, false}} {
		result, err := readResources(t, fhir.NewOrder("2020-01-10", test.drug).With("dosageInstruction", test.dosages), fhir.NewAdministration("2020-04-02", test.drug), response)
		require.NoError(t, err)
		if actual := len(result.Courses) == 1 && result.Courses[0].IsResponder(); actual != test.isTakenAtHome {
			t.Errorf("%+v: the response before the first recorded dose counts: %v", test, actual)
		}
	}
}

func TestNeoadjuvantCourseStaysIfItsDrugContinuesAsAdjuvant(t *testing.T) {
	newDose := func(date, reason string) fhir.Object {
		return fhir.NewAdministration(date, "pembrolizumab").With("reasonCode", []fhir.Object{{"text": reason}})
	}
	result, err := readResources(t, newDose("2020-02-10", "Neoadjuvant therapy"), response, newDose("2020-04-20", "Adjuvant therapy"))
	requireRegimens(t, result, err, "LUAD /1 pembrolizumab S?? []")
}

func TestCourseIsDroppedIfAResultOfItsTargetIsUnread(t *testing.T) {
	newTest := func(date, name string) fhir.Object {
		return fhir.NewObservation("", date, "", "L858R").With("id", name).With("code", fhir.Object{"text": name})
	}
	const unreadName = "EGFR mutation, Summit Labs"
	newValue := func(name, value string) fhir.Object {
		return newTest("2020-01-05", name).With("valueCodeableConcept", fhir.Object{"text": value})
	}
	newCorrection := func(result fhir.Object) fhir.Object {
		return result.With("id", "correction").With("status", "corrected").With("valueCodeableConcept", fhir.Object{"text": "Not detected"})
	}
	unread, unnamed := newTest("2020-01-05", unreadName), fhir.NewVariant("2020-01-05", "", "p.L858R")
	unreadValue := newValue("EGFR mutation", "see attachment")
	indeterminate := fhir.NewVariant("2020-01-05", "EGFR", "p.L858R").With("valueCodeableConcept", fhir.Object{"text": "Indeterminate"})
	for description, test := range map[string]struct {
		drug        string
		results     []fhir.Object
		courseCount int
	}{
		"unread target":               {"osimertinib", []fhir.Object{newTest("2020-01-05", unreadName)}, 0},
		"beside a stain":              {"osimertinib", []fhir.Object{newTest("2020-01-05", unreadName), newTest("2020-01-04", "EGFR IHC").With("valueCodeableConcept", fhir.Object{"text": "Positive"})}, 0},
		"beside a low score":          {"trastuzumab", []fhir.Object{newTest("2020-01-05", "HER2 antibody clone"), newTest("2020-01-05", "HER2 IHC").With("valueCodeableConcept", fhir.Object{"text": "1+"})}, 1},
		"mutation beside a low score": {"trastuzumab", []fhir.Object{newTest("2020-01-05", "ERBB2 mutation, Summit Labs"), newTest("2020-01-05", "HER2 IHC").With("valueCodeableConcept", fhir.Object{"text": "1+"})}, 0},
		"unread stain":                {"osimertinib", []fhir.Object{newTest("2020-01-05", "EGFR IHC").With("valueCodeableConcept", fhir.Object{"text": "2+"})}, 1},
		"corrected to negative":       {"erlotinib", []fhir.Object{unreadValue, newCorrection(unreadValue)}, 1},
		"unread name, corrected":      {"erlotinib", []fhir.Object{unread, newCorrection(unread)}, 0},
		"negative of equal status":    {"erlotinib", []fhir.Object{unreadValue, newCorrection(unreadValue).With("status", "final")}, 0},
		"another sample corrected":    {"erlotinib", []fhir.Object{unreadValue, newCorrection(newTest("2020-01-07", "EGFR mutation"))}, 0},
		"another test corrected":      {"erlotinib", []fhir.Object{unreadValue, newCorrection(newTest("2020-01-05", "EGFR T790M"))}, 0},
		"variant corrected":           {"erlotinib", []fhir.Object{indeterminate, newCorrection(indeterminate)}, 1},
		"another variant corrected":   {"erlotinib", []fhir.Object{indeterminate, newCorrection(fhir.NewVariant("2020-01-05", "EGFR", "p.T790M"))}, 0},
		"no symbol":                   {"osimertinib", []fhir.Object{unnamed}, 0},
		"no symbol, change as value":  {"osimertinib", []fhir.Object{fhir.NewObservation("69548-6", "2020-01-05", "", "EGFR L858R")}, 0},
		"no symbol, another drug":     {"cisplatin", []fhir.Object{unnamed}, 1},
		"no symbol, known target":     {"olaparib", []fhir.Object{unnamed, fhir.NewVariant("2020-01-05", "BRCA2", "p.S1982fs")}, 1},
		"no symbol, ROS1 fusion":      {"crizotinib", []fhir.Object{unnamed, newValue("ROS1 fusion", "Detected")}, 1},
		"no symbol, no variant":       {"osimertinib", []fhir.Object{fhir.NewObservation("69548-6", "2020-01-05", "", "No variants detected")}, 1},
		"comment on the block":        {"erlotinib", []fhir.Object{newValue("Comment", "The block has enough tumor for EGFR mutation testing")}, 1},
		"pair of other genes":         {"erlotinib", []fhir.Object{fhir.NewVariant("2020-01-05", "CDKN2A/B", "loss")}, 1},
		"advised test":                {"erlotinib", []fhir.Object{newValue("Comment", "Consider EGFR mutation testing")}, 1},
		"advised resistance test":     {"erlotinib", []fhir.Object{newValue("Comment", "Consider EGFR T790M testing")}, 0},
		"advice after a result":       {"erlotinib", []fhir.Object{newValue("Comment", "EGFR L858R. Consider ALK testing")}, 0},
		"another drug":                {"cisplatin", []fhir.Object{newTest("2020-01-05", unreadName)}, 1},
		"later sample":                {"osimertinib", []fhir.Object{newTest("2020-06-05", unreadName)}, 1},
		"beside a known result":       {"osimertinib", []fhir.Object{newTest("2020-01-05", unreadName), newTest("2020-01-04", "EGFR mutation")}, 1},
	} {
		result, err := readResources(t, append(test.results, fhir.NewAdministration("2020-01-10", test.drug), response)...)
		require.NoError(t, err)
		if len(result.Courses) != test.courseCount {
			t.Errorf("%s: got the courses %+v, expected %d", description, result.Courses, test.courseCount)
		} else if test.courseCount == 0 {
			requireRemark(t, result.Dropped, "MedicationAdministration/"+test.drug+"-2020-01-10", reasonUnreadTarget)
		}
	}
}

func TestUnreadTargetKeepsATherapyThatIsStandardWithoutIt(t *testing.T) {
	for _, test := range []struct {
		name, value, status string
		courseCount         int
	}{
		{"Interpretation", "KRAS wild type; may benefit from anti-EGFR therapy", "final", 1},
		{"EGFR mutation", "Not detected", "corrected", 1},
		{"EGFR mutation", "Detected (previously reported as not detected)", "corrected", 0},
	} {
		bundle := fhir.NewBundle(fhir.NewCancer("colon", "Colon adenocarcinoma"), fhir.NewPatient(fhir.PatientID), fhir.NewAdministration("2020-01-10", "cetuximab"), response,
			fhir.NewObservation("", "2020-01-05", "", test.value).With("code", fhir.Object{"text": test.name}).With("status", test.status))
		result, err := readFiles(t, map[string]string{"a.json": string(bundle.Encode())}, "a.json", "")
		require.NoError(t, err)
		if len(result.Courses) != test.courseCount {
			t.Errorf("%s: got the courses %+v, expected %d; dropped: %v", test.value, result.Courses, test.courseCount, result.Dropped)
		}
	}
}
