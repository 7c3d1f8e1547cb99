package profile

import (
	"slices"
	"testing"

	"tolvera.example/oncopool/internal/testbed/require"
)

func TestPositiveStainMatchesNoMutationQuery(t *testing.T) {
	for _, test := range []struct {
		text, query string
		expected    bool
	}{
		{"EGFR IHC 3+", "EGFR mutation", false}, {"CD117 positive", "KIT mutation", false}, {"BRCA1 IHC positive", "BRCA1 mutation", false},
		{"BRCA1 IHC positive", "BRCA", false}, {"ROS1 expression", "ROS1", false}, {"NTRK1 overexpression", "NTRK", false}, {"MET high", "MET", false},
		{"p53 positive", "TP53 mutation", false}, {"AR positive", "AR mutation", false}, {"NF1 IHC positive", "NF1 mutation", false}, {"KIT:positive", "KIT", false},
		{"CD117 positive", "KIT positive", true}, {"EGFR IHC 3+", "EGFR expression", true}, {"MET high", "MET positive", true}, {"CHEK2 positive", "CHEK2 mutation", true},
		{"EGFR positive", "EGFR mutation", true}, {"HER2 3+", "HER2", true}, {"PD-L1 TPS 60%", "PD-L1", true}, {"ER 90%", "ER", true}, {"PR 90%", "HR positive", true},
		{"ALK IHC positive", "ALK fusion", true}, {"ALK expression", "ALK", true}, {"MLH1 loss", "MLH1", true}, {"dMMR", "MMR deficient", true},
	} {
		criterion := require.Value(BuiltinVocabulary().NormalizeBiomarker(test.query, ""))
		finding := require.Value(BuiltinVocabulary().NormalizeBiomarker(test.text, ""))
		if finding.Matches(criterion) != test.expected {
			t.Errorf("%+v: %s against %s", test, finding, criterion)
		}
	}
}

func TestStainKeepsItsGeneInSignaturesAndFormat3(t *testing.T) {
	stain, expected := Biomarker{"BRCA1", "expression"}, splitBiomarkers("BRCA1:expression BRCA1 BRCA")
	if signature, format3 := ListSignatureCriteria(stain), ListFormat3Criteria(stain); !slices.Equal(signature, expected) || !slices.Equal(format3, expected) {
		t.Errorf("criteria are %v and %v, expected %v", signature, format3, expected)
	}
}

func TestStainDoesNotReplaceTheMutationOfAProfile(t *testing.T) {
	p := require.Value(DefaultDefinition().NormalizeProfile(Profile{CancerType: "GIST", Biomarkers: []Biomarker{{Gene: "KIT mutation; CD117 positive"}}}, nil))
	if actual := joinBiomarkers(p.Biomarkers, " "); actual != "KIT KIT:positive" {
		t.Errorf("matched %s", actual)
	}
}
