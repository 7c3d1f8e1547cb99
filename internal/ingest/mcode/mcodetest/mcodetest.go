// Package mcodetest builds small mCODE resources for tests.
package mcodetest

import (
	"encoding/json"
	"maps"
)

// Object is a JSON object.
type Object map[string]any

// With returns a copy of o with the member key set to value.
func (o Object) With(key string, value any) Object {
	copied := maps.Clone(o)
	copied[key] = value
	return copied
}

// Encode returns o as JSON.
func (o Object) Encode() []byte {
	data, err := json.Marshal(o)
	if err != nil {
		panic(err)
	}
	return data
}

// NewConcept returns a CodeableConcept with one coding.
func NewConcept(code, display string) Object {
	return Object{"coding": []Object{{"code": code, "display": display}}}
}

// NewReferences returns a list with one reference.
func NewReferences(key string) []Object { return []Object{{"reference": key}} }

// NewBundle returns a search result that holds resources.
func NewBundle(resources ...Object) Object {
	entries := []Object{}
	for _, resource := range resources {
		entries = append(entries, Object{"resource": resource})
	}
	return Object{"resourceType": "Bundle", "type": "searchset", "entry": entries}
}

// PatientID is the subject of every resource.
const PatientID = "patient-4711"

func newResource(resourceType, id, profileName string) Object {
	return Object{"resourceType": resourceType, "id": id, "subject": Object{"reference": "Patient/" + PatientID},
		"meta": Object{"profile": []string{"http://hl7.org/fhir/us/mcode/StructureDefinition/mcode-" + profileName}}}
}

// NewCancer returns a primary cancer condition whose id is its code.
func NewCancer(code, display string) Object {
	return newResource("Condition", code, "primary-cancer-condition").With("code", NewConcept(code, display))
}

// NewProblem returns an entry of the problem list without an mCODE profile, whose id is its ICD-10-CM code.
func NewProblem(code, display string) Object {
	return newResource("Condition", code, "").With("meta", nil).With("category", []Object{NewConcept("problem-list-item", "")}).
		With("code", Object{"coding": []Object{{"system": "http://hl7.org/fhir/sid/icd-10-cm", "code": code, "display": display}}})
}

// NewVisitDiagnosis returns the diagnosis of an encounter.
func NewVisitDiagnosis(date, code, display string) Object {
	return NewProblem(code, display).With("id", code+"-"+date).With("category", []Object{NewConcept("encounter-diagnosis", "")}).With("recordedDate", date)
}

// NewPatient returns a Patient.
func NewPatient(id string) Object { return Object{"resourceType": "Patient", "id": id} }

// NewMetastasis returns a secondary cancer condition.
func NewMetastasis(date string) Object {
	return newResource("Condition", "metastasis", "secondary-cancer-condition").With("onsetDateTime", date)
}

// NewObservation returns a final observation with a coded value.
func NewObservation(code, date, valueCode, valueDisplay string) Object {
	return newResource("Observation", code+"-"+date+"-"+valueCode, "observation").With("status", "final").
		With("code", NewConcept(code, "")).With("effectiveDateTime", date).With("valueCodeableConcept", NewConcept(valueCode, valueDisplay))
}

// NewStageGroup returns a clinical TNM stage group.
func NewStageGroup(date, stage string) Object {
	return NewObservation("399537006", date, "stage", "American Joint Committee on Cancer stage "+stage+" (qualifier value)")
}

// NewDiseaseStatus returns a cancer disease status.
func NewDiseaseStatus(date, display string) Object {
	return NewObservation("97509-4", date, display, display)
}

// NewComponent returns an observation component with a coded value.
func NewComponent(code, valueCode, valueDisplay string) Object {
	return Object{"code": NewConcept(code, ""), "valueCodeableConcept": NewConcept(valueCode, valueDisplay)}
}

// NewVariant returns a present genomic variant with an HGVS protein change.
func NewVariant(date, gene, change string) Object {
	return NewObservation("69548-6", date, "LA9633-4", "Present").With("id", gene+"-"+date+"-"+change).
		With("component", []Object{NewComponent("48018-6", "HGNC:1", gene), NewComponent("48005-3", "NP_1.1:"+change, "")})
}

// NewAdministration returns a completed administration of a cancer-related drug.
func NewAdministration(date, drug string) Object {
	return newResource("MedicationAdministration", drug+"-"+date, "cancer-related-medication-administration").With("status", "completed").
		With("effectiveDateTime", date).With("medicationCodeableConcept", Object{"text": drug})
}

// NewOrder returns an active order of a cancer-related drug, whose id is "order".
func NewOrder(date, drug string) Object {
	return newResource("MedicationRequest", "order", "cancer-related-medication-request").With("status", "active").With("intent", "order").
		With("authoredOn", date).With("medicationCodeableConcept", Object{"text": drug})
}
