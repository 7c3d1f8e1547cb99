package site

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/node"
	"tolvera.example/oncopool/internal/platform/config"
	"tolvera.example/oncopool/internal/site/archive"
	"tolvera.example/oncopool/internal/site/control"
	"tolvera.example/oncopool/internal/site/datadir"
	"tolvera.example/oncopool/internal/site/versions"
	"tolvera.example/oncopool/internal/testbed/require"
)

func TestCrashForfeitsTheBlockAndCleanShutdownReturnsIt(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t)
	n.cfg.BudgetLimit = new(int64(10_000))
	n.importCases(formatCases(3, 3))
	s := n.startSite()
	n.expectPatientCount(getGroupKey(0), 3)
	s.stop()

	s = n.startSite()
	require.WaitUntil(t, testTimeout, "a block is reserved", func() bool { return s.getBudget().Reserved > 10 })
	before := s.getBudget()
	if before.Spent != 10 || before.Reserved != 10+60 {
		t.Fatalf("got %+v after a clean shutdown, expected 10 spent and half of the allowance for forfeits reserved", before)
	}
	s.crash()

	s = n.startSite()
	n.expectPatientCount(getGroupKey(0), 3)
	if spent := s.getBudget().Spent; spent != before.Reserved {
		t.Errorf("spent is %d after a crash and a replay, expected %d", spent, before.Reserved)
	}
}

func TestSnapshotFromTheMiddleOfABlockNeverOverspends(t *testing.T) {
	t.Parallel()
	const limit = 1500
	n := newTestNetwork(t)
	n.cfg.BudgetLimit = new(int64(limit))
	n.importCases(formatCases(slices.Repeat([]int{3}, 200)...))
	s := n.startSite()
	n.expectPatientCount(getGroupKey(0), 3)
	snapshot := n.takeSnapshot()
	sentPoints, refusalCount := uint64(10), 0
	for group := 1; group < 200; group++ {
		if n.askProfile(getGroupKey(group)).State == evidence.Included {
			sentPoints += 10
		} else {
			refusalCount++
		}
		if group%30 == 0 {
			before := s.getBudget().Spent
			[]func(){s.crash, s.stop}[group/30%2]()
			n.restoreSnapshot(snapshot)
			if s = n.startSite(); s.getBudget().Spent < max(before, sentPoints) {
				t.Fatalf("spent fell from %d to %d; %d were sent", before, s.getBudget().Spent, sentPoints)
			}
		}
	}
	if sentPoints > limit || sentPoints < limit*9/10 || refusalCount == 0 {
		t.Errorf("%d points were sent and %d requests refused under a limit of %d", sentPoints, refusalCount, limit)
	}
}

func TestBudgetIsUnknownWithoutTheStore(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t)
	n.importCases(formatCases(3))
	n.startSite().stop()
	n.store.SetFailure(errors.New("no quorum"))
	s := n.launchSite(n.cfg, nil)
	require.WaitUntil(t, testTimeout, "the site reports the store", func() bool { return strings.Contains(s.checkReadiness().Error(), "no quorum") })
	if budget := s.tryGetBudget(); budget != nil || errors.Is(s.checkReadiness(), node.ErrNeedsOperator) {
		t.Errorf("got %+v and %v, expected 503 and a temporary error", budget, s.checkReadiness())
	}
	n.store.SetFailure(nil)
	s.waitUntilReady()
}

func TestOldOrEmptyDiskDoesNotAnswerUntilItHasCaughtUp(t *testing.T) {
	t.Parallel()
	for _, disk := range []string{"old", "empty"} {
		t.Run(disk, func(t *testing.T) {
			t.Parallel()
			n := newTestNetwork(t)
			n.importCases(formatCases(5))
			s := n.startSite()
			snapshot := map[string]string{"old": n.takeSnapshot()}[disk]
			n.importCases(formatCases(10))
			expected := n.expectPatientCount(getGroupKey(0), 10)
			backupPath := filepath.Join(t.TempDir(), "backup.zip")
			_, err := archive.Backup(t.Context(), n.cfg, backupPath, nil)
			require.NoError(t, err)
			before := s.getBudget()
			s.crash()

			// An import into the stopped site gets a number that is taken, and lacks the history.
			n.restoreSnapshot(snapshot)
			n.importCases(formatCases(11))
			s = n.launchSite(n.cfg, nil)
			s.waitForProblem("published evidence version 2")
			if budget := s.getBudget(); budget.Spent < before.Spent || budget.Limit != before.Limit || n.getConn("c0") != nil {
				t.Errorf("got %+v after %+v, or the site attached", budget, before)
			}
			if _, err := n.tryImport(formatCases(11), versions.ImportOptions{}); !errors.Is(err, versions.ErrHistoryLost) {
				t.Errorf("got %v, expected ErrHistoryLost", err)
			}
			s.stop()

			report, err := archive.Restore(t.Context(), n.cfg, backupPath)
			require.NoError(t, err)
			if _, err := os.Stat(filepath.Join(report.ReplacedDirectory, datadir.HeadFileName)); report.EvidenceVersion != 2 || err != nil {
				t.Errorf("restored version %d; the replaced head: %v", report.EvidenceVersion, err)
			}
			s = n.startSite()
			spent := s.getBudget().Spent
			if packet := n.expectPatientCount(getGroupKey(0), 10); packet.ReleaseID != expected.ReleaseID || s.getBudget().Spent != spent {
				t.Errorf("got %+v, expected a free replay of %+v", packet, expected)
			}
		})
	}
}

func TestLostHistoryIsDiscardedOnlyByCommand(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t)
	n.importCases(formatCases(5))
	n.importCases(formatCases(10))
	n.startSite().crash()
	n.restoreSnapshot("")
	s := n.launchSite(n.cfg, nil)
	s.waitForProblem("--discard-guard-history")
	report, err := n.tryImport(formatCases(11), versions.ImportOptions{DiscardGuardHistory: true})
	require.NoError(t, err)
	s.waitUntilReady()
	if packet := n.expectPatientCount(getGroupKey(0), 11); packet.EvidenceVersion != 3 || report.PendingReason != "" {
		t.Errorf("got %+v and %+v, expected version 3", packet, report)
	}
}

func TestCorruptEvidenceIsReportedAndNotServed(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t)
	n.importCases(formatCases(5))
	require.NoError(t, os.Truncate(filepath.Join(n.cfg.DataDir, datadir.EvidenceDirectoryName, "00000001.evidence"), 100))
	n.launchSite(n.cfg, nil).waitForProblem("corrupt")
	if _, err := n.tryImport(formatCases(5), versions.ImportOptions{}); !errors.Is(err, versions.ErrHistoryLost) {
		t.Errorf("got %v, expected ErrHistoryLost", err)
	}
	if _, err := archive.Backup(t.Context(), n.cfg, filepath.Join(t.TempDir(), "backup.zip"), nil); err == nil {
		t.Error("a corrupt version was backed up")
	}
}

func TestCloneFencesTheOriginal(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t)
	n.importCases(formatCases(3, 3, 40))
	original := n.startSite()
	n.expectPatientCount(getGroupKey(0), 3)
	require.WaitUntil(t, testTimeout, "a block is reserved", func() bool { return original.getBudget().Reserved > 20 })
	reserved := original.getBudget().Reserved
	cloneConfig := *n.cfg
	cloneConfig.DataDir = n.takeSnapshot()
	if _, err := control.SendCommand(t.Context(), &cloneConfig, control.Command{Mode: control.ModePaused}); !errors.Is(err, control.ErrNotRunning) {
		t.Errorf("a command for the copy got %v, expected ErrNotRunning", err)
	}
	clone := n.launchSite(&cloneConfig, nil)
	original.waitForProblem("another process")
	if _, err := control.SendCommand(t.Context(), n.cfg, control.Command{Mode: control.ModePaused}); err == nil || original.tryGetBudget() != nil {
		t.Error("the fenced process accepts commands or reports a budget")
	}
	original.stop() // must not return the block that the clone has forfeited
	clone.stop()
	if spent := n.startSite().getBudget().Spent; spent < reserved {
		t.Errorf("spent is %d, expected at least the original's reservation of %d", spent, reserved)
	}
}

func TestSiteMovesToTheBackupRegionAndBack(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t)
	n.importCases(formatCases(slices.Repeat([]int{3}, 10)...))
	s := n.startSite()
	hasOnlyStandby := func() bool { return (n.getConn("c2") == nil) != (n.getConn("c3") == nil) }
	require.WaitUntil(t, testTimeout, "the site has one standby stream", hasOnlyStandby)
	s.setBlocked(true, "c0", "c1")
	require.WaitUntil(t, testTimeout, "the site attaches to the backup region", func() bool { return n.getConn("c2") != nil && n.getConn("c3") != nil && s.checkReadiness() == nil })
	for group := range 10 { // needs new blocks
		if reply := n.awaitReply(n.startRequest(testRequest{coordinator: []string{"c2", "c3"}[group%2], profileKey: getGroupKey(group)})); reply.State != evidence.Included {
			t.Fatalf("got %+v through the backup region", reply)
		}
	}
	s.setBlocked(false, "c0")
	require.WaitUntil(t, testTimeout, "the site leaves the backup region", hasOnlyStandby)
	n.expectPatientCount(getGroupKey(0), 3)
}

func TestSiteReplacesAnUnreachableStandby(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t)
	n.importCases(formatCases(5))
	s := n.startSite()
	require.WaitUntil(t, testTimeout, "the site has one standby stream", func() bool { return (n.getConn("c2") == nil) != (n.getConn("c3") == nil) })
	standby, other := "c2", "c3"
	if n.getConn(standby) == nil {
		standby, other = other, standby
	}
	s.setBlocked(true, standby)
	require.WaitUntil(t, testTimeout, "the site attaches to the other coordinator of the backup region", func() bool { return n.getConn(other) != nil })
}

func TestRestoreRefusesAWrongBackup(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t)
	n.importCases(formatCases(5))
	backupPath := filepath.Join(t.TempDir(), "backup.zip")
	_, err := archive.Backup(t.Context(), n.cfg, backupPath, nil)
	require.NoError(t, err)
	n.importCases(formatCases(10))
	expectRefusal := func(cfg *config.Site, path, cause string) {
		t.Helper()
		if _, err := archive.Restore(t.Context(), cfg, path); err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("got %v, expected %q", err, cause)
		}
	}
	otherName, otherSecret := *n.cfg, *n.cfg
	otherName.Name, otherSecret.SecretFile = "other", filepath.Join(t.TempDir(), "secret")
	require.NoError(t, otherSecret.CreateSecret())
	expectRefusal(&otherName, backupPath, "labelled")
	expectRefusal(&otherSecret, backupPath, "encrypted with another secret")
	expectRefusal(n.cfg, n.cfg.SecretFile, "not a valid zip")
	lock, err := node.LockDirectory(n.cfg.DataDir, node.LockFileName)
	require.NoError(t, err)
	expectRefusal(n.cfg, backupPath, "stop the site")
	require.NoError(t, lock.Close())
	n.startSite()
	n.expectPatientCount(getGroupKey(0), 10)
}
