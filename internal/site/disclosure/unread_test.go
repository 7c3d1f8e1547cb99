package disclosure

import (
	"math/rand/v2"
	"slices"
	"testing"

	"tolvera.example/oncopool/internal/method/profile"
)

func TestRebuildListsUnreadFindings(t *testing.T) {
	courses := generateCourses(rand.New(rand.NewPCG(1, 0)), 0, 10)
	for index := range courses {
		courses[index].Biomarkers = []profile.Biomarker{{Gene: "AKT", Variant: "E17K"}, {Gene: "EGFR", Variant: "Q787Q"}, {Gene: "KRAS"}, {Gene: "MLL4"}}
	}
	next := &profile.Definition{Vocabulary: testDefinition.Vocabulary, Therapies: testDefinition.Therapies[1:]}
	version, err := Rebuild(BuildInput{Number: 2, Previous: buildVersion(t, nil, courses), Definition: next, Key: testKey})
	if err != nil {
		t.Fatal(err)
	}
	actual, err := version.ListUnreadFindings(next)
	if expected := []string{"AKT:E17K", "MLL4"}; err != nil || !slices.Equal(actual, expected) {
		t.Errorf("unread findings are %v, %v; expected %v", actual, err, expected)
	}
}
