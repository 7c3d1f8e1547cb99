package definition

import (
	"slices"
	"strings"
	"testing"

	"tolvera.example/oncopool/internal/method/profile"
	"tolvera.example/oncopool/internal/testbed/require"
)

func TestRelaxationsNeverReachAGeneOrAnOrgan(t *testing.T) {
	definition := DefaultDefinition()
	for _, test := range []struct {
		input    profile.Profile
		expected string
	}{
		{profile.Profile{CancerType: "LUAD", Biomarkers: []profile.Biomarker{{Gene: "EGFR", Variant: "E746_A750del"}}, Stage: "IV", Line: 2},
			"NSCLC|EGFR:E746_A750del|IV|2 NSCLC|EGFR:exon19del|IV|2 NSCLC|EGFR:exon19del|IV| NSCLC|EGFR:exon19del||"},
		{profile.Profile{CancerType: "PAAD", Biomarkers: []profile.Biomarker{{Gene: "BRCA2", Variant: "K944*"}, {Gene: "KRAS", Variant: "G12C"}}}, "PAAD|BRCA2:truncating;KRAS:G12C|| PAAD|BRCA2:truncating||"},
		{profile.Profile{Biomarkers: []profile.Biomarker{{Gene: "ALK", Variant: "EML4::ALK"}}}, "|ALK:fusion||"},
		{profile.Profile{CancerType: "NSCLC", Biomarkers: []profile.Biomarker{{Gene: "EGFR", Variant: "T790M"}, {Gene: "BRAF", Variant: "V600K"}}}, "NSCLC|EGFR:T790M||"},
		{profile.Profile{CancerType: "BREAST", Biomarkers: []profile.Biomarker{{Gene: "ERBB2", Variant: "S310F"}, {Gene: "KRAS", Variant: "wildtype"}}}, "BREAST|ERBB2:S310F|| BREAST|||"},
		{profile.Profile{CancerType: "PAAD", Biomarkers: splitList("KRAS:G12V TP53:R283P"), Line: 2}, "PAAD|KRAS:G12V||2 PAAD|||2 PAAD|||"},
		{profile.Profile{CancerType: "PRAD", Biomarkers: splitList("ATM:R35* SPOP:F133L")}, "PRAD|ATM:R35*|| PRAD|ATM:truncating||"},
		{profile.Profile{CancerType: "GB", Biomarkers: profile.SplitBiomarkers("MGMT:methylated")}, "GB|||"},
		{profile.Profile{CancerType: "AML", Biomarkers: []profile.Biomarker{{Gene: "TP53", Variant: "R273H"}}}, "AML|||"},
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

func TestRelaxationsOfAReportAllowForUnrecordedResults(t *testing.T) {
	definition := DefaultDefinition()
	for _, test := range []struct{ cancerType, report, expected string }{
		{"LUSC", "PD-L1 TPS 5%; TP53 R175H", "LUSC|CD274:positive|| LUSC|||"},
		{"LUAD", "EGFR wildtype; ALK negative", "LUAD||| NSCLC|||"},
		{"COADREAD", "RAS wildtype; MSS", "COADREAD|KRAS:wildtype|| COADREAD|||"},
		{"COADREAD", "KRAS wildtype", "COADREAD|||"},
		{"COADREAD", "dMMR", "COADREAD|MSI:high||"},
		{"COADREAD", "MLH1 loss; PMS2 loss", "COADREAD|MLH1:loss|| COADREAD|MSI:high||"},
		{"COADREAD", "MSI-H; dMMR; TP53 R175H", "COADREAD|MSI:high|| COADREAD|MMR:deficient||"},
		{"TNBC", "PD-L1 CPS 15", "BREAST|ER:negative;ERBB2:negative|| BREAST|ER:negative||"},
		{"TNBC", "PIK3CA H1047R", "BREAST|ER:negative;ERBB2:negative||"},
		{"BREAST", "ER positive; BRCA2 truncating", "BREAST|BRCA2:truncating||"},
		{"NSCLC", "EGFR L858R; EGFR T790M", "NSCLC|EGFR:L858R|| NSCLC|EGFR:T790M||"},
		{"UCEC", "MSS", "UCEC|MMR:proficient||"},
	} {
		canonical, err := definition.NormalizeProfile(profile.Profile{CancerType: test.cancerType, Biomarkers: []profile.Biomarker{{Gene: test.report}}}, nil)
		if err != nil {
			t.Fatal(err)
		}
		var keys []string
		for _, step := range definition.ListRelaxations(canonical) {
			keys = append(keys, step.Profile.Key())
			for _, finding := range slices.Concat(canonical.Biomarkers, canonical.Context) {
				if !slices.Contains(slices.Concat(step.Profile.Biomarkers, step.Profile.Context), finding) {
					t.Errorf("step %+v has lost %s", step, finding)
				}
			}
		}
		if actual := strings.Join(keys, " "); actual != test.expected {
			t.Errorf("the steps of %s are %q, expected %q", canonical, actual, test.expected)
		}
	}
}

func TestRegimenLevelKeepsTheDecisiveCriterion(t *testing.T) {
	definition := DefaultDefinition()
	// expected holds the biomarkers and the ECOG of the exact profile, and then of each step.
	for _, test := range []struct{ cancerType, report, ecog, expected string }{
		{"COADREAD", "dMMR; BRAF V600E", "", "BRAF:V600E MMR:deficient, BRAF:V600E MSI:high, MMR:deficient"},
		{"OVT", "BRCA1 wildtype; FOLR1 positive", "", "BRCA1:wildtype FOLR1:positive, FOLR1:positive"},
		{"EGC", "HER2 negative; PD-L1 CPS 0; CLDN18.2 positive; MSS", "", "CD274:negative CLDN18:positive, CLDN18:positive"},
		{"NSCLC", "RET fusion; TP53 R175H", "", "RET:fusion TP53:R175H, RET:fusion"},
		{"PAAD", "KRAS G12D", "2", "KRAS:G12D 2+, 2+, KRAS:G12D"},
		{"PAAD", "KRAS G12D", "1", "KRAS:G12D 0-1, KRAS:G12D"},
		{"NSCLC", "EGFR L858R", "2", "EGFR:L858R 2+, EGFR:L858R"},
		{"NSCLC", "PD-L1 TPS 70%", "2", "CD274:high 2+, CD274:high, CD274:positive, "},
	} {
		input := profile.Profile{CancerType: test.cancerType, Biomarkers: []profile.Biomarker{{Gene: test.report}}, ECOG: test.ecog, TherapyLevel: profile.LevelRegimen}
		canonical, err := definition.NormalizeProfile(input, nil)
		if err != nil {
			t.Fatal(err)
		}
		var criteria []string
		for _, step := range append([]Relaxation{{Profile: canonical}}, definition.ListRelaxations(canonical)...) {
			criteria = append(criteria, strings.TrimSpace(profile.JoinBiomarkers(step.Profile.Biomarkers, " ")+" "+step.Profile.ECOG))
		}
		if actual := strings.Join(criteria, ", "); actual != test.expected {
			t.Errorf("%+v: the criteria are %q", test, actual)
		}
	}
}

func BenchmarkRegimenRelaxations(b *testing.B) {
	definition := DefaultDefinition()
	input := profile.Profile{CancerType: "LUAD", Biomarkers: splitList("CD274:high EGFR:L858R"), Stage: "IV", After: "osimertinib", TherapyLevel: profile.LevelRegimen}
	b.Run("normalize", func(b *testing.B) {
		for b.Loop() {
			_, _ = definition.NormalizeProfile(input, nil)
		}
	})
	b.Run("relax", func(b *testing.B) {
		for b.Loop() {
			definition.ListRelaxations(input)
		}
	})
}

func TestDroppedStageAndLineAreQualifiersUntilTheyAreStatedAgain(t *testing.T) {
	definition := DefaultDefinition()
	steps := definition.ListRelaxations(profile.Profile{CancerType: "BREAST", Stage: "IV", Line: 1})
	broadest := steps[len(steps)-1].Profile
	require.Equal(t, strings.Join(broadest.Qualifiers, ";"), "line 1;stage iv")
	broadest.Stage, broadest.Line = "III", 2
	require.Equal(t, len(require.Value(definition.NormalizeProfile(broadest, nil)).Qualifiers), 0)
}

func TestBroadeningKeepsTheFindingThatDecidesInTheCancerType(t *testing.T) {
	definition := DefaultDefinition()
	// expected holds the findings that the steps match alone, in their order.
	for _, test := range []struct{ cancerType, report, expected string }{
		{"COAD", "RAS wildtype; PIK3CA E545K", "KRAS:wildtype PIK3CA:E545K"},
		{"COAD", "KRAS G12D; ALK R65C", "KRAS:G12D ALK:R65C"},
		{"LUAD", "KRAS G12V; ALK R65C", "KRAS:G12V ALK:R65C"},
		{"PAAD", "KRAS G12D; ERBB2 E698V", "KRAS:G12D ERBB2:E698V"},
		{"PAAD", "KRAS G12D; ERBB2 amplification", "KRAS:G12D ERBB2:positive"},
		{"SKCM", "NRAS Q61R; BRCA2 N372H", "NRAS:Q61R BRCA2:N372H"},
		{"LUAD", "EGFR L858R; ALK R65C", "EGFR:L858R"},
		{"COAD", "BRAF V600E; MSI-H", "MSI:high"},
	} {
		var findings []string
		canonical := require.Value(definition.NormalizeProfile(profile.Profile{CancerType: test.cancerType, Biomarkers: []profile.Biomarker{{Gene: test.report}}}, nil))
		for _, step := range definition.ListRelaxations(canonical) {
			if len(step.Profile.Biomarkers) == 1 {
				findings = append(findings, step.Profile.Biomarkers[0].String())
			}
		}
		if actual := strings.Join(findings, " "); actual != test.expected {
			t.Errorf("%+v: the findings are %q", test, actual)
		}
	}
}

func TestNoProfileIsBroadenedToAPrecursorLesion(t *testing.T) {
	definition := DefaultDefinition()
	for _, cancerType := range []string{"CHOL", "GBC"} {
		p := profile.Profile{CancerType: cancerType}
		require.Equal(t, len(definition.ListRelaxations(p)), 0)
		require.Equal(t, definition.ListBroaderProfiles(p)[0].CancerType, "BILIARY_TRACT")
	}
}

func TestHistoryOutlastsAFindingThatSelectsNoTherapy(t *testing.T) {
	definition := DefaultDefinition()
	for report, expected := range map[string]string{"EGFR L858R; KRAS G12D": "one_finding any_history", "EGFR L858R; PIK3CA E545K": "one_finding any_history", "EGFR L858R; BRCA2 loss": "any_history one_finding"} {
		var names []string
		canonical := require.Value(definition.NormalizeProfile(profile.Profile{CancerType: "NSCLC", Biomarkers: []profile.Biomarker{{Gene: report}}, After: "osimertinib"}, nil))
		for _, step := range definition.ListRelaxations(canonical) {
			names = append(names, step.Name)
		}
		require.Equal(t, strings.Join(names, " "), expected)
	}
}
