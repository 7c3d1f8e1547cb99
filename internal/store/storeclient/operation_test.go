package storeclient

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"tolvera.example/oncopool/internal/store/kv"
	"tolvera.example/oncopool/internal/store/kv/kvtest"
	"tolvera.example/oncopool/internal/store/protocol"
	"tolvera.example/oncopool/internal/testbed/require"
)

// silenceNodes makes nodeIndexes receive nothing, while their connections stay open.
func (c *testCluster) silenceNodes(nodeIndexes ...int) {
	c.dropRequests(func(nodeIndex int, _ *protocol.Request) bool { return slices.Contains(nodeIndexes, nodeIndex) })
}

// Nodes 3 and 4 are silent, so that every quorum has a voter and the value cannot be ignored.
// The random proposer IDs decide which path a trial takes.
func TestAbandonedWriteIsCompletedWithoutBackoff(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		stopped, other := c.newClient(), c.newClient()
		for trial := range 20 {
			voters := [][]int{{0}, {1, 2}, {2, 3, 4}}[trial%3]
			key := fmt.Sprint("hedge-", trial)
			c.abandonWrite(stopped, key, voters...)
			c.silenceNodes(3, 4)
			expectValue(t, key, 2, func() (kv.Value, error) { return other.Begin(c.ctx, key).AwaitExisting(c.ctx) })

			key = fmt.Sprint("read-", trial)
			c.abandonWrite(stopped, key, voters...)
			c.silenceNodes(3, 4)
			other.nearestNode.Store(int32(trial % 2))
			expectValue(t, key, 3, func() (kv.Value, error) { return other.Get(c.ctx, key) })
		}
	})
}

func TestAbandonedWriteOfEarlierEpochIsCompletedWithoutBackoff(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		stopped := c.newClient()
		c.abandonWrite(stopped, "hedge", 0)
		c.abandonWrite(stopped, "read", 0)
		c.restart(c.snapshotDisks(1))
		other := c.newClient()
		expectValue(t, "hedge", 2, func() (kv.Value, error) { return other.Begin(c.ctx, "hedge").AwaitExisting(c.ctx) })
		expectValue(t, "read", 3, func() (kv.Value, error) { return other.Get(c.ctx, "read") })
	})
}

func TestAbandonedPrepareCostsAtMostOneRoundTrip(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		stopped, other := c.newClient(), c.newClient()
		for trial := range 10 {
			key := fmt.Sprint(trial)
			c.abandonWrite(stopped, key)
			expectValue(t, key, 3, func() (kv.Value, error) { return c.put(other, key) })
		}
	})
}

// Each writer acts as an entry does: it returns a value that its prepare finds, or else commits after a gather.
func TestConcurrentWritersConverge(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		clients := make([]*Client, 50)
		for index := range clients {
			clients[index] = c.newClient()
		}
		for _, spread := range []time.Duration{time.Millisecond, 300 * time.Millisecond, time.Second} {
			var slowest []time.Duration
			for trial := range 11 {
				durations, bodies := make([]time.Duration, 100), make([]string, 100)
				var writers sync.WaitGroup
				for index := range durations {
					writers.Go(func() {
						time.Sleep(rand.N(spread))
						startedAt, gatherTime := time.Now(), 100*time.Millisecond+rand.N(100*time.Millisecond)
						write := clients[index%len(clients)].Begin(c.ctx, fmt.Sprint(spread, trial))
						saved, err := write.AwaitExisting(c.ctx)
						if errors.Is(err, kv.ErrNotFound) {
							time.Sleep(gatherTime - time.Since(startedAt))
							saved, err = write.Commit(c.ctx, kvtest.NewValue(fmt.Sprint(index)))
						}
						durations[index], bodies[index] = time.Since(startedAt), string(require.Value(saved, err).Body)
					})
				}
				writers.Wait()
				if len(slices.Compact(bodies)) != 1 {
					t.Fatalf("the writers returned different values: %q", bodies)
				}
				slowest = append(slowest, slices.Max(durations))
			}
			slices.Sort(slowest)
			median := slowest[len(slowest)/2]
			t.Logf("spread %v: the slowest writer took %v in the median trial, and %v in the worst", spread, median, slices.Max(slowest))
			if limit := 15 * testRoundTrip; median > limit {
				t.Errorf("spread %v: the median of %v exceeds %v", spread, median, limit)
			}
		}
	})
}

// stalledContext has a deadline whose timer never fires, as just after a pause of the process.
type stalledContext struct {
	context.Context
	deadline time.Time
}

func (c stalledContext) Deadline() (time.Time, bool) { return c.deadline, true }

func TestWriteDoesNotOutbidAFenceAfterItsDeadline(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		writer, reader := c.newClient(), c.newClient()
		for _, key := range []string{"before-commit", "during-commit"} {
			ctx := stalledContext{c.ctx, time.Now().Add(500 * time.Millisecond)}
			write := writer.Begin(ctx, key)
			_, _ = write.AwaitExisting(ctx)
			c.dropRequests(func(_ int, request *protocol.Request) bool {
				return request.Operation == protocol.OperationAccept && !request.Ballot.IsFence()
			})
			results := make(chan error, 1)
			commit := func() {
				_, err := write.Commit(ctx, kvtest.NewValue(key))
				results <- err
			}
			if key == "during-commit" {
				go commit()
			}
			time.Sleep(time.Until(ctx.deadline))
			_, err := reader.GetOrFence(c.ctx, key)
			require.Equal(t, errors.Is(err, kv.ErrNotFound), true)
			c.dropRequests(nil)
			if key == "before-commit" {
				commit()
			}
			require.Equal(t, errors.Is(<-results, context.DeadlineExceeded), true)
			_, err = reader.Get(c.ctx, key)
			require.Equal(t, errors.Is(err, kv.ErrNotFound), true)
		}
	})
}

func TestCompletedWriteStoresItsIndexNamesOnAQuorum(t *testing.T) {
	for name, complete := range map[string]func(c *testCluster, client *Client) (kv.Value, error){
		"read":  func(c *testCluster, client *Client) (kv.Value, error) { return client.Get(c.ctx, "answer") },
		"write": func(c *testCluster, client *Client) (kv.Value, error) { return c.put(client, "answer") },
	} {
		for _, isCopied := range []bool{false, true} {
			t.Run(fmt.Sprint(name, isCopied), func(t *testing.T) {
				runWithCluster(t, func(t *testing.T, c *testCluster) {
					c.abandonWrite(c.newClient(), "answer", 0)
					holderIndex := 0
					if isCopied {
						c.restart(c.snapshotDisks(1))
						holderIndex = 1
					}
					c.silenceNodes(1-holderIndex, 4)
					require.Value(complete(c, c.newClient()))
					c.silenceNodes(0, 1)
					names := require.Value(c.newClient().ListIndex(c.ctx, "index/", 10))
					require.Equal(t, fmt.Sprint(names), "[index/answer]")
				})
			})
		}
	}
}
