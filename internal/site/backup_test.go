package site

import (
	"bytes"
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tolvera.example/oncopool/internal/site/archive"
	"tolvera.example/oncopool/internal/site/control"
	"tolvera.example/oncopool/internal/site/datadir"
	"tolvera.example/oncopool/internal/site/versions"
	"tolvera.example/oncopool/internal/testbed/require"
)

func TestBackupRefusesAnOutdatedDisk(t *testing.T) {
	t.Parallel()
	n, path := newTestNetwork(t), filepath.Join(t.TempDir(), "backup")
	expectRefusal := func(path string) {
		t.Helper()
		if _, err := archive.Backup(t.Context(), n.cfg, path, nil); !errors.Is(err, archive.ErrOutdatedDisk) {
			t.Fatalf("got %v, expected ErrOutdatedDisk", err)
		}
	}
	n.importCases(formatCases(40))
	snapshot, s := n.takeSnapshot(), n.startSite()
	n.importCases(formatCases(40, 5))
	require.Value(archive.Backup(t.Context(), n.cfg, path, nil))
	s.stop()
	n.restoreSnapshot(snapshot)
	expectRefusal(path)
	n.importCases(formatCases(40, 6)) // another version with the backup's number
	expectRefusal(path)
	n.launchSite(n.cfg, nil).waitForProblem("was not built on it")
	expectRefusal(path + "-new")
	require.Value(n.tryImport(formatCases(40, 6), versions.ImportOptions{DiscardGuardHistory: true}))
	require.Value(archive.Backup(t.Context(), n.cfg, path+"-new", nil))
	if _, err := archive.Backup(t.Context(), n.cfg, path, nil); err == nil || !strings.Contains(err.Error(), "holds audit rows") {
		t.Fatalf("got %v, expected a refusal only for the audit rows that the rollback lost", err)
	}
}

func TestBackupKeepsAFileWithLostAuditRows(t *testing.T) {
	t.Parallel()
	n, path := newTestNetwork(t), filepath.Join(t.TempDir(), "backup")
	n.importCases(formatCases(40))
	runQuery := func() (snapshot string) {
		s := n.startSite()
		n.expectPatientCount(getGroupKey(0), 40)
		s.stop()
		return n.takeSnapshot()
	}
	n.startSite().stop()
	beforeRelease, beforeReplay, current := n.takeSnapshot(), runQuery(), runQuery()
	require.Value(archive.Backup(t.Context(), n.cfg, path, nil))
	for name, damageDisk := range map[string]func(){
		"a lost release":         func() { n.restoreSnapshot(beforeRelease) },
		"a lost replay":          func() { n.restoreSnapshot(beforeReplay) },
		"a rollback and a start": func() { n.restoreSnapshot(beforeReplay); n.startSite().stop() },
		"a corrupt ledger": func() {
			segmentPath := filepath.Join(n.cfg.DataDir, "ledger", "0000000002.log")
			content := require.Value(os.ReadFile(segmentPath))
			content[40] ^= 1
			require.NoError(t, os.WriteFile(segmentPath, content, 0o600))
		},
	} {
		damageDisk()
		if _, err := archive.Backup(t.Context(), n.cfg, path, nil); !errors.Is(err, archive.ErrOutdatedDisk) {
			t.Fatalf("after %s: got %v, expected ErrOutdatedDisk", name, err)
		}
		require.Value(archive.Backup(t.Context(), n.cfg, filepath.Join(t.TempDir(), "other"), nil))
		n.restoreSnapshot(current)
	}
	require.NoError(t, os.Remove(filepath.Join(n.cfg.DataDir, "audit", "0000000001.log"))) // archived by the operator
	require.Value(archive.Backup(t.Context(), n.cfg, path, nil))
}

func TestImportBeforeTheFirstStartOfARestoredSiteKeepsItsBackup(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t)
	n.importCases(formatCases(20))
	s := n.startSite()
	path := n.writeBackup()
	original := require.Value(os.ReadFile(path))
	require.Value(versions.Withdraw(t.Context(), n.cfg, []string{getPatientID(0, 0)}, false))
	s.stop()
	readStored := func(ctx context.Context) (control.Settings, error) { return ReadStoredSettings(ctx, n.cfg, s.runtime) }
	options := versions.ImportOptions{ReadStoredSettings: readStored}
	expectKeptBackup := func(expectedErr error) {
		t.Helper()
		if _, err := archive.Backup(t.Context(), n.cfg, path, readStored); !errors.Is(err, expectedErr) || !bytes.Equal(require.Value(os.ReadFile(path)), original) {
			t.Fatalf("the backup returned %v, expected %v and an unchanged file", err, expectedErr)
		}
	}

	n.restoreSnapshot("")
	require.Value(archive.Restore(t.Context(), n.cfg, path))
	if _, err := n.tryImport(formatCases(20, 6), options); !errors.Is(err, versions.ErrBehindStore) {
		t.Errorf("the import returned %v, expected ErrBehindStore", err)
	}
	s.setBlocked(true, "c0", "c1", "c2", "c3")
	if _, err := n.tryImport(formatCases(20, 6), options); !errors.Is(err, versions.ErrBehindStore) {
		t.Errorf("the import without the store returned %v, expected ErrBehindStore", err)
	}
	require.NoError(t, os.Remove(filepath.Join(n.cfg.DataDir, datadir.RestoredFileName))) // as in an old disk image
	require.Value(n.tryImport(formatCases(20, 6), options))
	expectKeptBackup(errNoCoordinator)
	require.Value(archive.Backup(t.Context(), n.cfg, path+"-new", readStored))
	s.setBlocked(false, "c0", "c1", "c2", "c3")
	expectKeptBackup(archive.ErrOutdatedDisk)

	require.Value(archive.Restore(t.Context(), n.cfg, path))
	n.startSite().stop()
	require.Value(n.tryImport(formatCases(20, 6), options))
	require.Value(archive.Backup(t.Context(), n.cfg, path, readStored))
	n.restoreSnapshot("")
	require.Value(archive.Restore(t.Context(), n.cfg, path))
	n.startSite()
	n.expectPatientCount(getGroupKey(1), 6)
}
