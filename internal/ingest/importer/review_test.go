package importer

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"tolvera.example/oncopool/internal/testbed/require"
)

const regimenHeader = "patient_id,cancer_type,stage,line,regimen,outcome,biomarkers\n"

// formatReviewKeys returns the table and key of each review item, most frequent first.
func formatReviewKeys(result *Result) string {
	var keys []string
	for _, entry := range result.ReviewEntries {
		keys = append(keys, fmt.Sprintf("[%s] %s", entry.Table, entry.Key))
	}
	return strings.Join(keys, " ")
}

func TestRegimenThatIsNotFullyParsedCountsOnlyWithAnEntry(t *testing.T) {
	for line := range strings.Lines(string(require.Value(os.ReadFile("testdata/unparsed_regimens.txt")))) {
		regimen := strings.TrimSpace(line)
		if strings.HasPrefix(regimen, "#") {
			continue
		}
		text := regimenHeader + fmt.Sprintf("a,IDC,IV,1,%q,PR,\n", regimen)
		result, err := readCaseText(t, text, "")
		require.NoError(t, getRefusal(result, err))
		if keys := formatReviewKeys(result); NewReport(result).CourseCount != 0 || keys != "[drugs] "+regimen {
			t.Errorf("%s: got the course %s and the items %q, expected no therapy and one item", regimen, formatCourses(result), keys)
		}
		result, err = readCaseText(t, text, fmt.Sprintf("[drugs]\n%q = 'fluorouracil + bevacizumab'", regimen))
		requireCourses(t, result, err, "a IDC IV/1 fluorouracil+bevacizumab true []")
	}
}

func TestFullyParsedRegimenNeedsNoEntry(t *testing.T) {
	for regimen, expected := range map[string]string{
		"FOLFOX (2 cycles only)": "fluorouracil+oxaliplatin", "ac": "doxorubicin+cyclophosphamide", "trametinib PO 0.5 mg": "trametinib", "trametinib 2.0 mg": "trametinib",
		"carboplatin + pemetrexed, then pemetrexed alone": "carboplatin+pemetrexed", "FOLFOX - bevacizumab x6": "fluorouracil+oxaliplatin+bevacizumab",
		"FOLFOX - oxaliplatin, 5-FU, leucovorin": "fluorouracil+oxaliplatin", "carboplatin + pembrolizumab - Keytruda": "carboplatin+pembrolizumab",
		"AC-T": "doxorubicin+cyclophosphamide+paclitaxel", "dose-dense AC": "doxorubicin+cyclophosphamide", "m-FOLFOX-6": "fluorouracil+oxaliplatin",
		"paclitaxel (Abraxane)": "nab-paclitaxel", "Carboplatin and Paclitaxel (CP)": "carboplatin+paclitaxel", "MET inhibitor crizotinib": "crizotinib",
		"an aromatase inhibitor (AI)": "endocrine", "FOLFOX (+ bevacizumab)": "fluorouracil+oxaliplatin+bevacizumab", "7+3": "cytarabine+daunorubicin",
		"pembrolizumab (Keytruda) monotherapy": "pembrolizumab", "R-CHOP": "rituximab+cyclophosphamide+doxorubicin+vincristine",
	} {
		result, err := readCaseText(t, regimenHeader+fmt.Sprintf("a,IDC,IV,1,%q,PR,\n", regimen), "")
		requireCourses(t, result, err, "a IDC IV/1 "+expected+" true []")
		if keys := formatReviewKeys(result); keys != "" {
			t.Errorf("%s: got the items %s", regimen, keys)
		}
	}
}

func TestEntryForNoDrugDoesNotApplyBesideADrug(t *testing.T) {
	result, err := readCaseText(t, regimenHeader+"a,COAD,IV,1,declined,PR,\nb,COAD,IV,1,FOLFOX; declined,PR,\n", "drugs.declined = 'none'")
	requireCourses(t, result, err, "b COAD IV/1 folfox; declined true []")
}

func TestExcludedRowStillEndsTheEarlierCourse(t *testing.T) {
	for _, row := range []string{"FOLFOX rescinded,,", ",newdrug,", "FOLFOX,,yes", "FOLFOX,,St. Mary"} {
		result, err := readPatientRows(t, "regimen,therapy,given_elsewhere,outcome,start_day", "cisplatin,,no,SD,0; "+row+",PR,100; docetaxel,,,PR,300", "")
		require.NoError(t, err)
		if actual := strings.Replace(formatTreatments(result), " 2 folfox rescinded SSS,", "", 1); actual != "1 cisplatin FFS, 3 docetaxel SSF" {
			t.Errorf("%s: got %s", row, actual)
		}
	}
}

func TestOnlyManyUnresolvedTermsStopAnImport(t *testing.T) {
	for _, test := range []struct {
		row, mapping              string
		affectedCount, totalCount int
		isRefused                 bool
	}{
		{"C80,IV,1,cisplatin,PR,", "", 5, 100, false}, {"C80,IV,1,cisplatin,PR,", "", 6, 100, true},
		{"C80,IV,1,cisplatin,PR,", "diagnoses.C80 = 'unknown'", 50, 100, false}, {"C80,IV,1,cisplatin,PR,", "diagnoses.C80 = ''", 50, 100, true},
		{"LUAD,IV,1,cisplatin,better,", "", 5, 100, false}, {"LUAD,IV,1,cisplatin,better,", "", 1, 3, true},
		{"LUAD,IV,1,arm B,PR,", "", 33, 100, false}, {"LUAD,IV,1,arm B,PR,", "", 34, 100, true}, {"LUAD,IV,1,arm B,PR,", "", 19, 20, false},
	} {
		text := regimenHeader
		for index := range test.totalCount {
			row := "LUAD,IV,1,cisplatin,PR,"
			if index < test.affectedCount {
				row = test.row
			}
			text += fmt.Sprintf("p%d,%s\n", index, row)
		}
		report := NewReport(require.Value(readCaseText(t, text, test.mapping)))
		isListed := !strings.Contains(test.mapping, "unknown")
		if report.CanImport == test.isRefused || report.CourseCount != test.totalCount-test.affectedCount || (report.ReviewItemCount == 1) != isListed {
			t.Errorf("%+v: got the refusal %q, %d courses and %d items", test, report.Refusal, report.CourseCount, report.ReviewItemCount)
		}
	}
}

func TestEachFieldOfACaseFileIsResolvedByItsItem(t *testing.T) {
	const text = "patient_id,cancer_type,stage,line,regimen,outcome,biomarkers,setting,given_elsewhere\n" +
		"a,C34,vier,erste,Schema 7,gut,KRAS:G12C; EGFR auffällig; siehe Befund,palliativ,intern\nb,LUAD,vier,1,cisplatin,PR,,,\n"
	result, err := readCaseText(t, text, "")
	requireCourses(t, result, err, "b LUAD /1 cisplatin true []")
	answers := map[string]string{"C34": "LUAD", "vier": "IV", "erste": "1", "Schema 7": "cisplatin", "gut": "PR", "EGFR auffällig": "EGFR L858R",
		"siehe Befund": "ignore", "palliativ": "advanced", "intern": "no"}
	if first := result.ReviewEntries[0]; len(result.ReviewEntries) != len(answers) || first.Key != "vier" || first.OccurrenceCount != 2 {
		t.Fatalf("got the items %s, expected %d with the stage first", formatReviewKeys(result), len(answers))
	}
	mappingText := ""
	for _, entry := range result.ReviewEntries {
		mappingText += fmt.Sprintf("%s.%q = %q\n", entry.Table, entry.Key, answers[entry.Key])
	}
	result, err = readCaseText(t, text, mappingText)
	requireCourses(t, result, getRefusal(result, err), "a LUAD IV/1 cisplatin true [KRAS:G12C EGFR:L858R]\nb LUAD IV/1 cisplatin true []")
	if keys := formatReviewKeys(result); keys != "" {
		t.Errorf("got the items %s after the review", keys)
	}
}

func TestCaseFileAndMappingDeclareMergesAndDeletions(t *testing.T) {
	const text = "patient_id,cancer_type,stage,biomarkers,regimen,outcome,start_day,merged_into\n" +
		"first,LUAD,IV,,cisplatin,PD,0,second\nthird,LUAD,IV,,docetaxel,PR,100,\ngone,LUAD,IV,,cisplatin,PR,0,Deleted\n"
	result, err := readCaseText(t, text, "[patients]\nsecond = 'third'\nleft = 'deleted'\nopen = ''")
	requireCourses(t, result, getRefusal(result, err), "third LUAD IV/1 cisplatin false []\nthird LUAD IV/2 docetaxel true []")
	if actual := fmt.Sprint(result.MergedPatientIDs, result.DeletedPatientIDs); actual != "map[first:second second:third] [gone left]" {
		t.Errorf("got the declarations %s", actual)
	}
	requireError(t, getRefusal(readCaseText(t, text, "patients.second = 'first'")), "cycle")
	requireError(t, getRefusal(readCaseText(t, text, "patients.first = 'third'")), "two different ids")
}

func TestStainInACaseFileIsNoGenotype(t *testing.T) {
	for cell, expected := range map[string]string{
		"p53 IHC mutant pattern": "TP53:positive", "p53 wild type by IHC": "TP53:proficient", "IHC: p53 wild type": "TP53:proficient",
		"BRAF V600E IHC positive": "", "IDH1 R132H immunostain positive": "", "BRAF VE1 positive": "",
		"HER2 IHC 3+": "ERBB2:positive", "ALK IHC positive": "ALK:fusion", "HER2 IHC 2+, FISH amplified": "ERBB2:amp", "BRAF V600E by NGS": "BRAF:V600E",
		"KRAS G12C, HER2 IHC 0": "KRAS:G12C ERBB2:negative", "HER2 IHC 0; KRAS G12C": "ERBB2:negative KRAS:G12C", "KRAS G12C and HER2 IHC 0": "KRAS:G12C ERBB2:negative",
	} {
		result, err := readCaseText(t, regimenHeader+fmt.Sprintf("a,LUAD,IV,1,cisplatin,PR,%q\n", cell), "")
		require.NoError(t, err)
		if actual := fmt.Sprint(result.Courses[0].Biomarkers); actual != "["+expected+"]" || (len(result.ReviewEntries) > 0) != (expected == "") {
			t.Errorf("%s: got %s and the items %q, expected [%s]", cell, actual, formatReviewKeys(result), expected)
		}
	}
}

func TestAmbiguousCodeCountsOnlyInAColumnOfCodes(t *testing.T) {
	for _, test := range []struct{ code, other, mapping, expected string }{
		{"ACC", "LUAD", "", "ACC"}, {"ACC", "Lung adenocarcinoma", "", ""}, {"ACC", "Lung adenocarcinoma", "diagnoses.ACC = 'ACYC'", "ACYC"},
		{"ACC", "Lung adenocarcinoma", "diagnoses.ACC = 'ACC'", "ACC"}, {"MM", "LUAD", "", ""},
	} {
		text := regimenHeader + fmt.Sprintf("a,%s,IV,1,cisplatin,PR,\nb,%s,IV,1,cisplatin,PR,\n", test.code, test.other)
		result, actual := require.Value(readCaseText(t, text, test.mapping)), ""
		if result.Courses[0].PatientID == "a" {
			actual = result.Courses[0].CancerType
		}
		if actual != test.expected || (formatReviewKeys(result) == "[diagnoses] "+test.code) != (actual == "") {
			t.Errorf("%+v: got the cancer type %q and the items %q", test, actual, formatReviewKeys(result))
		}
	}
}

func TestUnknownGeneIsKeptForALaterVocabularyButAQualifiedFindingIsNot(t *testing.T) {
	for cell, expected := range map[string]string{"NOVELG1 amplification": "[?:NOVELG1 amplification]", "KRAS:G12C; siehe Befund": "[]"} {
		text := regimenHeader
		for index := range 30 {
			text += fmt.Sprintf("p%d,LUAD,IV,1,cisplatin,PR,%s\n", index, cell)
		}
		result := require.Value(readCaseText(t, text, ""))
		if actual, err := fmt.Sprint(result.Courses[0].Biomarkers), result.CheckImportable(); actual != expected || (err != nil) != (expected == "[]") {
			t.Errorf("%s: got %s and the refusal %v, expected %s", cell, actual, err, expected)
		}
	}
}

func TestEntryForADividedAcronymLeavesTheListedOne(t *testing.T) {
	result, err := readCaseText(t, regimenHeader+"a,IDC,IV,1,TCH,PR,\nb,IDC,IV,1,tc-h x6,PR,\n", "drugs.TC-H = 'docetaxel + cyclophosphamide + trastuzumab'")
	requireCourses(t, result, err, "a IDC IV/1 docetaxel+carboplatin+trastuzumab true []\nb IDC IV/1 docetaxel+cyclophosphamide+trastuzumab true []")
}
