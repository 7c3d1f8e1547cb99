package oracle

import (
	"fmt"
	"strings"
	"testing"

	"tolvera.example/oncopool/internal/method/definition"
	"tolvera.example/oncopool/internal/method/eligibility"
	"tolvera.example/oncopool/internal/method/profile"
	"tolvera.example/oncopool/internal/method/vocabulary"
	"tolvera.example/oncopool/internal/testbed/require"
)

const header = "patient_id,cancer_type,stage,line,therapy,outcome,biomarkers\n"

func TestCountAppliesEveryMatchingRule(t *testing.T) {
	definition := &definition.Definition{
		Therapies:  []eligibility.Therapy{{Name: "platinum"}, {Name: "egfr_inhibitor", TargetGenes: []string{"EGFR"}}},
		Vocabulary: vocabulary.BuiltinVocabulary(),
	}
	cases, err := ReadCases(strings.NewReader(header+`a,LUAD,IV,,platinum,PD,EGFR:L858R
b,LUAD,IV,1,egfr_inhibitor,PR,EGFR:L858R;EGFR:T790M
a,LUAD,IV,2,platinum,CR,EGFR:L858R
a,LUAD,IV,2,platinum,SD,EGFR:L858R
c,LUSC,,1,egfr_inhibitor,PD,EGFR:wildtype
d,COAD,III,3,platinum,SD,EGFR:Q787Q
`), definition, nil)
	if err != nil {
		t.Fatal(err)
	}
	egfr := []profile.Biomarker{{Gene: "EGFR"}}
	for name, test := range map[string]struct {
		query    profile.Profile
		omitted  []string
		expected Counts
	}{
		"lowest line, then file order": {profile.Profile{Biomarkers: egfr}, nil, Counts{2, []int32{1, 1}, []int32{0, 0}, nil, nil}},
		"ancestor and target genes":    {profile.Profile{CancerType: "NSCLC"}, nil, Counts{2, []int32{1, 0}, []int32{0, 1}, nil, nil}},
		"unknown stage meets nothing":  {profile.Profile{CancerType: "NSCLC", Stage: "IV"}, nil, Counts{1, []int32{1, 0}, []int32{0, 0}, nil, nil}},
		"line":                         {profile.Profile{Biomarkers: egfr, Line: 1}, nil, Counts{1, []int32{0, 1}, []int32{0, 0}, nil, nil}},
		"omitted patient":              {profile.Profile{Biomarkers: egfr}, []string{"b"}, Counts{1, []int32{1, 0}, []int32{0, 0}, nil, nil}},
		"no match":                     {profile.Profile{CancerType: "PAAD"}, nil, Counts{}},
	} {
		if actual := cases.Count(test.query, test.omitted); !actual.Equal(test.expected) {
			t.Errorf("%s: counts are %+v, expected %+v", name, actual, test.expected)
		}
	}
}

func TestCountAppliesRegimensAndEndpoints(t *testing.T) {
	definition := &definition.Definition{Therapies: []eligibility.Therapy{{Name: "platinum"}, {Name: "taxane"}}, Vocabulary: vocabulary.BuiltinVocabulary()}
	cases, err := ReadCases(strings.NewReader(`patient_id,cancer_type,stage,line,biomarkers,regimen,outcome,start_day,next_treatment_day,death_day,last_contact_day,report_day
a,LUAD,,1,,carboplatin+paclitaxel,PR,10,192,,400,
b,LUAD,,1,,cisplatin,,0,,183,183,91
c,LUAD,,1,,docetaxel,SD,0,,,91,
d,LUAD,,1,,docetaxel,,0,,,900,92
e,LUAD,,1,,docetaxel,CR,9,,8,8,
f,LUAD,,1,,gemcitabine,CR,0,,,900,
`), definition, nil)
	if err != nil {
		t.Fatal(err)
	}
	for endpoint, expected := range map[profile.Endpoint]Counts{
		profile.EndpointResponse:        {2, []int32{1, 1}, []int32{0, 1}, nil, nil},
		profile.EndpointNoNextTreatment: {3, []int32{1, 1}, []int32{1, 1}, nil, nil},
		profile.EndpointAlive:           {2, []int32{1, 1}, []int32{1, 0}, nil, nil},
	} {
		if actual := cases.Count(profile.Profile{CancerType: "LUAD", Endpoint: endpoint}, nil); !actual.Equal(expected) {
			t.Errorf("%s: counts are %+v, expected %+v", endpoint, actual, expected)
		}
	}
}

func TestReadCasesNamesTheInvalidRowOrColumn(t *testing.T) {
	for input, expected := range map[string]string{
		"patient_id\n":                         `"cancer_type"`,
		header + "a,LUAD,IV,1,aspirin,PR,\n":   "row 2",
		header + "a,LUAD,VII,1,platinum,PR,\n": "row 2",
	} {
		if _, err := ReadCases(strings.NewReader(input), definition.DefaultDefinition(), nil); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error for %q is %v, expected it to contain %s", input, err, expected)
		}
	}
}

func TestCountOmitsCoursesWithASecondTargetedVariant(t *testing.T) {
	cases, err := ReadCases(strings.NewReader(header+`a,LUAD,IV,1,egfr_inhibitor,PR,EGFR:A767_V769dup;EGFR:amp
b,LUAD,IV,1,egfr_inhibitor,PR,EGFR:A767_V769dup;EGFR:amp;EGFR:L858R
c,LUAD,IV,1,egfr_inhibitor,PR,EGFR:L858R;EGFR:amp
d,LUAD,IV,1,egfr_inhibitor,PR,EGFR:high
e,LUAD,IV,1,braf_mek_inhibitor,PR,BRAF:fusion;BRAF:V600E
f,LUAD,IV,1,braf_mek_inhibitor,PR,BRAF:fusion;BRAF:G469A
`), definition.DefaultDefinition(), nil)
	if err != nil {
		t.Fatal(err)
	}
	for criteria, expectedCount := range map[string]int32{
		"": 1, "EGFR": 3, "EGFR:exon20ins": 1, "EGFR:amp EGFR:exon20ins": 1, "EGFR:amp": 2, "EGFR:L858R EGFR:exon20ins": 1, "BRAF:fusion": 1, "BRAF:V600": 1,
	} {
		query := profile.Profile{CancerType: "LUAD"}
		for text := range strings.FieldsSeq(criteria) {
			query.Biomarkers = append(query.Biomarkers, profile.SplitBiomarker(text))
		}
		if actual := cases.Count(query, nil).PatientCount; actual != expectedCount {
			t.Errorf("%q: patient count = %d, expected %d", criteria, actual, expectedCount)
		}
	}
}

func TestCountOfPartnersAndExclusions(t *testing.T) {
	cases := require.Value(ReadCases(strings.NewReader(`patient_id,cancer_type,stage,line,regimen,outcome,biomarkers
a,LUAD,IV,1,erlotinib+bevacizumab,PR,EGFR:L858R
b,LUAD,IV,1,erlotinib,PR,EGFR:L858R
b,LUAD,IV,2,osimertinib+carboplatin,PR,EGFR:L858R
c,LUAD,IV,1,erlotinib,PR,EGFR:L858R
d,LUAD,IV,1,carboplatin+bevacizumab,PD,
`), definition.DefaultDefinition(), nil))
	query := profile.Profile{CancerType: "LUAD"}
	actual := fmt.Sprint(cases.Count(query, nil).Partners, cases.CountExclusions(query, nil, 3), cases.CountExclusions(query, []string{"c"}, 3))
	if expected := "[[0 4 1] [0 5 1] [4 0 1] [4 5 1]] {[5] [5]} {[] []}"; actual != expected {
		t.Errorf("the partners and exclusions are %s, expected %s", actual, expected)
	}
}

func TestCountFollowsLinesAcrossHistologiesOfOneOrgan(t *testing.T) {
	definition := &definition.Definition{Therapies: []eligibility.Therapy{{Name: "platinum"}, {Name: "taxane"}}, Vocabulary: vocabulary.BuiltinVocabulary()}
	for laterRows, expectedCount := range map[string]int32{
		"a,SCLC,,2,taxane,PR,":                       1,
		"a,SCLC,,3,taxane,PR,":                       0,
		"a,PRAD,,2,taxane,PR,":                       0,
		"a,SCLC,,1,taxane,PR,\na,SCLC,,2,taxane,PR,": 0,
	} {
		cases := require.Value(ReadCases(strings.NewReader(header+"a,LUAD,,1,platinum,PD,\n"+laterRows), definition, nil))
		if count := cases.Count(profile.Profile{After: "platinum"}, nil).PatientCount; count != expectedCount {
			t.Errorf("%q: %d patients are after platinum, expected %d", laterRows, count, expectedCount)
		}
	}
}
