package eligibility_test

import (
	"os"
	"slices"
	"strings"
	"testing"

	"tolvera.example/oncopool/internal/method/definition"
	"tolvera.example/oncopool/internal/method/eligibility"
	"tolvera.example/oncopool/internal/method/profile"
	"tolvera.example/oncopool/internal/testbed/require"
)

func TestRegimenAssessments(t *testing.T) {
	network := definition.DefaultDefinition()
	for line := range strings.Lines(string(require.Value(os.ReadFile("testdata/regimens.txt")))) {
		text, expectations, isCase := strings.Cut(strings.TrimRight(line, "\n"), " => ")
		if !isCase || line[0] == '#' {
			continue
		}
		fields := strings.Split(text, "|")
		input := profile.Profile{CancerType: fields[0], After: fields[2], TherapyLevel: profile.LevelRegimen, Qualifiers: fields[4:]}
		if strings.TrimSpace(fields[1]) != "" {
			input.Biomarkers = []profile.Biomarker{{Gene: fields[1]}}
		}
		if strings.TrimSpace(fields[3]) != "" {
			input.PriorTherapies = strings.Split(fields[3], ";")
		}
		canonical, err := network.NormalizeProfile(input, nil)
		if err != nil {
			t.Fatalf("%s: %v", text, err)
		}
		rows := network.ListAssessedRows(canonical)
		assessments := eligibility.AssessTherapies(canonical, rows)
		for expectation := range strings.SplitSeq(expectations, "; ") {
			name, expected, _ := strings.Cut(expectation, " = ")
			index := slices.IndexFunc(rows, func(row eligibility.Therapy) bool { return row.Name == name })
			if index < 0 {
				t.Errorf("%s: the list has no row %q", text, name)
			} else if actual := formatAssessment(assessments[index]); actual != expected {
				t.Errorf("%s: %s is %s, expected %s; note %q", text, name, actual, expected, assessments[index].Note)
			}
		}
		checkFailuresSurviveBroadening(t, network, canonical, assessments)
	}
}

func checkFailuresSurviveBroadening(t *testing.T, network *definition.Definition, exact profile.Profile, assessments []eligibility.Assessment) {
	t.Helper()
	for _, step := range network.ListRelaxations(exact) {
		broader := require.Value(network.NormalizeProfile(step.Profile, nil))
		if !broader.Equal(step.Profile) {
			t.Errorf("%s: step %s is %+v, and its canonical form is %+v", exact, step.Name, step.Profile, broader)
		}
		if network.FindRegimenList(broader.CancerType) != network.FindRegimenList(exact.CancerType) {
			continue
		}
		rows := network.ListAssessedRows(broader)
		for index, assessment := range eligibility.AssessTherapies(broader, rows) {
			if assessments[index].Standing == eligibility.StandingFailed && assessment.Standing.IsRankable() {
				t.Errorf("%s: step %s allows the failed %s", exact, step.Name, rows[index].Name)
			}
		}
	}
}

func TestRenamedPriorTherapyBarsItsRegimens(t *testing.T) {
	network := require.Value(definition.Parse(definition.Files{[]byte("platins formerly=platinum\ntaxane\n")}, definition.Paths{}, ""))
	p := require.Value(network.NormalizeProfile(profile.Profile{CancerType: "PAAD", PriorTherapies: []string{"platins"}, TherapyLevel: "regimen"}, nil))
	rows := network.ListAssessedRows(p)
	if standing := eligibility.AssessTherapies(p, rows)[0].Standing; rows[0].Name != "FOLFIRINOX" || standing != eligibility.StandingFailed {
		t.Errorf("%s is %s", rows[0].Name, standing)
	}
}

func assessRow(p profile.Profile, name string) eligibility.Assessment {
	p.TherapyLevel = profile.LevelRegimen
	rows := definition.DefaultDefinition().ListAssessedRows(p)
	return eligibility.AssessTherapies(p, rows)[slices.IndexFunc(rows, func(row eligibility.Therapy) bool { return row.Name == name })]
}

func TestMatchedECOGAllowsTripletsAndReducedRegimens(t *testing.T) {
	for _, name := range []string{"FOLFOXIRI", "capecitabine + bevacizumab"} {
		require.Equal(t, assessRow(profile.Profile{CancerType: "COAD", ECOG: profile.ECOGHigh}, name).Standing, eligibility.StandingEligible)
	}
}

func TestNoteNamesEachPriorDrugOnce(t *testing.T) {
	p := profile.Profile{CancerType: "COAD", After: "bevacizumab", PriorTherapies: []string{"bevacizumab"}}
	require.Equal(t, assessRow(p, "FOLFIRI + aflibercept or ramucirumab").Note, "aflibercept or ramucirumab can follow bevacizumab.")
}

func TestRegimenForAResistanceVariantHasNoWarning(t *testing.T) {
	for _, test := range []struct{ cancerType, findings, activeRow, resistantRow string }{
		{"LUAD", "ALK:fusion ALK:G1202R", "lorlatinib", "alectinib"},
		{"LUAD", "ROS1:fusion ROS1:G2032R", "repotrectinib or taletrectinib", "entrectinib"},
		{"LUAD", "EGFR:L858R EGFR:C797S", "amivantamab + platinum + pemetrexed", "osimertinib"},
		{"LUAD", "EGFR:L858R MET:amp", "osimertinib + MET inhibitor", "osimertinib"},
		{"COAD", "BRAF:V600E", "encorafenib + EGFR antibody", "EGFR antibody"},
		{"COAD", "KRAS:G12C", "sotorasib + EGFR antibody", "EGFR antibody"},
	} {
		p := profile.Profile{CancerType: test.cancerType, Biomarkers: profile.SplitBiomarkers(test.findings), TherapyLevel: profile.LevelRegimen}
		warnings := eligibility.FindWarnings(p, definition.DefaultDefinition().ListAssessedRows(p), []string{test.activeRow, test.resistantRow})
		hasWarning := func(row string) bool {
			return slices.ContainsFunc(warnings, func(w profile.Warning) bool {
				return w.Therapy == row && w.Code == eligibility.WarningResistanceVariant
			})
		}
		if hasWarning(test.activeRow) || !hasWarning(test.resistantRow) {
			t.Errorf("%+v: the warnings are %v", test, warnings)
		}
	}
}

func TestRankingWithoutTheStandardRegimenHasAWarning(t *testing.T) {
	for _, test := range []struct {
		cancerType, findings    string
		priorNames, rankedNames []string
		isWarned                bool
	}{
		{"BLCA", "FGFR3:S249C", []string{"pembrolizumab"}, []string{"platinum", "taxane"}, true},
		{"BLCA", "FGFR3:S249C", []string{"pembrolizumab"}, []string{"platinum", "erdafitinib"}, false},
		{"BLCA", "FGFR3:S249C", []string{"erdafitinib"}, []string{"platinum", "taxane"}, false},
		{"BLCA", "FGFR3:S249C", []string{"pembrolizumab"}, nil, false},
		{"BLCA", "TP53:R175H", []string{"pembrolizumab"}, []string{"platinum", "taxane"}, false},
		{"PAAD", "BRCA2", nil, []string{"gemcitabine + platinum", "FOLFIRINOX"}, true},
	} {
		p := profile.Profile{
			CancerType: test.cancerType, Biomarkers: profile.SplitBiomarkers(test.findings), PriorTherapies: test.priorNames, TherapyLevel: profile.LevelRegimen,
		}
		warnings := eligibility.FindWarnings(p, definition.DefaultDefinition().ListAssessedRows(p), test.rankedNames)
		if slices.ContainsFunc(warnings, func(w profile.Warning) bool { return w.Code == eligibility.WarningUnlistedStandard }) != test.isWarned {
			t.Errorf("%+v: the warnings are %v", test, warnings)
		}
	}
}

func TestOnlyARegimensOwnVariantInTheContextIsWarnedAbout(t *testing.T) {
	for finding, expected := range map[string]bool{"KRAS:G12C": true, "KRAS:G12D": false} {
		p := profile.Profile{CancerType: "LUAD", Context: profile.SplitBiomarkers(finding), TherapyLevel: profile.LevelRegimen}
		warnings := eligibility.FindWarnings(p, definition.DefaultDefinition().ListAssessedRows(p), nil)
		require.Equal(t, slices.ContainsFunc(warnings, func(w profile.Warning) bool { return w.Code == eligibility.WarningTargetInContext }), expected)
	}
}

func BenchmarkAssessRegimens(b *testing.B) {
	p := profile.Profile{CancerType: "LUAD", Biomarkers: profile.SplitBiomarkers("EGFR:L858R TP53:R273H"), After: "erlotinib", TherapyLevel: profile.LevelRegimen}
	rows := definition.DefaultDefinition().ListAssessedRows(p)
	for b.Loop() {
		eligibility.AssessTherapies(p, rows)
		eligibility.FindWarnings(p, rows, []string{"osimertinib"})
	}
}

// joinWarnings returns the messages with code, for a ranking of rankedNames.
func joinWarnings(p profile.Profile, code string, rankedNames ...string) string {
	var messages []string
	for _, warning := range eligibility.FindWarnings(p, definition.DefaultDefinition().ListAssessedRows(p), rankedNames) {
		if warning.Code == code {
			messages = append(messages, warning.Message)
		}
	}
	return strings.Join(messages, " ")
}

func TestUnrankedStandardIsNamedAtBothLevelsAndAfterBroadening(t *testing.T) {
	for _, test := range []struct{ cancerType, matched, context, level, ranked, expected string }{
		{"BLCA", "FGFR3:mutation", "FGFR3:S249C", profile.LevelRegimen, "platinum", "erdafitinib"},
		{"LUAD", "KRAS:G12C", "", "", "taxane", "kras_inhibitor"},
		{"LUAD", "KRAS:G12C", "", "", "kras_inhibitor", ""},
		{"LUAD", "KRAS:mutation", "KRAS:G12V", "", "taxane", ""},
	} {
		p := profile.Profile{
			CancerType: test.cancerType, Line: 2, Biomarkers: profile.SplitBiomarkers(test.matched), Context: profile.SplitBiomarkers(test.context), TherapyLevel: test.level,
		}
		if actual := joinWarnings(p, eligibility.WarningUnlistedStandard, test.ranked); !strings.Contains(actual, test.expected) || (actual == "") != (test.expected == "") {
			t.Errorf("%+v: the warnings are %q", test, actual)
		}
	}
}

func TestResistanceWarningNamesTheCombinationsThatOvercomeIt(t *testing.T) {
	for _, test := range []struct{ cancerType, findings, level, expected string }{
		{"COAD", "BRAF:V600E", profile.LevelRegimen, "encorafenib + EGFR antibody"},
		{"COAD", "BRAF:V600E", "", "except together with braf_mek_inhibitor."},
		{"COAD", "KRAS:G12C", profile.LevelRegimen, "sotorasib + EGFR antibody"},
		{"LUAD", "EGFR:L858R MET:amp", profile.LevelRegimen, "except in osimertinib + MET inhibitor."},
		{"COAD", "KRAS:G12V", profile.LevelRegimen, "cetuximab or panitumumab."},
		{"COAD", "KRAS:G12V", "", "egfr_inhibitor drugs."},
		{"COAD", "NRAS:Q61K", "", "egfr_inhibitor drugs."},
		{"COAD", "ERBB2:amp", profile.LevelRegimen, "cetuximab or panitumumab."},
	} {
		p := profile.Profile{CancerType: test.cancerType, Biomarkers: profile.SplitBiomarkers(test.findings), TherapyLevel: test.level}
		actual := joinWarnings(p, eligibility.WarningResistanceVariant)
		if !strings.Contains(actual, test.expected) {
			t.Errorf("%+v: the warnings are %q", test, actual)
		}
	}
}

func TestRankingWithoutTheMaintenanceTherapyNamesIt(t *testing.T) {
	for _, test := range []struct {
		p        profile.Profile
		expected string
	}{
		{profile.Profile{CancerType: "HGSOC", Biomarkers: profile.SplitBiomarkers("BRCA1")}, "With BRCA1, parp_inhibitor can follow a response as maintenance, which this answer does not compare."},
		{profile.Profile{CancerType: "HGSOC", Biomarkers: profile.SplitBiomarkers("BRCA1"), Qualifiers: []string{"platinum resistant"}}, ""},
		{profile.Profile{CancerType: "HGSOC", Biomarkers: profile.SplitBiomarkers("BRCA1"), PriorTherapies: []string{"parp_inhibitor"}}, ""},
		{profile.Profile{CancerType: "HGSOC", Biomarkers: profile.SplitBiomarkers("BRCA1:reversion BRCA1:truncating")}, ""},
		{profile.Profile{CancerType: "HGSOC", Biomarkers: profile.SplitBiomarkers("TP53")}, ""},
	} {
		require.Equal(t, joinWarnings(test.p, eligibility.WarningUnlistedStandard, "taxane"), test.expected)
	}
}

func TestChemotherapyAloneHasAnObjectionIfPDL1IsNotMatched(t *testing.T) {
	finding := profile.SplitBiomarkers("CD274:positive")
	matched, unmatched := profile.Profile{CancerType: "STAD", Biomarkers: finding}, profile.Profile{CancerType: "STAD", Context: finding}
	require.Equal(t, formatAssessment(assessRow(unmatched, "FOLFOX or CAPOX")), "eligible,objection")
	require.Equal(t, formatAssessment(assessRow(unmatched, "FOLFOX or CAPOX + PD-(L)1 inhibitor")), "eligible")
	require.Equal(t, formatAssessment(assessRow(matched, "FOLFOX or CAPOX")), "eligible")
}

// Nine in ten pancreatic cancers have a KRAS alteration, and about one in fifty has the variant that sotorasib needs.
func TestUsualAlterationThatSelectsNoTherapyIsNotAskedFor(t *testing.T) {
	require.Equal(t, assessRow(profile.Profile{CancerType: "PAAD"}, "sotorasib or adagrasib").UnstatedFinding, "")
	require.Equal(t, assessRow(profile.Profile{CancerType: "LUAD"}, "sotorasib").UnstatedFinding, "KRAS")
	require.Equal(t, eligibility.AssessTherapies(profile.Profile{CancerType: "PAAD"}, []eligibility.Therapy{{Name: "kras_inhibitor", TargetGenes: []string{"KRAS"}}})[0].UnstatedFinding, "")
}

func TestNoteNamesTheInterchangeableDrugThatAConditionExcludes(t *testing.T) {
	p := profile.Profile{CancerType: "BLCA", Qualifiers: []string{"cisplatin ineligible"}}
	const expected = "Its results include cisplatin, which is not for patients who are ineligible for cisplatin."
	require.Equal(t, assessRow(p, "platinum").Note, expected)
	require.Equal(t, eligibility.AssessTherapies(p, []eligibility.Therapy{{Name: "platinum"}})[0].Note, expected)
}

func TestEscalationWarnsOfNoTargetedTherapyOnlyForADriver(t *testing.T) {
	p := profile.Profile{CancerType: "GB", Biomarkers: profile.SplitBiomarkers("TP53:R175H")}
	require.Equal(t, strings.Contains(joinWarnings(p, eligibility.WarningNoTargetedTherapy), "TP53"), false)
	require.Equal(t, strings.Contains(joinWarnings(p, eligibility.WarningNoTargetedTherapy, "temozolomide"), "TP53"), true)
	p.Biomarkers = profile.SplitBiomarkers("FLT3:itd")
	require.Equal(t, strings.Contains(joinWarnings(p, eligibility.WarningNoTargetedTherapy), "FLT3"), true)
}
