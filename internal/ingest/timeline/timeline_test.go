package timeline

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"tolvera.example/oncopool/internal/method/drug"
	"tolvera.example/oncopool/internal/method/profile"
)

func TestParseDateReadsUnambiguousSpellings(t *testing.T) {
	day := NewCalendarDay(time.Date(2021, 9, 4, 0, 0, 0, 0, time.UTC))
	for expected, spellings := range map[Date][]string{
		day: {"2021-09-04", "2021/9/4", "20210904", "2021-09-04T23:30:00-05:00", "2021-09-04 00:00:00.000", "04SEP2021", "04SEP2021:10:00:00", "4-Sep-21",
			"Saturday, September 4th, 2021", "4. Sept. 2021", "2021年9月4日", "Sep 4, 2021 1:05 PM"},
		{day.First - 3, day.First + 26, true}:    {"2021-09", "09/2021", "Sep 2021"},
		{day.First - 246, day.First + 118, true}: {"2021"},
		{}:                                       {"", "04/09/2021", "21-09-04", "Sep-21", "2021-02-30", "before 2021", "2021?", "<2021-09-04", "2021-09-04 to 2021-10-04"},
	} {
		for _, text := range spellings {
			if actual := ParseDate(text, ""); actual != expected {
				t.Errorf("ParseDate(%q) = %v, expected %v", text, actual, expected)
			}
		}
	}
	if ParseDate("4.9.2021", DayFirst) != day || ParseDate("9/4/21", MonthFirst) != day {
		t.Error("a declared order does not give 2021-09-04")
	}
}

// parseHistory reads items such as "cisplatin 0 63" (start and end), "olaparib 150", "docetaxel" (undated) and "PR 80".
func parseHistory(text string) (administrations []Administration, assessments []Assessment) {
	for item := range strings.SplitSeq(text, ",") {
		var name string
		var start, end int32
		fieldCount, _ := fmt.Sscan(item, &name, &start, &end)
		if len(name) == 2 {
			assessments = append(assessments, Assessment{NewDay(start), name == "PR", name == "PD"})
			continue
		}
		drugs, _ := drug.ParseRegimen(name)
		administrations = append(administrations, Administration{Drug: Drug{name, name, drugs[0].Class}, Start: Date{start, start, fieldCount > 1}, End: Date{end, end, fieldCount > 2}})
	}
	return administrations, assessments
}

func TestDeriveRegimensFindsLinesAndNextTreatment(t *testing.T) {
	for name, c := range map[string]struct {
		history, lines string
		expected       LandmarkResult
	}{
		"other drugs":                     {"carboplatin 0 63, paclitaxel 21 63, pembrolizumab 150", "12", Failure},
		"switch maintenance":              {"carboplatin 0 105, PR 120, olaparib 150", "11", Success},
		"maintenance after progression":   {"carboplatin 0 105, PD 120, olaparib 150", "12", Failure},
		"substitution":                    {"cisplatin 0 21, carboplatin 42 105", "11", Success},
		"substitution, then other drugs":  {"cisplatin 0 21, carboplatin 42 105, docetaxel 170", "112", Failure},
		"same class after progression":    {"erlotinib 0 100, PD 100, osimertinib 110", "12", Failure},
		"planned drug starts late":        {"oxaliplatin 0 160, cetuximab 42 160", "11", Success},
		"same drug after a gap":           {"cisplatin 0 60, cisplatin 151", "12", Failure},
		"same drug after a pause":         {"cisplatin 0 60, cisplatin 150", "1", Success},
		"depot injections":                {"leuprolide 0 0, leuprolide 180 180", "1", Success},
		"undated treatment with any date": {"cisplatin 0 60, docetaxel", "0", Undecided},
	} {
		regimens, lines := DeriveRegimens(parseHistory(c.history)), ""
		for _, regimen := range regimens {
			lines += fmt.Sprint(regimen.Line)
		}
		followUp := FollowUp{Start: regimens[0].Start, NextTreatment: regimens[0].NextTreatment, HasUndatedTreatment: regimens[0].HasUndatedTreatment, LastContact: NewDay(400)}
		if actual := followUp.DecideNoNextTreatment(); actual != c.expected || lines != c.lines {
			t.Errorf("%s: got the result %d and the lines %s, expected %d and %s", name, actual, lines, c.expected, c.lines)
		}
	}
}

func TestResponseBelongsToTheRegimenBeforeIt(t *testing.T) {
	for history, expected := range map[string][2]bool{
		"cisplatin 0 63, SD 40, PR 80":             {true, true},
		"cisplatin 0 63, PD 40, PR 80":             {false, true},
		"cisplatin 0 63, nivolumab 70, PR 80":      {false, false},
		"cisplatin 0 21, carboplatin 42 63, PR 80": {true, true},
		"cisplatin 0 63, PR 0, PR 244":             {false, false},
	} {
		administrations, assessments := parseHistory(history)
		if isResponse, isEvaluable := DeriveRegimens(administrations, assessments)[0].FindBestResponse(assessments); [2]bool{isResponse, isEvaluable} != expected {
			t.Errorf("%s: got isResponse %v and isEvaluable %v, expected %v", history, isResponse, isEvaluable, expected)
		}
	}
}

func TestSelectFindingsUsesEarlierSamplesWithTimelyReports(t *testing.T) {
	findings := []Finding{
		{profile.Biomarker{Gene: "ER", Variant: "positive"}, "ER", NewDay(0), NewDay(10)},
		{profile.Biomarker{Gene: "ER", Variant: "negative"}, "ER", Date{100, 130, true}, Date{}},
		{profile.Biomarker{Gene: "TP53"}, "", NewDay(0), NewDay(300)},
	}
	for start, expected := range map[int32]string{-200: "[]", 120: "[ER:positive]", 209: "[ER:negative TP53]"} {
		if biomarkers, report := SelectFindings(findings, NewDay(start)); fmt.Sprint(biomarkers) != expected || report != NewDay(10) {
			t.Errorf("start %d: got %v and the report %v, expected %s and day 10", start, biomarkers, report, expected)
		}
	}
}
