package store

import (
	"sync"
	"time"
)

// rateWindow is long enough for a burst of queries not to count as load.
const rateWindow = 500 * time.Millisecond

// rateMeter measures events per second over the latest complete window. It is safe for concurrent use.
type rateMeter struct {
	mutex            sync.Mutex
	windowStart      time.Time
	eventCount, rate uint64
}

// addEvents counts eventCount events, and returns the rate.
func (m *rateMeter) addEvents(eventCount uint64) uint64 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if elapsed := time.Since(m.windowStart); elapsed >= rateWindow {
		m.rate, m.eventCount, m.windowStart = uint64(float64(m.eventCount)/elapsed.Seconds()), 0, time.Now()
	}
	m.eventCount += eventCount
	return m.rate
}
