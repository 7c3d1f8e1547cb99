package input

import (
	"fmt"
	"testing"

	"tolvera.example/oncopool/internal/testbed/require"
)

func TestCorrectionKeepsWhatTheTextStates(t *testing.T) {
	for row, expected := range map[Row]string{
		{CancerType: "HRE2-positive breast cancer"}:                  "[HER2-positive breast cancer]",
		{CancerType: "EGRF-mutant lung adenocarcinoma"}:              "[EGFR-mutant lung adenocarcinoma]",
		{CancerType: "XQZW-positive breast cancer"}:                  "[]",
		{CancerType: "lung adenocarcinom"}:                           "[LUAD]",
		{CancerType: "LUAD", PriorTherapies: "pembrolizumb"}:         "[pembrolizumab]",
		{CancerType: "LUAD", PriorTherapies: "paclitaxle; Tagrisso"}: "[paclitaxel; Tagrisso]",
		{CancerType: "LUAD", PriorTherapies: "qwertzuiop"}:           "[]",
	} {
		if actual := fmt.Sprint(newTestParser().ParseRow(row).Problems[0].Suggestions); actual != expected {
			t.Errorf("%+v has the suggestions %s, expected %s", row, actual, expected)
		}
	}
}

func TestCompletionKeepsWhatTheTextStates(t *testing.T) {
	parser := newTestParser()
	for _, text := range []string{"mCRPC", "CRPC", "ES-SCLC", "MIBC", "NMIBC", "lung adenocarcinoma"} {
		completion := CompleteTerm(parser.Definition, "cancer_types", text, "", 1)[0].Value
		actual, expected := parser.ParseRow(Row{CancerType: completion}).Profile, parser.ParseRow(Row{CancerType: text}).Profile
		if actual == nil || !actual.Equal(*expected) {
			t.Errorf("the completion %q of %q gives %#v, expected %#v", completion, text, actual, expected)
		}
	}
}

func TestCommaInADoseSeparatesNoTherapies(t *testing.T) {
	const text = "capecitabine 1,000 mg, letrozole 2,5 mg; FOLFOX6,5-FU"
	require.Equal(t, fmt.Sprintf("%q", SplitTherapies(text)), `["capecitabine 1,000 mg" "letrozole 2,5 mg" "FOLFOX6" "5-FU"]`)
	require.Equal(t, fmt.Sprint(newTestParser().ParseRow(Row{CancerType: "COAD", PriorTherapies: text}).Problems), "[]")
}

func TestRecurrenceAndRiskGroupAreQualifiers(t *testing.T) {
	for row, expected := range map[Row]string{
		{CancerType: "GB", Line: "first recurrence"}:              "GB [recurrent]",
		{CancerType: "CCRCC", Findings: "IMDC intermediate risk"}: "CCRCC [other detail of the diagnosis]",
	} {
		result := newTestParser().ParseRow(row)
		if result.Profile == nil || fmt.Sprint(result.Profile, " ", result.Profile.Qualifiers) != expected {
			t.Errorf("%+v gives %+v, expected %s", row, result, expected)
		}
	}
}

func TestCommaInParenthesesSeparatesNoTherapies(t *testing.T) {
	const text = "neoadjuvant (docetaxel (Taxotere), carboplatin; trastuzumab), lapatinib (stopped, tucatinib"
	require.Equal(t, fmt.Sprintf("%q", SplitTherapies(text)), `["neoadjuvant (docetaxel (Taxotere), carboplatin; trastuzumab)" "lapatinib (stopped" "tucatinib"]`)
}
