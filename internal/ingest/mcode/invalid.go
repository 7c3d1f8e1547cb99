package mcode

import (
	"encoding/json"
	"maps"
	"slices"
	"strings"
)

// identifyingElements decide whether a resource concerns a cancer. Each is the prefix of a path.
var identifyingElements = strings.Fields("code value component interpretation subject status verificationStatus meta.profile medication ingredient")

// elementsByType holds the prefixes of the further paths that a chart reads in a resource that concerns a cancer.
var elementsByType = map[string]string{
	"":            "id meta.security meta.tag modifierExtension",
	"Condition":   "extension clinicalStatus onset abatement recordedDate stage encounter",
	"Observation": "effective issued focus specimen derivedFrom",
	"Procedure":   "extension performed reason",
	"Specimen":    "collection",
	"Medication":  "extension effective intent authoredOn dateAsserted doNotPerform reason reported informationSource dosage dispenseRequest",
}

// findDecisiveMismatch returns the error of the first element of document that has the wrong JSON type and can change a chart, or nil.
func findDecisiveMismatch(document []byte, resourceType string, concernsCancer bool) error {
	prefixes := slices.Clone(identifyingElements)
	for typePrefix, elements := range elementsByType {
		if concernsCancer && strings.HasPrefix(resourceType, typePrefix) {
			prefixes = append(prefixes, strings.Fields(elements)...)
		}
	}
	// The decoder reports only the first mismatch, so each member gets a document of its own.
	documentsByPath := map[string]any{}
	var members, metaMembers map[string]json.RawMessage
	_ = json.Unmarshal(document, &members) // document is an object
	for name, value := range members {
		if name != "meta" || json.Unmarshal(value, &metaMembers) != nil {
			documentsByPath[name] = map[string]any{name: value}
		}
	}
	for name, value := range metaMembers {
		documentsByPath["meta."+name] = map[string]any{"meta": map[string]any{name: value}}
	}
	for _, path := range slices.Sorted(maps.Keys(documentsByPath)) {
		isRead := slices.ContainsFunc(prefixes, func(prefix string) bool { return strings.HasPrefix(strings.ToLower(path), strings.ToLower(prefix)) })
		if !isRead && path != "meta" {
			continue
		}
		member, _ := json.Marshal(documentsByPath[path]) // The values are valid JSON.
		if err := json.Unmarshal(member, new(resource)); err != nil {
			return err
		}
	}
	return nil
}
