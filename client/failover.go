package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync/atomic"
	"time"
)

// ErrUnavailable reports that no coordinator gave a final response in time. The
// error also wraps the last failure.
var ErrUnavailable = errors.New("no coordinator answered in time")

const (
	maxConcurrentAttempts = 3
	// The first failures are retried elsewhere at once. Later ones back off from
	// retryDelay, so that an overloaded network is not sent more load.
	immediateRetryCount = 2
	retryDelay          = 50 * time.Millisecond
	// While most coordinators fail, all calls share a budget of retries and hedges.
	retriesPerSecond = 100
	maxRetryBurst    = 500
	failureMemory    = 2 * time.Second
	// transitAllowance lets a response that was sent at the deadline arrive.
	transitAllowance = 250 * time.Millisecond
	probeInterval    = time.Second
	maxResponseBytes = 64 << 20
)

type request struct {
	queryID, method, path string
	encodeBody            func(remaining time.Duration) ([]byte, error) // nil without a body
}

// coordinator is the health of one coordinator, shared by all calls.
type coordinator struct {
	url       string
	host      string      // of url, without the port
	isSuspect atomic.Bool // set by a failure and cleared by a final response
	isProbing atomic.Bool
	// failedAt is the time of the latest failure or hedge, and nil before the first.
	failedAt atomic.Pointer[time.Time]
	// responseCount grows with each final response, to any call.
	responseCount atomic.Uint64
}

// attemptState is what one call knows about a coordinator that it has tried.
type attemptState struct {
	isPending bool
	number    int       // of the latest attempt at this coordinator within the call
	retryAt   time.Time // from Retry-After
}

type attemptResult struct {
	target *coordinator
	Attempt
}

// isFinal reports whether another coordinator would give the same response.
func (a *Attempt) isFinal() bool { return a.Status != 0 && a.Status < http.StatusInternalServerError }

// call sends r until one coordinator gives a final response or timeout expires.
func (c *Client) call(ctx context.Context, r request, timeout time.Duration) (*Response, error) {
	deadline := time.Now().Add(timeout)
	if callerDeadline, exists := ctx.Deadline(); exists && callerDeadline.Before(deadline) {
		deadline = callerDeadline
	}
	ctx, cancel := context.WithDeadline(ctx, deadline.Add(transitAllowance))
	defer cancel()
	results := make(chan attemptResult, maxConcurrentAttempts)
	states := map[*coordinator]attemptState{}
	var attemptCount, pendingCount int
	var lastFailure error
	// watched is the coordinator of the latest attempt while that is pending.
	var watched *coordinator
	var watchedResponseCount uint64
	timer := time.NewTimer(0)
	defer timer.Stop()
	for {
		select {
		case <-timer.C:
			remaining := time.Until(deadline)
			if remaining <= 0 || pendingCount == maxConcurrentAttempts {
				continue
			}
			// A coordinator that completes other calls is slow, not lost, and a hedge would only add load.
			if watched != nil && watched.responseCount.Load() != watchedResponseCount {
				watchedResponseCount = watched.responseCount.Load()
				timer.Reset(c.options.HedgeDelay / 2)
				continue
			}
			if watched != nil {
				watched.failedAt.Store(new(time.Now()))
			}
			target := c.selectCoordinator(states)
			if target == nil {
				timer.Reset(retryDelay)
				continue
			}
			if attemptCount > 0 && c.areMostFailing() && !c.retryBudget.Allow() {
				if pendingCount > 0 {
					timer.Reset(c.options.HedgeDelay / 2)
					continue
				}
				return nil, newUnavailableError(r, attemptCount, lastFailure)
			}
			watched, watchedResponseCount = target, target.responseCount.Load()
			attemptCount++
			pendingCount++
			states[target] = attemptState{isPending: true, number: attemptCount}
			go func() { results <- attemptResult{target, c.sendObserved(ctx, target, r, remaining)} }()
			timer.Reset(c.options.HedgeDelay)
		case result := <-results:
			pendingCount--
			if result.target == watched {
				watched = nil
			}
			if result.isFinal() {
				result.target.responseCount.Add(1)
				markOvertaken(states, result.target)
				if result.Err != nil {
					return nil, result.Err
				}
				return &Response{Body: result.Body, URL: result.URL, AttemptCount: attemptCount}, nil
			}
			if ctx.Err() != nil {
				continue // the attempt was canceled, which says nothing about its coordinator
			}
			result.target.isSuspect.Store(true)
			result.target.failedAt.Store(new(time.Now()))
			lastFailure = result.Err
			state := attemptState{number: states[result.target].number}
			if problem, ok := errors.AsType[*Problem](result.Err); ok {
				state.retryAt = time.Now().Add(problem.RetryAfter)
			}
			states[result.target] = state
			timer.Reset(computeRetryDelay(attemptCount - pendingCount))
		case <-ctx.Done():
			if lastFailure == nil || errors.Is(ctx.Err(), context.Canceled) {
				lastFailure = ctx.Err()
			}
			return nil, newUnavailableError(r, attemptCount, lastFailure)
		}
	}
}

func newUnavailableError(r request, attemptCount int, cause error) error {
	return fmt.Errorf("%w (%s %s, query id %q, %d attempts): %w", ErrUnavailable, r.method, r.path, r.queryID, attemptCount, cause)
}

// areMostFailing reports whether over half of the coordinators have failed or been silent within
// failureMemory. Retries then multiply an overload instead of finding a healthy coordinator.
func (c *Client) areMostFailing() bool {
	failingCount, limit := 0, time.Now().Add(-failureMemory)
	for _, target := range c.coordinators {
		if failedAt := target.failedAt.Load(); failedAt != nil && failedAt.After(limit) {
			failingCount++
		}
	}
	return 2*failingCount > len(c.coordinators)
}

func computeRetryDelay(failureCount int) time.Duration {
	if failureCount <= immediateRetryCount {
		return 0
	}
	return retryDelay << min(failureCount-immediateRetryCount-1, 3)
}

// markOvertaken marks the coordinators that started before winner and are still
// silent. A slow query does not mark them: a hedge's gather closes later than the original's.
func markOvertaken(states map[*coordinator]attemptState, winner *coordinator) {
	winner.isSuspect.Store(false)
	for target, state := range states {
		if state.isPending && state.number < states[winner].number {
			target.isSuspect.Store(true)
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
		if target.isSuspect.Load() {
			c.startProbe(target)
			rank++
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
// waits to find out whether it has recovered. Status 404 for an unused id shows
// that it reaches the store.
func (c *Client) startProbe(target *coordinator) {
	if !target.isProbing.CompareAndSwap(false, true) {
		return
	}
	time.AfterFunc(probeInterval, func() {
		defer target.isProbing.Store(false)
		ctx, cancel := context.WithTimeout(context.Background(), MaxTimeout)
		defer cancel()
		if attempt := c.send(ctx, target, newReadRequest(NewQueryID(), ""), MaxTimeout); attempt.isFinal() {
			target.isSuspect.Store(false)
		}
	})
}
