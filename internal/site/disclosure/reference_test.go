package disclosure

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"tolvera.example/oncopool/internal/method/definition"
	"tolvera.example/oncopool/internal/method/eligibility"
	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/method/profile"
	"tolvera.example/oncopool/internal/site/cohort"
)

// This file is a reference implementation of matching that works on the courses
// as imported and shares no code with package cohort.

var (
	testDefinition = definition.DefaultDefinition()
	testKey        = []byte("0123456789abcdef0123456789abcdef")
)

func passesTargetRule(course *cohort.Course, p profile.Profile) bool {
	therapy := testDefinition.Therapies[findTherapy(course.Therapy)]
	findings := slices.DeleteFunc(slices.Clone(course.Biomarkers), profile.Biomarker.IsExpressionOnly)
	if slices.ContainsFunc(findings, therapy.IsFullyTargeted) && slices.ContainsFunc(findings, therapy.IsPartlyTargeted) {
		return slices.ContainsFunc(p.Biomarkers, func(b profile.Biomarker) bool { return therapy.IsTargetNamedBy(b) && !therapy.ExcludesFullyTargeted(b) })
	}
	return slices.ContainsFunc(p.Biomarkers, therapy.IsTargetNamedBy) ||
		!slices.ContainsFunc(findings, func(b profile.Biomarker) bool { return therapy.IsTargetNamedBy(b) && b.IsAlteration() })
}

func findTherapy(name string) int {
	return slices.IndexFunc(testDefinition.Therapies, func(therapy eligibility.Therapy) bool { return therapy.Name == name })
}

// selectCounted returns, per patient, the indexes of the courses that p counts.
// candidates holds the indexes of the courses that meet the criteria of p.
func selectCounted(courses []cohort.Course, candidates []int, p profile.Profile) map[string][]int {
	counted := map[string][]int{}
	for _, index := range candidates {
		course := &courses[index]
		if !passesTargetRule(course, p) || course.Outcomes[p.Endpoint.Index()] == cohort.OutcomeUnknown {
			continue
		}
		indexes := counted[course.PatientID]
		position := slices.IndexFunc(indexes, func(other int) bool { return courses[other].Therapy == course.Therapy })
		if position < 0 {
			counted[course.PatientID] = append(indexes, index)
		} else if otherLine := courses[indexes[position]].Line; course.Line != 0 && (otherLine == 0 || course.Line < otherLine) {
			indexes[position] = index
		}
	}
	return counted
}

// listProfiles returns every canonical profile that some course meets, with the
// indexes of those courses.
func listProfiles(courses []cohort.Course) map[string][]int {
	candidates := make(map[string][]int, 256*len(courses))
	for index, course := range courses {
		var criteria []profile.Biomarker
		for _, biomarker := range course.Biomarkers {
			criteria = append(criteria, profile.MatchedCriteria(biomarker)...)
		}
		slices.SortFunc(criteria, profile.CompareBiomarkers)
		criteria = slices.Compact(criteria)
		selections := [][]profile.Biomarker{nil}
		for position, first := range criteria {
			selections = append(selections, []profile.Biomarker{first})
			for _, second := range criteria[position+1:] {
				if !first.Matches(second) && !second.Matches(first) {
					selections = append(selections, []profile.Biomarker{first, second})
				}
			}
		}
		for _, cancerType := range append([]string{""}, testDefinition.Vocabulary.Lineage(course.CancerType)...) {
			for _, biomarkers := range selections {
				for _, stage := range slices.Compact([]string{"", course.Stage}) {
					for _, line := range slices.Compact([]int{0, course.Line}) {
						for endpoint, outcome := range course.Outcomes {
							if outcome != cohort.OutcomeUnknown && (cancerType != "" || biomarkers != nil) {
								key := profile.Profile{CancerType: cancerType, Biomarkers: biomarkers, Stage: stage, Line: line, Endpoint: profile.Endpoints[endpoint]}.Key()
								candidates[key] = append(candidates[key], index)
							}
						}
					}
				}
			}
		}
	}
	return candidates
}

func parseKey(t testing.TB, key string) profile.Profile {
	t.Helper()
	p, err := profile.ParseKey(key)
	if err != nil {
		t.Fatal(err)
	}
	return p
}

// checkCounts fails unless packet holds exactly the counts of the counted courses.
func checkCounts(t testing.TB, p profile.Profile, packet evidence.Packet, courses []cohort.Course, counted map[string][]int) {
	t.Helper()
	type stratum struct {
		cancerType, stage string
		line              int
		hasHighECOG       bool
	}
	var expected [arrayCount][]int32
	for array := range expected {
		expected[array] = make([]int32, len(testDefinition.Therapies))
	}
	strata := map[stratum][]*cohort.Course{}
	countSuccess := func(course *cohort.Course) int32 {
		return countIf(course.Outcomes[p.Endpoint.Index()] == cohort.OutcomeSuccess)
	}
	for _, indexes := range counted {
		for _, index := range indexes {
			course, therapy := &courses[index], findTherapy(courses[index].Therapy)
			expected[successArray][therapy] += countSuccess(course)
			expected[failureArray][therapy] += 1 - countSuccess(course)
			expected[combinationArray][therapy] += countIf(course.IsCombination)
			if key := (stratum{course.CancerType, course.Stage, course.Line, course.ECOG == profile.ECOGHigh}); key.stage != "" && key.line != 0 {
				strata[key] = append(strata[key], course)
			}
		}
	}
	// A course adds its residual to the excess, and the other therapies' share of its stratum to the overlap.
	var excess, overlap [eligibility.MaxTherapyCount]float64
	for _, members := range strata {
		patientCount, meanOutcome, shares := int32(0), 0.0, map[string]float64{}
		for index, course := range members {
			patientCount += countIf(index == 0 || course.PatientID != members[index-1].PatientID)
			meanOutcome += float64(countSuccess(course)) / float64(len(members))
			shares[course.Therapy] += 1 / float64(len(members))
		}
		for _, course := range members {
			if patientCount >= 3 {
				excess[findTherapy(course.Therapy)] += float64(countSuccess(course)) - meanOutcome
				overlap[findTherapy(course.Therapy)] += 1 - shares[course.Therapy]
			}
		}
	}
	for therapy := range testDefinition.Therapies {
		expected[excessArray][therapy] = int32(math.Floor(16*excess[therapy] + 0.500000001))
		expected[overlapArray][therapy] = int32(math.Floor(16*overlap[therapy] + 0.500000001))
	}
	actual := [][]int32{packet.Responders, packet.NonResponders, packet.Excess, packet.Overlap, packet.CombinationCourses}
	if err := packet.Validate(); err != nil || int(packet.PatientCount) != len(counted) || !slices.EqualFunc(actual, expected[:], slices.Equal) {
		t.Fatalf("%v: got %+v (%v), expected %d patients and the arrays %v", p, packet, err, len(counted), expected)
	}
}

// generateCourses returns the courses of patients firstPatient onwards. The value
// sets are small, so that profiles overlap densely, and the rows of a patient
// differ in every column, including the cancer type.
func generateCourses(random *rand.Rand, firstPatient, patientCount int) []cohort.Course {
	biomarkers := parseBiomarkers("EGFR:L858R", "EGFR:E746_A750del", "EGFR:wildtype", "KRAS:G12C", "KRAS:G12D", "TP53:R273H", "ERBB2:amp", "BRCA2:loss")
	var courses []cohort.Course
	for patient := firstPatient; patient < firstPatient+patientCount; patient++ {
		var course cohort.Course
		for index := range 1 + random.IntN(3) {
			if index == 0 || random.IntN(5) == 0 {
				course = cohort.Course{
					PatientID:  fmt.Sprintf("patient-%d", patient),
					CancerType: pickRandom(random, "LUAD", "LUAD", "LUSC", "COAD"),
					Stage:      pickRandom(random, "", "III", "IV", "IV"),
				}
				for range random.IntN(4) {
					course.Biomarkers = append(course.Biomarkers, pickRandom(random, biomarkers...))
				}
			}
			course.Line, course.IsCombination, course.Outcomes = random.IntN(4), random.IntN(3) == 0, cohort.Outcomes{}
			for endpoint, knownShare := range [...]float64{0.9, 0.8, 0.3} {
				if random.Float64() < knownShare {
					course.Outcomes[endpoint] = cohort.NewOutcome(random.IntN(2) == 0)
				}
			}
			course.Therapy = pickRandom(random, "platinum", "taxane", "egfr_inhibitor", "parp_inhibitor")
			course.Drugs = []string{course.Therapy, []string{"platinum", "egfr_inhibitor", "parp_inhibitor"}[(patient+index)%3]}
			courses = append(courses, course)
		}
	}
	random.Shuffle(len(courses), func(i, j int) { courses[i], courses[j] = courses[j], courses[i] })
	return courses
}

func pickRandom[T any](random *rand.Rand, values ...T) T { return values[random.IntN(len(values))] }

func parseBiomarkers(texts ...string) []profile.Biomarker {
	var biomarkers []profile.Biomarker
	for _, text := range texts {
		biomarkers = append(biomarkers, profile.SplitBiomarker(text))
	}
	return biomarkers
}

func listPatientIDs(courses []cohort.Course) []string {
	var patientIDs []string
	for _, course := range courses {
		patientIDs = append(patientIDs, course.PatientID)
	}
	return patientIDs
}

// buildVersion builds the version after previous, which can be nil.
func buildVersion(t testing.TB, previous *Version, courses []cohort.Course) *Version {
	t.Helper()
	input := BuildInput{Number: 1, Courses: courses, Previous: previous, Definition: testDefinition, Key: testKey}
	if previous != nil {
		input.Number = previous.Number() + 1
	}
	version, err := Build(input)
	if err != nil {
		t.Fatal(err)
	}
	return version
}
