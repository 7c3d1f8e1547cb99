package input

import (
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"

	"tolvera.example/oncopool/internal/method/definition"
	"tolvera.example/oncopool/internal/method/profile"
	"tolvera.example/oncopool/internal/testbed/require"
)

func TestStageCellCanStateTheExtentOfDisease(t *testing.T) {
	parser := newTestParser()
	for row, expected := range map[Row]string{
		{CancerType: "pancreatic cancer", Stage: "Metastatic"}:      "PANCREAS [metastatic]",
		{CancerType: "SCLC", Stage: "extensive"}:                    "SCLC [extensive]",
		{CancerType: "SKCM", Stage: "IV M1d"}:                       "SKCM, stage IV [substage]",
		{CancerType: "SKCM", Stage: "III M1d"}:                      "invalid stage",
		{CancerType: "SCLC", Stage: "IV"}:                           "SCLC, stage IV []",
		{CancerType: "lung cancer", Stage: "small cell"}:            "invalid stage",
		{CancerType: "breast cancer", Stage: "HER2+"}:               "invalid stage",
		{CancerType: "stage III colon cancer", Stage: "metastatic"}: "invalid stage",
		{Findings: "KRAS G12C", Stage: "metastatic"}:                "invalid stage",
	} {
		var actual string
		if result := parser.ParseRow(row); result.Profile != nil {
			actual = fmt.Sprint(result.Profile, " ", result.Profile.Qualifiers)
		} else {
			actual = "invalid " + result.Problems[0].Field
		}
		if actual != expected {
			t.Errorf("%+v gives %q, expected %q", row, actual, expected)
		}
	}
}

func newTestParser() *Parser {
	return &Parser{Definition: definition.DefaultDefinition(), IsCatalogGene: func(string) bool { return false }}
}

func TestPatientStatementGivesTheSameProfileInEveryField(t *testing.T) {
	parser := newTestParser()
	for _, test := range []struct{ cancerType, findings, statement, term string }{
		{"colon adenocarcinoma", "KRAS G12D", "adjuvant", "adjuvant"},
		{"stage III rectal cancer", "MSS", "Neo-adjuvant setting", "neoadjuvant"},
		{"IDC", "ER positive, HER2 negative", "premenopausal", "premenopausal"},
		{"ER+ breast cancer", "HER2 1+", "peri-menopausal", "perimenopausal"},
		{"HGSOC", "BRCA1 mutation", "platinum-resistant", "platinum resistant"},
		{"NSCLC", "EGFR L858R", "Platinum refractory", "platinum refractory"},
		{"NSCLC", "EGFR L858R", "previously treated", "previously treated"},
		{"NSCLC", "ALK fusion", "brain mets", "brain metastases"},
		{"NSCLC", "ALK fusion", "completely resected", "resected"},
		{"NSCLC", "ALK fusion", "never smoker", "smoking history"},
		{"COAD", "KRAS wildtype", "right-sided", "right sided"},
		{"PAAD", "BRCA2 mutation", "maintenance", "maintenance"},
		{"bladder cancer", "FGFR3 S249C", "LVEF 40%", "reduced lvef"},
	} {
		expected := *parser.ParseRow(Row{CancerType: test.cancerType, Findings: test.findings}).Profile
		expected.Qualifiers = []string{test.term}
		for _, row := range []Row{
			{CancerType: test.cancerType + ", " + test.statement, Findings: test.findings},
			{CancerType: test.cancerType + " (" + test.statement + ")", Findings: test.findings},
			{CancerType: test.statement + " " + test.cancerType, Findings: test.findings},
			{CancerType: test.cancerType, Findings: test.findings + ", " + test.statement},
			{CancerType: test.cancerType, Findings: test.statement + "; " + test.findings},
			{CancerType: test.cancerType, Findings: test.statement + "\n" + test.findings},
			{CancerType: test.cancerType, Findings: test.findings, Line: test.statement},
		} {
			if result := parser.ParseRow(row); result.Profile == nil || !reflect.DeepEqual(*result.Profile, expected) {
				t.Errorf("%+v gives %#v and the problems %+v, expected %#v", row, result.Profile, result.Problems, expected)
			}
		}
	}
}

func TestClassOfABRAFChangeIsAQualifier(t *testing.T) {
	tumor := newTestParser().ParseRow(Row{CancerType: "SKCM", Findings: "BRAF G469A (class 2)"}).Profile
	require.Equal(t, fmt.Sprint(tumor, " ", tumor.Qualifiers), "SKCM, BRAF:G469A [class 2]")
}

func TestRefusalNamesItsCauseAndOffersNoWrongCorrection(t *testing.T) {
	for _, test := range []struct {
		row                    Row
		cause, firstCorrection string
	}{
		{Row{CancerType: "colon cancer, no adjuvant"}, `"no adjuvant" is not read after Colon Adenocarcinoma`, ""},
		{Row{CancerType: "NSCLC, ECOG 1"}, `"ECOG 1" is not read after`, ""},
		{Row{CancerType: "brain, liver mets"}, `"liver mets" is not read after`, ""},
		{Row{CancerType: "stage II NSCLC, brain mets"}, "gives stage II and metastases", ""},
		{Row{CancerType: "metastatic liver cancer"}, "unknown cancer type", ""},
		{Row{CancerType: "ovarian cancer, platinum resistnt"}, "is not read after", "ovarian cancer, platinum resistant"},
		{Row{CancerType: "NSCLC maintenance"}, `"maintenance" is read only in`, ""},
		{Row{CancerType: "IDC", Findings: "hormone refractory"}, `"hormone refractory" is read only in these cancer types: Prostate`, ""},
		{Row{CancerType: "IDC", Findings: "ER+ HER2- premenopausal"}, "put a comma", ""},
		{Row{CancerType: "IDC", Findings: "ER+, not premenopausal"}, `unknown ER result "premenopausal"`, ""},
		{Row{CancerType: "IDC", Findings: "BRCA2 K3326* (class 2)"}, "pathogenic, VUS or benign", ""},
		{Row{CancerType: "LUAD", Findings: "EGFR L858R, stage IV"}, "give it as the stage", ""},
		{Row{CancerType: "LUAD", Findings: "no brain metastases"}, `"BRAIN"`, ""},
		{Row{CancerType: "GB", Findings: "MGMT methylated, KPS 70"}, "KPS 70 can be ECOG 1 or 2", ""},
		{Row{CancerType: "GB", ECOG: "KPS 70"}, "KPS 70 can be ECOG 1 or 2", "0-1"},
		{Row{CancerType: "CCRCC", Findings: "MSKCC intermediate risk"}, "is no known statement about the patient", ""},
		{Row{CancerType: "LUAD", Findings: "KRAS G12C (mass)"}, `"mass"`, ""},
		{Row{CancerType: "LUAD", Findings: "EGRF amplifcation"}, `"EGRF"`, "EGFR amplifcation"},
	} {
		problems := newTestParser().ParseRow(test.row).Problems
		if len(problems) != 1 || !strings.Contains(problems[0].Message, test.cause) || append(problems[0].Suggestions, "")[0] != test.firstCorrection {
			t.Errorf("%+v has the problems %+v, expected %q and the correction %q", test.row, problems, test.cause, test.firstCorrection)
		}
	}
}

func TestPoorPerformanceStatusIsKeptAsAQualifier(t *testing.T) {
	parser := newTestParser()
	for status, expected := range map[string]string{
		"ECOG 2": "2+ []", "ECOG 2-3": "2+ []", "ECOG 3": "2+ [ecog 3+]", "PS 3-4": "2+ [ecog 3+]", "KPS 80": "0-1 []", "KPS 60%": "2+ []", "Karnofsky 40": "2+ [ecog 3+]",
	} {
		for _, row := range []Row{{CancerType: "PAAD", ECOG: status}, {CancerType: "PAAD", Findings: "KRAS G12V, " + status}} {
			parser.RefinesProfiles = true
			tumor := parser.ParseRow(row).Profile
			require.Equal(t, fmt.Sprint(tumor.ECOG, " ", tumor.Qualifiers), expected)
			parser.RefinesProfiles = false // ECOG is then not matched
			byClass := parser.ParseRow(row).Profile
			require.Equal(t, fmt.Sprint(byClass.ECOG, byClass.Qualifiers), fmt.Sprint("", append([]string{"ecog " + tumor.ECOG}, tumor.Qualifiers...)))
		}
	}
	for _, stated := range []profile.Profile{{CancerType: "PAAD", ECOG: "3"}, {CancerType: "PAAD", ECOG: "3-4", After: "gemcitabine"}} {
		tumor := require.Value(parser.NormalizeConsultation(stated))
		steps := parser.Definition.ListRelaxations(tumor)
		require.Equal(t, slices.Contains(steps[len(steps)-1].Profile.Qualifiers, "ecog 3+"), true)
	}
}
