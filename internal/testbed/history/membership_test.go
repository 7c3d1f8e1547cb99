package history

import (
	"net/http"
	"slices"
	"testing"
	"time"
)

func TestRosterChangeTakesEffectAtOneInstant(t *testing.T) {
	oldRoster, newRoster := map[string]int{"stays": 1, "leaves": 1}, map[string]int{"stays": 1, "joins": 1}
	for name, test := range map[string]struct {
		listCounts map[string]int
		start      time.Duration
		violation  string
	}{
		"old roster in a concurrent query": {listCounts: oldRoster, start: 15},
		"new roster in a later query":      {listCounts: newRoster, start: 25},
		"joined site is omitted again":     {listCounts: map[string]int{"stays": 1}, start: 25, violation: "change of site joins"},
		"left site is listed again":        {listCounts: map[string]int{"stays": 1, "joins": 1, "leaves": 1}, start: 25, violation: "change of site leaves"},
	} {
		t.Run(name, func(t *testing.T) {
			checker, violations := newChangeChecker(CompareRosters([]string{"stays", "leaves"}, []string{"stays", "joins"}, []string{"joins", "leaves"})), NewViolations()
			checker.addAnswer("q0", oldRoster, []*Operation{{Kind: Submit, Start: 1, End: 5, StatusCode: http.StatusOK}})
			checker.addAnswer("q1", newRoster, []*Operation{{Kind: Submit, Start: 10, End: 20, StatusCode: http.StatusOK}})
			checker.addAnswer("q2", test.listCounts, []*Operation{{Kind: Read, Start: 2, End: 3, StatusCode: http.StatusNotFound}, {Kind: Submit, Start: test.start, End: 30, StatusCode: http.StatusOK}})
			checker.reportViolations(violations)
			requireViolation(t, violations, test.violation)
		})
	}
}

func TestOnlyExpectedSitesMayChange(t *testing.T) {
	changes := CompareRosters([]string{"leaves", "dropped"}, []string{"joins", "added"}, []string{"joins", "leaves"})
	if !slices.Equal(changes.Joined, []string{"joins"}) || !slices.Equal(changes.Left, []string{"leaves"}) {
		t.Errorf("changes = %+v, expected only the sites joins and leaves", changes)
	}
}
