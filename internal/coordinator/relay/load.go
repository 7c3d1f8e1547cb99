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
	// After idleTime without a gather, a network of twice wire.ReferenceSiteCount sites or more starts with its longest rounds,
	// because queueing shows an overload too late. They shorten with startTimeConstant unless replies queue.
	idleTime          = time.Second
	startTimeConstant = 2 * time.Second
	// maxBurstExcess is by how many requests a burst may exceed congestedLoad: 30 queries to wire.ReferenceSiteCount sites.
	maxBurstExcess = 30 * wire.ReferenceSiteCount
)

// networkLoad estimates the load from the planned gathers. A first-path relay gets one for every query.
type networkLoad struct {
	requestsPerSecond float64
	// excessRequestCount is a leaky bucket that drains at congestedLoad. It shows a congestion before the mean does.
	excessRequestCount   float64
	siteCount            uint32
	busySince, updatedAt time.Duration
}

// recordGather counts a query to siteCount sites.
func (l *networkLoad) recordGather(siteCount uint32, now time.Duration) {
	if siteCount == 0 {
		return
	}
	if l.siteCount == 0 || now-l.updatedAt >= idleTime {
		l.busySince = now
	}
	drained := max(l.excessRequestCount-congestedLoad*(now-l.updatedAt).Seconds(), 0)
	l.siteCount, l.excessRequestCount = siteCount, min(drained+float64(siteCount), 2*maxBurstExcess)
	decay := math.Exp(-float64(now-l.updatedAt) / float64(loadTimeConstant))
	l.requestsPerSecond, l.updatedAt = l.requestsPerSecond*decay+float64(siteCount)/loadTimeConstant.Seconds(), now
}

// getRoundInterval returns the least time between rounds that the load calls for.
func (l *networkLoad) getRoundInterval() time.Duration {
	interval := float64(referenceInterval) * math.Sqrt(l.requestsPerSecond/referenceLoad)
	if sizeFactor := l.getSizeFactor(); sizeFactor > 1 {
		decay := math.Exp(-float64(l.updatedAt-l.busySince) / float64(startTimeConstant))
		interval = max(interval, float64(l.getMaxRoundInterval())*min(sizeFactor-1, 1)*decay)
	}
	return time.Duration(min(interval, float64(l.getMaxRoundInterval()))).Truncate(intervalStep)
}

// getSizeFactor returns by how much the network exceeds wire.ReferenceSiteCount, or 1.
func (l *networkLoad) getSizeFactor() float64 {
	return max(float64(l.siteCount)/wire.ReferenceSiteCount, 1)
}

func (l *networkLoad) getMaxRoundInterval() time.Duration {
	return wire.GetMaxRoundInterval(int(l.siteCount))
}

// countQueries returns the number of queries that arrive in duration.
func (l *networkLoad) countQueries(duration time.Duration) float64 {
	return l.requestsPerSecond * duration.Seconds() / float64(max(l.siteCount, 1))
}

// isExcessive reports whether the load is too high for second copies.
func (l *networkLoad) isExcessive() bool {
	return l.requestsPerSecond >= congestedLoad || l.excessRequestCount > maxBurstExcess+float64(l.siteCount)
}

// isCongested returns wire.Response.IsCongested.
func (r *rounds) isCongested() bool {
	isQueueing := r.load.requestsPerSecond >= minOnePathLoad && r.queueingDelay >= congestedDelay
	return isQueueing || r.load.isExcessive()
}
