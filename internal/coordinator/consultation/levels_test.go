package consultation

import (
	"fmt"
	"maps"
	"testing"

	"tolvera.example/oncopool/client"
	"tolvera.example/oncopool/internal/method/definition"
	"tolvera.example/oncopool/internal/method/profile"
	"tolvera.example/oncopool/internal/testbed/require"
)

var regimenProfile = client.Profile{CancerType: "LUAD", After: "osimertinib", TherapyLevel: client.LevelRegimen}

func TestRegimensLeadOnlyWithEnoughPatients(t *testing.T) {
	const few = "too_few_sites"
	// Each key holds the outcomes by regimen and by class: of the exact profile, of its parent type, and of any history.
	for outcomes, expected := range map[[6]string]string{
		{"ample", "ample"}:                            "q q:c false",
		{"taxane", "ample"}:                           "q:c q false",
		{"taxane", "partner_not_ranked"}:              "q q:c false",
		{client.WarningTherapyNeedsPatients, "ample"}: "q:c q false",
		{"evidence_coverage", "ample"}:                "q:c q false",
		{"ample", ""}:                                 "q  true",
		{few, few, few, "taxane"}:                     "q:parent_type:c q:parent_type false",
		{few, few, few, few, "ample", "ample"}:        "q:any_history q:any_history:c false",
		{few, client.WarningDimensionNotRecorded, "", "", "ample", "ample"}: "q:any_history q:any_history:c false",
		// Sites that have not imported since an upgrade can answer only by class, and without the earlier therapy.
		{"unavailable", "unavailable", "", "", "unavailable", "ample"}:                                  "q:any_history:c q:any_history false",
		{few, few, "unavailable", "unavailable", "unavailable", "ample"}:                                "q:any_history:c q:any_history false",
		{"dimension_needs_import", "dimension_needs_import", "", "", "dimension_needs_import", "ample"}: "q:any_history:c q:any_history false",
		{"failing_disk", "failing_disk", "", "", "ample", "ample"}:                                      "q:c q false",
		{"offline", "offline", "", "", "ample", "ample"}:                                                "q:c q false",
	} {
		result := buildForProfile(t, regimenProfile, map[string]string{
			"q": outcomes[0], "q:c": outcomes[1], "q:parent_type": outcomes[2], "q:parent_type:c": outcomes[3],
			"q:any_history": outcomes[4], "q:any_history:c": outcomes[5],
		}, false)
		closest := result.GetClosest()
		if actual := fmt.Sprintf("%s %s %v", closest.Answer.QueryID, closest.OtherLevelID, result.IsIncomplete); actual != expected {
			t.Errorf("outcomes %q give %q, expected %q", outcomes, actual, expected)
		}
		if result.Summary.QueryID != "q" || !result.Profile.Equal(regimenProfile) {
			t.Errorf("outcomes %q: the consultation has the id %q and the profile %s", outcomes, result.Summary.QueryID, result.Profile)
		}
	}
}

func TestClassesLeadIfMostCoursesAreUnlisted(t *testing.T) {
	classes := &client.Answer{Ranking: []client.RankedTherapy{{Therapy: "taxane", PatientCount: 500}}}
	for otherCount, expected := range map[int]bool{90: true, 400: false} {
		regimens := &client.Answer{
			Ranking:  []client.RankedTherapy{{Therapy: "docetaxel", PatientCount: 100}},
			Unranked: []client.RankedTherapy{{Therapy: "other", Reason: "unlisted_regimens", PatientCount: otherCount}},
		}
		if actual := prefersRegimens(regimens, classes); actual != expected {
			t.Errorf("with %d other courses, prefersRegimens is %v", otherCount, actual)
		}
	}
}

func TestClassLevelIDsParseAndFit(t *testing.T) {
	const maxExactIDLength, maxQueryIDLength = 90, 128
	for _, name := range definition.RelaxationNames {
		for _, endpoint := range profile.Endpoints {
			suffix := idSeparator + name + classSuffix + idSeparator + string(endpoint)
			exactID, stepName, parsedEndpoint := ParseDerivedID("q" + suffix)
			if exactID != "q" || stepName != name || parsedEndpoint != endpoint || !IsClassLevelID("q"+suffix) {
				t.Errorf("%s is parsed as %q, %q and %q", suffix, exactID, stepName, parsedEndpoint)
			}
			if maxExactIDLength+len(suffix) > maxQueryIDLength {
				t.Errorf("%s is too long", suffix)
			}
		}
	}
}

func TestThinAnswerIsKeptIfTheNextStepCannotRank(t *testing.T) {
	tumor := regimenProfile
	tumor.Biomarkers = profile.SplitBiomarkers("CD274:high EGFR:L858R")
	result := buildForProfile(t, tumor, map[string]string{
		"q": "taxane", "q:c": "taxane", "q:no_test_result": "failed", "q:no_test_result:c": "failed", "q:parent_type": "ample", "q:parent_type:c": "ample",
	}, false)
	require.Equal(t, result.GetClosest().Answer.QueryID, "q:c")
}

func TestSmallRegimenRowsAreAskedWithoutTheTestResult(t *testing.T) {
	for _, test := range []struct{ findings, outcome, expectedID string }{
		{"CD274:high EGFR:L858R", "taxane", "q:no_test_result"},
		{"CD274:high EGFR:L858R", "ample", "q"},
		{"ALK:negative EGFR:wildtype", "taxane", "q:c"},
	} {
		tumor := regimenProfile
		tumor.Biomarkers = profile.SplitBiomarkers(test.findings)
		result := buildForProfile(t, tumor, map[string]string{"q": test.outcome, "q:c": test.outcome, "q:no_test_result": "ample", "q:no_test_result:c": "ample"}, false)
		if actual := result.GetClosest().Answer.QueryID; actual != test.expectedID {
			t.Errorf("%+v: the closest answer is %s", test, actual)
		}
	}
}

func TestOtherEndpointsChooseTheLevelIfTheQueriedOneHasNoFigures(t *testing.T) {
	const few = client.WarningEndpointPartlyRecorded
	tumor := client.Profile{CancerType: "GB", Line: 1, TherapyLevel: client.LevelRegimen}
	for _, test := range []struct {
		// figures holds the outcomes of the queries that have figures.
		figures map[string]string
		// expected has the closest answer, its other level, its last endpoint's query and the ids of the consultation.
		expected string
	}{
		{map[string]string{"q:alive_12m": "ample"}, "q q:c q:alive_12m [q q:any_line:c]"},
		{map[string]string{"q:alive_12m": "ample", "q:c:alive_12m": "taxane"}, "q q:c q:alive_12m [q q:any_line:c]"},
		{map[string]string{"q:alive_12m": "taxane", "q:c:alive_12m": "ample"}, "q:c q q:c:alive_12m [q:c q:any_line:c]"},
		{map[string]string{"q:c": "taxane", "q:alive_12m": "ample"}, "q:c q q:c:alive_12m [q:c]"},
		{map[string]string{"q:any_line:alive_12m": "ample"}, "q:any_line q:any_line:c q:any_line:alive_12m [q:c q:any_line]"},
		{map[string]string{}, "q:c q q:c:alive_12m [q:c q:any_line:c]"},
	} {
		outcomes := map[string]string{}
		for _, queryID := range []string{"q", "q:c", "q:any_line", "q:any_line:c"} {
			outcomes[queryID], outcomes[queryID+":no_next_treatment_6m"], outcomes[queryID+":alive_12m"] = few, "too_few_sites", "too_few_sites"
		}
		maps.Copy(outcomes, test.figures)
		result := buildForProfile(t, tumor, outcomes, true)
		closest := result.GetClosest()
		actual := fmt.Sprint(closest.Answer.QueryID, " ", closest.OtherLevelID, " ", closest.Endpoints.Columns[2].QueryID, " ", result.ListQueryIDs())
		if actual != test.expected || closest.hasFigures() != (len(test.figures) > 0) || result.IsIncomplete {
			t.Errorf("the figures %v give %q, expected %q; notes %q", test.figures, actual, test.expected, result.Notes)
		}
	}
}
