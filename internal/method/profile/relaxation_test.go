package profile

import (
	"slices"
	"strings"
	"testing"
)

func TestRelaxationsNeverReachAGeneOrAnOrgan(t *testing.T) {
	definition := DefaultDefinition()
	for _, test := range []struct {
		input    Profile
		expected string
	}{
		{Profile{CancerType: "LUAD", Biomarkers: []Biomarker{{"EGFR", "E746_A750del"}}, Stage: "IV", Line: 2},
			"NSCLC|EGFR:E746_A750del|IV|2 NSCLC|EGFR:exon19del|IV|2 NSCLC|EGFR:exon19del|IV| NSCLC|EGFR:exon19del||"},
		{Profile{CancerType: "PAAD", Biomarkers: []Biomarker{{"BRCA2", "K944*"}, {"KRAS", "G12C"}}}, "PAAD|BRCA2:truncating;KRAS:G12C||"},
		{Profile{Biomarkers: []Biomarker{{"ALK", "EML4::ALK"}}}, "|ALK:fusion||"},
		{Profile{CancerType: "NSCLC", Biomarkers: []Biomarker{{"EGFR", "T790M"}, {"BRAF", "V600K"}}}, ""},
		{Profile{CancerType: "BREAST", Biomarkers: []Biomarker{{"ERBB2", "S310F"}, {"KRAS", "wildtype"}}}, ""},
		{Profile{CancerType: "AML", Biomarkers: []Biomarker{{"TP53", "R273H"}}}, ""},
	} {
		test.input.PriorTherapies = []string{"platinum"}
		canonical, err := definition.NormalizeProfile(test.input, nil)
		if err != nil {
			t.Fatal(err)
		}
		var keys []string
		for _, step := range definition.ListRelaxations(canonical) {
			keys = append(keys, step.Profile.Key())
			if !slices.Contains(slices.Concat(step.Profile.Biomarkers, step.Profile.Context), canonical.Biomarkers[0]) || len(step.Profile.PriorTherapies) != 1 {
				t.Errorf("step %+v has lost a finding or the failed therapy", step)
			}
		}
		if actual := strings.Join(keys, " "); actual != test.expected {
			t.Errorf("the steps of %s are %q, expected %q", canonical, actual, test.expected)
		}
	}
}
