package mcode

import (
	"encoding/json"
	"reflect"
	"slices"
	"strings"
	"testing"

	fhir "tolvera.example/oncopool/internal/ingest/mcode/mcodetest"
)

// FuzzUnmarshalMatchesEncodingJSON also checks that a reused envelope keeps nothing of the previous document.
func FuzzUnmarshalMatchesEncodingJSON(f *testing.F) {
	previous := fhir.NewVariant("2020", "KRAS", "p.G12C").Encode()
	f.Add(previous)
	f.Add(fhir.NewBundle(lungCancer).Encode())
	for _, document := range []string{
		`{"RESOURCETYPE": "Patient", "Id": "a", "_status": "x", "value_string": "y"}`,
		`{"status": "a", "status": null, "code": {"text": "a"}, "code": {"coding": [null]}, "focus": [], "stage": null}`,
		`{"focus": [{"reference": "a"}], "focus": [{"display": "b"}]}`,
		"{\"valueString\": \"a\xff\\ud800b\"}", `{"code": 5, "resourceType": "Encounter"}`, `{"id": "a"} x`, `{"id": "a",}`, `null`, ``,
	} {
		f.Add([]byte(document))
	}
	f.Fuzz(func(t *testing.T, document []byte) {
		var expected, actual envelope
		if err := actual.unmarshal(previous); err != nil {
			t.Fatal(err)
		}
		expectedErr, actualErr := json.Unmarshal(document, &expected), actual.unmarshal(document)
		if (expectedErr == nil) != (actualErr == nil) || !reflect.DeepEqual(actual, expected) {
			t.Fatalf("got %+v and error %v, expected %+v and error %v", actual, actualErr, expected, expectedErr)
		}
	})
}

// A diagnosis has a code for each pair of a site and a morphology.
func TestConditionWithTooManyCodingsIsRefused(t *testing.T) {
	newCondition := func(siteCount, morphologyCount int) []byte {
		newConcept := func(count int) fhir.Object {
			return fhir.Object{"coding": slices.Repeat([]fhir.Object{{"code": "a"}}, count)}
		}
		histology := fhir.Object{"url": "/mcode-histology-morphology-behavior", "valueCodeableConcept": newConcept(morphologyCount)}
		return lungCancer.With("code", newConcept(siteCount)).With("extension", []fhir.Object{histology}).Encode()
	}
	if err := newCollector().AddDocument(newCondition(300, 300)); err == nil || !strings.Contains(err.Error(), "limit of 64 KiB") {
		t.Errorf("got %v, expected an error that names the limit", err)
	}
	if err := newCollector().AddDocument(newCondition(100, 10)); err != nil {
		t.Error(err)
	}
}

func TestMisspelledResourceTypeIsRefused(t *testing.T) {
	for name, isValid := range map[string]bool{"OBSERVATION": false, "Observation\t": false, "Observation.": false, "bundle": false, "Encounter": true} {
		err := newCollector().AddDocument(fhir.NewVariant("2020", "KRAS", "p.G12C").With("resourceType", name).Encode())
		if (err == nil) != isValid {
			t.Errorf("resourceType %q: error = %v", name, err)
		}
	}
}
