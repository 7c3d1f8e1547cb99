package disclosure

import (
	"slices"
	"strings"
	"testing"

	"tolvera.example/oncopool/internal/method/definition"
	"tolvera.example/oncopool/internal/method/vocabulary"
	"tolvera.example/oncopool/internal/site/cohort"
	"tolvera.example/oncopool/internal/testbed/require"
)

// parseResponders is parseCourses with one outcome, so that a record does not depend on its position.
func parseResponders(lines ...string) []cohort.Course {
	courses := parseCourses(lines...)
	for index := range courses {
		courses[index].Outcomes = cohort.Outcomes{cohort.OutcomeSuccess}
	}
	return courses
}

func buildSuccessor(t *testing.T, previous *Version, input BuildInput) *Version {
	t.Helper()
	if input.Definition == nil {
		input.Definition = testDefinition
	}
	input.Number, input.Previous, input.Key = previous.Number()+1, reopenVersion(t, previous), testKey
	input.OpenEarlier = newAncestorOpener(previous)
	if input.Courses == nil {
		return recordParent(require.Value(Rebuild(input)), previous)
	}
	return recordParent(require.Value(Build(input)), previous)
}

func TestChangedIDDoesNotCountTowardTheDistance(t *testing.T) {
	others := append(repeatCourse("a", 9, "LUAD IV"), "known COAD IV")
	for name, test := range map[string]struct {
		before, after string
		mergedIDs     map[string]string
	}{
		"a link to a new id":       {"old LUAD IV", "new LUAD IV", map[string]string{"old": "new"}},
		"a link to a known id":     {"old LUAD IV", "known LUAD IV", map[string]string{"old": "known"}},
		"a corrected record":       {"old LUAD IV RET:M918T", "new LUAD III RET:M918T", map[string]string{"old": "new"}},
		"a move to a known record": {"old LUAD IV RET:M918T", "known LUAD IV RET:M918T", map[string]string{"old": "known"}},
	} {
		version := buildVersion(t, nil, parseResponders(append(slices.Clone(others), test.before)...))
		courses := parseResponders(append(slices.Clone(others), test.after, "added LUAD III")...)
		for range 2 {
			version = buildSuccessor(t, version, BuildInput{Courses: courses, MergedIDs: test.mergedIDs})
			if packet, _ := version.Release(newProfile("LUAD", "")); packet.PatientCount == 11 {
				t.Errorf("%s: version %d releases the earlier packet with one more patient", name, version.Number())
			}
		}
	}
}

func TestPatientKeepsPacketsAndWithdrawalsUnderEveryID(t *testing.T) {
	formatCourses := func(patientIDs ...string) []cohort.Course {
		lines := repeatCourse("a", 9, "LUAD IV")
		for _, patientID := range patientIDs {
			lines = append(lines, patientID+" LUAD IV RET:M918T")
		}
		return parseResponders(lines...)
	}
	first := buildVersion(t, nil, formatCourses("first"))
	version := buildSuccessor(t, first, BuildInput{Courses: formatCourses("second"), MergedIDs: map[string]string{"first": "second"}})
	version = buildSuccessor(t, version, BuildInput{Courses: formatCourses("third"), MergedIDs: map[string]string{"second": "third"}})
	expected, _ := first.Release(newProfile("LUAD", ""))
	if actual, _ := version.Release(newProfile("LUAD", "")); actual.ReleaseID != expected.ReleaseID {
		t.Errorf("got %+v, expected the packet %+v again", actual, expected)
	}
	for _, patientID := range []string{"first", "second", "third"} {
		withdrawn := buildSuccessor(t, version, BuildInput{Withdrawn: []uint64{GetPseudonym(testKey, patientID)}})
		if withdrawn.PatientCount() != 9 || len(withdrawn.ListWithdrawn()) != 3 {
			t.Errorf("%s: got %d patients and %d withdrawn ids, expected 9 and 3", patientID, withdrawn.PatientCount(), len(withdrawn.ListWithdrawn()))
		}
	}
	if undone := buildSuccessor(t, version, BuildInput{Courses: formatCourses("first", "second")}); undone.PatientCount() != 11 {
		t.Errorf("got %d patients after the merge was undone, expected 11", undone.PatientCount())
	}
}

func TestWithdrawnRecordIsFoundAfterATherapyIsRenamed(t *testing.T) {
	const record = " LUAD IV KRAS:G12C TP53:R273H"
	others := repeatCourse("a", 6, "COAD IV")
	withdrawn := buildSuccessor(t, buildVersion(t, nil, parseExport(others, "old"+record)), BuildInput{Withdrawn: listPseudonyms("old")})
	courses := parseExport(others, "new"+record+",other LUAD IV KRAS:G12C")
	for index := range courses {
		courses[index].Therapy = "platinum_agent"
	}
	draft := require.Value(NewDraft(BuildInput{Number: 3, Previous: withdrawn, Key: testKey, Courses: courses, Definition: parseDefinition("platinum_agent formerly=platinum\n")}))
	if actual := draft.Identities.SimilarIndexes; !slices.Equal(actual, []int{6}) {
		t.Errorf("got the courses %v, expected [6]", actual)
	}
}

func TestWithdrawnRecordIsFoundAfterACancerCodeIsRenamed(t *testing.T) {
	const findings = " IV KRAS:G12C TP53:R273H"
	others := repeatCourse("a", 6, "LUSC IV")
	tree := `{"TISSUE":{"children":{"LUNG":{"children":{"LUSC":{},"NEW":{"history":["LUAD"]}}}}}}`
	renamed := definition.NewDefinition(testDefinition.Therapies, require.Value(vocabulary.LoadVocabulary(strings.NewReader(tree), nil)), "")
	version := buildSuccessor(t, buildVersion(t, nil, parseExport(others, "old LUAD"+findings)), BuildInput{Withdrawn: listPseudonyms("old")})
	version = buildSuccessor(t, version, BuildInput{Definition: renamed})
	for _, export := range []string{"new NEW" + findings, "new NEW" + findings + ",old NEW" + findings} {
		draft := require.Value(NewDraft(BuildInput{Number: 4, Previous: version, Key: testKey, Courses: parseExport(others, export), Definition: renamed}))
		if actual := draft.Identities.SimilarIndexes; !slices.Equal(actual, []int{6}) {
			t.Errorf("%s: got the courses %v, expected [6]", export, actual)
		}
	}
}
