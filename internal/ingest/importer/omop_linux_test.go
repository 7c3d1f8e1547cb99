package importer

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"tolvera.example/oncopool/internal/testbed/require"
)

const omopQueryPath = "../../../deploy/omop/cases.sql"

// startPostgreSQL starts a server that listens only on a socket in its own directory. The result returns a psql command for it.
func startPostgreSQL(t *testing.T) func(arguments ...string) *exec.Cmd {
	programs := require.Value(filepath.Glob("/usr/lib/postgresql/*/bin/initdb"))
	if len(programs) == 0 {
		t.Skip("initdb is missing; install Debian's postgresql")
	}
	// Another user cannot enter t.TempDir, and its path can be too long for a socket.
	directory := require.Value(os.MkdirTemp("/tmp", "oncopool-omop-"))
	t.Cleanup(func() { require.NoError(t, os.RemoveAll(directory)) })
	attributes := &syscall.SysProcAttr{}
	if os.Geteuid() == 0 { // PostgreSQL refuses to run as root.
		const nobodyID = 65534
		attributes.Credential = &syscall.Credential{Uid: nobodyID, Gid: nobodyID}
		require.NoError(t, os.Chown(directory, nobodyID, nobodyID))
	}
	newCommand := func(name string, arguments ...string) *exec.Cmd {
		command := exec.Command(filepath.Join(filepath.Dir(programs[0]), name), arguments...)
		command.Env = []string{"PGDATA=" + directory, "PGHOST=" + directory, "PGUSER=postgres"}
		return command
	}
	initialization, server := newCommand("initdb", "--no-sync", "--auth=trust", "--username=postgres", "--encoding=UTF8"), newCommand("postgres", "-F", "-h", "", "-k", directory)
	for _, command := range []*exec.Cmd{initialization, server} {
		command.Dir, command.SysProcAttr = directory, attributes
	}
	runProgram(t, initialization)
	require.NoError(t, server.Start())
	t.Cleanup(func() {
		require.NoError(t, server.Process.Signal(os.Interrupt))
		require.NoError(t, server.Wait())
	})
	require.WaitUntil(t, time.Minute, "PostgreSQL accepts connections", func() bool { return newCommand("pg_isready").Run() == nil })
	return func(arguments ...string) *exec.Cmd {
		return newCommand("psql", append([]string{"-X", "-q"}, arguments...)...)
	}
}

func runProgram(t *testing.T, command *exec.Cmd) string {
	t.Helper()
	output, err := command.CombinedOutput()
	if err != nil {
		t.Fatalf("%s: %v\n%s", command, err, output)
	}
	return string(output)
}

// TestOMOPDatabaseGivesItsCourses loads each file of testdata over the one before. Its comments describe the patients.
func TestOMOPDatabaseGivesItsCourses(t *testing.T) {
	newClient := startPostgreSQL(t)
	require.ErrorContains(t, newClient("-f", omopQueryPath).Run(), "exit status 3") // The tables are missing.
	var files map[string]string
	var result *Result
	for _, name := range []string{"omop", "omop_conventions", "omop_values", "omop_account"} {
		runProgram(t, newClient("-v", "ON_ERROR_STOP=1", "-f", "testdata/"+name+".sql"))
		files = map[string]string{"cases.csv": runProgram(t, newClient("-f", omopQueryPath))}
		result = require.Value(readFiles(t, files, "cases.csv", ""))
		require.NoError(t, result.CheckImportable())
		require.Equal(t, formatOMOPResult(result), string(require.Value(os.ReadFile("testdata/"+name+".expected.txt"))))
		require.Equal(t, strings.Contains(fmt.Sprint(result.Notes), "lacks the table episode"), name != "omop_account")
	}
	// Every treated patient is counted, or has a reason.
	require.Equal(t, result.PatientCount+len(result.UncountedPatientIDs), 34)
	for _, reason := range []string{"no certain diagnosis", "the cancer type is unresolved", "so it can be adjuvant"} {
		if !strings.Contains(fmt.Sprint(result.Dropped), reason) {
			t.Errorf("got the dropped rows %v, expected the reason %q", result.Dropped, reason)
		}
	}
	reviewed := formatOMOPResult(require.Value(readFiles(t, files, "cases.csv", `
calls = {"condition_status: Preliminary diagnosis" = "present", "qualifier: Possible" = "ignore"}
codes = {"Disease suspected: *" = "ignore", P = "ignore", "V: 2" = "death"}
diagnoses = {2 = "LUSC", C34 = "unknown", "C34.1" = "unknown", "C56.9" = "unknown"}
drugs = {"Protocol 7" = "docetaxel", XY-123 = "other", "trastuzumab batch b" = "trastuzumab deruxtecan"}`)))
	for _, line := range []string{
		"2 LUAD /1 carboplatin -SS", "12 LUSC /1 carboplatin -SS", "19 LUAD /1 carboplatin -FS",
		"21 LUAD /1 trastuzumab deruxtecan -SS", "28 LUAD /1 carboplatin -SS", "34 LUAD /1 carboplatin -SF",
	} {
		if !slices.Contains(strings.Split(reviewed, "\n"), line) || strings.Contains(reviewed, "\n[") {
			t.Fatalf("after the review, got\n%sexpected the course %q and no review item", reviewed, line)
		}
	}
}

// formatOMOPResult returns a line for each course, and then one for each review item.
func formatOMOPResult(result *Result) (text string) {
	for index, outcomes := range strings.Fields(formatOutcomes(result)) {
		c := result.Courses[index]
		text += fmt.Sprintf("%s %s %s/%d %s %s", c.PatientID, c.CancerType, c.Stage, c.Line, strings.Join(c.Drugs, "+"), outcomes)
		if len(c.Biomarkers) > 0 || c.ECOG != "" {
			text += fmt.Sprint(" ", c.Biomarkers, c.ECOG)
		}
		text += "\n"
	}
	for _, entry := range result.ReviewEntries {
		text += fmt.Sprintf("[%s] %s\n", entry.Table, entry.Key)
	}
	return text
}
