package mcode

import (
	"bytes"
	"cmp"
	"encoding/json"
	"slices"
	"strconv"
	"strings"

	jsonv2 "github.com/go-json-experiment/json"

	"tolvera.example/oncopool/internal/platform/lazyregexp"

	"tolvera.example/oncopool/internal/ingest/mapping"
)

// resource is the union of the elements that this package reads from FHIR R4 resources.
// The tags let the decoder find an element without folding its letter case.
//
// A json.RawMessage is an object in one resource type and an array in another. decodeList reads it when it is needed.
type resource struct {
	ResourceType      string          `json:"resourceType"`
	ID                string          `json:"id"`
	Meta              metadata        `json:"meta"`
	Extension         []extension     `json:"extension"`
	ModifierExtension []extension     `json:"modifierExtension"`
	Status            string          `json:"status"`
	Category          json.RawMessage `json:"category"`
	Subject           reference       `json:"subject"`

	// The code of any resource, and the value of an Observation
	codedValue

	// Condition
	ClinicalStatus     concept         `json:"clinicalStatus"`
	VerificationStatus concept         `json:"verificationStatus"`
	OnsetDateTime      string          `json:"onsetDateTime"`
	OnsetPeriod        period          `json:"onsetPeriod"`
	AbatementDateTime  string          `json:"abatementDateTime"`
	AbatementPeriod    period          `json:"abatementPeriod"`
	AbatementString    string          `json:"abatementString"`
	RecordedDate       string          `json:"recordedDate"`
	Stage              []stageSummary  `json:"stage"`
	BodySite           json.RawMessage `json:"bodySite"`
	Encounter          reference       `json:"encounter"`

	// Observation, MedicationAdministration and MedicationStatement
	EffectiveDateTime string            `json:"effectiveDateTime"`
	EffectiveInstant  string            `json:"effectiveInstant"`
	Issued            string            `json:"issued"`
	EffectivePeriod   period            `json:"effectivePeriod"`
	Focus             []reference       `json:"focus"`
	Specimen          specimenReference `json:"specimen"`
	DerivedFrom       []reference       `json:"derivedFrom"`
	Method            json.RawMessage   `json:"method"`
	Component         []codedValue      `json:"component"`
	HasMember         json.RawMessage   `json:"hasMember"`

	// ownResolution is the result of resolveOwnStatement, once that has run.
	ownResolution resolution

	// Procedure
	PerformedDateTime string          `json:"performedDateTime"`
	PerformedPeriod   period          `json:"performedPeriod"`
	Outcome           json.RawMessage `json:"outcome"`
	UsedCode          json.RawMessage `json:"usedCode"`

	// Medication, MedicationRequest, MedicationAdministration and MedicationStatement
	Intent                    string           `json:"intent"`
	AuthoredOn                string           `json:"authoredOn"`
	DateAsserted              string           `json:"dateAsserted"`
	DoNotPerform              bool             `json:"doNotPerform"`
	StatusReason              json.RawMessage  `json:"statusReason"`
	MedicationCodeableConcept concept          `json:"medicationCodeableConcept"`
	MedicationReference       reference        `json:"medicationReference"`
	Ingredient                []ingredient     `json:"ingredient"`
	ReasonCode                []concept        `json:"reasonCode"`
	ReasonReference           []reference      `json:"reasonReference"`
	ReportedBoolean           bool             `json:"reportedBoolean"`
	ReportedReference         reference        `json:"reportedReference"`
	InformationSource         reference        `json:"informationSource"`
	Request                   json.RawMessage  `json:"request"`
	BasedOn                   json.RawMessage  `json:"basedOn"`
	PartOf                    json.RawMessage  `json:"partOf"`
	Requester                 json.RawMessage  `json:"requester"`
	Note                      json.RawMessage  `json:"note"`
	Dosage                    json.RawMessage  `json:"dosage"`
	DosageInstruction         []dosage         `json:"dosageInstruction"`
	DispenseRequest           *dispenseRequest `json:"dispenseRequest"`
	// containedOrders holds the contained MedicationRequests on which the resource is based, nearest first.
	containedOrders []*resource

	// Specimen and Encounter
	Identifier          json.RawMessage `json:"identifier"`
	AccessionIdentifier json.RawMessage `json:"accessionIdentifier"`
	Type                json.RawMessage `json:"type"`
	Collection          collection      `json:"collection"`
	Period              period          `json:"period"`
	Hospitalization     json.RawMessage `json:"hospitalization"`
}

// decodeList decodes an element that is one object or an array. An absent element gives no item.
func decodeList[T any](encoded json.RawMessage) []T {
	if bytes.HasPrefix(encoded, []byte("{")) {
		encoded = slices.Concat([]byte("["), encoded, []byte("]"))
	}
	var items []T
	if len(encoded) > 0 && jsonv2.Unmarshal(encoded, &items, fastOptions) != nil {
		items = nil
		_ = json.Unmarshal(encoded, &items) // the syntax is valid, and a type mismatch leaves the other elements decoded
	}
	return items
}

type metadata struct {
	Profile     []string `json:"profile"`
	LastUpdated string   `json:"lastUpdated"`
	VersionID   string   `json:"versionId"`
	Security    []coding `json:"security"`
	Tag         []coding `json:"tag"`
}

func (m *metadata) hasLabel(codes ...string) bool {
	return concept{Coding: m.Security}.hasCode(codes...) || concept{Coding: m.Tag}.hasCode(codes...)
}

// isTestData reports whether the resource has HL7's label for test data or for training.
func (m *metadata) isTestData() bool { return m.hasLabel("HTEST", "TRAIN") }

type collection struct {
	CollectedDateTime string  `json:"collectedDateTime"`
	CollectedPeriod   period  `json:"collectedPeriod"`
	BodySite          concept `json:"bodySite"`
}

type extension struct {
	URL                  string      `json:"url"`
	ValueCodeableConcept concept     `json:"valueCodeableConcept"`
	ValueDateTime        string      `json:"valueDateTime"`
	ValueDate            string      `json:"valueDate"`
	ValueCoding          *coding     `json:"valueCoding"`
	ValueCode            string      `json:"valueCode"`
	ValueString          string      `json:"valueString"`
	ValueBoolean         *bool       `json:"valueBoolean"`
	Extension            []extension `json:"extension"`
}

func (e *extension) getValue() concept {
	switch {
	case e.ValueCoding != nil:
		return concept{Coding: []coding{*e.ValueCoding}}
	case e.ValueBoolean != nil:
		return concept{Text: strconv.FormatBool(*e.ValueBoolean)}
	}
	return concept{e.ValueCodeableConcept.Coding, cmp.Or(e.ValueCodeableConcept.Text, e.ValueCode, e.ValueString)}
}

type stageSummary struct {
	Summary concept `json:"summary"`
	Type    concept `json:"type"`
}

type period struct {
	Start string `json:"start"`
	End   string `json:"end"`
}

// codedValue is the code and the value of an Observation or of a component.
type codedValue struct {
	Code                 concept         `json:"code"`
	ValueCodeableConcept concept         `json:"valueCodeableConcept"`
	ValueString          string          `json:"valueString"`
	ValueBoolean         *bool           `json:"valueBoolean"`
	ValueQuantity        json.RawMessage `json:"valueQuantity"`
	ValueInteger         json.RawMessage `json:"valueInteger"`
	ValueRange           json.RawMessage `json:"valueRange"`
	ValueDateTime        string          `json:"valueDateTime"`
	DataAbsentReason     json.RawMessage `json:"dataAbsentReason"`
	Interpretation       []concept       `json:"interpretation"`
}

type reference struct {
	Reference string `json:"reference"`
	Display   string `json:"display"`
}

type specimenReference struct {
	// localID is the id of a contained Specimen.
	localID    string
	Reference  string          `json:"reference"`
	Display    string          `json:"display"`
	Identifier json.RawMessage `json:"identifier"`
}

type coding struct {
	System  string `json:"system"`
	Code    string `json:"code"`
	Display string `json:"display"`
}

type concept struct {
	Coding []coding `json:"coding"`
	Text   string   `json:"text"`
}

func (c concept) hasCode(codes ...string) bool {
	return slices.ContainsFunc(c.Coding, func(item coding) bool { return slices.Contains(codes, item.Code) })
}

func (c concept) hasSystem(name string) bool {
	return slices.ContainsFunc(c.Coding, func(item coding) bool { return strings.Contains(item.System, name) })
}

func (c concept) isEmpty() bool {
	return c.Text == "" && !slices.ContainsFunc(c.Coding, func(item coding) bool { return item.Code != "" || item.Display != "" })
}

// semanticTag matches the suffix of a SNOMED CT fully specified name.
var semanticTag = lazyregexp.New(` \((disorder|finding|qualifier value|morphologic abnormality|product|substance)\)$`)

// appendName appends name without its semantic tag, unless it is empty.
func appendName(names []string, name string) []string {
	name = strings.TrimSpace(name)
	if strings.HasSuffix(name, ")") {
		name = semanticTag.ReplaceAllString(name, "")
	}
	if name == "" {
		return names
	}
	return append(names, name)
}

func (c concept) toTerm() mapping.Term {
	var term mapping.Term
	for _, item := range c.Coding {
		if item.Code != "" {
			term.Codes = append(term.Codes, item.Code)
		}
		if strings.Contains(strings.ToLower(item.System), "oncotree") {
			term.Names = appendName(term.Names, item.Code)
		}
		term.Names = appendName(term.Names, item.Display)
	}
	term.Names = appendName(term.Names, c.Text)
	return term
}

// joinNames returns the names of concepts as one text.
func joinNames(concepts ...concept) string {
	var names []string
	for _, item := range concepts {
		names = append(names, item.toTerm().Names...)
	}
	return strings.Join(names, "\n")
}

func hasAnyCode(concepts []concept, codes ...string) bool {
	return slices.ContainsFunc(concepts, func(item concept) bool { return item.hasCode(codes...) })
}

func (r *codedValue) getValue() concept {
	if r.ValueBoolean != nil {
		return concept{Text: strconv.FormatBool(*r.ValueBoolean)}
	}
	return concept{r.ValueCodeableConcept.Coding, cmp.Or(r.ValueCodeableConcept.Text, r.ValueString)}
}

func (r *resource) hasProfile(namePrefix string) bool {
	return slices.ContainsFunc(r.Meta.Profile, func(url string) bool { return strings.Contains(url, "/"+namePrefix) })
}

func (r *resource) getExtension(name string) (value concept, dateTime string) {
	for _, extension := range r.Extension {
		if strings.HasSuffix(extension.URL, "/"+name) {
			return extension.ValueCodeableConcept, extension.ValueDateTime
		}
	}
	return concept{}, ""
}

// listComponents returns the values of the components that have one of codes.
func (r *resource) listComponents(codes ...string) []concept {
	var values []concept
	for _, component := range r.Component {
		if component.Code.hasCode(codes...) {
			values = append(values, component.getValue())
		}
	}
	return values
}

// isVoid reports whether the resource records something that was retracted or did not occur.
func (r *resource) isVoid() bool {
	switch r.Status {
	case "entered-in-error", "cancelled", "draft", "not-done", "registered", "not-taken", "intended", "preparation":
		return true
	}
	return r.DoNotPerform || r.Intent == "proposal" || r.Intent == "plan" && !r.isReported() || r.Intent == "option" ||
		r.VerificationStatus.hasCode("entered-in-error", "refuted", "unconfirmed", "provisional", "differential")
}

// isReported reports whether the resource is a secondary record of a medication. US Core gives such a record the intent plan.
func (r *resource) isReported() bool {
	return r.ReportedBoolean || r.ReportedReference != (reference{})
}

// usableStatuses holds the other codes that FHIR R4 defines for the status of an Observation or a medication.
var usableStatuses = []string{"", "final", "preliminary", "amended", "corrected", "unknown", "active", "on-hold", "completed", "stopped", "in-progress"}

func (r *codedValue) hasNumericValue() bool {
	return len(r.ValueQuantity)+len(r.ValueInteger)+len(r.ValueRange) > 0
}

// hasCodedValue reports whether an Observation has a concept, a text or a Boolean as its value.
func (r *codedValue) hasCodedValue() bool {
	return len(r.ValueCodeableConcept.Coding) > 0 || r.ValueCodeableConcept.Text != "" || r.ValueString != "" || r.ValueBoolean != nil
}
