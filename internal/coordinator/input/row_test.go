package input

import (
	"fmt"
	"testing"

	"tolvera.example/oncopool/internal/method/definition"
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
