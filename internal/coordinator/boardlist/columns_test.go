package boardlist

import (
	"os"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"tolvera.example/oncopool/internal/testbed/require"
)

func TestOrdinaryHeadingsGetTheirRoles(t *testing.T) {
	expectedByContent := map[string]string{
		"Full name,Age,Primary diagnosis,Molecular results\nAnn,61,lung adenocarcinoma,EGFR L858R": "[label ignore cancer_type findings] Ann LUAD|EGFR:L858R",
		"Pt,Tumour site,Histology\nA,Lung,adenocarcinoma":                                          "[label cancer_type cancer_type] A LUAD",
		"Study ID,Dx,Findings,Specialty\n7,LUAD,KRAS G12C,Thoracic":                                "[label ignore] 7 LUAD|KRAS:G12C",
		"Dx,Findings,Investigations\nLUAD,KRAS G12C,Bone scan negative":                            "[ignore] Row 2 LUAD|KRAS:G12C",
		"Thoracic tumour board\nLabel,Dx,Findings,Age\nA,LUAD,KRAS G12C,":                          "A LUAD|KRAS:G12C",
		"Dx,Findings,Date of diagnosis,Tumor size,Sex\nLUAD,KRAS G12C,2026-03-01,3 cm,F":           "[ignore ignore ignore] Row 2 LUAD|KRAS:G12C",
	}
	for _, heading := range []string{"Primary diagnosis", "Histology", "Disease"} {
		expectedByContent["Name,Age,"+heading+",Findings\nA,61,lung adenocarcinoma,KRAS G12C"] = "[ignore cancer_type] A LUAD|KRAS:G12C"
	}
	for _, heading := range []string{"Molecular results", "NGS findings", "Variants"} {
		expectedByContent["Name,Age,Dx,"+heading+"\nA,61,LUAD,KRAS G12C"] = "[ignore findings] A LUAD|KRAS:G12C"
	}
	for _, heading := range []string{"Other findings", "Receptor status"} {
		expectedByContent["Dx;Findings;"+heading+"\nIDC;PIK3CA H1047R;ER positive, HER2 negative"] = "[findings] Row 2 IDC|ER:positive;PIK3CA:H1047R [ERBB2:negative]"
	}
	for _, heading := range []string{"Prior systemic therapy", "Prior Tx", "Treatment history"} {
		expectedByContent["Dx,Findings,"+heading+"\nLUAD,KRAS G12C,carboplatin"] = "[prior_therapies] Row 2 LUAD|KRAS:G12C [platinum]"
	}
	expectLists(t, expectedByContent)
}

func TestDoubtfulColumnGetsNoGuess(t *testing.T) {
	expectLists(t, map[string]string{
		"Dx,Findings,Plan\nLUAD,EGFR L858R,osimertinib": "[?]", "Dx,Findings,Confirmed?\nLUAD,EGFR L858R,No": "[?]", "Dx,Findings,Grade\nIDC,TP53 R175H,III": "[?]",
		"Dx,Findings,Befund\nLUAD,EGFR,unauffällig": "[?]", "Label,Dx,NGS 1,NGS 2\n,,Class 5,Class 3\nA,LUAD,,EGFR": "[?]",
	})
}

func TestTestAndResultAreParsedTogether(t *testing.T) {
	expectedByContent := map[string]string{
		"Dx,Biomarker,Method,Result\nLUAD,EGFR,IHC,Positive\nLUAD,KRAS,NGS,":                                "[detail result] Row 2 LUAD|EGFR:expression / Row 3 !findings",
		"Dx,Gene,Variant,VAF\nLUAD,EGFR,L858R,32%\nLUAD,ALK,negative,":                                      "[findings result ignore] Row 2 LUAD|EGFR:L858R / Row 3 LUAD|ALK:negative",
		"Dx,Result,Biomarker\nLUAD,Negative,EGFR":                                                           "[result] Row 2 LUAD|EGFR:negative",
		"Dx,Biomarker,Status\nCOAD,MSI,Stable":                                                              "[result] Row 2 COAD|MSI:stable",
		"Dx,Biomarker,Mutation\nLUAD,EGFR,none":                                                             "[result] Row 2 LUAD|EGFR:wildtype",
		"Dx,Mutation,Classification\nIDC,BRCA2 N372H,VUS":                                                   "[detail] Row 2 IDC",
		"Dx,Biomarker 1,Result 1,Biomarker 2,Result 2\nLUAD,KRAS,G12C,ALK,negative\nLUAD,KRAS,positive,-,-": "[result result] Row 2 LUAD|ALK:negative;KRAS:G12C / Row 3 LUAD|KRAS",
	}
	for cells, expected := range map[string]string{
		"GATA3,Positive": "IDC|GATA3:positive", "HER2,1+": "IDC|ERBB2:low", "MSI,MSS": "IDC|MSI:stable", "EGFR L858R,not detected": "IDC", "BRAF,Fusion detected": "IDC|BRAF:fusion",
		"ALK fusion,unauffällig": "!findings", "ALK fusion,": "!findings", "ALK fusion,-": "!findings", ",negative": "!findings", "ALK fusion; RET fusion,negative": "!findings",
	} {
		expectedByContent["Dx,Biomarker,Result\nIDC,"+cells+"\nIDC,TP53,R175H"] = "[result] Row 2 " + expected + " / Row 3 IDC|TP53:R175H"
	}
	expectLists(t, expectedByContent)
}

func TestMarkerColumnIsParsedAfterItsHeading(t *testing.T) {
	expectLists(t, map[string]string{
		"Name,Dx,ER,HER2 IHC,HER2 FISH\nA,IDC,90%,2+,negative":                                      "[marker marker marker] A IDC|ER:positive;ERBB2:low",
		"Name,Dx,ER,PR\nA,IDC,+,-\nB,IDC,+,+":                                                       "[marker marker] A IDC|ER:positive;PR:negative / B IDC|ER:positive;PR:positive",
		"Name,Dx,EGFR,PD-L1 (%)\nA,LUAD,L858R,60\nB,LUAD,-,0":                                       "[marker marker] A LUAD|CD274:high;EGFR:L858R / B LUAD|CD274:negative",
		"Dx,Findings,EGFR T790M\nLUAD,EGFR L858R,negative":                                          "[marker] Row 2 LUAD|EGFR:L858R",
		"Label,Dx,Biomarkers (+),Biomarkers (-)\nA,LUAD,EGFR,ALK":                                   "[marker] A LUAD|ALK:negative;EGFR",
		",,Detected,Not detected\nLabel,Dx,NGS 1,NGS 2\nA,LUAD,KRAS G12C,EGFR":                      "[marker] A LUAD|EGFR:wildtype;KRAS:G12C / Not read (above the header): row 1.",
		buildMergedFile(t, "Label,Dx,NGS\n,,Detected,Not detected\nA,LUAD,KRAS G12C,EGFR", "C1:D1"): "[findings marker] A LUAD|EGFR:wildtype;KRAS:G12C / Row 2 is read as a second level of headings.",
	})
}

func TestGeneAloneKeepsItsMeaningBesideAnotherGenesResult(t *testing.T) {
	expectLists(t, map[string]string{
		"Dx,Findings,ALK result\nLUAD,EGFR,negative":                         "[marker] " + describeList("Dx,Findings\nLUAD,EGFR mutation; ALK negative"),
		"Label,Dx,Mutations,Biomarkers (+/-)\nA,IDC,TP53,HER2+":              describeList("Label,Dx,Findings\nA,IDC,TP53 mutation; HER2+"),
		"Dx,Findings,EGFR result\nLUAD,EGFR,negative":                        "[marker] Row 2 !findings",
		"Dx,Findings,KRAS result\nCOAD,RAS,wild type":                        "[marker] Row 2 !findings",
		buildMergedFile(t, "Dx,Findings\nCOAD,KRAS,NRAS wild type", "B1:C1"): "Row 2 !findings",
	})
}

func TestColumnsOfFindingsAreJoined(t *testing.T) {
	expectLists(t, map[string]string{
		"Dx,Findings 1,Findings 2\nLUAD,KRAS G12C,-\nCOAD,none,MSI-H\nLUAD,KRAS G12C,pending\nLUAD,EGFR,pending":                              "Row 2 LUAD|KRAS:G12C / Row 3 COAD|MSI:high / Row 4 LUAD|KRAS:G12C / Row 5 !findings",
		"Dx,NGS,Biomarkers\nLUAD,\"Not detected:\nEGFR\",ALK fusion\nLUAD,VUS:ATM,ALK fusion":                                                 "Row 2 LUAD|ALK:fusion;EGFR:wildtype / Row 3 LUAD|ALK:fusion",
		"Dx,NGS\nLUAD,negative\nLUAD,not detected; TP53 R273H detected":                                                                       "Row 2 LUAD / Row 3 !findings",
		buildMergedFile(t, "Dx,Findings\nLUAD,ALK,-\nLUAD,KRAS G12C,-", "B1:C1"):                                                              "Row 2 !findings / Row 3 LUAD|KRAS:G12C",
		buildSheetFile(t, strings.Replace(formatSheet("Name,Dx,NGS\nA,LUAD,VUS: ATM\n,,ALK fusion", "A2:A3", "B2:B3"), "VUS: ", "VUS:\n", 1)): "A !findings",
	})
}

func TestDeclaredRoleOverridesTheGuess(t *testing.T) {
	const content = "Dx,Findings,Befund\nLUAD,ALK fusion,unauffällig\n"
	for role, expected := range map[Role]string{Result: "Row 2 !findings", Ignore: "Row 2 LUAD|ALK:fusion", Label: "unauffällig LUAD|ALK:fusion"} {
		if actual := describeList(content, role); actual != "[ignore] "+expected {
			t.Errorf("with the role %s the list is %q, expected %q", role, actual, expected)
		}
	}
}

func TestUnassignedColumnBlocksTheList(t *testing.T) {
	source := require.Value(openSource("Dx,Findings,Plan\nLUAD,EGFR L858R,osimertinib"))
	if _, err := source.BuildList(source.ListColumns()); err == nil || !strings.Contains(err.Error(), `"Plan" has no role`) {
		t.Errorf("the error is %v, expected one that names the column", err)
	}
}

func TestAmbiguousListIsNeverAskedWithoutAQuestion(t *testing.T) {
	lines := strings.Split(strings.TrimSpace(string(require.Value(os.ReadFile("testdata/ambiguous_lists.txt")))), "\n")
	for _, line := range lines[1:] {
		actual := describeList(require.Value(strconv.Unquote(line)))
		if !regexp.MustCompile(`^\[|^error| !|Not read`).MatchString(actual) {
			t.Errorf("%s is read as %q", line, actual)
		}
	}
}

func TestIdentifierInACellBlocksItsRow(t *testing.T) {
	expectedByContent := map[string]string{}
	for _, text := range []string{"EGFR L858R (PT-042)", "A12: EGFR L858R", "24-17: EGFR L858R", "EGFR L858R (Jane Doe)", "EGFR L858R (4217)", "EGFR del2235-2249"} {
		expectedByContent["Dx,Findings\nLUAD,"+text] = "Row 2 !findings"
	}
	expectLists(t, expectedByContent)
}
