package storeclient

import (
	"testing"
	"time"

	"tolvera.example/oncopool/internal/store/protocol"
	"tolvera.example/oncopool/internal/testbed/require"
)

func TestPeekAsksOnlyTheNearestNode(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		client := c.newClientAt(ringRoundTrips)
		_, _, err := client.CompareAndSwap(c.ctx, "part", 0, []byte("data"))
		require.NoError(t, err)
		time.Sleep(time.Second)
		if register := require.Value(client.PeekRegister(c.ctx, "part")); string(register.Data) != "data" {
			t.Errorf("PeekRegister returned %q", register.Data)
		}
		for nodeIndex, expectedCount := range []int{1, 0, 0, 0, 0} {
			if readCount := len(c.takeRequests(nodeIndex, protocol.OperationRead)); readCount != expectedCount {
				t.Errorf("node %d got %d reads, expected %d", nodeIndex, readCount, expectedCount)
			}
		}
		c.silenceNodes(0)
		if _, err := client.PeekRegister(c.ctx, "part"); err == nil || c.ctx.Err() != nil {
			t.Errorf("with a silent node PeekRegister returned error %v, and the context has error %v", err, c.ctx.Err())
		}
	})
}

func TestPeekAvoidsASilentNode(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		client := c.newClientAt(ringRoundTrips)
		c.silenceNodes(0)
		_, _, err := client.CompareAndSwap(c.ctx, "part", 0, []byte("data"))
		require.NoError(t, err)
		time.Sleep(attemptTimeout)
		if register, err := client.PeekRegister(c.newContext(time.Second), "part"); string(register.Data) != "data" {
			t.Errorf("PeekRegister returned %q and error %v", register.Data, err)
		}
	})
}
