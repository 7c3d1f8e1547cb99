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
	test := newNamedTest("2020-01-02", "HER2 IHC", "3+").With("specimen", fhir.Object{"display": "Gynecomastia"})
	require.KnownIssue(t, describeResults(t, test), "[] note[ERBB2]", "[ERBB2:positive]")
}

func TestKnownIssueUnlistedTumorDenialCounts(t *testing.T) {
	test := newNamedTest("2020-01-02", "HER2 IHC", "3+").With("specimen", fhir.Object{"display": "Pleural fluid, negative for malignant cells"})
	require.KnownIssue(t, describeResults(t, test), "[] note[ERBB2]", "[ERBB2:positive]")
}

func TestKnownIssueReissueWithRewordedMethodKeepsItsVariant(t *testing.T) {
	results := toObservations(
		reportedResult{name: "EGFR mutation", value: "L858R", status: "final", method: "PCR"},
		reportedResult{name: "EGFR mutation", value: "Not detected", status: "final", method: "Polymerase chain reaction", issueDay: 5},
	)
	require.KnownIssue(t, describeResults(t, numberResources(results)...), "[] note[] note[EGFR EGFR]", "[EGFR:L858R] note[]")
}
