package coordinator

import (
	"testing"
	"time"
)

// measurePathCount sends queryCount queries at 400 a second, and returns the mean number of requests per query at the last site.
func (c *cluster) measurePathCount(queryCount int) float64 {
	site := c.sites[len(c.sites)-1]
	previousCount := site.askCount.Load()
	var results []<-chan outcome
	for range queryCount {
		results = append(results, c.startQuery(1, c.newQuery(commonProfile)))
		time.Sleep(time.Second / 400)
	}
	for _, result := range results {
		c.requireFullAnswer(<-result, promptLatency)
	}
	return float64(site.askCount.Load()-previousCount) / float64(queryCount)
}

func TestBusyNetworkUsesTheSecondPathOnlyWhileResponsesAreDelayed(t *testing.T) {
	runTopology(t, topology{regionCount: 3, sitesPerRegion: 14}, func(t *testing.T, c *cluster) {
		if pathCount := c.measurePathCount(40); pathCount < 2 {
			t.Errorf("from idle, a query has %.2f paths, expected 2", pathCount)
		}
		c.measurePathCount(200)
		if pathCount := c.measurePathCount(40); pathCount > 1.1 {
			t.Errorf("under load, a query has %.2f paths, expected 1", pathCount)
		}
		stalled := c.coordinators[2] // the first relay of another region than the site's
		stalled.pause()
		time.AfterFunc(200*time.Millisecond, stalled.resume)
		if pathCount := c.measurePathCount(120); pathCount < 1.05 {
			t.Errorf("around a stall, a query has %.2f paths, expected more than 1", pathCount)
		}
		if pathCount := c.measurePathCount(40); pathCount > 1.1 {
			t.Errorf("after the stall, a query has %.2f paths, expected 1", pathCount)
		}
	})
}
