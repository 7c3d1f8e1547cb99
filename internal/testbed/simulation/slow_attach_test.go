package simulation

import (
	"slices"
	"testing"
	"time"

	"tolvera.example/oncopool/internal/method/answer"
	"tolvera.example/oncopool/internal/testbed/require"
)

// A third of the sites lose their streams, and their store calls are too slow to attach again. No site has a
// fault, so the checker rejects an escalation. The first delay lets each call succeed, and the others time out.
func TestSiteThatWaitsForTheStoreIsNotOffline(t *testing.T) {
	for _, delay := range []time.Duration{1800 * time.Millisecond, 2500 * time.Millisecond, siteCallTimeout} {
		c := newCluster(*firstSeed, 3, datasetCount, nil)
		var during []*response
		var after *response
		require.NoError(t, c.runScenario(func(driver *task) {
			driver.sleep(4 * time.Second)
			c.siteCallDelay = delay
			for _, h := range c.hospitals[:len(c.hospitals)/3] {
				for _, opened := range slices.Clone(h.node.current.streams) {
					opened.Close(nil)
				}
			}
			for range 60 {
				during = append(during, c.submitQuery(c.coordinators[0], c.newQuery(rareIndex)))
				driver.sleep(250 * time.Millisecond)
			}
			c.siteCallDelay = 0
			driver.sleep(recoveryTimeout)
			after = c.submitQuery(c.coordinators[0], c.newQuery(rareIndex))
			c.waitForResults(driver)
		}))
		if during[0].err == nil || after.err != nil || after.record.Decision.Status != answer.StatusSuggestion {
			t.Errorf("delay %v: the first query gave %v and the last %v, expected an error and a suggestion", delay, during[0], after)
		}
	}
}
