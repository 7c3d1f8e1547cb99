package site

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/site/archive"
	"tolvera.example/oncopool/internal/site/control"
	"tolvera.example/oncopool/internal/site/datadir"
	"tolvera.example/oncopool/internal/testbed/require"
)

func (n *testNetwork) expectPausedReply() {
	n.t.Helper()
	if reply := n.askProfile(getGroupKey(0)); reply.Reason != evidence.ReasonPaused {
		n.t.Fatalf("got %+v, expected a refusal", reply)
	}
}

func TestPauseWithoutTheStoreSurvivesACrashAndARestore(t *testing.T) {
	t.Parallel()
	n, backupPath := newTestNetwork(t), filepath.Join(t.TempDir(), "backup")
	n.arePausesLost.Store(true)
	n.importCases(formatCases(40))
	s := n.startSite()
	n.expectPatientCount(getGroupKey(0), 40)
	require.Value(archive.Backup(t.Context(), n.cfg, backupPath, nil))
	n.store.SetFailure(errors.New("no quorum"))
	if status := n.sendCommand(control.Command{Mode: control.ModePaused}); status.Mode != control.ModePaused {
		t.Errorf("got %+v, expected a paused site", status)
	}
	if _, err := control.SendCommand(t.Context(), n.cfg, control.Command{Mode: control.ModeEnabled}); err == nil {
		t.Error("enable was confirmed without the store")
	}
	n.expectPausedReply()
	s.crash()
	require.Value(archive.Restore(t.Context(), n.cfg, backupPath))

	n.store.SetFailure(nil)
	s = n.launchSite(n.cfg, nil)
	require.WaitUntil(t, testTimeout, "the pause is registered", func() bool {
		return n.readRegistration().IsPaused && s.hasThreeStreams()
	})
	n.expectPausedReply()
	n.sendCommand(control.Command{Mode: control.ModeEnabled})
	s.stop()
	n.startSite()
	n.expectPatientCount(getGroupKey(0), 40)
}

func TestPauseTakesEffectWhileTheDiskIsBlocked(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t)
	n.importCases(formatCases(40))
	n.startSite()
	n.expectPatientCount(getGroupKey(0), 40)
	n.blockFile(datadir.PauseFileName)
	n.sendCommand(control.Command{Mode: control.ModePaused})
	n.expectPausedReply()
}

// isPausedAfterLostDataDirectory pauses a site without the store, and restores its data_dir from an earlier backup.
func isPausedAfterLostDataDirectory(t *testing.T, areCredentialsLost bool) bool {
	n := newTestNetwork(t)
	n.arePausesLost.Store(true)
	n.cfg.CredentialsDir = t.TempDir()
	n.importCases(formatCases(40))
	s := n.startSite()
	backup := n.writeBackup()
	n.store.SetFailure(errors.New("no quorum"))
	n.sendCommand(control.Command{Mode: control.ModePaused})
	s.crash()
	if n.restoreSnapshot(""); areCredentialsLost {
		n.cfg.CredentialsDir = t.TempDir()
	}
	require.Value(archive.Restore(t.Context(), n.cfg, backup))
	n.store.SetFailure(nil)
	s = n.launchSite(n.cfg, nil)
	s.waitUntilAttached()
	isPaused := n.askProfile(getGroupKey(0)).Reason == evidence.ReasonPaused
	n.sendCommand(control.Command{Mode: control.ModeEnabled})
	s.stop()
	n.startSite()
	n.expectPatientCount(getGroupKey(0), 40)
	return isPaused
}

func TestPauseWithoutTheStoreSurvivesTheLossOfTheDataDirectory(t *testing.T) {
	t.Parallel()
	for _, areCredentialsLost := range []bool{false, true} {
		if !isPausedAfterLostDataDirectory(t, areCredentialsLost) {
			t.Errorf("areCredentialsLost=%t: the restored site answers, expected a pause", areCredentialsLost)
		}
	}
}

// copyBothDirectories returns a network with a stopped site, and a function that starts it on copies of its present directories.
func copyBothDirectories(t *testing.T) (_ *testNetwork, startOnCopies func()) {
	n := newTestNetwork(t)
	n.cfg.CredentialsDir = t.TempDir()
	n.importCases(formatCases(40))
	n.startSite().stop()
	snapshot, credentialsCopy := n.takeSnapshot(), t.TempDir()
	require.NoError(t, os.CopyFS(credentialsCopy, os.DirFS(n.cfg.CredentialsDir)))
	return n, func() {
		n.store.SetFailure(nil)
		n.restoreSnapshot(snapshot)
		n.cfg.CredentialsDir = credentialsCopy
		n.launchSite(n.cfg, nil).waitUntilAttached()
	}
}

func TestPauseAfterACleanShutdownSurvivesOldCopiesOfBothDirectories(t *testing.T) {
	t.Parallel()
	n, startOnCopies := copyBothDirectories(t)
	s := n.startSite()
	n.sendCommand(control.Command{})
	s.stop()
	n.store.SetFailure(errors.New("no quorum"))
	s = n.launchSite(n.cfg, nil)
	require.WaitUntil(t, testTimeout, "the site accepts commands and has a stream", func() bool {
		_, err := control.SendCommand(t.Context(), n.cfg, control.Command{IsReadOnly: true})
		return err == nil && len(s.streams.listOpen()) > 0
	})
	n.sendCommand(control.Command{Mode: control.ModePaused})
	s.crash()
	startOnCopies()
	n.expectPausedReply()
}

// The copy of the running site equals the disk after a crash, so only the coordinators show the pause.
func TestPauseSurvivesACopyFromTheSameRunUntilTheSiteIsEnabled(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t)
	n.importCases(formatCases(40))
	s := n.startSite()
	n.sendCommand(control.Command{})
	snapshot := n.takeImage()
	n.store.SetFailure(errors.New("no quorum"))
	n.sendCommand(control.Command{Mode: control.ModePaused})
	s.crash()
	n.restoreSnapshot(snapshot)
	n.store.SetFailure(nil)
	s = n.launchSite(n.cfg, nil)
	s.waitUntilAttached()
	n.expectPausedReply()

	n.sendCommand(control.Command{Mode: control.ModeEnabled})
	s.stop()
	n.restoreSnapshot(snapshot)
	n.startSite()
	n.expectPatientCount(getGroupKey(0), 40)
}

func TestCopyOfAnEndedPauseHasNoEffectAfterADowngrade(t *testing.T) {
	t.Parallel()
	for name, isSavedBeforeDowngrade := range map[string]bool{"the pause is in the store": true, "the pause is only in the marker": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := newTestNetwork(t)
			n.importCases(formatCases(40))
			s := n.startSite()
			image := n.takeImage()
			n.store.SetFailure(errors.New("no quorum"))
			n.sendCommand(control.Command{Mode: control.ModePaused})
			s.crash()
			n.store.SetFailure(nil)
			if isSavedBeforeDowngrade {
				n.restoreSnapshot(image)
				s = n.launchSite(n.cfg, nil)
				s.waitUntilAttached()
				n.sendCommand(control.Command{Mode: control.ModeEnabled})
				s.stop()
			}
			// The earlier release ends the pause, and drops the stamp.
			settings := require.Value(control.ReadLocalSettings(n.cfg))
			settings.Revision, settings.Mode, settings.PauseStamp = settings.Revision+10, control.ModeEnabled, 0
			require.NoError(t, datadir.WriteStateFile(filepath.Join(n.cfg.DataDir, datadir.SettingsFileName), settings))
			require.NoError(t, os.RemoveAll(filepath.Join(n.cfg.DataDir, datadir.PauseFileName)))
			n.launchSite(n.cfg, nil).waitUntilAttached()
			n.expectPatientCount(getGroupKey(0), 40)
		})
	}
}

func TestPauseWithoutACopyOutsideTheHostHoldsAndIsNotConfirmed(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t)
	n.importCases(formatCases(40))
	s := n.startSite()
	s.setBlocked(true, "c0", "c1", "c2", "c3")
	_, err := control.SendCommand(t.Context(), n.cfg, control.Command{Mode: control.ModePaused})
	require.ErrorContains(t, err, "neither the store nor a coordinator has a copy")
	s.stop()
	n.launchSite(n.cfg, nil).waitUntilAttached()
	n.expectPausedReply()
	n.sendCommand(control.Command{Mode: control.ModePaused})
}

func TestPauseWithoutTheStoreSurvivesOldCopiesOfBothDirectories(t *testing.T) {
	t.Parallel()
	for _, isPaused := range []bool{false, true} {
		n, startOnCopies := copyBothDirectories(t)
		n.arePausesLost.Store(true)
		s := n.startSite()
		if n.sendCommand(control.Command{}); isPaused {
			n.store.SetFailure(errors.New("no quorum"))
			n.sendCommand(control.Command{Mode: control.ModePaused})
		}
		s.stop()
		startOnCopies()
		require.Equal(t, n.askProfile(getGroupKey(0)).Reason == evidence.ReasonPaused, isPaused)
	}
}
