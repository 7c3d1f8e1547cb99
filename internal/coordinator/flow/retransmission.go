// Package flow holds the estimators and limits with which a coordinator controls its
// load. It has no clock: callers pass monotonic time as a time.Duration.
package flow

import "time"

const (
	// minTimeoutMargin keeps scheduling noise on a steady link from causing retransmissions.
	minTimeoutMargin = 5 * time.Millisecond
	// A RetryBudget allows maxRetryBurst retransmissions, and then one for every responsesPerRetry responses.
	maxRetryBurst     = 64
	responsesPerRetry = 10
)

// LatencyEstimate is the smoothed latency of a peer and its variation, as in RFC 6298.
type LatencyEstimate struct {
	smoothed, variation time.Duration
	sampledAt           time.Duration
	wasOverdue          bool
}

// Initialize replaces the estimate until it has a sample. It ignores a latency of 0. The first
// round trip of a connection must not last, because a starting peer answers it slowly.
func (e *LatencyEstimate) Initialize(latency time.Duration) {
	if e.sampledAt == 0 && latency > 0 {
		e.smoothed, e.variation = latency, latency/8
	}
}

// Record adds a sample. It takes one per round trip, and limits it to twice the
// timeout, so that the backlog of a peer that was paused barely moves the estimate.
// It skips the first of a series of overdue samples, which is most often one lost packet.
func (e *LatencyEstimate) Record(latency, now time.Duration) {
	if e.smoothed == 0 {
		e.Initialize(latency)
	}
	if now-e.sampledAt < e.smoothed {
		return
	}
	isFirstOverdue := latency > e.GetTimeout() && !e.wasOverdue
	e.sampledAt, e.wasOverdue = now, latency > e.GetTimeout()
	if isFirstOverdue {
		return
	}
	deviation := min(latency, 2*e.GetTimeout()) - e.smoothed
	e.variation += (deviation.Abs() - e.variation) / 4
	e.smoothed += deviation / 8
}

// GetLatency returns the usual latency.
func (e *LatencyEstimate) GetLatency() time.Duration { return e.smoothed }

// GetTimeout returns the time after which a response is overdue.
func (e *LatencyEstimate) GetTimeout() time.Duration { return e.GetTimeoutWithMargin(0) }

// GetTimeoutWithMargin is GetTimeout for a peer that may take margin longer than usual without a fault.
func (e *LatencyEstimate) GetTimeoutWithMargin(margin time.Duration) time.Duration {
	return e.smoothed + max(4*e.variation, margin+minTimeoutMargin)
}

// RetryBudget limits retransmissions. Only responses refill it, so a silent
// or overloaded peer soon receives none. The zero value is full.
type RetryBudget struct{ spentTokenCount int }

// CanSpend reports whether one more retransmission is allowed.
func (b *RetryBudget) CanSpend() bool {
	return b.spentTokenCount <= (maxRetryBurst-1)*responsesPerRetry
}

// IsHalfSpent reports whether less than half of the burst remains.
func (b *RetryBudget) IsHalfSpent() bool {
	return 2*b.spentTokenCount > maxRetryBurst*responsesPerRetry
}

// TrySpend is CanSpend that also counts an allowed retransmission.
func (b *RetryBudget) TrySpend() bool {
	if !b.CanSpend() {
		return false
	}
	b.spentTokenCount += responsesPerRetry
	return true
}

// RecordResponse credits one response.
func (b *RetryBudget) RecordResponse() { b.spentTokenCount = max(b.spentTokenCount-1, 0) }
