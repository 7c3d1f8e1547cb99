package storeclient

import (
	"log/slog"
	"path/filepath"
	"testing"
	"time"

	"tolvera.example/oncopool/internal/store/protocol"
	"tolvera.example/oncopool/internal/testbed/require"
)

// expectReport fails unless the report of client has isContinuous, and lists the write of key, or none if key is empty.
func expectReport(t *testing.T, client *Client, isContinuous bool, key protocol.Key) {
	t.Helper()
	report, isListed := client.reporter.newReport(), false
	entries := require.Value(protocol.ParseEntries(report.ConfirmedWrites))
	for _, entry := range entries {
		isListed = isListed || entry.Key == key
	}
	if report.IsContinuous != isContinuous || isListed != (len(entries) > 0) || isListed == (key == "") {
		t.Errorf("the report has IsContinuous %t and the writes %v, expected %t and %q", report.IsContinuous, entries, isContinuous, key)
	}
}

func TestOnlyAClientWithoutAPauseIsContinuous(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		idle, busy := c.newClient(), c.newClient()
		require.Value(idle.SyncDirectory(c.ctx))
		expectReport(t, idle, false, "")
		require.Value(c.put(idle, "own"))
		require.Value(c.put(busy, "other"))
		time.Sleep(learnDelay + testRoundTrip)
		require.Value(idle.SyncDirectory(c.ctx))
		expectReport(t, idle, true, "vother")

		c.silenceNodes(0, 1, 2, 3, 4)
		_, _ = idle.SyncDirectory(c.newContext(time.Minute))
		expectReport(t, idle, true, "vother")
		time.Sleep(maxRoundGap + time.Second)
		expectReport(t, idle, false, "vother")
		_, _ = idle.SyncDirectory(c.newContext(time.Second))
		expectReport(t, idle, false, "vother")
	})
}

func TestWriteOfThePreviousRunKeepsItsRestoreVersion(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		path := filepath.Join(t.TempDir(), WatermarkFileName)
		first := c.newClient()
		require.Value(c.put(first, "answer"))
		file := first.openWatermark(path, slog.Default())
		file.save(first.guard.encodeWatermark(file), first.reporter.encodeOwnWrite())

		restarted := &Client{}
		restarted.openWatermark(path, slog.Default())
		expectReport(t, restarted, false, "vanswer")
		restarted.reporter.recordCompleteRound(time.Now(), 1, &[protocol.MaxNodeCount][]byte{})
		expectReport(t, restarted, false, "")
	})
}
