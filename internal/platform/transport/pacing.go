package transport

import "time"

// Pacing limits how often a connection writes. A write costs both processes far more than a
// frame, so a busy connection lets frames share one. An idle connection writes at once.
type Pacing struct {
	// Interval is the time between the writes of a busy connection.
	Interval time.Duration
	// Burst is how many further writes may follow one without waiting.
	Burst int
}

// Pacer applies a Pacing to a series of writes. The zero value is idle.
type Pacer struct {
	// pacedUntil advances by one interval with each write, and never lags the clock.
	pacedUntil time.Duration
}

// RecordWrite counts a write at now, and returns the earliest time of the next.
func (p *Pacer) RecordWrite(pacing Pacing, now time.Duration) time.Duration {
	burstTime := time.Duration(pacing.Burst) * pacing.Interval
	// The limit applies only after a change to a shorter interval.
	lead := min(max(p.pacedUntil-now, 0), burstTime)
	p.pacedUntil = now + lead + pacing.Interval
	return p.pacedUntil - burstTime
}
