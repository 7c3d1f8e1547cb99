package definition

import (
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"

	"tolvera.example/oncopool/internal/method/eligibility"
	"tolvera.example/oncopool/internal/method/profile"
	"tolvera.example/oncopool/internal/method/vocabulary"
)

func TestParseTherapies(t *testing.T) {
	actual, err := eligibility.ParseTherapies(strings.NewReader("\ufeff# comment\r\ncisplatin\r\n\r\nparp  brca1, BRCA2 # both\nher2\tHER2\nendocrine requires=ER:positive,PR+\n"))
	expected := []eligibility.Therapy{
		{Name: "cisplatin"}, {Name: "parp", TargetGenes: []string{"BRCA1", "BRCA2"}}, {Name: "her2", TargetGenes: []string{"ERBB2"}},
		{Name: "endocrine", Prerequisites: splitList("ER:positive PR:positive")},
	}
	if err != nil || !reflect.DeepEqual(actual, expected) {
		t.Errorf("therapies are %v, %v", actual, err)
	}
	var tooMany strings.Builder
	for index := range eligibility.MaxTherapyCount + 1 {
		fmt.Fprintln(&tooMany, "drug"+fmt.Sprint(index))
	}
	for text, expectedError := range map[string]string{
		"":                        "no therapy",
		"anti_pd1\nAnti-PD1":      "line 2",
		"a<b":                     "therapy name",
		"drug EGFR:L858R":         "without a variant",
		"drug requires=ER:sortof": "unknown ER result",
		tooMany.String():          "more than 64",
	} {
		if _, err := eligibility.ParseTherapies(strings.NewReader(text)); err == nil || !strings.Contains(err.Error(), expectedError) {
			t.Errorf("%.30q: error is %v, expected %q", text, err, expectedError)
		}
	}
}

func TestPrerequisites(t *testing.T) {
	therapies := eligibility.DefaultTherapies()
	endocrine := therapies[len(therapies)-1]
	for findings, expected := range map[string]bool{
		"": false, "ERBB2:negative": false, "ER:positive": false, "ER:negative PR:positive": false, "ER:negative": true, "ER:negative PR:negative": true,
	} {
		for _, p := range []profile.Profile{{Biomarkers: splitList(findings)}, {Context: splitList(findings)}} {
			if (eligibility.AssessTherapies(p, []eligibility.Therapy{endocrine})[0].Standing == eligibility.StandingPrerequisiteNotMet) != expected {
				t.Errorf("%#v: presence of prerequisite_not_met is %t", p, !expected)
			}
		}
	}
}

func TestFindWarnings(t *testing.T) {
	for _, test := range []struct{ biomarkers, context, prior, ranked, expected string }{
		{"EGFR:L858R", "TP53 KRAS:wildtype", "", "egfr_inhibitor", ""},
		{"EGFR:L858R", "EGFR:T790M", "", "", "resistance_variant:egfr_inhibitor"},
		{"KRAS:wildtype", "BRAF:V600E", "", "", "target_gene_in_context:braf_mek_inhibitor"},
		{"RET:M918T RET:fusion", "", "", "", "unlisted_standard: no_targeted_therapy:"},
		{"CD274:high", "", "", "anti_pd1", ""},
		{"MSI:high RET:wildtype", "", "", "", ""},
		{"", "ER:negative", "", "", "prerequisite_not_met:endocrine"},
		{"", "", "", "endocrine", "prerequisite_unconfirmed:endocrine"},
		{"", "ER:positive", "", "endocrine", ""},
	} {
		p := profile.Profile{Biomarkers: splitList(test.biomarkers), Context: splitList(test.context), PriorTherapies: strings.Fields(test.prior)}
		var actual []string
		for _, warning := range eligibility.FindWarnings(p, eligibility.DefaultTherapies(), strings.Fields(test.ranked)) {
			actual = append(actual, warning.Code+":"+warning.Therapy)
		}
		if !slices.Equal(actual, strings.Fields(test.expected)) {
			t.Errorf("%+v: warnings are %q", test, actual)
		}
	}
}

func FuzzParseTherapies(f *testing.F) {
	f.Add("parp BRCA1 BRCA2\nendocrine requires=ER:positive,PR:positive # comment\n")
	f.Fuzz(func(t *testing.T, text string) {
		therapies, _ := eligibility.ParseTherapies(strings.NewReader(text))
		definition := Definition{Therapies: therapies, Vocabulary: vocabulary.BuiltinVocabulary()}
		for _, therapy := range therapies {
			if name, err := definition.NormalizeTherapy(strings.ToUpper(therapy.Name)); err != nil || name != therapy.Name {
				t.Fatalf("therapy %q resolves to %q, %v", therapy.Name, name, err)
			}
		}
	})
}

func TestParseTherapiesDoesNotReadATherapyAsAGene(t *testing.T) {
	therapies, err := eligibility.ParseTherapies(strings.NewReader("platinum\rtaxane\r"))
	if err != nil || len(therapies) != 2 || therapies[0].TargetGenes != nil {
		t.Errorf("got %v, %v for CR line ends, expected two therapies", therapies, err)
	}
	for _, text := range []string{"platinum taxane", "Hormone Therapy"} {
		if _, err := eligibility.ParseTherapies(strings.NewReader(text)); err == nil || !strings.Contains(err.Error(), "one therapy per line") {
			t.Errorf("%q: got %v, expected an error", text, err)
		}
	}
}

func TestLeaderWithoutItsTargetIsWarnedAbout(t *testing.T) {
	for findings, expectedCount := range map[string]int{"CD274:high": 1, "ALK:negative": 1, "ALK:fusion": 0} {
		for _, p := range []profile.Profile{{Biomarkers: splitList(findings)}, {Context: splitList(findings)}} {
			warnings := eligibility.FindLeaderWarnings(p, eligibility.DefaultTherapies(), []string{"anti_pd1", "alk_inhibitor"})
			if len(warnings) != expectedCount || (expectedCount > 0 && warnings[0].Therapy != "alk_inhibitor") {
				t.Errorf("%#v: warnings are %v, expected %d for alk_inhibitor", p, warnings, expectedCount)
			}
		}
	}
}

func TestAbbreviationIsReadOnlyIfOneListedRegimenFits(t *testing.T) {
	for text, expected := range map[string]string{
		"carbo/pem/pembro": "pemetrexed", "Carbo + Pem + Bev": "pemetrexed", "carbo/eto/atezo": "etoposide", "FOLFOX/pan": "panitumumab",
		// Pemetrexed and pembrolizumab both fit the first. The others are too short, uncertain, alone, and no regimen.
		"carbo/pem": "", "carbo/pe/pembro": "", "carbo/pembro +/- pem": "", "peme": "", "imatinib/peme": "",
	} {
		names, err := DefaultDefinition().ParsePriorTherapy(text)
		if (err != nil) != (expected == "") || err == nil && !slices.Contains(names, expected) {
			t.Errorf("%q is %q with the error %v, expected %q", text, names, err, expected)
		}
	}
}
