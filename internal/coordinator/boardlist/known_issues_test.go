package boardlist

import (
	"strings"
	"testing"

	"tolvera.example/oncopool/client"
	"tolvera.example/oncopool/internal/testbed/require"
)

func TestKnownIssueDenialInUnknownWords(t *testing.T) {
	_, err := Read(strings.NewReader("Dx,Findings,Befund\nLUAD,ALK fusion,unauffällig\n"))
	require.KnownIssue(t, err == nil, false, true)
}

func TestKnownIssueShortCodeIsSent(t *testing.T) {
	_, problems := LoadBuiltinWords().WithholdUnknownCells(client.BoardRow{Findings: "EGFR L858R (PT-042)"}, "Ann Lee")
	require.KnownIssue(t, problems == nil, false, true)
}

func TestKnownIssueLabelInTheFormOfATermIsSent(t *testing.T) {
	for _, label := range []string{"A12", "24-17"} {
		t.Run(label, func(t *testing.T) {
			_, problems := LoadBuiltinWords().WithholdUnknownCells(client.BoardRow{Findings: label + ": EGFR L858R"}, label)
			require.KnownIssue(t, problems == nil, false, true)
		})
	}
}

func TestKnownIssueOrdinaryListIsRefused(t *testing.T) {
	_, err := Read(strings.NewReader("Dx,Findings,Specialty\nLUAD,KRAS,Thoracic\n"))
	require.KnownIssue(t, err == nil, true, false)
}

func TestKnownIssueNucleotideRangeIsWithheld(t *testing.T) {
	_, problems := LoadBuiltinWords().WithholdUnknownCells(client.BoardRow{Findings: "EGFR del2235-2249"}, "Ann Lee")
	require.KnownIssue(t, problems == nil, true, false)
}

func TestKnownIssuePositiveStainWithoutAMethodIsDropped(t *testing.T) {
	_, err := Read(strings.NewReader("Dx,Biomarker,Result\nIDC,GATA3,Positive\n"))
	require.KnownIssue(t, err == nil, false, true)
}
