package profile

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"tolvera.example/oncopool/internal/testbed/require"
)

func TestDeniedMutationAgreesWithASeparateAmplification(t *testing.T) {
	for expected, texts := range map[string][]string{
		"EGFR:amp": {"EGFR amplification", "no EGFR mutation"}, "MET:amp": {"MET mutation negative", "MET:amp"},
		"ERBB2:positive": {"HER2 3+", "no HER2 mutation"}, "ALK:fusion": {"no ALK mutation", "ALK fusion"},
	} {
		first, second := Biomarker{Gene: texts[0]}, Biomarker{Gene: texts[1]}
		for _, input := range []Profile{{Biomarkers: []Biomarker{first, second}}, {Biomarkers: []Biomarker{first}, Context: []Biomarker{second}}} {
			input.CancerType = "LUAD"
			p := require.Value(BuiltinVocabulary().NormalizeProfile(input, nil))
			if actual := joinBiomarkers(slices.Concat(p.Biomarkers, p.Context), " "); actual != expected {
				t.Errorf("%q is %q, expected %q", texts, actual, expected)
			}
		}
	}
	for _, texts := range [][]string{{"EGFR L858R", "no EGFR mutation"}, {"EGFR amplification", "EGFR wild-type"}, {"KRAS G12D", "no MET mutation"}} {
		if p, err := BuiltinVocabulary().NormalizeProfile(Profile{Biomarkers: []Biomarker{{Gene: texts[0]}, {Gene: texts[1]}}}, nil); err == nil {
			t.Errorf("%q is %s, expected an error", texts, p)
		}
	}
}

func TestPriorTherapyThatWasNotGivenIsRefused(t *testing.T) {
	for text, expected := range map[string]bool{
		"erlotinib (-)": true, "erlotinib: -": true, "erlotinib 0 mg": true, "for osimertinib": true, "erlotinib 150 mg": false, "trametinib 0.5 mg": false, "T-DM1": false,
	} {
		if _, err := DefaultDefinition().ParsePriorTherapy(text); (err != nil) != expected {
			t.Errorf("%q: error is %v", text, err)
		}
	}
}

// completeItems state their own results: an alteration, and negative, uncertain and empty ones. Each list has another gene.
var completeItems = [][]string{
	{"EGFR L858R", "EGFR exon 19 deletion detected", "EGFR mutation not detected", "EGFR wild type", "EGFR not tested", "EGFR mutation: pending", "EGFR: N/A"},
	{"ALK fusion detected", "ALK positive", "ALK not rearranged", "ALK rearrangement negative", "ALK FISH equivocal", "ALK: test failed"},
	{"KRAS G12C mutation", "KRAS mutation present", "KRAS: no mutation detected", "KRAS G12C not detected", "KRAS result inconclusive"},
	{"BRCA2 S1982fs (pathogenic)", "BRCA2 N372H likely benign", "BRCA2 R2502C variant of uncertain significance", "BRCA2 mutation negative"},
	{"MET amplification detected", "MET amplification not detected", "MET exon 14 skipping positive", "MET not amplified", "MET: insufficient tissue"},
	{"HER2 IHC 3+", "HER2 IHC 0", "HER2 negative by IHC", "HER2 IHC 2+ equivocal"},
	{"MSI high", "microsatellite stable", "microsatellite instability not detected", "MSI cannot be determined"},
	{"PD-L1 TPS 60%", "PD-L1 expression negative", "PD-L1 TPS less than 1%", "PD-L1 not evaluable"},
	{"MLH1 loss of expression", "MLH1 expression retained", "MLH1 staining equivocal"},
}

func (g textGenerator) pickCompleteItems() (items []string) {
	for _, index := range g.Perm(len(completeItems))[:1+g.IntN(4)] {
		items = append(items, g.pickOne(completeItems[index]))
	}
	return items
}

var itemSeparators = []string{"; ", "\n", ". ", ", ", "\n\n", ";\n", " | ", "\n- ", " and "}

// TestRewrittenReportIsReadTheSameOrRefused applies each kind of rewriting to items in a random order, alone and together.
func TestRewrittenReportIsReadTheSameOrRefused(t *testing.T) {
	headings := []string{"Results:\n", "Findings: ", "Summary\n", "Molecular profile:\n", "Tumor:\n", "Somatic findings:\n", "Biomarkers:\n- "}
	qualifiers := []string{"%s in the tumor", "%s (tissue)", "%s in this sample", "the tumor showed %s", "%s on biopsy", "also %s", "%s (see comment)", "%s, clonal"}
	for _, kinds := range []string{"order", "separator", "wrap", "heading", "qualifier", "separator wrap heading qualifier"} {
		t.Run(kinds, func(t *testing.T) {
			var expected []Biomarker
			checkGeneratedTexts(t, func(g textGenerator) string {
				items, text := g.pickCompleteItems(), ""
				expected = nil
				for index, item := range items {
					expected = append(expected, BuiltinVocabulary().ParseFindings(item, nil).Findings...)
					if strings.Contains(kinds, "qualifier") && g.IntN(2) == 0 {
						item = fmt.Sprintf(g.pickOne(qualifiers), item)
					}
					if index > 0 && strings.Contains(kinds, "separator") {
						text += g.pickOne(itemSeparators)
					} else if index > 0 {
						text += "; "
					}
					text += item
				}
				if strings.Contains(kinds, "heading") {
					text = g.pickOne(headings) + text
				}
				if strings.Contains(kinds, "wrap") {
					text = g.wrapLines(text)
				}
				if parsed := BuiltinVocabulary().ParseFindings(text, nil); parsed.Errors == nil && parsed.NonAlterations == nil && len(parsed.Findings) != len(expected) {
					t.Errorf("%q is %v without a report, expected %v", text, parsed.Findings, expected)
				}
				return text
			}, func(actual Biomarker) bool {
				return !slices.ContainsFunc(expected, func(b Biomarker) bool { return b.Matches(actual) })
			})
		})
	}
}

func TestWithdrawingRemarkLeavesNoAlteration(t *testing.T) {
	remarks := []string{"Comment: likely artifact", "Retracted", "These results belong to another patient", "both are false positives", "Origin: clonal hematopoiesis", "Call: rejected"}
	introductions := []string{"Family history:\n", "Family history: ", "Mother\n", "Rule out; ", "Wrong patient. ", "Positive control: ", "Sister has TP53 R175H. ", "Relatives:\nTP53 positive\nPositive:\n"}
	g := newTextGenerator()
	for range *generatedTextCount {
		text := strings.Join(g.pickCompleteItems(), g.pickOne(itemSeparators))
		if g.IntN(2) == 0 {
			text += g.pickOne([]string{"; ", "\n", ". "}) + g.pickOne(remarks)
		} else {
			text = g.pickOne(introductions) + text
		}
		if parsed := BuiltinVocabulary().ParseFindings(text, nil); slices.ContainsFunc(parsed.Findings, Biomarker.IsAlteration) {
			t.Fatalf("%q is %q", text, formatParsedFindings(parsed))
		}
	}
}
