package refresh

import (
	"flag"
	"slices"
	"testing"

	"github.com/cespare/xxhash/v2"

	"tolvera.example/oncopool/internal/method/duplicates"
	"tolvera.example/oncopool/internal/method/profile"
	"tolvera.example/oncopool/internal/method/vocabulary"
	"tolvera.example/oncopool/internal/site/cohort"
	"tolvera.example/oncopool/internal/testbed/synth"
)

var (
	siteCount    = flag.Int("sites", 8, "number of synthetic sites in the population tests")
	maxCaseCount = flag.Int("max-cases", 5000, "patients at the largest of those sites")
)

func TestPopulationRefreshesNeedNoConfirmation(t *testing.T) {
	sites := listSyntheticSites(*siteCount, *maxCaseCount)
	for index, site := range sites {
		previous := site.ListCourses(1)
		for name, next := range map[string][]cohort.Course{
			"next month": site.ListCourses(2),
			"next year":  site.ListCourses(13),
			"merger":     append(editCourses(sites[(index+1)%len(sites)].ListCourses(0), replaceID), previous...),
		} {
			if err := checkRefresh(previous, next, Confirmations{}); err != nil {
				t.Errorf("%s, %s: %v", site.Name, name, err)
			}
		}
	}
}

func TestPopulationHasOnlyPlantedDuplicates(t *testing.T) {
	var sketches []duplicates.Sketch
	copyDistances := map[uint64][]int{}
	for _, site := range listSyntheticSites(*siteCount, *maxCaseCount) {
		if site.CaseCount < 3*duplicates.MinPatientCount/2 {
			continue
		}
		courses, nextCourses := site.ListCourses(0), editCourses(site.ListCourses(1), replaceID)
		sketches = append(sketches, ComputeSketch(testKey, groupPatients(courses)))
		for _, omittedPercent := range []uint64{0, 5, 10} {
			computeSketch := func(courses []cohort.Course) duplicates.Sketch {
				return ComputeSketch(testKey, groupPatients(slices.DeleteFunc(slices.Clone(courses), func(course cohort.Course) bool {
					return xxhash.Sum64String(course.PatientID)%100 < omittedPercent
				})))
			}
			pair := []duplicates.Sketch{computeSketch(courses), computeSketch(nextCourses)}
			copyDistances[omittedPercent] = append(copyDistances[omittedPercent], duplicates.ComputeDistance(pair[0], pair[1]))
			if listDuplicates(pair) == nil {
				t.Errorf("%s: copies that each omit %d%% are not grouped", site.Name, omittedPercent)
			}
		}
	}
	if groups := listDuplicates(sketches); len(groups) > 0 || len(sketches) < 2 {
		t.Fatalf("%d independent sites form the groups %v", len(sketches), groups)
	}
	var distances []int
	for index, sketch := range sketches {
		for _, other := range sketches[:index] {
			distances = append(distances, duplicates.ComputeDistance(sketch, other))
		}
	}
	t.Logf("%d independent pairs: distance %d to %d", len(distances), slices.Min(distances), slices.Max(distances))
	for omittedPercent, distances := range copyDistances {
		t.Logf("%d copies, a month apart, that each omit %d%%: distance %d to %d", len(distances), omittedPercent, slices.Min(distances), slices.Max(distances))
	}
}

func BenchmarkLargestSite(b *testing.B) {
	site := listSyntheticSites(3, 200_000)[0]
	export := site.ListCourses(1)
	previous, next := groupPatients(site.ListCourses(0)), groupPatients(export)
	b.Run("check", func(b *testing.B) {
		for b.Loop() {
			_ = Compare(testDefinition, previous, next).Check(export, cohort.NewHasher(testKey), Confirmations{})
		}
		b.ReportMetric(float64(site.CaseCount), "patients")
	})
	b.Run("sketch", func(b *testing.B) {
		for b.Loop() {
			ComputeSketch(testKey, next)
		}
	})
}

func TestOnlyEqualRecordsAreExactCopies(t *testing.T) {
	site := slices.MaxFunc(listSyntheticSites(*siteCount, *maxCaseCount), func(a, b synth.Site) int { return a.CaseCount - b.CaseCount })
	courses := site.ListCourses(0)
	edited := slices.Clone(courses)
	course := &edited[slices.IndexFunc(edited, func(course cohort.Course) bool { return len(course.Biomarkers) > 0 })]
	course.Biomarkers = slices.Clone(course.Biomarkers)
	course.Biomarkers[0].Variant = "A999V"
	sketch := ComputeSketch(testKey, groupPatients(courses))
	for name, other := range map[string][]cohort.Course{"other ids": editCourses(courses, replaceID), "one other variant": edited, "one course less": courses[1:]} {
		if actual := duplicates.AreExactCopies(sketch, ComputeSketch(testKey, groupPatients(other))); actual != (name == "other ids") {
			t.Errorf("%s: AreExactCopies = %v", name, actual)
		}
	}
}

func listDuplicates(fullSketches []duplicates.Sketch) [][]int {
	sketches := make([]duplicates.Sketches, len(fullSketches))
	for index, sketch := range fullSketches {
		sketches[index].Full = sketch
	}
	return duplicates.ListDuplicates(sketches, nil)
}

func TestSameExportIsADuplicateUnderOtherImportRules(t *testing.T) {
	site := slices.MaxFunc(listSyntheticSites(*siteCount, *maxCaseCount), func(a, b synth.Site) int { return a.CaseCount - b.CaseCount })
	importCourses := func(cancerType string, survival cohort.Outcome) duplicates.Sketches {
		courses := site.ListCourses(0)
		for index := range courses {
			courses[index].CancerType, courses[index].Outcomes[profile.EndpointAlive.Index()] = cancerType, survival
		}
		return ComputeSketches(testKey, groupPatients(courses), vocabulary.BuiltinVocabulary())
	}
	current := importCourses("GB", cohort.OutcomeUnknown)
	for name, other := range map[string]duplicates.Sketches{
		"a retired code": importCourses("GBM", cohort.OutcomeUnknown), "derived outcomes": importCourses("GB", cohort.OutcomeSuccess),
	} {
		if listDuplicates([]duplicates.Sketch{current.Full, other.Full}) != nil || duplicates.ListDuplicates([]duplicates.Sketches{current, other}, nil) == nil {
			t.Errorf("%s: expected only the stable sketches to show the copy", name)
		}
	}
}

// Both sketches cover the line, which a release can derive from the dates of an export.
func TestFaultModelSameExportWithOtherLinesIsNoDuplicate(t *testing.T) {
	site := slices.MaxFunc(listSyntheticSites(*siteCount, *maxCaseCount), func(a, b synth.Site) int { return a.CaseCount - b.CaseCount })
	var sketches []duplicates.Sketches
	for _, line := range []int{1, 2} {
		courses := site.ListCourses(0)
		for index := range courses {
			courses[index].Line = line
		}
		sketches = append(sketches, ComputeSketches(testKey, groupPatients(courses), vocabulary.BuiltinVocabulary()))
	}
	if duplicates.ListDuplicates(sketches, nil) != nil {
		t.Error("the sites are duplicates, so docs/fault-model.md is outdated")
	}
}
