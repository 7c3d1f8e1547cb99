package main

import (
	"testing"
	"time"
)

func TestPeriodBoundIncludesTheWholeLastDay(t *testing.T) {
	for text, expected := range map[string]time.Time{
		"":                          {},
		"2026-02-28":                time.Date(2026, 3, 1, 0, 0, 0, 0, time.UTC),
		"2026-02-28T10:00:00+02:00": time.Date(2026, 2, 28, 8, 0, 0, 0, time.UTC),
	} {
		if bound, err := parsePeriodBound("--until", text, 1); err != nil || !bound.Equal(expected) {
			t.Errorf("%q: got %v and %v, expected %v", text, bound, err, expected)
		}
	}
	if _, err := parsePeriodBound("--until", "03/04/2026", 1); err == nil {
		t.Error("an ambiguous date was accepted")
	}
}

func TestCountOutOfRangeIsRefused(t *testing.T) {
	for _, text := range []string{"-1", "1.5", "", "4294967297"} {
		if count, err := parseCount[int32]("VARIANCE", text); err == nil {
			t.Errorf("%q was read as %d", text, *count)
		}
	}
}
