package main

import (
	"encoding/json"
	"fmt"
	"testing"

	"tolvera.example/oncopool/internal/testbed/require"
)

func TestPacketsDocumentMayListDrugs(t *testing.T) {
	_, schemaErr, err := decodePackets([]byte(`{"therapies": ["CAPOX"], "drugs": [["capecitabine", "oxaliplatin"]]}`), nil)
	require.NoError(t, err)
	require.NoError(t, schemaErr)
}

func TestProfileMayHaveMembersThatSelectNoPatients(t *testing.T) {
	_, schemaErr, err := decodePackets([]byte(`{"profile": {"qualifiers": ["ECOG 2"], "prior_therapies": ["taxane"], "context_cancer_type": "LUAD"}}`), nil)
	require.NoError(t, err)
	require.NoError(t, schemaErr)
}

func TestBoundOfADuplicateFollowsTheSpecification(t *testing.T) {
	for _, test := range []struct {
		methodVersion, patientCount, unheardBound, bound int
		isValid                                          bool
	}{
		{2, 66, 0, 0, true},
		{2, 66, 0, 16, false},
		{3, 66, 0, 0, true},
		{3, 66, 0, 66, true},
		{3, 66, 0, 67, false},
		{3, 66, 0, -1, false},
		{3, 66, 0, unknownBound, false},
		{3, 3, 80, 16, true},
		{3, 3, 80, 14, false},
		{3, 3, 80, 112, false},
	} {
		var document packetsDocument
		require.NoError(t, json.Unmarshal(fmt.Appendf(nil, `{"method_version": %d, "packets": [{"patient_count": %d}], "sites": [{"reason": "offline", "catalog_bound": %d}]}`,
			test.methodVersion, test.patientCount, test.unheardBound), &document))
		if actual := document.isDuplicateBound(test.bound); actual != test.isValid {
			t.Errorf("%+v: isDuplicateBound = %v", test, actual)
		}
	}
	body := `{"method_version": 3, "sites": [{"site": "s1", "state": "refused", "reason": "duplicate", "catalog_bound": 16}]}`
	if _, schemaErr, _ := decodePackets([]byte(body), []string{"s1"}); schemaErr == nil {
		t.Error("a duplicate has a positive bound without a site that counts, expected a schema error")
	}
}

func TestUnheardSiteMayKeepItsWithheldBound(t *testing.T) {
	for _, test := range []struct {
		methodVersion, bound int
		state, reason        string
		isValid              bool
	}{
		{4, 10, "missing", "late", true}, {4, 10, "refused", "budget_exhausted", true},
		{4, 9, "missing", "late", false}, {3, 10, "missing", "late", false}, {4, 10, "included", "", false}, {4, 10, "abstained", "", false},
	} {
		body := fmt.Appendf(nil, `{"method_version": %d, "sites": [{"site": "s1", "state": %q, "reason": %q, "catalog_bound": %d}]}`, test.methodVersion, test.state, test.reason, test.bound)
		if _, schemaErr, _ := decodePackets(body, []string{"s1"}); (schemaErr == nil) != test.isValid {
			t.Errorf("%+v: schema error = %v", test, schemaErr)
		}
	}
}
