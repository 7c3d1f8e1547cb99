package notation_test

import (
	"slices"
	"strings"
	"testing"

	"tolvera.example/oncopool/internal/method/notation"
	"tolvera.example/oncopool/internal/method/profile"
	"tolvera.example/oncopool/internal/method/vocabulary"
	"tolvera.example/oncopool/internal/testbed/require"
)

func TestConditionGivesItsQualifierAndKeepsTheFindingsBesideIt(t *testing.T) {
	v := vocabulary.BuiltinVocabulary()
	for text, expected := range map[string]string{
		"DPYD*2A heterozygous": "dpd deficiency", "DPYD *2A/*2A poor metabolizer": "dpd deficiency", "partial DPD deficiency": "dpd deficiency",
		"UGT1A1 *28/*28": "ugt1a1 deficiency", "cisplatin-ineligible": "cisplatin ineligible", "unfit for platinum": "platinum ineligible",
		"LVEF 40%": "reduced lvef", "LVEF 55%": "normal lvef", "pulmonary fibrosis": "interstitial lung disease",
		"active autoimmune disease": "autoimmune disease", "kidney transplant": "organ transplant",
		"HLA-A*02:01 negative": "hla a02 negative", "HLA-A*02:01 positive": "hla a02 positive", "no driver mutation": "no driver",
	} {
		for _, report := range []string{"TP53 R175H, " + text + ", MSS", "TP53 R175H; MSS; " + text} {
			require.Equal(t, profile.JoinBiomarkers(notation.ParseFindings(v, report, nil).Findings, " "), "TP53:R175H MSI:stable")
			if terms := notation.ListFindingQualifiers(v, report); !slices.Equal(terms, []string{expected}) {
				t.Errorf("%s: the qualifiers are %q, expected %q", report, terms, expected)
			}
		}
	}
}

func TestDeniedOrHarmlessConditionGivesNoQualifier(t *testing.T) {
	for text := range strings.SplitSeq("DPYD*2A not detected|DPYD *1/*1|no DPD deficiency|UGT1A1 *1/*28|no pulmonary fibrosis|cisplatin-eligible|LVEF|no driver mutation in EGFR", "|") {
		require.Equal(t, notation.FindConditionTerm(text), "")
	}
}
