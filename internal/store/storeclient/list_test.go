package storeclient

import (
	"slices"
	"testing"

	"tolvera.example/oncopool/internal/store/acceptor/acceptortest"
	"tolvera.example/oncopool/internal/store/kv"
	"tolvera.example/oncopool/internal/store/kv/kvtest"
	"tolvera.example/oncopool/internal/store/protocol"
	"tolvera.example/oncopool/internal/testbed/require"
)

func TestIndexEntryTakesNoRoundTripAndSurvivesItsDisks(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		client, ctx := c.newClient(), c.newContext(testTimeout)
		c.dropRequests(func(nodeIndex int, _ *protocol.Request) bool { return nodeIndex > 2 })
		expectValue(t, "answer", 2, func() (kv.Value, error) {
			write := client.Begin(ctx, "answer")
			write.SetIndexNames("recent/a")
			return write.Commit(ctx, kvtest.NewValue("answer"))
		})
		c.restart(map[int]*acceptortest.Disk{0: acceptortest.NewDisk(nil), 1: acceptortest.NewDisk(nil)})
		c.dropRequests(func(nodeIndex int, _ *protocol.Request) bool { return nodeIndex == 2 })
		if names := require.Value(client.ListIndex(ctx, "recent/", 60)); !slices.Equal(names, []string{"recent/a"}) {
			t.Errorf("the index holds %q, expected recent/a", names)
		}
	})
}
