package coordinator

import (
	"fmt"
	"testing"
	"time"

	"tolvera.example/oncopool/internal/platform/wire"
	"tolvera.example/oncopool/internal/testbed/require"
)

var (
	testForwarders  = []string{"r0-c1", "r1-c1", "r2-c1", "r3-c1"}
	forwardedLayout = topology{regionCount: 4, sitesPerRegion: sitesPerRegion, forwarders: testForwarders}
)

// requireFullAnswers sends a query to the coordinator at entryIndex every 100 ms for duration.
func (c *cluster) requireFullAnswers(entryIndex int, duration time.Duration) {
	c.t.Helper()
	var results []<-chan outcome
	for end := time.Now().Add(duration); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
		results = append(results, c.startQuery(entryIndex, c.newQuery(commonProfile)))
	}
	for _, result := range results {
		c.requireFullAnswer(<-result, promptLatency)
	}
}

func TestQueriesAndCallsUseEachKindOfConnection(t *testing.T) {
	for name, layout := range map[string]topology{
		"direct":     {regionCount: 4, sitesPerRegion: sitesPerRegion},
		"forwarders": forwardedLayout,
	} {
		t.Run(name, func(t *testing.T) {
			runTopology(t, layout, func(t *testing.T, c *cluster) {
				c.requireFullAnswers(0, time.Second)
				c.coordinators[2].resetConnections()
				time.Sleep(offlineTime)
				c.requireFullAnswers(0, time.Second)
				node := c.coordinators[0].mesh
				for _, peer := range c.coordinators {
					var result wire.GeneResult
					require.NoError(t, node.Call(c.ctx, peer.identity.Name, wire.KindFindGene, "NOSUCHGENE", &result))
					if roundTrip := node.MapRoundTrips()[peer.identity.Name]; !result.IsComplete || result.IsFound || roundTrip < 4*defaultHostDelay {
						t.Errorf("%s returned %+v and has a round trip of %v", peer.identity.Name, result, roundTrip)
					}
				}
				require.ErrorContains(t, node.Call(c.ctx, "r1-c0", 200, nil, nil), "unknown or malformed call")
			})
		})
	}
}

func TestRelaysLeaveAPausedForwarder(t *testing.T) {
	runTopology(t, forwardedLayout, func(t *testing.T, c *cluster) {
		for _, name := range testForwarders {
			c.findCoordinator(name).pause()
			c.requireFullAnswers(0, 2*offlineTime)
			for _, peer := range c.coordinators[0].entry.GetStatus().Coordinators {
				if peer.Reachable == (peer.Name == name) {
					t.Errorf("while %s is paused, %s has Reachable %v", name, peer.Name, peer.Reachable)
				}
			}
			c.findCoordinator(name).resume()
			c.requireFullAnswers(0, offlineTime)
		}
	})
}

func TestForwardingStartsAndEndsUnderLoad(t *testing.T) {
	runTopology(t, topology{regionCount: 4, sitesPerRegion: sitesPerRegion}, func(t *testing.T, c *cluster) {
		for _, forwarders := range [][]string{testForwarders, nil} {
			changed := c.network
			changed.Forwarders = forwarders
			for index, coordinator := range c.coordinators {
				time.AfterFunc(time.Duration(index)*330*time.Millisecond, func() { coordinator.setNetwork(c.ctx, &changed) })
			}
			c.requireFullAnswers(4, 2*offlineTime)
			time.Sleep(time.Minute) // The obsolete links close.
			c.requireFullAnswers(4, time.Second)
			if roundTrip := c.coordinators[4].mesh.MapRoundTrips()["r0-c0"]; (roundTrip >= 8*defaultHostDelay) != (forwarders != nil) {
				t.Errorf("with the forwarders %v, the round trip is %v", forwarders, roundTrip)
			}
		}
	})
}

func TestCutLinksToForwardersHideNoSite(t *testing.T) {
	layout := topology{regionCount: 10, sitesPerRegion: 1}
	for index := range layout.regionCount {
		layout.forwarders = append(layout.forwarders, fmt.Sprintf("r%d-c1", index))
	}
	runTopology(t, layout, func(_ *testing.T, c *cluster) {
		c.makeFirstSiteDecisive()
		// The relays of the first site use these forwarders. The entry reaches the others, and so do those relays.
		entryIndex := len(c.coordinators) - 2
		c.coordinators[entryIndex].restartWithCutLinks("r0-c1", "r2-c1")
		time.Sleep(5 * offlineTime)
		c.requireFullAnswer(<-c.startQuery(entryIndex, c.newQuery(rareProfile)), promptLatency)
	})
}
