package disclosure

import (
	"slices"
	"testing"

	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/site/cohort"
	"tolvera.example/oncopool/internal/testbed/require"
)

func TestPaidReplyHasOnlyUnchangedPatients(t *testing.T) {
	t.Parallel()
	asked, patientIDs := parseKey(t, "COAD|APC||"), []string{"a", "b", "c", "d", "e", "f", "g", "h"}
	var lines []string
	for _, patientID := range patientIDs {
		lines = append(lines, patientID+" COAD - APC")
	}
	first := buildVersion(t, nil, parseCourses(lines[:4]...))
	paid, _ := first.Release(asked)
	isPaid := func(id evidence.ReleaseID) bool { return id == paid.ReleaseID }
	for name, test := range map[string]struct {
		editCourses func([]cohort.Course) []cohort.Course
		isExpected  bool
	}{
		"grown":                     {slices.Clip[[]cohort.Course], true},
		"a new patient is removed":  {func(courses []cohort.Course) []cohort.Course { return courses[:7] }, true},
		"a paid patient is removed": {func(courses []cohort.Course) []cohort.Course { return courses[1:] }, false},
		"a paid patient is corrected": {func(courses []cohort.Course) []cohort.Course {
			courses[0].Outcomes[0] = cohort.OutcomeFailure
			return courses
		}, false},
	} {
		second := buildVersion(t, first, test.editCourses(parseCourses(lines...)))
		current, _ := second.Release(asked)
		if current.PatientCount < 7 {
			t.Fatalf("%s: the current packet has %d patients, expected at least 7", name, current.PatientCount)
		}
		var scratch Scratch
		reply, isFound := second.ComputePaidReply(asked, isPaid, &scratch)
		if isFound != test.isExpected {
			t.Fatalf("%s: isFound is %t, expected %t", name, isFound, test.isExpected)
		}
		if !isFound {
			continue
		}
		expectedParts := []Part{{Kind: PartTotal, ID: paid.ReleaseID, PatientCount: 4}}
		if !slices.Equal(reply.Packet.Responders, paid.Responders) || !slices.Equal(scratch.ListParts(), expectedParts) {
			t.Errorf("%s: got %+v with parts %v, expected %+v", name, reply.Packet, scratch.ListParts(), paid)
		}
		if bound := reply.Packet.PatientCount + reply.Packet.UnsentBound; bound != evidence.RoundUpToStep(int(current.PatientCount)) {
			t.Errorf("%s: the packet bounds the current one at %d patients, expected the catalog's bound of %d", name, bound, current.PatientCount)
		}
		included := second.NewMembership(patientIDs...).ListIncludedInRelease(asked, "", paid.ReleaseID)
		if slices.Sort(included); !slices.Equal(included, patientIDs[:4]) {
			t.Errorf("%s: the audit export lists %v, expected %v", name, included, patientIDs[:4])
		}
	}
}

func TestUnsentBoundCoversLaterCoursesOfCountedPatients(t *testing.T) {
	t.Parallel()
	asked, courses := parseKey(t, "COAD|APC||"), parseCourses(repeatCourse("p", 20, "COAD - APC")...)
	first := buildVersion(t, nil, courses)
	paid, _ := first.Release(asked)
	for _, test := range []struct{ changedCount, addedCount int }{{3, 0}, {10, 0}, {20, 0}, {9, 4}} {
		extended := slices.Concat(courses, parseCourses(repeatCourse("q", test.addedCount, "COAD - APC")...))
		for _, course := range courses[:test.changedCount] {
			course.Line, course.Therapy = 2, "taxane"
			extended = append(extended, course)
		}
		reply, _ := buildVersion(t, first, extended).ComputePaidReply(asked, func(id evidence.ReleaseID) bool { return id == paid.ReleaseID }, &Scratch{})
		if lackingCount := int32(test.changedCount + test.addedCount); reply.Packet.UnsentBound < lackingCount || reply.Packet.UnsentBound > lackingCount+3 {
			t.Errorf("%+v: the unsent bound is %d, expected %d rounded up", test, reply.Packet.UnsentBound, lackingCount)
		}
	}
}

// The correction moves a row of version 2 to version 3, so findLastGeneration counts only two patients in version 2.
func TestKnownIssueOutdatedPacketStatesAVersionWithOtherCounts(t *testing.T) {
	t.Parallel()
	asked, courses := parseKey(t, "COAD|APC||"), parseCourses(repeatCourse("p", 10, "COAD - APC")...)
	first := buildVersion(t, nil, slices.Clone(courses[:4]))
	second := buildVersion(t, first, slices.Clone(courses[:7]))
	requirePatientCount(t, second, asked, 7)
	courses[6].Outcomes[0] = cohort.OutcomeFailure
	paid, _ := first.Release(asked)
	reply, _ := buildVersion(t, second, courses).ComputePaidReply(asked, func(id evidence.ReleaseID) bool { return id == paid.ReleaseID }, &Scratch{})
	require.Equal(t, reply.Packet.PatientCount, 4)
	require.KnownIssue(t, reply.Packet.EvidenceVersion, 1, 2)
}

// After a restore of both the site and the store, no ledger lists the sent packets, so the repeated import cannot prune.
func TestKnownIssueRepeatedImportLacksThePacketsOfAPrunedOne(t *testing.T) {
	t.Parallel()
	asked, courses := parseKey(t, "COAD|APC||"), parseCourses(repeatCourse("p", 11, "COAD - APC")...)
	first := buildVersion(t, nil, slices.Clone(courses[:10]))
	lost, _ := require.Value(Build(BuildInput{Number: 2, Courses: slices.Clone(courses), Previous: first, Definition: testDefinition, Key: testKey,
		IsUnsent: func(evidence.ReleaseID, uint64) bool { return true }})).Release(asked)
	repeated, _ := buildVersion(t, first, courses).Release(asked)
	require.KnownIssue(t, lost.PatientCount-repeated.PatientCount, 0, 1)
}
