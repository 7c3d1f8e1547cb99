package consultation

import (
	"context"
	"fmt"
	"strings"
	"testing"

	"tolvera.example/oncopool/client"
	"tolvera.example/oncopool/internal/method/definition"
	"tolvera.example/oncopool/internal/method/eligibility"
	"tolvera.example/oncopool/internal/method/frozen"
	"tolvera.example/oncopool/internal/method/profile"
	"tolvera.example/oncopool/internal/testbed/require"
)

// buildFrom answers each query id with its outcome: an escalation's reason, "failed", or the suggested therapy. Another id fails.
func buildFrom(t *testing.T, outcomes map[string]string, hasAllEndpoints bool) *Consultation {
	return buildForProfile(t, client.Profile{CancerType: "LUAD", Stage: "IV", Line: 2}, outcomes, hasAllEndpoints)
}

func buildForProfile(t *testing.T, tumor client.Profile, outcomes map[string]string, hasAllEndpoints bool) *Consultation {
	request := Request{QueryID: "q", Interpretation: client.Interpretation{Profile: tumor, Relaxations: definition.DefaultDefinition().ListRelaxations(tumor)}, HasAllEndpoints: hasAllEndpoints}
	result, err := Build(t.Context(), request, func(_ context.Context, queryID string, tumor client.Profile) (*client.Answer, error) {
		outcome := outcomes[queryID]
		answer := &client.Answer{QueryID: queryID, Profile: tumor, Headline: outcome, Message: outcome}
		switch outcome {
		case "":
			return nil, client.ErrUnavailable
		case "platinum", "taxane":
			answer.Ranking = []client.RankedTherapy{{Therapy: outcome}}
		case "ample":
			answer.Ranking = []client.RankedTherapy{{Therapy: "taxane", PatientCount: amplePatientCount}}
		case "partner_not_ranked":
			answer.Reasons, answer.Unranked = []string{"no_clear_benefit"}, []client.RankedTherapy{{Therapy: "platinum", Reason: outcome, PatientCount: amplePatientCount}}
		case "failed", "no_clear_benefit":
			answer.Reasons, answer.Unranked = []string{"no_clear_benefit"}, []client.RankedTherapy{{Therapy: "anti_pd1", Reason: outcome}}
		case client.WarningEndpointNotRecorded, client.WarningEndpointPartlyRecorded, client.WarningDimensionNotRecorded:
			answer.Reasons, answer.Warnings = []string{"too_few_sites"}, []client.Warning{{Code: outcome}}
		case client.WarningTherapyNeedsPatients:
			answer.Reasons, answer.Unranked = []string{"no_clear_benefit"}, []client.RankedTherapy{{Therapy: "platinum", Reason: "no_clear_benefit"}}
			answer.Warnings = []client.Warning{{Code: outcome}}
		case "unstated_target":
			answer.Reasons, answer.Unranked = []string{"no_clear_benefit"}, []client.RankedTherapy{{Therapy: "anti_pd1", Reason: "no_clear_benefit"}}
			answer.Headline, answer.Warnings = frozen.DescribeUnstatedTarget("BRAF"), []client.Warning{{Code: client.WarningFindingNeeded, Gene: "BRAF"}}
		case "rule_warnings":
			answer.Ranking = []client.RankedTherapy{{Therapy: "taxane", PatientCount: amplePatientCount}}
			answer.Warnings = eligibility.FindWarnings(tumor, definition.DefaultDefinition().ListAssessedRows(tumor), []string{"taxane"})
		case "site_coverage":
			answer.Reasons, answer.Missing = []string{outcome}, []client.UnheardSite{{Site: "s0"}}
		case "failing_disk", "dimension_needs_import":
			reason := strings.Replace(outcome, "failing_disk", "unavailable", 1)
			answer.Reasons, answer.Method = []string{"evidence_coverage"}, map[string]any{"version": 5.0}
			answer.Missing = []client.UnheardSite{{Reason: reason}}
		case "unavailable", "offline":
			answer.Reasons = []string{"site_coverage", "evidence_coverage"}
			answer.Missing = []client.UnheardSite{{Reason: outcome}, {Reason: "unavailable"}, {Reason: "offline"}}
		default:
			answer.Reasons = strings.Fields(outcome)
		}
		return answer, nil
	})
	require.NoError(t, err)
	return result
}

func TestBroadeningStopsAtFirstRankableTherapy(t *testing.T) {
	// Each key holds the outcomes of the exact query and of the three steps. Each value is the step count, the closest result and IsIncomplete.
	for outcomes, expected := range map[[4]string]string{
		{"platinum", "taxane"}:                                 "0 q false",
		{"no_clear_benefit", "taxane"}:                         "0 q false",
		{"site_coverage too_few_sites", "taxane"}:              "0 q false",
		{"evidence_coverage too_few_patients", "taxane"}:       "0 q false",
		{"decisive_site_missing", "taxane"}:                    "0 q false",
		{"too_few_sites", "evidence_coverage", "taxane"}:       "1 q false",
		{"too_few_sites", "no_clear_benefit", "taxane"}:        "1 q:parent_type false",
		{"failed", "too_few_patients", "taxane", "platinum"}:   "2 q:any_line false",
		{"too_few_sites", "too_few_sites", "failed", "failed"}: "3 q:any_line false",
		{client.WarningTherapyNeedsPatients, "taxane"}:         "1 q:parent_type false",
		{"partner_not_ranked", "taxane"}:                       "0 q false",
		{"too_few_sites", "", "taxane"}:                        "0 q true",
	} {
		result := buildFrom(t, map[string]string{"q": outcomes[0], "q:parent_type": outcomes[1], "q:any_line": outcomes[2], "q:any_stage": outcomes[3]}, false)
		if actual := fmt.Sprintf("%d %s %v", len(result.Steps), result.GetClosest().Answer.QueryID, result.IsIncomplete); actual != expected {
			t.Errorf("outcomes %q give %q, expected %q", outcomes, actual, expected)
		}
	}
}

func TestBroadeningWithoutFiguresTriesTheOtherEndpoints(t *testing.T) {
	const partlyRecorded = client.WarningEndpointPartlyRecorded
	steps := []string{"q", "q:parent_type", "q:any_line", "q:any_stage"}
	for _, test := range []struct {
		outcome string
		// firstIndex is the first of steps with figures for alive_12m.
		firstIndex int
		expected   string
	}{
		{partlyRecorded, 0, "q"},
		{partlyRecorded, 2, "q:any_line"},
		{partlyRecorded, 3, "q:any_stage"},
		{partlyRecorded, len(steps), "q"},
		{"too_few_sites", 2, "q"},
	} {
		outcomes := map[string]string{}
		for index, queryID := range steps {
			outcomes[queryID], outcomes[queryID+":no_next_treatment_6m"], outcomes[queryID+":alive_12m"] = test.outcome, "too_few_sites", "too_few_sites"
			if index >= test.firstIndex {
				outcomes[queryID+":alive_12m"] = "taxane"
			}
		}
		result := buildFrom(t, outcomes, true)
		isAnnounced := strings.Contains(result.Summary.Cautions, "broader profile has figures for another outcome")
		if actual := result.GetClosest().Answer.QueryID; actual != test.expected || isAnnounced != (actual != "q") || result.IsIncomplete {
			t.Errorf("%+v: the closest answer is %s, with the cautions %q", test, actual, result.Summary.Cautions)
		}
	}
}

func TestSummaryShowsContextAndTheNextAction(t *testing.T) {
	tumor := client.Profile{CancerType: "BREAST", Biomarkers: profile.SplitBiomarkers("ER:negative PIK3CA:H1047R"), Context: profile.SplitBiomarkers("ERBB2:negative TP53")}
	for outcome, expected := range map[string]string{"too_few_sites": "matching only one", "no_clear_benefit": "expert review", "site_coverage": "Ask again", "taxane": ""} {
		summary := buildForProfile(t, tumor, map[string]string{"q": outcome, "q:one_finding": outcome}, false).Summary
		for _, action := range []string{"matching only one", "expert review", "Ask again"} {
			if strings.Contains(summary.Cautions, action) != (action == expected) {
				t.Errorf("%s: the cautions are %q, expected only the action %q", outcome, summary.Cautions, expected)
			}
		}
		if !strings.HasSuffix(summary.Profile, "not matched: ERBB2:negative TP53") {
			t.Errorf("%s: the profile %q lacks the context", outcome, summary.Profile)
		}
	}
}

func TestEndpointsDisagreeOnlyOnAnotherLeader(t *testing.T) {
	for outcomes, expected := range map[[3]string]bool{
		{"platinum", "platinum", "no_clear_benefit"}:    false,
		{"too_few_sites", "taxane", "taxane"}:           false,
		{"platinum", "platinum", "taxane"}:              true,
		{"no_clear_benefit", "too_few_sites", "taxane"}: true,
	} {
		result := buildFrom(t, map[string]string{"q": outcomes[0], "q:no_next_treatment_6m": outcomes[1], "q:alive_12m": outcomes[2]}, true)
		var text strings.Builder
		require.NoError(t, result.WriteText(&text))
		for _, display := range []string{text.String(), result.Summary.Cautions} {
			if strings.Contains(display, `"Alive at 12 months" favors taxane`) != expected {
				t.Errorf("outcomes %q: expected a disagreement to be %v in:\n%s", outcomes, expected, display)
			}
		}
	}
}

func TestUnrecordedEndpointIsReplacedAndNotBroadened(t *testing.T) {
	result := buildFrom(t, map[string]string{"q": client.WarningEndpointNotRecorded, "q:parent_type": "taxane"}, false)
	if len(result.Steps) > 0 || fmt.Sprint(result.OtherEndpoints) != "[no_next_treatment_6m alive_12m]" || !strings.Contains(result.Summary.Cautions, "Ask for no_next") {
		t.Errorf("consultation is %+v", result)
	}
}

func TestEndpointThatIsAlsoUnrecordedIsNotOffered(t *testing.T) {
	result := buildFrom(t, map[string]string{"q": client.WarningEndpointNotRecorded, "q:no_next_treatment_6m": client.WarningEndpointNotRecorded, "q:alive_12m": "taxane"}, true)
	require.Equal(t, fmt.Sprint(result.OtherEndpoints), "[alive_12m]")
	require.Equal(t, strings.Contains(result.Summary.Cautions, "Ask for alive_12m."), true)
}

func TestWholeReportIsFirstAskedWithoutItsPassenger(t *testing.T) {
	tumor := require.Value(definition.DefaultDefinition().NormalizeProfile(client.Profile{
		CancerType: "melanoma with brain metastases", Line: 2, Biomarkers: []client.Biomarker{{Gene: "ARID2 S297F; BRAF V600K; TERT promoter mutation"}},
	}, nil))
	result := buildForProfile(t, tumor, map[string]string{"q": "too_few_sites", "q:no_passenger": "taxane"}, false)
	broader := result.GetClosest().Answer.Profile
	if broader.Key() != "MEL|BRAF:V600K||2" || fmt.Sprint(broader.ListNotMatched()) != "[brain metastases context: ARID2:S297F context: TERT:promoter]" {
		t.Errorf("closest profile is %#v", broader)
	}
	if !strings.HasSuffix(result.Summary.Profile, "not matched: brain metastases, TERT:promoter") {
		t.Errorf("summary is %+v", result.Summary)
	}
}

func TestPassengerOfALongerReportIsUnmatchedUnlessARowIsAmple(t *testing.T) {
	for _, test := range []struct{ report, outcome, expectedID string }{
		{"KRAS G12D; TP53 R175H; SMAD4 R361H", "no_clear_benefit", "q:no_passenger"},
		{"KRAS G12D; TP53 R175H; SMAD4 R361H", "platinum", "q:no_passenger"},
		{"KRAS G12D; TP53 R175H; SMAD4 R361H", "ample", "q"},
		{"KRAS G12D; TP53 R175H", "no_clear_benefit", "q"},
	} {
		tumor := require.Value(definition.DefaultDefinition().NormalizeProfile(client.Profile{CancerType: "PAAD", Biomarkers: []client.Biomarker{{Gene: test.report}}}, nil))
		result := buildForProfile(t, tumor, map[string]string{"q": test.outcome, "q:no_passenger": "taxane"}, false)
		if actual := result.GetClosest().Answer.QueryID; actual != test.expectedID {
			t.Errorf("%+v: the closest answer is %s", test, actual)
		}
	}
}

func TestBroadeningContinuesAfterAStepWithAnotherTargetsPatients(t *testing.T) {
	const few, unstated = "too_few_sites", "unstated_target"
	tumor := client.Profile{CancerType: "SKCM", Biomarkers: profile.SplitBiomarkers("NRAS:Q61R"), ECOG: profile.ECOGHigh}
	// Each key holds the outcomes of only_ecog, any_ecog and parent_type.
	for outcomes, expectedID := range map[[3]string]string{
		{unstated, "ample"}:           "q:any_ecog",
		{unstated, few, "ample"}:      "q:parent_type",
		{unstated, few, few}:          "q:only_ecog",
		{few, unstated, "ample"}:      "q:any_ecog",
		{"no_clear_benefit", "ample"}: "q:only_ecog",
	} {
		result := buildForProfile(t, tumor, map[string]string{"q": few, "q:only_ecog": outcomes[0], "q:any_ecog": outcomes[1], "q:parent_type": outcomes[2]}, false)
		if actual := result.GetClosest().Answer.QueryID; actual != expectedID {
			t.Errorf("outcomes %q: the closest answer is %s, expected %s", outcomes, actual, expectedID)
		}
	}
}

func TestBroaderAnswerDoesNotAdviseTheExactQuery(t *testing.T) {
	for _, level := range []string{"", client.LevelRegimen} {
		tumor := client.Profile{
			CancerType: "NSCLC", Biomarkers: profile.SplitBiomarkers("EGFR:exon19del MET:amp"), Context: profile.SplitBiomarkers("ERBB2:amp"),
			PriorTherapies: []string{"osimertinib"}, TherapyLevel: level,
		}
		outcomes := map[string]string{"q": "too_few_sites", "q:c": "too_few_sites", "q:one_finding": "rule_warnings", "q:one_finding:c": "rule_warnings"}
		result, text := buildForProfile(t, tumor, outcomes, false), &strings.Builder{}
		require.NoError(t, result.WriteText(text))
		for _, actual := range []string{text.String(), result.Summary.Cautions} {
			keepsOtherAdvice := strings.Contains(actual, "Query again with ERBB2")
			if strings.Contains(actual, "Query again with MET") || !strings.Contains(actual, "The exact profile matches MET:amp") || !keepsOtherAdvice {
				t.Errorf("level %q: the text is %q, expected advice to match only ERBB2", level, actual)
			}
		}
	}
}

func TestBroaderAnswerConfirmsASuggestionOnlyByACommonTherapy(t *testing.T) {
	newAnswer := func(level string, leadingSet ...string) *client.Answer {
		return &client.Answer{Profile: client.Profile{TherapyLevel: level}, LeadingSet: leadingSet}
	}
	for index, test := range []struct {
		exact, broader *client.Answer
		expected       bool
	}{
		{newAnswer("", "a"), newAnswer("regimen"), true}, {newAnswer("", "a"), newAnswer("", "b"), true},
		{newAnswer("", "a"), newAnswer("", "b", "a"), false}, {newAnswer("", "a"), newAnswer("regimen", "b"), false}, {newAnswer(""), newAnswer("", "b"), false},
	} {
		if actual := isUnconfirmedBy(test.exact, test.broader); actual != test.expected {
			t.Errorf("case %d: isUnconfirmedBy = %t, expected %t", index, actual, test.expected)
		}
	}
}
