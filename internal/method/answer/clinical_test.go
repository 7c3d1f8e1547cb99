package answer_test

import (
	"slices"
	"strings"
	"testing"

	"tolvera.example/oncopool/internal/method/answer"
	"tolvera.example/oncopool/internal/method/definition"
	"tolvera.example/oncopool/internal/method/eligibility"
	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/method/profile"
	"tolvera.example/oncopool/internal/method/vocabulary"
	"tolvera.example/oncopool/internal/testbed/answergen"
	"tolvera.example/oncopool/internal/testbed/require"
)

// clinicalCase is a query in a network of 12 sites, at each of which platinum has 8 responses in 20 courses, and taxane 2 in 20.
type clinicalCase struct {
	// therapy is the line of a third therapy, with 75% responses in courseCount courses per site.
	therapy                                       string
	courseCount                                   int32
	cancerType, biomarkers, context, priorTherapy string
	// expectedLeader is "" for an escalation. expectedText must be in the answer, or absent from it after a leading "!".
	expectedLeader, expectedText string
}

const (
	alkTherapy  = "alk_inhibitor ALK"
	brafTherapy = "braf_mek_inhibitor BRAF"
	egfrTherapy = "egfr_inhibitor EGFR"
	kitTherapy  = "abl_kit_inhibitor ABL1 KIT PDGFRA"
	parpTherapy = "parp_inhibitor BRCA1 BRCA2"
)

func runClinicalCases(t *testing.T, methodVersion int, tests []clinicalCase) {
	t.Helper()
	listFindings := func(text string) []profile.Biomarker {
		return []profile.Biomarker{{Gene: text}}[:min(len(text), 1)]
	}
	for _, test := range tests {
		// The first two stand for any other therapies, also in the cancer types whose regimen lists lack them.
		therapies := require.Value(eligibility.ParseTherapies(strings.NewReader("platinum standard_in=GIST\ntaxane standard_in=GIST,READ,PLMESO\n" + test.therapy + "\nanti_pd1")))
		definition := definition.NewDefinition(therapies, vocabulary.BuiltinVocabulary(), "")
		p := require.Value(definition.NormalizeProfile(profile.Profile{
			CancerType: test.cancerType, Biomarkers: listFindings(test.biomarkers), Context: listFindings(test.context), PriorTherapies: strings.Fields(test.priorTherapy),
		}, nil))
		inputs := newInputs(p, newIncluded(12, 8, 12, 2, 18, 3*test.courseCount/4, test.courseCount/4))
		inputs.Therapies, inputs.MethodVersion = definition.Therapies, methodVersion
		answerText := string(answer.NewRecord(inputs, answer.Decide(inputs), "complete").AnswerJSON())
		text, isAbsent := strings.CutPrefix(test.expectedText, "!")
		if leader, hasText := getLeader(inputs), strings.Contains(answerText, text); leader != test.expectedLeader || hasText == isAbsent {
			t.Errorf("%+v: leader = %q, hasText = %t", test, leader, hasText)
		}
	}
}

// runCasesWithBothMethods leaves the escalations to method 3. Method 4 compares only eligible therapies,
// and misses the therapy of a usual target only if the sites report an exclusion.
func runCasesWithBothMethods(t *testing.T, tests []clinicalCase) {
	t.Helper()
	runClinicalCases(t, answer.MethodVersion3, tests)
	runClinicalCases(t, answer.MethodVersion4, slices.DeleteFunc(tests, func(test clinicalCase) bool { return test.expectedLeader == "" }))
}

func TestTargetInTheContextEscalates(t *testing.T) {
	runClinicalCases(t, answer.MethodVersion4, []clinicalCase{
		{kitTherapy, 0, "GIST", "NF1 truncating", "KIT V560D", "", "", "KIT:V560D, which is not matched"},
		{kitTherapy, 0, "GIST", "", "PDGFRA D842V", "", "", "Query again with PDGFRA"},
		{alkTherapy, 0, "LUAD", "TP53 R175H", "EML4-ALK fusion", "", "", "Query again with ALK"},
		{alkTherapy, 0, "LUAD", "TP53 R175H", "ALK R1113Q", "", "platinum", ""},
	})
}

func TestBothMethodsApplyPredictorsAndTheOrderOfUse(t *testing.T) {
	for _, methodVersion := range []int{answer.MethodVersion3, answer.MethodVersion4} {
		runClinicalCases(t, methodVersion, []clinicalCase{
			{egfrTherapy, 20, "READ", "", "NRAS Q61K", "", "platinum", "It is not for tumors with NRAS:Q61K."},
			{egfrTherapy, 20, "READ", "", "RAS wildtype", "", "egfr_inhibitor", ""},
			{alkTherapy, 0, "LUAD", "ALK fusion", "", "brigatinib", "", ""},
			{alkTherapy, 20, "LUAD", "ALK fusion", "", "lorlatinib", "platinum", `"reason":"failed"`},
		})
	}
}

func TestClassIsNotSuggestedOnTheCoursesOfABarredDrug(t *testing.T) {
	for _, methodVersion := range []int{answer.MethodVersion4, answer.MethodVersion5} {
		runClinicalCases(t, methodVersion, []clinicalCase{
			{alkTherapy, 20, "LUAD", "ALK fusion", "", "brigatinib", "", "alk_inhibitor leads, but its results include brigatinib"},
			{alkTherapy, 20, "LUAD", "ALK fusion", "", "brigatinib", "", "only lorlatinib can follow brigatinib"},
			{alkTherapy, 20, "LUAD", "ROS1 fusion", "ROS1 G2032R", "", "", "ROS1:G2032R is a known cause"},
			{egfrTherapy, 20, "LUAD", "EGFR T790M", "", "erlotinib", "egfr_inhibitor", "can follow erlotinib"},
		})
	}
}

func TestClassWithoutAListedRegimenIsNeverSuggested(t *testing.T) {
	runClinicalCases(t, answer.MethodVersion4, []clinicalCase{
		{"fluoropyrimidine", 60, "PLMESO", "", "", "", "", "fluoropyrimidine leads, but no listed regimen of this cancer type"},
	})
	runCasesWithBothMethods(t, []clinicalCase{
		{"fluoropyrimidine", 20, "PLMESO", "", "", "", "platinum", "No listed regimen of this cancer type has a drug of its class."},
		{"fluoropyrimidine standard_in=PLMESO", 20, "PLMESO", "", "", "", "fluoropyrimidine", ""},
		{"fluoropyrimidine", 20, "STAD", "", "", "", "fluoropyrimidine", "!listed regimen"},
	})
}

func TestEscalationNamesAStandardWithoutFigures(t *testing.T) {
	const warning = "ALK:fusion has a standard therapy, such as alk_inhibitor, and this answer has no figures for one."
	for _, test := range []struct {
		counts   []int32
		expected bool
	}{{[]int32{8, 12, 8, 12}, true}, {[]int32{8, 12, 8, 12, 8, 12}, false}} {
		inputs := newInputs(profile.Profile{CancerType: "LUAD", Biomarkers: profile.SplitBiomarkers("ALK:fusion")}, newIncluded(12, test.counts...))
		inputs.MethodVersion = answer.MethodVersion4
		inputs.Therapies = require.Value(eligibility.ParseTherapies(strings.NewReader("platinum\ntaxane\n" + alkTherapy + "\nanti_vegf")))
		require.Equal(t, getLeader(inputs), "")
		require.Equal(t, strings.Contains(string(answer.NewRecord(inputs, answer.Decide(inputs), "complete").AnswerJSON()), warning), test.expected)
	}
}

func TestOffTargetTherapyOfFewPatientsCausesNoEscalation(t *testing.T) {
	runCasesWithBothMethods(t, []clinicalCase{
		{alkTherapy, 4, "LUAD", "", "", "", "platinum", `"withheld":["alk_inhibitor"]`},
		{alkTherapy, 8, "LUAD", "PD-L1 high", "ROS1 negative", "", "platinum", ""},
		{alkTherapy, 12, "LUAD", "", "", "", "", ""},
	})
}

func TestUnrelatedAlterationRanksNoOffTargetTherapy(t *testing.T) {
	runCasesWithBothMethods(t, []clinicalCase{
		{egfrTherapy, 60, "LUAD", "RET fusion", "", "", "", ""},
		{brafTherapy, 60, "SKCM", "TERT promoter", "NRAS wildtype", "", "", ""},
	})
}

func TestCancerTypeWithAUsualTargetNeedsItsTherapy(t *testing.T) {
	runCasesWithBothMethods(t, []clinicalCase{
		{alkTherapy, 0, "ALCLALKP", "", "", "", "", "lack the usual target"},
		{kitTherapy, 0, "CMLBCRABL1", "", "", "", "", "Query again with the ABL1 result"},
		{"imatinib KIT PDGFRA except=PDGFRA:D842V", 0, "GIST", "", "", "", "", "Query again with the KIT result"},
		{kitTherapy, 20, "GIST", "", "", "", "abl_kit_inhibitor", "!Query again"},
		{kitTherapy, 0, "GIST", "KIT wildtype", "", "", "platinum", "!Query again"},
		{kitTherapy, 0, "GIST", "", "KIT wildtype", "", "platinum", "!Query again"},
		{alkTherapy, 0, "ALCLALKP", "ALK fusion", "", "", "platinum", "!Query again"},
		{alkTherapy, 0, "ALCLALKP", "", "", "lorlatinib", "platinum", ""},
	})
}

func TestAlternativeTargetFollowsFailureAndResistance(t *testing.T) {
	runCasesWithBothMethods(t, []clinicalCase{
		{alkTherapy, 20, "LUAD", "ROS1 fusion", "", "repotrectinib", "platinum", `"reason":"failed"`},
		{alkTherapy, 20, "LUAD", "MET exon 14 skipping", "", "capmatinib", "platinum", `"reason":"failed"`},
		{alkTherapy, 20, "LUAD", "ROS1 fusion", "", "capmatinib", "alk_inhibitor", "only ceritinib or lorlatinib is for ROS1:fusion."},
		{alkTherapy, 20, "LUAD", "ALK fusion", "MET amplification", "capmatinib", "alk_inhibitor", ""},
		{alkTherapy, 20, "LUAD", "MET exon 14 skipping", "MET D1228N", "", "alk_inhibitor", "MET:D1228N is a known cause"},
		{brafTherapy, 20, "SKCM", "NRAS Q61R", "BRAF D594G", "", "braf_mek_inhibitor", "!known cause"},
		{brafTherapy, 20, "SKCM", "BRAF V600E", "NRAS Q61R", "", "braf_mek_inhibitor", "NRAS:Q61R is a known cause"},
	})
}

func TestFindingDoesNotRuleOutAUseWithoutATarget(t *testing.T) {
	runCasesWithBothMethods(t, []clinicalCase{
		{parpTherapy, 60, "PRAD", "", "NBN amplification", "", "parp_inhibitor", ""},
		{parpTherapy, 60, "PRAD", "BRCA wildtype", "", "", "", ""},
		{egfrTherapy, 60, "LUSC", "EGFR IHC 3+", "", "", "", ""},
		{egfrTherapy, 60, "PAAD", "EGFR wildtype", "", "", "", ""},
		{egfrTherapy, 60, "LUAD", "EGFR wildtype", "", "", "platinum", ""},
	})
}

func TestHRDNegativeProfileIsNotAnsweredFromPositivePatients(t *testing.T) {
	const matched = `"biomarkers":[{"gene":"HRD","variant":"negative"}]`
	runClinicalCases(t, answer.MethodVersion4, []clinicalCase{
		{parpTherapy, 20, "HGSOC maintenance", "BRCA wildtype; HRD negative", "", "", "parp_inhibitor", matched},
		{parpTherapy, 20, "HGSOC maintenance", "HRD negative; BRCA wildtype", "", "", "parp_inhibitor", matched},
		{parpTherapy, 20, "HGSOC maintenance", "BRCA1 truncating", "HRD negative", "", "parp_inhibitor", ""},
	})
	runCasesWithBothMethods(t, []clinicalCase{
		{parpTherapy, 20, "HGSOC maintenance", "TP53 R175H", "HRD negative", "", "", "It works less often with HRD:negative"},
		{parpTherapy, 20, "HGSOC", "TP53 R175H", "HRD negative", "", "platinum", "It works less often with HRD:negative"},
		{parpTherapy, 20, "HGSOC", "BRCA1 truncating", "HRD negative", "", "platinum", "parp_inhibitor can follow a response as maintenance"},
	})
}

func TestDominantRegimenIsNotComparedWithItself(t *testing.T) {
	for alternativeResponderCount, expected := range map[int32]string{1: "platinum", 3: ""} {
		sites := newIncluded(12, 60, 40, 60, 40, 0, 0, alternativeResponderCount, 5-alternativeResponderCount)
		for index := range sites {
			sites[index].Packet.PatientCount, sites[index].Packet.CombinationCourses = 105, []int32{100, 100, 0, 0}
		}
		if actual := getLeader(newInputs(profile.Profile{CancerType: "UCEC"}, sites)); actual != expected {
			t.Errorf("alternativeResponderCount = %d: leader = %q, expected %q", alternativeResponderCount, actual, expected)
		}
	}
}

func TestOtherDriverEndsTheUsualTarget(t *testing.T) {
	runCasesWithBothMethods(t, []clinicalCase{
		{kitTherapy, 0, "GIST", "BRAF V600E", "", "", "platinum", "!Query again"},
		{kitTherapy, 0, "GIST", "ETV6-NTRK3 fusion", "", "", "platinum", "!Query again"},
		{kitTherapy, 0, "GIST", "SDHB loss", "", "", "platinum", "!Query again"},
		{kitTherapy, 0, "GIST", "", "NF1 truncating", "", "platinum", "!Query again"},
		{"sunitinib KIT", 0, "GIST", "PDGFRA D842V", "", "", "platinum", "!Query again"},
		{kitTherapy, 0, "GIST", "BRAF amplification", "", "", "", "lack the usual target"},
	})
}

func TestUsualTargetHoldsBesideOtherResultsAndRules(t *testing.T) {
	runCasesWithBothMethods(t, []clinicalCase{
		{kitTherapy, 0, "CML", "", "no ABL1 mutation", "", "", "lack the usual target"},
		{kitTherapy, 20, "CML", "no ABL1 mutation", "", "", "abl_kit_inhibitor", ""},
		{"imatinib ABL1", 20, "CML", "no ABL1 mutation", "", "", "imatinib", ""},
		{"imatinib ABL1 except=ABL1:T315I", 20, "CML", "", "ABL1 T315I", "", "platinum", "It is not for tumors with ABL1:T315I"},
		{"imatinib KIT PDGFRA", 20, "GIST", "PDGFRA wildtype", "", "", "imatinib", ""},
		{"imatinib KIT PDGFRA", 20, "GIST", "PDGFRA wildtype", "KIT wildtype", "", "platinum", ""},
		{"vemurafenib BRAF variants=BRAF:V600E", 0, "HCL", "", "", "", "", "lack the usual target"},
		{kitTherapy, 0, "AMLBCRABL1", "", "", "", "", "Query again with the ABL1 result"},
		{alkTherapy, 0, "ALKLBCL", "", "", "", "", "Query again with the ALK result"},
		{"ponatinib ABL1 variants=ABL1:T315I", 20, "CML", "", "", "", "", ""},
		{"ponatinib ABL1 variants=ABL1:T315I", 20, "CML", "", "no ABL1 mutation", "", "platinum", ""},
		{"ponatinib ABL1 variants=ABL1:T315I", 20, "CML", "no ABL1 mutation", "", "", "platinum", ""},
		{"sunitinib KIT", 20, "GIST", "SDHB loss", "", "", "sunitinib", ""},
		{"imatinib KIT", 20, "GIST", "", "SDHB loss", "", "platinum", "It is not for tumors with SDHB:loss"},
	})
}

// newHairyCellInputs returns a query in a network that gives no BRAF inhibitor.
func newHairyCellInputs(line int) *answer.Inputs {
	inputs := newInputs(profile.Profile{CancerType: "HCL", Line: line}, newIncluded(12, 18, 2, 8, 12))
	inputs.Therapies = require.Value(eligibility.ParseTherapies(strings.NewReader("cladribine\nrituximab\n" + brafTherapy + "\nanti_pd1")))
	return inputs
}

func TestFirstLineNeedsNoTherapyForAnOptionalTarget(t *testing.T) {
	for line, expected := range map[int]string{1: "cladribine", 2: ""} {
		if actual := getLeader(newHairyCellInputs(line)); actual != expected {
			t.Errorf("line = %d: leader = %q, expected %q", line, actual, expected)
		}
	}
}

func TestFirstLineRanksTheTherapyOfAnOptionalTarget(t *testing.T) {
	inputs := newHairyCellInputs(1)
	inputs.Therapies = require.Value(eligibility.ParseTherapies(strings.NewReader("vemurafenib BRAF\nrituximab\ncladribine\nanti_pd1")))
	if actual := getLeader(inputs); actual != "vemurafenib" {
		t.Errorf("leader = %q, expected vemurafenib", actual)
	}
}

// crizotinib has 24 responses in 36 courses, and brentuximab_vedotin 240 in 480.
func TestFirstLineRanksAMinorityTherapyOfAnOptionalTarget(t *testing.T) {
	for _, line := range []int{0, 1, 2} {
		inputs := newInputs(profile.Profile{CancerType: "ALCLALKP", Line: line}, newIncluded(12, 20, 20, 12, 28, 2, 1))
		inputs.MethodVersion = answer.MethodVersion4
		inputs.Therapies = require.Value(eligibility.ParseTherapies(strings.NewReader("brentuximab_vedotin\ndoxorubicin\ncrizotinib ALK\nanti_pd1")))
		if actual := getLeader(inputs); actual != "crizotinib" {
			t.Errorf("line = %d: leader = %q, expected crizotinib", line, actual)
		}
	}
}

func TestVariantsRuleWithTheUsualKITVariantKeepsTheUsualTarget(t *testing.T) {
	const avapritinib, imatinib = "avapritinib KIT variants=KIT:D816V", "imatinib KIT variants=KIT:exon11,KIT:exon9"
	runCasesWithBothMethods(t, []clinicalCase{
		{avapritinib, 0, "SM", "", "", "", "", "lack the usual target"},
		{avapritinib, 20, "SM", "", "", "", "avapritinib", ""},
		{avapritinib, 20, "SM", "", "KIT wildtype", "", "platinum", ""},
		{avapritinib, 0, "GIST", "", "", "", "platinum", ""},
		{imatinib, 0, "GIST", "", "", "", "", "lack the usual target"},
		{imatinib, 20, "GIST", "", "KIT D816V", "", "platinum", ""},
		{imatinib, 0, "GIST", "SDHB loss", "", "", "platinum", ""},
		{imatinib, 0, "SM", "", "", "", "platinum", ""},
	})
}

func TestUsualTargetIsNamedOnlyAsACause(t *testing.T) {
	runCasesWithBothMethods(t, []clinicalCase{
		{kitTherapy, 0, "CML", "", "", "abl_kit_inhibitor", "platinum", "!Query again"},
		{brafTherapy, 20, "ECD", "MAP2K1 K57N", "", "", "braf_mek_inhibitor", "!None of the compared therapies targets"},
	})
	inputs := newInputs(profile.Profile{CancerType: "GIST"}, newIncluded(12, 10, 10, 10, 10, 10, 10))
	inputs.Therapies = require.Value(eligibility.ParseTherapies(strings.NewReader("platinum\ntaxane\n" + kitTherapy + "\nanti_pd1")))
	if text := string(answer.NewRecord(inputs, answer.Decide(inputs), "complete").AnswerJSON()); !strings.Contains(text, "stands out from an alternative") {
		t.Errorf("answer = %s, expected the headline of a tie", text)
	}
}

func TestKRASInhibitorIsNotReplacedByAWorseTherapyInPancreaticCancer(t *testing.T) {
	const krasTherapy = "kras_inhibitor KRAS"
	runCasesWithBothMethods(t, []clinicalCase{
		{krasTherapy, 20, "PAAD", "KRAS G12D", "", "", "", "only daraxonrasib is for this variant"},
		{krasTherapy, 20, "PAAD", "KRAS amplification", "", "", "platinum", ""},
		{krasTherapy, 20, "PAAD", "KRAS G12D; KRAS A146T", "", "", "", "only daraxonrasib is for this variant"},
		{krasTherapy, 20, "PAAD", "KRAS amplification", "KRAS G12D", "", "", "only daraxonrasib is for this variant"},
		{krasTherapy, 20, "PAAD", "KRAS G12D; KRAS G12C", "", "", "kras_inhibitor", ""},
		{krasTherapy, 20, "LUAD", "KRAS G12D", "", "", "platinum", ""},
		{"sotorasib KRAS variants=KRAS:G12C", 20, "PAAD", "KRAS G12D", "", "", "platinum", ""},
	})
}

func TestRulesHoldForFurtherUses(t *testing.T) {
	runCasesWithBothMethods(t, []clinicalCase{
		{parpTherapy, 4, "PRAD", "TP53 R175H; PTEN loss", "ATM truncating", "", "platinum", "is given for ATM:truncating, which is only in the context"},
		{parpTherapy, 20, "PRAD", "BRCA2 truncating", "ATM truncating", "", "parp_inhibitor", "!only in the context"},
		{"her2_therapy ERBB2", 4, "IDC", "ER positive; PIK3CA H1047R", "HER2 low", "", "platinum", "is given for ERBB2:low"},
		{egfrTherapy, 20, "ANSC", "KRAS G12D", "", "", "egfr_inhibitor", "KRAS:G12D is a known cause"},
		{egfrTherapy, 0, "PAAD", "KRAS G12D", "", "", "platinum", "!known cause"},
		{brafTherapy, 20, "LGSOC", "KRAS G12D", "", "", "braf_mek_inhibitor", "!known cause"},
		{parpTherapy, 60, "PRAD", "", "ATM wildtype", "", "", ""},
		{parpTherapy, 60, "PRAD", "", "MLH1 intact", "", "parp_inhibitor", ""},
	})
}

func TestPriorDrugOfAnotherTherapyFailsAnAlternativeTarget(t *testing.T) {
	definition := definition.DefaultDefinition()
	for priorTherapy, expected := range map[string]string{"cabozantinib": "failed", "amivantamab": "failed", "bevacizumab": "targeted"} {
		input := profile.Profile{CancerType: "LUAD", Biomarkers: []profile.Biomarker{{Gene: "MET exon 14 skipping"}}, PriorTherapies: []string{priorTherapy}}
		assessments := eligibility.AssessTherapies(require.Value(definition.NormalizeProfile(input, nil)), definition.Therapies)
		index := slices.IndexFunc(definition.Therapies, func(therapy eligibility.Therapy) bool { return therapy.Name == "alk_inhibitor" })
		if actual := string(assessments[index].Standing); actual != expected {
			t.Errorf("after %s: standing = %s, expected %s", priorTherapy, actual, expected)
		}
	}
}

// egfr_inhibitor has 80% responses, in 25% of the patients.
func TestOffTargetTherapyOfAQuarterOfThePatientsEscalates(t *testing.T) {
	if actual := getLeader(newInputs(profile.Profile{CancerType: "LUAD"}, newIncluded(12, 24, 36, 6, 24, 24, 6))); actual != "" {
		t.Errorf("leader = %q, expected an escalation", actual)
	}
}

func TestDominantRegimenLeadsBesideAFailedTherapy(t *testing.T) {
	sites := newIncluded(12, 60, 40, 60, 40, 30, 90, 1, 4)
	for index := range sites {
		sites[index].Packet.PatientCount, sites[index].Packet.CombinationCourses = 225, []int32{100, 100, 0, 0}
	}
	if actual := getLeader(newInputs(profile.Profile{CancerType: "UCEC", PriorTherapies: []string{"egfr_inhibitor"}}, sites)); actual != "platinum" {
		t.Errorf("leader = %q, expected platinum", actual)
	}
}

// Packets by class do not say how many of the platinum courses were FOLFIRINOX.
func TestFailedPartnerEscalatesOnlyAClassThatWasGivenWithIt(t *testing.T) {
	therapies := definition.DefaultDefinition().Therapies
	findTherapy := func(name string) int {
		return slices.IndexFunc(therapies, func(therapy eligibility.Therapy) bool { return therapy.Name == name })
	}
	taxane, platinum := findTherapy("taxane"), findTherapy("platinum")
	for partner, expected := range map[string]string{"platinum": "taxane", "endocrine": ""} {
		stratum := answergen.NewStrata(1, len(therapies))[0]
		stratum.Responders[taxane], stratum.NonResponders[taxane], stratum.Responders[platinum], stratum.NonResponders[platinum] = 16, 4, 6, 14
		sites := newStratified(12, stratum)
		for index := range sites {
			packet := &sites[index].Packet
			packet.CombinationCourses = make([]int32, len(therapies))
			packet.CombinationCourses[taxane] = 5
			packet.Partners = []evidence.Partner{{Therapy: uint8(taxane), Partner: uint8(findTherapy(partner)), CourseCount: 5}}
		}
		inputs := newInputs(profile.Profile{CancerType: "PRAD", Line: 2, PriorTherapies: []string{"abiraterone"}}, sites)
		inputs.Therapies, inputs.MethodVersion = therapies, answer.MethodVersion
		require.Equal(t, getLeader(inputs), expected)
	}
}

func TestClassIsNotSuggestedOnABarredRegimen(t *testing.T) {
	for expected, qualifiers := range map[string][]string{"": {"ugt1a1 deficiency"}, "platinum": {"liver metastases"}} {
		inputs := newInputs(profile.Profile{CancerType: "PAAD", Qualifiers: qualifiers}, newIncluded(12, 16, 4, 6, 14))
		inputs.Therapies, inputs.MethodVersion = definition.DefaultDefinition().Therapies[:len(inputs.Therapies)], answer.MethodVersion
		require.Equal(t, getLeader(inputs), expected)
	}
}
