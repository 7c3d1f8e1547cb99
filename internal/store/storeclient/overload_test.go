package storeclient

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"tolvera.example/oncopool/internal/store/kv"
	"tolvera.example/oncopool/internal/store/kv/kvtest"
	"tolvera.example/oncopool/internal/testbed/require"
)

// The replies of an overloaded store arrive after attemptTimeout. At the first delay a save
// still fits in a query's 3 s, and the last one exceeds every timeout of an attempt.
func TestSlowRepliesCostNoFurtherRoundTrip(t *testing.T) {
	for _, delay := range []time.Duration{1200 * time.Millisecond, 2500 * time.Millisecond, 6 * time.Second} {
		t.Run(fmt.Sprint(delay), func(t *testing.T) {
			runWithCluster(t, func(t *testing.T, c *testCluster) {
				client := c.newClient()
				c.delayReplies(delay)
				timeout := 2*(delay+testRoundTrip) + testRoundTrip/2
				ctx := c.newContext(timeout)
				write := client.Begin(ctx, "answer")
				if _, err := write.AwaitExisting(ctx); !errors.Is(err, kv.ErrNotFound) {
					t.Fatalf("AwaitExisting returned %v, expected %v", err, kv.ErrNotFound)
				}
				_, err := write.Commit(ctx, kvtest.NewValue("answer"))
				require.NoError(t, err)
				if _, err := client.Get(c.newContext(timeout/2), "absent"); !errors.Is(err, kv.ErrNotFound) {
					t.Errorf("Get returned %v, expected %v", err, kv.ErrNotFound)
				}
				if _, isSwapped, err := client.CompareAndSwap(c.newContext(timeout), "register", 0, []byte("data")); !isSwapped {
					t.Errorf("the swap failed with error %v", err)
				}
			})
		})
	}
}
