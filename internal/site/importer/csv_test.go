package importer

import (
	"reflect"
	"strings"
	"testing"

	"tolvera.example/oncopool/internal/profile"
	"tolvera.example/oncopool/internal/site/cohort"
)

const testHeader = "patient_id,cancer_type,stage,line,therapy,outcome,biomarkers\n"

func TestReadCSV(t *testing.T) {
	courses, err := readCSV(strings.NewReader(testHeader+"a,LUAD,IV,2,platinum,PR,EGFR:L858R;NOTCH3:\nb,COAD,,,taxane,SD,\n"), profile.DefaultDefinition())
	expected := []cohort.Course{
		{PatientID: "a", CancerType: "LUAD", Stage: "IV", Line: 2, Therapy: "platinum", Responded: true,
			Biomarkers: []profile.Biomarker{{Gene: "EGFR", Variant: "L858R"}, {Gene: "NOTCH3"}}},
		{PatientID: "b", CancerType: "COAD", Therapy: "taxane", Biomarkers: []profile.Biomarker{}},
	}
	if err != nil || !reflect.DeepEqual(courses, expected) {
		t.Fatalf("got %+v, %v, expected %+v", courses, err, expected)
	}
}

func TestReadCSVNamesRowAndColumn(t *testing.T) {
	const prefix = testHeader + "secret,LUAD,IV,1,platinum,PR,\n"
	for content, expected := range map[string]string{
		"":                                        "file is empty",
		testHeader:                                "no rows",
		"secret,LUAD,IV,1,platinum,PR,\n":         "row 1: column patient_id is missing",
		prefix + ",LUAD,IV,1,platinum,PR,":        "row 3, column patient_id",
		prefix + "secret,NOPE,IV,1,platinum,PR,":  "row 3, column cancer_type",
		prefix + "secret,LUAD,V,1,platinum,PR,":   "row 3, column stage",
		prefix + "secret,LUAD,IV,x,platinum,PR,":  "row 3, column line",
		prefix + "secret,LUAD,IV,1,aspirin,PR,":   "row 3, column therapy",
		prefix + "secret,LUAD,IV,1,platinum,OK,":  "row 3, column outcome",
		prefix + "secret,LUAD,IV,1,platinum,PR,?": "row 3, column biomarkers",
		prefix + "secret,LUAD":                    "line 3",
	} {
		_, err := readCSV(strings.NewReader(content), profile.DefaultDefinition())
		if err == nil || !strings.Contains(err.Error(), expected) || strings.Contains(err.Error(), "secret") {
			t.Errorf("%q: got %v, expected an error with %q and no patient id", content, err, expected)
		}
	}
}

func FuzzReadCSV(f *testing.F) {
	f.Add(testHeader + "a,LUAD,IV,2,platinum,PR,EGFR:L858R;ALK:fusion\n")
	definition := profile.DefaultDefinition()
	f.Fuzz(func(t *testing.T, content string) {
		courses, err := readCSV(strings.NewReader(content), definition)
		if err != nil {
			return
		}
		if _, _, err := cohort.Build(courses, definition, []byte("key"), nil); err != nil {
			t.Fatalf("the reader accepted courses that the cohort refuses: %v", err)
		}
	})
}
