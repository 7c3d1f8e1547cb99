package storeclient

import (
	"runtime"
	"testing"
	"time"
	"weak"

	"tolvera.example/oncopool/internal/store/kv"
	"tolvera.example/oncopool/internal/store/kv/kvtest"
	"tolvera.example/oncopool/internal/store/protocol"
	"tolvera.example/oncopool/internal/testbed/require"
)

func TestUnansweredCallRetainsNoValue(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		client := c.newClient()
		c.dropRequests(func(nodeIndex int, _ *protocol.Request) bool { return nodeIndex == 4 })
		chunk := make([]byte, 100<<10)
		reference := weak.Make(&chunk[0])
		require.Value(kvtest.Put(c.ctx, client, "large", kv.Value{Chunks: [][]byte{chunk}}))
		// The rollback check keeps the latest value.
		require.Value(c.put(client, "latest"))
		time.Sleep(2 * lateReplyTimeout)
		runtime.GC()
		if reference.Value() != nil {
			t.Error("the client retains the chunk of a completed save")
		}
	})
}

// A coordinator that resumes from a snapshot has new connections. It may already have sent
// another value under its prepared ballot, to nodes other than those that it reaches now.
func TestWriteDoesNotUseBallotFromBeforeNewConnections(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		client := c.newClient()
		write := client.Begin(c.ctx, "answer")
		time.Sleep(time.Second)
		prepared := c.takeRequests(0, protocol.OperationPrepare)[0].Ballot
		for _, link := range client.ListLinks() {
			link.Conn().Close(nil)
		}
		time.Sleep(2 * time.Second)
		require.Value(write.Commit(c.newContext(testTimeout), kvtest.NewValue("answer")))
		time.Sleep(time.Second)
		if accepted := c.takeRequests(0, protocol.OperationAccept)[0].Ballot; accepted.ProposerID == prepared.ProposerID {
			t.Errorf("the write prepared %v, and sent its value under %v over new connections", prepared, accepted)
		}
	})
}
