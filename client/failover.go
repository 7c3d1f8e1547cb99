package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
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
	// maxSustainedRefusalCount exceeds the two coordinators of a starved host or region.
	maxSustainedRefusalCount = 3
	// sustainedOverloadWindow is for how long one such refusal then ends a call. It spreads the three attempts over several calls.
	sustainedOverloadWindow = 10 * time.Second
	// While most coordinators fail, all calls share a budget of retries and hedges.
	retriesPerSecond = 100
	maxRetryBurst    = 500
	// transitAllowance lets a response that was sent at the deadline arrive.
	transitAllowance = 250 * time.Millisecond
	maxResponseBytes = 64 << 20
)

// requestKind says what a request needs. The success of one kind does not show that a coordinator can serve another.
type requestKind int

const (
	kindLookup requestKind = iota
	kindRead
	kindSubmission
	requestKindCount
)

type request struct {
	kind requestKind
	// onBytes is nil, or is called whenever a part of the response has arrived.
	onBytes               func()
	queryID, method, path string
	encodeBody            func(remaining time.Duration) ([]byte, error) // nil without a body
	// latency is nil for a request that is hedged after DefaultHedgeDelay.
	latency              *latencyEstimator
	needsAcknowledgement bool
}

// attemptState is what one call knows about a coordinator that it has tried.
type attemptState struct {
	isPending bool
	number    int       // of the latest attempt at this coordinator within the call
	retryAt   time.Time // from Retry-After
	progress  *progress // nil unless isPending
}

type attemptResult struct {
	target   *coordinator
	progress *progress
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
	var attemptCount, pendingCount, refusalCount, overloadCount, sustainedCount int
	var isLastAttempt bool
	var lastFailure error
	initialSuccessCount := c.countSuccesses(r.kind)
	// watched is the coordinator of the latest attempt while that is pending.
	var watched *coordinator
	var watchedProgress *progress
	var watchedResponseCount uint64
	timer := time.NewTimer(0)
	defer timer.Stop()
	for {
		select {
		case <-timer.C:
			remaining := time.Until(deadline)
			if remaining <= 0 {
				continue
			}
			if pendingCount == maxConcurrentAttempts {
				if !cancelUnacknowledged(states) {
					timer.Reset(retryDelay)
				}
				continue
			}
			if watched != nil {
				wait, estimator := c.computeHedgeWait(r, watchedProgress)
				responseCount := watched.successCounts[r.kind].Load()
				wait = max(wait, c.computeLoadWait(watchedProgress, responseCount != watchedResponseCount))
				watchedResponseCount = responseCount
				if wait > 0 {
					timer.Reset(wait)
					continue
				}
				watchedProgress.exceeded = estimator
				watched.failedAt.Store(new(time.Now()))
			}
			target := c.selectCoordinator(states)
			if target == nil || !c.hedgeBudget.tryAddAttempt(states) {
				timer.Reset(retryDelay)
				continue
			}
			if attemptCount > 0 && c.areMostFailing() && !c.retryBudget.Allow() {
				// A network that answers again, as after an outage, soon leaves a part of the budget to this call.
				if pendingCount > 0 || remaining > DefaultHedgeDelay && c.countSuccesses(r.kind) != initialSuccessCount {
					timer.Reset(cmp.Or(c.options.HedgeDelay, DefaultHedgeDelay) / 2)
					continue
				}
				return nil, newUnavailableError(r, attemptCount, lastFailure)
			}
			watched, watchedResponseCount = target, target.successCounts[r.kind].Load()
			attemptCount++
			pendingCount++
			watchedProgress = c.startAttempt(ctx, target, r, remaining, results)
			states[target] = attemptState{isPending: true, number: attemptCount, progress: watchedProgress}
			timer.Reset(cmp.Or(c.options.HedgeDelay, minHedgeDelay))
		case result := <-results:
			pendingCount--
			if result.target == watched {
				watched = nil
			}
			if result.isFinal() {
				c.markSlowerAttempts(states, result.target)
				if result.Err != nil {
					return nil, result.Err
				}
				result.target.successCounts[r.kind].Add(1)
				c.recordLatencies(r, result.progress)
				c.hedgeBudget.recordSuccess()
				return &Response{Body: result.Body, URL: result.URL, AttemptCount: attemptCount, ServerTiming: result.ServerTiming}, nil
			}
			if ctx.Err() != nil {
				continue // the attempt was canceled, which says nothing about its coordinator
			}
			lastFailure = result.Err
			problem, isProblem := errors.AsType[*Problem](result.Err)
			if isProblem && problem.isSustained {
				sustainedCount++
				isLastAttempt = isLastAttempt || c.confirmSustainedOverload(sustainedCount)
			}
			if isLastAttempt {
				if timer.Stop(); pendingCount == 0 {
					return nil, newUnavailableError(r, attemptCount, lastFailure)
				}
				continue
			}
			// In a sustained overload, the next call costs least where the client has a connection and a lease.
			if !isProblem || !problem.isSustained {
				result.target.suspectedAt.Store(new(time.Now()))
			}
			result.target.failedAt.Store(new(time.Now()))
			state := attemptState{number: states[result.target].number}
			delay := computeRetryDelay(attemptCount - pendingCount)
			if isProblem {
				state.retryAt = time.Now().Add(problem.RetryAfter)
				// A client with few calls cannot see an overload in the retry budget, but two refusals suggest one.
				refusalCount++
				if refusalCount >= immediateRetryCount && !problem.isSustained {
					delay = max(delay, problem.RetryAfter/2)
				}
				if problem.isOverload {
					if c.isOverloaded() && !problem.isSustained {
						delay = max(delay, problem.RetryAfter)
					}
					overloadCount++
					if overloadCount >= immediateRetryCount {
						c.latencies.overloadedAt.Store(new(time.Now()))
					}
				}
			}
			states[result.target] = state
			timer.Reset(delay)
		case <-ctx.Done():
			if errors.Is(ctx.Err(), context.DeadlineExceeded) {
				markSilentAttempts(states)
			}
			if lastFailure == nil || errors.Is(ctx.Err(), context.Canceled) {
				lastFailure = ctx.Err()
			}
			return nil, newUnavailableError(r, attemptCount, lastFailure)
		}
	}
}

// confirmSustainedOverload follows a call's refusal with OverloadSustained, which is its refusalCount-th.
// It reports whether this call or a recent one has had maxSustainedRefusalCount, so that the cause is not local to a few coordinators.
func (c *Client) confirmSustainedOverload(refusalCount int) bool {
	if refusalCount >= maxSustainedRefusalCount {
		c.latencies.sustainedAt.Store(new(time.Now()))
	}
	c.latencies.overloadedAt.Store(new(time.Now()))
	return isRecent(c.latencies.sustainedAt.Load(), sustainedOverloadWindow)
}

func (c *Client) countSuccesses(kind requestKind) (successCount uint64) {
	for _, target := range c.coordinators {
		successCount += target.successCounts[kind].Load()
	}
	return successCount
}

func (c *Client) startAttempt(ctx context.Context, target *coordinator, r request, remaining time.Duration, results chan<- attemptResult) *progress {
	started := &progress{startedAt: time.Now()}
	ctx, started.cancel = context.WithCancel(ctx)
	r.onBytes = func() { started.receivedAfter.Store(max(int64(time.Since(started.startedAt)), 1)) }
	if r.needsAcknowledgement {
		ctx = started.attachTrace(ctx)
	}
	go func() { results <- attemptResult{target, started, c.sendObserved(ctx, target, r, remaining)} }()
	return started
}

// cancelUnacknowledged cancels the oldest attempt whose coordinator has sent nothing for DefaultHedgeDelay, if there is one.
func cancelUnacknowledged(states map[*coordinator]attemptState) (isCanceled bool) {
	var oldest attemptState
	for _, state := range states {
		if p := state.progress; p != nil && p.isTraced.Load() && p.isSilent() && (oldest.progress == nil || state.number < oldest.number) {
			oldest = state
		}
	}
	if oldest.progress != nil {
		oldest.progress.cancel()
	}
	return oldest.progress != nil
}

func newUnavailableError(r request, attemptCount int, cause error) error {
	return fmt.Errorf("%w (%s %s, query id %q, %d attempts): %w", ErrUnavailable, r.method, r.path, r.queryID, attemptCount, cause)
}

func computeRetryDelay(failureCount int) time.Duration {
	if failureCount <= immediateRetryCount {
		return 0
	}
	return retryDelay << min(failureCount-immediateRetryCount-1, 3)
}
