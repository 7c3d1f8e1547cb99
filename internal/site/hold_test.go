package site

import (
	"testing"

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
	require.ErrorContains(t, outdated.HoldReleases(t.Context(), n.cfg), "has released a packet")
	sent := require.Value(versions.ReadSentReleases(t.Context(), n.cfg))
	if _, isListed := sent.IDs[packet.ReleaseID]; !isListed || sent.CompleteSince > 1 {
		t.Fatalf("got %+v, expected the packet and a complete ledger", sent)
	}
	require.NoError(t, sent.HoldReleases(t.Context(), n.cfg))
	for range 2 { // a restart keeps the hold
		n.startRequest(testRequest{profileKey: getGroupKey(1)})
		n.expectPatientCount(getGroupKey(0), 40) // follows the held request on its stream
		require.NoError(t, sent.HoldReleases(t.Context(), n.cfg))
		s.stop()
		s = n.startSite()
	}
	require.NoError(t, lock.Close())
	n.expectPatientCount(getGroupKey(2), 40)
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
