package mcode

import (
	"testing"

	fhir "tolvera.example/oncopool/internal/ingest/mcode/mcodetest"
	"tolvera.example/oncopool/internal/testbed/require"
)

func TestKnownIssueUnusualFormOfAFactIsNotRead(t *testing.T) {
	const date = "2020-02-01"
	for name, test := range map[string]struct {
		resource fhir.Object
		isRead   func(*Chart) bool
	}{
		"test without a gene": {newNamedTest(date, "HercepTest", "3+"), func(c *Chart) bool { return len(c.findings)+len(c.Notes)+len(c.UnresolvedTerms) > 0 }},
		"absent variant": {
			fhir.NewVariant(date, "EGFR", "p.T790M").With("valueCodeableConcept", fhir.NewConcept("LA9634-2", "")),
			func(c *Chart) bool { return len(c.ListResultQualifiers(c.Cancers[0])) > 0 },
		},
		"unrelated reason": {
			fhir.NewAdministration(date, "docetaxel").With("reasonCode", objects{{"text": "Pneumonia"}}), func(c *Chart) bool { return len(c.Doses) > 0 },
		},
	} {
		t.Run(name, func(t *testing.T) {
			require.KnownIssue(t, test.isRead(readChart(t, fhir.NewBundle(fhir.NewProblem("C34.1", "Lung adenocarcinoma"), test.resource))), true, false)
		})
	}
}
