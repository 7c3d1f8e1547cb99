package input

import (
	"testing"

	"tolvera.example/oncopool/internal/testbed/require"
)

func TestKnownIssueOrdinaryStatementsAreRefused(t *testing.T) {
	for field, row := range map[string]Row{
		"line":     {CancerType: "GB", Line: "first recurrence"},
		"findings": {CancerType: "CCRCC", Findings: "IMDC intermediate risk"},
	} {
		t.Run(field, func(t *testing.T) {
			refusedField := ""
			if problems := newTestParser().ParseRow(row).Problems; len(problems) > 0 {
				refusedField = problems[0].Field
			}
			require.KnownIssue(t, refusedField, "", field)
		})
	}
}
