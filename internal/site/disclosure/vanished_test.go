package disclosure

import (
	"strings"
	"testing"

	"tolvera.example/oncopool/internal/site/cohort"
	"tolvera.example/oncopool/internal/testbed/require"
)

// parseExport is parseResponders for comma-separated lines. A line that ends in " @2" is a second-line course.
func parseExport(others []string, text string) []cohort.Course {
	courses := parseResponders(others...)
	for line := range strings.SplitSeq(text, ",") {
		line, isSecondLine := strings.CutSuffix(line, " @2")
		course := parseResponders(line)[0]
		if course.Line = 1; isSecondLine {
			course.Line = 2
		}
		courses = append(courses, course)
	}
	return courses
}

func listPseudonyms(patientIDs string) (pseudonyms []uint64) {
	for patientID := range strings.FieldsSeq(patientIDs) {
		pseudonyms = append(pseudonyms, GetPseudonym(testKey, patientID))
	}
	return pseudonyms
}

// countDifferentPatients compares two lists of ids, in which newID stands for oldID.
func countDifferentPatients(before, after []string, oldID, newID string) (count int) {
	isDifferent := map[string]bool{}
	for _, patientID := range before {
		if patientID == oldID {
			patientID = newID
		}
		isDifferent[patientID] = true
	}
	for _, patientID := range after {
		isDifferent[patientID] = !isDifferent[patientID]
	}
	for _, value := range isDifferent {
		if value {
			count++
		}
	}
	return count
}

func listIncluded(version *Version, courses []cohort.Course, line int) []string {
	var patientIDs []string
	for _, course := range courses {
		patientIDs = append(patientIDs, course.PatientID)
	}
	asked := newProfile("LUAD", "")
	asked.Line = line
	return version.NewMembership(patientIDs...).ListIncluded(asked)
}

// importStep builds the successor of previous from others and a step "COURSES / DECLARATION ...". A declaration is "old=new", "old=deleted",
// "old=uncounted" or "removals". The step "withdraw" withdraws the patient "old". It also returns why an import would stop, or "".
func importStep(t *testing.T, previous *Version, others []string, step string) (_ *Version, _ []cohort.Course, refusal string) {
	t.Helper()
	if step == "withdraw" {
		return buildSuccessor(t, previous, BuildInput{Withdrawn: listPseudonyms("old")}), nil, ""
	}
	export, declarations, _ := strings.Cut(step, " / ")
	input := BuildInput{Number: 1, Courses: parseExport(others, export), Definition: testDefinition, Key: testKey, MergedIDs: map[string]string{}}
	if previous != nil {
		input.Number, input.Previous, input.OpenEarlier = previous.Number()+1, reopenVersion(t, previous), newAncestorOpener(previous)
	}
	for declaration := range strings.FieldsSeq(declarations) {
		switch patientID, target, _ := strings.Cut(declaration, "="); target {
		case "":
			input.Declarations.AreRemovalsConfirmed = true
		case "deleted":
			input.Declarations.DeletedIDs = []string{patientID}
		case "uncounted":
			input.Declarations.UncountedIDs = []string{patientID}
		default:
			input.MergedIDs[patientID] = target
		}
	}
	draft := require.Value(NewDraft(input))
	switch check := draft.Identities; {
	case len(check.SimilarIndexes) > 0:
		refusal = "similar " + input.Courses[check.SimilarIndexes[0]].PatientID
	case check.UndeclaredWithdrawnCount > 0:
		refusal = "withdrawn"
	case len(check.Undeclared) > 0:
		refusal = "undeclared"
	}
	return recordParent(require.Value(draft.BuildVersion(t.Context(), nil)), previous), input.Courses, refusal
}

func TestImportStopsUntilAVanishedIDIsDeclared(t *testing.T) {
	const record, known = " LUAD IV KRAS:G12C TP53:R273H", "known COAD IV"
	const first, withdrawn = known + ",old" + record + "|", known + ",old" + record + "|withdraw|"
	others := append(repeatCourse("a", 6, "COAD IV"), repeatCourse("b", 2, "COAD III APC")...)
	for name, test := range map[string]struct{ steps, expected string }{
		"an ordinary refresh":            {first + known + ",known LUAD I,old LUAD III,new COAD IV", ""},
		"a removal alone":                {first + known, ""},
		"a new id with any record":       {first + known + ",new BRCA I", "undeclared"},
		"a known id gains a course":      {first + known + ",known BRCA I", "undeclared"},
		"the new id comes later":         {first + known + "|" + known + ",new BRCA I", "undeclared"},
		"the old id returns":             {first + known + "|" + known + ",old LUAD I,new BRCA I", ""},
		"a declared merge":               {first + known + ",new BRCA I / old=new", ""},
		"a merge into an absent id":      {first + known + ",new BRCA I / old=nwe", "undeclared"},
		"a deletion is declared once":    {first + known + " / old=deleted|" + known + ",new BRCA I", ""},
		"confirmed removals":             {first + known + ",new BRCA I / removals", ""},
		"a confirmed removal moves":      {first + known + ",new" + record + " / removals", "similar new"},
		"only the courses are dropped":   {first + known + ",new BRCA I / old=uncounted", ""},
		"an uncounted id vanishes":       {first + known + " / old=uncounted|" + known + ",new BRCA I", "undeclared"},
		"withdrawn and still exported":   {withdrawn + known + ",old" + record + ",new LUAD IV KRAS:G12C TP53:R175H", ""},
		"withdrawn and vanished":         {withdrawn + known + ",new BRCA I / removals", "withdrawn"},
		"withdrawn, and an id follows":   {withdrawn + known + "|" + known + ",new BRCA I", "withdrawn"},
		"withdrawn and merged":           {withdrawn + known + ",new" + record + " / old=new", ""},
		"withdrawn, deleted and similar": {withdrawn + known + ",new LUAD IV KRAS:G12C STK11 / old=deleted", ""},
		"withdrawn after a removal":      {first + known + ",new BRCA I / removals|withdraw|" + known + ",new BRCA I", "withdrawn"},
		"a false deletion":               {withdrawn + known + " / old=deleted|" + known + ",new" + record + " STK11,new COAD III", "similar new"},
		"a known id gains the record":    {withdrawn + known + ",known" + record + " / old=deleted", "similar known"},
		"the old id keeps other courses": {withdrawn + known + ",old BRCA IV,new" + record, "similar new"},
		"a copy beside the old id":       {withdrawn + known + ",old" + record + ",new" + record, "similar new"},
		"a confirmed copy":               {withdrawn + known + ",new" + record + "|" + known + ",new" + record + ",new COAD I,x BRCA I", ""},
		"a record that others have":      {withdrawn + known + ",old" + record + ",new" + record + ",twin" + record, ""},
		"a respelled id":                 {withdrawn + known + ",old" + record + ",OLD. LUAD III", "similar OLD."},
		"a suffix and a common record":   {"old COAD IV|withdraw|old COAD IV,old-2 COAD IV", "similar old-2"},
		"a suffix and another record":    {"old COAD IV|withdraw|old COAD IV,old-2 LUAD IV", ""},
		// This is also the export of a site that gained a patient. Only the hospital can link the two.
		"a second registration with a common record": {"old COAD IV|withdraw|old COAD IV,new COAD IV", ""},
	} {
		var version *Version
		var actual string
		for step := range strings.SplitSeq(test.steps, "|") {
			version, _, actual = importStep(t, version, others, step)
		}
		if actual != test.expected {
			t.Errorf("%s: got the refusal %q, expected %q", name, actual, test.expected)
		}
	}
}

func TestLateDeclarationExtendsAWithdrawal(t *testing.T) {
	var version *Version
	for _, step := range []string{"old LUAD IV", "new BRCA I / removals", "withdraw", "new BRCA I / old=new", "new BRCA I"} {
		version, _, _ = importStep(t, version, repeatCourse("a", 6, "COAD IV"), step)
	}
	if version.PatientCount() != 6 {
		t.Errorf("got %d patients, expected 6", version.PatientCount())
	}
}
