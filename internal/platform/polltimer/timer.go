// Package polltimer has a timer that the network poller fires. A time.Timer also wakes the runtime's monitor
// thread, twice, which costs a mostly idle process more than the timer's own wakeup. See journal/site-round.md.
package polltimer

import "time"

// Timer calls its function once after each Reset. *time.Timer implements it.
type Timer interface {
	// Reset replaces the pending call by one after delay. Its result has no meaning.
	Reset(delay time.Duration) bool
}
