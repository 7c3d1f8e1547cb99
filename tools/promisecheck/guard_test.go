package main

import (
	"maps"
	"slices"
	"strings"
	"testing"

	"tolvera.example/oncopool/internal/testbed/require"
)

func TestNearSetsDifferByAtMostTwoPatients(t *testing.T) {
	for other, isNear := range map[string]bool{"bcde": true, "abcde": true, "bce": true, "abcdef": false, "abce": false, "bef": false} {
		if actual := areNear(strings.Split("bcd", ""), strings.Split(other, "")); actual != isNear {
			t.Errorf("areNear(bcd, %s) = %v", other, actual)
		}
	}
}

// Site s0 sends its 3 patients, imports more, and answers a later query.
func TestPacketsKeepTheirDistanceAcrossAnImport(t *testing.T) {
	directory := t.TempDir()
	for site, patientCount := range map[string]int{"s0": 3, "s1": 3, "s2": 3, "s3": 2, "s4": 2} {
		writeCaseFile(t, directory, site, patientCount)
	}
	for _, test := range []struct {
		importedCount, sentCount int
		expected                 []string
	}{{5, 5, []string{"cases/guard"}}, {5, 3, nil}, {6, 6, nil}} {
		in, found := buildValidInput(), violations{}
		in.answers[0].Criteria.CancerType = "LUAD"
		in.answers[0].Profile = in.answers[0].Criteria.formatKey()
		addLaterAnswer(in, 1, 2)
		first := in.packets[0]
		first.Therapies, first.SitePatientCounts = []string{"platinum"}, []int32{3, 3, 3, 0, 0}
		first.SiteCountsHashes = slices.Repeat([]uint32{hashCounts([]int{3}, []int{0})}, 5)
		later := *first
		later.QueryID, later.SitePatientCounts = "later", []int32{int32(test.sentCount), 3, 3, 0, 0}
		in.packets = append(in.packets, &later)
		in.changes = []evidenceChange{{Site: "s0", Start: 1000, End: 1100, CaseFile: writeCaseFile(t, t.TempDir(), "s0", test.importedCount)}}
		_, err := checkCaseFiles(found, in, directory)
		require.NoError(t, err)
		if !slices.Equal(slices.Collect(maps.Keys(found)), test.expected) {
			t.Errorf("%+v: violations = %v", test, found)
		}
	}
}
