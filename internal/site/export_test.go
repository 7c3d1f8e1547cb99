package site

import (
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"tolvera.example/oncopool/internal/site/archive"
	"tolvera.example/oncopool/internal/site/audit"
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
			require.Value(archive.Backup(t.Context(), n.cfg, backupPath))
			s := n.startSite()
			snapshots["snapshot while running"] = n.takeSnapshot()
			for range 2 {
				n.awaitReply(n.startRequest(testRequest{profileKey: getGroupKey(0), requester: "north/ada", queryID: "lost"}))
			}
			lostEvents := n.listEvents(archive.AuditFilter{})
			if len(lostEvents) != 2 {
				t.Fatalf("got %+v after a clean restart, expected a release, a replay and no gap", lostEvents)
			}
			s.stop()
			if n.restoreSnapshot(snapshots[disk]); disk == "backup" {
				_, _, err := archive.Restore(t.Context(), n.cfg, backupPath)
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
