package coordinator

import (
	"strings"
	"testing"
	"time"

	"tolvera.example/oncopool/internal/method/evidence"
)

func TestEntrySavesNoEscalationJustAfterAPartition(t *testing.T) {
	for name, awaitPartitionEnd := range map[string]func(*cluster){
		"idle entry whose streams time out": func(*cluster) { time.Sleep(14 * time.Second) },
		"busy entry whose streams stay open": func(c *cluster) {
			c.requireUnavailable(c.submit(rareProfile))
			time.Sleep(offlineTime)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, func(_ *testing.T, c *cluster) {
				c.coordinators[1].pause()
				c.sites[rareHolder].pause()
				awaitPartitionEnd(c)
				// The streams of the site recover later than those of the entry.
				c.coordinators[1].resume()
				time.Sleep(2 * time.Second)
				c.requireUnavailable(c.submit(rareProfile))
				time.Sleep(12 * time.Second)
				c.requireAnswer(c.submit(rareProfile), expectation{escalation, "complete", markMissing(evidence.ReasonOffline, rareHolder), promptLatency})
			})
		})
	}
}

func TestStartUpIsNoIsolation(t *testing.T) {
	runCluster(t, func(_ *testing.T, c *cluster) {
		c.coordinators[1].kill()
		c.coordinators[1].start()
		time.Sleep(promptLatency)
		c.sites[rareHolder].kill()
		c.requireAnswer(c.submit(rareProfile), expectation{escalation, "deadline", markMissing(evidence.ReasonLate, rareHolder), queryTimeout})
	})
}

func TestRefusalNamesTheObservedCause(t *testing.T) {
	for expected, injectFault := range map[string]func(*cluster){
		"the store saves late": func(c *cluster) { time.AfterFunc(2*storeRoundTrip-time.Millisecond, c.store.pause) },
		"half of the sites reply late": func(c *cluster) {
			for _, coordinator := range c.coordinators {
				coordinator.extraDelay.Store(int64(120 * time.Millisecond))
			}
		},
	} {
		t.Run(expected, func(t *testing.T) {
			runCluster(t, func(t *testing.T, c *cluster) {
				injectFault(c)
				c.submit(rareProfile)
				retry := c.newQuery(rareProfile)
				retry.Timeout = time.Second
				refused := <-c.startQuery(1, retry)
				c.requireUnavailable(refused)
				if text := refused.err.Error(); !strings.Contains(text, expected) || strings.Contains(text, "overloaded") {
					t.Errorf("error is %q, expected %q", text, expected)
				}
			})
		})
	}
}
