package site

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/site/control"
	"tolvera.example/oncopool/internal/site/versions"
	"tolvera.example/oncopool/internal/testbed/require"
)

func TestHoldDelaysFirstReleasesUntilTheImportEnds(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t)
	n.importCases(formatCases(40, 40, 40))
	s := n.startSite()
	lock := require.Value(versions.LockImports(t.Context(), n.cfg))
	outdated := require.Value(versions.ReadSentReleases(t.Context(), n.cfg))
	packet := n.expectPatientCount(getGroupKey(0), 40)
	_, err := outdated.HoldReleases(t.Context(), n.cfg, control.VersionName{})
	require.ErrorContains(t, err, "has released a packet")
	sent := require.Value(versions.ReadSentReleases(t.Context(), n.cfg))
	if _, isListed := sent.IDs[packet.ReleaseID]; !isListed || sent.CompleteSince > 1 {
		t.Fatalf("got %+v, expected the packet and a complete ledger", sent)
	}
	hold := require.Value(sent.HoldReleases(t.Context(), n.cfg, control.VersionName{}))
	for round := range 2 { // a restart keeps the hold
		n.startRequest(testRequest{profileKey: getGroupKey(1)})
		n.expectPatientCount(getGroupKey(0), 40) // follows the held request on its stream
		n.sendCommand(control.Command{HoldAtReleaseCount: new(len(sent.IDs))})
		// Within one batch, the deferral follows the replay.
		require.WaitUntil(t, testTimeout, "the deferral arrives", func() bool { return n.deferralCount.Load() > int64(round) })
		if count := n.deferralCount.Load(); count != int64(round+1) {
			t.Errorf("the site sent %d deferrals, expected %d", count, round+1)
		}
		s.stop()
		s = n.launchSite(n.cfg, nil)
		s.waitUntilAttached()
	}
	require.NoError(t, errors.Join(hold.Close(), lock.Close()))
	n.expectPatientCount(getGroupKey(2), 40)
	s.waitUntilReady()
}

func TestRestartDuringABackupOrDryRunHoldsNothing(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t)
	n.importCases(formatCases(40))
	defer require.Value(versions.LockImports(t.Context(), n.cfg)).Close()
	n.startSite()
	n.expectPatientCount(getGroupKey(0), 40)
}

func TestInterruptedImportEndsItsHold(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t)
	n.importCases(formatCases(40, 3))
	s := n.startSite()
	n.expectPatientCount(getGroupKey(0), 40)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	options := versions.ImportOptions{Path: filepath.Join(t.TempDir(), "cases.csv"), OnStage: func(name string) {
		if name == "writing the version" {
			cancel()
		}
	}}
	require.NoError(t, os.WriteFile(options.Path, []byte(formatCases(40, 6)), 0o600))
	require.Value(versions.Import(ctx, n.cfg, testDefinition(), options))
	require.WaitUntil(t, reconcileInterval/3, "the site serves version 2", func() bool {
		return n.sendCommand(control.Command{IsReadOnly: true}).EvidenceVersion == 2 && s.checkReadiness() == nil
	})
	n.expectPatientCount(getGroupKey(1), 6)
}

func TestLedgerOfAnOldDiskIsCompleteOnlyFromTheNextVersion(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t)
	n.importCases(formatCases(40))
	snapshot := n.takeSnapshot()
	n.startSite().stop()
	n.restoreSnapshot(snapshot)
	n.startSite()
	for range 2 {
		if sent := require.Value(versions.ReadSentReleases(t.Context(), n.cfg)); sent.CompleteSince != 2 {
			t.Fatalf("got %+v, expected CompleteSince 2", sent)
		}
		n.expectPatientCount(getGroupKey(0), 40)
		n.expectPatientCount(getGroupKey(0), 40)
		n.importCases(formatCases(40))
	}
}

func TestHeldRequestIsChargedOnlyForThePacketThatItGets(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t)
	n.importCases(formatCases(40, 3))
	s := n.startSite()
	n.expectPatientCount(getGroupKey(0), 40)
	var heldReply <-chan []byte
	require.Value(n.tryImport(formatCases(40, 5), versions.ImportOptions{OnStage: func(name string) {
		if name == "writing the version" {
			heldReply = n.startRequest(testRequest{profileKey: getGroupKey(1)})
			n.expectPatientCount(getGroupKey(0), 40) // follows the held request on its stream
		}
	}}))
	n.expectPatientCount(getGroupKey(1), 5)
	if spent := s.getBudget().Spent; spent != 30/5 || heldReply == nil {
		t.Errorf("spent is %d, expected %d for one packet of 5 patients", spent, 30/5)
	}
}

// An import relies on that count to abandon a build whose hold the site would refuse.
func TestStatusCountsTheReleasesOfTheLedger(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t)
	n.importCases(formatCases(40, 40))
	n.startSite()
	for _, group := range []int{0, 0, 1} {
		n.expectPatientCount(getGroupKey(group), 40)
		sent := require.Value(versions.ReadSentReleases(t.Context(), n.cfg))
		if count := n.sendCommand(control.Command{IsReadOnly: true}).ReleaseCount; count != len(sent.IDs) || count <= group {
			t.Errorf("after group %d the status has %d releases and the ledger %d", group, count, len(sent.IDs))
		}
	}
}

func TestSiteIsMissingAfterAHoldExceedsItsTimeout(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t)
	n.importCases(formatCases(40, 40))
	s := n.startSite()
	n.expectPatientCount(getGroupKey(0), 40)
	hold := require.Value(require.Value(versions.ReadSentReleases(t.Context(), n.cfg)).HoldReleases(t.Context(), n.cfg, control.VersionName{}))
	defer hold.Close()
	s.site.heldAt.Store(new(time.Now().Add(-workerDeferralTimeout)))
	require.WaitUntil(t, testTimeout, "the site is missing without a deferral", func() bool {
		previousCount := n.deferralCount.Load()
		return n.askProfile(getGroupKey(1)).State == evidence.Missing && n.deferralCount.Load() == previousCount
	})
	n.expectPatientCount(getGroupKey(0), 40)
	require.NoError(t, hold.Close())
	require.WaitUntil(t, testTimeout, "the site sends the packet", func() bool { return n.askProfile(getGroupKey(1)).State == evidence.Included })
}
