package transport

import (
	"context"
	"time"
)

const (
	livenessPollInterval = 250 * time.Millisecond
	// silenceThreshold is counted in polls, so a process that was itself paused finds no peer silent.
	silenceThreshold = 3 * time.Second
)

// Liveness is what the heartbeats of a connection show.
type Liveness struct {
	// RoundTrip is the result of Conn.RoundTrip.
	RoundTrip time.Duration
	// IsSilent is set if nothing has arrived for 3 s after a request or a heartbeat. The connection stays open for longer.
	IsSilent bool
}

// PollLiveness calls poll at the interval that CheckLiveness needs, until ctx is done.
func PollLiveness(ctx context.Context, poll func()) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-time.After(livenessPollInterval):
			poll()
		}
	}
}

// CheckLiveness must be called once in each poll of one PollLiveness.
func (c *Conn) CheckLiveness() Liveness {
	h := &c.heartbeat
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if readCount := h.readCount.Load(); readCount != h.polledReadCount {
		h.polledReadCount, h.silentPollCount, h.expectsResponse = readCount, 0, false
	} else if h.expectsResponse {
		h.silentPollCount++
	}
	return Liveness{RoundTrip: c.RoundTrip(), IsSilent: h.silentPollCount > int(silenceThreshold/livenessPollInterval)}
}
