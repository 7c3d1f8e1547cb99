package input

import (
	"fmt"
	"testing"

	"tolvera.example/oncopool/internal/method/definition"
	"tolvera.example/oncopool/internal/testbed/require"
)

func TestStageCellCanStateTheExtentOfDisease(t *testing.T) {
	parser := &Parser{Definition: definition.DefaultDefinition(), IsCatalogGene: func(string) bool { return false }}
	for row, expected := range map[Row]string{
		{CancerType: "pancreatic cancer", Stage: "Metastatic"}:      "PANCREAS [metastatic]",
		{CancerType: "SCLC", Stage: "extensive"}:                    "SCLC [extensive]",
		{CancerType: "SCLC", Stage: "IV"}:                           "SCLC, stage IV []",
		{CancerType: "lung cancer", Stage: "small cell"}:            "invalid stage",
		{CancerType: "breast cancer", Stage: "HER2+"}:               "invalid stage",
		{CancerType: "stage III colon cancer", Stage: "metastatic"}: "invalid stage",
		{Findings: "KRAS G12C", Stage: "metastatic"}:                "invalid stage",
	} {
		var actual string
		if result := parser.ParseRow(row); result.Profile != nil {
			actual = fmt.Sprint(result.Profile, " ", result.Profile.Qualifiers)
		} else {
			actual = "invalid " + result.Problems[0].Field
		}
		if actual != expected {
			t.Errorf("%+v gives %q, expected %q", row, actual, expected)
		}
	}
}

func TestKnownIssueOrdinaryWordingIsRefused(t *testing.T) {
	parser := &Parser{Definition: definition.DefaultDefinition(), IsCatalogGene: func(string) bool { return false }}
	for _, row := range []Row{
		{CancerType: "colon adenocarcinoma, adjuvant"},
		{CancerType: "IDC", Findings: "premenopausal"},
		{CancerType: "HGSOC", Findings: "platinum-resistant"},
		{CancerType: "LUAD", Findings: "BRAF G469A (class 2)"},
	} {
		t.Run(row.CancerType+" "+row.Findings, func(t *testing.T) { require.KnownIssue(t, parser.ParseRow(row).Profile != nil, true, false) })
	}
}
