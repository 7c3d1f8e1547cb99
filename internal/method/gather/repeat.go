package gather

import "time"

const (
	// minRepeatDelay keeps scheduling noise on a fast network from causing repeats.
	minRepeatDelay = 25 * time.Millisecond
	maxRepeatDelay = 500 * time.Millisecond
	// promptRepeatCount repeats follow each other without backoff. With 1% of replies stalled
	// at 400 sites, three attempts leave a stalled site in 0.04% of queries, and two in 3.8%.
	promptRepeatCount = 3

	// A site may be asked again maxRepeatBurst times, and then once for every repliesPerRepeat replies.
	maxRepeatBurst   = 64
	repliesPerRepeat = 4

	// latencySmoothing is the inverse of one sample's weight in a LatencyEstimate.
	latencySmoothing = 32
)

// GetRepeatDelay returns how long a relay waits before it asks the late sites again,
// after repeatCount earlier repeats: about two round trips, and then with backoff.
func GetRepeatDelay(replyLatency time.Duration, repeatCount int) time.Duration {
	backoff := min(max(repeatCount-promptRepeatCount+1, 0), 5)
	return min(max(2*replyLatency, minRepeatDelay)<<backoff, maxRepeatDelay)
}

// RepeatBudget caps the extra load on one site. Only replies refill it, so a
// silent site soon receives no repeats. The zero value is full.
type RepeatBudget struct{ spentTokenCount int }

// TrySpend reports whether one more repeat is allowed, and counts it if so.
func (b *RepeatBudget) TrySpend() bool {
	if b.spentTokenCount+repliesPerRepeat > maxRepeatBurst*repliesPerRepeat {
		return false
	}
	b.spentTokenCount += repliesPerRepeat
	return true
}

// RecordReply credits one reply.
func (b *RepeatBudget) RecordReply() { b.spentTokenCount = max(b.spentTokenCount-1, 0) }

// LatencyEstimate is a moving average of reply latency that a few late replies barely move.
type LatencyEstimate struct{ average time.Duration }

// Initialize sets the estimate if it has no value yet.
func (e *LatencyEstimate) Initialize(roundTrip time.Duration) {
	if e.average == 0 {
		e.average = roundTrip
	}
}

// Record adds a sample, which counts as at most twice the estimate plus a millisecond.
func (e *LatencyEstimate) Record(latency time.Duration) {
	e.average += (min(latency, 2*e.average+time.Millisecond) - e.average) / latencySmoothing
}

// Get returns the estimate.
func (e *LatencyEstimate) Get() time.Duration { return e.average }
