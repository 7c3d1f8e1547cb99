package coordinator

import (
	"testing"
	"time"

	"tolvera.example/oncopool/internal/platform/wire"
	"tolvera.example/oncopool/internal/testbed/require"
)

var tieredLayout = topology{regionCount: 4, sitesPerRegion: sitesPerRegion, entries: []string{"r0-c0", "r1-c0", "r2-c1"}}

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

func TestQueriesAndCallsReachEveryRelayInEachTopology(t *testing.T) {
	for name, layout := range map[string]topology{
		"direct": {regionCount: 4, sitesPerRegion: sitesPerRegion},
		"tier":   tieredLayout,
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

// A request can reach the machine of a coordinator that has just stopped being an entry.
func TestCoordinatorWithoutRelayLinksSavesNoAnswer(t *testing.T) {
	runTopology(t, tieredLayout, func(t *testing.T, c *cluster) {
		front := c.coordinators[7]
		require.NoError(t, front.checkReady())
		require.Equal(t, front.hasNetworkView(), false)
		c.requireUnavailable(<-c.startQuery(7, c.newQuery(commonProfile)))
	})
}

func TestPromotedEntryAwaitsARestartingSite(t *testing.T) {
	runTopology(t, tieredLayout, func(t *testing.T, c *cluster) {
		const promotedIndex = 7
		c.makeFirstSiteDecisive()
		time.Sleep(time.Minute)
		c.sites[0].kill()
		changed := c.network
		changed.Entries = []string{"r0-c0", "r3-c1"}
		c.coordinators[promotedIndex].setNetwork(c.ctx, &changed)
		time.Sleep(1500 * time.Millisecond)
		result := c.startQuery(promotedIndex, c.newQuery(rareProfile))
		time.AfterFunc(500*time.Millisecond, c.sites[0].start)
		c.requireFullAnswer(<-result, gatherDeadline)
		time.Sleep(offlineTime)
		require.Equal(t, c.coordinators[promotedIndex].hasNetworkView(), true)
	})
}
