package eligibility_test

import (
	"os"
	"slices"
	"strconv"
	"strings"
	"testing"

	"tolvera.example/oncopool/internal/method/definition"
	"tolvera.example/oncopool/internal/method/eligibility"
	"tolvera.example/oncopool/internal/method/profile"
	"tolvera.example/oncopool/internal/testbed/require"
)

func splitStatements(text string) (items []string) {
	for item := range strings.SplitSeq(text, ";") {
		if item = strings.TrimSpace(item); item != "" {
			items = append(items, item)
		}
	}
	return items
}

// parseStatedProfile reads the left side of a line of testdata/statements.txt.
func parseStatedProfile(text string) profile.Profile {
	fields := strings.Split(text, "|")
	input := profile.Profile{TherapyLevel: strings.TrimSpace(fields[0]), CancerType: strings.TrimSpace(fields[1]), PriorTherapies: splitStatements(fields[3])}
	if report := strings.TrimSpace(fields[2]); report != "" {
		input.Biomarkers = []profile.Biomarker{{Gene: report}}
	}
	for _, item := range splitStatements(fields[4]) {
		switch key, value, _ := strings.Cut(item, "="); key {
		case "line":
			input.Line = require.Value(strconv.Atoi(value))
		case "after":
			input.After = value
		case "context":
			input.Context = []profile.Biomarker{{Gene: value}}
		default:
			input.Qualifiers = append(input.Qualifiers, item)
		}
	}
	return input
}

func TestStatementsReachTheRules(t *testing.T) {
	network := definition.DefaultDefinition()
	for line := range strings.Lines(string(require.Value(os.ReadFile("testdata/statements.txt")))) {
		text, expectations, isCase := strings.Cut(line, " => ")
		if !isCase || line[0] == '#' {
			continue
		}
		canonical, err := network.NormalizeProfile(parseStatedProfile(text), nil)
		if err != nil {
			t.Errorf("%s: %v", text, err)
			continue
		}
		if again := require.Value(network.NormalizeProfile(canonical, nil)); !again.Equal(canonical) {
			t.Errorf("%s: the canonical form of %#v is %#v", text, canonical, again)
		}
		rows := network.ListAssessedRows(canonical)
		assessments := eligibility.AssessTherapies(canonical, rows)
		for _, expectation := range splitStatements(expectations) {
			name, expected, _ := strings.Cut(expectation, " = ")
			expected, caution, _ := strings.Cut(expected, "~")
			actual := assessments[slices.IndexFunc(rows, func(row eligibility.Therapy) bool { return row.Name == name })]
			if formatAssessment(actual) != expected || !strings.Contains(actual.Caution, caution) || caution == "" && actual.Caution != "" {
				t.Errorf("%s: %s is %s, expected %s; %+v", text, name, formatAssessment(actual), expectation, actual)
			}
		}
		checkFailuresSurviveBroadening(t, network, canonical, assessments)
	}
}

func TestFailedTermNamesTheDrugThatWasGiven(t *testing.T) {
	note := assessRow(profile.Profile{CancerType: "LUAD", PriorTherapies: []string{"paclitaxel"}}, "platinum + taxane").Note
	require.Equal(t, note, "paclitaxel, docetaxel or nab-paclitaxel: Its results include paclitaxel, which has already failed for this patient.")
}

func TestAnswerByClassNamesTheRegimenForAnUntargetedFinding(t *testing.T) {
	p := profile.Profile{CancerType: "LUAD", Biomarkers: profile.SplitBiomarkers("RET:fusion")}
	for _, code := range []string{eligibility.WarningNoTargetedTherapy, eligibility.WarningUnlistedStandard} {
		require.Equal(t, strings.Contains(joinWarnings(p, code), "selpercatinib or pralsetinib"), true)
	}
}

func TestDoubtAboutAnAdjuvantCourseIsAvoidableUnlessItConcernsTheStandard(t *testing.T) {
	network := definition.DefaultDefinition()
	for _, test := range []struct {
		text, name  string
		isAvoidable bool
	}{
		{"regimen | COAD | | adjuvant FOLFOX | line=1", "FOLFOX", true},
		{"regimen | LUAD | EGFR L858R | adjuvant osimertinib | line=1", "osimertinib", false},
		{"regimen | LUAD | EGFR L858R | adjuvant cisplatin | line=1", "osimertinib + platinum + pemetrexed", true},
		{"regimen | LUAD | EGFR exon 20 insertion | adjuvant cisplatin | line=1", "amivantamab + platinum + pemetrexed", false},
		{"regimen | COAD | | bevacizumab; VEGFR TKI |", "regorafenib", false},
	} {
		actual := assessRow(require.Value(network.NormalizeProfile(parseStatedProfile(test.text), nil)), test.name)
		if actual.FormatObjection() == "" || actual.IsAvoidable != test.isAvoidable {
			t.Errorf("%s: %s is %+v, expected an objection with IsAvoidable = %t", test.text, test.name, actual, test.isAvoidable)
		}
	}
}

func TestLaterLineStandardIsNamedAsSuchBeforeThoseLines(t *testing.T) {
	for line, isExpected := range []bool{true, true, false} {
		p := profile.Profile{CancerType: "LUAD", Biomarkers: profile.SplitBiomarkers("KRAS:G12C"), Line: line}
		warnings := eligibility.FindEscalationWarnings(p, definition.DefaultDefinition().Therapies, []string{"platinum"})
		require.Equal(t, strings.Contains(warnings[0].Message, "for later lines"), isExpected)
	}
}

func TestObjectionToADrugFollowsOneToEveryTherapy(t *testing.T) {
	p := profile.Profile{CancerType: "IDC", Qualifiers: []string{"adjuvant"}, PriorTherapies: []string{"tamoxifen"}}
	objection := assessRow(p, "letrozole or anastrozole").Objection
	require.Equal(t, strings.Contains(objection, "adjuvant treatment") && strings.Contains(objection, "first endocrine therapy"), true)
}

func TestRowThatOnlyAMatchAllowsBorrowsNothing(t *testing.T) {
	uncommon := profile.Profile{CancerType: "LUAD", Biomarkers: profile.SplitBiomarkers("EGFR:L861Q"), Line: 2}
	require.Equal(t, assessRow(uncommon, "pembrolizumab").NeedsMatch, true)
	require.Equal(t, assessRow(uncommon, "docetaxel").NeedsMatch, false)
	frail := profile.Profile{CancerType: "PAAD", ECOG: profile.ECOGHigh}
	require.Equal(t, assessRow(frail, "FOLFIRINOX").NeedsMatch, true)
	require.Equal(t, assessRow(frail, "gemcitabine").NeedsMatch, false)
}
