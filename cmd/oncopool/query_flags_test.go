package main

import "testing"

func TestSplitBiomarkersRefusesAResultOfUnclearScope(t *testing.T) {
	for value, expectedCount := range map[string]int{
		"EGFR,ALK,ROS1:negative": 0, "KRAS,NRAS:WT": 0,
		"KRAS:wildtype,TP53": 2, "KRAS,MSI:stable": 2, "EGFR:L858R,ALK:negative": 2, "EGFR, ALK: negative": 1,
	} {
		if biomarkers, err := splitBiomarkers([]string{value}); len(biomarkers) != expectedCount || (err != nil) != (expectedCount == 0) {
			t.Errorf("%q gives %v, %v; expected %d biomarkers", value, biomarkers, err, expectedCount)
		}
	}
}
