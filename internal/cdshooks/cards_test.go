package cdshooks

import (
	"strings"
	"testing"

	"tolvera.example/oncopool/client"
	"tolvera.example/oncopool/internal/method/profile"
)

func TestCardOfAConsultationHasItsOptionsAndWhatWasMatched(t *testing.T) {
	few := &client.Column{Figures: client.Figures{ResponseRate: 0.77, PatientCount: 5, CountOnly: true}}
	many := &client.Column{Figures: client.Figures{ResponseRate: 0.6, Lower: 0.4, Upper: 0.8, PatientCount: 85}}
	patient := client.Profile{CancerType: "LUAD", Biomarkers: profile.SplitBiomarkers("KRAS:G12D")}
	longName := strings.Repeat("beta + ", 20) + "beta"
	longWarning := strings.Repeat("word ", 45) + "ends."
	answer := &client.Answer{
		Profile: patient, Headline: "No therapy is shown to be better than the usual alternatives; the options are two.",
		Reasons: []string{"no_clear_benefit"}, Options: []string{"alpha", longName}, NotMatched: []string{"cancer type: LUAD"},
		Strata: []client.Stratum{{Profile: client.Profile{CancerType: "NSCLC", Biomarkers: patient.Biomarkers}}},
		Unranked: []client.RankedTherapy{
			{Therapy: "alpha", WithFinding: few, InLine: many, Note: "alpha needs a result."},
			{Therapy: longName, ResponseRate: 0.77, CountOnly: true, InLine: few},
			{Therapy: "gamma", Reason: "failed", InLine: many},
		},
		Warnings: []client.Warning{{Code: "ambiguous_code", Message: longWarning}},
	}
	result := newAnswerCard("", tumor{profile: patient, unreadItems: []string{"a drug"}}, networkResult{answer: answer})
	if !strings.HasPrefix(result.Summary, "Options without a winner: alpha; ") || !strings.Contains(result.Summary, "Check the chart") {
		t.Errorf("the summary is %q", result.Summary)
	}
	detail := strings.ReplaceAll(result.Detail, `\`, "")
	for _, expected := range []string{
		"| alpha | option | ~5 patients | 60% (40-80%), ~85 patients | alpha needs a result. |", longWarning,
		"**Matched on** NSCLC, KRAS:G12D", "**Not matched** the subtype LUAD", "**Not read, and can bar a therapy** a drug",
	} {
		if !strings.Contains(detail, expected) {
			t.Errorf("expected %q in:\n%s", expected, detail)
		}
	}
	if strings.Contains(detail, "77") || strings.Contains(detail, "gamma") {
		t.Errorf("the card has the rate of a small count, or a therapy that is no option:\n%s", detail)
	}
}
