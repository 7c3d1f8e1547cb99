package store

import (
	"context"
	"sync/atomic"
	"time"
)

// runTimerStep is the most time that one wake-up of a runTimer counts.
const runTimerStep = 100 * time.Millisecond

// runTimer is a timeout for a silent peer that omits the time in which this process was paused or starved.
// The peer's reply may have arrived in that time, and not have been read yet.
type runTimer struct {
	timeout time.Duration
	// remaining is a time.Duration.
	remaining atomic.Int64
}

// startRunTimer calls onTimeout on another goroutine after timeout, unless ctx is done first.
func startRunTimer(ctx context.Context, timeout time.Duration, onTimeout func()) *runTimer {
	timer := &runTimer{timeout: timeout}
	timer.restart()
	go func() {
		for sleepUnlessDone(ctx, runTimerStep); ctx.Err() == nil; sleepUnlessDone(ctx, runTimerStep) {
			if timer.remaining.Add(-int64(runTimerStep)) <= 0 {
				onTimeout()
				return
			}
		}
	}()
	return timer
}

// restart makes a running timer wait for its whole timeout again.
func (t *runTimer) restart() { t.remaining.Store(int64(t.timeout)) }

// withRunTimeout is context.WithTimeout on a runTimer.
func withRunTimeout(parent context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(parent)
	startRunTimer(ctx, timeout, cancel)
	return ctx, cancel
}
