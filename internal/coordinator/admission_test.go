package coordinator

import (
	"context"
	"errors"
	"testing"
	"time"

	"tolvera.example/oncopool/internal/coordinator/backend"
	"tolvera.example/oncopool/internal/coordinator/entry"
)

func TestQueryWithoutCreditIsRefusedAfterABoundedWait(t *testing.T) {
	runCluster(t, func(t *testing.T, c *cluster) {
		c.store.pause()
		defer c.store.resume()
		c.sendLoad(commonProfile, 5000, 100*time.Millisecond, 1)
		for timeout, expectedWait := range map[time.Duration]time.Duration{queryTimeout: entry.MaxAdmissionWait, 400 * time.Millisecond: 100 * time.Millisecond} {
			query := c.newQuery(commonProfile)
			query.Timeout = timeout
			refused := <-c.startQuery(1, query)
			if refused.latency != expectedWait {
				t.Errorf("with a timeout of %v the refusal took %v, expected %v", timeout, refused.latency, expectedWait)
			}
			c.requireUnavailable(refused)
		}
		canceled, cancel := context.WithCancel(c.ctx)
		cancel()
		startedAt := time.Now()
		if _, err := c.coordinators[1].entry.Submit(canceled, c.newQuery(commonProfile)); !errors.Is(err, backend.ErrUnavailable) || time.Since(startedAt) != 0 {
			t.Errorf("a canceled query returned %v after %v, expected ErrUnavailable at once", err, time.Since(startedAt))
		}
	})
}

func (c *cluster) submitTwiceWithShortRetry() outcome {
	c.submit(rareProfile)
	retry := c.newQuery(rareProfile)
	retry.Timeout = time.Second
	return <-c.startQuery(1, retry)
}

func TestShortRetryIsAnsweredDespiteSlowCoordinatorsButNotWithoutTheStore(t *testing.T) {
	runCluster(t, func(_ *testing.T, c *cluster) {
		for _, coordinator := range c.coordinators {
			coordinator.extraDelay.Store(int64(120 * time.Millisecond))
		}
		c.requireFullAnswer(c.submitTwiceWithShortRetry(), time.Second)
		time.AfterFunc(2*storeRoundTrip-time.Millisecond, c.store.pause)
		c.requireUnavailable(c.submitTwiceWithShortRetry())
	})
}

func TestLateSiteOfASaturatedRelayIsAwaited(t *testing.T) {
	runCluster(t, func(_ *testing.T, c *cluster) {
		c.delayRareReplies(1200 * time.Millisecond)
		c.saturateHolderRelay(2 * time.Second)
		c.requireFullAnswer(c.submit(rareProfile), gatherDeadline)
	})
}
