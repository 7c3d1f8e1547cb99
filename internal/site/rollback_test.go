package site

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"tolvera.example/oncopool/internal/platform/transport"
	"tolvera.example/oncopool/internal/platform/wire"
	"tolvera.example/oncopool/internal/site/archive"
	"tolvera.example/oncopool/internal/site/control"
	"tolvera.example/oncopool/internal/site/datadir"
	"tolvera.example/oncopool/internal/site/versions"
	"tolvera.example/oncopool/internal/store/kv"
	"tolvera.example/oncopool/internal/testbed/require"
)

// copyStore returns a function that puts the present registers back, and marks the store as restored.
func (n *testNetwork) copyStore() (restore func()) {
	ctx, copies := n.t.Context(), map[string][]byte{}
	for _, key := range require.Value(n.store.ListRegisters(ctx, "")) {
		copies[key] = require.Value(n.store.ReadRegister(ctx, key)).Data
	}
	copies[kv.RestoreKey] = []byte{1}
	return func() {
		for key, data := range copies {
			require.Value(kv.UpdateRegister(ctx, n.store, key, func([]byte) ([]byte, error) { return data, nil }))
		}
	}
}

func TestSiteStartsPausedOnlyIfItsDiskAndTheStoreWentBack(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ isStoreRestored, runsBetween, isSiteRestored, expectsDoubt bool }{
		"the store": {isStoreRestored: true}, "the site": {isSiteRestored: true},
		"both in turn": {isStoreRestored: true, runsBetween: true, isSiteRestored: true},
		"both at once": {isStoreRestored: true, isSiteRestored: true, expectsDoubt: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := newTestNetwork(t)
			n.importCases(formatCases(20))
			s := n.startSite()
			backupPath, restoreStore := n.writeBackup(), n.copyStore()
			withdraw := func() { require.Value(versions.Withdraw(t.Context(), n.cfg, []string{getPatientID(0, 0)}, false)) }
			withdraw()
			if s.stop(); test.isStoreRestored {
				restoreStore()
			}
			if test.runsBetween {
				n.startSite().stop()
			}
			if test.isSiteRestored {
				n.restoreSnapshot("")
				require.Value(archive.Restore(t.Context(), n.cfg, backupPath))
			}
			if s = n.launchSite(n.cfg, nil); test.expectsDoubt {
				s.waitForProblem("Repeat the imports, withdrawals")
				s.crash()
				s = n.launchSite(n.cfg, nil)
				s.waitUntilAttached()
				n.expectPausedReply()
				_, err := control.SendCommand(t.Context(), n.cfg, control.Command{Mode: control.ModeEnabled})
				require.ErrorContains(t, err, "budget --limit")
				withdraw()
				n.sendCommand(control.Command{Mode: control.ModeEnabled, BudgetLimit: new(uint64(100))})
			}
			s.waitUntilReady()
			n.expectPatientCount(getGroupKey(0), 17)
		})
	}
}

// takeImage is takeSnapshot for a running site that has sent no packet. It omits the files that can vanish during a copy.
func (n *testNetwork) takeImage() string {
	image := n.t.TempDir()
	for _, name := range []string{datadir.HeadFileName, datadir.SettingsFileName} {
		require.NoError(n.t, os.Link(filepath.Join(n.cfg.DataDir, name), filepath.Join(image, name)))
	}
	evidence := os.DirFS(filepath.Join(n.cfg.DataDir, datadir.EvidenceDirectoryName))
	require.NoError(n.t, os.CopyFS(filepath.Join(image, datadir.EvidenceDirectoryName), evidence))
	return image
}

func TestImageWithTheRevisionOfTheRestoredStoreStartsPaused(t *testing.T) {
	t.Parallel()
	for name, hasCredentials := range map[string]bool{"credentials_dir shows it": true, "the store's spending shows it": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := newTestNetwork(t)
			if hasCredentials {
				n.cfg.CredentialsDir = t.TempDir()
			}
			n.importCases(formatCases(20, 3))
			s := n.startSite()
			n.sendCommand(control.Command{})
			image := n.takeImage()
			if !hasCredentials {
				n.expectPatientCount(getGroupKey(1), 3)
				s.site.ledger.RequestSwap()
				require.NoError(t, s.site.ledger.Reserve(t.Context()))
			}
			restoreStore := n.copyStore()
			require.Value(versions.Withdraw(t.Context(), n.cfg, []string{getPatientID(0, 0)}, false))
			s.crash()
			restoreStore()
			n.restoreSnapshot(image)
			n.launchSite(n.cfg, nil).waitUntilAttached()
			n.expectPausedReply()
		})
	}
}

func TestLaterDiskDoesNotEndTheDoubtOfAnEmptyOne(t *testing.T) {
	t.Parallel()
	for _, isImage := range []bool{false, true} {
		n := newTestNetwork(t)
		n.importCases(formatCases(20))
		s := n.startSite()
		restoreStore := n.copyStore()
		for limit := range uint64(5) { // The copies of the disk get a higher revision than the store's.
			n.sendCommand(control.Command{BudgetLimit: new(100 + limit)})
		}
		backupPath := n.writeBackup()
		s.stop()
		image := n.takeSnapshot()
		restoreStore()
		n.restoreSnapshot("")
		s = n.launchSite(n.cfg, nil)
		s.waitForProblem("Repeat the imports, withdrawals")
		if s.stop(); isImage {
			n.restoreSnapshot(image)
		} else {
			require.Value(archive.Restore(t.Context(), n.cfg, backupPath))
		}
		n.launchSite(n.cfg, nil).waitUntilAttached()
		n.expectPausedReply()
		_, err := control.SendCommand(t.Context(), n.cfg, control.Command{Mode: control.ModeEnabled})
		require.ErrorContains(t, err, "budget --limit")
	}
}

func TestOldDiskDoesNotUndoAnUnpublishedImport(t *testing.T) {
	t.Parallel()
	for name, isStopped := range map[string]bool{"paused": false, "stopped": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := newTestNetwork(t)
			n.importCases(formatCases(40, 4))
			s := n.startSite()
			backupPath := n.writeBackup()
			if isStopped {
				s.stop()
			} else {
				n.sendCommand(control.Command{Mode: control.ModePaused})
			}
			require.Value(n.tryImportWithBounds(s, formatCases(40)))
			s.stop()
			n.restoreSnapshot("")
			require.Value(archive.Restore(t.Context(), n.cfg, backupPath))
			s = n.launchSite(n.cfg, nil)
			s.getBudget()
			_, err := control.SendCommand(t.Context(), n.cfg, control.Command{Mode: control.ModeEnabled})
			require.ErrorContains(t, err, "repeat that import")
			n.importCases(formatCases(40))
			s.waitUntilReady()
			n.expectPatientCount(getGroupKey(1), 0)
		})
	}
}

func TestImportFailsWhileARunningSiteServesTheEarlierVersion(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t)
	n.importCases(formatCases(40, 4))
	n.startSite()
	n.store.SetFailure(errors.New("no quorum"))
	_, err := n.tryImport(formatCases(40), versions.ImportOptions{RegisterBounds: func(context.Context) error { return nil }})
	require.Equal(t, errors.Is(err, versions.ErrUnregistered), true)
}

func TestPendingPauseStopsAPublication(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t)
	n.importCases(formatCases(40))
	s := n.startSite()
	// The pause arrives after the reconciliation has read the settings, and before it publishes the import.
	// The site can start that reconciliation as soon as the head is on disk, before the import asks for it.
	var isIntercepted atomic.Bool
	isStored := func() bool {
		head := require.Value(s.site.versions.ReadHead())
		return head.GetName().Number == 2
	}
	paused := make(chan error, 1)
	n.interceptCall.Store(new(func(_ string, call transport.Call, _ []byte, execute func()) {
		if call.Kind != wire.KindReadRegistration || !isStored() || isIntercepted.Swap(true) {
			execute()
			return
		}
		go func() {
			_, err := control.SendCommand(t.Context(), n.cfg, control.Command{Mode: control.ModePaused})
			paused <- err
		}()
		require.WaitUntil(t, testTimeout, "the pause is pending", func() bool {
			err := s.checkReadiness()
			return err != nil && strings.Contains(err.Error(), "paused")
		})
		execute()
	}))
	require.Value(n.tryImport(formatCases(40, 4), versions.ImportOptions{}))
	require.NoError(t, <-paused)
	require.Equal(t, n.readRegistration().EvidenceVersion, 1)
}

func TestBackupKeepsAFileUnderAnotherSecret(t *testing.T) {
	t.Parallel()
	original, n := newTestNetwork(t), newTestNetwork(t)
	original.importCases(formatCases(20))
	n.importCases(formatCases(20))
	directory := t.TempDir()
	path := require.Value(archive.RotateBackups(t.Context(), original.cfg, directory, 1, nil))
	_, err := archive.Backup(t.Context(), n.cfg, path, nil)
	require.ErrorContains(t, err, "not the original")
	require.Value(archive.RotateBackups(t.Context(), n.cfg, directory, 1, nil))
	require.Equal(t, require.Value(os.ReadDir(directory))[0].Name(), filepath.Base(path))
}

func TestRestoreInPlaceRepeatsTheRebuildsThatTheStoreLost(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t)
	n.importCases(formatCases(20))
	s := n.startSite()
	require.NoError(t, n.withdrawThree(0))
	backupPath, restoreStore := n.writeBackup(), n.copyStore()
	require.NoError(t, n.withdrawThree(3))
	s.stop()
	restoreStore()
	for range 2 { // The second restore replaces a head without the last rebuild.
		require.Value(archive.Restore(t.Context(), n.cfg, backupPath))
	}
	s = n.launchSite(n.cfg, nil)
	s.waitForProblem("Repeat the imports, withdrawals")
	n.sendCommand(control.Command{Mode: control.ModeEnabled, BudgetLimit: new(uint64(100))})
	s.waitUntilReady()
	n.expectPatientCount(getGroupKey(0), 14)
}

func TestRunningSiteKeepsItsSettingsOverThoseOfAnAbandonedHistory(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t)
	n.importCases(formatCases(20))
	s := n.startSite()
	backupPath, restoreOlderStore := n.writeBackup(), n.copyStore()
	for limit := range uint64(10) { // The abandoned history gets the higher revision.
		n.sendCommand(control.Command{BudgetLimit: new(9000 + limit)})
	}
	for _, firstIndex := range []int{0, 3} {
		require.NoError(t, n.withdrawThree(firstIndex))
	}
	restoreNewerStore := n.copyStore()
	s.stop()
	restoreOlderStore()
	n.restoreSnapshot("")
	require.Value(archive.Restore(t.Context(), n.cfg, backupPath))
	n.launchSite(n.cfg, nil).waitForProblem("Repeat the imports, withdrawals")
	n.sendCommand(control.Command{Mode: control.ModeEnabled, BudgetLimit: new(uint64(500))})
	restoreNewerStore()
	status := n.sendCommand(control.Command{})
	require.Equal(t, [2]uint64{status.Budget.Limit, status.EvidenceVersion}, [2]uint64{500, 3})
}

// formatDistinctPatient returns a row whose record no patient of formatCases has.
func formatDistinctPatient(patientID string) string {
	return patientID + ",LUAD,IV,1,platinum,CR,STK11:Q37*;KEAP1:G333C;SMARCA4:R1192C\n"
}

func TestImportAfterARestoreKnowsAWithdrawalFromAPause(t *testing.T) {
	t.Parallel()
	for name, expected := range map[string]error{"empty data_dir": versions.ErrBehindStore, "in place": versions.ErrRekeyedIDs} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n, cases := newTestNetwork(t), formatCases(20)+formatDistinctPatient("mrn-1001")
			n.importCases(cases)
			s := n.startSite()
			backupPath := n.writeBackup()
			n.sendCommand(control.Command{Mode: control.ModePaused})
			require.Value(versions.Withdraw(t.Context(), n.cfg, []string{"mrn-1001"}, false))
			if s.stop(); name != "in place" {
				n.restoreSnapshot("")
			}
			require.Value(archive.Restore(t.Context(), n.cfg, backupPath))
			_, err := n.tryImportWithBounds(s, cases+formatDistinctPatient("mrn-7345"))
			require.ErrorContains(t, err, expected.Error())
		})
	}
}

func TestImportThatReplacesALostOneChecksItsWithdrawnPatients(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t)
	n.importCases(formatCases(20))
	s := n.startSite()
	backupPath := n.writeBackup()
	n.sendCommand(control.Command{Mode: control.ModePaused})
	n.importCases(formatCases(20) + formatDistinctPatient("mrn-1001"))
	require.Value(versions.Withdraw(t.Context(), n.cfg, []string{"mrn-1001"}, false))
	s.stop()
	n.restoreSnapshot("")
	require.Value(archive.Restore(t.Context(), n.cfg, backupPath))
	n.launchSite(n.cfg, nil).getBudget()
	_, err := control.SendCommand(t.Context(), n.cfg, control.Command{Mode: control.ModeEnabled})
	require.ErrorContains(t, err, "repeat that import")
	_, err = n.tryImport(formatCases(20)+formatDistinctPatient("mrn-7345"), versions.ImportOptions{})
	require.ErrorContains(t, err, versions.ErrRekeyedIDs.Error())
	n.importCases(formatCases(20) + formatDistinctPatient("mrn-1001"))
}

func TestImportRefusesACopyThatArrivesWithItsWithdrawnID(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t)
	n.importCases(formatCases(20))
	n.startSite()
	require.Value(versions.Withdraw(t.Context(), n.cfg, []string{"mrn-1001"}, true))
	_, err := n.tryImport(formatCases(20)+formatDistinctPatient("mrn-1001")+formatDistinctPatient("mrn-7345"), versions.ImportOptions{})
	require.ErrorContains(t, err, "courses and findings of a withdrawn")
}

// An import compares only new ids with the withdrawn records.
func TestKnownIssueEarlierCopyOfAWithdrawnPatientCounts(t *testing.T) {
	t.Parallel()
	n, cases := newTestNetwork(t), formatCases(20)+formatDistinctPatient("mrn-1001")+formatDistinctPatient("mrn-7345")
	n.importCases(cases)
	n.startSite()
	require.Value(versions.Withdraw(t.Context(), n.cfg, []string{"mrn-1001"}, false))
	_, err := n.tryImport(cases, versions.ImportOptions{})
	require.KnownIssue(t, [2]bool{err == nil, errors.Is(err, versions.ErrRekeyedIDs)}, [2]bool{false, true}, [2]bool{true, false})
}

func TestKnownIssueExtendedCopyOfAWithdrawnPatientCounts(t *testing.T) {
	t.Parallel()
	n, cases := newTestNetwork(t), formatCases(20)+formatDistinctPatient("mrn-1001")
	n.importCases(cases)
	n.startSite()
	require.Value(versions.Withdraw(t.Context(), n.cfg, []string{"mrn-1001"}, false))
	copied := formatDistinctPatient("mrn-7345")
	_, err := n.tryImport(cases+copied+strings.Replace(copied, "1,platinum", "2,taxane", 1), versions.ImportOptions{})
	require.KnownIssue(t, [2]bool{err == nil, errors.Is(err, versions.ErrRekeyedIDs)}, [2]bool{false, true}, [2]bool{true, false})
}

func TestImportOnAnEmptyDiskIsComparedWithTheStore(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t)
	n.importCases(formatCases(20))
	s := n.startSite()
	s.stop()
	n.restoreSnapshot("")
	_, err := n.tryImportWithBounds(s, formatCases(20))
	require.ErrorContains(t, err, versions.ErrBehindStore.Error())
}

func TestRestoreDoesNotUndoAnImportBeforeTheFirstEnable(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t)
	n.cfg.StartEnabled = false
	n.importCases(formatCases(40, 4))
	s := n.launchSite(n.cfg, nil)
	s.getBudget()
	n.sendCommand(control.Command{})
	backupPath := n.writeBackup()
	s.stop()
	n.importAtStoppedSite(s, formatCases(40))
	n.restoreSnapshot("")
	require.Value(archive.Restore(t.Context(), n.cfg, backupPath))
	n.launchSite(n.cfg, nil).getBudget()
	_, err := control.SendCommand(t.Context(), n.cfg, control.Command{Mode: control.ModeEnabled})
	require.ErrorContains(t, err, "repeat that import")
}
