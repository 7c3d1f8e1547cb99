package importer

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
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

func TestOMOPQueryYieldsACaseFile(t *testing.T) {
	newClient := startPostgreSQL(t)
	require.ErrorContains(t, newClient("-f", omopQueryPath).Run(), "exit status 3") // The tables are missing.
	runProgram(t, newClient("-v", "ON_ERROR_STOP=1", "-f", "testdata/omop.sql"))
	text := runProgram(t, newClient("-f", omopQueryPath))
	require.Equal(t, text, `patient_id,cancer_type,stage,biomarkers,regimen,setting,given_elsewhere,start_date,end_date,death_date,last_contact_date
1,8140/3-C34.1,IV,KRAS:G12C,carboplatin,advanced,,2020-02-01,2020-05-16,2021-03-01,2021-03-01
1,8140/3-C34.1,IV,KRAS:G12C,pemetrexed,advanced,,2020-02-01,2020-05-16,2021-03-01,2021-03-01
1,8140/3-C34.1,IV,BRAF:V600E;KRAS:G12C,docetaxel,advanced,,2020-10-01,2020-10-01,2021-03-01,2021-03-01
2,C61,,,docetaxel,adjuvant,,2019-02-01,2019-05-01,,2023-01-01
2,C61,,PGR (progesterone receptor) gene variant measurement,docetaxel,advanced,,2021-01-15,2021-04-01,,2023-01-01
3,,,,carboplatin,advanced,,2020-02-01,2020-02-01,,2023-01-01
4,9680/3-C77.9,,,docetaxel,adjuvant,,2015-01-01,2015-02-01,,2023-01-01
4,9680/3-C77.9,,,carboplatin,advanced,,2020-02-01,2020-02-01,,2023-01-01
7,,,,carboplatin,advanced,,2020-02-01,2020-02-01,,2023-01-01
`)
	result, err := readFiles(t, map[string]string{"cases.csv": text}, "cases.csv", "")
	requireRegimens(t, result, err, "LUAD IV/1 carboplatin+pemetrexed ?SS [KRAS:G12C]", "LUAD IV/2 docetaxel ?FF [BRAF:V600E KRAS:G12C]",
		"PROSTATE /1 docetaxel ?SS []", "DLBCLNOS /1 carboplatin ?SS []")
	require.NoError(t, result.CheckImportable())
	require.Equal(t, len(result.ReviewEntries), 2) // C61 and the result of PGR
}

func TestOMOPQueryFollowsTheVocabularies(t *testing.T) {
	newClient := startPostgreSQL(t)
	runProgram(t, newClient("-v", "ON_ERROR_STOP=1", "-f", "testdata/omop.sql", "-f", "testdata/omop_conventions.sql"))
	text := runProgram(t, newClient("-f", omopQueryPath))
	_, rows, _ := strings.Cut(strings.NewReplacer(",8140/3-C34.1,", " ", ",,2023-01-01", "").Replace(text), "\n")
	require.Equal(t, rows, `1 ,,carboplatin,advanced,,2020-02-01,2020-02-01
2 ,,carboplatin,advanced,,2020-02-01,2020-02-01
3 ,,carboplatin,advanced,,2020-02-01,2020-02-01
4 ,,carboplatin,adjuvant,,2020-02-01,2020-02-01
5 ,,carboplatin,adjuvant,,2020-02-01,2020-02-01
5 ,,pemetrexed,adjuvant,,2020-02-22,2020-02-22
6 ,,fam-trastuzumab deruxtecan-nxki,advanced,,2020-02-01,2020-02-01
7 ,,fam-trastuzumab deruxtecan-nxki,advanced,,2020-02-01,2020-02-01
8 ,,trastuzumab,advanced,,2020-02-01,2020-02-01
9 ,,carboplatin,advanced,,2020-02-01,2020-02-01
10 ,,carboplatin,advanced,yes,2020-02-01,2020-02-01
11 ,,erlotinib,advanced,,2020-02-01,2020-02-01
12 ,,erlotinib,advanced,,2020-02-01,2020-05-10
13 ,,trifluridine-tipiracil,advanced,,2020-02-01,2020-02-01
14 ,BRAF protein: Substitution in position 600 of V replaced by E measurement with the result Indeterminate;KRAS:G12C,carboplatin,advanced,,2020-02-01,2020-02-01
`)
	result := require.Value(readFiles(t, map[string]string{"cases.csv": text}, "cases.csv", ""))
	require.Equal(t, fmt.Sprint(result.Courses[len(result.Courses)-1].Biomarkers, len(result.ReviewEntries)), "[KRAS:G12C] 1")
}

func TestOMOPQueryReadsRefillsAndValues(t *testing.T) {
	newClient := startPostgreSQL(t)
	runProgram(t, newClient("-v", "ON_ERROR_STOP=1", "-f", "testdata/omop.sql", "-f", "testdata/omop_conventions.sql", "-f", "testdata/omop_values.sql"))
	_, rows, _ := strings.Cut(strings.NewReplacer(",8140/3-C34.1,,,", " ", ",,2023-01-01", "").Replace(runProgram(t, newClient("-f", omopQueryPath))), "\n")
	require.Equal(t, rows, `1 erlotinib,advanced,,2020-02-01,2020-07-25
1 erlotinib,advanced,,2022-02-01,2022-05-03
2 erlotinib,advanced,,2020-02-01,2020-02-01
2 erlotinib,advanced,,2020-07-25,2020-07-25
3 erlotinib,advanced,,2020-02-01,2020-02-01
3 carboplatin,advanced,,2020-04-01,2020-04-01
3 erlotinib,advanced,,2020-07-25,2020-07-25
4 erlotinib,advanced,,2020-02-01,2020-07-25
4 erlotinib,advanced,,2022-02-01,2022-02-01
4 erlotinib,advanced,,2022-05-03,2022-05-03
5 trastuzumab,advanced,,2020-02-01,2020-02-01
5 erlotinib,advanced,,2021-02-01,2021-12-01
5 leuprolide,advanced,,2021-02-01,2021-02-01
5 leuprolide,advanced,,2021-08-02,2021-08-02
6 carboplatin,adjuvant,,2020-02-01,2020-02-01
6 erlotinib,adjuvant,,2021-02-01,2021-02-01
6 erlotinib,adjuvant,,2021-12-01,2021-12-01
7 carboplatin,adjuvant,,2020-02-01,2020-02-01
7 erlotinib,adjuvant,,2021-02-01,2021-02-01
7 carboplatin,adjuvant,,2021-05-01,2021-05-01
7 erlotinib,adjuvant,,2021-12-01,2021-12-01
8 carboplatin,adjuvant,,2020-02-01,2020-02-01
8 carboplatin,metastasis or stage IV with the result Multiple and See report,,2021-02-01,2021-02-01
`)
}
