// Package mcode reads FHIR R4 resources that follow the mCODE profiles into one
// chart per patient. The importer and the CDS Hooks service share it.
package mcode

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"tolvera.example/oncopool/internal/mapping"
)

// maxBundleDepth is the limit on bundles nested in bundles.
const maxBundleDepth = 4

// Collector accumulates resources in any order, and keeps only those that a chart uses.
type Collector struct {
	mapping *mapping.Mapping
	// resources is indexed by "Type/id", so a resource that is exported twice counts once.
	resources map[string]*resource
	keysByURL map[string]string // a bundle entry's fullUrl to its key
}

// NewCollector returns an empty collector that translates terms with m.
func NewCollector(m *mapping.Mapping) *Collector {
	return &Collector{mapping: m, resources: map[string]*resource{}, keysByURL: map[string]string{}}
}

// AddDocument adds the JSON of one resource or of a Bundle.
func (c *Collector) AddDocument(document []byte) error { return c.addDocument(document, "", 0) }

func (c *Collector) addDocument(document []byte, fullURL string, depth int) error {
	// Elements of the same name have other types in other resources, so the type is decoded first.
	var envelope struct {
		ResourceType, ID, TransactionTime string
		Entry, Contained                  json.RawMessage
	}
	if err := json.Unmarshal(document, &envelope); err != nil {
		return describeJSONError(document, err)
	}
	switch envelope.ResourceType {
	case "":
		if envelope.TransactionTime != "" {
			return nil // the manifest of a bulk export
		}
		return errors.New("resourceType is missing, expected a FHIR resource or Bundle")
	case "Bundle":
		return c.addEntries(envelope.Entry, depth+1)
	case "Patient", "Condition", "Observation", "Medication", "MedicationRequest", "MedicationAdministration":
	default:
		return nil
	}
	parsed := &resource{}
	if err := json.Unmarshal(document, parsed); err != nil {
		return fmt.Errorf("%s: %w", envelope.ResourceType, describeJSONError(document, err))
	}
	if parsed.ResourceType == "Observation" && !isUsedObservation(parsed) {
		return nil
	}
	for _, date := range []string{parsed.getDate(), truncateToDate(parsed.EffectivePeriod.End)} {
		if !isValidDate(date) {
			return fmt.Errorf("%s: date %.32q is not a FHIR date, expected YYYY-MM-DD", envelope.ResourceType, date)
		}
	}
	if id, isContained := strings.CutPrefix(parsed.MedicationReference.Reference, "#"); isContained {
		parsed.MedicationCodeableConcept = findContainedCode(envelope.Contained, id)
	}
	key := parsed.ResourceType + "/" + cmp.Or(parsed.ID, fullURL, fmt.Sprint("#", len(c.resources)))
	if fullURL != "" {
		c.keysByURL[fullURL] = key
	}
	if previous := c.resources[key]; previous == nil || !parsed.getUpdateTime().Before(previous.getUpdateTime()) {
		c.resources[key] = parsed
	}
	return nil
}

func (r *resource) getUpdateTime() time.Time {
	updateTime, _ := time.Parse(time.RFC3339, r.Meta.LastUpdated) // the zero time if it is absent
	return updateTime
}

func (c *Collector) addEntries(encoded json.RawMessage, depth int) error {
	if depth > maxBundleDepth {
		return fmt.Errorf("bundle nesting exceeds the limit of %d levels", maxBundleDepth)
	}
	var entries []struct {
		FullURL  string
		Resource json.RawMessage
	}
	if encoded != nil && json.Unmarshal(encoded, &entries) != nil {
		return errors.New("entry must be an array of objects")
	}
	for index, entry := range entries {
		if entry.Resource == nil {
			continue
		}
		if err := c.addDocument(entry.Resource, entry.FullURL, depth); err != nil {
			return fmt.Errorf("entry[%d]: %w", index, err)
		}
	}
	return nil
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
		return fmt.Errorf("%s is a JSON %s, which FHIR R4 does not allow there", cmp.Or(mismatch.Field, "the document"), mismatch.Value)
	}
	if syntax, ok := errors.AsType[*json.SyntaxError](err); ok {
		return fmt.Errorf("invalid JSON at byte %d of %d: %w", syntax.Offset, len(document), err)
	}
	return err
}

// resolveReference returns the "Type/id" key of a relative, absolute or versioned reference.
func (c *Collector) resolveReference(target reference) string {
	if key, isKnown := c.keysByURL[target.Reference]; isKnown {
		return key
	}
	url, _, _ := strings.Cut(target.Reference, "/_history/")
	segments := strings.Split(url, "/")
	return strings.Join(segments[max(len(segments)-2, 0):], "/")
}

// ListCharts returns the charts in order of patient id, and the keys of the
// resources whose subject is not a patient.
func (c *Collector) ListCharts() (charts []*Chart, orphanKeys []string) {
	chartsByID := map[string]*Chart{}
	// The sort order puts each Condition before the resources that refer to it.
	for _, key := range slices.Sorted(maps.Keys(c.resources)) {
		item, patientKey := c.resources[key], key
		if item.ResourceType == "Medication" {
			continue
		}
		if item.ResourceType != "Patient" {
			patientKey = c.resolveReference(item.Subject)
		}
		id, isPatient := strings.CutPrefix(patientKey, "Patient/")
		if !isPatient || id == "" || id[0] == '#' {
			orphanKeys = append(orphanKeys, key)
			continue
		}
		if chartsByID[id] == nil {
			chartsByID[id] = &Chart{PatientID: id}
		}
		c.addToChart(chartsByID[id], key, item)
	}
	charts = slices.SortedFunc(maps.Values(chartsByID), func(a, b *Chart) int { return strings.Compare(a.PatientID, b.PatientID) })
	return charts, orphanKeys
}
