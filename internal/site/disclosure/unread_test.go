package disclosure

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"tolvera.example/oncopool/internal/method/definition"
	"tolvera.example/oncopool/internal/method/profile"
	"tolvera.example/oncopool/internal/method/vocabulary"
	"tolvera.example/oncopool/internal/site/cohort"
	"tolvera.example/oncopool/internal/testbed/require"
)

func TestRebuildListsUnreadFindings(t *testing.T) {
	courses := generateCourses(rand.New(rand.NewPCG(1, 0)), 0, 10)
	for index := range courses {
		courses[index].Biomarkers = []profile.Biomarker{{Gene: "AKT", Variant: "E17K"}, {Gene: "EGFR", Variant: "Q787Q"}, {Gene: "KRAS"}, {Gene: "MLL4"}}
	}
	next := &definition.Definition{Vocabulary: testDefinition.Vocabulary, Therapies: testDefinition.Therapies[1:]}
	version, err := Rebuild(BuildInput{Number: 2, Previous: buildVersion(t, nil, courses), Definition: next, Key: testKey})
	if err != nil {
		t.Fatal(err)
	}
	actual, err := version.ListUnreadTerms(next)
	if expected := []string{"AKT:E17K", "MLL4"}; err != nil || !slices.Equal(actual.Findings, expected) {
		t.Errorf("unread findings are %v, %v; expected %v", actual, err, expected)
	}
}

func TestRebuildListsRemovedCancerTypesAndAliases(t *testing.T) {
	courses := generateCourses(rand.New(rand.NewPCG(1, 0)), 0, 10)
	for index := range courses {
		courses[index].CancerType, courses[index].Biomarkers = "LUSC", []profile.Biomarker{{Gene: "TP53"}}
	}
	first := require.Value(vocabulary.LoadVocabulary(nil, strings.NewReader("symbol,aliases\nTP53,ZQX1\nKRAS,ZQX2\n")))
	second := require.Value(vocabulary.LoadVocabulary(strings.NewReader(`{"TISSUE":{"children":{"LUNG":{}}}}`), nil))
	version := require.Value(Build(BuildInput{Number: 1, Courses: courses, Definition: definition.NewDefinition(testDefinition.Therapies, first, ""), Key: testKey,
		DependentTerms: cohort.DependentTerms{GeneAliases: []vocabulary.GeneAlias{{Spelling: "ZQX1", Symbol: "TP53"}}, Readings: cohort.Readings{NamesDigest: first.GetNamesDigest()}}}))
	next := definition.NewDefinition(testDefinition.Therapies, second, "")
	actual, changed := require.Value(version.ListUnreadTerms(next)), rebuildUnder(t, version, next).ListChangedTerms()
	if !slices.Equal(actual.CancerTypes, []string{"LUSC"}) || !slices.Equal(changed, []string{"LUSC", "ZQX1"}) {
		t.Errorf("unread terms are %+v and changed ones %v, expected LUSC in both, and ZQX1", actual, changed)
	}
}

// The preceding release stored no digest of the names, so nothing starts the rebuild that would find the dropped rows.
func TestKnownIssueEarlierVersionIgnoresAnAddedHistory(t *testing.T) {
	loadDefinition := func(history string) *definition.Definition {
		tree := `{"TISSUE":{"children":{"LUNG":{"children":{"LUAD":{"history":[` + history + `]}}}}}}`
		return definition.NewDefinition(testDefinition.Therapies, require.Value(vocabulary.LoadVocabulary(strings.NewReader(tree), nil)), "")
	}
	courses, next := generateCourses(rand.New(rand.NewPCG(1, 0)), 0, 10), loadDefinition(`"ZQXT"`)
	for index := range courses {
		courses[index].CancerType = "LUAD"
	}
	version := require.Value(Build(BuildInput{Number: 1, Courses: courses, Definition: loadDefinition(""), Key: testKey}))
	require.Equal(t, version.HasOtherNames(next), true)
	version.stored.NamesDigest = ""
	require.KnownIssue(t, version.HasOtherNames(next), true, false)
}
