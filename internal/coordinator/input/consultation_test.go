package input

import (
	"strings"
	"testing"

	"tolvera.example/oncopool/internal/method/definition"
	"tolvera.example/oncopool/internal/testbed/require"
)

func TestRowGetsItsLineAndECOG(t *testing.T) {
	parser := &Parser{Definition: definition.DefaultDefinition(), IsCatalogGene: func(string) bool { return false }, RefinesProfiles: true}
	for row, expected := range map[Row]string{
		{CancerType: "COAD", PriorTherapies: "FOLFOX", ECOG: "1"}:               "ECOG 0-1",
		{CancerType: "COAD", Line: "1", PriorTherapies: "CAPOX"}:                "line 1",
		{CancerType: "COAD", Line: "2", PriorTherapies: "CAPOX", ECOG: "1"}:     "line 2, ECOG 0-1",
		{CancerType: "COAD", Line: "2", PriorTherapies: "CAPOX", ECOG: "PS 3"}:  "line 2, ECOG 2+",
		{CancerType: "COAD", Findings: "KRAS G12D; ECOG 0"}:                     "KRAS:G12D, ECOG 0-1",
		{CancerType: "COAD", Findings: "KRAS G12D; ECOG PS 0-1"}:                "KRAS:G12D, ECOG 0-1",
		{CancerType: "COAD", Findings: "ECOG 2; KRAS G12D", ECOG: "n/a"}:        "KRAS:G12D, ECOG 2+",
		{CancerType: "COAD", Findings: "ECOG 2", ECOG: "0"}:                     "ECOG 2+ contradicts ECOG 0-1",
		{CancerType: "COAD", ECOG: "1-2"}:                                       `ECOG "1-2" spans both groups; choose one`,
		{CancerType: "COAD", Findings: "KRAS G12D, ECOG 1"}:                     "KRAS:G12D, ECOG 0-1",
		{CancerType: "COAD", Findings: "PS 0, KRAS G12D"}:                       "KRAS:G12D, ECOG 0-1",
		{CancerType: "COAD", Findings: "KRAS mutation, performance status 2+."}: "KRAS, ECOG 2+",
		{CancerType: "COAD", ECOG: "80"}:                                        `"80" is no ECOG performance status from 0 to 4`,
	} {
		var actual string
		if result := parser.ParseRow(row); result.Profile != nil {
			actual = strings.TrimPrefix(result.Profile.String(), row.CancerType+", ")
			expected += ", by regimen"
		} else {
			actual = result.Problems[0].Message
		}
		if actual != expected {
			t.Errorf("%+v gives %q, expected %q", row, actual, expected)
		}
	}
}

func TestRowKeepsWhatTheRulesRead(t *testing.T) {
	parser := &Parser{Definition: definition.DefaultDefinition(), IsCatalogGene: func(string) bool { return false }, RefinesProfiles: true}
	for findings, expected := range map[string]string{
		"KRAS G12D, ECOG 2, MSS":           "",
		"EGFR L858R; EGFR T790M negative":  "absence of t790m",
		"EGFR L858R; no EGFR T790M":        "absence of t790m",
		"EGFR T790M; no EGFR C797S":        "",
		"PD-L1 CPS 2":                      "cps under 10, exact score",
		"PD-L1 CPS 1-9":                    "cps under 10, exact score",
		"PD-L1 CPS >= 1":                   "exact score",
		"PD-L1 CPS 10":                     "exact score",
		"HER2 1+, PD-L1 CPS 20":            "exact score",
		"PD-L1 CPS positive, TMB 4 mut/Mb": "exact score",
	} {
		result := parser.ParseRow(Row{CancerType: "LUAD", Findings: findings})
		if result.Profile == nil {
			t.Errorf("%q has the problems %v", findings, result.Problems)
		} else if actual := strings.Join(result.Profile.Qualifiers, ", "); actual != expected {
			t.Errorf("%q has the qualifiers %q, expected %q", findings, actual, expected)
		}
	}
}

// Packets match either the earlier therapy or the line. Without the line, an answer would rank the therapies of later lines.
func TestPriorTherapyKeepsTheStatedLine(t *testing.T) {
	parser := &Parser{Definition: definition.DefaultDefinition(), IsCatalogGene: func(string) bool { return false }, RefinesProfiles: true}
	result := parser.ParseRow(Row{CancerType: "COAD", Findings: "KRAS G13D", Stage: "IV", Line: "2", PriorTherapies: "FOLFOX + bevacizumab"})
	require.Equal(t, result.Profile.Line, 2)
}
