package mcode

import (
	"encoding/json"
	"reflect"
	"testing"

	fhir "tolvera.example/oncopool/internal/mcode/mcodetest"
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
