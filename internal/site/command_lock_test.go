package site

import (
	"context"
	"path/filepath"
	"sync"
	"testing"

	"tolvera.example/oncopool/internal/site/archive"
	"tolvera.example/oncopool/internal/site/control"
	"tolvera.example/oncopool/internal/site/versions"
	"tolvera.example/oncopool/internal/testbed/require"
)

// withdrawThree withdraws the patients of group 0 from firstIndex on, within testTimeout.
func (n *testNetwork) withdrawThree(firstIndex int) error {
	ctx, cancel := context.WithTimeout(n.t.Context(), testTimeout)
	defer cancel()
	_, err := versions.Withdraw(ctx, n.cfg, []string{getPatientID(0, firstIndex), getPatientID(0, firstIndex+1), getPatientID(0, firstIndex+2)}, false)
	return err
}

func TestWithdrawalsTakeEffectWhileAnImportIsSuspended(t *testing.T) {
	t.Parallel()
	for _, step := range []string{"building the version", "guard", "writing the version"} {
		t.Run(step, func(t *testing.T) {
			t.Parallel()
			n := newTestNetwork(t)
			n.importCases(formatCases(40, 10))
			n.startSite()
			var once sync.Once
			suspendAt := func(name string) {
				if name == step {
					once.Do(func() {
						for _, firstIndex := range []int{0, 3} {
							require.NoError(t, n.withdrawThree(firstIndex))
						}
						n.expectPatientCount(getGroupKey(0), 34)
					})
				}
			}
			options := versions.ImportOptions{OnStage: suspendAt, OnGuardRun: func(_ context.Context, isPruning bool) {
				if suspendAt("guard"); isPruning && step == "writing the version" { // Without a hold, that stage precedes the commit.
					n.askProfile(getGroupKey(1))
				}
			}}
			report := require.Value(n.tryImport(formatCases(46, 10), options))
			require.Equal(t, report.EvidenceVersion, 4)
			require.Equal(t, report.WithdrawnCount, 6)
			n.expectPatientCount(getGroupKey(0), 40)
		})
	}
}

func TestImportSucceedsAfterASeriesOfWithdrawals(t *testing.T) {
	t.Parallel()
	const withdrawalCount = 7
	n := newTestNetwork(t)
	n.importCases(formatCases(40))
	n.startSite()
	attemptCount := 0
	report := require.Value(n.tryImport(formatCases(46), versions.ImportOptions{OnStage: func(name string) {
		if name == "building the version" && attemptCount < withdrawalCount {
			require.NoError(t, n.withdrawThree(3*attemptCount))
			attemptCount++
		}
	}}))
	require.Equal(t, report.WithdrawnCount, 3*withdrawalCount)
	n.expectPatientCount(getGroupKey(0), 46-3*withdrawalCount)
}

func TestSiteStartsAndRebuildsWhileABackupIsSuspended(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t)
	n.importCases(formatCases(40))
	path := n.writeBackup()
	n.importCases(formatCases(43))
	var once sync.Once
	number := require.Value(archive.Backup(t.Context(), n.cfg, path, func(context.Context) (control.Settings, error) {
		once.Do(func() {
			s := n.startSite()
			require.NoError(t, n.withdrawThree(0))
			s.stop()
		})
		return control.Settings{}, nil
	}))
	require.Equal(t, number, 3)
	require.Value(archive.Restore(t.Context(), n.cfg, path))
	require.Equal(t, len(require.Value(filepath.Glob(filepath.Join(n.cfg.DataDir, "evidence", "*")))), 3)
	n.startSite()
	n.expectPatientCount(getGroupKey(0), 40)
}

// The lock stands for an import that is suspended within its commit, or for a command of the earlier release.
func TestWithdrawalsAreSavedAndStopThePacketsWhileTheImportLockIsHeld(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t)
	n.importCases(formatCases(40))
	s := n.startSite()
	lock := require.Value(versions.LockImports(t.Context(), n.cfg))
	defer lock.Close()
	for _, firstIndex := range []int{0, 3} {
		go func() { _ = n.withdrawThree(firstIndex) }() // It fails if the lock is held for long enough.
	}
	require.WaitUntil(t, testTimeout, "both withdrawals are saved", func() bool { return len(s.site.view.Load().settings.Withdrawn) == 6 })
	n.startRequest(testRequest{profileKey: getGroupKey(0)})
	require.WaitUntil(t, testTimeout, "the site defers the request", func() bool { return n.deferralCount.Load() > 0 })
	require.NoError(t, lock.Close())
	s.waitUntilReady()
	n.expectPatientCount(getGroupKey(0), 34)
}

func TestStartingSiteReportsItsRebuild(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t)
	n.importCases(formatCases(40))
	lock := require.Value(versions.LockImports(t.Context(), n.cfg))
	defer lock.Close()
	n.cfg.Floor = 41
	s := n.launchSite(n.cfg, nil)
	s.getBudget() // The load has ended.
	count := n.loadingCount.Load()
	require.WaitUntil(t, testTimeout, "the site keeps reporting", func() bool { return n.loadingCount.Load() > count+4 })
	require.NoError(t, lock.Close())
	s.waitUntilReady()
	n.expectPatientCount(getGroupKey(0), 0)
}
