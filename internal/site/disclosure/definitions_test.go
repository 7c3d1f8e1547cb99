package disclosure

import (
	"cmp"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"

	"tolvera.example/oncopool/internal/method/definition"
	"tolvera.example/oncopool/internal/method/eligibility"
	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/site/cohort"
	"tolvera.example/oncopool/internal/testbed/require"
)

// addVersionUnder is addVersion for a definition with some of the default therapies. exports holds the courses of each
// version from 1. A packet must count its evidence version's export under definition, whichever one that version had.
func (c *releaseChecker) addVersionUnder(definition *definition.Definition, version *Version, exports [][]cohort.Course) {
	for index, courses := range exports {
		c.exports[uint64(index+1)] = c.newExport(slices.DeleteFunc(slices.Clone(courses), func(course cohort.Course) bool {
			return !slices.ContainsFunc(definition.Therapies, func(therapy eligibility.Therapy) bool { return therapy.GetOriginalName() == course.Therapy })
		}))
	}
	current := c.exports[version.Number()]
	c.hasSections = version.HasSections()
	membership := version.NewMembership(listPatientIDs(current.courses)...)
	for key, candidates := range current.candidates {
		p := parseKey(c.t, key)
		packet, isReleased := version.Release(p)
		if !isReleased {
			continue
		}
		reorderTherapies(&packet, definition)
		c.addRelease(p, getTotals(packet), membership.ListIncluded(p), selectCounted(current.courses, candidates, p), current)
	}
}

func TestPacketsStayExactAndGuardedAcrossDefinitions(t *testing.T) {
	const common = "platinum\negfr_inhibitor EGFR\nparp_inhibitor BRCA1 BRCA2\n"
	for change, therapies := range map[string][2]string{
		"retired": {"taxane", ""}, "added": {"", "taxane"}, "renamed": {"taxane", "taxoid formerly=taxane"},
	} {
		definitions := map[string]*definition.Definition{"old": parseDefinition(common + therapies[0]), "new": parseDefinition(common + therapies[1])}
		for event, steps := range map[string]string{
			"revert":       "rebuild:old rebuild:new",
			"cancellation": "revert:old revert:new revert:old import:old rebuild:new revert:old withdraw:old import:old",
			"later revert": "rebuild:new restore:old rebuild:new",
			"withdrawal":   "withdraw:old rebuild:new",
			"import":       "import:old rebuild:new",
			"later builds": "import:new withdraw:new import:new",
		} {
			t.Run(change+"/"+event, func(t *testing.T) {
				t.Parallel()
				for seed := range uint64(4) {
					allSteps := strings.Fields("import:old rebuild:new " + steps)
					checkBuildSteps(t, rand.New(rand.NewPCG(seed, 0)), definitions, allSteps, false)
					if seed < 2 && change != "renamed" {
						checkBuildSteps(t, rand.New(rand.NewPCG(seed, 0)), definitions, allSteps, true)
					}
				}
			})
		}
	}
}

// checkBuildSteps builds and audits one version per step, which has the form "action:definition".
func checkBuildSteps(t *testing.T, random *rand.Rand, definitions map[string]*definition.Definition, steps []string, hasRetirements bool) {
	checker, courses := newReleaseChecker(t), generateCourses(random, 0, 40)
	var version, parent, first *Version
	var exports [][]cohort.Course
	for index, step := range steps {
		action, definitionName, _ := strings.Cut(step, ":")
		input, build := BuildInput{Number: uint64(index + 1), Previous: version, Definition: definitions[definitionName], Key: testKey}, Rebuild
		input.HasRetirements = hasRetirements && action != "import"
		switch course := pickRandom(random, courses...); action {
		case "import":
			course.Therapy, course.Line = pickRandom(random, "platinum", "taxane"), 0
			course.Drugs = []string{course.Therapy, course.Drugs[1]}
			courses = slices.Concat(courses, []cohort.Course{course}, generateCourses(random, 1000*(index+1), 2))
			input.Courses, build = courses, Build
		case "revert":
			input.Reverted = reopenVersion(t, parent)
		case "restore":
			input.Reverted = reopenVersion(t, first)
		case "withdraw":
			courses = slices.DeleteFunc(slices.Clone(courses), func(other cohort.Course) bool { return other.PatientID == course.PatientID })
			input.Withdrawn = []uint64{GetPseudonym(testKey, course.PatientID)}
		}
		parent, version, exports = version, require.Value(build(input)), append(exports, courses)
		if first = cmp.Or(first, version); input.Reverted != nil {
			requireSamePackets(t, input.Reverted, version, courses)
		}
		checker.addVersionUnder(input.Definition, version, exports)
		if action != "import" {
			input.Previous = reopenVersion(t, input.Previous)
			if !slices.Equal(require.Value(Rebuild(input)).ComputeReleasesDigest([16]byte{}), version.ComputeReleasesDigest([16]byte{})) {
				t.Fatalf("step %d (%s): the rebuild from the parent's file has other releases", index, step)
			}
		}
	}
	if checker.requireNoViolations(); len(checker.releases) < 50 {
		t.Errorf("got %d releases, expected at least 50", len(checker.releases))
	}
}

func requireSamePackets(t *testing.T, expected, actual *Version, courses []cohort.Course) {
	t.Helper()
	for key := range listProfiles(courses) {
		expectedPacket, _ := expected.Release(parseKey(t, key))
		if actualPacket, _ := actual.Release(parseKey(t, key)); !reflect.DeepEqual(actualPacket, expectedPacket) {
			t.Fatalf("%s: version %d has the packet %+v, expected %+v", key, actual.Number(), actualPacket, expectedPacket)
		}
	}
}

// generateOneTaxaneCourse returns one platinum course per patient, and then a taxane course of the first patient.
func generateOneTaxaneCourse(patientCount int) []cohort.Course {
	courses := parseCourses(append(repeatCourse("a", patientCount, "LUAD IV"), "a0 LUAD IV")...)
	courses[patientCount].Therapy = "taxane"
	return courses
}

func TestReplayHidesNoCourseOfAnAddedTherapy(t *testing.T) {
	p, extended := newProfile("LUAD", ""), parseDefinition("platinum\ntaxane")
	for patientCount, expected := range map[int]int32{3: 0, 10: 7} {
		courses := generateOneTaxaneCourse(patientCount)
		first := require.Value(Build(BuildInput{Number: 1, Courses: courses, Definition: parseDefinition("platinum"), Key: testKey}))
		sent, _ := first.Release(p)
		rebuilt := rebuildUnder(t, first, extended)
		requirePatientCount(t, rebuilt, p, expected)
		// A pruned import decides again, with the first packet still in the history.
		requirePatientCount(t, require.Value(Build(BuildInput{
			Number: 3, Courses: courses, Previous: reopenVersion(t, rebuilt), Definition: extended, Key: testKey,
			IsUnsent: func(id evidence.ReleaseID, _ uint64) bool { return id != sent.ReleaseID },
		})), p, expected)
	}
}

func TestDefinitionChangeKeepsAReplayThatPrecedesAnImportedCourse(t *testing.T) {
	p, courses := newProfile("LUAD", ""), generateOneTaxaneCourse(3)
	first := buildVersion(t, nil, courses[:3])
	reverted := rebuildUnder(t, rebuildUnder(t, buildVersion(t, first, courses), parseDefinition("taxane\nplatinum")), testDefinition)
	expected, _ := first.Release(p)
	if actual, isReleased := reverted.Release(p); !isReleased || !reflect.DeepEqual(actual, expected) {
		t.Errorf("got %+v, expected the replay %+v", actual, expected)
	}
}
