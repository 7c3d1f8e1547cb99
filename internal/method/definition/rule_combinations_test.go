package definition

import (
	"slices"
	"strings"
	"testing"

	"tolvera.example/oncopool/internal/method/drug"
	"tolvera.example/oncopool/internal/method/eligibility"
	"tolvera.example/oncopool/internal/method/profile"
	"tolvera.example/oncopool/internal/testbed/require"
)

// isBarred reports whether no number of courses can rank a therapy with standing.
func isBarred(standing eligibility.Standing) bool {
	return standing != eligibility.StandingEligible && standing != eligibility.StandingTargeted && standing != eligibility.StandingOffTarget
}

// listCombinations returns every list with one item of each of dimensions, without the empty items.
func listCombinations(dimensions ...[]string) [][]string {
	combinations := [][]string{nil}
	for _, items := range dimensions {
		var extended [][]string
		for _, combination := range combinations {
			for _, item := range items {
				extended = append(extended, slices.Concat(combination, strings.Fields(item)))
			}
		}
		combinations = extended
	}
	return combinations
}

// TestEveryRuleCombinesWithEveryOther requires that a therapy is barred exactly if one of its rules, taken alone, bars it.
func TestEveryRuleCombinesWithEveryOther(t *testing.T) {
	const standardRule, resistanceRule, secondTarget = "standard_in=LUAD", "resistance=MET:amp", "ALK"
	// violations holds, for each rule, the facts of a patient that violate it.
	violations := map[string][]string{
		"requires=ER:positive":            {"ER:negative"},
		"cancer_types=LUAD":               {"IDC"},
		"variants=EGFR:L858R,EGFR:exon20": {"EGFR:G719S"},
		"except=EGFR:T790M":               {"EGFR:T790M"},
		"except=KRAS":                     {"KRAS:G12D"},
		standardRule:                      nil,
		resistanceRule:                    nil,
		secondTarget:                      nil,
	}
	var ruleDimensions [][]string
	for rule := range violations {
		ruleDimensions = append(ruleDimensions, []string{"", rule})
	}
	patients := listCombinations([]string{"LUAD", "IDC"}, []string{"", "EGFR:wildtype ALK:negative", "EGFR:L858R", "EGFR:G719S", "EGFR:T790M"},
		[]string{"", "ER:positive", "ER:negative"}, []string{"", "KRAS:G12D", "MET:amp"})
	for _, rules := range listCombinations(ruleDimensions...) {
		definition := parseTestDefinition(t, "x EGFR "+strings.Join(rules, " "))
		for _, facts := range patients {
			hasFact := func(fact string) bool { return slices.Contains(facts, fact) }
			isStandard := slices.Contains(rules, standardRule) && hasFact("LUAD")
			expected := hasFact("EGFR:wildtype") && !isStandard ||
				slices.ContainsFunc(rules, func(rule string) bool { return slices.ContainsFunc(violations[rule], hasFact) })
			expectsWarning := slices.Contains(rules, resistanceRule) && hasFact("MET:amp") && (isStandard || hasFact("EGFR:L858R"))
			findings := profile.SplitBiomarkers(strings.Join(facts[1:], " "))
			placements := []profile.Profile{{Biomarkers: findings}, {Context: findings}}
			if len(findings) > 0 {
				placements = append(placements, profile.Profile{Biomarkers: findings[:1], Context: findings[1:]})
			}
			if len(findings) > 0 && findings[0].IsAlteration() && findings[0].Gene == "EGFR" {
				placements = append(placements, profile.Profile{Biomarkers: profile.SplitBiomarkers("EGFR"), Context: findings})
			}
			for _, p := range placements {
				p.CancerType, p.Biomarkers, p.Context = facts[0], slices.Clone(p.Biomarkers), slices.Clone(p.Context)
				p = require.Value(definition.arrangeFindings(p, nil))
				if standing := getStanding(p, definition, "x"); isBarred(standing) != expected {
					t.Fatalf("rules %q, %s with context %v: standing is %s, expected barred = %t", rules, p, p.Context, standing, expected)
				}
				if expectsWarning && !slices.ContainsFunc(eligibility.FindWarnings(p, definition.Therapies, nil), func(w profile.Warning) bool { return w.Code == eligibility.WarningResistanceVariant }) {
					t.Fatalf("rules %q, %s with context %v: no resistance warning", rules, p, p.Context)
				}
				if p.PriorTherapies = []string{"x"}; getStanding(p, definition, "x") != eligibility.StandingFailed {
					t.Fatalf("rules %q, %s: the prior therapy has not failed", rules, p)
				}
			}
		}
	}
}

// newMaintenanceProfile asks about maintenance in ovarian cancer, since parp_inhibitor is otherwise barred there.
func newMaintenanceProfile(cancerType string, findings []profile.Biomarker) profile.Profile {
	p := profile.Profile{CancerType: cancerType, Biomarkers: findings}
	if cancerType == "HGSOC" {
		p.Qualifiers = []string{"maintenance"}
	}
	return p
}

// TestDefaultClassCombinesItsTargetsAndExceptions crosses the rules that only a default class has, in both orders of the findings.
func TestDefaultClassCombinesItsTargetsAndExceptions(t *testing.T) {
	definition := DefaultDefinition()
	for _, facts := range listCombinations([]string{"HGSOC", "IDC"}, []string{"", "BRCA1:wildtype BRCA2:wildtype", "BRCA2:truncating", "BRCA2:amp"},
		[]string{"", "PALB2:truncating", "PALB2:amp"}, []string{"", "HRD:positive"}, []string{"", "TP53:R175H", "MSI:stable"}) {
		hasAnyFact := func(names ...string) bool {
			return slices.ContainsFunc(names, func(name string) bool { return slices.Contains(facts, name) })
		}
		expected := hasAnyFact("BRCA1:wildtype", "BRCA2:amp", "PALB2:amp") && !hasAnyFact("HGSOC", "BRCA2:truncating", "PALB2:truncating", "HRD:positive")
		findings := profile.SplitBiomarkers(strings.Join(facts[1:], " "))
		for range 2 {
			slices.Reverse(findings)
			p := require.Value(definition.NormalizeReport(newMaintenanceProfile(facts[0], findings), nil))
			if standing := getStanding(p, definition, "parp_inhibitor"); isBarred(standing) != expected {
				t.Errorf("%q as %s: standing is %s, expected barred = %t", facts, p, standing, expected)
			}
			for _, canonical := range append(definition.ListBroaderProfiles(p), p) {
				if again := require.Value(definition.NormalizeProfile(canonical, nil)); !again.Equal(canonical) {
					t.Errorf("%q: canonical %s becomes %s", facts, canonical, again)
				}
			}
		}
	}
}

func TestNegativeResultOfSomeTargetsIsUnmatchedOnlyBesideADriver(t *testing.T) {
	for _, test := range []struct{ cancerType, biomarkers, expected string }{
		{"HGSOC", "BRCA:wildtype HRD:positive", "HRD:positive"},
		{"HGSOC", "BRCA1:wildtype TP53:R175H", "BRCA1:wildtype TP53:R175H"},
		{"HGSOC", "BRCA:wildtype TP53:R175H", "BRCA1:wildtype BRCA2:wildtype"},
		{"HGSOC", "BRCA:wildtype CD274:high", "CD274:high"},
		{"HGSOC", "BRCA:wildtype TMB:high", "TMB:high"},
		{"HGSOC", "BRCA1:wildtype TMB:high", "BRCA1:wildtype TMB:high"},
		{"HGSOC", "BRCA1:wildtype", "BRCA1:wildtype"},
		{"IDC", "BRCA:wildtype PALB2:truncating", "PALB2:truncating"},
		{"HGSOC", "BRCA:wildtype", "BRCA1:wildtype BRCA2:wildtype"},
		{"IDC", "BRCA1:wildtype", "BRCA1:wildtype"},
		{"COAD", "RAS:wildtype TP53:R175H", "KRAS:wildtype TP53:R175H"},
	} {
		p := require.Value(DefaultDefinition().NormalizeProfile(newMaintenanceProfile(test.cancerType, profile.SplitBiomarkers(test.biomarkers)), nil))
		if actual := profile.JoinBiomarkers(p.Biomarkers, " "); actual != test.expected {
			t.Errorf("%+v: matched %s", test, actual)
		}
	}
}

func TestExcludedAlternativeTargetKeepsItsWarnings(t *testing.T) {
	p, therapies := profile.Profile{CancerType: "IDC", Biomarkers: profile.SplitBiomarkers("PALB2:amp")}, eligibility.DefaultTherapies()
	if warnings := append(eligibility.FindWarnings(p, therapies, nil), eligibility.FindLeaderWarnings(p, therapies, []string{"parp_inhibitor"})...); len(warnings) != 2 {
		t.Errorf("warnings are %v, expected %s and %s", warnings, eligibility.WarningNoTargetedTherapy, eligibility.WarningTargetUnconfirmed)
	}
}

func TestCanonicalPriorTherapiesAreReadAsThemselves(t *testing.T) {
	texts := []string{"mFOLFOX6", "folfox", "oxaliplatin;5-FU", "Paraplatin", "platinum", "afatinib;FOLFIRI"}
	for _, listed := range drug.ListDrugs() {
		texts = append(texts, listed.Name)
	}
	for _, therapiesText := range []string{"", "folfox\nplatinum\ncarboplatin\ncisplatin\nalk_inhibitor\nlarotrectinib\nchemo formerly=docetaxel\ntaxane\n"} {
		definition := parseTestDefinition(t, therapiesText)
		for _, text := range texts {
			request := strings.Split(text, ";")
			saved := require.Value(definition.NormalizeProfile(profile.Profile{CancerType: "LUAD", PriorTherapies: request}, nil)).PriorTherapies
			again := require.Value(definition.NormalizeProfile(profile.Profile{CancerType: "LUAD", PriorTherapies: saved}, nil)).PriorTherapies
			if !slices.Equal(saved, again) {
				t.Errorf("%q is saved as %q, which is read as %q", text, saved, again)
			}
		}
	}
}

func TestSecondTargetFailsOnlyWhereTheTherapyNeedsThatTarget(t *testing.T) {
	for _, test := range []struct {
		cancerType, biomarkers string
		expected               eligibility.Standing
	}{{"COAD", "KRAS:wildtype", eligibility.StandingEligible}, {"COAD", "EGFR:L858R", eligibility.StandingFailed}, {"LUAD", "", eligibility.StandingFailed}} {
		definition := DefaultDefinition()
		p := require.Value(definition.NormalizeProfile(profile.Profile{CancerType: test.cancerType, Biomarkers: profile.SplitBiomarkers(test.biomarkers), PriorTherapies: []string{"lapatinib"}}, nil))
		if actual := getStanding(p, definition, "egfr_inhibitor"); actual != test.expected {
			t.Errorf("%+v: standing is %s", test, actual)
		}
	}
}

// TestMovingNegativeResultsLosesNoCriterionThatDecides compares each profile with the findings that ChooseFindings alone would match.
func TestMovingNegativeResultsLosesNoCriterionThatDecides(t *testing.T) {
	definition := DefaultDefinition()
	for _, facts := range listCombinations([]string{"HGSOC", "IDC", "COAD"}, []string{"BRCA1:wildtype", "BRCA2:wildtype", "BRCA1:wildtype BRCA2:wildtype"},
		[]string{"", "TMB:high", "CD274:high", "HRD:positive", "PIK3CA:H1047R"}, []string{"", "TP53:R175H", "CCNE1:amp", "MSI:stable", "KRAS:wildtype", "PTEN:loss"}) {
		findings := profile.SplitBiomarkers(strings.Join(facts[1:], " "))
		for range 2 {
			slices.Reverse(findings)
			chosen := newMaintenanceProfile(facts[0], nil)
			chosen.Biomarkers, chosen.Context = definition.ChooseFindings(facts[0], findings, nil)
			p := require.Value(definition.NormalizeReport(newMaintenanceProfile(facts[0], findings), nil))
			for _, criterion := range chosen.Biomarkers {
				isDecisive := criterion.IsAlteration() && criterion.Gene != "TP53" && criterion.Gene != "CCNE1" ||
					strings.HasPrefix(criterion.Gene, "BRCA") && !slices.ContainsFunc(p.Biomarkers, profile.Biomarker.IsAlteration)
				if isDecisive && !slices.Contains(p.Biomarkers, criterion) {
					t.Errorf("%q as %s: %s is not matched", facts, p, criterion)
				}
			}
			for _, therapy := range definition.Therapies {
				isExpected := !isBarred(getStanding(chosen, definition, therapy.Name)) ||
					therapy.Name == "parp_inhibitor" && facts[0] == "HGSOC" && slices.Contains(facts, "BRCA1:wildtype") && slices.Contains(facts, "BRCA2:wildtype")
				if isExpected && isBarred(getStanding(p, definition, therapy.Name)) {
					t.Errorf("%q as %s: %s is unranked", facts, p, therapy.Name)
				}
			}
			if again := require.Value(definition.NormalizeProfile(p, nil)); !again.Equal(p) || len(p.Biomarkers)+len(p.Context) != len(findings) {
				t.Errorf("%q: canonical %s becomes %s", facts, p, again)
			}
		}
	}
}

func TestDecisiveFindingIsMatchedAtAnyPosition(t *testing.T) {
	for _, test := range []struct{ cancerType, findings, expected string }{
		{"HER2+ breast cancer", "TP53 mutation; PIK3CA mutation", "ERBB2:positive PIK3CA"},
		{"HER2+ breast cancer", "BRCA wildtype", "BRCA1:wildtype ERBB2:positive"},
		{"MSI-H colorectal cancer", "TP53 R175H; KRAS G12D; APC", "KRAS:G12D MSI:high"},
		{"EGFR-mutant lung adenocarcinoma", "TP53 R175H; EGFR L858R", "EGFR:L858R TP53:R175H"},
		{"TNBC", "TP53 R175H; MYC amplification", "MYC:amp TP53:R175H"},
		{"COAD", "RAS wildtype; MSS", "KRAS:wildtype MSI:stable"},
		{"COAD", "RAS wildtype; BRAF wildtype", "BRAF:wildtype KRAS:wildtype"},
		{"TNBC", "BRCA wildtype", "BRCA1:wildtype BRCA2:wildtype"},
		{"LUAD", "TP53 mutation; KRAS G12D; TMB high", "KRAS:G12D TMB:high"},
		{"LUAD", "KRAS G12D; TP53 mutation; STK11 mutation; PD-L1 TPS 80%", "CD274:high KRAS:G12D"},
	} {
		items := strings.Split(test.findings, "; ")
		for range 2 {
			slices.Reverse(items)
			p := require.Value(DefaultDefinition().NormalizeProfile(profile.Profile{CancerType: test.cancerType, Biomarkers: []profile.Biomarker{{Gene: strings.Join(items, "; ")}}}, nil))
			if actual := profile.JoinBiomarkers(p.Biomarkers, " "); actual != test.expected {
				t.Errorf("%s with %q: matched %s, expected %s", test.cancerType, items, actual, test.expected)
			}
		}
	}
}
