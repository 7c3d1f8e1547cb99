package definition

import (
	"slices"
	"strings"
	"testing"

	"tolvera.example/oncopool/internal/method/eligibility"
	"tolvera.example/oncopool/internal/method/profile"
	"tolvera.example/oncopool/internal/method/vocabulary"
)

func parseTestDefinition(t *testing.T, therapiesText string) *Definition {
	t.Helper()
	if therapiesText == "" {
		return DefaultDefinition()
	}
	therapies, err := eligibility.ParseTherapies(strings.NewReader(therapiesText))
	if err != nil {
		t.Fatal(err)
	}
	return NewDefinition(therapies, vocabulary.BuiltinVocabulary(), "")
}

func getStanding(p profile.Profile, definition *Definition, therapyName string) eligibility.Standing {
	index := slices.IndexFunc(definition.Therapies, func(therapy eligibility.Therapy) bool { return therapy.Name == therapyName })
	return eligibility.AssessTherapies(p, definition.Therapies)[index].Standing
}

func TestRulesHoldTogether(t *testing.T) {
	// therapy is the name of a default therapy, or a line of a therapies file.
	for _, test := range []struct {
		therapy, cancerType, biomarkers, context string
		expected                                 eligibility.Standing
	}{
		// Negative results.
		{"alk_inhibitor", "LUSC", "CD274:high", "ALK:negative", eligibility.StandingPrerequisiteNotMet},
		{"her2_therapy", "IDC", "ERBB2:negative", "", eligibility.StandingPrerequisiteNotMet},
		{"her2_therapy", "IDC", "ERBB2:low", "", eligibility.StandingTargeted},
		{"her2_therapy", "LUAD", "TP53", "ERBB2:negative ERBB2:exon20ins", eligibility.StandingOffTarget},
		{"alk_inhibitor", "LUAD", "ROS1:fusion", "ALK:negative", eligibility.StandingTargeted},
		{"egfr_inhibitor", "COAD", "EGFR:wildtype", "KRAS:wildtype", eligibility.StandingEligible},
		{"parp_inhibitor", "HGSOC", "BRCA1:wildtype", "BRCA2:wildtype", eligibility.StandingOtherVariant},
		{"parp_inhibitor", "HGSOC", "BRCA1:wildtype BRCA2:wildtype", "", eligibility.StandingEligible},
		{"parp_inhibitor", "PRAD", "PALB2:truncating", "BRCA1:wildtype BRCA2:wildtype", eligibility.StandingTargeted},
		{"kras_inhibitor", "COAD", "RAS", "KRAS:wildtype", eligibility.StandingOtherVariant},
		{"kras_inhibitor", "LUAD", "KRAS:G12", "KRAS:nong12c", eligibility.StandingOtherVariant},
		// Exons.
		{"braf_mek_inhibitor", "SKCM", "BRAF", "BRAF:exon11", eligibility.StandingOtherVariant},
		{"braf_mek_inhibitor", "SKCM", "BRAF", "BRAF:exon15", eligibility.StandingTargeted},
		{"braf_mek_inhibitor", "SKCM", "BRAF", "BRAF:exon15 BRAF:K601E", eligibility.StandingOtherVariant},
		{"kras_inhibitor", "LUAD", "KRAS", "KRAS:exon2", eligibility.StandingOffTarget},
		{"kras_inhibitor", "LUAD", "KRAS", "KRAS:exon3 KRAS:Q61H", eligibility.StandingOtherVariant},
		{"x BRAF variants=BRAF:exon15", "SKCM", "BRAF:V600E", "", eligibility.StandingTargeted},
		// Variants that occur together.
		{"egfr_inhibitor", "LUAD", "EGFR:amp", "", eligibility.StandingOtherVariant},
		{"egfr_inhibitor", "LUAD", "EGFR:amp", "EGFR:L858R", eligibility.StandingEligible},
		{"egfr_inhibitor", "COAD", "EGFR:amp", "KRAS:wildtype", eligibility.StandingEligible},
		{"egfr_inhibitor", "LUAD", "EGFR:exon20ins", "EGFR:A763_Y764insFQEA", eligibility.StandingOtherVariant},
		{"kras_inhibitor", "LUAD", "KRAS:G12D", "", eligibility.StandingOtherVariant},
		{"kras_inhibitor", "LUAD", "TP53", "KRAS:G12D", eligibility.StandingOtherVariant},
		// Alternative targets.
		{"parp_inhibitor", "IDC", "PALB2", "PALB2:amp", eligibility.StandingTargeted},
		{"parp_inhibitor", "IDC", "PALB2:amp", "", eligibility.StandingOtherVariant},
		// Further uses hold in their cancer types alone.
		{"parp_inhibitor", "PRAD", "ATM:truncating", "BRCA1:wildtype BRCA2:wildtype", eligibility.StandingTargeted},
		{"parp_inhibitor", "PRAD", "ATM:amp", "", eligibility.StandingOffTarget},
		{"parp_inhibitor", "IDC", "ATM:truncating", "", eligibility.StandingOffTarget},
		{"braf_mek_inhibitor", "NFIB", "NF1:truncating", "", eligibility.StandingEligible},
		{"braf_mek_inhibitor", "ECD", "MAP2K1:K57N", "BRAF:wildtype", eligibility.StandingTargeted},
		{"braf_mek_inhibitor", "LGSOC", "TP53", "", eligibility.StandingEligible},
		{"braf_mek_inhibitor", "OVARY", "TP53", "", eligibility.StandingOffTarget},
		{"alk_inhibitor", "LUAD", "MET:exon14skip", "ALK:negative", eligibility.StandingTargeted},
		// A partly targeted variant decides beside an amplification.
		{"braf_mek_inhibitor", "SKCM", "BRAF:amp BRAF:fusion", "", eligibility.StandingTargeted},
		{"egfr_inhibitor", "LUAD", "TP53", "EGFR:amp EGFR:exon20ins", eligibility.StandingOffTarget},
		{"parp_inhibitor", "IDC", "PALB2", "PALB2:truncating", eligibility.StandingTargeted},
		{"alk_inhibitor", "LUAD", "ROS1", "ROS1:amp", eligibility.StandingOtherVariant},
		// Families.
		{"x requires=BRCA", "PRAD", "", "BRCA1:wildtype BRCA2:wildtype", eligibility.StandingPrerequisiteNotMet},
		{"x requires=NTRK:fusion", "LUAD", "NTRK3:fusion", "NTRK1:negative", eligibility.StandingTargeted},
		{"x BRCA", "PRAD", "BRCA2:truncating", "", eligibility.StandingTargeted},
		{"x BRCA", "PRAD", "", "", eligibility.StandingOtherVariant},
		{"x NTRK1 NTRK2 NTRK3 variants=NTRK:fusion", "LUAD", "NTRK1:amp", "", eligibility.StandingOtherVariant},
		{"x NTRK1 NTRK2 NTRK3 variants=NTRK:fusion", "LUAD", "NTRK1:fusion", "", eligibility.StandingTargeted},
		// A prerequisite beside another rule.
		{"x KRAS variants=KRAS:G12C requires=KRAS", "LUAD", "KRAS", "KRAS:G12D", eligibility.StandingOtherVariant},
		{"x variants=KRAS:G12C requires=KRAS", "LUAD", "KRAS:G12C", "", eligibility.StandingTargeted},
		{"x requires=KRAS except=KRAS:G12D", "LUAD", "KRAS", "KRAS:G12D", eligibility.StandingNegativePredictor},
		{"x requires=KRAS:G12C", "LUAD", "KRAS:G12D", "", eligibility.StandingPrerequisiteNotMet},
		{"x PIK3CA requires=ER:positive", "IDC", "ER:positive", "PIK3CA:wildtype", eligibility.StandingPrerequisiteNotMet},
		{"x PIK3CA requires=ER:positive", "IDC", "ER:positive", "", eligibility.StandingOffTarget},
		{"x ERBB2 requires=ERBB2:positive,ERBB2:low", "IDC", "ERBB2:low", "", eligibility.StandingTargeted},
		// Cancer types.
		{"endocrine", "SACA", "", "", eligibility.StandingOtherCancer},
		{"endocrine", "SDCA", "AR:positive", "ER:negative PR:negative", eligibility.StandingEligible},
		{"palbociclib requires=ER:positive", "PRAD", "", "ER:negative", eligibility.StandingPrerequisiteNotMet},
	} {
		name, rules, _ := strings.Cut(test.therapy, " ")
		definition := DefaultDefinition()
		if rules != "" {
			definition = parseTestDefinition(t, test.therapy)
		}
		p := newMaintenanceProfile(test.cancerType, splitList(test.biomarkers))
		p.Context = splitList(test.context)
		if actual := getStanding(p, definition, name); actual != test.expected {
			t.Errorf("%+v: standing is %s", test, actual)
		}
	}
}

func TestFailureCoversRegimensClassesAndFurtherTargets(t *testing.T) {
	const mixedTherapies = "folfox\nfolfiri\nplatinum\ncarboplatin\ncisplatin\ntaxane\n"
	for _, test := range []struct{ therapies, prior, expected string }{
		{mixedTherapies, "mFOLFOX6", "folfox platinum carboplatin cisplatin"},
		{mixedTherapies, "FOLFOX", "folfox platinum carboplatin cisplatin"},
		{mixedTherapies, "oxaliplatin;5-FU", "folfox platinum carboplatin cisplatin"},
		{mixedTherapies, "carboplatin", "folfox platinum carboplatin cisplatin"},
		{mixedTherapies, "platinum", "folfox platinum carboplatin cisplatin"},
		{mixedTherapies, "nedaplatin", "folfox platinum carboplatin cisplatin"},
		{"chemo formerly=folfox\nplatinum\n", "chemo", "chemo platinum"},
		{"", "entrectinib", "alk_inhibitor"},
		{"", "ivonescimab", "anti_pd1 anti_vegf"},
		{"alk_inhibitor\ntrk_ros1_inhibitor\nlarotrectinib\n", "crizotinib", "alk_inhibitor trk_ros1_inhibitor larotrectinib"},
	} {
		definition := parseTestDefinition(t, test.therapies)
		p, err := definition.NormalizeProfile(profile.Profile{CancerType: "COAD", PriorTherapies: strings.Split(test.prior, ";")}, nil)
		var failedNames []string
		for index, assessment := range eligibility.AssessTherapies(p, definition.Therapies) {
			if assessment.Standing == eligibility.StandingFailed {
				failedNames = append(failedNames, definition.Therapies[index].Name)
			}
		}
		if actual := strings.Join(failedNames, " "); err != nil || actual != test.expected {
			t.Errorf("%+v: failed therapies are %q, error %v", test, actual, err)
		}
		if again, err := definition.NormalizeProfile(p, nil); err != nil || !again.Equal(p) {
			t.Errorf("%+v: canonical %q becomes %q, error %v", test, p.PriorTherapies, again.PriorTherapies, err)
		}
	}
}

func TestBroadeningKeepsCancerTypeRules(t *testing.T) {
	for _, test := range []struct {
		therapy, cancerType string
	}{
		{"x cancer_types=SDCA", "ACYC"},
		{"x cancer_types=SDCA", "SDCA"},
		{"x KRAS cancer_types=LUAD", "LCLC"},
		{"x EGFR standard_in=LUSC", "LUAD"},
	} {
		definition, p := parseTestDefinition(t, test.therapy), profile.Profile{CancerType: test.cancerType, Biomarkers: splitList("KRAS:G12C")}
		steps, standing := definition.ListRelaxations(p), getStanding(p, definition, "x")
		if len(steps) == 0 || getStanding(steps[0].Profile, definition, "x") != standing {
			t.Errorf("%+v: steps are %+v", test, steps)
		}
		for _, broader := range definition.ListBroaderProfiles(p) {
			if standing == eligibility.StandingOtherCancer && getStanding(broader, definition, "x") != standing {
				t.Errorf("%+v: %s allows the therapy", test, broader)
			}
		}
	}
}

func TestCancerTypeRulesApplyToANetworksOwnCodes(t *testing.T) {
	vocabulary, err := vocabulary.LoadVocabulary(strings.NewReader(`{"TISSUE":{"children":{"LUNG":{"children":{"OWNLUNG":{}}},"BREAST":{"children":{"OWNBREAST":{}}},"OWNORGAN":{}}}}`), nil)
	if err != nil {
		t.Fatal(err)
	}
	for code, expected := range map[string]eligibility.Standing{"OWNLUNG": eligibility.StandingOtherCancer, "OWNBREAST": eligibility.StandingEligible, "OWNORGAN": eligibility.StandingEligible} {
		if actual := getStanding(profile.Profile{CancerType: code}, NewDefinition(eligibility.DefaultTherapies(), vocabulary, ""), "endocrine"); actual != expected {
			t.Errorf("%s: standing is %s, expected %s", code, actual, expected)
		}
	}
}

func TestCodonOfAResistanceVariantIsWarnedAbout(t *testing.T) {
	for context, expected := range map[string]bool{"EGFR:C797": true, "EGFR:T790": true, "EGFR:G719": false, "EGFR:exon20": false} {
		warnings := eligibility.FindWarnings(profile.Profile{Biomarkers: splitList("EGFR:L858R"), Context: splitList(context)}, eligibility.DefaultTherapies(), nil)
		if actual := slices.ContainsFunc(warnings, func(w profile.Warning) bool { return w.Code == eligibility.WarningResistanceVariant }); actual != expected {
			t.Errorf("%s: warnings are %v", context, warnings)
		}
	}
}

func TestPriorTherapyWithTwoMeaningsIsRefused(t *testing.T) {
	for cancerType, isRefused := range map[string]bool{"IDC": true, "SCLC": false} {
		if _, err := DefaultDefinition().NormalizeProfile(profile.Profile{CancerType: cancerType, PriorTherapies: []string{"EP"}}, nil); (err != nil) != isRefused {
			t.Errorf("%s: error is %v", cancerType, err)
		}
	}
}

func TestChangeAtAnExonBoundaryIsInTheExon(t *testing.T) {
	for variant, expected := range map[string]string{"X550_splice": "exon11", "Q549_K558del": "exon11", "G592del": "exon11", "C714del": "exon14", "X592_splice": "truncating"} {
		if actual := profile.FindClasses(profile.Biomarker{Gene: "KIT", Variant: variant}); !slices.Equal(actual, []string{expected}) {
			t.Errorf("KIT:%s has the classes %q, expected %s", variant, actual, expected)
		}
	}
}

func TestPriorDrugIsKeptWhereItChangesAnAssessment(t *testing.T) {
	for _, test := range []struct{ cancerType, biomarkers, prior, expected string }{
		{"LUAD", "EGFR:T790M", "Tarceva", "egfr_inhibitor erlotinib"},
		{"PRAD", "", "Taxotere", "docetaxel taxane"},
		{"LUAD", "", "cisplatin + pemetrexed", "pemetrexed platinum"},
	} {
		p, err := DefaultDefinition().NormalizeProfile(profile.Profile{CancerType: test.cancerType, Biomarkers: splitList(test.biomarkers), PriorTherapies: []string{test.prior}}, nil)
		if actual := strings.Join(p.PriorTherapies, " "); err != nil || actual != test.expected {
			t.Errorf("%+v: prior therapies are %q, error %v", test, actual, err)
		}
	}
}
