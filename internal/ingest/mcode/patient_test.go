package mcode

import (
	"testing"

	fhir "tolvera.example/oncopool/internal/ingest/mcode/mcodetest"
	"tolvera.example/oncopool/internal/testbed/require"
)

func TestDeathWithAnAbsentDateIsADeath(t *testing.T) {
	for reason, expected := range map[string]bool{"unknown": true, "masked": true, "not-applicable": false} {
		cancer := fhir.NewProblem("C34.1", "Lung adenocarcinoma")
		patient := fhir.NewPatient("p").With("_deceasedDateTime", fhir.Object{"extension": objects{{"url": "http://hl7.org/fhir/StructureDefinition/data-absent-reason", "valueCode": reason}}})
		require.Equal(t, readChart(t, fhir.NewBundle(patient, cancer.With("subject", fhir.Object{"reference": "Patient/p"}))).IsDeceased, expected)
	}
}
