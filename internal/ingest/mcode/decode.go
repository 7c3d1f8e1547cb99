package mcode

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"unicode"

	jsonv2 "github.com/go-json-experiment/json"
	jsonv1 "github.com/go-json-experiment/json/v1"
)

// maxBundleDepth is the limit on bundles nested in bundles.
const maxBundleDepth = 4

// entry is a decoded resource, with its fullUrl if it is in a Bundle.
type entry struct {
	record  *record
	fullURL string
}

// envelope is any resource, a Bundle or the manifest of a bulk export.
type envelope struct {
	resource
	TransactionTime  string
	Entry, Contained json.RawMessage
}

var freeEnvelopes = sync.Pool{New: func() any { return new(envelope) }}

// fastOptions give the results of encoding/json, but stop at the first error and need no validation pass.
var fastOptions = jsonv2.JoinOptions(jsonv1.DefaultOptionsV1(), jsonv1.ReportErrorsWithLegacySemantics(false))

// unmarshal overwrites e. Elements of the same name have other types in other resources. After such a
// mismatch it decodes the remaining elements and returns the error, which matters only in a type that a chart uses.
func (e *envelope) unmarshal(document []byte) error {
	if *e = (envelope{}); jsonv2.Unmarshal(document, e, fastOptions) == nil {
		return nil
	}
	*e = envelope{}
	return json.Unmarshal(document, e)
}

// decodeDocument returns the resources that a chart uses from the JSON of one resource or of a Bundle.
func (c *Collector) decodeDocument(document []byte, fullURL string, depth int) ([]entry, error) {
	envelope := freeEnvelopes.Get().(*envelope)
	defer freeEnvelopes.Put(envelope)
	err := envelope.unmarshal(document)
	if err != nil && envelope.ResourceType == "" {
		return nil, describeJSONError(document, err)
	}
	switch envelope.ResourceType {
	case "":
		if envelope.TransactionTime != "" {
			return nil, nil // the manifest of a bulk export
		}
		return nil, errors.New("resourceType is missing, expected a FHIR resource or Bundle")
	case "Bundle":
		return c.decodeEntries(envelope.Entry, depth+1)
	}
	if !slices.Contains(usedResourceTypes, envelope.ResourceType) {
		return nil, checkUnusedResourceType(envelope.ResourceType)
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", envelope.ResourceType, describeJSONError(document, err))
	}
	if envelope.ResourceType == "Observation" && !isUsedObservation(&envelope.resource) {
		return nil, nil
	}
	parsed := &envelope.resource
	for _, date := range []string{parsed.getDate(), truncateToDate(parsed.EffectivePeriod.End)} {
		if !isValidDate(date) {
			return nil, fmt.Errorf("%s: date %.32q is not a FHIR date, expected YYYY-MM-DD", envelope.ResourceType, date)
		}
	}
	if err := parsed.checkPairSize(); err != nil {
		return nil, fmt.Errorf("%s: %w", envelope.ResourceType, err)
	}
	if id, isContained := strings.CutPrefix(parsed.MedicationReference.Reference, "#"); isContained {
		parsed.MedicationCodeableConcept = findContainedCode(envelope.Contained, id)
	}
	return []entry{{c.newRecord(parsed, fullURL), fullURL}}, nil
}

var usedResourceTypes = []string{"Observation", "Patient", "Condition", "Medication", "MedicationRequest", "MedicationAdministration", "Bundle"}

// checkUnusedResourceType refuses a name that FHIR does not allow, because skipping its resource could lose a finding.
func checkUnusedResourceType(name string) error {
	isNotLetter := func(r rune) bool { return r > unicode.MaxASCII || !unicode.IsLetter(r) }
	if strings.ContainsFunc(name, isNotLetter) || slices.ContainsFunc(usedResourceTypes, func(used string) bool { return strings.EqualFold(used, name) }) {
		return fmt.Errorf(`resourceType %.64q is not a FHIR type, expected an exact name such as "Observation"`, name)
	}
	return nil
}

func (c *Collector) decodeEntries(encoded json.RawMessage, depth int) ([]entry, error) {
	if depth > maxBundleDepth {
		return nil, fmt.Errorf("bundle nesting exceeds the limit of %d levels", maxBundleDepth)
	}
	var items []struct {
		FullURL  string
		Resource json.RawMessage
	}
	if encoded != nil && json.Unmarshal(encoded, &items) != nil {
		return nil, errors.New("entry must be an array of objects")
	}
	var entries []entry
	for index, item := range items {
		if item.Resource == nil {
			continue
		}
		decoded, err := c.decodeDocument(item.Resource, item.FullURL, depth)
		if err != nil {
			return nil, fmt.Errorf("entry[%d]: %w", index, err)
		}
		entries = append(entries, decoded...)
	}
	return entries, nil
}

// findContainedCode returns the code of the contained Medication id, or the empty concept.
func findContainedCode(encoded json.RawMessage, id string) concept {
	var contained []resource
	_ = json.Unmarshal(encoded, &contained) // a type mismatch in another resource leaves the Medication decoded
	if index := slices.IndexFunc(contained, func(item resource) bool { return item.ID == id }); index >= 0 {
		return contained[index].Code
	}
	return concept{}
}

func describeJSONError(document []byte, err error) error {
	if mismatch, ok := errors.AsType[*json.UnmarshalTypeError](err); ok {
		field := strings.TrimPrefix(mismatch.Field, "resource.") // the name of the embedded struct
		return fmt.Errorf("%s is a JSON %s, which FHIR R4 does not allow there", cmp.Or(field, "the document"), mismatch.Value)
	}
	if syntax, ok := errors.AsType[*json.SyntaxError](err); ok {
		return fmt.Errorf("invalid JSON at byte %d of %d: %w", syntax.Offset, len(document), err)
	}
	return err
}
