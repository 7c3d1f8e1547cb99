package endtoend

import (
	"os"
	"reflect"
	"slices"
	"strings"
	"testing"

	"tolvera.example/oncopool/client"
	"tolvera.example/oncopool/internal/testbed/endtoend/harness"
	"tolvera.example/oncopool/internal/testbed/require"
)

// caseFile is a case file without quoted cells.
type caseFile struct {
	columns []string
	rows    []string
}

func readCaseFile(s *harness.Shell, name string) caseFile {
	lines := strings.FieldsFunc(string(require.Value(os.ReadFile(s.GetPath(name)))), func(r rune) bool { return r == '\n' || r == '\r' })
	return caseFile{strings.Split(lines[0], ","), lines[1:]}
}

func (f caseFile) format() string {
	return strings.Join(f.columns, ",") + "\n" + strings.Join(f.rows, "\n") + "\n"
}

func (f caseFile) editColumn(column string, edit func(string) string) caseFile {
	f.rows = slices.Clone(f.rows)
	columnIndex := slices.Index(f.columns, column)
	for index, row := range f.rows {
		cells := strings.Split(row, ",")
		cells[columnIndex] = edit(cells[columnIndex])
		f.rows[index] = strings.Join(cells, ",")
	}
	return f
}

func reverseText(text string) string {
	reversed := []byte(text)
	slices.Reverse(reversed)
	return string(reversed)
}

// checkRefreshes starts a cluster on cases/ in which one site lacks its last tenth of rows. It imports
// the complete export, and then damaged ones: without each of lostColumns, inverted, and doubled.
func checkRefreshes(s *harness.Shell, region, site, queryFlags string, lostColumns ...string) {
	path := "cases/" + region + "/" + site + ".csv"
	complete := readCaseFile(s, path)
	require.NoError(s.T, os.Remove(s.GetPath(path)))
	s.WriteFile(path, caseFile{complete.columns, complete.rows[:len(complete.rows)*9/10]}.format())
	_, cluster := s.StartClusterUp("--cases cases --stores 3")
	queryPackets := func() []client.Packet {
		answer := s.SubmitQuery(queryFlags)
		if slices.ContainsFunc(answer.Missing, func(site client.UnheardSite) bool { return site.MayHoldCases && !harness.IsOmitted(answer, site) }) ||
			len(answer.Ranking)+len(answer.Unranked) == 0 {
			s.T.Fatalf("the answer lacks a site or has no figures: %+v", answer)
		}
		return s.ListSentPackets(cluster, answer)
	}
	countPatients := func(packets []client.Packet) (patientCount int) {
		for _, packet := range packets {
			patientCount += packet.PatientCount
		}
		return patientCount
	}
	importCommand := "site import refresh.csv --config cluster/nodes/" + site + "/node.toml"
	earlierCount := countPatients(queryPackets())
	s.WriteFile("refresh.csv", complete.format())
	s.Run(importCommand)
	expected := queryPackets()
	s.T.Logf("the grown export raises the answer from %d to %d patients at %d sites", earlierCount, countPatients(expected), len(expected))
	if countPatients(expected) <= earlierCount {
		s.T.Error("the grown export added no patient to the answer")
	}

	checkHeld := func(damaged caseFile, flag string) {
		s.T.Helper()
		s.WriteFile("refresh.csv", damaged.format())
		s.RequireFailure(importCommand, flag)
		if !reflect.DeepEqual(queryPackets(), expected) {
			s.T.Error("a held export changed the packets")
		}
	}
	doubled := caseFile{complete.columns, slices.Concat(complete.rows, complete.editColumn("patient_id", reverseText).rows)}
	checkHeld(doubled, "--confirm-duplicates")
	checkHeld(complete.editColumn("outcome", strings.NewReplacer("CR", "PD", "PR", "SD", "SD", "PR", "PD", "CR").Replace), "--confirm-changes")
	for _, column := range lostColumns {
		checkHeld(complete.editColumn(column, func(string) string { return "" }), "--confirm-changes")
	}
	s.Run(importCommand + " --confirm-changes")
	if reflect.DeepEqual(queryPackets(), expected) {
		s.T.Error("the confirmed export did not change the packets")
	}
	s.WriteFile("refresh.csv", complete.format())
	if report := s.Run(importCommand + " --confirm-changes"); !strings.Contains(report, "no new data") {
		s.T.Errorf("the report of an earlier export is:\n%s", report)
	}
}

func TestDamagedRefreshIsHeld(t *testing.T) {
	s := harness.NewShell(t)
	s.Run("synth --out cases --sites 5 --regions 1 --max-cases 2000")
	checkRefreshes(s, "r01", "r01-s001", "--biomarker TP53", "stage", "biomarkers")
}

func TestDamagedRefreshOfTCGACoursesIsHeld(t *testing.T) {
	const casesDirectory = tcgaDirectory + "-courses/cases"
	if _, err := os.Stat(casesDirectory); err != nil {
		t.Skipf("the TCGA course files are not available: %v", err)
	}
	s := harness.NewShell(t)
	require.NoError(t, os.CopyFS(s.GetPath("cases"), os.DirFS(casesDirectory)))
	checkRefreshes(s, "r0", "university-of-pittsburgh", "--biomarker TP53 --endpoint no_next_treatment_6m", "next_treatment_day", "death_day", "last_contact_day", "biomarkers")
}
