package mcode

import (
	"slices"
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

func TestDischargeAsExpiredIsADeath(t *testing.T) {
	subject := fhir.Object{"reference": "Patient/p"}
	for _, test := range []struct {
		disposition, status string
		otherDeathDate      any
		isDeceased, isDated bool
	}{
		{"exp", "finished", "2021-03-04", true, true}, {"exp", "finished", nil, true, false},
		{"home", "finished", "2021-03-04", false, false}, {"exp", "entered-in-error", "2021-03-04", false, false},
	} {
		stay := fhir.Object{
			"resourceType": "Encounter", "subject": subject, "status": test.status, "period": fhir.Object{"start": "2021-06-01", "end": "2021-06-09T10:00:00Z"},
			"hospitalization": fhir.Object{"dischargeDisposition": fhir.NewConcept(test.disposition, "")},
		}
		other := fhir.NewPatient("q").With("deceasedDateTime", test.otherDeathDate)
		collector := newCollector()
		require.NoError(t, collector.AddDocument(fhir.NewBundle(fhir.NewPatient("p"), other, stay).Encode()))
		chart := slices.Collect(require.Value(collector.TakeExport()).Charts)[0]
		require.Equal(t, [2]bool{chart.IsDeceased, chart.Death == toRange("2021-06-09")}, [2]bool{test.isDeceased, test.isDated})
	}
}
