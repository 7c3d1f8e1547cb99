package unattended

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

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
	synctest.Test(t, func(t *testing.T) {
		touchFile := func() { require.NoError(t, os.Chtimes(path, time.Time{}, time.Now())) }
		startedAt := time.Now()
		touchFile()
		time.AfterFunc(minFileAge/2, touchFile)
		source := require.Value(waitUntilUnmodified(t.Context(), path))
		require.Equal(t, time.Since(startedAt), minFileAge*3/2)
		touchFile()
		require.ErrorContains(t, source.checkUnmodified(), "modified while it was read")
	})
}
