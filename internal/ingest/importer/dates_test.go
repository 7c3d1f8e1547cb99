package importer

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/xuri/excelize/v2"

	"tolvera.example/oncopool/internal/testbed/require"
)

const dateColumns = "start_date,next_treatment_date,death_date,last_contact_date,report_date"

// formatOutcomes returns, per course, "-", "F" or "S" for each endpoint.
func formatOutcomes(result *Result) string {
	var text []byte
	for _, course := range result.Courses {
		for _, outcome := range course.Outcomes {
			text = append(text, "-FS"[outcome])
		}
		text = append(text, ' ')
	}
	return strings.TrimSpace(string(text))
}

// newDatedFile returns a case file with one responder per entry of rows, which hold the values of columns.
func newDatedFile(columns string, rows ...string) string {
	text := "patient_id,cancer_type,stage,line,regimen,outcome,biomarkers," + columns + "\n"
	for index, row := range rows {
		text += fmt.Sprintf("p%d,LUAD,IV,1,cisplatin,PR,,%s\n", index, row)
	}
	return text
}

func TestDateColumnsDecideTheEndpoints(t *testing.T) {
	dayColumns := strings.ReplaceAll(dateColumns, "_date", "_day")
	for name, c := range map[string]struct{ columns, row, mapping, expected string }{
		"next treatment on the landmark": {dayColumns, "10,192,,400,", "", "SFS"},
		"death after the first landmark": {dayColumns, "10.0,,193,193,", "", "SSF"},
		"half the follow-up":             {dayColumns, "-10,,,81,", "", "SS-"},
		"short follow-up":                {dayColumns, "10,,,100,", "", "S--"},
		"late report":                    {dayColumns, "10,,,400,102", "", "S--"},
		"placeholder offset":             {dayColumns, "10,,9999,50,", "", "S--"},
		"unreadable death":               {dayColumns, "10,,yes,400,", "", "S--"},
		"death before the start":         {dayColumns, "10,,5,5,", "", ""},
		"no death column":                {"start_day,last_contact_day", "0,400", "", "SS-"},
		"no last contact column":         {"start_day,death_day", "0,100", "", "S--"},
		"serial numbers":                 {dateColumns, "43831,44013,,2021-06-01,", "", "SFS"},
		"accounting format":              {dayColumns, "(10),,,81,", "", "SS-"},
		"placeholder death":              {dateColumns, "2020-01-01,,1900-01-01,2021-06-01,", "", "SSS"},
		"placeholder last contact":       {dateColumns, "2020-01-01,,,9999-12-31,", "", "S--"},
		"future last contact":            {dateColumns, "2020-01-01,,,2150-01-01,", "", "S--"},
		"death by year":                  {dateColumns, "2020-05-01,,2021,2020-12-01,", "", "SS-"},
		"death by year as 31 December":   {dateColumns, "2020-05-01,,2021-12-31,2021-12-31,", "", "SS-"},
		"cutoff":                         {dateColumns, "2020-01-01,,2020-03-01,2020-03-01,", "dates.cutoff = 2020-09-30", "SF-"},
		"cutoff of shifted dates":        {dateColumns, "2150-01-01,,2150-03-01,2150-03-01,", "dates = {cutoff = '2020-09-30', shifted = true}", "SFF"},
		"order shown by another date":    {dateColumns, "01/02/2020,01/09/2020,,25/06/2021,", "", "SSS"},
		"declared order":                 {dateColumns, "01/02/2020,01/09/2020,,06/06/2021,", "dates.order = 'Month first'", "SFS"},
		"start before the birth":         {dateColumns + ",birth_date", "1980-01-01,,,2021-06-01,,1985-01-01", "", "S--"},
	} {
		t.Run(name, func(t *testing.T) {
			result, err := readCaseText(t, newDatedFile(c.columns, c.row), c.mapping)
			require.NoError(t, err)
			if actual := formatOutcomes(result); actual != c.expected || len(result.Courses)+len(result.Dropped) != 1 {
				t.Errorf("got %q, expected %q; remarks: %v %v %v", actual, c.expected, result.Errors, result.Dropped, result.Notes)
			}
		})
	}
}

func TestUnusableDateColumnsAreRefused(t *testing.T) {
	const deceased = "2020-01-01,,yes,2020-06-01,"
	requireError(t, getRefusal(readCaseText(t, newDatedFile(dateColumns, deceased, deceased, deceased), "")), "death_date: 3 of 3 values")
	requireError(t, getRefusal(readCaseText(t, newDatedFile(dateColumns, "01/02/2020,,,06/07/2021,"), "")), `"01/02/2020" is ambiguous`)
	requireError(t, getRefusal(readCaseText(t, newDatedFile(dateColumns, "01/02/2020,13/02/2020,,06/13/2021,"), "")), "is ambiguous")
	requireError(t, getRefusal(readCaseText(t, newDatedFile("start_day,last_contact_date", "0,2021-01-01"), "")), "expected last_contact_day")
}

func TestRowsOfOnePatientGiveLinesAndNextTreatment(t *testing.T) {
	result, err := readCaseText(t, "patient_id,cancer_type,stage,biomarkers,regimen,start_day,death_day,last_contact_day\n"+
		"a,LUAD,IV,,docetaxel,500,600,600\nb,HGSOC,IV,,carboplatin,0,,900\na,LUAD,IV,,cisplatin,0,,\na,LUAD,IV,,XY-123,100,,\nb,HGSOC,IV,,olaparib,150,,900\n", "")
	requireCourses(t, result, err, "a LUAD IV/3 docetaxel false []\nb HGSOC IV/1 carboplatin false []\na LUAD IV/1 cisplatin false []\n"+
		"a LUAD IV/2 xy-123 false []\nb HGSOC IV/1 olaparib false []")
	if actual := formatOutcomes(result); actual != "-FF -SS -FS -SS -SS" {
		t.Errorf("got the outcomes %s", actual)
	}
}

func TestManyPresumedSuccessesNeedConfirmation(t *testing.T) {
	content := newDatedFile("start_day,death_day,last_contact_day", strings.Fields(strings.Repeat("0,,200 ", 20))...)
	for mappingText, expectedCount := range map[string]int{"dates.deaths_complete = false": 0, "dates.deaths_complete = true": 20} {
		result, err := readCaseText(t, content, mappingText)
		require.NoError(t, err)
		if endpoints := NewReport(result).Endpoints; endpoints[aliveIndex].SuccessCount != expectedCount || endpoints[noNextTreatmentIndex].SuccessCount != 20 {
			t.Errorf("mapping %q: got %+v, expected %d successes of alive_12m", mappingText, endpoints, expectedCount)
		}
	}
}

func TestWorkbookIsReadLikeCSV(t *testing.T) {
	for _, is1904 := range []bool{false, true} {
		workbook := excelize.NewFile()
		require.NoError(t, workbook.SetWorkbookProps(&excelize.WorkbookPropsOptions{Date1904: &is1904}))
		_, err := workbook.NewSheet("Courses")
		require.NoError(t, err)
		for cell, row := range map[string][]any{
			"A1": {"Tumor board export"},
			"B3": {"Patient ID", "Cancer type", "Stage", "Line", "Regimen", "Start date", "Last contact date", "Death date", "Biomarkers"},
			"B5": {123456789012, "LUAD", 4, 1, "FOLFOX", time.Date(2020, 2, 1, 0, 0, 0, 0, time.UTC), "1 Dec 2020", "2020-12-01"},
		} {
			require.NoError(t, workbook.SetSheetRow("Courses", cell, &row))
		}
		content, err := workbook.WriteToBuffer()
		require.NoError(t, err)
		result, err := readFiles(t, map[string]string{"cases.XLSX": content.String()}, "cases.XLSX", "")
		requireCourses(t, result, err, "123456789012 LUAD IV/1 fluorouracil+oxaliplatin false []")
		if actual := formatOutcomes(result); actual != "-SF" {
			t.Errorf("got the outcomes %s, expected -SF", actual)
		}
	}
}

func TestDoubtfulDeathDecidesOnlyCertainOutcomes(t *testing.T) {
	const header = "patient_id,cancer_type,stage,line,regimen,outcome,biomarkers,start_date,death_date,last_contact_date\n"
	const deceased, course = "b,LUAD,IV,1,carboplatin,PR,,2021-01-20,2021-05-03,2021-05-01\n", ",LUAD,IV,1,carboplatin,PR,,2021-01-20,"
	for name, test := range map[string]struct {
		rows, expectedOutcomes string
		hasNote                bool
	}{
		"unknown beside empty cells": {"a" + course + "unknown,2021-10-15\nc" + course + ",2021-10-15\nd" + course + ",2022-05-01\ne" + course + "Unknown,2022-05-01\n", "SFF SS- SSS SSS SSS", true},
		"unknown for the living":     {"a" + course + "unknown,2021-10-15\nd" + course + "unknown,2022-05-01\n", "SFF SSS SSS", false},
		"two dates":                  {"a" + course + "2021-09-20,2021-09-01\na,LUAD,IV,2,docetaxel,PR,,2021-08-20,2022-09-20,2021-09-01\n", "SFF SS- S--", true},
		"a month and its day":        {"a" + course + "2021-09,2021-09-01\na,LUAD,IV,2,docetaxel,PR,,2021-08-20,2021-09-20,2021-09-01\n", "SFF SSF SFF", false},
	} {
		result := require.Value(readFiles(t, map[string]string{"a.csv": header + deceased + test.rows}, "a.csv", "dates = {deaths_complete = true}"))
		hasNote := strings.Contains(fmt.Sprint(result.Notes), "death_date: the ")
		if actual := formatOutcomes(result); actual != test.expectedOutcomes || hasNote != test.hasNote {
			t.Errorf("%s: the outcomes are %q, expected %q; the notes are %v", name, actual, test.expectedOutcomes, result.Notes)
		}
	}
}
