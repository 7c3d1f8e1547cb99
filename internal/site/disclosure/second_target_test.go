package disclosure

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"tolvera.example/oncopool/internal/method/profile"
	"tolvera.example/oncopool/internal/site/cohort"
	"tolvera.example/oncopool/internal/testbed/require"
)

// buildWithSecondTargetRule is buildVersion at network version 3.
func buildWithSecondTargetRule(previous *Version, number uint64, courses []cohort.Course) *Version {
	draft := require.Value(NewDraft(BuildInput{Number: number, Courses: courses, Previous: previous, Definition: testDefinition, Key: testKey}))
	draft.state.source.ExcludesSecondTargets = true
	return require.Value(draft.BuildVersion(context.Background(), nil))
}

func TestGuardCoversCoursesWithASecondTargetedVariant(t *testing.T) {
	t.Parallel()
	insertion := parseBiomarkers("EGFR:A767_V769dup")
	for seed := range uint64(10) {
		random, checker := rand.New(rand.NewPCG(seed, 1)), newReleaseChecker(t)
		courses := generateCourses(random, 0, 60+8*int(seed))
		for index := range courses {
			if random.IntN(3) == 0 {
				courses[index].Biomarkers = slices.Concat(courses[index].Biomarkers, insertion)
			}
		}
		var version *Version
		for step := range 4 {
			version = reopenVersion(t, buildWithSecondTargetRule(version, uint64(step+1), courses))
			checker.addVersion(version, courses)
			courses = mutateCourses(random, courses, 1000*(step+1))
		}
		checker.requireNoViolations()
	}
}

func TestStartOfTheSecondTargetRuleIsolatesNoPatient(t *testing.T) {
	p := profile.Profile{CancerType: "LUAD", Biomarkers: parseBiomarkers("EGFR:exon20ins")}
	courses := make([]cohort.Course, 20)
	for index := range courses {
		courses[index] = cohort.Course{
			PatientID: fmt.Sprint(index), CancerType: "LUAD", Therapy: "egfr_inhibitor", Outcomes: cohort.Outcomes{cohort.OutcomeSuccess}, Biomarkers: p.Biomarkers,
		}
	}
	courses[0].Biomarkers = parseBiomarkers("EGFR:exon20ins", "EGFR:L858R")
	draft := require.Value(NewDraft(BuildInput{Number: 1, Courses: courses, Definition: testDefinition, Key: testKey}))
	draft.state.source.ExcludesSecondTargets = false
	first := require.Value(draft.BuildVersion(t.Context(), nil))
	before, _ := first.Release(p)
	after, _ := buildWithSecondTargetRule(first, 2, courses).Release(p)
	if difference := before.PatientCount - after.PatientCount; before.PatientCount != 20 || difference < DefaultFloor || after.PatientCount == 0 {
		t.Errorf("packets have %d and %d patients, expected 20 and one that differs by at least the floor", before.PatientCount, after.PatientCount)
	}
}
