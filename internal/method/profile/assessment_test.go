package profile

import (
	"slices"
	"strings"
	"testing"
)

func TestAssessTherapies(t *testing.T) {
	custom, err := ParseTherapies(strings.NewReader("amivantamab EGFR\nimatinib KIT PDGFRA except=PDGFRA:D842V cancer_types=GIST,MEL\n"))
	if err != nil {
		t.Fatal(err)
	}
	therapies := append(DefaultTherapies(), custom...)
	for _, test := range []struct {
		cancerType, biomarkers, context, therapy string
		expected                                 Standing
	}{
		{"LUAD", "EGFR:L858R", "", "egfr_inhibitor", StandingTargeted},
		{"LUAD", "EGFR", "EGFR:A767_V769dup", "egfr_inhibitor", StandingOtherVariant},
		{"LUAD", "EGFR", "EGFR:A767_V769dup", "amivantamab", StandingTargeted},
		{"LUAD", "EGFR", "EGFR:exon20ins EGFR:L858R", "egfr_inhibitor", StandingTargeted},
		{"LUAD", "EGFR:exon20ins", "", "egfr_inhibitor", StandingEligible},
		{"LUAD", "KRAS:G12", "KRAS:G12D", "kras_inhibitor", StandingOtherVariant},
		{"LUAD", "RAS", "NRAS:Q61K", "kras_inhibitor", StandingOtherVariant},
		{"LUAD", "KRAS", "", "kras_inhibitor", StandingTargeted},
		{"SKCM", "BRAF", "BRAF:G469A", "braf_mek_inhibitor", StandingOtherVariant},
		{"SKCM", "BRAF", "BRAF:nonv600", "braf_mek_inhibitor", StandingOtherVariant},
		{"SKCM", "BRAF", "BRAF:V600K", "braf_mek_inhibitor", StandingTargeted},
		{"GIST", "PDGFRA", "PDGFRA:D842V", "imatinib", StandingOtherVariant},
		{"PRAD", "BRCA", "", "parp_inhibitor", StandingTargeted},
		{"LUAD", "", "", "egfr_inhibitor", StandingOffTarget},
		{"COAD", "KRAS:wildtype", "", "egfr_inhibitor", StandingEligible},
		{"LUAD", "", "", "endocrine", StandingOtherCancer},
		{"", "KRAS", "", "endocrine", StandingOtherCancer},
		{"PRAD", "", "", "endocrine", StandingEligible},
		{"IDC", "ER:positive", "", "endocrine", StandingTargeted},
		{"IDC", "HORMONE-RECEPTOR:positive", "PR:negative", "endocrine", StandingTargeted},
		{"IDC", "", "ER:negative", "endocrine", StandingPrerequisiteNotMet},
		{"LUAD", "", "", "taxane", StandingFailed},
	} {
		p := Profile{CancerType: test.cancerType, Biomarkers: splitList(test.biomarkers), Context: splitList(test.context), PriorTherapies: []string{"taxane"}}
		index := slices.IndexFunc(therapies, func(therapy Therapy) bool { return therapy.Name == test.therapy })
		if actual := AssessTherapies(p, therapies)[index]; actual.Standing != test.expected {
			t.Errorf("%+v: assessment is %+v", test, actual)
		}
	}
}

func TestReduceProfileDropsChangedTerms(t *testing.T) {
	loadVocabulary := func(tree, aliases string) *Vocabulary {
		v, err := LoadVocabulary(strings.NewReader(`{"TISSUE":{"children":`+tree+`}}`), strings.NewReader("symbol,aliases\n"+aliases))
		if err != nil {
			t.Fatal(err)
		}
		return v
	}
	summary := loadVocabulary(`{"A":{"children":{"MOVED":{},"KEPT":{}}},"B":{},"C":{}}`, "").EncodeSummary()
	current := loadVocabulary(`{"A":{"children":{"KEPT":{}}},"B":{"children":{"MOVED":{}}},"C":{}}`, "KRAS,OLD1\nEML4,OLD2\n")
	for _, test := range []struct {
		vocabulary    *Vocabulary
		summary       VocabularySummary
		key, expected string
	}{
		{current, summary, "KEPT|EGFR:L858R;TTN|IV|2", "KEPT|EGFR:L858R;TTN|IV|2"},
		{current, summary, "B|EGFR;KRAS||", "|EGFR||"},
		{current, summary, "MOVED|RAS||", "|||"},
		{current, summary, "C|ALK:EML4::ALK||", "C|||"},
		{current, nil, "C|TTN|IV|", "||IV|"},
		{BuiltinVocabulary(), GetVersion1Summary(), "LUAD|EGFR||", "LUAD|||"},
		{BuiltinVocabulary(), GetVersion1Summary(), "LUNG|||", "|||"},
	} {
		p, err := ParseKey(test.key)
		if actual := test.vocabulary.ReduceProfile(p, test.summary).Key(); err != nil || actual != test.expected || p.Key() != test.key {
			t.Errorf("%s is reduced to %s, %v; expected %s", test.key, actual, err, test.expected)
		}
	}
}

func TestOneBiomarkerTextCanStateSeveralFindings(t *testing.T) {
	for text, expected := range map[string]string{
		"TP53 R273H, RB1 loss, MSS, EGFR L858R": "|EGFR:L858R;TP53:R273H|| MSI:stable RB1:loss",
		"RAS wildtype":                          "|KRAS:wildtype;NRAS:wildtype|| ",
		"KIT exon 11 deletion":                  "|KIT:exon11|| KIT:exon11del",
		"TP53 R273":                             "|TP53|| TP53:R273",
	} {
		p, err := DefaultDefinition().NormalizeProfile(Profile{Biomarkers: []Biomarker{{Gene: text}}}, nil)
		if actual := p.Key() + " " + joinBiomarkers(p.Context, " "); err != nil || actual != expected {
			t.Errorf("%q is %q, %v; expected %q", text, actual, err, expected)
		}
		isWarned := slices.ContainsFunc(FindWarnings(p, nil, nil), func(w Warning) bool { return w.Code == WarningBroaderMatch })
		if isWarned != (len(p.Context) == 1) {
			t.Errorf("%q: presence of %s is %t", text, WarningBroaderMatch, isWarned)
		}
	}
}

func TestSensitizingExon20InsertionIsNotExcluded(t *testing.T) {
	for variant, expected := range map[string]bool{"A763_Y764insFQEA": false, "A767_V769dup": true, "exon20ins": true} {
		if actual := defaultIndications["egfr_inhibitor"].excludesVariant(Biomarker{"EGFR", variant}); actual != expected {
			t.Errorf("excludesVariant(EGFR:%s) = %t, expected %t", variant, actual, expected)
		}
	}
}
