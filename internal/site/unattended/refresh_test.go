package unattended

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"tolvera.example/oncopool/internal/ingest/bulkdata/bulkdatatest"
	fhir "tolvera.example/oncopool/internal/ingest/mcode/mcodetest"
	"tolvera.example/oncopool/internal/method/definition"
	"tolvera.example/oncopool/internal/node"
	"tolvera.example/oncopool/internal/platform/config"
	"tolvera.example/oncopool/internal/site/control"
	"tolvera.example/oncopool/internal/site/datadir"
	"tolvera.example/oncopool/internal/site/versions"
	"tolvera.example/oncopool/internal/testbed/require"
)

const commandSettings = "backup_dir = 'backups'\ncommand = ['cat', 'cases.csv']\n"

// stoppedSite is a site that has never run.
type stoppedSite struct {
	t         *testing.T
	cfg       *config.Site
	directory string
}

func newStoppedSite(t *testing.T) *stoppedSite {
	directory := t.TempDir()
	cfg := &config.Site{Node: config.Node{Name: "s", DataDir: directory + "/data"}, Floor: config.MinFloor, SecretFile: directory + "/secret"}
	require.NoError(t, cfg.CreateSecret())
	site := &stoppedSite{t, cfg, directory}
	site.writeCases(40, "")
	return site
}

func (s *stoppedSite) writeFile(name, content string) string {
	path := filepath.Join(s.directory, name)
	require.NoError(s.t, os.WriteFile(path, []byte(content), 0o600))
	return path
}

func (s *stoppedSite) writeCases(patientCount int, lastRows string) {
	text := "patient_id,cancer_type,stage,line,therapy,outcome,biomarkers\n"
	for index := range patientCount {
		text += fmt.Sprintf("p%d,LUAD,IV,1,platinum,PR,\n", index)
	}
	s.writeFile("cases.csv", text+lastRows)
}

func (s *stoppedSite) requireResult(settings string, options versions.ImportOptions, expected control.RefreshResult, expectedError string) {
	s.t.Helper()
	path := s.writeFile(config.RefreshFileName, "version = 1\n"+settings)
	report, err := RefreshSite(s.t.Context(), s.cfg, path, definition.DefaultDefinition(), options)
	if report.Result != expected || (err == nil) != (expectedError == "") || !strings.Contains(report.Error, expectedError) {
		s.t.Fatalf("got %s and %v, expected %s and %q", report.Result, err, expected, expectedError)
	}
}

func TestSmallLossNeedsADeclarationOrConfirmation(t *testing.T) {
	site, defaults := newStoppedSite(t), versions.ImportOptions{}
	site.writeCases(40, "p39,LUAD,IV,2,docetaxel,PD,\n")
	site.requireResult(commandSettings, defaults, control.RefreshSucceeded, "")
	site.writeCases(40, "")
	site.requireResult(commandSettings, defaults, control.RefreshRefused, "it has 40 rows, and the last import had 41")
	site.requireResult(commandSettings, versions.ImportOptions{ConfirmRemovals: true, IsDryRun: true}, control.RefreshSucceeded, "")
	require.Equal(t, ReadLastRefresh(site.cfg).Result, control.RefreshRefused)
	site.requireResult(commandSettings, versions.ImportOptions{ConfirmRemovals: true}, control.RefreshSucceeded, "")
	site.writeCases(39, "")
	site.requireResult(commandSettings, defaults, control.RefreshRefused, "absent without a declaration")
	site.writeFile("mapping.toml", "version = 1\n[patients]\np39 = 'deleted'\n")
	site.requireResult(commandSettings, defaults, control.RefreshSucceeded, "")
}

func TestRefreshNeedsTheMappingOfTheLastImport(t *testing.T) {
	site := newStoppedSite(t)
	site.writeCases(40, "p40,LUAD,IV,1,platinum,shrunk,\n")
	options := versions.ImportOptions{Path: filepath.Join(site.directory, "cases.csv")}
	options.Reader.MappingFile = site.writeFile("first.toml", "version = 1\n[outcomes]\nshrunk = 'PR'\n")
	_, err := versions.Import(t.Context(), site.cfg, definition.DefaultDefinition(), options)
	require.NoError(t, err)
	// No attempt may create an empty mapping_file, which the next one would use.
	for _, isDryRun := range []bool{true, false, false} {
		site.requireResult(commandSettings, versions.ImportOptions{IsDryRun: isDryRun}, control.RefreshFailed, "used the mapping "+options.Reader.MappingFile)
	}
	site.requireResult(commandSettings+"mapping_file = 'first.toml'\n", versions.ImportOptions{}, control.RefreshSucceeded, "")
}

func TestRepeatedErrorDoesNotHideAnother(t *testing.T) {
	site := newStoppedSite(t)
	site.writeCases(40, strings.Repeat("p40,LUAD\n", 30)+"p41,LUAD,IV\n")
	site.requireResult(commandSettings, versions.ImportOptions{}, control.RefreshRefused, "\nrow 72: 3 fields")
}

func TestEveryFailureIsRecorded(t *testing.T) {
	for _, test := range []struct {
		settings       string
		expectedResult control.RefreshResult
		expectedError  string
	}{
		{commandSettings + "file = 'cases.csv'", control.RefreshFailed, "expected exactly 1"},
		{commandSettings + "kept_backup_count = 0", control.RefreshFailed, "kept_backup_count 0"},
		{"backup_dir = 'b'\n[fhir]\nexport_url = 'http://fhir.example'", control.RefreshFailed, "must be an https URL"},
		{"backup_dir = 'cases.csv'\ncommand = ['cat', 'cases.csv']", control.RefreshBackupFailed, "not a directory"},
		{"backup_dir = 'b'\ncommand = ['sh', '-c', 'cat cases.csv; echo a; echo b']", control.RefreshRefused, "\nrow 43: 1 field"},
		{"backup_dir = 'b'\ncommand = ['true']", control.RefreshRefused, "file is empty"},
		{"backup_dir = 'b'\ntimeout = '50ms'\ncommand = ['sh', '-c', 'cat cases.csv; sleep 600']", control.RefreshSourceFailed, "timeout of 50ms"},
	} {
		site := newStoppedSite(t)
		site.requireResult(test.settings, versions.ImportOptions{}, test.expectedResult, test.expectedError)
		require.Equal(t, ReadLastRefresh(site.cfg).Result, test.expectedResult)
	}
}

func TestKilledRefreshIsAFailure(t *testing.T) {
	site := newStoppedSite(t)
	lock := require.Value(node.LockDirectory(site.cfg.DataDir, datadir.RefreshLockFileName))
	running := state{control.RefreshRecord{Result: control.RefreshSucceeded}, time.Now()}
	require.NoError(t, errors.Join(datadir.WriteStateFile(getStatePath(site.cfg), running), os.Mkdir(getExportDirectory(site.cfg), 0o700)))
	for _, expected := range []control.RefreshResult{control.RefreshSucceeded, control.RefreshFailed} {
		require.Equal(t, ReadLastRefresh(site.cfg).Result, expected)
		require.NoError(t, RemoveAbandonedExport(site.cfg))
		_, err := os.Stat(getExportDirectory(site.cfg))
		require.Equal(t, err == nil, expected == control.RefreshSucceeded)
		require.NoError(t, lock.Close())
	}
}

func TestRotationKeepsABackupThatIsNewerThanTheDisk(t *testing.T) {
	site, settings := newStoppedSite(t), commandSettings+"kept_backup_count = 1"
	countBackups := func() int { return len(require.Value(os.ReadDir(site.directory + "/backups"))) }
	for range 2 {
		site.requireResult(settings, versions.ImportOptions{}, control.RefreshSucceeded, "")
	}
	require.Equal(t, countBackups(), 1)
	site.writeFile("backups/s-2-20200101T000000.000Z.backup", "of another site")
	site.writeFile("backups/.s-20200101T000000.000Z.backup123", "of a killed process")
	require.NoError(t, os.RemoveAll(site.cfg.DataDir))
	site.requireResult(settings, versions.ImportOptions{}, control.RefreshSucceeded, "")
	require.Equal(t, countBackups(), 3)
}

func TestFileIsReadOnlyAfterItsLastWrite(t *testing.T) {
	path := newStoppedSite(t).writeFile("cases.csv", "")
	for _, clockOffset := range []time.Duration{0, -time.Hour, time.Hour} {
		synctest.Test(t, func(t *testing.T) {
			touchFile := func() { require.NoError(t, os.Chtimes(path, time.Time{}, time.Now().Add(clockOffset))) }
			startedAt := time.Now()
			touchFile()
			time.AfterFunc(time.Minute/2, touchFile)
			source := require.Value(waitUntilUnmodified(t.Context(), filepath.Dir(path), time.Minute))
			require.Equal(t, time.Since(startedAt), 2*time.Minute)
			touchFile()
			require.ErrorContains(t, source.checkUnmodified(), "modified while it was read")
		})
	}
}

func TestFileThatIsRewrittenDuringTheImportFailsTheSource(t *testing.T) {
	site, options := newStoppedSite(t), versions.ImportOptions{}
	options.OnStage = func(string) { site.writeFile("cases.csv", "") }
	site.requireResult("backup_dir = 'b'\nfile = 'cases.csv'\nsettle_time = '1ms'", options, control.RefreshSourceFailed, "modified while it was read")
}

func TestUnansweredReviewFileDoesNotReplaceALostMapping(t *testing.T) {
	site, defaults := newStoppedSite(t), versions.ImportOptions{}
	site.writeCases(40, "p40,LUAD,IV,1,platinum,shrunk,\n")
	for range 3 {
		site.requireResult(commandSettings, defaults, control.RefreshSucceeded, "")
	}
	unanswered := string(require.Value(os.ReadFile(site.directory + "/mapping.toml")))
	site.writeFile("mapping.toml", strings.Replace(unanswered, `= ""`, `= "PR"`, 1))
	site.requireResult(commandSettings, defaults, control.RefreshSucceeded, "")
	site.writeFile("mapping.toml", unanswered)
	site.requireResult(commandSettings, defaults, control.RefreshFailed, "only unanswered review items")
	site.writeFile("mapping.toml", "version = 1\n")
	site.requireResult(commandSettings, defaults, control.RefreshSucceeded, "")
}

func TestOutdatedCutoffRefusesARefresh(t *testing.T) {
	site, text := newStoppedSite(t), "patient_id,cancer_type,stage,line,therapy,outcome,biomarkers,start_date,last_contact_date\n"
	for index := range 40 {
		text += fmt.Sprintf("p%d,LUAD,IV,1,platinum,PR,,2020-01-01,2022-01-20\n", index)
	}
	site.writeFile("cases.csv", text)
	site.writeFile("mapping.toml", "version = 1\ndates.cutoff = 2021-11-30\n")
	site.requireResult(commandSettings, versions.ImportOptions{}, control.RefreshRefused, "40 of 40 courses have a start, contact or death over 31 days later")
	site.writeFile("mapping.toml", "version = 1\ndates.cutoff = 2021-12-31\n")
	site.requireResult(commandSettings, versions.ImportOptions{}, control.RefreshSucceeded, "")
}

// formatChart returns the resources of a patient with one course of drug, as NDJSON.
func formatChart(patientID, drug string) (text string) {
	for _, resource := range []fhir.Object{fhir.NewCancer("lung", "Lung adenocarcinoma"), fhir.NewAdministration("2020-01-10", drug), fhir.NewDiseaseStatus("2020-04-01", "PR")} {
		text += string(resource.With("id", patientID).With("subject", fhir.Object{"reference": "Patient/" + patientID}).Encode()) + "\n"
	}
	return text
}

func TestOnlyADryRunNamesPatientsOrQuotesTheExport(t *testing.T) {
	for name, test := range map[string]struct {
		content  string
		expected control.RefreshResult
	}{
		"remarks":         {formatChart("a", "cisplatin") + formatChart("secret", "adjuvant cisplatin"), control.RefreshSucceeded},
		"no usable":       {formatChart("secret", "adjuvant cisplatin"), control.RefreshRefused},
		"unresolved term": {formatChart("a", "secretinib"), control.RefreshRefused},
		"invalid file":    {"{", control.RefreshRefused},
	} {
		t.Run(name, func(t *testing.T) {
			site := newStoppedSite(t)
			require.NoError(t, os.Mkdir(site.directory+"/export", 0o700))
			site.writeFile("export/Jo secret.ndjson", test.content)
			path := site.writeFile(config.RefreshFileName, "version = 1\nbackup_dir = 'b'\nfile = 'export'\nsettle_time = '1ms'")
			for _, isDryRun := range []bool{true, false} {
				report, err := RefreshSite(t.Context(), site.cfg, path, definition.DefaultDefinition(), versions.ImportOptions{IsDryRun: isDryRun})
				output := fmt.Sprint(string(require.Value(json.Marshal(report))), err, ReadLastRefresh(site.cfg))
				if report.Result != test.expected || strings.Contains(output, "secret") != isDryRun {
					t.Errorf("with IsDryRun %t got %s, expected %s", isDryRun, output, test.expected)
				}
			}
		})
	}
}

func TestLoggedRefusalDoesNotNameACompressedFile(t *testing.T) {
	site := newStoppedSite(t)
	require.NoError(t, os.Mkdir(site.directory+"/export", 0o700))
	site.writeFile("export/Jo secret.xml.gz", "")
	site.requireResult("backup_dir = 'b'\nfile = 'export'\nsettle_time = '1ms'", versions.ImportOptions{}, control.RefreshRefused, "export: a FHIR file is compressed")
}

func TestLoggedRefusalHasNoPartOfAFileNameWithAColon(t *testing.T) {
	site := newStoppedSite(t)
	require.NoError(t, os.Mkdir(site.directory+"/export", 0o700))
	site.writeFile("export/Jo secret: visit 10:30.json", "{")
	site.requireResult("backup_dir = 'b'\nfile = 'export'\nsettle_time = '1ms'", versions.ImportOptions{}, control.RefreshRefused, `export: "…": `)
}

func TestBulkExportIsImportedAsTheServerListsIt(t *testing.T) {
	site, server := newStoppedSite(t), bulkdatatest.NewServer(t)
	server.SetExport(bulkdatatest.Export{HasNoCounts: true, Files: []bulkdatatest.File{{Content: formatChart("a", "cisplatin")}, {Type: "Specimen"}}})
	for query, expectedError := range map[string]string{"": "", "?_since=2020": "_since"} {
		settings := fmt.Sprintf("backup_dir = 'b'\n[fhir]\nexport_url = %q\ntoken_url = %q\nclient_id = %q\nkey_file = %q\nca_file = %q",
			server.Config.ExportURL+query, server.Config.TokenURL, server.Config.ClientID, server.Config.KeyFile, server.Config.CAFile)
		expected := control.RefreshSucceeded
		if expectedError != "" {
			expected = control.RefreshRefused
		}
		site.requireResult(settings, versions.ImportOptions{}, expected, expectedError)
	}
}

func TestSourceLeavesFreeSpaceForTheSite(t *testing.T) {
	require.Equal(t, [3]int64{computeSizeLimit(400), computeSizeLimit(20 << 30), computeSizeLimit(1 << 50)}, [3]int64{300, 19 << 30, 64 << 30})
	settings := &config.Refresh{Command: []string{"echo", "four"}}
	require.ErrorContains(t, runCommand(t.Context(), settings, t.TempDir()+"/output", 4), "free space")
}
