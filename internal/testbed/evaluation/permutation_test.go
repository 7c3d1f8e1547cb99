package evaluation

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"testing"

	"tolvera.example/oncopool/internal/ingest/importer"
	"tolvera.example/oncopool/internal/method/answer"
	"tolvera.example/oncopool/internal/method/definition"
	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/method/profile"
	"tolvera.example/oncopool/internal/site/cohort"
	"tolvera.example/oncopool/internal/site/disclosure"
	"tolvera.example/oncopool/internal/testbed/require"
)

// permuteOutcomes shuffles the outcomes within each cancer type, stage and line, over all sites. Then no therapy has an effect.
func permuteOutcomes(exports [][]cohort.Course, random *rand.Rand) {
	coursesByStratum := map[string][]*cohort.Course{}
	for _, courses := range exports {
		for index, course := range courses {
			key := fmt.Sprintln(course.CancerType, course.Stage, course.Line)
			coursesByStratum[key] = append(coursesByStratum[key], &courses[index])
		}
	}
	for _, key := range slices.Sorted(maps.Keys(coursesByStratum)) {
		courses := coursesByStratum[key]
		random.Shuffle(len(courses), func(a, b int) { courses[a].Outcomes, courses[b].Outcomes = courses[b].Outcomes, courses[a].Outcomes })
	}
}

// listBroadProfiles returns, by key, the profiles of a course's cancer type, of one of its altered genes, and of both, under every endpoint.
func listBroadProfiles(network *definition.Definition, courses []cohort.Course) map[string]profile.Profile {
	profiles := map[string]profile.Profile{}
	addProfile := func(p profile.Profile) {
		for _, p.Endpoint = range profile.Endpoints {
			if canonical, err := network.NormalizeProfile(p, nil); err == nil {
				profiles[canonical.Key()] = canonical
			}
		}
	}
	for _, course := range courses {
		addProfile(profile.Profile{CancerType: course.CancerType})
		for _, biomarker := range course.Biomarkers {
			if gene := []profile.Biomarker{{Gene: biomarker.Gene}}; biomarker.IsAlteration() {
				addProfile(profile.Profile{Biomarkers: gene})
				addProfile(profile.Profile{CancerType: course.CancerType, Biomarkers: gene})
			}
		}
	}
	return profiles
}

// suggestionShares holds the share of the answers with figures that are suggestions, by method version.
type suggestionShares struct{ version3, version4, current average }

func (s *suggestionShares) String() string {
	return fmt.Sprintf("%s, %s and %s under methods 3, 4 and 5", s.version3.formatPercent(1), s.version4.formatPercent(1), s.current.formatPercent(1))
}

func (s *suggestionShares) addAnswers(network *definition.Definition, exports [][]cohort.Course, profiles map[string]profile.Profile) {
	versions := mapInParallel(len(exports), func(site int) *disclosure.Version {
		return require.Value(disclosure.Build(disclosure.BuildInput{Number: 1, Courses: exports[site], Definition: network, Key: make([]byte, 32)}))
	})
	for _, p := range profiles {
		inputs := &answer.Inputs{Profile: p, Therapies: network.Therapies, IsSingleStratum: network.Vocabulary.IsSingleStratum(p)}
		for _, version := range versions {
			inputs.Sites = append(inputs.Sites, evidence.SiteResult{Reply: askVersion(version, p)})
		}
		for methodVersion, share := range map[int]*average{answer.MethodVersion3: &s.version3, answer.MethodVersion4: &s.version4, answer.MethodVersion: &s.current} {
			inputs.MethodVersion = methodVersion
			if decision := answer.Decide(inputs); decision.HasFigures() {
				share.addEvent(decision.Status == answer.StatusSuggestion)
			}
		}
	}
}

func TestPermutedRealOutcomesRarelyGiveASuggestion(t *testing.T) {
	t.Parallel()
	network := definition.DefaultDefinition()
	var exports [][]cohort.Course
	for _, path := range require.Value(filepath.Glob("../../../../shared/data/tcga-courses/cases/*/*.csv")) {
		exports = append(exports, require.Value(importer.Read(path, importer.Options{Definition: network})).Courses)
	}
	if len(exports) == 0 {
		t.Skip("the courses of The Cancer Genome Atlas are absent")
	}
	var actual, permuted suggestionShares
	profiles, random := listBroadProfiles(network, slices.Concat(exports...)), newRandom(1, "permutation")
	actual.addAnswers(network, exports, profiles)
	for range 10 {
		permuteOutcomes(exports, random)
		permuted.addAnswers(network, exports, profiles)
	}
	t.Logf("suggestions among %d answers with figures: %s; permuted: %s", actual.current.count, &actual, &permuted)
	requireWithin(t, "suggestions from permuted outcomes", permuted.current.computePercent(), 0, 5)
	requireWithin(t, "the same under method version 3", permuted.version3.computePercent(), 20, 100)
}
