package importer

import (
	"strings"
	"testing"

	fhir "tolvera.example/oncopool/internal/ingest/mcode/mcodetest"
	"tolvera.example/oncopool/internal/testbed/require"
)

func TestKnownIssueEarlyStageSiteWithoutDeaths(t *testing.T) {
	text := newDatedFile("start_day,death_day,last_contact_day", strings.Fields(strings.Repeat("0,,100 0,,500 ", minUnverifiedAliveCount-1))...)
	result, err := readCaseText(t, strings.ReplaceAll(text, ",IV,", ",III,"), "")
	require.NoError(t, err)
	require.KnownIssue(t, NewReport(result).Endpoints[aliveIndex].IsWithheld, true, false)
}

func TestKnownIssueCommentOnATargetDropsItsCourse(t *testing.T) {
	comment := fhir.NewObservation("", "2020-01-05", "", "The block has enough tumor for EGFR mutation testing").With("code", fhir.Object{"text": "Comment"})
	result, err := readResources(t, comment, fhir.NewAdministration("2020-01-10", "erlotinib"), response)
	require.NoError(t, err)
	require.KnownIssue(t, len(result.Courses), 1, 0)
}

func TestKnownIssueDeniedBrandDropsItsBiosimilar(t *testing.T) {
	result, err := readCaseText(t, "patient_id,cancer_type,stage,line,biomarkers,regimen,outcome\na,COAD,IV,1,,FOLFOX + Mvasi; Avastin not given,PR\n", "")
	require.NoError(t, err)
	require.KnownIssue(t, strings.Contains(strings.Join(result.Courses[0].Drugs, "+"), "oxaliplatin"), true, false)
}

func TestKnownIssueGenePairDropsATargetedCourse(t *testing.T) {
	result, err := readResources(t, fhir.NewVariant("2020-01-05", "CDKN2A/B", "loss"), fhir.NewAdministration("2020-01-10", "erlotinib"), response)
	require.NoError(t, err)
	require.KnownIssue(t, len(result.Courses), 1, 0)
}

func TestKnownIssueUnlistedDenialCountsItsRegimen(t *testing.T) {
	result, err := readCaseText(t, "patient_id,cancer_type,stage,line,biomarkers,regimen,outcome\na,COAD,IV,1,,FOLFOX; rescinded,PR\n", "")
	require.NoError(t, err)
	require.KnownIssue(t, strings.Contains(strings.Join(result.Courses[0].Drugs, "+"), "oxaliplatin"), false, true)
}

func TestKnownIssueOmittedDrugDropsItsWholeRegimen(t *testing.T) {
	result, err := readCaseText(t, "patient_id,cancer_type,stage,line,biomarkers,regimen,outcome\na,COAD,IV,1,,FOLFOX x12; oxaliplatin omitted due to neuropathy,PR\n", "")
	require.NoError(t, err)
	require.KnownIssue(t, strings.Contains(strings.Join(result.Courses[0].Drugs, "+"), "fluorouracil"), true, false)
}
