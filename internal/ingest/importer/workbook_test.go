package importer

import (
	"fmt"
	"maps"
	"strings"
	"testing"
	"time"

	"tolvera.example/oncopool/internal/platform/workbook/workbooktest"
	"tolvera.example/oncopool/internal/testbed/require"
)

const (
	sheetHeader      = "patient_id,cancer_type,stage,line,therapy,outcome,biomarkers"
	datedSheetHeader = "patient_id,cancer_type,stage,biomarkers,regimen,start_date,death_date,last_contact_date"
)

// formatSheetRows converts rows of comma-separated cells.
func formatSheetRows(lines ...string) string {
	var rows [][]string
	for _, line := range lines {
		rows = append(rows, strings.Split(line, ","))
	}
	return workbooktest.FormatRows(rows...)
}

func readSheets(t *testing.T, contents ...string) (*Result, error) {
	var sheets []workbooktest.Sheet
	for index, content := range contents {
		sheets = append(sheets, workbooktest.Sheet{Name: fmt.Sprint("S", index+1), Content: content})
	}
	return readFiles(t, map[string]string{"cases.xlsx": string(workbooktest.BuildFile(t, sheets...))}, "cases.xlsx", "")
}

func TestWorkbookWithUnreadCoursesIsRefused(t *testing.T) {
	const row = "secret,LUAD,IV,1,carboplatin,PR,"
	valid := formatSheetRows(sheetHeader, row)
	for _, test := range []struct {
		sheets   []string
		expected string
	}{
		{[]string{formatSheetRows(sheetHeader+",comment", row+",a\vb", row)}, `sheet "S1": the part`},
		{[]string{valid, formatSheetRows(strings.Replace(sheetHeader, "therapy", "drug", 1), row)}, `"S2" appears to hold courses`},
		{[]string{valid, formatSheetRows(row)}, `"S2" appears to hold courses`},
		{[]string{formatSheetRows(sheetHeader, row+`<c s="4" t="inlineStr"><is><t>EGFR L858R</t></is></c>`)}, "row 2, column biomarkers: the cell has struck-through text"},
		{[]string{valid, valid}, "both have the header"},
		{[]string{formatSheetRows(sheetHeader, row+"<c><f>X1</f><v/></c>")}, "row 2, column biomarkers: the formula has no stored result"},
		{[]string{formatSheetRows(sheetHeader, row+"TP53 R273H,EGFR L858R")}, "column H: the column has values but no heading"},
	} {
		requireError(t, getRefusal(readSheets(t, test.sheets...)), test.expected)
	}
}

func TestWorkbookMergedCellsHoldForEachRowAndColumn(t *testing.T) {
	result, err := readSheets(t, formatSheetRows(sheetHeader, "Lung", "a,LUAD,IV,1,carboplatin,PD,KRAS G12C,TP53 R273H", ",,,2,sotorasib,PR")+
		workbooktest.FormatMergedRanges("G1:H1", "A2:H2", "A3:A4", "B3:B4", "C3:C4", "G3:G4"))
	requireCourses(t, result, err, "a LUAD IV/1 carboplatin false [KRAS:G12C TP53:R273H]\na LUAD IV/2 sotorasib true [KRAS:G12C]")
	requireRemark(t, result.Dropped, "row 2", "one merged cell")
	require.NoError(t, result.CheckImportable())
}

func TestWorkbookCourseOverSeveralRowsHasAllTheirFindings(t *testing.T) {
	result, err := readSheets(t, formatSheetRows(sheetHeader, "a,LUAD,IV,1,osimertinib,PR,EGFR L858R", ",,,,,,EGFR T790M")+
		workbooktest.FormatMergedRanges("A2:A3", "B2:B3", "C2:C3", "D2:D3", "E2:E3", "F2:F3"))
	requireCourses(t, result, err, "a LUAD IV/1 osimertinib true [EGFR:L858R EGFR:T790M]")
}

func TestWorkbookReportsWhatItDoesNotDisplayOrRead(t *testing.T) {
	content := formatSheetRows(sheetHeader+",comment", `a,LUAD,<c t="e"><v>#N/A</v></c>,1,carboplatin,PR,,<c><f>X1</f></c>,extra`)
	result, err := readSheets(t, strings.ReplaceAll(content, "<row>", `<row hidden="1">`), formatSheetRows("patient_id,death_date", "a,2021-03-24"), "")
	requireCourses(t, result, err, "a LUAD /1 carboplatin true []")
	require.NoError(t, result.CheckImportable())
	requireRemark(t, result.Notes, "row 2", "hidden")
	requireRemark(t, result.Notes, "row 2", `stage: the cell has the error value "#N/A"`)
	requireRemark(t, result.Notes, "column I", "not read")
	requireRemark(t, result.Notes, `the sheet "S2"`, "not read")
}

func TestWorkbookDisplayedIDIsAnAlias(t *testing.T) {
	result, err := readSheets(t, formatSheetRows(sheetHeader, "00123456,LUAD,IV,1,carboplatin,PR", workbooktest.FormatNumber(123456, workbooktest.StylePadded)+",LUAD,IV,2,docetaxel,PD"))
	requireCourses(t, result, err, "123456 LUAD IV/1 carboplatin true []\n123456 LUAD IV/2 docetaxel false []")
	if expected := map[string]string{"00123456": "123456"}; !maps.Equal(result.MergedPatientIDs, expected) {
		t.Errorf("got the merged ids %v, expected %v", result.MergedPatientIDs, expected)
	}
}

func TestWorkbookDateWithoutDisplayedDayIsAMonth(t *testing.T) {
	const march2021 = 44256
	for styleIndex, expected := range map[int]string{workbooktest.StyleDate: "-SF", workbooktest.StyleMonth: "-S-"} {
		result, err := readSheets(t, formatSheetRows(datedSheetHeader, "a,LUAD,IV,,carboplatin,2020-03-15,"+workbooktest.FormatNumber(march2021, styleIndex)+",2021-01-01"))
		require.NoError(t, err)
		if actual := formatOutcomes(result); actual != expected {
			t.Errorf("style %d: got the outcomes %s, expected %s", styleIndex, actual, expected)
		}
	}
}

func TestHalfConvertedDatesAreRefused(t *testing.T) {
	for _, isDamaged := range []bool{false, true} {
		lines := []string{datedSheetHeader}
		for index := range 20 {
			start := time.Date(2019, 1, 1+index*17, 0, 0, 0, 0, time.UTC)
			text := start.Format("02/01/2006")
			if isDamaged && start.Day() <= 12 {
				text = fmt.Sprintf("%d-%02d-%02d", start.Year(), start.Day(), start.Month())
			} else if !isDamaged && index%2 == 0 {
				text = start.Format(time.DateOnly)
			}
			lines = append(lines, fmt.Sprintf("p%d,LUAD,IV,,carboplatin,%s,,2022-06-20", index, text))
		}
		if err := getRefusal(readSheets(t, formatSheetRows(lines...))); isDamaged {
			requireError(t, err, "column start_date: every date with a day above 12 is text")
		} else {
			require.NoError(t, err)
		}
	}
}

func TestWorkbookSubheadingCanChangeTheMeaningOfFindings(t *testing.T) {
	read := func(subheadings, findings string) (*Result, error) {
		return readSheets(t, formatSheetRows(sheetHeader, ",,,,,,"+subheadings, "a,LUAD,IV,1,carboplatin,PR,"+findings)+workbooktest.FormatMergedRanges("G1:H1", "A1:A2", "B1:B2"))
	}
	requireError(t, getRefusal(read("Positive,Negative", "KRAS G12C,EGFR")), `column H: the subheading "Negative"`)
	requireError(t, getRefusal(read("Wild type,Mutated", "EGFR,KRAS G12C")), `column G: the subheading "Wild type"`)
	for subheadings, findings := range map[string]string{"Positive,Negative": "KRAS G12C", "Gene 1,Gene 2": ",KRAS G12C"} {
		result, err := read(subheadings, findings)
		requireCourses(t, result, getRefusal(result, err), "a LUAD IV/1 carboplatin true [KRAS:G12C]")
	}
}

func TestWorkbookMergedLabelFillsNoOtherColumn(t *testing.T) {
	result, err := readSheets(t, formatSheetRows(sheetHeader, "a,LUAD,IV,1,carboplatin,PR,", "Total patients,,,1")+workbooktest.FormatMergedRanges("A3:C3"))
	requireCourses(t, result, getRefusal(result, err), "a LUAD IV/1 carboplatin true []")
	requireRemark(t, result.Dropped, "row 3", "cancer_type is empty")
}

func TestWorkbookReferenceToAnEmptyIDIsNoPatient(t *testing.T) {
	result, err := readSheets(t, formatSheetRows(sheetHeader, "a,LUAD,IV,1,carboplatin,PR,", `<c t="str"><f>X1</f><v>0</v></c>,LUAD,IV,1,carboplatin,PD,`))
	requireCourses(t, result, err, "a LUAD IV/1 carboplatin true []")
	requireRemark(t, result.Notes, "row 3", "the formula gives 0")
}
