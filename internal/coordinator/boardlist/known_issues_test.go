package boardlist

import (
	"testing"

	"tolvera.example/oncopool/internal/testbed/require"
)

func TestKnownIssueAdjacentColumnBlocksAFinding(t *testing.T) {
	for name, test := range map[string]struct{ content, expected, wrong string }{
		"marker column": {"Dx,Findings,ALK result\nLUAD,EGFR,negative", "[marker] " + describeList("Dx,Findings\nLUAD,EGFR mutation; ALK negative"), "[marker] Row 2 !findings"},
		"second findings column": {
			"Label,Dx,Mutations,Biomarkers (+/-)\nA,IDC,TP53,HER2+", describeList("Label,Dx,Findings\nA,IDC,TP53 mutation; HER2+"), "A !findings",
		},
	} {
		t.Run(name, func(t *testing.T) { require.KnownIssue(t, describeList(test.content), test.expected, test.wrong) })
	}
}
