package site

import (
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"tolvera.example/oncopool/internal/site/archive"
	"tolvera.example/oncopool/internal/site/audit"
	"tolvera.example/oncopool/internal/site/control"
	"tolvera.example/oncopool/internal/site/datadir"
	"tolvera.example/oncopool/internal/site/versions"
	"tolvera.example/oncopool/internal/testbed/require"
)

func (n *testNetwork) listGaps(filter archive.AuditFilter) []audit.Event {
	n.t.Helper()
	return slices.DeleteFunc(n.listEvents(filter), func(event audit.Event) bool { return event.Kind != audit.KindGap })
}

func TestLostAuditRowsAppearAsAGapUnderEveryFilter(t *testing.T) {
	t.Parallel()
	for disk, expectedCause := range map[string]string{
		"snapshot while running": "did not shut down cleanly", "snapshot while stopped": "old or was wiped",
		"empty": "old or was wiped", "backup": "restored from a backup",
	} {
		t.Run(disk, func(t *testing.T) {
			t.Parallel()
			n := newTestNetwork(t)
			n.importCases(formatCases(5))
			n.startSite().stop()
			snapshots, backupPath := map[string]string{"snapshot while stopped": n.takeSnapshot()}, filepath.Join(t.TempDir(), "backup.zip")
			require.Value(archive.Backup(t.Context(), n.cfg, backupPath, nil))
			s := n.startSite()
			snapshots["snapshot while running"] = n.takeSnapshot()
			for range 2 {
				n.awaitReply(n.startRequest(testRequest{profileKey: getGroupKey(0), requester: "north/ada", queryID: "lost"}))
			}
			lostEvents := n.listEvents(archive.AuditFilter{})[1:] // the import is first
			if len(lostEvents) != 2 {
				t.Fatalf("got %+v after a clean restart, expected a release, a replay and no gap", lostEvents)
			}
			s.stop()
			if n.restoreSnapshot(snapshots[disk]); disk == "backup" {
				_, err := archive.Restore(t.Context(), n.cfg, backupPath)
				require.NoError(t, err)
			}
			n.importCases(formatCases(5))

			expectGap := func(cause string) {
				t.Helper()
				lostTime := lostEvents[1].Time
				for _, filter := range []archive.AuditFilter{
					{}, {Requester: "north"}, {QueryID: "lost"}, {PatientID: getPatientID(0, 0)}, {Since: lostTime, Until: lostTime.Add(time.Millisecond)},
				} {
					if gaps := n.listGaps(filter); len(gaps) != 1 || !strings.Contains(gaps[0].Action, cause) {
						t.Errorf("%+v selects %+v, expected one gap with the cause %q", filter, gaps, cause)
					}
				}
			}
			expectGap("")
			n.launchSite(n.cfg, nil).getBudget()
			expectGap(expectedCause)
			if gaps := n.listGaps(archive.AuditFilter{Since: time.Now().Add(time.Millisecond)}); len(gaps) > 0 {
				t.Errorf("a later period has the gaps %+v", gaps)
			}
			if gaps := n.listGaps(archive.AuditFilter{Until: time.Now().Add(-time.Hour)}); (len(gaps) > 0) != (disk == "empty") {
				t.Errorf("an earlier period has the gaps %+v, expected one only for an empty disk", gaps)
			}
		})
	}
}

func TestEveryReleaseLostFromTheLedgerLiesInAGap(t *testing.T) {
	t.Parallel()
	for name, damageFile := range map[string]func(path string, olderContent []byte) error{
		"file removed":      func(path string, _ []byte) error { return os.Remove(path) },
		"directory removed": func(path string, _ []byte) error { return os.RemoveAll(filepath.Dir(path)) },
		"emptied":           func(path string, _ []byte) error { return os.Truncate(path, 0) },
		"truncated":         func(path string, _ []byte) error { return os.Truncate(path, 130) },
		"older copy":        func(path string, olderContent []byte) error { return os.WriteFile(path, olderContent, 0o600) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := newTestNetwork(t)
			n.importCases(formatCases(5, 5))
			s, path := n.startSite(), filepath.Join(n.cfg.DataDir, datadir.LedgerDirectoryName, "0000000001.log")
			n.expectPatientCount(getGroupKey(0), 5)
			olderContent := require.Value(os.ReadFile(path))
			n.awaitReply(n.startRequest(testRequest{profileKey: getGroupKey(1), queryID: "lost"}))
			events := n.listEvents(archive.AuditFilter{QueryID: "lost"})
			if len(events) != 1 {
				t.Fatalf("got %+v, expected a release and no gap", events)
			}
			expectGap := func() {
				t.Helper()
				gaps := n.listGaps(archive.AuditFilter{Since: events[0].Time, Until: events[0].Time.Add(time.Millisecond)})
				if len(gaps) != 1 || !strings.Contains(gaps[0].Action, "ledger") {
					t.Errorf("got %+v, expected one gap of the ledger", gaps)
				}
			}
			time.Sleep(time.Millisecond) // an export does not check the frames of its own millisecond
			require.NoError(t, damageFile(path, olderContent))
			expectGap()
			s.stop()
			n.startSite()
			n.expectPatientCount(getGroupKey(1), 5)
			expectGap()
		})
	}
}

func TestAuditExportNamesWhoActed(t *testing.T) {
	n, backupPath := newTestNetwork(t), filepath.Join(t.TempDir(), "backup")
	t.Setenv("ONCOPOOL_ACTOR", "")
	t.Setenv("SUDO_USER", "ada")
	require.Value(n.tryImport(formatCases(5), versions.ImportOptions{ConfirmationFlags: []string{"--confirm-removals"}}))
	s := n.startSite()
	t.Setenv("ONCOPOOL_ACTOR", "bo")
	n.sendCommand(control.Command{Floor: new(4)})
	s.stop()
	require.Value(archive.Backup(t.Context(), n.cfg, backupPath, nil))
	require.Value(archive.Restore(t.Context(), n.cfg, backupPath))
	var rows string
	for _, event := range n.listEvents(archive.AuditFilter{}) {
		rows += event.Requester + ": " + event.Action + "\n"
	}
	const expected = "ada: import evidence version 1 --confirm-removals\nbo: floor 4\n: the site was restored from a backup by bo\n"
	if regexp.MustCompile(` \(as .+?\)`).ReplaceAllString(rows, "") != expected {
		t.Errorf("got\n%s\nexpected\n%s", rows, expected)
	}
}

func TestRequesterFilterSelectsEverySpellingAndUser(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t)
	n.importCases(formatCases(40))
	n.startSite()
	requesters := []string{"north/Anna.Berg", "north/anna.berg", "north/anna.berger", "north/Portal#ada", "north/portal#bob", "north/Jos\u00e9", "northeast/anna.berg"}
	for _, requester := range requesters {
		n.awaitReply(n.startRequest(testRequest{profileKey: getGroupKey(0), requester: requester, queryID: requester}))
	}
	for filter, expected := range map[string][]string{
		"north/anna.berg": requesters[:2], "North / ANNA.BERG": requesters[:2], "North": requesters[:6], "north/anna": nil, "anna.berg": nil,
		"north/portal": requesters[3:5], "north/portal#ada": requesters[3:4], "north/jose\u0301": requesters[5:6],
	} {
		var actual []string
		for _, event := range n.listEvents(archive.AuditFilter{Requester: filter}) {
			actual = append(actual, event.Requester)
		}
		if !slices.Equal(actual, expected) {
			t.Errorf("the filter %q selects %q, expected %q", filter, actual, expected)
		}
	}
}
