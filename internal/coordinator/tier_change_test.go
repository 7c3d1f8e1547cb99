package coordinator

import (
	"testing"
	"time"

	"tolvera.example/oncopool/internal/testbed/require"
)

func TestTierStartsAndEndsUnderLoad(t *testing.T) {
	const entryIndex, otherIndex = 0, 4
	runTopology(t, topology{regionCount: 4, sitesPerRegion: sitesPerRegion}, func(t *testing.T, c *cluster) {
		for _, entries := range [][]string{tieredLayout.entries, nil} {
			changed := c.network
			changed.Entries = entries
			// A coordinator that is demoted must complete the query that it has started.
			inFlightIndex := entryIndex
			if entries != nil {
				inFlightIndex = otherIndex
			}
			inFlight := c.startQuery(inFlightIndex, c.newQuery(commonProfile))
			for index := range c.coordinators {
				coordinator := c.coordinators[(otherIndex+index)%len(c.coordinators)]
				time.AfterFunc(time.Millisecond+time.Duration(index)*330*time.Millisecond, func() { coordinator.setNetwork(c.ctx, &changed) })
			}
			c.requireFullAnswers(entryIndex, 2*offlineTime)
			c.requireFullAnswer(<-inFlight, promptLatency)
			time.Sleep(time.Minute) // The obsolete links close.
			c.requireFullAnswers(entryIndex, time.Second)
			require.Equal(t, c.coordinators[otherIndex].hasNetworkView(), entries == nil)
		}
		c.requireFullAnswers(otherIndex, time.Second)
	})
}
