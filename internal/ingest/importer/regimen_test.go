package importer

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"tolvera.example/oncopool/internal/method/definition"
	"tolvera.example/oncopool/internal/testbed/require"
)

// readNamedFiles imports a directory with the given files, or the file itself if there is one.
func readNamedFiles(t *testing.T, files map[string]string) *Result {
	directory := t.TempDir()
	path := directory
	for name, text := range files {
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), []byte(text), 0o600))
		if len(files) == 1 {
			path = filepath.Join(directory, name)
		}
	}
	return require.Value(Read(path, Options{Definition: definition.DefaultDefinition()}))
}

// requireDimensions compares each course with "regimen|earlier drugs|ECOG".
func requireDimensions(t *testing.T, result *Result, expected ...string) {
	t.Helper()
	var actual []string
	for _, course := range result.Courses {
		actual = append(actual, strings.Join(course.Regimen, "+")+"|"+strings.Join(course.EarlierDrugs, "+")+"|"+course.ECOG)
	}
	if !slices.Equal(actual, expected) {
		t.Errorf("got %q, expected %q; dropped: %v", actual, expected, result.Dropped)
	}
}

func TestCaseFileGivesRegimensAndEarlierLines(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		columns        string
		rows, expected []string
	}{
		"a line without an outcome is history": {"line,regimen,outcome",
			[]string{"LUAD,2,Tagrisso,PR", "LUAD,1,erlotinib,", "COAD,1,FOLFOX,PD"},
			[]string{"osimertinib|erlotinib|", "fluorouracil+oxaliplatin||"}},
		"an unknown drug gives no smaller regimen": {"line,regimen,outcome",
			[]string{"LUAD,1,carboplatin+XY123,PR", "LUAD,2,docetaxel,PD"}, []string{"||", "docetaxel|carboplatin|"}},
		"a class alone is history but no regimen": {"line,therapy,outcome",
			[]string{"LUAD,1,platinum,PR", "LUAD,2,osimertinib,PD"}, []string{"||", "osimertinib|platinum|"}},
		"a therapy outside its regimen is a further drug": {"line,therapy,regimen,outcome",
			[]string{"LUAD,1,anti_pd1,carboplatin+pemetrexed,PR"}, []string{"anti_pd1+carboplatin+pemetrexed||"}},
		"lines above 3 keep their order": {"line,regimen,outcome",
			[]string{"LUAD,4,docetaxel,PD", "LUAD,5,gemcitabine,PD", "LUAD,,erlotinib,PD"},
			[]string{"docetaxel||", "gemcitabine|docetaxel|", "erlotinib||"}},
		"another hospital's line is history": {"line,regimen,outcome,given_elsewhere",
			[]string{"LUAD,1,erlotinib,PR,yes", "LUAD,2,osimertinib,PR,"}, []string{"osimertinib|erlotinib|"}},
		"adjuvant treatment is no line": {"line,regimen,outcome,setting,start_day",
			[]string{"LUAD,,cisplatin,,adjuvant,0", "LUAD,1,osimertinib,PR,,900"}, []string{"osimertinib||"}},
		"dated rows of single drugs": {"regimen,outcome,start_day,end_day",
			[]string{"LUAD,carboplatin,PR,0,60", "LUAD,pemetrexed,SD,0,200", "LUAD,osimertinib,PR,300,900", "LUAD,savolitinib,PD,700,900"},
			[]string{
				"carboplatin+pemetrexed||", "carboplatin+pemetrexed||", "osimertinib|carboplatin+pemetrexed|",
				"osimertinib+savolitinib|carboplatin+osimertinib+pemetrexed|",
			}},
	} {
		t.Run(name, func(t *testing.T) {
			text := "patient_id,stage,biomarkers,cancer_type," + test.columns + "\np,IV,," + strings.Join(test.rows, "\np,IV,,") + "\n"
			requireDimensions(t, readNamedFiles(t, map[string]string{"cases.csv": text}), test.expected...)
		})
	}
}

func TestECOGSpellings(t *testing.T) {
	t.Parallel()
	const reviewItem = "?"
	for expected, spellings := range map[string][]string{
		"0-1":      {"0", "1.0", " ECOG 1", "PS0", "0-1", "0/1"},
		"2+":       {"2", "4", "2+", ">=2", "≥ 3", "2–3", "ECOG PS: 3"},
		"":         {"", "NA", "unknown"},
		reviewItem: {"5", "80", "1-2", "1+", "-1", "1.5", "good"},
	} {
		for _, spelling := range spellings {
			result := readNamedFiles(t, map[string]string{
				"cases.csv": "patient_id,cancer_type,stage,line,therapy,outcome,biomarkers,ECOG PS\np,LUAD,IV,1,platinum,PR,," + spelling + "\n",
			})
			if actual := result.Courses[0].ECOG + strings.Repeat(reviewItem, len(result.ReviewEntries)); actual != expected {
				t.Errorf("%q: got %q, expected %q", spelling, actual, expected)
			}
		}
	}
}

func TestStudyTimelinesGiveRegimensAndECOG(t *testing.T) {
	t.Parallel()
	files := map[string]string{
		"data_clinical_patient.txt": "PATIENT_ID OS_STATUS OS_MONTHS ECOG\np 1:DECEASED 40 0\nq 1:DECEASED 40 3\n",
		"data_clinical_sample.txt":  "PATIENT_ID SAMPLE_ID ONCOTREE_CODE\np s1 LUAD\nq s2 LUAD\n",
		"data_timeline_treatment.txt": "PATIENT_ID START_DATE STOP_DATE AGENT\n" +
			"p 10 90 CARBOPLATIN\np 12 90 PEMETREXED\np 400 500 DOCETAXEL\np 700 800 GEMCITABINE\nq 0 100 ERLOTINIB\n",
		"data_timeline_performance_status.txt": "PATIENT_ID START_DATE ECOG\np -10 2\np 8 1\np 11 3\np 404 2\np 600 4\n",
	}
	for name, text := range files {
		files[name] = strings.ReplaceAll(text, " ", "\t")
	}
	requireDimensions(t, readNamedFiles(t, files), "carboplatin+pemetrexed||0-1", "docetaxel|carboplatin+pemetrexed|2+",
		"gemcitabine|carboplatin+docetaxel+pemetrexed|", "erlotinib||2+")
}

func TestFHIRGivesRegimensAndECOG(t *testing.T) {
	t.Parallel()
	lines := []string{`{"resourceType":"Patient","id":"p","deceasedDateTime":"2021-06-01"}`}
	addResource := func(resourceType, members string, arguments ...any) {
		lines = append(lines, fmt.Sprintf(`{"resourceType":%q,"id":"r%d","subject":{"reference":"Patient/p"},%s}`,
			resourceType, len(lines), fmt.Sprintf(members, arguments...)))
	}
	addObservation := func(code, status, date, value string) {
		addResource("Observation", `"code":{"coding":[{"system":"http://loinc.org","code":%q}]},"status":%q,"effectiveDateTime":%q,%s`, code, status, date, value)
	}
	addResource("Condition", `"code":{"text":"lung adenocarcinoma"},"onsetDateTime":"2018-01-01"`)
	for _, dose := range [][2]string{{"carboplatin", "2018"}, {"pemetrexed", "2018"}, {"docetaxel", "2019"}, {"gemcitabine", "2020"}} {
		addResource("MedicationAdministration", `"status":"completed","medicationCodeableConcept":{"text":%q},"effectiveDateTime":"%s-03-01"`, dose[0], dose[1])
		addObservation("97509-4", "final", dose[1]+"-05-01", `"valueCodeableConcept":{"text":"progressive disease"}`)
	}
	addObservation("89247-1", "final", "2018-02-20", `"valueInteger":0`)
	addObservation("89247-1", "entered-in-error", "2018-02-27", `"valueInteger":4`)
	addObservation("89247-1", "final", "2019-03-01", `"valueCodeableConcept":{"coding":[{"system":"http://loinc.org","code":"LA9624-3"}]}`)
	addObservation("89247-1", "final", "2020-02-28", `"valueQuantity":{"value":70}`)
	result := readNamedFiles(t, map[string]string{"export.ndjson": strings.Join(lines, "\n") + "\n"})
	requireDimensions(t, result, "carboplatin+pemetrexed||0-1", "docetaxel|carboplatin+pemetrexed|2+", "gemcitabine|carboplatin+docetaxel+pemetrexed|")
	if len(result.ReviewEntries) != 1 || result.ReviewEntries[0].Table != "ecog" {
		t.Errorf("got the review items %v, expected one for the ECOG 70", result.ReviewEntries)
	}
}

func TestReportShowsWhatFallsIntoOther(t *testing.T) {
	t.Parallel()
	report := NewReport(readNamedFiles(t, map[string]string{"cases.csv": "patient_id,cancer_type,stage,line,regimen,outcome,biomarkers\n" +
		"a,PAAD,IV,1,FOLFIRINOX,PR,\nb,PAAD,IV,1,gemcitabine+tamoxifen,PD,\nc,PAAD,IV,1,gemcitabine+XY123,PD,\n"}))
	var text bytes.Buffer
	report.WriteText(&text)
	if summary := report.RegimenLists[0]; summary.CourseCount != 3 || summary.OtherCount != 2 || summary.Regimens["FOLFIRINOX"] != 1 {
		t.Errorf("got %+v, expected FOLFIRINOX and two other courses", summary)
	}
	if !strings.Contains(text.String(), "(not fully known) 1, gemcitabine+tamoxifen 1") {
		t.Errorf("the report lacks the drugs in other:\n%s", &text)
	}
}
