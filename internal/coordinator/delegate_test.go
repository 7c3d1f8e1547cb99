package coordinator

import (
	"context"
	"fmt"
	"testing"
	"time"

	"tolvera.example/oncopool/internal/coordinator/quota"
	"tolvera.example/oncopool/internal/platform/config"
	"tolvera.example/oncopool/internal/platform/wire"
	"tolvera.example/oncopool/internal/testbed/require"
)

// listSlowDelegations delegates for 40 requesters in turn, and returns the durations above 100 ms.
// The coordinators of a cluster have no limiter, so a delegate that responds returns an error.
func (c *cluster) listSlowDelegations() (durations []time.Duration) {
	for index := range 40 {
		startedAt := time.Now()
		ctx, cancel := context.WithTimeout(c.ctx, time.Second)
		_, _ = c.coordinators[0].delegateAdmission(ctx, fmt.Sprint("requester-", index), "profile")
		if cancel(); time.Since(startedAt) > 100*time.Millisecond {
			durations = append(durations, time.Since(startedAt))
		}
	}
	return durations
}

func TestSilentCoordinatorIsNoDelegate(t *testing.T) {
	for name, layout := range map[string]topology{"direct": {regionCount: 4, sitesPerRegion: sitesPerRegion}, "tier": tieredLayout} {
		// Until the heartbeats show the silence, one call has to detect it.
		for pauseDuration, expectedCount := range map[time.Duration]int{100 * time.Millisecond: 1, 6 * time.Second: 0} {
			t.Run(fmt.Sprint(name, " ", pauseDuration), func(t *testing.T) {
				runTopology(t, layout, func(t *testing.T, c *cluster) {
					c.findCoordinator("r1-c0").pause()
					time.Sleep(pauseDuration)
					if durations := c.listSlowDelegations(); len(durations) != expectedCount || expectedCount > 0 && durations[0] > 400*time.Millisecond {
						t.Errorf("the slow calls took %v, expected %d of at most 400 ms", durations, expectedCount)
					}
					c.findCoordinator("r1-c0").resume()
					time.Sleep(time.Second)
					require.NoError(t, c.coordinators[0].mesh.CallUnlessSilent(c.ctx, "r1-c0", wire.KindFindGene, "NOSUCHGENE", &wire.GeneResult{}))
				})
			})
		}
	}
}

func TestDelegateWithoutTheStoreRefusesTheCall(t *testing.T) {
	runCluster(t, func(t *testing.T, c *cluster) {
		delegate := c.coordinators[1]
		delegate.limiter = quota.NewLimiter(c.ctx, c.store, config.RequesterLimits{})
		callDelegate := func() error {
			request := wire.AdmitRequest{Requester: "north/lee", ProfileKey: "profile"}
			return c.coordinators[0].mesh.Call(c.ctx, delegate.mesh.Name, wire.KindAdmitProfile, request, &quota.Verdict{})
		}
		require.NoError(t, callDelegate())
		c.store.pause()
		time.Sleep(2 * time.Second)
		if callDelegate() == nil {
			t.Error("the delegate took the call, expected an error")
		}
		c.store.resume()
		time.Sleep(time.Second)
		require.NoError(t, callDelegate())
	})
}

func TestOtherEntriesFindTheStandbyOfAKilledOne(t *testing.T) {
	for name, layout := range map[string]topology{"direct": {regionCount: 4, sitesPerRegion: sitesPerRegion}, "tier": tieredLayout} {
		t.Run(name, func(t *testing.T) {
			runTopology(t, layout, func(t *testing.T, c *cluster) {
				var entries []*testCoordinator
				for _, coordinator := range c.coordinators {
					coordinator.limiter = quota.NewLimiter(c.ctx, c.store, config.RequesterLimits{})
					if coordinator.limiter.Peers = coordinator.newQuotaPeers(); coordinator.mesh.IsEntry() {
						entries = append(entries, coordinator)
					}
				}
				home, next := entries[0], entries[1]
				var requesterNames []string
				for index := range 20 {
					requesterNames = append(requesterNames, fmt.Sprint("north/requester-", index))
					<-home.limiter.RequestLease(requesterNames[index])
				}
				time.Sleep(2 * time.Second)
				home.kill()
				time.Sleep(200 * time.Millisecond)
				for _, requesterName := range requesterNames {
					isOwnStandby := next.limiter.ServeStandby(quota.StandbyRequest{AccountName: requesterName, ProfileKey: "profile"})
					if !isOwnStandby && !next.callStandby(c.ctx, quota.StandbyRequest{AccountName: requesterName, ProfileKey: "profile"}) {
						t.Errorf("no standby admitted a profile of %s", requesterName)
					}
				}
			})
		})
	}
}
