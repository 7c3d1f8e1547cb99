package storeclient

import (
	"context"
	"errors"
	"testing"
	"time"

	"tolvera.example/oncopool/internal/store/kv"
	"tolvera.example/oncopool/internal/store/kv/kvtest"
	"tolvera.example/oncopool/internal/store/protocol"
	"tolvera.example/oncopool/internal/testbed/require"
)

func (c *testCluster) expectNotFound(read func(context.Context, string) (kv.Value, error), key string) {
	c.test.Helper()
	if _, err := read(c.newContext(testTimeout), key); !errors.Is(err, kv.ErrNotFound) {
		c.test.Fatalf("the read of %q returned the error %v, expected ErrNotFound", key, err)
	}
}

func TestFailedSaveCannotCompleteAfterNotFound(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		client := c.newClient()
		c.abandonWrite(c.newClient(), "answer", 0, 1)
		c.dropRequests(func(nodeIndex int, _ *protocol.Request) bool { return nodeIndex < 2 })
		c.expectNotFound(client.GetOrFence, "answer")
		c.dropRequests(func(nodeIndex int, _ *protocol.Request) bool { return nodeIndex > 2 })
		c.expectNotFound(client.Get, "answer")
		c.expectNotFound(client.GetOrFence, "answer")
		other := kvtest.NewValue("other")
		if saved := require.Value(kvtest.Put(c.newContext(testTimeout), client, "answer", other)); !saved.Equal(other) {
			t.Errorf("a later write returned the value %q, expected its own", saved.Body)
		}
	})
}

func TestRepeatedFencingReadWritesNothing(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		client := c.newClient()
		for range 3 {
			c.expectNotFound(client.GetOrFence, "answer")
		}
		if prepareCount := len(c.takeRequests(0, protocol.OperationPrepare)); prepareCount != 1 {
			t.Errorf("3 reads sent %d prepares, expected 1", prepareCount)
		}
		expectValue(t, "answer", 3, func() (kv.Value, error) { return c.put(client, "answer") })
		expectValue(t, "answer", 1, func() (kv.Value, error) { return client.GetOrFence(c.newContext(testTimeout), "answer") })
	})
}

func TestPollingReadersDoNotStarveAWriter(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		writer, reader, ctx := c.newClient(), c.newClient(), c.newContext(testTimeout)
		write := writer.Begin(ctx, "answer")
		for range 20 {
			time.Sleep(testRoundTrip / 7)
			go func() {
				for err := kv.ErrNotFound; errors.Is(err, kv.ErrNotFound); {
					_, err = reader.GetOrFence(ctx, "answer")
				}
			}()
		}
		time.Sleep(time.Second)
		expectValue(t, "answer", 3, func() (kv.Value, error) { return write.Commit(ctx, kvtest.NewValue("answer")) })
	})
}
