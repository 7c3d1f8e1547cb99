package disclosure

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"

	"tolvera.example/oncopool/internal/method/profile"
	"tolvera.example/oncopool/internal/site/cohort"
)

// medianPatientCount is the size of the median site of a full-size synthetic network.
const medianPatientCount = 20_000

var yearPatientCount = flag.Int("patients", 1000, "size of the synthetic site of TestGuardOverTwelveRefreshes")

// reopenVersion returns version as read back from its file.
func reopenVersion(t testing.TB, version *Version) *Version {
	t.Helper()
	path := filepath.Join(t.TempDir(), "evidence")
	if err := version.WriteFile(path); err != nil {
		t.Fatal(err)
	}
	opened, err := Open(path, testKey)
	if err != nil {
		t.Fatal(err)
	}
	return opened
}

func TestGuardOverTwelveRefreshes(t *testing.T) {
	t.Parallel()
	checker := newReleaseChecker(t)
	// A smaller site has a larger share of its matches in small sets, which lose most.
	minKeptShare := 0.93
	if *yearPatientCount < medianPatientCount {
		minKeptShare = 0.8
	}
	var version *Version
	for month := range 13 {
		courses := generateExport(t, *yearPatientCount, month)
		version = reopenVersion(t, buildVersion(t, version, courses))
		kept := checker.addVersion(version, courses)
		t.Logf("month %d: %v", month, kept)
		if kept.getMatchShare() < minKeptShare {
			t.Errorf("month %d: kept share %.4f is below %v", month, kept.getMatchShare(), minKeptShare)
		}
	}
	checker.requireNoViolations()
	t.Logf("%d distinct releases", len(checker.releases))
}

// mutateCourses returns the next export: patients are added, removed, corrected and given further courses.
func mutateCourses(random *rand.Rand, courses []cohort.Course, firstNewPatient int) []cohort.Course {
	courses = slices.Concat(courses, generateCourses(random, firstNewPatient, random.IntN(5)))
	for range random.IntN(4) {
		index := random.IntN(len(courses))
		switch course := courses[index]; random.IntN(6) {
		case 0:
			courses = slices.DeleteFunc(courses, func(other cohort.Course) bool { return other.PatientID == course.PatientID })
		case 1:
			outcome := &courses[index].Outcomes[random.IntN(profile.EndpointCount)]
			*outcome = cohort.NewOutcome(*outcome != cohort.OutcomeSuccess)
		case 2:
			courses[index].Stage, courses[index].CancerType = pickRandom(random, "III", "IV"), pickRandom(random, "LUAD", "LUSC")
		case 3:
			courses[index].IsCombination = !course.IsCombination
		default:
			course.Therapy, course.Line = pickRandom(random, "platinum", "anti_pd1"), random.IntN(4)
			courses = append(courses, course)
		}
	}
	return courses
}

func TestGuardOnDenseRandomHistories(t *testing.T) {
	t.Parallel()
	for seed := range uint64(30) {
		random := rand.New(rand.NewPCG(seed, 0))
		courses := generateCourses(random, 0, 20+4*int(seed))
		checker := newReleaseChecker(t)
		var version *Version
		for step := range 6 {
			var err error
			version, err = Build(BuildInput{
				Number: uint64(2*step + 1), Courses: courses, Previous: version, Definition: testDefinition, Key: testKey,
				Policy: Policy{Floor: pickRandom(random, 3, 3, 3, 3, 5)},
			})
			if err != nil {
				t.Fatal(err)
			}
			checker.addVersion(version, courses)
			courses = mutateCourses(random, courses, 1000*(step+1))
		}
		checker.requireNoViolations()
	}
}

func TestCheckerFindsViolationsWithoutTheGuard(t *testing.T) {
	t.Parallel()
	courses := generateExport(t, 500, 0)
	checker := newReleaseChecker(t)
	checker.addVersion(removeGuard(buildVersion(t, nil, courses)), courses)
	if len(checker.findViolations()) == 0 {
		t.Error("the checker found no violation across profiles without the guard")
	}

	checker = newReleaseChecker(t)
	checker.addVersion(buildVersion(t, nil, courses), courses)
	checker.requireNoViolations()
	courses = generateExport(t, 500, 1)
	forgetful, err := Build(BuildInput{Number: 2, Courses: courses, Definition: testDefinition, Key: testKey})
	if err != nil {
		t.Fatal(err)
	}
	checker.addVersion(forgetful, courses)
	if !slices.ContainsFunc(checker.findViolations(), func(violation string) bool {
		return strings.Contains(violation, "version 2, 4") && strings.Contains(violation, "version 1, 3")
	}) {
		t.Error("the checker found no violation across versions without the history")
	}
}

// parseCourses reads courses of the form "patient type stage biomarker...", where stage "-" is unknown.
func parseCourses(lines ...string) []cohort.Course {
	var courses []cohort.Course
	for index, line := range lines {
		fields := strings.Fields(line)
		courses = append(courses, cohort.Course{
			PatientID: fields[0], CancerType: fields[1], Stage: strings.Trim(fields[2], "-"), Line: 1,
			Therapy: "platinum", Outcomes: cohort.Outcomes{cohort.NewOutcome(index%2 == 0)}, Biomarkers: parseBiomarkers(fields[3:]...),
		})
	}
	return courses
}

func repeatCourse(idPrefix string, count int, attributes string) []string {
	var lines []string
	for index := range count {
		lines = append(lines, fmt.Sprint(idPrefix, index, " ", attributes))
	}
	return lines
}

func newProfile(cancerType, stage string, biomarkers ...string) profile.Profile {
	return profile.Profile{CancerType: cancerType, Stage: stage, Biomarkers: parseBiomarkers(biomarkers...)}
}

func requirePatientCount(t *testing.T, version *Version, p profile.Profile, expected int32) {
	t.Helper()
	if packet, _ := version.Release(p); packet.PatientCount != expected {
		t.Errorf("%v: got %d patients, expected %d", p, packet.PatientCount, expected)
	}
}

func TestRareVariantsAreAnswered(t *testing.T) {
	const rare = "RET:M918T"
	for name, test := range map[string]struct {
		lines                 []string
		withType, withoutType int32
	}{
		"a stage holds three of four": {
			[]string{"a LUAD IV " + rare, "b LUAD IV " + rare, "c LUAD IV " + rare, "d LUAD III " + rare}, 4, 4},
		"the fourth has another cancer type": {
			[]string{"a LUAD IV " + rare, "b LUAD IV " + rare, "c LUAD IV " + rare, "d COAD IV " + rare}, 3, 3},
		"another gene overlaps": {
			[]string{"a LUAD IV TP53:R273H " + rare, "b LUAD IV TP53:R175H " + rare, "c LUAD IV " + rare, "d LUAD IV TP53:R248Q"}, 3, 3},
		"a common variant overlaps in this cancer type": {
			append(repeatCourse("x", 9, "COAD IV KRAS:G12C"), "a LUAD IV KRAS:G12C "+rare, "b LUAD IV KRAS:G12C "+rare, "c LUAD IV "+rare, "d LUAD IV KRAS:G12C"), 3, 3},
		"another variant shares three of four": {
			[]string{"a LUAD IV TP53:R273H " + rare, "b LUAD IV TP53:R273H " + rare, "c LUAD IV TP53:R273H " + rare, "d LUAD IV " + rare, "e LUAD IV TP53:R273H"}, 3, 3},
	} {
		t.Run(name, func(t *testing.T) {
			version := buildVersion(t, nil, parseCourses(test.lines...))
			requirePatientCount(t, version, newProfile("LUAD", "", rare), test.withType)
			requirePatientCount(t, version, newProfile("", "", rare), test.withoutType)
		})
	}
}

func TestOneBiomarkerPrecedesPairs(t *testing.T) {
	version := buildVersion(t, nil, parseCourses(slices.Concat(
		repeatCourse("a", 4, "LUAD IV KRAS:G12C MSI:stable"), repeatCourse("b", 2, "LUAD IV KRAS:G12C"),
		repeatCourse("c", 3, "LUAD III KRAS:G12C"), repeatCourse("d", 9, "LUAD IV MSI:stable"))...))
	requirePatientCount(t, version, newProfile("LUAD", "IV", "KRAS:G12C"), 6)
}

func TestStageAndLinePrecedeAnOpenProfile(t *testing.T) {
	courses := parseCourses(repeatCourse("a", 5, "LUAD IV ALK:fusion")...)
	courses[4].Line = 2
	version, p := buildVersion(t, nil, courses), newProfile("LUAD", "IV", "ALK:fusion")
	p.Line = 1
	requirePatientCount(t, version, p, 4)
	requirePatientCount(t, version, newProfile("LUAD", "", "ALK:fusion"), 4)
}

func TestEndpointsShareTheirPatientsOrDifferByThree(t *testing.T) {
	for unknownCount, expected := range []int32{10, 9, 9, 10} { // With 2 unknown, omitting a third patient costs least.
		courses, p := parseCourses(repeatCourse("a", 10, "LUAD IV")...), newProfile("LUAD", "")
		for index := range courses[unknownCount:] {
			courses[index].Outcomes[profile.EndpointAlive.Index()] = cohort.OutcomeSuccess
		}
		version := buildVersion(t, nil, courses)
		requirePatientCount(t, version, p, expected)
		p.Endpoint = profile.EndpointAlive
		requirePatientCount(t, version, p, int32(10-unknownCount))
		p.Endpoint = profile.EndpointNoNextTreatment
		requirePatientCount(t, version, p, 0)
	}
}

func TestGuardCoversStrataAndCombinations(t *testing.T) {
	for name, correctCourse := range map[string]func(course *cohort.Course, isFirst bool){
		"one stage among many combinations": func(course *cohort.Course, isFirst bool) {
			if course.IsCombination = true; isFirst {
				course.Stage = "III"
			}
		},
		"one combination among many stages": func(course *cohort.Course, isFirst bool) { course.Stage, course.IsCombination = "III", isFirst },
	} {
		t.Run(name, func(t *testing.T) {
			courses := parseCourses(repeatCourse("a", 10, "LUAD IV")...)
			version := buildVersion(t, nil, courses)
			for index := range courses {
				correctCourse(&courses[index], index == 0)
			}
			requirePatientCount(t, buildVersion(t, version, courses), newProfile("LUAD", ""), 7)
		})
	}
}

func TestDistantSetsStayExact(t *testing.T) {
	version := buildVersion(t, nil, parseCourses(slices.Concat(
		repeatCourse("a", 4, "LUAD IV KRAS:G12C"), repeatCourse("b", 3, "LUAD III KRAS:G12C"), repeatCourse("c", 3, "LUAD IV"))...))
	requirePatientCount(t, version, newProfile("LUAD", "IV", "KRAS:G12C"), 4)
	requirePatientCount(t, version, newProfile("LUAD", "", "KRAS"), 7)
	requirePatientCount(t, version, newProfile("LUAD", "IV"), 7)
	requirePatientCount(t, version, newProfile("NSCLC", ""), 10)
	byVariant, _ := version.Release(newProfile("LUAD", "", "KRAS:G12C"))
	if byGene, _ := version.Release(newProfile("", "", "KRAS")); !reflect.DeepEqual(byGene, byVariant) {
		t.Errorf("the same courses gave two packets: %+v and %+v", byGene, byVariant)
	}
}

func TestPacketIsReplayedUntilThreePatientsChange(t *testing.T) {
	p := newProfile("LUAD", "", "KRAS:G12C")
	version := buildVersion(t, nil, parseCourses(repeatCourse("a", 10, "LUAD IV KRAS:G12C")...))
	first, _ := version.Release(p)
	for patientCount := 10; patientCount < 13; patientCount++ {
		version = reopenVersion(t, buildVersion(t, version, parseCourses(repeatCourse("a", patientCount, "LUAD IV KRAS:G12C")...)))
		if packet, _ := version.Release(p); !reflect.DeepEqual(packet, first) {
			t.Fatalf("%d patients: got %+v, expected the replay %+v", patientCount, packet, first)
		}
	}
	version = buildVersion(t, version, parseCourses(repeatCourse("a", 13, "LUAD IV KRAS:G12C")...))
	if packet, _ := version.Release(p); packet.PatientCount != 13 || packet.EvidenceVersion != version.Number() || packet.ReleaseID == first.ReleaseID {
		t.Fatalf("13 patients: got %+v, expected a new packet of version %d", packet, version.Number())
	}
}

func TestUnchangedExportGivesTheSamePackets(t *testing.T) {
	t.Parallel()
	for seed := range uint64(20) {
		random := rand.New(rand.NewPCG(seed, 0))
		courses := generateCourses(random, 0, 150)
		version := buildVersion(t, nil, courses)
		courses = mutateCourses(random, courses, 1000)
		version = buildVersion(t, version, courses)
		repeated := buildVersion(t, version, courses)
		for key := range listProfiles(courses) {
			expected, _ := version.Release(parseKey(t, key))
			if actual, _ := repeated.Release(parseKey(t, key)); !reflect.DeepEqual(actual, expected) {
				t.Fatalf("seed %d, %s: got %+v, expected %+v", seed, key, actual, expected)
			}
		}
	}
}

func TestWithdrawnPatientStaysExcluded(t *testing.T) {
	courses := generateCourses(rand.New(rand.NewPCG(3, 0)), 0, 80)
	withdrawnID := courses[0].PatientID
	remaining := slices.DeleteFunc(slices.Clone(courses), func(course cohort.Course) bool { return course.PatientID == withdrawnID })
	checker := newReleaseChecker(t)
	version := buildVersion(t, nil, courses)
	checker.addVersion(version, courses)
	version, err := Rebuild(BuildInput{Number: 2, Previous: version, Definition: testDefinition, Key: testKey, Withdrawn: []uint64{GetPseudonym(testKey, withdrawnID)}})
	if err != nil {
		t.Fatal(err)
	}
	// The checker requires every packet to equal counts over the remaining patients.
	checker.addVersion(version, remaining)
	version = buildVersion(t, reopenVersion(t, version), courses)
	checker.addVersion(version, remaining)
	checker.requireNoViolations()
	if version.PatientCount() != 79 {
		t.Errorf("got %d patients after importing the withdrawn patient again, expected 79", version.PatientCount())
	}
}

func TestOmissionsDependOnNeitherKeyNorOutcomes(t *testing.T) {
	courses := generateCourses(rand.New(rand.NewPCG(5, 0)), 0, 120)
	flipped := slices.Clone(courses)
	for index := range flipped {
		for endpoint, outcome := range courses[index].Outcomes {
			if outcome != cohort.OutcomeUnknown && courses[index].Therapy == "platinum" {
				flipped[index].Outcomes[endpoint] = cohort.NewOutcome(outcome == cohort.OutcomeFailure)
			}
		}
	}
	other, err := Build(BuildInput{Number: 1, Courses: flipped, Definition: testDefinition, Key: []byte(strings.Repeat("k", 32))})
	if err != nil {
		t.Fatal(err)
	}
	membership, otherMembership := buildVersion(t, nil, courses).NewMembership(listPatientIDs(courses)...), other.NewMembership(listPatientIDs(courses)...)
	omittedCount := 0
	for key := range listProfiles(courses) {
		expected, actual := membership.ListOmitted(parseKey(t, key)), otherMembership.ListOmitted(parseKey(t, key))
		if omittedCount += len(expected); !slices.Equal(actual, expected) {
			t.Fatalf("%s: omitted %v, expected %v", key, actual, expected)
		}
	}
	if omittedCount == 0 {
		t.Fatal("the cohort gave the guard nothing to omit")
	}
}

func TestIrrelevantCorrectionsHideNoCorrectedOutcome(t *testing.T) {
	courses := parseCourses(repeatCourse("a", 10, "LUAD IV KRAS:G12C")...)
	version := buildVersion(t, nil, courses)
	courses = slices.Clone(courses)
	for index := range courses {
		courses[index].Stage = "III"
	}
	restaged := buildVersion(t, version, courses)
	if packet, _ := restaged.Release(newProfile("LUAD", "")); packet.PatientCount != 10 || packet.EvidenceVersion != 2 {
		t.Errorf("after corrections that change no count: got %+v, expected 10 patients in version 2", packet)
	}
	courses[0].Outcomes[0] = cohort.NewOutcome(!courses[0].IsResponder())
	requirePatientCount(t, buildVersion(t, version, courses), newProfile("LUAD", ""), 7)
}
