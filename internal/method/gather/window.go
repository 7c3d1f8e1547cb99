package gather

import "time"

const (
	// initialWindowSize is small, because every coordinator may admit this many at once to the same sites.
	initialWindowSize = 48
	// Above initialRoundTrip the initial size grows in proportion to the round trip, so that it admits the same rate.
	initialRoundTrip = 100 * time.Millisecond
	minWindowSize    = 4
	// MaxWindowSize is the most that a window grows to.
	MaxWindowSize = 1024
	// decreaseInterval is about one query's latency, so that one decrease takes effect before the next.
	decreaseInterval = 250 * time.Millisecond
	// RecoveryTime after the last congested query, the window is at least its initial size again.
	RecoveryTime = 2 * time.Second
)

// Window limits the queries that an entry has in progress, as TCP's congestion window limits
// packets. Times are read from one monotonic clock. The zero value has the initial size.
type Window struct {
	// RoundTrip is the longest round trip to a relay.
	RoundTrip time.Duration

	usedCount   int
	size        float64
	decreasedAt time.Duration
	recoversAt  time.Duration
}

// TryEnter reports whether one more query may start. If so, the caller must call Leave.
func (w *Window) TryEnter(now time.Duration) bool {
	initialSize := min(initialWindowSize*max(float64(w.RoundTrip)/float64(initialRoundTrip), 1), MaxWindowSize)
	if !w.IsCongested(now) && (w.size < initialSize || w.usedCount == 0) {
		w.size = initialSize
	}
	if w.IsFull() {
		return false
	}
	w.usedCount++
	return true
}

// IsFull reports whether the window at its present size has no room.
func (w *Window) IsFull() bool { return float64(w.usedCount) >= w.size }

// Leave ends a query's use of the window.
func (w *Window) Leave() { w.usedCount-- }

// RecordLatency records whether a query met long queues. A window that is at least half used doubles
// with each round of prompt queries, or grows by one soon after congestion, which shrinks it.
func (w *Window) RecordLatency(now time.Duration, isCongested bool) {
	switch {
	case isCongested:
		if !w.IsCongested(now) || now-w.decreasedAt >= decreaseInterval {
			w.size, w.decreasedAt = max(0.7*w.size, minWindowSize), now
		}
		w.recoversAt = now + RecoveryTime
	case 2*float64(w.usedCount) < w.size:
	case w.IsCongested(now):
		w.size = min(w.size+1/w.size, MaxWindowSize)
	default:
		w.size = min(w.size+1, MaxWindowSize)
	}
}

// Collapse shrinks a congested window to its minimum, as TCP does after a timeout.
func (w *Window) Collapse() { w.size = minWindowSize }

// IsCongested reports whether a query was congested within the recovery time.
func (w *Window) IsCongested(now time.Duration) bool { return now < w.recoversAt }
