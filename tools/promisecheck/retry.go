package main

import (
	"math/rand/v2"
	"net/http"
	"sync/atomic"
	"time"
)

// The retry policy of docs/api.md.
const (
	callTimeout         = 3 * time.Second
	hedgeDelay          = 600 * time.Millisecond
	minRetryDelay       = 50 * time.Millisecond
	maxRetryDelay       = 400 * time.Millisecond
	maxInFlightCount    = 3
	immediateRetryCount = 2
	probeDelay          = time.Second
	failureWindow       = 2 * time.Second
	retryBudgetRate     = 100 // per second
	retryBudgetBurst    = 500
)

type coordinator struct {
	name, url, host      string
	isSuspect, isProbing atomic.Bool
	failureTime          atomic.Int64 // of the latest failed request
}

// attemptState is what one call knows about a coordinator that it has tried.
type attemptState struct {
	count      int
	isInFlight bool
	retryTime  time.Time // from Retry-After
}

// selectCoordinator picks at random on the host with the fewest attempts, and there prefers a coordinator that is not suspect.
// It returns nil if every coordinator is in flight or within its Retry-After.
func (r *recorder) selectCoordinator(attempts map[*coordinator]attemptState) *coordinator {
	countByHost := map[string]int{}
	for target, state := range attempts {
		countByHost[target.host] += state.count
	}
	var selected *coordinator
	var selectedRank int
	for _, index := range rand.Perm(len(r.coordinators)) {
		candidate := r.coordinators[index]
		if state := attempts[candidate]; state.isInFlight || time.Now().Before(state.retryTime) {
			continue
		}
		rank := 2 * countByHost[candidate.host]
		if candidate.isSuspect.Load() {
			r.startProbe(candidate)
			rank++
		}
		if selected == nil || rank < selectedRank {
			selected, selectedRank = candidate, rank
		}
	}
	return selected
}

// startProbe clears isSuspect if target returns 404 for an unused id, which needs the store. Probes are not recorded.
func (r *recorder) startProbe(target *coordinator) {
	if !target.isProbing.CompareAndSwap(false, true) {
		return
	}
	time.AfterFunc(probeDelay, func() {
		defer target.isProbing.Store(false)
		if r.exchange(http.MethodGet, target.url+"/v1/queries/probe-"+target.name, r.network.Tokens.Clinician, nil).status == http.StatusNotFound {
			target.isSuspect.Store(false)
		}
	})
}

// allowRetry takes one retry or hedge from the shared budget if over half of the coordinators failed within failureWindow of now.
func (r *recorder) allowRetry(now time.Time) bool {
	failedCount := 0
	for _, candidate := range r.coordinators {
		if now.UnixMilli()-candidate.failureTime.Load() < failureWindow.Milliseconds() {
			failedCount++
		}
	}
	return 2*failedCount <= len(r.coordinators) || r.retryBudget.AllowN(now, 1)
}

func computeRetryDelay(failureCount int) time.Duration {
	if failureCount <= immediateRetryCount {
		return 0
	}
	return min(minRetryDelay<<min(failureCount-immediateRetryCount-1, 16), maxRetryDelay)
}

// submitWithRetries records one call. Attempts that lose are not cancelled, so their responses are recorded too.
func (r *recorder) submitWithRetries(q query, scheduled time.Time) {
	type result struct {
		target *coordinator
		response
	}
	record := call{QueryID: q.id, Start: scheduled.UnixMilli()}
	defer func() {
		record.End = getTime()
		r.history.writeEvent(event{Call: &record})
	}()
	deadline := scheduled.Add(callTimeout)
	expired, nextAttempt := time.After(time.Until(deadline)), time.After(0)
	results, attempts := make(chan result, maxInFlightCount), map[*coordinator]attemptState{}
	var first *coordinator
	for inFlightCount, failureCount := 0, 0; ; {
		select {
		case <-expired:
			return
		case <-nextAttempt:
			if nextAttempt = time.After(hedgeDelay); inFlightCount == maxInFlightCount {
				continue
			}
			target := r.selectCoordinator(attempts)
			if target == nil {
				nextAttempt = time.After(minRetryDelay)
				continue
			}
			if first == nil {
				first = target
			} else if !r.allowRetry(time.Now()) {
				if inFlightCount == 0 {
					return
				}
				continue
			}
			attempts[target] = attemptState{count: attempts[target].count + 1, isInFlight: true}
			inFlightCount++
			r.pending.Go(func() { results <- result{target, r.submitOnce(target, q, time.Until(deadline))} })
		case finished := <-results:
			inFlightCount--
			if finished.status == http.StatusOK || finished.status == http.StatusConflict {
				if record.Status = finished.status; finished.target != first {
					first.isSuspect.Store(true)
				}
				return
			}
			if finished.status/100 == 4 {
				return
			}
			attempts[finished.target] = attemptState{count: attempts[finished.target].count, retryTime: time.Now().Add(finished.retryAfter)}
			failureCount++
			nextAttempt = time.After(computeRetryDelay(failureCount))
		}
	}
}
