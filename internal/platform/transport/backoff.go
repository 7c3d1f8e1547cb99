package transport

import (
	"math/rand/v2"
	"time"
)

const minBackoffDelay = 50 * time.Millisecond

// Backoff is a jittered delay between attempts that doubles from 50 ms up to MaxDelay.
type Backoff struct {
	MaxDelay time.Duration
	delay    time.Duration
}

// NextDelay doubles the delay, and returns a random duration from half of it up to all of it.
func (b *Backoff) NextDelay() time.Duration {
	b.delay = min(max(2*b.delay, minBackoffDelay), b.MaxDelay)
	return b.delay/2 + rand.N(b.delay/2)
}

// Wait sleeps for the next delay, and returns false if done is closed first.
func (b *Backoff) Wait(done <-chan struct{}) bool {
	select {
	case <-done:
		return false
	case <-time.After(b.NextDelay()):
		return true
	}
}

// Reset returns to the shortest delay.
func (b *Backoff) Reset() { b.delay = 0 }

// IsFirst reports whether the next delay is the first since Reset.
func (b *Backoff) IsFirst() bool { return b.delay == 0 }
