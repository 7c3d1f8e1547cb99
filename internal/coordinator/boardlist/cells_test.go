package boardlist

import "testing"

func TestCellOutsideTheHeadingsIsReadOrNeedsARole(t *testing.T) {
	const list = listHeader + "A,LUAD,EGFR,2"
	expectLists(t, map[string]string{
		"Label,Dx,Findings,,Line\nA,LUAD,TP53,EGFR,2\nB,LUAD,KRAS,,1":                   "[findings] A LUAD|EGFR;TP53||2 / B LUAD|KRAS||1",
		buildMergedFile(t, list+",KRAS"):                                                "[findings] A LUAD|EGFR;KRAS||2",
		buildMergedFile(t, "Name,Dx,,NGS\nA,LUAD,unnamed,EGFR"):                         "[?]",
		buildMergedFile(t, list+"\n"+`<c r="XFD3" t="inlineStr"><is><t> </t></is></c>`): "A LUAD|EGFR||2",
	})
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
