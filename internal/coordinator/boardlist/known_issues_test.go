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
