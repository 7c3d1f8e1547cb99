package mcode

import (
	"testing"

	fhir "tolvera.example/oncopool/internal/ingest/mcode/mcodetest"
	"tolvera.example/oncopool/internal/testbed/require"
)

func TestKnownIssueMiscodedTestCounts(t *testing.T) {
	test := fhir.NewObservation("", "2020-01-02", "", "Positive").With("code", fhir.NewConcept("48676-1", "HER2 in the xenograft"))
	require.KnownIssue(t, describeResults(t, test), "[] note[ERBB2]", "[ERBB2:positive] note[]")
}

func TestKnownIssueUnlistedBenignSpecimenCounts(t *testing.T) {
	test := newNamedTest("2020-01-02", "HER2 IHC", "3+").With("specimen", fhir.Object{"display": "Fibroadenoma"})
	require.KnownIssue(t, describeResults(t, test), "[] note[ERBB2]", "[ERBB2:positive]")
}
