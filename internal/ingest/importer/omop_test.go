package importer

import (
	"fmt"
	"strings"
	"testing"

	"tolvera.example/oncopool/internal/testbed/require"
)

// omopRecords is an output of the query with two patients.
const omopRecords = `omop_table,person_id,concept_id,source_concept_id,value_concept_id,qualifier_concept_id,source_text,value_text,qualifier_text,first_date,last_date,end_date,supply_end_date,record_count,concept_name,vocabulary_id,concept_class_id,concept_code,icd_categories,traits
concept,,1,,,,,,,,,,,,carboplatin,RxNorm,Ingredient,40048,,anticancer classified
concept,,2,,,,,,,,,,,,Adenocarcinoma of the lung,ICDO3,ICDO Condition,8140/3-C34.1,,
concept,,3,,,,,,,,,,,,Metastasis,Cancer Modifier,Metastasis,OMOP4998856,,
condition_occurrence,secret,2,,,,,,,2020-01-01,2020-01-01,,,1,,,,,,
measurement,secret,3,,,,,,,2020-01-01,2020-01-01,,,1,,,,,,
drug_exposure,secret,1,,1,,,,,2020-02-01,2020-02-22,2020-02-22,2020-02-22,2,,,,,,
death,secret,,,,,,,,2020-10-01,2020-10-01,,,1,,,,,,
drug_exposure,b,1,,1,,,,,2020-02-01,2020-02-01,infinity,,1,,,,,,
`

func TestOMOPRecordsAreRecognizedByTheirHeader(t *testing.T) {
	for _, text := range []string{omopRecords, "\ufeff" + strings.ReplaceAll(omopRecords, "\n", "\r\n")} {
		result, err := readCaseText(t, text, "")
		requireRegimens(t, result, err, "LUAD /1 carboplatin ?SF []")
		require.Equal(t, result.Format, FormatOMOP)
		requireRemark(t, result.Dropped, "row 9", "no certain diagnosis")
	}
}

func TestOMOPRecordAfterTheLastVisitWithdrawsOnlyAnOpenOutcome(t *testing.T) {
	concepts, _, _ := strings.Cut(omopRecords, "condition_occurrence,")
	chart, _, _ := strings.Cut(omopRecords[len(concepts):], "death,")
	concepts += "concept,,4,,,,,,,,,,,,Lost to follow-up,SNOMED,Clinical Finding,399307001,,\n"
	for _, test := range []struct {
		visit, record, expected string
		patientCount            int
	}{
		{"2021-06-01", ",,,,culture", "-SS", 20},
		{"2020-10-01", ",,,,culture", "-S-", 1},
		{"2020-10-01", "4,,,,", "-S-", 1},
	} {
		rows := chart + "visit_occurrence,secret,,,,,,,," + test.visit + "," + test.visit + ",,,1,,,,,,\n" +
			"observation,secret," + test.record + ",,,2021-06-03,2021-06-03,,,1,,,,,,\n"
		text := concepts
		for index := range test.patientCount {
			text += strings.ReplaceAll(rows, "secret", fmt.Sprint("secret", index))
		}
		result, err := readCaseText(t, text, "")
		require.NoError(t, getRefusal(result, err))
		require.Equal(t, formatOutcomes(result)+" ", strings.Repeat(test.expected+" ", test.patientCount))
		require.Equal(t, len(result.ReviewEntries), strings.Count(test.record, "culture"))
	}
}

func TestDamagedOMOPRecordsAreRefused(t *testing.T) {
	for text, expected := range map[string]string{
		omopRecords[:len(omopRecords)-9]:                            "row 9: wrong number of fields",
		omopRecords + "death,secret,,,,,,,,,,,,1,,,,,,\n":           "row 10: the rows are not in the order",
		strings.Replace(omopRecords, "traits", "flags", 1):          "not that of this release's",
		strings.Replace(omopRecords, "2020-10-01", "1/10/2020", 1):  "is not a date",
		strings.Replace(omopRecords, "2020-10-01", "01-10-2020", 1): "is not a date",
		strings.Replace(omopRecords, "death,", "note,", 1):          `omop_table is "note"`,
		omopRecords[:strings.IndexByte(omopRecords, '\n')+1]:        "holds no course",
	} {
		requireError(t, getRefusal(readCaseText(t, text, "")), expected)
	}
}

func FuzzOMOPRecords(f *testing.F) {
	f.Add(omopRecords)
	f.Fuzz(func(t *testing.T, text string) {
		result, err := readFiles(t, map[string]string{"cases.csv": text}, "cases.csv", "")
		checkFuzzResult(t, result, err)
	})
}
