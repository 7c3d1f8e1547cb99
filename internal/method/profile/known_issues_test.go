package profile

import (
	"slices"
	"testing"

	"tolvera.example/oncopool/internal/testbed/require"
)

// checkKnownMisreadings expects that the imported text of each key does not match the canonical criterion in its value.
func checkKnownMisreadings(t *testing.T, criteriaByText map[string]string) {
	for text, criterion := range criteriaByText {
		t.Run(text, func(t *testing.T) {
			findings := BuiltinVocabulary().ParseFindings(text, nil).Findings
			isMatched := slices.ContainsFunc(findings, func(b Biomarker) bool { return b.Matches(SplitBiomarker(criterion)) })
			require.KnownIssue(t, isMatched, false, true)
		})
	}
}

func TestKnownIssueWordAfterCommaDescribesNextGene(t *testing.T) {
	checkKnownMisreadings(t, map[string]string{"BRCA2 N372H, benign TP53 mutation": "BRCA2", "EGFR, L858R mutant TP53": "TP53:L858R"})
}

func TestKnownIssueUnreadRemarkCoversOneFinding(t *testing.T) {
	checkKnownMisreadings(t, map[string]string{"EGFR negative; KRAS negative; see report": "EGFR:negative", "EGFR L858R detected. Comment: likely artifact": "EGFR"})
}

func TestKnownIssueHeadingEndsEarly(t *testing.T) {
	checkKnownMisreadings(t, map[string]string{"Family history:\nBRCA1 positive\nPositive: BRCA2": "BRCA2", "Lost:\nMLH1\nEGFR T790M": "EGFR:T790M"})
}

func TestKnownIssueCanonicalListIsReadItemByItem(t *testing.T) {
	checkKnownMisreadings(t, map[string]string{"EGFR;PD-L1:negative": "EGFR", "EGFR:;KRAS:G12C": "EGFR", "ERBB2:positive;ERBB2:negative": "ERBB2:positive"})
}

func TestKnownIssueNoMETMutationIsWildtype(t *testing.T) {
	checkKnownMisreadings(t, map[string]string{"MET mutation negative": "MET:wildtype"})
}

func TestKnownIssueUnambiguousFindingsAreRefused(t *testing.T) {
	for name, texts := range map[string][]string{
		"separate biomarkers":     {"EGFR amplification", "no EGFR mutation"},
		"negatives below fusions": {"Fusions:\nALK\nPertinent negatives:\nEGFR"},
		"results below two kinds": {"Mutations and fusions:\nEGFR negative\nALK positive"},
		"change below two kinds":  {"Mutations and amplifications:\nEGFR L858R"},
	} {
		t.Run(name, func(t *testing.T) {
			input := Profile{CancerType: "LUAD"}
			for _, text := range texts {
				input.Biomarkers = append(input.Biomarkers, Biomarker{Gene: text})
			}
			_, err := BuiltinVocabulary().NormalizeProfile(input, nil)
			require.KnownIssue(t, err == nil, true, false)
		})
	}
}
