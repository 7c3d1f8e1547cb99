package importer

import (
	"fmt"
	"math/rand/v2"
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
		require.Equal(t, formatCoursesAndItems(result),
			string(require.Value(os.ReadFile("testdata/"+name+".expected.txt"))))
		require.Equal(t, strings.Contains(fmt.Sprint(result.Notes), "lacks the table episode"), name != "omop_account")
	}
	// Every treated patient is counted, or has a reason.
	require.Equal(t, result.PatientCount+len(result.UncountedPatientIDs), 34)
	for _, reason := range []string{"no certain diagnosis", "the cancer type is unresolved", "so it can be adjuvant"} {
		if !strings.Contains(fmt.Sprint(result.Dropped), reason) {
			t.Errorf("got the dropped rows %v, expected the reason %q", result.Dropped, reason)
		}
	}
	reviewed := formatCoursesAndItems(require.Value(readFiles(t, files, "cases.csv", `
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

// modelConcepts adds the concepts of formatOMOPStatements to those of testdata/omop.sql.
const modelConcepts = `
CREATE TABLE episode (person_id integer, episode_concept_id integer, episode_object_concept_id integer, episode_start_date date, episode_end_date date);
INSERT INTO concept VALUES (60, '', 'ICDO3', '', '8140/3-C18.7'), (61, '', 'ICDO3', '', '8140/3-C25.0'),
  (62, 'KRAS protein: Substitution in position 12 of G replaced by D measurement', 'OMOP Genomic', '', ''),
  (63, 'Treatment intent', 'SNOMED', '', '395077000'), (64, 'Adjuvant - intent', 'SNOMED', '', '373846009'),
  (65, 'Complete Remission', 'Episode', '', ''), (66, 'Partial Remission', 'Episode', '', ''),
  (67, 'Stable Disease', 'Episode', '', ''), (68, 'Progression', 'Episode', '', '');
INSERT INTO concept SELECT 69 + number, name, 'RxNorm', 'Ingredient', '' FROM unnest(
  ARRAY['capecitabine', 'oxaliplatin', 'pembrolizumab', 'gemcitabine', 'irinotecan', 'sotorasib']) WITH ORDINALITY AS item (name, number);
INSERT INTO concept_ancestor SELECT unnest(ARRAY[1, concept_id]), concept_id FROM concept WHERE concept_id >= 70;`

// formatOMOPStatements returns the SQL that replaces the patients of a database with modelConcepts.
func formatOMOPStatements(patients []modelPatient) string {
	conceptIDs := map[string]int{
		"LUAD": 20, "COAD": 60, "PAAD": 61, "G12C": 40, "G12D": 62, "CR": 65, "PR": 66, "SD": 67, "PD": 68,
		"carboplatin": 10, "docetaxel": 12, "capecitabine": 70, "oxaliplatin": 71, "pembrolizumab": 72,
		"gemcitabine": 73, "irinotecan": 74, "sotorasib": 75,
	}
	var text strings.Builder
	text.WriteString("BEGIN; TRUNCATE condition_occurrence, drug_exposure, measurement, observation, " +
		"visit_occurrence, death, episode;")
	for _, p := range patients {
		insertRow := func(table, values string, day int) {
			fmt.Fprintf(&text, "INSERT INTO %s VALUES (%s, %s'%s');\n", table, p.id, values, formatModelDate(day))
		}
		insertRow("condition_occurrence", fmt.Sprint(conceptIDs[p.cancerType], ", 0, "), -700)
		insertRow("measurement", "30, NULL, ", -5)
		insertRow("visit_occurrence", "", p.lastDay)
		if p.change != "" {
			insertRow("measurement", fmt.Sprint(conceptIDs[p.change], ", 50, "), 0)
		}
		if p.isDeceased {
			insertRow("death", "", p.lastDay+p.deathDelay)
		}
		for _, c := range p.courses {
			for _, name := range c.drugs {
				for day := c.startDay; day <= c.endDay; day += 21 {
					insertRow("drug_exposure", fmt.Sprint(conceptIDs[name], ", "), day)
				}
			}
			if c.isAdjuvant {
				insertRow("observation", "63, 64, ", c.startDay)
			}
			if c.outcome != "" {
				insertRow("episode", fmt.Sprint(conceptIDs[c.outcome], ", 0, "), c.endDay)
			}
		}
	}
	return text.String() + "COMMIT;"
}

func TestOMOPGivesTheCoursesOfTheCaseFile(t *testing.T) {
	newClient := startPostgreSQL(t)
	runProgram(t, newClient("-v", "ON_ERROR_STOP=1", "-f", "testdata/omop.sql", "-c", modelConcepts))
	compareFormats := func(name string, patients []modelPatient, declaration string) {
		loader := newClient("-v", "ON_ERROR_STOP=1")
		loader.Stdin = strings.NewReader(formatOMOPStatements(patients))
		runProgram(t, loader)
		files := map[string]string{"cases.csv": runProgram(t, newClient("-f", omopQueryPath))}
		result, err := readFiles(t, files, "cases.csv", "dates = {"+declaration+"}")
		require.NoError(t, getRefusal(result, err))
		requireEqualLines(t, name, listStoredCourses(result), listStoredCourses(readModel(t, "dates", patients,
			declaration)))
	}
	for seed := range uint64(6) {
		patients, _ := generatePatients(rand.New(rand.NewPCG(seed, 0)))
		compareFormats(fmt.Sprint("seed ", seed), patients, "deaths_complete = true")
	}
	for _, kind := range followUpKinds {
		recorded := kind.export(simulateCohort(1, 300))
		compareFormats(kind.name, recorded, "")
		compareFormats(kind.name+", declared", recorded, kind.declaration)
	}
}
