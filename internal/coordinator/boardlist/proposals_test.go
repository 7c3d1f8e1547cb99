package boardlist

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"tolvera.example/oncopool/internal/method/profile"
	"tolvera.example/oncopool/internal/testbed/require"
)

// getLastColumn returns the last column of a list with one patient.
func getLastColumn(header, row string) Column {
	columns := require.Value(openSource(header + "\n" + row)).ListColumns()
	return columns[len(columns)-1]
}

func TestOneUnknownWordLeavesAHeadingWithoutARole(t *testing.T) {
	cellsByHeading := map[string]string{
		"markers": "EGFR", "Molecular findings": "ALK fusion", "Genes": "EGFR", "Prior therapy": "osimertinib",
		"Stage": "IV", "Line": "2", "ECOG": "1", "Histology": "lung adenocarcinoma", "": "EGFR L858R",
	}
	words := []string{"Ruled out", "tested", "requested", "Mother's", "Planned", "No", "possible", "zqx", "✗", "(-ve)"}
	testSource := &Source{parser: testParser}
	for heading, cell := range cellsByHeading {
		for _, word := range words {
			for _, changed := range []string{word + " " + heading, heading + " " + word} {
				column := getLastColumn("Label\tDx\t"+changed, "A\tNSCLC\t"+cell)
				isKnownLabel := strings.TrimSpace(changed) == "No"
				findings := testSource.listFindings(column.formatMarkerHeading() + ": " + cell)
				isDenial := column.Role == Marker && !slices.ContainsFunc(findings, profile.Biomarker.IsAlteration)
				if !isKnownLabel && !isDenial && (column.Role != Unassigned || len(column.Choices) < 2) {
					t.Errorf("%q above %q has the role %q and the choices %v", changed, cell, column.Role, column.Choices)
				}
			}
		}
	}
}

func TestResultInAHeadingAppliesToEachGene(t *testing.T) {
	const header = "Patient|Diagnosis|Positive markers|Negative markers|Stage|Line\n"
	expectedByContent := map[string]string{}
	for row, expected := range map[string]string{
		"LUAD||EGFR":               "[marker] A LUAD|EGFR:negative|IV|1",
		"LUAD|KRAS G12C|EGFR; ALK": "[marker marker] A LUAD|EGFR:negative;KRAS:G12C|IV|1 [ALK:negative]",
		"IDC|HER2|none":            "[marker marker] A IDC|ERBB2:positive|IV|1",
		"LUAD||EGFR positive":      "[marker] A !findings",
	} {
		expectedByContent[header+"A|"+row+"|IV|1"] = expected
	}
	expectLists(t, expectedByContent)
	require.Equal(t, describeList("Dx,Ausgeschlossen\nLUAD,EGFR", Negative), "[?] Row 2 LUAD|EGFR:negative")
}

func TestColumnWithoutARoleOffersTheRolesThatFitItsCells(t *testing.T) {
	for column, expected := range map[[2]string]string{
		{"Genes tested", "EGFR"}:       "[findings negative ignore]",
		{"Notes", "EGFR zqx"}:          "[findings negative ignore]",
		{"EGFR tested", "yes"}:         "[marker ignore]",
		{"BRCA testing", "done"}:       "[marker ignore]",
		{"Plan", "osimertinib"}:        "[prior_therapies ignore]",
		{"Prior Tx", "zqx"}:            "[prior_therapies ignore]",
		{"Stage at diagnosis", "II"}:   "[stage ignore]",
		{"Treatment so far", "zqx-IO"}: "[ignore]",
	} {
		actual := getLastColumn("Label,Dx,"+column[0], "A,LUAD,"+column[1])
		if actual.Role != Unassigned || fmt.Sprint(actual.Choices) != expected {
			t.Errorf("%q has the role %q and the choices %v, expected only %s", column, actual.Role, actual.Choices, expected)
		}
	}
}

func TestSignOfAHeadingNeverLeavesItsCellsPresent(t *testing.T) {
	for _, heading := range []string{
		"- Biomarkers", "–Mutations", "'-' NGS", "Biomarkers —", "Findings－", "Mutations⁻", "Biomarkers -*",
		"!Mutations", "Mutations = 0", "~Alterations",
	} {
		column := getLastColumn("Label\tDx\t"+heading, "A\tLUAD\tEGFR")
		findings := (&Source{parser: testParser}).listFindings(column.formatMarkerHeading() + ": EGFR")
		isDenial := column.Role == Marker && !slices.ContainsFunc(findings, profile.Biomarker.IsAlteration)
		if column.IsKnown || column.Role != Unassigned && !isDenial {
			t.Errorf("%q has the role %q", heading, column.Role)
		}
	}
	for _, heading := range []string{"+ Biomarkers", "Biomarkers (+/-)", "+/- Biomarkers", "Biomarker-2", "Mutation?"} {
		require.Equal(t, getLastColumn("Label\tDx\t"+heading, "A\tLUAD\tEGFR").Role, Findings)
	}
}

func TestColumnThatCanBarATherapyIsNotProposedAsIgnored(t *testing.T) {
	for column, expected := range map[[2]string]string{
		{"Tratamiento previo", "osimertinib hasta marzo"}: "[prior_therapies ignore]",
		{"Verlauf", "Progress unter FOLFOX seit 03/26"}:   "[prior_therapies ignore]",
		{"Comorbidities", "hypertension; DPD deficiency"}: "[findings ignore]",
		{"Comorbidities", "hypertension"}:                 "[]",
		{"Consultant", "Dr. A. Cap"}:                      "[]",
	} {
		actual := getLastColumn("Label\tDx\t"+column[0], "A\tLUAD\t"+column[1])
		if fmt.Sprint(actual.Choices) != expected || (actual.Role == Ignore) != (expected == "[]") {
			t.Errorf("%q has the role %q and the choices %v, expected %s", column, actual.Role, actual.Choices, expected)
		}
	}
}

func TestDoubtOutlastsEveryEditThatKeepsItsMark(t *testing.T) {
	for _, content := range []string{
		"Dx,Biomarker,Result\nLUAD,EGFR,\nLUAD,ALK,negative", "Dx,Biomarker,Result\nLUAD,ALK fusion; RET fusion,negative",
		"Dx,Biomarker,Result\nLUAD,,negative\nLUAD,ALK,negative",
	} {
		source := require.Value(openSource(content))
		patient := require.Value(source.BuildList(source.ListColumns())).Patients[0]
		marked := patient.Values.Findings
		for index := range len(marked) + 1 {
			for _, insertion := range []string{"", " ", "\n", "; TP53 R273H; "} {
				patient.Values.Findings = marked[:index] + insertion + marked[index:]
				if patient.Parse(testParser).Profile != nil {
					t.Errorf("%q has a profile", patient.Values.Findings)
				}
			}
		}
		patient.Values.Findings = "EGFR negative"
		require.Equal(t, describeResult(patient.Parse(testParser)), "LUAD|EGFR:negative")
	}
}
