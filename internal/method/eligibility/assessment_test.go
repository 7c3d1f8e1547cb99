package eligibility_test

import (
	"os"
	"slices"
	"strings"
	"testing"

	"tolvera.example/oncopool/internal/method/definition"
	"tolvera.example/oncopool/internal/method/eligibility"
	"tolvera.example/oncopool/internal/method/profile"
	"tolvera.example/oncopool/internal/method/vocabulary"
	"tolvera.example/oncopool/internal/testbed/require"
)

// assessmentCase is a line of testdata/assessments.txt.
type assessmentCase struct {
	text              string
	network           *definition.Definition
	profile           profile.Profile
	expectedByTherapy map[string]string
}

func loadAssessmentCases(t testing.TB) (cases []assessmentCase) {
	t.Helper()
	classes := require.Value(eligibility.ParseTherapies(strings.NewReader(string(require.Value(os.ReadFile("../../../docs/examples/all-drug-classes.txt"))))))
	splitItems := func(text string) []string {
		return strings.FieldsFunc(strings.TrimSpace(text), func(r rune) bool { return r == ';' })
	}
	listFindings := func(text string) []profile.Biomarker {
		return []profile.Biomarker{{Gene: text}}[:min(len(strings.TrimSpace(text)), 1)]
	}
	for line := range strings.Lines(string(require.Value(os.ReadFile("testdata/assessments.txt")))) {
		text, expectations, isCase := strings.Cut(line, " => ")
		if !isCase || line[0] == '#' {
			continue
		}
		therapies, expectedByTherapy := slices.Clone(classes), map[string]string{}
		for expectation := range strings.FieldsSeq(expectations) {
			name, expected, _ := strings.Cut(expectation, "=")
			expectedByTherapy[name] = expected
			if !slices.ContainsFunc(classes, func(class eligibility.Therapy) bool { return class.Name == name }) {
				therapies = append(therapies, eligibility.Therapy{Name: name})
			}
		}
		network, fields := definition.NewDefinition(therapies, vocabulary.BuiltinVocabulary(), ""), strings.Split(text, "|")
		input := profile.Profile{CancerType: strings.TrimSpace(fields[0]), Biomarkers: listFindings(fields[1]), Context: listFindings(fields[2]), PriorTherapies: splitItems(fields[3])}
		canonical, err := network.NormalizeProfile(input, nil)
		if err != nil {
			t.Fatalf("%s: %v", text, err)
		}
		cases = append(cases, assessmentCase{text, network, canonical, expectedByTherapy})
	}
	return cases
}

func formatAssessment(assessment eligibility.Assessment) string {
	text := string(assessment.Standing)
	if assessment.RequiredFor != "" {
		text += ",required"
	}
	if assessment.UnconfirmedFinding != "" {
		text += ",unconfirmed"
	}
	if assessment.Objection != "" {
		text += ",objection"
	}
	if assessment.IsAddOn {
		text += ",add_on"
	}
	return text
}

func TestAssessments(t *testing.T) {
	for _, test := range loadAssessmentCases(t) {
		for index, assessment := range eligibility.AssessTherapies(test.profile, test.network.Therapies) {
			name, actual := test.network.Therapies[index].Name, formatAssessment(assessment)
			if expected, isListed := test.expectedByTherapy[name]; isListed && actual != expected {
				t.Errorf("%s: %s is %s, expected %s; note %q", test.text, name, actual, expected, assessment.Note)
			}
			if assessment.RequiredFor != "" && assessment.Note == "" {
				t.Errorf("%s: %s is required without a note", test.text, name)
			}
		}
	}
}

func TestBroaderProfileAllowsNoTherapyThatTheRulesBar(t *testing.T) {
	barredStandings := []eligibility.Standing{
		eligibility.StandingFailed, eligibility.StandingNegativePredictor, eligibility.StandingOtherCancer, eligibility.StandingPrerequisiteNotMet,
	}
	for _, test := range loadAssessmentCases(t) {
		exact, profiles := eligibility.AssessTherapies(test.profile, test.network.Therapies), test.network.ListBroaderProfiles(test.profile)
		for _, step := range test.network.ListRelaxations(test.profile) {
			profiles = append(profiles, step.Profile)
		}
		for _, broader := range profiles {
			submitted := require.Value(test.network.NormalizeProfile(broader, nil))
			for index, assessment := range eligibility.AssessTherapies(submitted, test.network.Therapies) {
				if slices.Contains(barredStandings, exact[index].Standing) && assessment.Standing.IsRankable() {
					t.Errorf("%s: %s allows %s, which is %s", test.text, submitted, test.network.Therapies[index].Name, exact[index].Standing)
				}
			}
		}
	}
}

func TestBackboneMayAccompanyAnotherTherapy(t *testing.T) {
	for _, test := range []struct {
		cancerType, findings, therapy string
		expected                      bool
	}{
		{"COAD", "", "fluoropyrimidine", true}, {"IDC", "", "fluoropyrimidine", false},
		{"PRAD", "", "endocrine", true}, {"IDC", "ER:negative", "endocrine", false},
		{"COAD", "BRAF:V600E", "egfr_inhibitor", true}, {"COAD", "KRAS:G12D", "egfr_inhibitor", false},
	} {
		p := profile.Profile{CancerType: test.cancerType, Biomarkers: profile.SplitBiomarkers(test.findings), PriorTherapies: []string{test.therapy}}
		if actual := eligibility.AssessTherapies(p, []eligibility.Therapy{{Name: test.therapy}})[0]; actual.IsBackbone != test.expected || actual.Standing != eligibility.StandingFailed {
			t.Errorf("%+v: assessment is %+v", test, actual)
		}
	}
}

func TestRankedTherapyAsksForItsPredictiveTest(t *testing.T) {
	for _, test := range []struct {
		cancerType, findings, therapy string
		expected                      bool
	}{
		{"IDC", "", "palbociclib", true}, {"IDC", "ER:positive", "palbociclib", false}, {"PRAD", "", "endocrine", false},
		{"STAD", "", "anti_pd1", true}, {"STAD", "MMR:deficient", "anti_pd1", false}, {"SKCM", "", "anti_pd1", false},
		{"LUAD", "KRAS", "sotorasib", true}, {"LUAD", "KRAS:G12C", "sotorasib", false}, {"SKCM", "BRAF", "dabrafenib", true},
	} {
		p := profile.Profile{CancerType: test.cancerType, Biomarkers: profile.SplitBiomarkers(test.findings)}
		warnings := eligibility.FindWarnings(p, []eligibility.Therapy{{Name: test.therapy}}, []string{test.therapy})
		if slices.ContainsFunc(warnings, func(w profile.Warning) bool { return w.Code == eligibility.WarningPrerequisiteUnconfirmed }) != test.expected {
			t.Errorf("%+v: warnings are %v", test, warnings)
		}
	}
}

func TestFailedPartnerIsContinuedOnlyBesideItsTherapy(t *testing.T) {
	therapies := []eligibility.Therapy{{Name: "anti_vegf"}, {Name: "topoisomerase1_inhibitor"}, {Name: "egfr_inhibitor"}, {Name: "irinotecan+cetuximab"}, {Name: "irinotecan+bevacizumab"}}
	p := profile.Profile{CancerType: "COAD", Biomarkers: profile.SplitBiomarkers("KRAS:wildtype"), PriorTherapies: []string{"irinotecan"}}
	assessments := eligibility.AssessTherapies(p, therapies)
	if assessments[1].IsBackbone || assessments[0].ContinuedPartners != 0 || assessments[2].ContinuedPartners != 1<<1 {
		t.Errorf("the assessments of the classes are %+v", assessments[:3])
	}
	if assessments[3].Standing != eligibility.StandingEligible || assessments[4].Standing != eligibility.StandingFailed {
		t.Errorf("the assessments of the regimens are %+v", assessments[3:])
	}
}

func TestStandardOfCareOutsideTheNetworkIsReported(t *testing.T) {
	for _, test := range []struct {
		cancerType, findings, priorTherapies string
		expected                             bool
	}{
		{"LUAD", "RET:fusion", "", true}, {"LUAD", "RET:fusion", "selpercatinib", false}, {"LUAD", "ALK:fusion", "", false},
		{"IHCH", "IDH1:R132C", "", true}, {"SKCM", "IDH1:R132C", "", false}, {"IDC", "ER:positive TP53:R175H", "", false},
	} {
		p := profile.Profile{CancerType: test.cancerType, Biomarkers: profile.SplitBiomarkers(test.findings), PriorTherapies: strings.Fields(test.priorTherapies)}
		warnings := eligibility.FindWarnings(p, eligibility.DefaultTherapies(), nil)
		if slices.ContainsFunc(warnings, func(w profile.Warning) bool { return w.Code == eligibility.WarningUnlistedStandard }) != test.expected {
			t.Errorf("%+v: warnings are %v", test, warnings)
		}
	}
}

func BenchmarkAssessTherapies(b *testing.B) {
	therapies := eligibility.DefaultTherapies()
	p := profile.Profile{
		CancerType: "LUAD", Biomarkers: profile.SplitBiomarkers("EGFR:L858R TP53:R273H"), Context: profile.SplitBiomarkers("MSI:stable RB1:loss"),
		PriorTherapies: []string{"egfr_inhibitor", "erlotinib"},
	}
	for b.Loop() {
		eligibility.AssessTherapies(p, therapies)
		eligibility.FindWarnings(p, therapies, []string{"platinum"})
	}
}

func BenchmarkAssessClassesWithRegimenLists(b *testing.B) {
	network := definition.DefaultDefinition()
	for name, priorTherapies := range map[string][]string{"untreated": nil, "pretreated": {"carboplatin + pemetrexed", "erlotinib"}} {
		p := require.Value(network.NormalizeProfile(profile.Profile{CancerType: "LUAD", Biomarkers: profile.SplitBiomarkers("EGFR:L858R"), PriorTherapies: priorTherapies}, nil))
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				eligibility.AssessTherapies(p, network.Therapies)
			}
		})
	}
}

func TestOnlyATargetedVariantInTheContextAdvisesAnotherQuery(t *testing.T) {
	for finding, expected := range map[string]bool{"KRAS:G12C": true, "KRAS:G12D": false} {
		warnings := eligibility.FindWarnings(profile.Profile{CancerType: "READ", Context: profile.SplitBiomarkers(finding)}, eligibility.DefaultTherapies(), nil)
		require.Equal(t, slices.ContainsFunc(warnings, func(w profile.Warning) bool { return w.Code == eligibility.WarningTargetInContext }), expected)
	}
}
