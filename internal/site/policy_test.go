package site

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tolvera.example/oncopool/internal/platform/encryption"
	"tolvera.example/oncopool/internal/site/archive"
	"tolvera.example/oncopool/internal/site/control"
	"tolvera.example/oncopool/internal/site/datadir"
	"tolvera.example/oncopool/internal/site/versions"
	"tolvera.example/oncopool/internal/testbed/require"
)

func (n *testNetwork) expectPolicy(floor int, limit uint64, warningCount int) {
	n.t.Helper()
	if status := n.sendCommand(control.Command{IsReadOnly: true}); status.Floor != floor || status.Budget.Limit != limit || len(status.Warnings) != warningCount {
		n.t.Fatalf("got %+v and %+v, expected floor %d, limit %d and %d warnings", status, status.Budget, floor, limit, warningCount)
	}
}

func TestWeakerConfigurationNeedsTheOfficersCommand(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t)
	n.cfg.Floor, n.cfg.BudgetLimit = 10, new(int64(300))
	n.importCases(formatCases(4, 40))
	n.startSite().stop()

	n.cfg.Floor, n.cfg.BudgetLimit = 3, new(int64(900))
	n.importCases(formatCases(4, 40))
	s := n.startSite()
	n.expectPolicy(10, 300, 2)
	n.expectPatientCount(getGroupKey(0), 0)
	n.sendCommand(control.Command{Floor: new(3), ResetBudgetLimit: true})
	s.stop()
	s = n.startSite()
	n.expectPolicy(3, 900, 0)
	s.stop()

	n.cfg.Floor, n.cfg.BudgetLimit = 5, new(int64(200))
	n.startSite()
	n.expectPolicy(5, 200, 0)
}

func TestConfigurationOnlyLowersTheLimit(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t)
	n.importCases(formatCases(40))
	s := n.startSite()
	restartWithLimit := func(configured int64, expected uint64, warningCount int) {
		t.Helper()
		s.stop()
		n.cfg.BudgetLimit = &configured
		s = n.startSite()
		n.expectPolicy(3, expected, warningCount)
	}
	restartWithLimit(1200, 1000, 1)
	n.importCases(formatCases(40, 20))
	n.expectPolicy(3, 1200, 0)
	restartWithLimit(9000, 1200, 1)
	n.sendCommand(control.Command{ResetBudgetLimit: true})
	restartWithLimit(9000, 9000, 0)
	n.sendCommand(control.Command{BudgetLimit: new(uint64(5000))})
	restartWithLimit(9000, 5000, 0)
	restartWithLimit(40, 40, 0)
	restartWithLimit(9000, 40, 0)
	restartWithLimit(40, 40, 0)
	n.sendCommand(control.Command{BudgetLimit: new(uint64(5000))})
	restartWithLimit(40, 5000, 1)
	restartWithLimit(700, 700, 0)
}

func TestUnpublishedImportKeepsTheDefaultLimit(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t)
	n.importCases(formatCases(40))
	n.startSite()
	n.sendCommand(control.Command{Mode: control.ModePaused})
	n.importCases(formatCases(40, 300))
	require.Value(n.tryImport(formatCases(40), versions.ImportOptions{ConfirmRemovals: true}))
	n.sendCommand(control.Command{Mode: control.ModeEnabled})
	n.expectPolicy(3, 1000, 0)
}

func TestBackupIsEncryptedAndCarriesTheConfiguredPolicy(t *testing.T) {
	t.Parallel()
	n, backupPath := newTestNetwork(t), filepath.Join(t.TempDir(), "backup")
	n.importCases(formatCases(4, 40))
	n.cfg.Floor, n.cfg.BudgetLimit = 10, new(int64(300))
	require.Value(archive.Backup(t.Context(), n.cfg, backupPath, nil))
	if content := require.Value(os.ReadFile(backupPath)); !encryption.IsEncrypted(content) || bytes.Contains(content, []byte(datadir.HeadFileName)) {
		t.Error("the backup is not encrypted")
	}
	n.restoreSnapshot("")
	n.cfg.Floor, n.cfg.BudgetLimit = 3, nil
	if report := require.Value(archive.Restore(t.Context(), n.cfg, backupPath)); len(report.Warnings) != 2 {
		t.Errorf("got %+v, expected warnings for the floor and the limit", report)
	}
	n.startSite()
	n.expectPolicy(10, 300, 2)
	n.expectPatientCount(getGroupKey(0), 0)
}

func TestSettingsWithoutARetainedPolicyKeepTheFloorOfTheNewestVersion(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t)
	n.cfg.Floor = 10
	n.importCases(formatCases(40))
	n.cfg.Floor = 3
	n.startSite()
	n.expectPolicy(10, 1000, 1)
}

func TestAllowUnknownRefusesADamagedID(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t)
	n.importCases(strings.NewReplacer(getPatientID(0, 0), "00123", getPatientID(0, 1), "Zo\u00eb", getPatientID(0, 2), "p1").Replace(formatCases(3)))
	n.startSite()
	for _, patientID := range []string{"", "P1", "zo\u00eb", `"p1"`, "'p1'", "p1,p2", "p1 p2", "p1|Doe", "Patient/p1", "123", "123.0", "p001", "P01", "1.23E+11", "Zo\xeb"} {
		if _, err := versions.Withdraw(t.Context(), n.cfg, []string{patientID}, true); !errors.Is(err, versions.ErrUnknownPatient) {
			t.Errorf("%q: got %v, expected ErrUnknownPatient", patientID, err)
		}
	}
	status := require.Value(versions.Withdraw(t.Context(), n.cfg, []string{"Zoe\u0308", "not-imported"}, true))
	if status.WithdrawnCount != 2 || len(status.Warnings) != 1 || !strings.HasPrefix(status.Warnings[0], "1 of 2 ids") {
		t.Errorf("got %+v, expected 2 withdrawals and a warning for one", status)
	}
	var output strings.Builder
	status.WriteText(&output)
	if !strings.Contains(output.String(), "Only 1 of 2 ids withdrew") || strings.Contains(output.String(), "withdrawn") {
		t.Errorf("the command prints:\n%s", &output)
	}
	n.expectPatientCount(getGroupKey(0), 0)
}
