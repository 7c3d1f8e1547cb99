package mcode

import (
	"cmp"
	"regexp"
	"slices"
	"strings"
	"time"

	"tolvera.example/oncopool/internal/ingest/mapping"
)

// resource is the union of the elements that this package reads from FHIR R4 resources.
// The tags let the decoder find an element without folding its letter case.
type resource struct {
	ResourceType string      `json:"resourceType"`
	ID           string      `json:"id"`
	Meta         metadata    `json:"meta"`
	Extension    []extension `json:"extension"`
	Status       string      `json:"status"`
	Code         concept     `json:"code"`
	Subject      reference   `json:"subject"`

	// Condition
	ClinicalStatus     concept        `json:"clinicalStatus"`
	VerificationStatus concept        `json:"verificationStatus"`
	OnsetDateTime      string         `json:"onsetDateTime"`
	RecordedDate       string         `json:"recordedDate"`
	Stage              []stageSummary `json:"stage"`

	// Observation and MedicationAdministration
	EffectiveDateTime    string      `json:"effectiveDateTime"`
	EffectiveInstant     string      `json:"effectiveInstant"`
	Issued               string      `json:"issued"`
	EffectivePeriod      period      `json:"effectivePeriod"`
	Focus                []reference `json:"focus"`
	ValueCodeableConcept concept     `json:"valueCodeableConcept"`
	ValueString          string      `json:"valueString"`
	Interpretation       []concept   `json:"interpretation"`
	Component            []component `json:"component"`

	// MedicationRequest and MedicationAdministration
	Intent                    string      `json:"intent"`
	AuthoredOn                string      `json:"authoredOn"`
	DoNotPerform              bool        `json:"doNotPerform"`
	MedicationCodeableConcept concept     `json:"medicationCodeableConcept"`
	MedicationReference       reference   `json:"medicationReference"`
	ReasonReference           []reference `json:"reasonReference"`
}

type metadata struct {
	Profile     []string `json:"profile"`
	LastUpdated string   `json:"lastUpdated"`
}

type extension struct {
	URL                  string  `json:"url"`
	ValueCodeableConcept concept `json:"valueCodeableConcept"`
	ValueDateTime        string  `json:"valueDateTime"`
}

type stageSummary struct {
	Summary concept `json:"summary"`
}

type period struct {
	Start string `json:"start"`
	End   string `json:"end"`
}

type component struct {
	Code                 concept `json:"code"`
	ValueCodeableConcept concept `json:"valueCodeableConcept"`
	ValueString          string  `json:"valueString"`
}

type reference struct {
	Reference string `json:"reference"`
	Display   string `json:"display"`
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

// semanticTag matches the suffix of a SNOMED CT fully specified name.
var semanticTag = regexp.MustCompile(` \((disorder|finding|qualifier value|morphologic abnormality|product|substance)\)$`)

// appendName appends name without its semantic tag, unless it is empty.
func appendName(names []string, name string) []string {
	if name = strings.TrimSpace(name); strings.HasSuffix(name, ")") {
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

func (r *resource) getValue() concept {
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
			value := component.ValueCodeableConcept
			value.Text = cmp.Or(value.Text, component.ValueString)
			values = append(values, value)
		}
	}
	return values
}

// getDate returns the clinically relevant date of the resource.
func (r *resource) getDate() string {
	_, assertedDate := r.getExtension("condition-assertedDate")
	return truncateToDate(cmp.Or(r.EffectiveDateTime, r.EffectiveInstant, r.EffectivePeriod.Start, r.Issued,
		r.AuthoredOn, r.OnsetDateTime, assertedDate, r.RecordedDate))
}

func truncateToDate(dateTime string) string {
	date, _, _ := strings.Cut(dateTime, "T")
	return date
}

// isValidDate reports whether date is empty, YYYY, YYYY-MM or YYYY-MM-DD.
func isValidDate(date string) bool {
	_, err := time.Parse(time.DateOnly[:min(len(date), len(time.DateOnly))], date)
	return err == nil && slices.Contains([]int{0, 4, 7, 10}, len(date))
}

// isVoid reports whether the resource records something that was retracted or did not occur.
func (r *resource) isVoid() bool {
	switch r.Status {
	case "entered-in-error", "cancelled", "draft", "not-done", "registered":
		return true
	}
	return r.DoNotPerform || r.Intent == "proposal" || r.Intent == "plan" || r.Intent == "option" ||
		r.VerificationStatus.hasCode("entered-in-error", "refuted", "unconfirmed", "provisional", "differential")
}
