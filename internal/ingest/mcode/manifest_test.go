package mcode

import (
	"net/url"
	"testing"
)

func TestTypeFilterThatOmitsTreatmentsIsRefused(t *testing.T) {
	for filter, expected := range map[string]bool{
		"MedicationAdministration?effective-time=lt2021-03-01": true, "Observation?category=laboratory,MedicationRequest?status=active,draft": true,
		"MedicationRequest?status=active,completed,stopped": false, "MedicationRequest?status=active,MedicationRequest?status=completed": false,
		"MedicationRequest?authoredon=ge2015&status:not=entered-in-error": false, "Observation?status=final": false,
	} {
		if err := CheckExportRequest("https://fhir.example/$export?_typeFilter=" + url.QueryEscape(filter)); (err != nil) != expected {
			t.Errorf("%s: got the error %v, expected isRefused %t", filter, err, expected)
		}
	}
}
