package main

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"tolvera.example/oncopool/internal/testbed/require"
)

// writeCaseFile writes patientCount patients who match LUAD with one platinum response each, and rows that must not count.
func writeCaseFile(t *testing.T, directory, site string, patientCount int) string {
	t.Helper()
	content := strings.Join(caseFileColumns, ",") + "\nP0,LUAD,IV,,platinum,PD,\nP1,LUAD,IV,2,platinum,PD,\n" +
		"other,PAAD,IV,1,platinum,CR,\npending,LUAD,IV,1,platinum,,\ntargeted,LUAD,IV,1,egfr_inhibitor,CR,EGFR:L858R\nretired,LUAD,IV,1,taxane,CR,\n"
	rows := []byte(content)
	for index := range patientCount {
		rows = fmt.Appendf(rows, "P%d,LUAD,IV,1,platinum,PR,\n", index)
	}
	path := filepath.Join(directory, "region", site+".csv")
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		t.Fatal(err)
	}
	if err := os.WriteFile(path, rows, 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

func TestPartnersFollowTheRegimenColumn(t *testing.T) {
	path := filepath.Join(t.TempDir(), "s0.csv")
	content := strings.Join(caseFileColumns, ",") + `,regimen
P0,LUAD,IV,1,platinum,PR,,carboplatin+paclitaxel
P0,LUAD,IV,2,platinum,PD,,carboplatin+paclitaxel
P1,LUAD,IV,1,platinum,PR,,carboplatin+paclitaxel
P2,LUAD,IV,1,platinum,PR,,carboplatin+pemetrexed+pembrolizumab
P3,LUAD,IV,1,taxane,PR,,paclitaxel
`
	require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
	file, err := readCaseFile(path)
	require.NoError(t, err)
	packet := file.countMatches([]string{"type=LUAD"}, []string{"taxane", "platinum"}, nil)
	if expected := [][]int{{1, 0, 2}}; packet.sectionsHash != hashSections(expected, nil, nil) {
		t.Errorf("sectionsHash = %d, expected that of the partners %v", packet.sectionsHash, expected)
	}
}

func TestCaseFileChecks(t *testing.T) {
	largerFile := writeCaseFile(t, t.TempDir(), "s4", patientFloor+guardAllowance)
	// The query lasts from 100 to 200.
	for name, test := range map[string]struct {
		change            evidenceChange
		nonResponderCount int
		excluded          []int
		largerSite        string // has more patients than the guard can omit
		withheldBound     int    // of site s3
		expected          []string
	}{
		"valid":                       {},
		"changed outcome":             {nonResponderCount: 1, expected: []string{"cases/counts"}},
		"exclusion of one patient":    {excluded: []int{1}, expected: []string{"cases/sections"}},
		"withdrawal before the query": {change: evidenceChange{Site: "s0", End: 99, Withdrawn: []string{"P2"}}, expected: []string{"cases/patients"}},
		"withdrawal during the query": {change: evidenceChange{Site: "s0", End: 100, Withdrawn: []string{"P2"}}},
		"import before the query":     {change: evidenceChange{Site: "s4", End: 99, CaseFile: largerFile}, expected: []string{"cases/coverage"}},
		"abstaining holder":           {largerSite: "s3", expected: []string{"cases/holder"}},
		"uncounted withheld packet":   {largerSite: "s3", withheldBound: 8, expected: []string{"cases/coverage"}},
		"import during the query":     {change: evidenceChange{Site: "s4", End: 100, CaseFile: largerFile}},
	} {
		t.Run(name, func(t *testing.T) {
			directory := t.TempDir()
			for site, patientCount := range map[string]int{"s0": 3, "s1": 3, "s2": 4, "s3": 2, "s4": 2} {
				if site == test.largerSite {
					patientCount = patientFloor + holderAllowance
				}
				writeCaseFile(t, directory, site, patientCount)
			}
			in, found := buildValidInput(), violations{}
			answer, packets := in.answers[0], in.packets[0]
			answer.Criteria.CancerType, in.changes = "LUAD", []evidenceChange{test.change}
			answer.Profile = answer.Criteria.formatKey()
			packets.Therapies, packets.SitePatientCounts = []string{"platinum", "egfr_inhibitor"}, []int32{3, 3, 3, 0, 0}
			packets.SiteCountsHashes = slices.Repeat([]uint32{hashCounts([]int{3 - test.nonResponderCount, 0}, []int{test.nonResponderCount, 0})}, 5)
			packets.SiteSectionsHashes = slices.Repeat([]uint32{hashSections(nil, test.excluded, nil)}, 5)
			if test.withheldBound > 0 {
				packets.WithheldBounds = map[int]int{3: test.withheldBound}
			}
			_, err := checkCaseFiles(found, in, directory)
			if err != nil || !slices.Equal(slices.Collect(maps.Keys(found)), test.expected) {
				t.Fatalf("violations = %v, err = %v, expected %q", found, err, test.expected)
			}
		})
	}
}
