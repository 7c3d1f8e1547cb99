package probe

import (
	"context"
	"slices"
	"sync"
	"time"
)

const (
	stallPollInterval = 25 * time.Millisecond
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
	mutex sync.Mutex
	// dueAt is zero before run.
	dueAt     time.Time
	intervals [][2]time.Time
}

func (d *stallDetector) run(ctx context.Context) {
	for ctx.Err() == nil {
		d.recordPoll(time.Now())
		time.Sleep(stallPollInterval)
	}
}

func (d *stallDetector) recordPoll(now time.Time) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.endStall(now)
	d.dueAt = now.Add(stallPollInterval)
	d.intervals = slices.DeleteFunc(d.intervals, func(interval [2]time.Time) bool { return now.Sub(interval[1]) > StallWindow })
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
