package coordinator

import (
	"errors"
	"strings"
	"testing"
	"time"

	"tolvera.example/oncopool/internal/coordinator/backend"
	"tolvera.example/oncopool/internal/testbed/require"
)

func TestEntryWithoutTheStoreLeavesTimeForARetry(t *testing.T) {
	for cause, test := range map[string]struct {
		isCutOff   bool
		maxLatency time.Duration
	}{"is cut off": {true, time.Second}, "no reply from a quorum of store nodes for over": {false, 2 * time.Second}} {
		t.Run(cause, func(t *testing.T) {
			runCluster(t, func(t *testing.T, c *cluster) {
				coordinator := c.coordinators[1]
				c.store.pause()
				if test.isCutOff {
					coordinator.pause()
				}
				refused := c.submit(rareProfile)
				c.requireUnavailable(refused)
				if refused.latency > test.maxLatency || !strings.Contains(refused.err.Error(), cause) {
					t.Errorf("the query in flight got %q after %v, expected %q within %v", refused.err, refused.latency, cause, test.maxLatency)
				}
				for range 200 { // longer than the timeout of the mirror's reads
					if err := coordinator.entry.CheckCapacity(); !errors.Is(err, backend.ErrUnavailable) || errors.Is(err, backend.ErrOverloaded) {
						t.Fatalf("CheckCapacity returned %v during the outage", err)
					}
					time.Sleep(100 * time.Millisecond)
				}
				c.store.resume()
				if test.isCutOff {
					coordinator.resume()
				}
				time.Sleep(2 * storeRoundTrip)
				require.NoError(t, coordinator.entry.CheckCapacity())
			})
		})
	}
}

func TestQueryWaitsOutAShortStallOfTheStore(t *testing.T) {
	runCluster(t, func(_ *testing.T, c *cluster) {
		c.store.pause()
		time.AfterFunc(1600*time.Millisecond, c.store.resume)
		c.requireFullAnswer(c.submit(rareProfile), 2*time.Second)
	})
}

func TestQueryWaitsForAStoreThatRecoversAfterAReconnection(t *testing.T) {
	runCluster(t, func(t *testing.T, c *cluster) {
		reconnect := func() {
			c.store.connectTime.Store(time.Now())
			time.Sleep(200 * time.Millisecond)
		}
		c.store.pause()
		time.Sleep(14 * time.Second)
		reconnect()
		refused := c.submit(rareProfile)
		c.requireUnavailable(refused)
		if refused.latency < 1500*time.Millisecond || refused.latency > 2200*time.Millisecond {
			t.Errorf("without a recovery the query got %q after %v, expected 1.5 to 2.2 s", refused.err, refused.latency)
		}
		reconnect()
		time.AfterFunc(1300*time.Millisecond, c.store.resume)
		c.requireFullAnswer(c.submit(rareProfile), 2*time.Second)
	})
}

func TestStartingEntryRefusesAtOnce(t *testing.T) {
	runCluster(t, func(t *testing.T, c *cluster) {
		c.coordinators[1].kill()
		c.coordinators[1].start()
		if err := c.coordinators[1].entry.CheckCapacity(); err == nil || !strings.Contains(err.Error(), "is starting") {
			t.Errorf("CheckCapacity returned %v before the roster was loaded", err)
		}
		time.Sleep(promptLatency)
		require.NoError(t, c.coordinators[1].entry.CheckCapacity())
	})
}
