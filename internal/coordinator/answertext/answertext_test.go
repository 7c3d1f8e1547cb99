package answertext

import (
	"fmt"
	"strings"
	"testing"

	"tolvera.example/oncopool/client"
)

func checkText(t *testing.T, answer *client.Answer, expectedParts ...string) string {
	t.Helper()
	var text strings.Builder
	if err := Write(&text, answer); err != nil {
		t.Fatal(err)
	}
	for _, expected := range expectedParts {
		if !strings.Contains(text.String(), expected) {
			t.Errorf("text lacks %q:\n%s", expected, text.String())
		}
	}
	return text.String()
}

func TestSuggestionShowsIntervalsTiesAndWarnings(t *testing.T) {
	checkText(t, &client.Answer{
		Profile: client.Profile{CancerType: "LUAD", Line: 2, Context: []client.Biomarker{{Gene: "TP53"}}},
		Ranking: []client.RankedTherapy{
			{Therapy: "a", ResponseRate: 0.6, Lower: 0.4, Upper: 0.8, PatientCount: 40, SiteCount: 7},
			{Therapy: "b", ResponseRate: 0.56, Lower: 0.52, Upper: 1, PatientCount: 5, SiteCount: 2, TiedWithLeader: true},
			{Therapy: "c", ResponseRate: 0, Lower: 0, Upper: 0.08, PatientCount: 90, SiteCount: 9},
		},
		Warnings: []client.Warning{{Message: "b has already failed"}},
	},
		"Profile:  LUAD, line 2\nContext:  TP53",
		"1=    a        60%   40-80%        ~40       7      unknown   |          -----o-----     |\n",
		"1=    b        56%   52-100%       ~5        2      unknown   |             -o-----------|\n",
		"3     c        0%    0-8%          ~90       9      unknown   |o--                       |\n",
		"Warning: b has already failed")
}

func TestOffsetNoticeRequiresUnheardHolder(t *testing.T) {
	for _, mayHoldCases := range []bool{false, true} {
		text := checkText(t, &client.Answer{Ranking: []client.RankedTherapy{{Therapy: "a"}}, Refused: []client.UnheardSite{{MayHoldCases: mayHoldCases}}})
		if strings.Contains(text, client.OffsetNotice) != mayHoldCases {
			t.Errorf("may_hold_cases is %t, expected the offset notice only if it is true:\n%s", mayHoldCases, text)
		}
	}
}

func TestEscalationNamesMissingHoldersFirst(t *testing.T) {
	answer := &client.Answer{
		Message: "insufficient evidence, escalate", Reasons: []string{"evidence_coverage"},
		Included: []client.IncludedSite{{}},
		Coverage: client.Coverage{Site: 0.29, Evidence: 0.899, RequiredSite: 0.8, RequiredEvidence: 0.9},
	}
	for index := range 11 {
		answer.Missing = append(answer.Missing, client.UnheardSite{Site: fmt.Sprint("s", index), Reason: "offline", MayHoldCases: index == 10})
	}
	checkText(t, answer, "insufficient evidence, escalate\n  evidence_coverage: Sites that were not heard",
		"Sites heard: 29%; below the 80% required\nPatient coverage: about 89%; below the 90% required", "Ask again",
		"Offline (may hold matching cases): s10\n  Offline (could not have contributed): s0, s1, s2, s3, s4, s5, s6, s7 and 2 more")
}

func TestControlCharactersAreReplaced(t *testing.T) {
	if text := checkText(t, &client.Answer{Message: "a\x1b[2Jb\u009b\r"}, "[2Jb"); strings.ContainsAny(text, "\x1b\u009b\r") {
		t.Errorf("text holds a control character: %q", text)
	}
}
