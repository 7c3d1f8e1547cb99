package probe

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// The detector polls at stallPollInterval for StallWindow after a query or a stall, and otherwise at
	// idleStallPollInterval. A stall that begins in an idle process can therefore appear that much shorter.
	stallPollInterval     = 25 * time.Millisecond
	idleStallPollInterval = 250 * time.Millisecond
	// minStall is above the scheduling delay of a busy but healthy host.
	minStall = 25 * time.Millisecond
	// StallWindow is how long a stall is remembered.
	StallWindow = 10 * time.Second
)

// Stall is an interval in which a process did not run: it was paused, throttled or short of CPU.
// Its ends are ages at the time of a Report, so that clocks are never compared.
type Stall struct{ StartAge, EndAge time.Duration }

// stallDetector finds the stalls of this process from the lateness of a timer.
type stallDetector struct {
	// hasQuery is set by each query, and cleared by the next poll.
	hasQuery atomic.Bool

	mutex sync.Mutex
	// timer is nil and dueAt is zero before run.
	timer     *time.Timer
	dueAt     time.Time
	queriedAt time.Time
	intervals [][2]time.Time
}

// run takes transport.Endpoint.AlignDelay.
func (d *stallDetector) run(ctx context.Context, alignDelay func(time.Duration) time.Duration) {
	d.mutex.Lock()
	d.timer = time.NewTimer(0)
	d.mutex.Unlock()
	for {
		select {
		case <-ctx.Done():
			return
		case <-d.timer.C:
			d.recordPoll(alignDelay(idleStallPollInterval), time.Now())
		}
	}
}

func (d *stallDetector) recordPoll(idleDelay time.Duration, now time.Time) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.endStall(now)
	d.intervals = slices.DeleteFunc(d.intervals, func(interval [2]time.Time) bool { return now.Sub(interval[1]) > StallWindow })
	if d.hasQuery.Swap(false) {
		d.queriedAt = now
	}
	if len(d.intervals) > 0 || now.Sub(d.queriedAt) < StallWindow {
		d.schedulePoll(stallPollInterval, now)
	} else {
		d.schedulePoll(idleDelay, now)
	}
}

func (d *stallDetector) schedulePoll(delay time.Duration, now time.Time) {
	d.dueAt = now.Add(delay)
	d.timer.Reset(delay)
}

// recordQuery ends the idle interval.
func (d *stallDetector) recordQuery() {
	if d.hasQuery.Load() {
		return
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.hasQuery.Store(true)
	if now := time.Now(); d.dueAt.Sub(now) > stallPollInterval {
		d.schedulePoll(stallPollInterval, now)
	}
}

func (d *stallDetector) endStall(now time.Time) {
	if !d.dueAt.IsZero() && now.Sub(d.dueAt) >= minStall {
		d.intervals, d.dueAt = append(d.intervals, [2]time.Time{d.dueAt, now}), now
	}
}

// listStalls includes a stall after which the timer has not run yet.
func (d *stallDetector) listStalls(now time.Time) (stalls []Stall) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.endStall(now)
	for _, interval := range d.intervals {
		stalls = append(stalls, Stall{now.Sub(interval[0]), now.Sub(interval[1])})
	}
	return stalls
}
