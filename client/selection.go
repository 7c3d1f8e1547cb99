package client

import (
	"cmp"
	"net/http"
	"sync/atomic"
	"time"
)

const (
	// failureWindow is how long a failure counts.
	failureWindow = 2 * time.Second
	probeInterval = time.Second
)

// coordinator is the health of one coordinator, shared by all calls.
type coordinator struct {
	url  string
	host string // of url, without the port
	// suspectedAt is set by a failed call or probe, and cleared by a final response.
	suspectedAt atomic.Pointer[time.Time]
	isProbing   atomic.Bool
	// failedAt is the time of the latest failure or hedge, and nil before the first.
	failedAt atomic.Pointer[time.Time]
	// successCounts grows with each response of status 200, to any call.
	successCounts [requestKindCount]atomic.Uint64
}

// isSuspect ignores an old failure, so that a client that was idle during a recovery returns to its preferred coordinator.
func (c *coordinator) isSuspect() bool {
	suspectedAt := c.suspectedAt.Load()
	return suspectedAt != nil && (c.isProbing.Load() || time.Since(*suspectedAt) < failureWindow)
}

// areMostFailing reports whether over half of the coordinators have failed or been silent within
// failureWindow. Retries then multiply an overload instead of finding a healthy coordinator.
func (c *Client) areMostFailing() bool {
	failingCount, limit := 0, time.Now().Add(-failureWindow)
	for _, target := range c.coordinators {
		if failedAt := target.failedAt.Load(); failedAt != nil && failedAt.After(limit) {
			failingCount++
		}
	}
	return 2*failingCount > len(c.coordinators)
}

// markSlowerAttempts marks the coordinators that started before winner and are still
// silent. A slow query does not mark them: a hedge's gather closes later than the original's.
func (c *Client) markSlowerAttempts(states map[*coordinator]attemptState, winner *coordinator) {
	winner.suspectedAt.Store(nil)
	for target, state := range states {
		if state.isPending && state.number < states[winner].number {
			target.suspectedAt.Store(new(time.Now()))
		}
	}
}

// markSilentAttempts marks the coordinators that have not responded to a call that has timed out.
func markSilentAttempts(states map[*coordinator]attemptState) {
	for target, state := range states {
		if state.progress != nil && state.progress.isSilent() {
			target.suspectedAt.Store(new(time.Now()))
		}
	}
}

// selectCoordinator returns the coordinator for a call's next attempt: an untried one
// on the host that the call has tried least, healthy before suspect, else the one that
// it tried longest ago. It returns nil if each one is pending or has asked to wait.
func (c *Client) selectCoordinator(states map[*coordinator]attemptState) *coordinator {
	triedCountByHost := map[string]int{}
	for tried := range states {
		triedCountByHost[tried.host]++
	}
	// A call that avoids the preferred coordinator goes where its hedge would, since GetSession has prepared that one.
	if preferred := c.coordinators[c.firstIndex]; len(states) == 0 && preferred.isSuspect() {
		triedCountByHost[preferred.host]++
	}
	var untried, oldest *coordinator
	var untriedRank int
	count, now := len(c.coordinators), time.Now()
	for step := range count {
		// Neighbors in the list tend to share a region, so alternate between its two halves.
		target := c.coordinators[(c.firstIndex+step/2+step%2*((count+1)/2))%count]
		if state, isTried := states[target]; isTried {
			if !state.isPending && !now.Before(state.retryAt) && (oldest == nil || state.number < states[oldest].number) {
				oldest = target
			}
			continue
		}
		rank := 2 * triedCountByHost[target.host]
		if target.isSuspect() {
			c.startProbe(target)
			rank++
			if len(states) == 0 {
				rank += 2 // a first attempt prefers a healthy coordinator on any host
			}
		}
		if rank == 0 {
			return target
		}
		if untried == nil || rank < untriedRank {
			untried, untriedRank = target, rank
		}
	}
	return cmp.Or(untried, oldest)
}

// startProbe tests a suspect coordinator in the background, so that no query
// waits to find out whether it has recovered. A read of an unused id would cost the store a write.
func (c *Client) startProbe(target *coordinator) {
	if !target.isProbing.CompareAndSwap(false, true) {
		return
	}
	time.AfterFunc(probeInterval, func() {
		defer target.isProbing.Store(false)
		if attempt := c.sendDetached(target, request{method: http.MethodGet, path: "/readyz"}); attempt.isFinal() {
			target.suspectedAt.Store(nil)
		} else {
			target.suspectedAt.Store(new(time.Now()))
		}
	})
}
