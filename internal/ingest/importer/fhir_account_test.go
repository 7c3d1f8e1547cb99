package importer

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"tolvera.example/oncopool/internal/ingest/mcode"
	fhir "tolvera.example/oncopool/internal/ingest/mcode/mcodetest"
	"tolvera.example/oncopool/internal/testbed/require"
)

const (
	snomedSystem = "http://snomed.info/sct"
	localSystem  = "https://hospital.example/codes"
	miiPrefix    = "https://www.medizininformatik-initiative.de/fhir/ext/modul-onko/CodeSystem/mii-cs-onko-"
	icd10System  = "http://fhir.de/CodeSystem/bfarm/icd-10-gm"
	vitalSystem  = "https://www.medizininformatik-initiative.de/fhir/core/modul-person/CodeSystem/Vitalstatus"
	icdOSystem   = "http://terminology.hl7.org/CodeSystem/icd-o-3"
)

type resourceList = []fhir.Object

func newCoded(system string, codes ...string) fhir.Object {
	var codings resourceList
	for _, code := range codes {
		codings = append(codings, fhir.Object{"system": system, "code": code})
	}
	return fhir.Object{"coding": codings}
}

func newRecord(resourceType, id string) fhir.Object {
	return fhir.Object{"resourceType": resourceType, "id": id, "subject": fhir.Object{"reference": "Patient/p"}}
}

func newCodedObservation(date string, code, value fhir.Object) fhir.Object {
	return newRecord("Observation", fmt.Sprint(date, code, value)).With("status", "final").
		With("effectiveDateTime", date).With("code", code).With("valueCodeableConcept", value)
}

func newExtension(name, valueKey string, value any) resourceList {
	return resourceList{{"url": "https://hospital.example/StructureDefinition/" + name, valueKey: value}}
}

func newTherapy(start, relationToSurgery string) fhir.Object {
	relation := newCoded(miiPrefix+"therapie-stellungzurop", relationToSurgery)
	return newRecord("Procedure", start).With("status", "completed").
		With("performedPeriod", fhir.Object{"start": start}).
		With("code", newCoded(miiPrefix+"therapie-typ", "CH")).
		With("extension", newExtension("stellungzurop", "valueCodeableConcept", relation))
}

func newATCStatement(start, end string, codes ...string) fhir.Object {
	return newRecord("MedicationStatement", start).With("status", "completed").
		With("effectivePeriod", fhir.Object{"start": start, "end": end}).
		With("medicationCodeableConcept", newCoded("http://fhir.de/CodeSystem/bfarm/atc", codes...))
}

// accountCase changes a chart with a lung cancer of stage II, carboplatin from 2020-01-10 and a visit on day 250.
type accountCase struct {
	// resources replace those of the chart that have their type and id.
	resources resourceList
	mapping   string
	// expected lists the courses as requireRegimens does, and expectedItems the review items. Both are joined by ";".
	expected, expectedItems string
}

const unchangedCourse = "LUNG II/1 carboplatin ?SS []"

var (
	accountPatient = fhir.NewPatient("p")
	accountCancer  = newRecord("Condition", "c").With("code", newCoded(icd10System, "C34.1"))
	accountDose    = newATCStatement("2020-01-10", "2020-03-10", "L01XA02")
)

func runAccountCases(t *testing.T, cases map[string]accountCase) {
	t.Helper()
	chart := resourceList{
		accountPatient, accountCancer, accountDose,
		newCodedObservation("2019-06-01", newCoded(snomedSystem, "399390009"), fhir.NewConcept("IIB", "Stadium IIB")),
		newRecord("Encounter", "e").With("status", "finished").With("period", fhir.Object{"start": "2020-09-16"}),
	}
	for name, test := range cases {
		t.Run(name, func(t *testing.T) {
			kept := slices.DeleteFunc(slices.Clone(chart), func(original fhir.Object) bool {
				return slices.ContainsFunc(test.resources, func(added fhir.Object) bool {
					return added["resourceType"] == original["resourceType"] && added["id"] == original["id"]
				})
			})
			files := map[string]string{"a.json": string(fhir.NewBundle(append(kept, test.resources...)...).Encode())}
			result, err := readFiles(t, files, "a.json", test.mapping)
			requireRegimens(t, result, err, strings.FieldsFunc(test.expected, func(r rune) bool { return r == ';' })...)
			var keys []string
			for _, entry := range result.ReviewEntries {
				keys = append(keys, entry.Key)
			}
			require.Equal(t, strings.Join(keys, ";"), test.expectedItems)
		})
	}
}

func TestDeathOutsideThePatientIsCountedOrReviewed(t *testing.T) {
	const failed, unknown = "LUNG II/1 carboplatin ?SF []", "LUNG II/1 carboplatin ?S? []"
	newVitalStatus := func(date, code string) resourceList {
		value := newCoded(vitalSystem, code)
		return resourceList{newCodedObservation(date, newCoded("http://loinc.org", "67162-8"), value)}
	}
	cause := newCodedObservation("2021-06-01", newCoded(snomedSystem, "184305005"), nil)
	local := newCodedObservation("2020-11-01", newCoded(localSystem, "VS"), newCoded(localSystem, "2"))
	extended := resourceList{accountPatient.With("extension", newExtension("sterbedatum", "valueDate", "2020-11-01"))}
	discharge := resourceList{newRecord("Encounter", "stay").With("status", "finished").
		With("hospitalization", fhir.Object{"dischargeDisposition": newCoded(localSystem, "07")})}
	newGermanDischarge := func(code string) resourceList {
		const system = "http://fhir.de/CodeSystem/dkgev/EntlassungsgrundErsteUndZweiteStelle"
		reason := fhir.Object{"system": system, "code": code}
		parts := resourceList{{"url": "ErsteUndZweiteStelle", "valueCoding": reason}}
		disposition := fhir.Object{"extension": newExtension("Entlassungsgrund", "extension", parts)}
		return resourceList{discharge[0].With("hospitalization", fhir.Object{"dischargeDisposition": disposition})}
	}
	causeCondition := newRecord("Condition", "cause").With("code", newCoded(icd10System, "I21.9")).
		With("category", resourceList{newCoded(snomedSystem, "16100001")}).With("onsetDateTime", "2020-02-01")
	runAccountCases(t, map[string]accountCase{
		"lost":                   {resources: newVitalStatus("2021-06-01", "A"), expected: unknown},
		"declared lost":          {resources: resourceList{local}, mapping: `codes."VS: 2" = "lost"`, expected: unknown},
		"German discharge":       {resources: newGermanDischarge("01"), expected: unchangedCourse},
		"German death":           {resources: newGermanDischarge("07"), expected: unknown},
		"undated cause of death": {resources: resourceList{causeCondition}, expected: unknown},
		"recorded cause of death": {
			resources: resourceList{causeCondition.With("recordedDate", "2020-11-01")}, expected: failed,
		},
		"ECOG 5": {
			resources: resourceList{newCodedObservation("2020-11-01", newCoded("http://loinc.org", "89247-1"), nil).
				With("valueInteger", 5)},
			expected: failed, expectedItems: "5",
		},
		"control":                  {expected: unchangedCourse},
		"dead before the landmark": {resources: newVitalStatus("2020-11-01", "T"), expected: failed},
		"dead by a later day":      {resources: newVitalStatus("2021-06-01", "T"), expected: unknown},
		"alive":                    {resources: newVitalStatus("2021-06-01", "L"), expected: unchangedCourse},
		"death after the landmark": {resources: resourceList{cause}, expected: unchangedCourse},
		"retracted death": {
			resources: resourceList{newVitalStatus("2020-11-01", "T")[0].With("status", "entered-in-error")},
			expected:  unchangedCourse,
		},
		"unread, after the last contact": {resources: resourceList{local}, expected: unknown, expectedItems: "VS: 2"},
		"unread, at the last contact": {
			resources: resourceList{local.With("effectiveDateTime", "2020-09-16")},
			expected:  unchangedCourse, expectedItems: "VS: 2",
		},
		"declared death": {resources: resourceList{local}, mapping: `codes."VS: 2" = "death"`, expected: failed},
		"declared harmless": {
			resources: resourceList{local}, mapping: `codes.VS = "ignore"`, expected: unchangedCourse,
		},
		"declared unknown":   {resources: resourceList{local}, mapping: `codes.VS = "unknown"`, expected: unknown},
		"unread extension":   {resources: extended, expected: unchangedCourse, expectedItems: "sterbedatum"},
		"declared extension": {resources: extended, mapping: `codes.sterbedatum = "death"`, expected: failed},
		"unread discharge": {
			resources: discharge, expected: unchangedCourse, expectedItems: "dischargeDisposition: 07",
		},
		"declared discharge": {
			resources: discharge, mapping: `codes."dischargeDisposition: 07" = "death"`, expected: unknown,
		},
	})
}

func TestTumorFactOutsideMCODEIsCountedOrReviewed(t *testing.T) {
	const unstaged, refined = "LUNG /1 carboplatin ?SS []", "LUAD II/1 carboplatin ?SS []"
	site := newCodedObservation("2019-12-01", newCoded(snomedSystem, "385421009"),
		newCoded(miiPrefix+"fernmetastasen", "HEP"))
	newAssessment := func(date, code string) fhir.Object {
		value := newCoded(miiPrefix+"verlauf-gesamtbeurteilung", code)
		return newCodedObservation(date, newCoded(snomedSystem, "396432002"), value)
	}
	newDistantStatus := func(code string) resourceList {
		return resourceList{newAssessment("2019-12-01", "U").With("component", resourceList{{
			"code":                 newCoded(snomedSystem, "399608002"),
			"valueCodeableConcept": newCoded(miiPrefix+"verlauf-fernmetastasen", code),
		}})}
	}
	newMorphology := func(code string) fhir.Object {
		return newCodedObservation("2019-06-01", newCoded("http://loinc.org", "59847-4"), newCoded(icdOSystem, code))
	}
	histology := newExtension("histologie", "valueCodeableConcept", newCoded(icdOSystem, "8140/3"))
	recist := resourceList{newCodedObservation("2020-03-01", fhir.Object{"text": "RECIST"},
		fhir.Object{"text": "Partial response"})}
	condition := resourceList{newRecord("Condition", "m").With("code", fhir.Object{"text": "Leberfiliae"})}
	variant := newCodedObservation("2019-06-01", newCoded("http://loinc.org", "69548-6"), nil).
		With("note", resourceList{{"text": "BRAF V600E"}}).
		With("interpretation", resourceList{newCoded(miiPrefix+"genetische-variante-auspraegung", "M")})
	runAccountCases(t, map[string]accountCase{
		"unread diagnosis": {
			resources:     resourceList{accountCancer.With("code", fhir.Object{"text": "Lungenkrebs"})},
			expectedItems: "Lungenkrebs;Lungenkrebs",
		},
		"metastasis":          {resources: resourceList{site}, expected: unstaged},
		"spread in component": {resources: newDistantStatus("R"), expected: unstaged},
		"denied in component": {resources: newDistantStatus("K"), expected: unchangedCourse},
		"unread Condition":    {resources: condition, expected: unchangedCourse, expectedItems: "Leberfiliae"},
		"declared Condition":  {resources: condition, mapping: `codes.Leberfiliae = "metastasis"`, expected: unstaged},
		"response": {
			resources: resourceList{newAssessment("2020-03-01", "T")}, expected: "LUNG II/1 carboplatin SSS []",
		},
		"divergent response": {
			resources: resourceList{newAssessment("2020-03-01", "D")}, expectedItems: "D",
		},
		"unread response": {
			resources: recist, expected: unchangedCourse, expectedItems: "RECIST: Partial response",
		},
		"declared response": {
			resources: recist, mapping: `codes.RECIST = "response"`, expected: "LUNG II/1 carboplatin SSS []",
		},
		"morphology extension": {
			resources: resourceList{accountCancer.With("extension", histology)}, expected: refined,
		},
		"morphology Observation": {
			resources: resourceList{newMorphology("8010/3"), newMorphology("8140/3")}, expected: refined,
		},
		"two morphologies": {
			resources: resourceList{newMorphology("8070/3"), newMorphology("8140/3")}, expected: unchangedCourse,
		},
		"registry variant": {
			resources: resourceList{variant}, expected: "LUNG II/1 carboplatin ?SS [BRAF:V600E]",
		},
		"unread type": {
			resources: resourceList{newRecord("ClinicalImpression", "i")},
			expected:  unchangedCourse, expectedItems: "ClinicalImpression *",
		},
	})
}

func TestTherapyGivesItsSettingOrIsATreatment(t *testing.T) {
	const replaced = "LUNG II/1 carboplatin ?FS []"
	part := accountDose.With("partOf", fhir.NewReferences("Procedure/2020-01-10"))
	next := newTherapy("2020-05-01", "O")
	local := newRecord("Procedure", "x").With("performedDateTime", "2020-05-01").
		With("code", newCoded(localSystem, "SACT"))
	surgery := newTherapy("2020-01-10", "A").With("code", newCoded("http://fhir.de/CodeSystem/bfarm/ops", "5-324.a1"))
	withIntent := func(value string) resourceList {
		return resourceList{accountDose.With("extension", newExtension("intent", "valueCode", value))}
	}
	intent := newCodedObservation("2020-01-05", newCoded(snomedSystem, "395077000"), newCoded(snomedSystem, "373846009"))
	runAccountCases(t, map[string]accountCase{
		"adjuvant parent": {resources: resourceList{part, newTherapy("2020-01-10", "A")}},
		"other parent": {
			resources: resourceList{part, newTherapy("2020-01-10", "O")}, expected: unchangedCourse,
		},
		"local therapy": {
			resources: resourceList{next, newATCStatement("2020-05-01", "", "L01DC03").
				With("dosage", resourceList{{"route": fhir.Object{"text": "intravesical"}}})},
			expected: unchangedCourse,
		},
		"adjuvant by date":     {resources: resourceList{newTherapy("2020-01-08", "A")}},
		"adjuvant surgery":     {resources: resourceList{part, surgery}, expected: unchangedCourse},
		"adjuvant Observation": {resources: resourceList{intent}},
		"absent parent": {
			resources: resourceList{part}, expectedItems: "partOf a Procedure that the export lacks",
		},
		"declared parent": {
			resources: resourceList{part}, mapping: `reasons."partOf a Procedure that the export lacks" = "cancer"`,
			expected: unchangedCourse,
		},
		"unread intent":        {resources: withIntent("7"), expected: unchangedCourse, expectedItems: "intent: 7"},
		"intent with the word": {resources: withIntent("adjuvant"), expectedItems: "intent: adjuvant"},
		"declared intent":      {resources: withIntent("7"), mapping: `codes."intent: 7" = "adjuvant"`},
		"therapy without drug": {resources: resourceList{next}, expected: replaced},
		"therapy not done":     {resources: resourceList{next.With("status", "not-done")}, expected: unchangedCourse},
		"cycle of the drug":    {resources: resourceList{newTherapy("2020-03-01", "O")}, expected: unchangedCourse},
		"unread Procedure":     {resources: resourceList{local}, expected: unchangedCourse, expectedItems: "SACT"},
		"declared Procedure": {
			resources: resourceList{local}, mapping: `codes.SACT = "treatment"`, expected: replaced,
		},
		"possibly a later cycle": {
			resources: resourceList{newATCStatement("2020-01-10", "", "L01XA02"), next},
			expected:  "LUNG II/1 carboplatin ??S []",
		},
		"protocol as the drug": {
			resources: resourceList{next.With("usedCode", resourceList{{"text": "Docetaxel"}})},
			expected:  replaced + ";LUNG II/2 docetaxel ?S? []",
		},
		"codes of a combination": {
			resources: resourceList{newATCStatement("2020-01-10", "", "L01XA02", "L01XC18", "L01FF02", "A04AA01")},
			expected:  "LUNG II/1 carboplatin+pembrolizumab ?SS []",
		},
		"supportive code": {
			resources: resourceList{newATCStatement("2020-05-01", "", "A04AA01")}, expected: unchangedCourse,
		},
		"unlisted code": {
			resources: resourceList{newATCStatement("2020-05-01", "", "L01XX99")},
			expected:  replaced, expectedItems: "L01XX99",
		},
	})
}

func TestThousandsOfLaboratoryCodesNeedAtMostOneEntry(t *testing.T) {
	resources := resourceList{}
	for index := range 2000 {
		result := newCodedObservation("2021-03-01", newCoded(localSystem, fmt.Sprint("L", index)), nil).
			With("category", resourceList{fhir.NewConcept("laboratory", "")})
		if index%10 == 0 {
			resources = append(resources, result.With("valueString", "cloudy"))
		} else {
			resources = append(resources, result.With("valueQuantity", fhir.Object{"value": index, "unit": "g/l"}))
		}
	}
	resources = append(resources, accountPatient, accountCancer, accountDose)
	files := map[string]string{"a.json": string(fhir.NewBundle(resources...).Encode())}
	for entry, expectedCount := range map[string]int{
		"": 201,
		`codes."Observation category laboratory" = "ignore"`:  0,
		`codes."Observation category laboratory" = "unknown"`: 0,
	} {
		result, err := readFiles(t, files, "a.json", entry)
		requireRegimens(t, result, err, "LUNG /1 carboplatin ?SS []")
		require.NoError(t, result.CheckImportable())
		require.Equal(t, len(result.ReviewEntries), expectedCount)
		if expectedCount > 0 {
			require.Equal(t, result.ReviewEntries[0].Key, "Observation category laboratory")
		}
	}
}

func TestRequestWithoutAReadTypeGetsANote(t *testing.T) {
	result, err := readFiles(t, map[string]string{
		"a.json":               string(fhir.NewBundle(accountPatient, accountCancer).Encode()),
		mcode.ManifestFileName: `{"transactionTime": "2021", "request": "$export?_type=Patient,Condition"}`,
	}, "", "")
	require.NoError(t, err)
	requireRemark(t, result.Notes, "MedicationStatement", "requested without MedicationStatement")
}

func TestPatientWithTooManyTherapiesIsDropped(t *testing.T) {
	resources := resourceList{accountPatient, accountCancer, accountDose}
	for index := range 5001 {
		resources = append(resources, newTherapy("2020-05-01", "O").With("id", fmt.Sprint(index)))
	}
	result, err := readFiles(t, map[string]string{"a.json": string(fhir.NewBundle(resources...).Encode())}, "", "")
	require.NoError(t, err)
	requireRemark(t, result.Dropped, "Patient/p", "limit of 5000")
}
