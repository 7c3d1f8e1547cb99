package boardlist

import (
	"strings"
	"testing"

	"tolvera.example/oncopool/internal/testbed/require"
)

func TestCellOutsideTheHeadingsIsReadOrNeedsARole(t *testing.T) {
	const list = listHeader + "A,LUAD,EGFR,2"
	expectLists(t, map[string]string{
		buildMergedFile(t, "Name,Dx,,NGS\nA,LUAD,unnamed,EGFR"):                         "[?]",
		buildMergedFile(t, list+"\n"+`<c r="XFD3" t="inlineStr"><is><t> </t></is></c>`): "A LUAD|EGFR||2",
	})
	for content, expected := range map[string]string{
		"Label,Dx,Findings,,Line\nA,LUAD,TP53,EGFR,2\nB,LUAD,KRAS,,1":  "[?] A LUAD|EGFR;TP53||2 / B LUAD|KRAS||1",
		buildMergedFile(t, list+",KRAS"):                               "[?] A LUAD|EGFR;KRAS||2",
		",,Thoracic tumour board\nLabel,Dx,Findings\nA,LUAD,KRAS G12C": "[?] A LUAD|KRAS:G12C",
		"Tumorboard\nDiagnose;Befund\nLUAD;KRAS G12C":                  "[? ?] Row 3 LUAD|KRAS:G12C",
	} {
		roles := []Role{Findings}
		if strings.HasPrefix(expected, "[? ?]") {
			roles = []Role{CancerType, Findings}
		}
		require.Equal(t, describeList(content, roles...), expected)
	}
}

func TestErrorValueBlocksItsRow(t *testing.T) {
	expectLists(t, map[string]string{buildMergedFile(t, listHeader+`A,<c t="e"><v>#N/A</v></c>,EGFR`): "A !cancer_type"})
}

func TestConfirmationKeepsItsFinding(t *testing.T) {
	expectedByContent := map[string]string{}
	for _, result := range []string{"detected", "Positive by PCR", "Positive (NGS)", "Detected, VAF 34%"} {
		expectedByContent["Dx\tFindings\tResult\nLUAD\tEGFR L858R\t"+result] = "[result] Row 2 LUAD|EGFR:L858R"
	}
	for _, class := range []string{"Pathogenic, somatic", "Tier I - Pathogenic"} {
		expectedByContent["Dx\tFindings\tClassification\nLUAD\tEGFR L858R\t"+class] = "[detail] Row 2 LUAD|EGFR:L858R"
	}
	expectLists(t, expectedByContent)
}
