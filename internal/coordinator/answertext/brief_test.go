package answertext

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"

	"tolvera.example/oncopool/client"
	"tolvera.example/oncopool/internal/method/profile"
	"tolvera.example/oncopool/internal/testbed/require"
)

// newOptionsAnswer has two options and a failed therapy. Each figure with CountOnly has the rate 77%.
func newOptionsAnswer() *client.Answer {
	few := client.Figures{ResponseRate: 0.77, Lower: 0.77, Upper: 0.77, PatientCount: 5, CountOnly: true}
	many := client.Column{
		Figures: client.Figures{ResponseRate: 0.6, Lower: 0.42, Upper: 0.75, PatientCount: 85},
		Curve:   []client.CurvePoint{{Month: 3, Rate: 0.8}, {Month: 6, Rate: 0.6}, {Month: 12, Rate: 0.3}}, MedianMonths: 8,
	}
	own := client.Profile{CancerType: "NSCLC", Line: 2, Biomarkers: profile.SplitBiomarkers("EGFR:L858R")}
	return &client.Answer{
		Profile: client.Profile{CancerType: "LUAD", Line: 2, Biomarkers: own.Biomarkers},
		Status:  "insufficient_evidence", Message: "insufficient evidence, escalate", Reasons: []string{"no_clear_benefit"},
		Headline:   "No therapy is shown to be better than the usual alternatives; the options are alpha and beta.",
		LeadingSet: []string{}, Options: []string{"alpha", "beta"},
		NotMatched: []string{"prior therapy: gamma", "context: TP53:R273H", "cancer type: LUAD"},
		Strata: []client.Stratum{
			{Role: client.RoleOwn, Used: true, Profile: own},
			{Role: client.RoleBorrowed, Used: true, Profile: client.Profile{CancerType: "NSCLC", Line: 2}},
		},
		Unranked: []client.RankedTherapy{
			{
				Therapy: "alpha", Reason: "no_clear_benefit", ResponseRate: 0.6, InLine: &many, WithFinding: &client.Column{Figures: few},
				OtherEndpoints: []client.EndpointFigures{{Endpoint: client.EndpointAlive, Figures: few}},
				Note:           "alpha: It can harm the heart. It can harm the heart.",
			},
			{Therapy: "beta", Reason: "no_clear_benefit", ResponseRate: 0.77, CountOnly: true, InLine: &client.Column{Figures: few}},
			{Therapy: "gamma", Reason: "failed", ResponseRate: 0.6, InLine: &many},
		},
	}
}

func formatAnswer(t *testing.T, answer *client.Answer) string {
	var text strings.Builder
	require.NoError(t, Write(&text, answer))
	return text.String()
}

func TestOptionsWithoutALeaderAreAUsableResult(t *testing.T) {
	answer := newOptionsAnswer()
	view := NewView(answer)
	require.Equal(t, view.Brief.Verdict, VerdictOptions)
	require.Equal(t, view.Summary, "No therapy is shown to be better than the usual alternatives")
	text := formatAnswer(t, answer)
	for _, expected := range []string{
		"60% (42-75%), ~85 patients, median 8 mo", "Matched:     NSCLC, EGFR:L858R, line 2", "already failed: gamma",
		"Not matched: TP53:R273H; the subtype LUAD; prior therapies: gamma", "In this line: line 2; with or without EGFR:L858R",
	} {
		if !strings.Contains(text, expected) {
			t.Errorf("expected %q in:\n%s", expected, text)
		}
	}
	if view.CanBroaden || strings.Contains(text, "escalate") || strings.Contains(text, "expert review") {
		t.Errorf("the options are presented as an escalation:\n%s", text)
	}
}

func TestNoTextHasTheRateOfASmallCount(t *testing.T) {
	answer := newOptionsAnswer()
	view := NewView(answer)
	texts := []string{formatAnswer(t, answer), string(require.Value(json.Marshal(view.Brief)))}
	for _, row := range view.Unranked {
		texts = append(texts, row.ListCells()...)
	}
	if text := strings.Join(texts, "\n"); strings.Contains(text, "77") || !strings.Contains(text, "~5 patients") {
		t.Errorf("expected only the count of each small figure in:\n%s", text)
	}
}

func TestEscalationOfAConsultationNamesItsCauseAndNoBroaderProfile(t *testing.T) {
	answer := newOptionsAnswer()
	answer.Options = nil
	answer.Unranked = nil
	answer.Reasons = []string{"budget_exhausted", "too_few_sites"}
	answer.Headline = "Insufficient evidence, escalate: too few sites were heard."
	text := formatAnswer(t, answer)
	if !strings.Contains(text, "insufficient evidence, escalate: too few sites were heard\n") || strings.Contains(text, "broader") {
		t.Errorf("the text is:\n%s", text)
	}
}

func TestEachWarningHasOnePositionAndTheCaveatsAreShort(t *testing.T) {
	answer := newOptionsAnswer()
	answer.Warnings = []client.Warning{
		{Code: "life_tables_missing", Message: "Some sites sent no life table."},
		{Code: "caution", Therapy: "alpha", Message: "alpha: It can harm the heart. It can harm the liver."},
		{Code: "resistance_variant", Therapy: "beta", Message: "The finding resists beta."},
		{Code: "prerequisite_not_met", Therapy: "gamma", Message: "The tumor lacks what gamma needs."},
		{Code: "finding_needed", Therapy: "delta", Gene: "ALK or ROS1", Message: "Enter the result for ALK or ROS1."},
		{Code: "finding_needed", Therapy: "epsilon", Gene: "ALK", Message: "Enter the result for ALK."},
		{Code: "a_later_code", Message: "A later release warns."},
	}
	for index := range 4 {
		name := fmt.Sprint("standard", index)
		message := "The finding has a standard therapy, such as " + name + ", and the ranking includes none."
		answer.Warnings = append(answer.Warnings, client.Warning{Code: "unlisted_standard", Therapy: name, Message: message})
	}
	view := NewView(answer)
	if count := len(strings.Fields(strings.Join(view.Caveats, " "))); count > MaxCaveatWordCount || len(view.Caveats) != 3 {
		t.Errorf("the caveats %q have %d words", view.Caveats, count)
	}
	require.Equal(t, view.Caveats[0], "A later release warns.")
	require.Equal(t, view.Brief.Rows[0].Note, "alpha: It can harm the heart. It can harm the liver.")
	if !slices.Contains(view.Brief.FurtherCaveats, "The options can depend on ALK, ROS1: enter each result.") {
		t.Errorf("the further caveats are %q", view.Brief.FurtherCaveats)
	}
	text := formatAnswer(t, answer)
	for _, warning := range answer.Warnings {
		require.Equal(t, strings.Count(text, warning.Message), 1)
	}
}

func TestStandardThatTheHeadlineCallsForStandsBesideTheOptions(t *testing.T) {
	answer := newOptionsAnswer()
	answer.Unranked[2].Reason = "few_patients"
	answer.Headline = "No therapy is suggested: EGFR:L858R calls for gamma, which too few comparable patients received."
	answer.Warnings = []client.Warning{{Code: client.WarningTherapyNeedsPatients, Therapy: "gamma", Message: "Too few."}}
	view := NewView(answer)
	if brief := view.Brief; brief.Verdict != VerdictUndecided || len(brief.Rows) != 3 || brief.NextStep == "" || len(view.Caveats) > 0 {
		t.Errorf("the brief is %+v, and the caveats are %q", brief, view.Caveats)
	}
}

func TestAnswerWithoutAnOptionShowsWhyTheCommonestTherapiesDoNotSuit(t *testing.T) {
	answer := newOptionsAnswer()
	answer.Options = []string{}
	answer.Headline = "No therapy is suggested: none that comparable patients commonly received suits this patient."
	answer.Unranked[0].Reason = "objection"
	answer.Unranked[1].Reason = "unlisted_regimens"
	rows := NewView(answer).Brief.Rows
	if len(rows) != 2 || rows[0].Standing != "not suitable" || rows[0].Note == "" || rows[1].Standing != "already failed" {
		t.Errorf("the rows are %+v, expected alpha and gamma with their causes", rows)
	}
}

func TestVariantThatIsMatchedByItsClassIsNotCalledUnmatched(t *testing.T) {
	answer := newOptionsAnswer()
	answer.Strata[0].Profile.Biomarkers = profile.SplitBiomarkers("ALK:fusion")
	answer.NotMatched = []string{"brain metastases", "context: ALK:EML4::ALK"}
	require.Equal(t, NewView(answer).Brief.NotMatched, "brain metastases; the exact form ALK:EML4::ALK")
}

func TestLineColumnNamesThePerformanceStatusThatItDoesNotMatch(t *testing.T) {
	answer := newOptionsAnswer()
	answer.Strata[0].Profile.ECOG = "2+"
	brief := NewView(answer).Brief
	require.Equal(t, brief.Columns[1].Description,
		"line 2; with or without EGFR:L858R, unless the therapy depends on that; any ECOG")
	require.Equal(t, brief.Matched.ECOG, "2+")
}

func TestPerformanceStatusIsNotMatchedIfEveryRateIsBorrowed(t *testing.T) {
	answer := newOptionsAnswer()
	answer.Strata[0].Profile = client.Profile{CancerType: "NSCLC", Line: 2, ECOG: "2+"}
	answer.Unranked[0].WithFinding = nil
	answer.NotMatched = []string{"cancer type: LUAD"}
	brief := NewView(answer).Brief
	require.Equal(t, brief.Matched.String()+" | "+brief.NotMatched, "NSCLC, line 2 | ECOG 2+; the subtype LUAD")

	answer.Strata[1].Used = false
	brief = NewView(answer).Brief
	require.Equal(t, brief.Matched.ECOG, "2+")
	require.Equal(t, brief.NotMatched, "the subtype LUAD")
}
