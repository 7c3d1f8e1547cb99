package disclosure

import (
	"strings"
	"testing"

	"tolvera.example/oncopool/internal/testbed/require"
)

// measureDistance imports exports in turn, and returns the distance between the packets of the first and the last if "new" is the patient "old".
func measureDistance(t *testing.T, exports ...string) int {
	others := append(repeatCourse("a", 9, "LUAD IV"), repeatCourse("b", 6, "LUAD III")...)
	courses := parseExport(others, exports[0])
	version := buildVersion(t, nil, courses)
	sent := listIncluded(version, courses, 0)
	for _, export := range exports[1:] {
		courses = parseExport(others, export)
		version = buildSuccessor(t, version, BuildInput{Courses: courses})
	}
	included := listIncluded(version, courses, 0)
	if len(included) < len(others)-minDistance {
		t.Errorf("the last packet has only the patients %v", included)
	}
	return countDifferentPatients(sent, included, "old", "new")
}

func TestGuardFollowsAChangedIDToSupersededPackets(t *testing.T) {
	const three = "x LUAD I,y LUAD I,z LUAD I"
	// The last export has the patients of the first, and one more.
	for name, exports := range map[string][]string{
		"the id comes in a later import": {"old LUAD II", three, "new LUAD II,added LUAD III"},
		"the packet was superseded":      {"old LUAD IV", "old LUAD IV," + three, "new LUAD IV,added LUAD III"},
		"the id changed earlier":         {"old LUAD IV", "old LUAD IV," + three, "new LUAD IV," + three, "new LUAD IV,added LUAD III"},
		"the id changed twice":           {"old LUAD IV", "old LUAD IV," + three, "next LUAD IV," + three, "new LUAD IV," + three, "new LUAD IV,added LUAD III"},
		"the id was merged":              {"old LUAD II,new COAD IV", "old LUAD II,new COAD IV," + three, "new LUAD II,new COAD IV,added LUAD III"},
	} {
		if distance := measureDistance(t, exports...); distance > 0 && distance < minDistance {
			t.Errorf("%s: the packets differ in %d patients", name, distance)
		}
	}
}

// The exports are also those of a site that lost one patient and gained two.
func TestKnownIssueGuardMissesAChangedID(t *testing.T) {
	require.KnownIssue(t, measureDistance(t, "old LUAD II", "new LUAD I,added LUAD III") >= minDistance, true, false)
}

// countReturned withdraws the patient "old" of the first export, and returns the number of ids at which the import of the last one stops.
func countReturned(t *testing.T, exports ...string) int {
	others := append(repeatCourse("a", 6, "COAD IV"), repeatCourse("b", 2, "COAD III APC")...)
	version := buildSuccessor(t, buildVersion(t, nil, parseExport(others, exports[0])), BuildInput{Withdrawn: listPseudonyms("old")})
	for _, export := range exports[1:] {
		version = buildSuccessor(t, version, BuildInput{Courses: parseExport(others, export)})
	}
	return len(version.ListReturnedCourses())
}

func TestImportStopsAtTheDistinctiveRecordOfAWithdrawnPatient(t *testing.T) {
	const record, other = " LUAD IV KRAS:G12C TP53:R273H", "other COAD IV"
	changed := strings.Replace(record, "R273H", "R175H", 1)
	for name, test := range map[string]struct {
		exports  []string
		expected int
	}{
		"a copy beside the old id":            {[]string{"old" + record, "old" + record + ",new" + record}, 1},
		"a changed record in a later import":  {[]string{"old" + record, other, "new" + changed}, 1},
		"a confirmed copy in the next import": {[]string{"old" + record, "old" + record + ",new" + record, "old" + record + ",new" + record + "," + other}, 0},
		"a similar record beside the old id":  {[]string{"old" + record, "old" + record + ",new" + changed}, 0},
		"a record that others have too":       {[]string{"old" + record + ",twin" + record, "old" + record + ",twin" + record + ",new" + record}, 0},
		"a record as short as two equal ones": {[]string{"old LUAD IV APC", "old LUAD IV APC,new LUAD IV APC"}, 0},
		"half of a record with common terms":  {[]string{"old" + record + ",twin" + changed, "twin" + changed + "," + other, "twin" + changed + ",new" + changed + " APC"}, 0},
		"one rare finding in a later import":  {[]string{"old" + record + " EGFR:L858R", other, "new BRCA II KRAS:G12C"}, 0},
	} {
		if actual := countReturned(t, test.exports...); actual != test.expected {
			t.Errorf("%s: the import stops at %d ids, expected %d", name, actual, test.expected)
		}
	}
}

func TestImportAcceptsAsMuchOfAWithdrawnRecordAsOtherPatientsShare(t *testing.T) {
	const (
		withdrawn = "old LUAD IV KRAS:G12C TP53:R273H,"
		pair      = "x BRCA II PIK3CA:H1047R NRAS:Q61K IDH1:R132H,y BRCA II PIK3CA:H1047R NRAS:Q61K JAK2:V617F"
	)
	for record, expected := range map[string]int{
		"new LUAD IV KRAS:G12C TP53:R175H":     0,
		"new LUAD IV KRAS:G12C TP53:R273H":     1,
		"new LUAD IV KRAS:G12C TP53:R273H APC": 1,
	} {
		if actual := countReturned(t, withdrawn+pair, pair, pair+","+record); actual != expected {
			t.Errorf("%s: the import stops at %d ids, expected %d", record, actual, expected)
		}
	}
}

// The exports are also those of a site that gained a patient.
func TestKnownIssueWithdrawnPatientReturnsUnderANewID(t *testing.T) {
	require.KnownIssue(t, countReturned(t, "old COAD IV", "old COAD IV,new COAD IV"), 1, 0)
}

// The new patient is another person, but the exports are also those of a withdrawn patient with a new id and a corrected finding.
func TestKnownIssueSimilarPatientStopsAnImport(t *testing.T) {
	require.KnownIssue(t, countReturned(t, "old LUAD IV KRAS:G12C TP53:R273H", "new LUAD IV KRAS:G12C STK11"), 0, 1)
}
