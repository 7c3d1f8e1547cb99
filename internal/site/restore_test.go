package site

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"tolvera.example/oncopool/internal/site/archive"
	"tolvera.example/oncopool/internal/site/audit"
	"tolvera.example/oncopool/internal/site/control"
	"tolvera.example/oncopool/internal/site/datadir"
	"tolvera.example/oncopool/internal/site/versions"
	"tolvera.example/oncopool/internal/testbed/require"
)

func (n *testNetwork) writeBackup() string {
	path := filepath.Join(n.t.TempDir(), "backup")
	require.Value(archive.Backup(n.t.Context(), n.cfg, path, nil))
	return path
}

func TestBackupWithUnpublishedRebuildsRestores(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t)
	n.importCases(formatCases(20))
	s := n.startSite()
	first := n.writeBackup()
	n.sendCommand(control.Command{Mode: control.ModePaused})
	for index := range 3 {
		require.Value(versions.Withdraw(t.Context(), n.cfg, []string{getPatientID(0, index)}, false))
	}
	for _, path := range []string{first, n.writeBackup()} {
		s.stop()
		require.Value(archive.Restore(t.Context(), n.cfg, path))
		s = n.launchSite(n.cfg, nil)
		s.getBudget()
		n.sendCommand(control.Command{Mode: control.ModeEnabled})
		s.waitUntilReady()
		n.expectPatientCount(getGroupKey(0), 17)
	}
}

func TestPrunedVersionDoesNotServeAfterItsParentHasAgain(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t)
	n.importCases(formatCases(10))
	s := n.startSite()
	first := n.writeBackup()
	// The site stops between the hold and the publication.
	require.Value(n.tryImport(formatCases(11), versions.ImportOptions{OnStage: func(name string) {
		if strings.HasPrefix(name, "writing") {
			s.stop()
		}
	}}))
	second := n.writeBackup()
	require.Value(archive.Restore(t.Context(), n.cfg, first))
	s = n.startSite()
	n.expectPatientCount(getGroupKey(0), 10)
	s.stop()
	require.Value(archive.Restore(t.Context(), n.cfg, second))
	s = n.launchSite(n.cfg, nil)
	s.waitForProblem("run `oncopool site import` again")
	n.importCases(formatCases(11))
	s.waitUntilReady()
	n.expectPatientCount(getGroupKey(0), 10)
}

func TestReplayOfAPairedVersionProvesNothingAboutTheOther(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t)
	n.importCases(formatCases(40))
	s := n.startSite()
	n.expectPatientCount(getGroupKey(0), 40)
	backup := n.writeBackup()
	active, _ := n.proposeTherapies("met_inhibitor MET\nplatinum\n")
	s.stop()
	require.Value(archive.Restore(t.Context(), n.cfg, backup))
	n.startSite()
	n.requestPacket(active, 0, 40)
	if sent := require.Value(versions.ReadSentReleases(t.Context(), n.cfg)); sent.CompleteSince <= 2 {
		t.Errorf("the ledger counts as complete since version %d, although the restore lost the releases of version 2", sent.CompleteSince)
	}
}

func TestLostImportRowsShowAsAGap(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t)
	n.importCases(formatCases(40))
	n.startSite().stop()
	require.NoError(t, os.Truncate(filepath.Join(n.cfg.DataDir, datadir.HeadFileName), 20))
	require.Value(n.tryImport(formatCases(40), versions.ImportOptions{DiscardGuardHistory: true}))
	n.startSite()
	if events := n.listEvents(archive.AuditFilter{}); !slices.ContainsFunc(events, func(e audit.Event) bool { return e.Kind == audit.KindGap && e.MissingSince.IsZero() }) {
		t.Errorf("got %+v, expected a gap that covers the first import", events)
	}
}

func TestEarlierExportKeepsItsDateAfterAWithdrawal(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t)
	n.importCases(formatCases(40))
	n.startSite()
	n.importCases(strings.Replace(formatCases(43), "PD", "PR", 1))
	require.Value(versions.Withdraw(t.Context(), n.cfg, []string{getPatientID(0, 20)}, false))
	if report := n.importCases(formatCases(40) + "\n"); len(report.Notes) == 0 || !strings.Contains(report.Notes[len(report.Notes)-1].Reason, "no new data") {
		t.Errorf("got the notes %+v, expected one for old data", report.Notes)
	}
}

func TestListedEvidenceVersionDoesNotFall(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t)
	n.importCases(formatCases(10))
	s := n.startSite()
	first := n.expectPatientCount(getGroupKey(0), 10)
	n.importCases(formatCases(13))
	n.expectPatientCount(getGroupKey(0), 13)
	spent := s.getBudget().Spent
	require.Value(versions.Withdraw(t.Context(), n.cfg, []string{getPatientID(0, 10), getPatientID(0, 11), getPatientID(0, 12)}, false))
	if packet := n.expectPatientCount(getGroupKey(0), 10); packet.EvidenceVersion != 3 || packet.ReleaseID != first.ReleaseID || s.getBudget().Spent != spent {
		t.Errorf("got %+v, expected a free replay of %+v under version 3", packet, first)
	}
}
