package gather

import "time"

const (
	// MaxConcurrency bounds the queries in flight at one entry, and so its memory.
	MaxConcurrency = 1024
	minConcurrency = 8
	// decreaseInterval is about one query's latency, so that one decrease takes effect before the next.
	decreaseInterval = 250 * time.Millisecond
	// recoveryTime after the last congested query, the limit is MaxConcurrency again.
	recoveryTime = 2 * time.Second
)

// Admission limits the queries in flight at an entry. Congestion lowers the limit
// multiplicatively, and each prompt query raises it a little. Times are read from
// one monotonic clock. The zero value admits MaxConcurrency queries.
type Admission struct {
	inFlightCount int
	limit         float64
	decreasedAt   time.Duration
	recoversAt    time.Duration
}

// TryAdmit reports whether one more query may start. If so, the caller must call Release.
func (a *Admission) TryAdmit(now time.Duration) bool {
	if !a.IsCongested(now) {
		a.limit = MaxConcurrency
	}
	if float64(a.inFlightCount) >= a.limit {
		return false
	}
	a.inFlightCount++
	return true
}

// Release ends an admitted query.
func (a *Admission) Release() { a.inFlightCount-- }

// RecordLatency records whether a query met queues on the way to most sites.
func (a *Admission) RecordLatency(now time.Duration, isCongested bool) {
	if !isCongested {
		a.limit = min(a.limit+2/a.limit, MaxConcurrency)
		return
	}
	if !a.IsCongested(now) || now-a.decreasedAt >= decreaseInterval {
		a.limit = max(0.7*min(a.limit, float64(a.inFlightCount)), minConcurrency)
		a.decreasedAt = now
	}
	a.recoversAt = now + recoveryTime
}

// IsCongested reports whether a query was congested within the recovery time.
func (a *Admission) IsCongested(now time.Duration) bool { return now < a.recoversAt }
