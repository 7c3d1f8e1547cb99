package web

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"tolvera.example/oncopool/client"
	"tolvera.example/oncopool/internal/coordinator/boardlist"
	"tolvera.example/oncopool/internal/platform/workbook/workbooktest"
	"tolvera.example/oncopool/internal/testbed/require"
)

// expectLists reads each content in the page and in the terminal. The expected text is "error: CAUSE",
// or each patient as LABEL|CANCER TYPE|FINDINGS|LINE with its notes, and then the list's notes, separated by slashes.
func expectLists(t *testing.T, expectedByContent map[string]string) {
	_, b := openForm(t, "")
	for content, expected := range expectedByContent {
		var rows []string
		if list, err := boardlist.Read(strings.NewReader(content)); err != nil {
			rows = []string{"error: " + err.Error()}
		} else {
			for _, p := range list.Patients {
				rows = append(rows, strings.Join(slices.Concat([]string{p.Label, p.CancerType, p.Findings, p.Line}, p.Notes), "|"))
			}
			rows = append(rows, list.Notes...)
		}
		b.evaluate(fmt.Sprintf(`(window.parsed = "", import("/assets/table.js").then((module) => module.readListFile(%s)).then(
			(list) => list.patients.map(({label, values, notes = []}) => [label, values.cancer_type, values.findings, values.line, ...notes].join("|")).concat(list.notes ?? []).join("/"),
			(error) => "error: " + error.message).then((text) => (window.parsed = text)))`, formatFileExpression(content)))
		b.waitUntil("window.parsed")
		for reader, actual := range map[string]string{"terminal": strings.Join(rows, "/"), "page": b.evaluate("parsed")} {
			if cause, isError := strings.CutPrefix(expected, "error: "); actual != expected && (!isError || !strings.Contains(actual, cause)) {
				t.Errorf("the %s reads %.80q as %q, expected %q", reader, content, actual, expected)
			}
		}
	}
}

// formatSheet returns the XML of lines whose cells are separated by commas.
func formatSheet(lines string, mergedRanges ...string) string {
	var rows [][]string
	for line := range strings.SplitSeq(lines, "\n") {
		rows = append(rows, strings.Split(line, ","))
	}
	if len(mergedRanges) == 0 {
		return workbooktest.FormatRows(rows...)
	}
	return workbooktest.FormatRows(rows...) + workbooktest.FormatMergedRanges(mergedRanges...)
}

func buildSheetFile(t *testing.T, content string, others ...workbooktest.Sheet) string {
	return string(workbooktest.BuildFile(t, append([]workbooktest.Sheet{{Name: "List", Content: content}}, others...)...))
}

const listHeader, tabHeader = "Label,Cancer type,Findings,Line\n", "Patient\tDiagnosis\tFindings\tLine\n"

func TestPageAndTerminalReadTheSameList(t *testing.T) {
	const patient, clean = `A, "x" & ü|LUAD|EGFR; KRAS|2`, listHeader + `"A, ""x"" & ü",LUAD,EGFR; KRAS,2`
	utf16Text := require.Value(unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(clean))
	expectLists(t, map[string]string{
		clean: patient, utf16Text: patient, "\ufeff" + clean + "\n,,,\n\n" + listHeader: patient, strings.ReplaceAll(clean, "\n", "\r"): patient,
		"Board \"A\", Monday\r\n\r\nLINE;cancer_type ;Biomarker 1;Biomarker 2;MRN\r\n2; LUAD;EGFR;KRAS;\"A, \"\"x\"\" & ü\"\r\n": patient,
		buildWorkbook(t, []any{"Name", "Dx", nil, "NGS", "LOT"}, nil, []any{`A, "x" & ü`, "LUAD", "unnamed", "EGFR; KRAS", 2}):   patient + "|Not read: column D (no heading).",
		tabHeader + "A\tLUAD\t\"EGFR\nKRAS\"\t\n\tPAAD\t\t\n":                                                                    "A|LUAD|EGFR\nKRAS|/Row 4|PAAD||",
		listHeader + "Smith, Jo,LUAD,EGFR,2":           "error: the cell count of row 2 is 5",
		listHeader + "Smith, Jo,LUAD":                  "error: the cell count of row 2 is 3",
		listHeader + "\"A,LUAD,EGFR,2":                 "error: quote",
		listHeader + "M\xfcller,LUAD,EGFR,2":           "error: not UTF-8",
		listHeader + strings.Repeat("A,LUAD,,\n", 151): "error: limit of 150 patients",
		listHeader:                             "error: no patient",
		"A,LUAD,EGFR,2":                        "error: no header row",
		"Label,Cancer type,Genes\nA,LUAD,EGFR": `error: unknown column "Genes"`,
		"Cancer type,Diagnosis,Findings\nLUAD,LUSC,EGFR": "error: mean the same",
		"PK\x03\x04 truncated":                           "error: not a valid .xlsx",
	})
}

func TestEveryCellIsUsedOrNamed(t *testing.T) {
	const patient = "A,LUAD,EGFR,2"
	expectLists(t, map[string]string{
		buildMergedFile(t, "Label,Dx,Findings,,Line\nA,LUAD,TP53,EGFR,2\nB,LUAD,KRAS,,1", "C1:D1", "C3:D3"):                        "A|LUAD|TP53; EGFR|2/B|LUAD|KRAS|1",
		"Label,Dx,Findings,,Line\nA,LUAD,TP53,EGFR,2\nB,LUAD,KRAS,,1":                                                              "A|LUAD|TP53|2|Not read: column D (no heading)./B|LUAD|KRAS|1",
		buildMergedFile(t, listHeader+patient+",KRAS"):                                                                             "A|LUAD|EGFR|2|Not read: column E (no heading).",
		buildMergedFile(t, listHeader+patient+"\nB,,KRAS,1", "B2:B3"):                                                              "A|LUAD|EGFR|2/B|LUAD|KRAS|1",
		listHeader + patient + "\nB,,KRAS,1":                                                                                       "A|LUAD|EGFR|2/B||KRAS|1|The list gives no cancer type.",
		buildMergedFile(t, listHeader+patient+"\n,,KRAS", "A2:A3", "B2:B3", "D2:D3"):                                               "A|LUAD|EGFR; KRAS|2",
		buildMergedFile(t, listHeader+patient+"\n,,KRAS,3", "A2:A3", "B2:B3"):                                                      `error: row 3 continues the patient above, but has its own "Line"`,
		listHeader + patient + "\n,,KRAS,":                                                                                         "error: row 3 has neither a label nor a cancer type",
		buildMergedFile(t, listHeader+patient+"\nB,PAAD,KRAS,1", "B2:B3"):                                                          "error: row 3, column B: the cell stores another value",
		buildMergedFile(t, listHeader+"A,LUAD,<c><f>B1</f></c>"):                                                                   "error: row 2, column C: the formula has no stored result",
		buildMergedFile(t, listHeader+`A,<c t="e"><v>#N/A</v></c>,<c t="s"><v>0</v></c>`):                                          "A|#N/A|shared text|",
		"Label,Dx,Biomarkers (+),Biomarkers (-)\nA,LUAD,EGFR,ALK":                                                                  `A|LUAD|EGFR||Not read: "Biomarkers (-)".`,
		"B,PAAD,KRAS,1\n" + listHeader + patient:                                                                                   "A|LUAD|EGFR|2/Not read (above the header): row 1.",
		buildSheetFile(t, strings.Replace(formatSheet(listHeader+"B,PAAD\n"+patient), "</row><row>", `</row><row hidden="1">`, 1)): "A|LUAD|EGFR|2/Not read (hidden): row 2.",
		buildSheetFile(t, formatSheet(listHeader+patient), workbooktest.Sheet{Name: "Late", Content: formatSheet("B,PAAD")}, workbooktest.Sheet{Name: "Empty", Content: "<sheetData/>"},
			workbooktest.Sheet{Name: "Old", State: "hidden", Content: formatSheet(listHeader + "C,PAAD")}): `A|LUAD|EGFR|2/The sheet "Late" is not read, because it has no header./The sheet "Old" is not read, because it is hidden.`,
		buildSheetFile(t, formatSheet(listHeader+patient+"\n"+`<c r="XFD3" t="inlineStr"><is><t> </t></is></c>`)): "A|LUAD|EGFR|2",
		buildSheetFile(t, strings.TrimSuffix(formatSheet(listHeader+patient), "</row></sheetData>")):              "error: not a valid .xlsx",
	})
}

func TestShiftedCellsAndSecondHeadersAreRefused(t *testing.T) {
	const patient = "A\tLUAD\tEGFR\t2\n"
	expectLists(t, map[string]string{
		tabHeader + "A\tLUAD\tEGFR\nKRAS\t2\n":        "error: the cell count of row 3 is 2",
		tabHeader + "A\tLUAD\tEGFR\n\nKRAS\t2\n":      "error: the cell count of row 4 is 2",
		tabHeader + "\t\t\nKRAS\t2\n":                 "error: the cell count of row 3 is 2",
		"Dx\tFindings\tName\nLUAD\tEGFR\tJane\nDoe\n": "error: the cell count of row 3 is 1",
		// A browser copies no tab for a cell that rowspan or colspan covers.
		"Dx\tName\tFindings\nLUAD\tAnn\tEGFR\nJane\tKRAS":        "error: the cell count of row 3 is 2",
		"Dx\tNGS\tStage\tLine\nLUAD\tEGFR\tIV\t1\nLUAD\tKRAS\t2": "error: unmerge its cells",
		tabHeader + patient + "Patient\tWho\tHistology\t\n":      "error: row 3 is a second header",
		tabHeader + patient + "Bed\tPt name\tHistology\t\n":      "error: row 3 is a second header",
		tabHeader + patient + "Bed\tDiagnosis\tWho\t\n":          "error: row 3 is a second header",
		tabHeader + patient + "MRN\tName\tDiagnosis\tFindings\n": "error: row 3 is a second header",
		tabHeader + patient + "Bed\tName\tHistology\tGenes\n":    "error: row 3 is a second header",
		tabHeader + "Patient 1\tLUAD\tID3\tno\n":                 "Patient 1|LUAD|ID3|no",
	})
}

func TestOrdinaryPastedTextIsRead(t *testing.T) {
	expectLists(t, map[string]string{
		tabHeader + "Jo \"Al\" Doe\tLUAD\t\"high\" TMB\t2\n\"B\tPAAD\tKRAS\t1\"\n": `Jo "Al" Doe|LUAD|"high" TMB|2/"B|PAAD|KRAS|1"`,
		"Dx\tFindings 1\tFindings 2\nLUAD\tKRAS G12C\t-\nCOAD\tnone\tMSI-H":        "Row 2|LUAD|KRAS G12C|/Row 3|COAD|MSI-H|",
		buildSheetFile(t, formatSheet("Dx,Findings\nLUAD,ALK,-", "B1:C1")):         "Row 2|LUAD|ALK; -|",
		listHeader + `Jo "Al" Doe,LUAD,EGFR,2`:                                     `Jo "Al" Doe|LUAD|EGFR|2`,
		"\"Patient\nname\"\t\"Cancer\ntype\"\tFindings\nA\tLUAD\tEGFR":             "A|LUAD|EGFR|",
	})
}

func TestLabelsAreAsDisplayedAndDistinct(t *testing.T) {
	formatRow := func(value, styleIndex int) string { return workbooktest.FormatNumber(value, styleIndex) + ",LUAD\n" }
	expectLists(t, map[string]string{
		buildSheetFile(t, formatSheet(listHeader+formatRow(123456, workbooktest.StylePadded)+formatRow(44279, workbooktest.StyleDate)+
			formatRow(44279, workbooktest.StyleMonth)+formatRow(7, 0))): "00123456|LUAD||/2021-03-24|LUAD||/Mar-21|LUAD||/7|LUAD||",
		listHeader + "JD,LUAD,,\nJD,PAAD,,": "JD (row 2)|LUAD||/JD (row 3)|PAAD||",
	})
}

func TestSectionAndTotalRowsAreNoPatients(t *testing.T) {
	const expected = "A|LUAD|EGFR|2/Not read (no tumor profile): row 2, 4."
	expectLists(t, map[string]string{
		listHeader + "Lung,,,\nA,LUAD,EGFR,2\nTotal,1,,":                                           expected,
		buildSheetFile(t, formatSheet("Dx,Name,NGS,Line\nLung\nLUAD,A,EGFR,2\nTotal: 1", "A2:D2")): expected,
	})
}

func buildMergedFile(t *testing.T, lines string, mergedRanges ...string) string {
	return buildSheetFile(t, formatSheet(lines, mergedRanges...))
}

func TestSecondLevelOfHeadingsIsRefused(t *testing.T) {
	const header, patient, below = "Label,Dx,Biomarkers,,Stage\n", "A,LUAD,,EGFR L858R,IV", "error: row 2 may be a second level"
	const above = "error: row 1 may be a second level"
	expectLists(t, map[string]string{
		buildMergedFile(t, header+",,Detected,Not detected\n"+patient, "C1:D1"):                                                below,
		buildMergedFile(t, header+",,+,-\n"+patient, "C1:D1", "A1:A2", "B1:B2"):                                                below,
		buildMergedFile(t, "Patient,,Dx,,NGS\nWard,Bed,Site,Type,Class 5,Class 3\n1,2,LUAD,,,EGFR", "A1:B1", "C1:D1", "E1:F1"): below,
		buildMergedFile(t, "Dx,NGS,Prior\n,,Progressed,Ongoing\nLUAD,EGFR,,osimertinib", "C1:D1"):                              below,
		"Dx,NGS 1,NGS 2\n,Class 5,Class 3\nLUAD,,EGFR":                                                                         below,
		"Label,Dx,NGS\n,,Class 3\nA,LUAD,EGFR":                                                                                 below,
		"NGS 1,NGS 2\nKRAS,EGFR":                                                                                               "Row 2||KRAS; EGFR|",
		header + ",,VUS,Pathogenic,\nA,LUAD,EGFR A289V,,IV":                                                                    below,
		"Label,Dx,NGS 1,NGS 2\n,,Class 5,Class 3\nA,LUAD,,EGFR":                                                                below,
		buildMergedFile(t, ",,Class 5,Class 3\n"+header+patient, "C2:D2"):                                                      above,
		"Patient,Tumor,Detected,Not detected\nLabel,Dx,NGS 1,NGS 2\nA,LUAD,,EGFR":                                              above,
		buildMergedFile(t, "Current patients\n"+header+patient, "A1:E1", "C2:D2"):                                              "A|LUAD|EGFR L858R|",
		buildMergedFile(t, "Label,Dx,NGS,Dates\n,,,Biopsy,Scan\nA,LUAD,EGFR", "A1:A2", "B1:B2", "C1:C2", "D1:E1"):              "A|LUAD|EGFR|",
	})
}

func TestTitleAboveHeaderIsNoGroupHeading(t *testing.T) {
	const list, patient = "\nPatient,Dx,Findings,,Prior,\nA,LUAD,EGFR,,,", "A|LUAD|EGFR|"
	const noted, refused = patient + "/Not read (above the header): row 1.", "error: row 1 may be a second level"
	expectedByContent := map[string]string{
		",,,8 Jan 2027\nPatient,Dx,NGS 1,NGS 2\nA,LUAD,EGFR,":                                                    patient,
		buildMergedFile(t, "Thoracic,,,"+workbooktest.FormatNumber(46395, workbooktest.StyleDate)+list, "C2:D2"): noted,
		buildMergedFile(t, "Thoracic,,,Dr Lee"+list, "A1:C1"):                                                    noted,
		buildMergedFile(t, ",,,Class 3"+list, "C2:D2"):                                                           refused,
	}
	for _, title := range []string{
		"Tumor board,,,8 Jan 2027", "Tumor board,,Current as of 8 Jan", "Thoracic,,,,Current as of 8 Jan", "Thoracic,,Planned for 8 Jan",
		"Thoracic,,Ongoing cases", "Thoracic,,,Dr Lee", "Thoracic,,,,,2027-01-08", ",,Held on,Friday 8th January", ",,Tumor board,Dr Lee",
	} {
		expectedByContent[title+list] = noted
	}
	for _, headings := range []string{
		",,Class 3,Class 5", ",,Tier 3 (2026),Tier 1 (2026)", ",,3,4/5", ",,,Not detected", "Tumor board,,Negative on 8 Jan", ",,VUS in these patients",
		",,Planned tests", ",,,,Current therapy", ",,,,Ongoing as of 8 Jan", ",,,,Planned for 8 Jan",
	} {
		expectedByContent[headings+list] = refused
	}
	expectLists(t, expectedByContent)
}

func TestMergedLabelJoinsNumberedAndVisibleRows(t *testing.T) {
	const numbered, findings = "No.,Name,Dx,NGS\n1,Jo,LUAD,EGFR\n2,,,KRAS", "Name,Dx,NGS\nB,PAAD,TP53\nA,LUAD,EGFR\n,,KRAS"
	hideRow := func(number int) string {
		parts := strings.SplitAfterN(formatSheet(findings, "A3:A4", "B3:B4"), "<row", number+1)
		return buildSheetFile(t, strings.Join(parts[:number], "")+` hidden="1"`+parts[number])
	}
	expectLists(t, map[string]string{
		buildMergedFile(t, numbered, "B2:B3", "C2:C3"):                                   "1 Jo 2|LUAD|EGFR; KRAS|",
		buildMergedFile(t, strings.Replace(numbered, "No.", "MRN", 1), "B2:B3", "C2:C3"): `error: row 3 continues the patient above, but has its own "MRN"`,
		numbered:   "error: row 3 has neither a label nor a cancer type",
		hideRow(3): "B|PAAD|TP53|/A|LUAD|KRAS|/Not read (hidden): row 3.",
		hideRow(4): "B|PAAD|TP53|/A|LUAD|EGFR|/Not read (hidden): row 4.",
	})
}

func TestHiddenColumnIsNamed(t *testing.T) {
	const columns, header = `<cols><col min="3" max="3" hidden="1"/></cols>`, "Label,Dx,NGS 2019,NGS 2026\n"
	expectLists(t, map[string]string{
		buildSheetFile(t, columns+formatSheet(header+header+"A,LUAD,EGFR,KRAS")): `A|LUAD|KRAS||Not read: "NGS 2019".`,
		buildSheetFile(t, columns+formatSheet(listHeader+"A,LUAD,EGFR,2")):       `A|LUAD|EGFR|2/The hidden column "Findings" is read.`,
	})
}

func TestValuesThatResembleHeadingsOrResultsAreRead(t *testing.T) {
	const merged = "Dx,Findings\nLUAD,KRAS G12C,-\nCOAD,MSI-H,n/a\nLUAD,ALK fusion,"
	expectLists(t, map[string]string{
		"Label,Dx,Findings,Stage,Assay,Smoker\nPatient 1,LUAD,EGFR,Stage 4,NGS,No\nCase,LUAD,KRAS,pT3,NGS,No": `Patient 1|LUAD|EGFR||Not read: "Assay", "Smoker"./Case|LUAD|KRAS||Not read: "Assay", "Smoker".`,
		"Label,Dx,Mutations,Biomarkers (+/-),NGS +/-\nA,IDC,TP53,HER2+,ER-":                                   "A|IDC|TP53; HER2+; ER-|",
		buildMergedFile(t, merged+"none", "B1:C1"):                                                            "Row 2|LUAD|KRAS G12C|/Row 3|COAD|MSI-H|/Row 4|LUAD|ALK fusion|",
		buildMergedFile(t, merged+"+", "B1:C1"):                                                               "Row 2|LUAD|KRAS G12C; -|/Row 3|COAD|MSI-H; n/a|/Row 4|LUAD|ALK fusion; +|",
		"Dx,Biomarkers,NGS\nCOAD,MSI-H,not done\nLUAD,EGFR,pending":                                           `Row 2|COAD|MSI-H||No result: "NGS" (not done)./Row 3|LUAD|EGFR; pending|`,
	})
}

func TestRowWithoutTrailingTabsIsReadUnlessAmbiguous(t *testing.T) {
	const header, refused = "Label\tDx\tFindings\tStage\tLine\tPrior\tNotes\n", "error: the cell count of row"
	expectLists(t, map[string]string{
		header + "A\tLUAD\tEGFR L858R\nB\tbreast cancer\n\tPAAD\tKRAS G12D\tIV":          "A|LUAD|EGFR L858R|/B|breast cancer||/Row 4|PAAD|KRAS G12D|",
		header + "A\tmelanoma\tBRAF V600E\t4\t2\nB\tGIST\tnone\tStage III\t1L\timatinib": "A|melanoma|BRAF V600E|2/B|GIST||1L",
		header + "A\tmelanmoa\tEGRF L858R\nB\tLUAD\t\t\t2":                               "A|melanmoa|EGRF L858R|/B|LUAD||2",
		"MRN\tName\tDx\tNGS\tLine\n12\tJo Small\tLUAD\tALK fusion":                       "12 Jo Small|LUAD|ALK fusion|",
		header + "A\tLUAD\tEGFR\t2":                                                      refused, // a stage or a line
		header + "A\tLUAD\tIV":                                                           refused,
		header + "A\tLUAD\tKRAS\tFOLFOX":                                                 refused,
		header + "LUAD\tKRAS G12C\tIV":                                                   refused,
		header + "A\tKRAS G12C\tIV\t2":                                                   refused,
		header + "A\tLUAD\tEGFR\nKRAS":                                                   refused,
		header + "A\tLUAD\tEGFR\nKRAS\tIV\t2":                                            refused,
		"Dx\tFindings\tName\nLUAD\tJane Doe":                                             refused,
		"Dx\tName\tFindings\nLUAD\tKRAS G12C":                                            refused,
	})
}

func TestHeadingsInUnknownWordsAreRefused(t *testing.T) {
	const list, above = "\nMRN,Dx,NGS 1,NGS 2\n1,LUAD,,EGFR A289V", "error: row 1 may be a second level"
	const noted = "1|LUAD|EGFR A289V|/Not read (above the header): row 1."
	expectLists(t, map[string]string{
		"MRN,Dx,Findings\n1,LUAD,KRAS\nNr,Vorname,Histologie\n2,Jane,LUAD": "error: row 3 has no term that fits",
		"MRN,Dx,Findings\n1,LUAD,KRAS\n编号,姓名,诊断\n2,王伟,LUAD":                "error: row 3 has no term that fits",
		"MRN,Dx,Findings\n1,LAUD,EGRF\n2,#REF!,#REF!":                      "1|LAUD|EGRF|/2|#REF!|#REF!|",
		"Patient,Tumor,Class 5,Class 3" + list:                             above,
		"Wer,Was,Gefunden,Fraglich" + list:                                 above,
		",,Germline," + list:                                               above,
		"Thoracic,,Class 3," + list:                                        above,
		"Patient,,Fraglich," + list:                                        above,
		"Thoracic,,Tuesday," + list:                                        noted,
		"Lung,,Presenter: J Smith," + list:                                 noted,
		"Patient,Tumor,Molecular results," + list:                          noted,
		"Thoracic,,St Mary's Hospital,Dr Lee" + list:                       noted,
	})
}

func TestResultInTheNextColumnIsRefused(t *testing.T) {
	const refused = "error: can be the result of the test to its left"
	expectLists(t, map[string]string{
		"Dx,Biomarker,Findings\nLUAD,ALK fusion,pending":     refused,
		"Dx,Biomarker,Findings\nLUAD,ALK fusion,none":        refused,
		"Dx,Mutation,Result\nLUAD,EGFR L858R,not detected":   refused,
		"Dx,Mutation,Classification\nIDC,BRCA2 N372H,VUS":    refused,
		"Dx,Biomarker,Mutation\nLUAD,EGFR,none":              refused,
		"Dx,Biomarkers,Ergebnis\nLUAD,EGFR,negative":         refused,
		"Dx,Findings,\nLUAD,ALK fusion,negative":             refused,
		"Dx,Mutation,Result\nLUAD,EGFR L858R,detected":       `Row 2|LUAD|EGFR L858R||Not read: "Result".`,
		"Dx,Findings,HPV\nLUAD,KRAS,negative":                `Row 2|LUAD|KRAS||Not read: "HPV".`,
		"Dx,Findings,Smoker\nLUAD,EGFR L858R,no":             `Row 2|LUAD|EGFR L858R||Not read: "Smoker".`,
		"Dx,Biomarker,Mutation\nCOAD,MSI-H,none":             "Row 2|COAD|MSI-H|",
		"Dx,Biomarker 1,Biomarker 2\nLUAD,KRAS G12C,pending": `Row 2|LUAD|KRAS G12C||No result: "Biomarker 2" (pending).`,
	})
}

func TestPageAndTerminalWithholdTheSameCells(t *testing.T) {
	_, b := openForm(t, "")
	const label = "3 UR943 476 5919 Doe 7 24680"
	for row, isSent := range map[client.BoardRow]bool{
		{Findings: "EGFR L858R [9434765919]"}: false, {Findings: "EGFR L858R (943-476-5919)"}: false, {CancerType: "LUAD 24680"}: false, {Findings: "EGFR c.2235_2249del15"}: true,
		{Findings: "EGFR L858R [7654321]"}: false, {Findings: "EGFR L858R (485 777 3456)"}: false, {Findings: "KRAS G12D rs121913529"}: true,
		{Findings: "EGFR exon 19 24680"}: false, {Findings: "EGFR L858R (943.476.5919)"}: false,
		{CancerType: "Jane"}: false, {CancerType: "Mrs Doe"}: false, {CancerType: "Li Wu"}: false, {CancerType: "J.D."}: false, {CancerType: "王伟"}: false, {CancerType: "MAX"}: false,
		{CancerType: "00123456"}: false, {Findings: "1961-03-12"}: false, {Findings: "EGFR L858R (Jane Doe)"}: false, {Findings: "EGFR L858R, 00123456"}: false,
		{Findings: "TP53; EGRF L858R"}: false, {Stage: "Müller"}: false, {Stage: "#N/A"}: false, {Line: "#N/A"}: false, {Endpoint: "#N/A"}: false, {Line: "123456"}: false, {PriorTherapies: "carboplatin + pemetrxd"}: false, {Endpoint: "Smith"}: false,
		{CancerType: "advanced gastric cancer (AGC)", Findings: "gBRCA1m; HER2pos; KRASG12C; t(8;21)", Stage: "FIGO IIIC", Line: "2nd line"}:    true,
		{CancerType: "acute myeloid leukaemia", PriorTherapies: "7+3", Stage: "n/a", Line: "99", Endpoint: "alive_12m"}:                         true,
		{CancerType: "TNBC", Findings: "NM_004333.6(BRAF):c.1799T>A (p.Val600Glu), VAF 31%", PriorTherapies: "Keytruda™, Capécitabine 1000 mg"}: true,
	} {
		sent, problems := boardlist.LoadBuiltinWords().WithholdUnknownCells(row, label)
		if isSent && (sent != row || problems != nil) || !isSent && (sent != client.BoardRow{} || len(problems) != 1) {
			t.Errorf("the terminal sends %+v of %+v, with the problems %v", sent, row, problems)
		}
		var expected []string
		for _, problem := range problems {
			expected = append(append(expected, problem.Field, problem.Message), problem.Suggestions...)
		}
		b.evaluate(fmt.Sprintf(`(window.checked = undefined, import("/assets/words.js").then((module) => (window.checked = module.withholdUnknownCells(%s, %q))))`, require.Value(json.Marshal(row)), label))
		b.waitUntil("window.checked")
		if actual := b.evaluate(`checked.errors.flatMap((error) => [error.field, error.message, ...error.suggestions ?? []]).join("|")`); actual != strings.Join(expected, "|") {
			t.Errorf("the page reports %q for %+v, expected %q", actual, row, expected)
		}
	}
}

func TestResultColumnMustConfirmItsTest(t *testing.T) {
	const refused, noted = "error: can be the result of the test to its left", `Row 2|LUAD|%s||Not read: %s.`
	expectedByContent := map[string]string{
		"Dx,Biomarker,Method,Result\nLUAD,EGFR,NGS,Negative":           refused,
		"Dx,Biomarker,Date,Result\nLUAD,ALK fusion,2026,Not detected":  refused,
		"Dx,Mutation,VAF,Classification\nLUAD,BRCA2 N372H,48%,Benign":  refused,
		"Dx,Biomarker,Result\nLUAD,ALK fusion,No fusion seen":          refused,
		"Dx,Biomarker,Status\nLUAD,ALK fusion,Pending":                 refused,
		"Dx,Findings,Status\nLUAD,ALK fusion,Negative":                 refused,
		"Dx,Biomarker,Method,Result\nLUAD,EGFR,NGS,Positive":           fmt.Sprintf(noted, "EGFR", `"Method", "Result"`),
		"Dx,Findings,Prior,Result\nLUAD,KRAS,docetaxel,No response":    fmt.Sprintf(noted, "KRAS", `"Result"`),
		"Dx,Findings,Status\nLUAD,KRAS,Discussed":                      fmt.Sprintf(noted, "KRAS", `"Status"`),
		"Dx,Findings,Age,Status\nLUAD,KRAS,61,Pending":                 fmt.Sprintf(noted, "KRAS", `"Age", "Status"`),
		"Dx,Findings,Interpretation\nLUAD,EGFR L858R,Sensitive to TKI": fmt.Sprintf(noted, "EGFR L858R", `"Interpretation"`),
	}
	for _, cells := range []string{"MSI,Stable", "MSI,MSS", "EGFR,No mutation detected", "EGFR,None detected", "EGFR,-ve", "HER2,0", "HER2,1+", "PD-L1,<1%", "EGFR,unauffällig"} {
		expectedByContent["Dx,Biomarker,Result\nLUAD,"+cells] = refused
	}
	for _, status := range []string{"Pending", "Not yet discussed", "-"} {
		expectedByContent["Dx,Findings,Status\nLUAD,BRAF V600E,"+status] = fmt.Sprintf(noted, "BRAF V600E", `"Status"`)
	}
	expectLists(t, expectedByContent)
}

func TestHeadingInACellEndsAtTheNextColumn(t *testing.T) {
	expectLists(t, map[string]string{
		"Dx,NGS,Biomarkers\nLUAD,\"Not detected:\nEGFR\",ALK fusion":                                                                          "Row 2|LUAD|Not detected:\nEGFR ‖ ALK fusion|",
		"Dx,NGS,Biomarkers\nLUAD,VUS:ATM,ALK fusion":                                                                                          "Row 2|LUAD|VUS:ATM ‖ ALK fusion|",
		"Dx,NGS,Biomarkers\nLUAD,Plasma: TP53,ALK negative":                                                                                   "Row 2|LUAD|Plasma: TP53 ‖ ALK negative|",
		buildMergedFile(t, "Name,Dx,NGS\nA,LUAD,NGS: TP53\n,,ALK fusion", "A2:A3", "B2:B3"):                                                   "A|LUAD|NGS: TP53; ALK fusion|",
		buildSheetFile(t, strings.Replace(formatSheet("Name,Dx,NGS\nA,LUAD,VUS: ATM\n,,ALK fusion", "A2:A3", "B2:B3"), "VUS: ", "VUS:\n", 1)): "error: may apply to the next cell",
	})
}

func TestGroupHeadingBesideATitleIsRefused(t *testing.T) {
	expectedByContent := map[string]string{"Name,Dx,Findings\nA,LUAD,EGFR\nB,C43.5,see report": "A|LUAD|EGFR|/B|C43.5|see report|"}
	expectedByContent["Excluded,,\nBiomarkers,Dx,Name\nEGFR,LUAD,A"] = "error: row 1 may be a second level"
	for _, heading := range []string{"Excluded", "Ruled Out", "Ruled out by the board", "Relatives", "Proposed"} {
		expectedByContent["Patient details,,,"+heading+"\nName,Dx,Mutations,Mutations\nA,LUAD,TP53,EGFR"] = "error: row 1 may be a second level"
	}
	expectLists(t, expectedByContent)
}

func TestNegativeResultInAnyColumnIsRefused(t *testing.T) {
	expectedByContent := map[string]string{
		"Dx,Biomarker,Result\nLUAD,EGFR,positive\nLUAD,ALK,":                         "error: row 3, column B: the test has no result",
		"Dx,Biomarker,Stage,Status,Outcome\nLUAD,KRAS,IV,Stable,Excluded from trial": `Row 2|LUAD|KRAS||Not read: "Status", "Outcome".`,
		"Dx,Mutations,IHC result,Lab results\nCOAD,KRAS G12D; APC,pMMR,normal":       `Row 2|COAD|KRAS G12D; APC||Not read: "IHC result", "Lab results".`,
		"Dx,Biomarker,Result\nLUAD,EGFR L858R,Detected (VAF 32%)":                    `Row 2|LUAD|EGFR L858R||Not read: "Result".`,
		"Dx,Findings,Status\nCOAD,MSS,Pending":                                       `Row 2|COAD|MSS||Not read: "Status".`,
		"Dx,Findings,Outcome\nLUAD,KRAS,Not for surgery":                             `Row 2|LUAD|KRAS||Not read: "Outcome".`,
		"Dx,Biomarker,ECOG score\nLUAD,KRAS,0":                                       `Row 2|LUAD|KRAS||Not read: "ECOG score".`,
		"Dx,NGS,IHC result\nLUAD,KRAS G12C,negative":                                 `Row 2|LUAD|KRAS G12C||Not read: "IHC result".`,
		"Dx,Biomarker 1,Result 1,Biomarker 2,Result 2\nLUAD,KRAS,positive,-,-":       `Row 2|LUAD|KRAS||Not read: "Result 1", "Result 2".`,
	}
	for _, content := range []string{
		"Dx,Biomarker,Score\nIDC,HER2,0", "Dx,Biomarker,Value\nCOAD,MSI,Stable", "Dx,Biomarker,Outcome\nLUAD,EGFR,No mutation", "Dx,Biomarker,Result (IHC)\nIDC,HER2,1+",
		"Dx,Result,Biomarker\nLUAD,Negative,EGFR", "Biomarker,Dx,Result\nEGFR,LUAD,unauffällig", "Dx,Findings,Stage,Result\nLUAD,ALK fusion,IV,Negative",
		"Dx,Biomarkers,Method,Final result\nLUAD,EGFR,NGS,Negative", "Dx,Biomarker,Method,Findings\nLUAD,EGFR,NGS,-", "Dx,Biomarker,Method,Findings\nLUAD,EGFR,NGS,pending",
		"Dx,Biomarkers,Status\nCOAD,MSI,Stable", "Dx,Biomarkers,Result\nIDC,HER2 amplification,non-amplified", "Dx,Biomarker,Result\nLUAD,BRAF V600E,N",
		"Dx,Biomarker,Prior,Result\nLUAD,EGFR,carboplatin,negative", "Dx,Prior,Result,Biomarker\nLUAD,carboplatin,wild type,EGFR", "Dx,Biomarker,Method,Pos/Neg\nLUAD,EGFR,NGS,Neg",
		"Dx,Mutation,Present?\nLUAD,EGFR L858R,No", "Dx,Mutation,Detected (Y/N)\nLUAD,EGFR L858R,N", "Dx,Mutation,Result summary\nLUAD,EGFR T790M,ND",
		"Dx,Mutations,Clinical significance\nIDC,BRCA2 T1915M,Benign", "Dx,Mutation,Pathogenicity\nIDC,BRCA2 T1915M,Variant of uncertain significance",
		"Dx,Biomarker,Result\nLUAD,KRAS,G12D", "Dx,Biomarker,Result\nLUAD,EGFR,exon 20 insertion", "Dx,Biomarkers,Result\nLUAD,EGFR,amplified", "Dx,Biomarker,Variant\nLUAD,KRAS,G12D",
	} {
		expectedByContent[content] = "error: can be the result of"
	}
	expectLists(t, expectedByContent)
}

func TestResultUnderAnUnknownHeadingIsRefused(t *testing.T) {
	expectedByContent := map[string]string{
		"Dx,Findings,Age,Referred by,Notes\nLUAD,KRAS,61,Dr Lee,fit for chemo": `Row 2|LUAD|KRAS||Not read: "Age", "Referred by", "Notes".`,
		"Dx,Findings,PD-L1,ALK IHC,Margins\nLUAD,KRAS,5%,negative,negative":    `Row 2|LUAD|KRAS||Not read: "PD-L1", "ALK IHC", "Margins".`,
		"Dx,Findings,Zimmer,Raucher\nLUAD,KRAS G12C,12,no":                     `Row 2|LUAD|KRAS G12C||Not read: "Zimmer", "Raucher".`,
		"Dx,Findings,Zimmer\nCOAD,MSS,12\nLUAD,KRAS mutated,3":                 `Row 2|COAD|MSS||Not read: "Zimmer"./Row 3|LUAD|KRAS mutated||Not read: "Zimmer".`,
		"#,Dx,Findings,Added,ECOG_PS\n0,LUAD,KRAS,2026-01-02,0":                `Row 2|LUAD|KRAS||Not read: "#", "Added", "ECOG_PS".`,
		"Dx,Biomarker,Befund\nLUAD,EGFR,positive":                              `Row 2|LUAD|EGFR||Not read: "Befund".`,
	}
	for _, content := range []string{
		"Dx,Biomarker,Stage,Befund\nLUAD,EGFR,IV,nicht nachgewiesen", "Dx,Findings,Ergebnis\nLUAD,egfr,unauffällig", "Dx,结果,Mutations\nLUAD,阴性,EGFR", "Dx,Biomarkers,Reading\nIDC,HER2,0",
		"Dx,Findings,Stage,Resultado\nLUAD,ALK fusion,IV,no detectado", "Dx,Mutation,Confirmed?\nLUAD,EGFR T790M,No", "Dx,Findings,Stage,Comment\nLUAD,EGFR,IV,not detected",
		"Dx,Findings,Stage,\nLUAD,EGFR,IV,negative", "Dx,Biomarker,Verdict\nLUAD,ALK fusion,pending", "Dx,Findings,Change\nLUAD,KRAS,G12D",
	} {
		expectedByContent[content] = "error: can be the result of the test in column"
	}
	expectLists(t, expectedByContent)
}

func TestIdentifierThatResemblesTheNotationIsWithheld(t *testing.T) {
	_, b := openForm(t, "")
	for expected, texts := range map[bool][]string{
		true: {"UR1234567", "(ur1234567)", "MRN12345", "AB1234", "SMITH-1961", "SP24-1234", "S24-12345", "H12345", "12345", "ID:1234567", "-1234567", "123-45-6789", "12/03/1961", "1961-03-12", "UR12345A"},
		false: {
			"NM_005228.5", "ENST00000275493.7", "COSM6224", "chr7:g.55259515T>G", "c.10234_10235del", "TTN p.R25000H", "TTN p.Arg25000Ter", "BRCA2 K3326*", "ATM p.Arg3008", "PIK3CA H1047", "KIAA1549",
			"VAF 0.3333333", "codon 1047", "codon1309", "depth 12000x", "exons 18-21", "AZD9291", "MK-3475", "BMS-936558", "BAY 43-9006", "10000 IU",
		},
	} {
		for _, text := range texts {
			row := client.BoardRow{Findings: "EGFR L858R " + text}
			_, problems := boardlist.LoadBuiltinWords().WithholdUnknownCells(row, "A")
			b.evaluate(fmt.Sprintf(`(window.checked = undefined, import("/assets/words.js").then((module) => (window.checked = module.withholdUnknownCells({findings: %q}, "A"))))`, row.Findings))
			b.waitUntil("window.checked")
			if sent := b.evaluate("checked.row.findings"); (problems != nil) != expected || (sent == "") != expected {
				t.Errorf("%q: the page sends %q and the terminal reports %v, expected withheld = %t", text, sent, problems, expected)
			}
		}
	}
}

func TestCodeOrInitialsOfTheLabelAreWithheld(t *testing.T) {
	_, b := openForm(t, "")
	const label = "PT-042 SMITH01 J.S. KRAS G12C lung cancer 12 ER"
	for text, expected := range map[string]bool{
		"EGFR L858R (PT-042)": true, "EGFR L858R; pt042": true, "SMITH01: EGFR L858R": true, "EGFR L858R (J.S.)": true,
		"KRAS G12C": false, "KRAS codon 12": false, "ER positive": false, "EGFR L858R (PT-043)": false,
	} {
		_, problems := boardlist.LoadBuiltinWords().WithholdUnknownCells(client.BoardRow{CancerType: "lung cancer", Findings: text}, label)
		b.evaluate(fmt.Sprintf(`(window.checked = undefined, import("/assets/words.js").then((module) => (window.checked = module.withholdUnknownCells({findings: %q}, %q))))`, text, label))
		b.waitUntil("window.checked")
		if sent := b.evaluate("checked.row.findings"); (problems != nil) != expected || (sent == "") != expected {
			t.Errorf("%q: the page sends %q and the terminal reports %v, expected withheld = %t", text, sent, problems, expected)
		}
	}
}

func TestUnlabelledRowOfAMergedPatientIsRefused(t *testing.T) {
	const rows, refused = ",Dx,NGS\nAnn,LUAD,EGFR L858R\n,,EGFR T790M", "error: row 3 has no label, and shares a merged cell"
	expectLists(t, map[string]string{
		buildMergedFile(t, "Pt name"+rows, "A2:A3", "B2:B3"):                                 refused,
		buildMergedFile(t, "Bed"+rows, "A2:A3", "B2:B3"):                                     refused,
		buildMergedFile(t, "Name"+rows, "B2:B3"):                                             refused,
		buildMergedFile(t, "Pt name,Dx,NGS\nAnn,LUAD,EGFR L858R\n,LUAD,EGFR T790M", "A2:A3"): refused,
		"Pt name" + rows: "error: row 3 has neither a label nor a cancer type",
		buildMergedFile(t, "Pt name,Dx,NGS\nAnn,LUAD,EGFR L858R\nBo,,KRAS G12C", "B2:B3"): `Row 2|LUAD|EGFR L858R||Not read: "Pt name"./Row 3|LUAD|KRAS G12C||Not read: "Pt name".`,
	})
}

func TestStruckTextIsRefused(t *testing.T) {
	const header, refused = "Dx,NGS,Notes\nLUAD,", "error: row 2, column B: the cell has struck-through text"
	formatRuns := func(property string) string {
		return `<c t="inlineStr"><is><r><rPr>` + property + `</rPr><t>EGFR L858R; </t></r><r><t>KRAS G12C</t></r></is></c>`
	}
	struckCell := fmt.Sprintf(`<c s="%d" t="inlineStr"><is><t>ALK fusion</t></is></c>`, workbooktest.StyleStruck)
	expectLists(t, map[string]string{
		buildMergedFile(t, header+struckCell):                          refused,
		buildMergedFile(t, header+formatRuns("<strike/>")):             refused,
		buildMergedFile(t, header+formatRuns(`<strike val="false"/>`)): "Row 2|LUAD|EGFR L858R; KRAS G12C|",
		buildMergedFile(t, header+"KRAS G12C,"+struckCell):             `Row 2|LUAD|KRAS G12C||Not read: "Notes".`,
	})
}

func TestResultOfADescribedFindingMustConfirmIt(t *testing.T) {
	expectedByContent := map[string]string{
		"Dx,Findings,Classification\nHGSOC,BRCA2 S1982fs,Class 5":  `Row 2|HGSOC|BRCA2 S1982fs||Not read: "Classification".`,
		"Dx,Findings,Result\nLUAD,ALK fusion,Pathogenic (Tier IA)": `Row 2|LUAD|ALK fusion||Not read: "Result".`,
		"Dx,Findings,Notes\nLUAD,ALK fusion,margins negative":      `Row 2|LUAD|ALK fusion||Not read: "Notes".`,
	}
	for _, content := range []string{
		"Dx,Mutation,Result\nLUAD,ALK fusion,FISH negative", "Dx,Mutation,Result\nLUAD,ALK fusion,✗", "Dx,Biomarkers,Result\nLUAD,EGFR L858R,PCR: not detected",
		"Dx,Findings,Classification\nHGSOC,BRCA2 T1915M,Class 3", "Dx,Findings,Interpretation\nHGSOC,BRCA2 T1915M,Variant of uncertain clinical significance",
		"Dx,Mutation,FISH result\nLUAD,ALK fusion,negative", "Dx,Mutation,Status\nLUAD,ALK fusion,Fusion not detected", "Dx,Findings,Verdict\nLUAD,ALK fusion,FISH negative",
	} {
		expectedByContent[content] = "error: can be the result of"
	}
	expectLists(t, expectedByContent)
}

func TestCommentsOfASheetAreNamed(t *testing.T) {
	expectLists(t, map[string]string{
		buildSheetFile(t, formatSheet("Dx,NGS\nLUAD,EGFR L858R")+`<legacyDrawing id="rId1"/>`): "Row 2|LUAD|EGFR L858R|/The sheet's comments and form controls are not read.",
	})
}

func TestNegativeResultUnderAHeadingOfTheOwnTestIsRefused(t *testing.T) {
	expectedByContent := map[string]string{}
	for _, cells := range [][3]string{
		{"EGFR", "Panel result", "negative"}, {"EGFR", "EGFR result", "negative"}, {"ALK fusion", "ALK result", "negative"}, {"ALK fusion", "ALK FISH", "negative"},
		{"EGFR", "Mutated (yes/no)", "no"}, {"EGFR", "Result by PCR", "not detected"}, {"EGFR", "Next-generation sequencing", "not detected"},
		{"EGFR", "Result details", "Not detected by PCR"}, {"EGFR", "Result details", "Mutation not detected"}, {"EGFR", "Mutation type", "wild type"}, {"HER2", "HER2 status", "negative"},
	} {
		expectedByContent[fmt.Sprintf("Dx,Findings,%s\nLUAD,%s,%s", cells[1], cells[0], cells[2])] = "error: can be the result of"
	}
	for _, cells := range [][3]string{
		{"EGFR", "ALK result", "negative"}, {"EGFR", "HPV result", "negative"}, {"EGFR", "EGFR result", "positive"}, {"EGFR", "Mutation type", "missense"}, {"EGFR", "Biopsy", "no"},
		{"EGFR L858R", "Biopsy result", "pending"}, {"EGFR L858R", "Path result", "p40 negative"}, {"EGFR L858R", "EGFR T790M", "negative"},
		{"ALK negative", "ALK result", "negative"}, {"KRAS wt", "KRAS", "wt"}, {"HER2 1+", "HER2 status", "negative"},
	} {
		expectedByContent[fmt.Sprintf("Dx,Findings,%s\nLUAD,%s,%s", cells[1], cells[0], cells[2])] = fmt.Sprintf("Row 2|LUAD|%s||Not read: %q.", cells[0], cells[1])
	}
	expectLists(t, expectedByContent)
}

func TestClinicalTextAndConfirmationsDoNotRefuseAList(t *testing.T) {
	expectedByContent := map[string]string{}
	for _, cells := range [][2]string{
		{"Pathology", "adenocarcinoma, p40 negative"}, {"Radiology", "benign liver cyst"}, {"Background", "ex-smoker, brain MRI negative"}, {"IHC", "TTF-1 positive, p40 negative"},
		{"Subtype", "triple negative"}, {"Family Hx", "negative"}, {"Hep B", "negative"}, {"Result", "Positive by PCR"}, {"Result", "Positive (NGS)"}, {"Result", "Detected, VAF 34%"},
		{"Classification", "Pathogenic, somatic"}, {"Classification", "Tier I - Pathogenic"}, {"Significance", "Actionable"},
	} {
		expectedByContent[fmt.Sprintf("Dx\tFindings\t%s\nLUAD\tEGFR L858R\t%s", cells[0], cells[1])] = fmt.Sprintf("Row 2|LUAD|EGFR L858R||Not read: %q.", cells[0])
	}
	for _, cells := range [][2]string{
		{"Pathology", "adenocarcinoma, ALK negative"}, {"Pathology", "FISH negative"}, {"IHC", "negative (D5F3)"}, {"Result", "Positive by IHC, negative by FISH"}, {"Result", "Detected, VAF 0%"},
	} {
		expectedByContent[fmt.Sprintf("Dx\tFindings\t%s\nLUAD\tALK fusion\t%s", cells[0], cells[1])] = "error: can be the result of"
	}
	expectLists(t, expectedByContent)
}

func TestShortLabelInParenthesesIsWithheld(t *testing.T) {
	_, b := openForm(t, "")
	for label, expected := range map[string]bool{"4217": true, "042": true, "A12": true, "17B": true, "PT-7": true, "Pt 7": true, "2": false, "NGS": false} {
		expectWithheld(b, "EGFR L858R ("+label+")", label, expected)
	}
}

// expectWithheld checks whether the page and the terminal withhold the findings text of a row with label.
func expectWithheld(b *tab, text, label string, expected bool) {
	_, problems := boardlist.LoadBuiltinWords().WithholdUnknownCells(client.BoardRow{Findings: text}, label)
	b.evaluate(fmt.Sprintf(`(window.checked = undefined, import("/assets/words.js").then((module) => (window.checked = module.withholdUnknownCells({findings: %q}, %q))))`, text, label))
	b.waitUntil("window.checked")
	if sent := b.evaluate("checked.row.findings"); (problems != nil) != expected || (sent == "") != expected {
		b.t.Errorf("%q: the page sends %q and the terminal reports %v, expected withheld = %t", text, sent, problems, expected)
	}
}

func TestShortLabelOutsideParenthesesIsWithheld(t *testing.T) {
	_, b := openForm(t, "")
	for expected, tests := range map[bool][][2]string{
		true: {
			{"4217", "4217: EGFR L858R"}, {"4217", "EGFR L858R #4217"}, {"Ann Lee 4217", "4217-EGFR L858R"}, {"4217 (row 3)", "EGFR L858R; 4217"},
			{"042", "EGFR L858R 042"}, {"17B", "17b EGFR L858R"}, {"PT-7", "EGFR L858R, pt 7"}, {"2024", "2024: EGFR L858R"},
			{"00004217", "EGFR L858R (4217)"}, {"MRN4217", "EGFR L858R (4217)"}, {"Jane Roe 2041", "EGFR L858R (2041)"},
		},
		false: {
			{"600", "BRAF V600E"}, {"600", "BRAF codon 600"}, {"100", "PD-L1 100%"}, {"100", "PD-L1 CPS = 100"}, {"2235", "EGFR c.2235_2249del"}, {"750", "EGFR del746-750"},
			{"1821", "EGFR exons 18-21"}, {"125", "KRAS G12C VAF 0.125"}, {"102", "KRAS G12C, TAS-102"}, {"200", "KRAS G12C, 200 mg"}, {"17p", "17p loss"}, {"19", "EGFR del 19"},
			{"L-1", "PD-L1 high"}, {"2024-017", "EGFR T790M in 2024"}, {"2024-017", "EGFR T790M (2024)"}, {"Room 617", "BRCA2, 177Lu-PSMA-617"}, {"177", "BRCA2, lutetium-177"},
		},
	} {
		for _, test := range tests {
			expectWithheld(b, test[1], test[0], expected)
		}
	}
}

func TestStainOfAGeneAloneIsRefused(t *testing.T) {
	const refused = "error: can be the result of"
	expectedByContent := map[string]string{"Dx,Biomarker,Method,Result\nLUAD,EGFR,IHC,Positive": refused}
	for _, cells := range [][3]string{
		{"EGFR", "Result", "Positive by IHC"}, {"EGFR", "Result", "Positive (FISH)"}, {"EGFR gene", "Result", "Positive on FISH"}, {"MLH1", "Befund", "Positive by IHC"},
		{"c-MET", "Result", "Positive (IHC)"}, {"EGFR", "IHC result", "Positive"}, {"MET", "FISH", "+"},
	} {
		expectedByContent[fmt.Sprintf("Dx,Findings,%s\nLUAD,%s,%s", cells[1], cells[0], cells[2])] = refused
	}
	for _, cells := range [][3]string{
		{"ALK fusion", "Result", "Positive (FISH)"}, {"MET amplification", "Result", "Positive by FISH"}, {"BRAF V600E", "Result", "Positive by IHC"}, {"EGFR", "Result", "Positive by PCR"},
		{"EGFR", "Method", "NGS"}, {"EGFR", "Plan", "IHC"}, {"ER", "Result", "Positive by IHC"}, {"EGFR", "ALK IHC", "Positive"}, {"ER", "IHC result", "Positive"}, {"ALK fusion", "Method", "FISH"},
	} {
		expectedByContent[fmt.Sprintf("Dx,Findings,%s\nLUAD,%s,%s", cells[1], cells[0], cells[2])] = fmt.Sprintf("Row 2|LUAD|%s||Not read: %q.", cells[0], cells[1])
	}
	expectLists(t, expectedByContent)
}

func TestResultThatNarrowsAGeneIsRefused(t *testing.T) {
	expectedByContent := map[string]string{}
	for _, cells := range [][3]string{
		{"BRAF", "Result", "Fusion detected"}, {"HER2", "Result", "Mutated"}, {"PD-L1", "Result", "Positive"}, {"ALK", "Result", "Positive"}, {"HER2/neu", "Result", "Detected"},
		{"EGFR", "Method", "IHC (3C6)"}, {"c-MET", "Method", "IHC"}, {"c-KIT", "Method", "IHC"}, {"p53", "Method", "IHC"}, {"HER2/neu", "Method", "IHC/FISH"},
		{"EGFR", "Methodology", "IHC"}, {"EGFR", "Detection method", "IHC"}, {"EGFR", "EGFR IHC", "Positive"}, {"EGFR", "Expression", "Positive"},
	} {
		expectedByContent[fmt.Sprintf("Dx,Biomarker,%s\nLUAD,%s,%s", cells[1], cells[0], cells[2])] = "error: can be the result of"
	}
	for _, cells := range [][2]string{
		{"BCR-ABL1", "Positive (FISH)"}, {"EWSR1-FLI1", "Positive (FISH)"}, {"FGFR2-BICC1", "Detected by FISH"}, {"EML4-ALK", "Fusion detected"}, {"ALK fusion", "Positive"},
		{"KRAS", "Mutated"}, {"EGFR", "Positive"}, {"p53", "Mutated"}, {"MLH1", "Pathogenic"},
	} {
		expectedByContent[fmt.Sprintf("Dx,Biomarker,Result\nLUAD,%s,%s", cells[0], cells[1])] = fmt.Sprintf(`Row 2|LUAD|%s||Not read: "Result".`, cells[0])
	}
	expectLists(t, expectedByContent)
}
