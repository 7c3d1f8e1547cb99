package probe

import (
	"context"
	"slices"
	"sync"
	"time"

	"tolvera.example/oncopool/internal/store/protocol"
)

const (
	clockPollInterval    = 200 * time.Millisecond
	clockRefreshInterval = 10 * time.Second
	// minClockJump is above the error of a measurement, which Timeout bounds.
	minClockJump = 3 * time.Second
	// resumeWindow is how long the connections of a resumed process can take to end.
	resumeWindow = time.Minute
)

// StoreClock follows the median of the store nodes' clocks, on which all coordinators agree. It is safe for concurrent use.
type StoreClock struct {
	probeStores func(context.Context) (map[string]protocol.DiskHealth, int)
	startedAt   time.Time

	mutex sync.Mutex
	// origin is the store's time at startedAt. It is the host's until a store node has reported its clock.
	origin   time.Time
	isSynced bool
	// jumpedAt is when the process last found that time had passed without it.
	jumpedAt time.Time
	// measuredAt is the start of the last measurement that reached a majority. Run repeats it from dueAt.
	measuredAt, dueAt time.Time
}

// NewStoreClock takes Prober.ProbeStores. The caller must call Run.
func NewStoreClock(probeStores func(context.Context) (map[string]protocol.DiskHealth, int)) *StoreClock {
	now := time.Now()
	return &StoreClock{probeStores: probeStores, startedAt: now, origin: now.Round(0)}
}

// GetTime returns the store's time. The monotonic clock advances it, so a step of the host's clock has no effect.
func (c *StoreClock) GetTime() time.Time {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.origin.Add(time.Since(c.startedAt))
}

// Run measures the store's clock until ctx is done.
func (c *StoreClock) Run(ctx context.Context) {
	for polledAt := time.Now(); ctx.Err() == nil; time.Sleep(clockPollInterval) {
		c.mutex.Lock()
		now := time.Now()
		if now.Sub(polledAt) >= minClockJump {
			c.jumpedAt = now
		}
		isDue := !now.Before(c.dueAt)
		c.mutex.Unlock()
		polledAt = now
		if isDue {
			c.measureClock(ctx, now)
		}
	}
}

func (c *StoreClock) measureClock(ctx context.Context, sentAt time.Time) {
	responses, nodeCount := c.probeStores(ctx)
	if 2*len(responses) <= nodeCount || time.Since(sentAt) >= minClockJump {
		return
	}
	var times []int64
	for _, health := range responses {
		if health.UnixMillis != 0 {
			times = append(times, health.UnixMillis)
		}
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if 2*len(times) <= nodeCount { // the nodes run an earlier release
		c.isSynced = false
	} else {
		if len(times)%2 == 0 { // the host's clock breaks a tie
			times = append(times, sentAt.UnixMilli())
		}
		slices.Sort(times)
		origin := time.UnixMilli(times[len(times)/2]).Add(-sentAt.Sub(c.startedAt))
		if c.isSynced && origin.Sub(c.origin).Abs() >= minClockJump {
			c.jumpedAt = time.Now()
		}
		c.origin, c.isSynced = origin, true
	}
	c.measuredAt = sentAt
	if !c.dueAt.After(sentAt) {
		c.dueAt = sentAt.Add(clockRefreshInterval)
	}
}

// ConfirmContinuity waits for the store, and reports whether this process has run without a gap since resumeWindow
// before the call. A process that resumes from a memory snapshot has one: in its own clock, or against the store's.
func (c *StoreClock) ConfirmContinuity(ctx context.Context) bool {
	c.mutex.Lock()
	calledAt, wasSynced := time.Now(), c.isSynced
	c.dueAt = calledAt
	c.mutex.Unlock()
	for ; wasSynced && ctx.Err() == nil; time.Sleep(clockPollInterval) {
		c.mutex.Lock()
		measuredAt, jumpedAt, isSynced := c.measuredAt, c.jumpedAt, c.isSynced
		c.mutex.Unlock()
		if !measuredAt.Before(calledAt) {
			return isSynced && jumpedAt.Before(calledAt.Add(-resumeWindow))
		}
	}
	return false
}
