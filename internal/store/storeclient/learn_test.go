package storeclient

import (
	"testing"
	"time"

	"tolvera.example/oncopool/internal/store/kv"
	"tolvera.example/oncopool/internal/store/protocol"
	"tolvera.example/oncopool/internal/testbed/require"
)

func TestNodesLearnOfAChosenValueWithTheNextRequest(t *testing.T) {
	for name, readNodeIndex := range map[string]int{"the nearest node, without a request": 0, "the farthest node": 4} {
		t.Run(name, func(t *testing.T) {
			runWithCluster(t, func(t *testing.T, c *testCluster) {
				client := c.newClientAt(ringRoundTrips)
				c.measureSave(client, "answer")
				if readNodeIndex != 0 {
					require.Value(client.SyncDirectory(c.ctx))
				}
				time.Sleep(time.Second)
				// Only a node that knows the value to be chosen can answer without a quorum.
				c.dropRequests(func(nodeIndex int, _ *protocol.Request) bool { return nodeIndex != readNodeIndex })
				_, err := client.Get(c.newContext(testTimeout), "answer")
				require.NoError(t, err)
			})
		})
	}
}

func TestPollersShareARecentDirectory(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		client := c.newClientAt(ringRoundTrips)
		startedAt := time.Now()
		require.Value(client.SyncDirectory(c.ctx))
		time.Sleep(time.Second)
		c.takeRequests(0, protocol.OperationSyncDirectory)
		for expectedCount := range 2 {
			read := require.Value(kv.ReadDirectory(c.ctx, client, kv.MaxPolledDirectoryAge))
			require.Equal(t, read.StartedAt, startedAt)
			require.Equal(t, len(c.takeRequests(0, protocol.OperationSyncDirectory)), expectedCount)
			time.Sleep(time.Second)
			startedAt = time.Now()
		}
	})
}
