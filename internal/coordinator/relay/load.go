package relay

import (
	"math"
	"time"

	"tolvera.example/oncopool/internal/platform/wire"
)

// A load is the network's number of sites times its queries a second. See journal/adaptive-paths.md for these values.
const (
	// loadTimeConstant is short enough to follow a burst from idle within one query's latency.
	loadTimeConstant = 400 * time.Millisecond
	// Below minOnePathLoad, the second path costs too little to be left out.
	minOnePathLoad = 10_000
	// A busy network is congested from congestedLoad, or if the median reply queues for congestedDelay. Losses delay only a few replies.
	congestedLoad  = 240_000
	congestedDelay = 6 * time.Millisecond
	// Rounds last referenceInterval at referenceLoad. They grow with the square root of the load, in
	// steps of intervalStep, which minimizes the sum of the cost of the writes and that of the wait.
	referenceLoad     = 60_000
	referenceInterval = 10 * time.Millisecond
	intervalStep      = 10 * time.Millisecond
)

// networkLoad estimates the load from the planned gathers. A first-path relay gets one for every query.
type networkLoad struct {
	requestsPerSecond float64
	updatedAt         time.Duration
}

// recordGather counts a query to siteCount sites.
func (l *networkLoad) recordGather(siteCount uint32, now time.Duration) {
	decay := math.Exp(-float64(now-l.updatedAt) / float64(loadTimeConstant))
	l.requestsPerSecond, l.updatedAt = l.requestsPerSecond*decay+float64(siteCount)/loadTimeConstant.Seconds(), now
}

// getRoundInterval returns the least time between rounds that the load calls for.
func (l *networkLoad) getRoundInterval() time.Duration {
	interval := float64(referenceInterval) * math.Sqrt(l.requestsPerSecond/referenceLoad)
	return time.Duration(min(interval, float64(wire.MaxRoundInterval))).Truncate(intervalStep)
}

// isCongested returns wire.Response.IsCongested.
func (r *rounds) isCongested() bool {
	isQueueing := r.load.requestsPerSecond >= minOnePathLoad && r.queueingDelay >= congestedDelay
	return isQueueing || r.load.requestsPerSecond >= congestedLoad
}
