package site

import (
	"os"
	"path/filepath"
	"sync"
	"testing"

	"tolvera.example/oncopool/internal/site/control"
	"tolvera.example/oncopool/internal/site/datadir"
	"tolvera.example/oncopool/internal/site/versions"
	"tolvera.example/oncopool/internal/testbed/require"
)

func (n *testNetwork) getSecondVersionPath() string {
	return filepath.Join(n.cfg.DataDir, datadir.EvidenceDirectoryName, "00000002.evidence")
}

// importWithRequestBeforeHold imports version 2, and asks for profileKey between the write of its pruned file and the hold.
func (n *testNetwork) importWithRequestBeforeHold(cases, profileKey string) {
	var importer sync.WaitGroup
	defer importer.Wait()
	versions.RunUnlessHeld(n.cfg, func() { // blocks the import's hold
		importer.Go(func() {
			if _, err := n.tryImport(cases, versions.ImportOptions{}); err != nil {
				n.t.Error(err)
			}
		})
		require.WaitUntil(n.t, testTimeout, "the file of version 2 exists", func() bool {
			_, err := os.Stat(n.getSecondVersionPath())
			return err == nil
		})
		if number := n.askProfile(profileKey).Packet.EvidenceVersion; number != 1 {
			n.t.Errorf("the packet has evidence version %d, expected 1", number)
		}
	})
}

func TestSiteReadsNoEvidenceFileDuringTheHold(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t)
	n.importCases(formatCases(40, 3))
	n.startSite()
	firstDigest := n.readRegistration().CatalogDigest
	report := require.Value(n.tryImport(formatCases(40, 30), versions.ImportOptions{OnStage: func(name string) {
		if name != "writing the version" {
			return
		}
		if status := n.sendCommand(control.Command{IsReadOnly: true}); status.EvidenceVersion != 1 || n.readRegistration().CatalogDigest != firstDigest {
			t.Errorf("the site published version %d before its commit", status.EvidenceVersion)
		}
		require.NoError(t, os.Remove(n.getSecondVersionPath()))
	}}))
	if registered := n.readRegistration(); report.PendingReason != "" || registered.EvidenceVersion != 2 || registered.CatalogDigest == firstDigest {
		t.Fatalf("got %+v with PendingReason %q, expected version 2 with a new catalog", registered, report.PendingReason)
	}
	if _, err := os.Stat(n.getSecondVersionPath()); err == nil {
		t.Error("the import wrote the evidence file during the hold")
	}
	n.expectPatientCount(getGroupKey(1), 30)
}
