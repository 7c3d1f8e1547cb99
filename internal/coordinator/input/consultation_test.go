package input

import (
	"strings"
	"testing"

	"tolvera.example/oncopool/internal/method/definition"
)

func TestRowGetsItsHistoryAndECOG(t *testing.T) {
	parser := &Parser{Definition: definition.DefaultDefinition(), IsCatalogGene: func(string) bool { return false }, RefinesProfiles: true}
	for row, expected := range map[Row]string{
		{CancerType: "LUAD", PriorTherapies: "osimertinib; erlotinib"}:                   "after erlotinib",
		{CancerType: "LUAD", PriorTherapies: "erlotinib then osimertinib; denosumab"}:    "after osimertinib",
		{CancerType: "LUAD", PriorTherapies: "carboplatin + pemetrexed + pembrolizumab"}: "after pembrolizumab",
		{CancerType: "LUAD", PriorTherapies: "carboplatin + pemetrexed + osimertinib"}:   "after osimertinib",
		{CancerType: "LUAD", PriorTherapies: "platinum"}:                                 "after platinum",
		{CancerType: "COAD", PriorTherapies: "FOLFOX; FOLFIRI + bevacizumab"}:            "after irinotecan",
		{CancerType: "PAAD", PriorTherapies: "Abraxane + gemcitabine"}:                   "after gemcitabine",
		{CancerType: "IDC", PriorTherapies: "letrozole + palbociclib"}:                   "after palbociclib",
		{CancerType: "IDC", PriorTherapies: "docetaxel + pertuzumab + trastuzumab"}:      "after trastuzumab",
		{CancerType: "PRAD", PriorTherapies: "ADT + docetaxel"}:                          "after docetaxel",
		{CancerType: "PRAD", PriorTherapies: "leuprolide + abiraterone + prednisone"}:    "after abiraterone",
		{CancerType: "COAD", Line: "1", PriorTherapies: "CAPOX"}:                         "line 1",
		{CancerType: "COAD", Line: "2", PriorTherapies: "CAPOX", ECOG: "1"}:              "after oxaliplatin",
		{CancerType: "COAD", Line: "2", PriorTherapies: "CAPOX", ECOG: "PS 3"}:           "line 2, ECOG 2+",
		{CancerType: "COAD", Findings: "KRAS G12D; ECOG 0"}:                              "KRAS:G12D, ECOG 0-1",
		{CancerType: "COAD", Findings: "KRAS G12D; ECOG PS 0-1"}:                         "KRAS:G12D, ECOG 0-1",
		{CancerType: "COAD", Findings: "ECOG 2; KRAS G12D", ECOG: "n/a"}:                 "KRAS:G12D, ECOG 2+",
		{CancerType: "COAD", Findings: "ECOG 2", ECOG: "0"}:                              "ECOG 2+ contradicts ECOG 0-1",
		{CancerType: "COAD", ECOG: "1-2"}:                                                `ECOG "1-2" spans both groups; choose one`,
		{CancerType: "COAD", ECOG: "80"}:                                                 `"80" is no ECOG performance status from 0 to 4`,
	} {
		var actual string
		if result := parser.ParseRow(row); result.Profile != nil {
			actual = strings.TrimPrefix(result.Profile.String(), row.CancerType+", ")
			expected += ", by regimen"
		} else {
			actual = result.Problems[0].Message
		}
		if actual != expected {
			t.Errorf("%+v gives %q, expected %q", row, actual, expected)
		}
	}
}
