package relay

import (
	"cmp"
	"time"

	"tolvera.example/oncopool/internal/coordinator/flow"
	"tolvera.example/oncopool/internal/method/gather"
)

// requestHistoryCount is the number of a stream's latest requests whose replies count.
const requestHistoryCount = 4096

// A site has a backlog for backlogDuration once backlogRoundCount rounds of one queue have each raised its peak latency by over backlogLatencyStep.
// They need not be consecutive, because the copies of the two paths alternate in the queue. A constant delay raises the peak once,
// and so do the rounds behind a pause or a lost segment. The duration is several times that in which second copies build a backlog.
const (
	backlogRoundCount  = 4
	backlogLatencyStep = 3 * time.Millisecond
	backlogDuration    = 5 * time.Second
)

// A stream is lossy for lossDuration after two delays within that time. A delay is a rise of the latency by over lossLatencyStep
// from one round to the next: TCP needs over a round trip to repair a loss. A pause of the site causes only one.
const (
	lossDuration    = 3 * time.Second
	lossLatencyStep = gather.RetransmissionGrace
)

// siteFlow is the flow control of one stream. Its requests are numbered from 1. A site reads
// them in order, so a reply also acknowledges the earlier ones, whose replies may still follow.
type siteFlow struct {
	lastRequestID, acknowledgedID uint64
	// requests holds the latest requests at their id modulo requestHistoryCount.
	requests    []sentRequest
	retryBudget flow.RetryBudget

	latency flow.LatencyEstimate
	// The last acknowledgement came at acknowledgedAt, after lastLatency.
	acknowledgedAt, lastLatency time.Duration
	// serviceTime is the time between the replies to one round. A queue spaces them out, and a constant delay does not.
	serviceTime time.Duration
	// unansweredSince is the time of the oldest request that no reply has followed, or 0.
	unansweredSince time.Duration
	// hasTimedOut is set from the end of a silence of gather.MinSiteTimeout until the site has caught up.
	hasTimedOut bool
	// repliedAt is the time of the last reply, and advancedAt that of the last one that the site's own delay did not explain.
	repliedAt, advancedAt time.Duration
	window                requestWindow
	// suspectedSince is when the site became late, or 0 if its newest reply came in time.
	suspectedSince time.Duration
	// minLatencies holds the lowest latency of the current second, which began at secondStartedAt, and of the previous one.
	minLatencies    [2]time.Duration
	secondStartedAt time.Duration
	// peakCount counts the rounds that have raised peakLatency since the site last had no queue. It has a backlog until backlogEndsAt.
	peakCount                  int
	peakLatency, backlogEndsAt time.Duration
	// delayedAt is the time of the last delay, or 0. The stream is lossy until lossEndsAt.
	delayedAt, lossEndsAt time.Duration
}

type sentRequest struct {
	scatterID uint64
	// position is the site's in the scatter.
	position int
	sentAt   time.Duration
	// unacknowledgedCount counts the requests in flight after this one was sent.
	unacknowledgedCount uint64
	// isIsolated is set if the last gather.MinSiteTimeout had no request of another scatter, so that a slow reply is not due to a queue.
	isIsolated bool
	// slot is nil unless the request awaits a wire.KindBatchReply. isDefinition is set if it has defined that slot.
	isDefinition bool
	slot         *slot
}

func (f *siteFlow) getRequest(id uint64) *sentRequest { return &f.requests[id%requestHistoryCount] }

// isSilent reports whether the site has owed a reply, and sent none, for long enough to time out.
func (f *siteFlow) isSilent(now time.Duration) bool {
	return f.unansweredSince != 0 && now-f.unansweredSince >= gather.MinSiteTimeout
}

// getQueueAge returns how long the oldest unacknowledged request had waited at time at, or 0 without one.
func (f *siteFlow) getQueueAge(at time.Duration) time.Duration {
	if f.lastRequestID == f.acknowledgedID {
		return 0
	}
	return at - f.getRequest(f.acknowledgedID+1).sentAt
}

// getAdvanceTime returns the time of the last reply that shows a queue to advance. The replies to one round
// have the same latency in a queue too, so the site's own delay explains them only while no later request has exceeded it.
func (f *siteFlow) getAdvanceTime(now time.Duration) time.Duration {
	if f.getQueueAge(now) > f.window.getMaxOwnLatency() {
		return f.repliedAt
	}
	return f.advancedAt
}

// hasAdvancingQueue reports whether the site has a backlog, owes replies, and keeps sending.
func (f *siteFlow) hasAdvancingQueue(now time.Duration) bool {
	advancedAt := f.getAdvanceTime(now)
	hasQueue := f.window.isActive && now < f.backlogEndsAt || max(f.lastLatency, f.getQueueAge(advancedAt)) >= gather.MinSiteTimeout
	return hasQueue && f.lastRequestID > f.acknowledgedID && now-advancedAt < gather.MinSiteTimeout
}

// hasCredit reports whether the site may get a request that is useless after deadline. It always
// allows an occasional probe, since a site may have dropped all unacknowledged requests.
func (f *siteFlow) hasCredit(deadline, now time.Duration) bool {
	usedCredit, windowSize := f.lastRequestID-f.acknowledgedID, f.window.getSize()
	// Withheld requests take a free slot in no order, so one slot is reserved for those that would soon expire.
	if deadline-now <= gather.MinSiteTimeout {
		windowSize = min(windowSize+1, maxWindowSize)
	}
	return usedCredit == 0 ||
		usedCredit < windowSize && time.Duration(usedCredit)*f.serviceTime < flow.MaxQueueingDelay && now+f.lastLatency < deadline ||
		now-f.getRequest(f.lastRequestID).sentAt >= gather.MinSiteTimeout
}

// recordWithheldRequest keeps an active window, whose end would release all waiting requests in one round.
func (f *siteFlow) recordWithheldRequest(now time.Duration) {
	if f.window.isActive {
		f.window.endsAt = now + backlogDuration
		if !f.isSilent(now) {
			f.backlogEndsAt = f.window.endsAt
		}
	}
}

// recordRequest returns the id of a new request.
func (f *siteFlow) recordRequest(scatterID uint64, position int, now time.Duration) uint64 {
	isIsolated := true
	if f.lastRequestID > f.acknowledgedID {
		previous := f.getRequest(f.lastRequestID)
		isIsolated = now-previous.sentAt >= gather.MinSiteTimeout || previous.isIsolated && previous.scatterID == scatterID
	}
	f.lastRequestID++
	for uint64(len(f.requests)) <= f.lastRequestID%requestHistoryCount {
		f.requests = append(f.requests, sentRequest{})
	}
	*f.getRequest(f.lastRequestID) = sentRequest{
		scatterID: scatterID, position: position, sentAt: now,
		unacknowledgedCount: f.lastRequestID - f.acknowledgedID, isIsolated: isIsolated,
	}
	f.unansweredSince = cmp.Or(f.unansweredSince, now)
	return f.lastRequestID
}

// recordReplies takes the replies to requestCount consecutive requests of one write, of which requestID is the last.
// queueingDelay is negative unless they are the first to their round: later ones may have waited for the disk,
// which a longer round would not speed up.
func (f *siteFlow) recordReplies(requestID uint64, requestCount int, now time.Duration) (queueingDelay time.Duration) {
	for range requestCount {
		f.retryBudget.RecordResponse()
	}
	f.hasTimedOut = f.hasTimedOut || f.isSilent(now)
	f.unansweredSince, f.repliedAt = 0, now
	firstID := requestID + 1 - uint64(requestCount)
	if f.lastRequestID-firstID >= requestHistoryCount || requestID <= f.acknowledgedID {
		return -1
	}
	request := *f.getRequest(requestID)
	request.isIsolated = f.getRequest(firstID).isIsolated
	isFirstOfRound, gap := request.sentAt != f.getRequest(f.acknowledgedID).sentAt, now-f.acknowledgedAt
	if isFirstOfRound && f.lastLatency != 0 && now-request.sentAt > f.lastLatency+lossLatencyStep {
		f.recordDelay(now)
	}
	latency := max(now-request.sentAt, 1)
	f.window.recordReply(&request, uint64(requestCount), latency, f.lastLatency, now)
	if !f.window.hasOwnDelay() {
		f.advancedAt = now
	}
	f.acknowledgedID, f.acknowledgedAt, f.lastLatency = requestID, now, latency
	if !isFirstOfRound {
		// One gap may be a write to the disk, so only a series of gaps raises the estimate.
		f.serviceTime = min(gap, 4*f.serviceTime+100*time.Microsecond)
		return -1
	}
	// The rounds that a pause has held back arrive together, and count once.
	queueingDelay = f.recordRound(now)
	if gap < time.Millisecond {
		return -1
	}
	f.detectBacklog(queueingDelay, now)
	return queueingDelay
}

// detectBacklog takes lastLatency as that of a round that has queued for queueingDelay.
func (f *siteFlow) detectBacklog(queueingDelay, now time.Duration) {
	switch {
	case queueingDelay <= 2*gather.RetransmissionGrace:
		f.peakCount, f.peakLatency = 0, 0
	case f.lastLatency > f.peakLatency+backlogLatencyStep:
		f.peakCount, f.peakLatency = f.peakCount+1, f.lastLatency
		if f.peakCount >= backlogRoundCount {
			f.backlogEndsAt = now + backlogDuration
		}
	}
}

func (f *siteFlow) recordDelay(now time.Duration) {
	if f.delayedAt != 0 && now-f.delayedAt < lossDuration {
		f.lossEndsAt = now + lossDuration
	}
	f.delayedAt = now
}

// recordRound takes lastLatency as that of a round, and returns its excess over the lowest recent one.
func (f *siteFlow) recordRound(now time.Duration) time.Duration {
	f.latency.Record(f.lastLatency, now)
	f.hasTimedOut = f.hasTimedOut && f.lastLatency >= gather.MinSiteTimeout
	f.suspectedSince = cmp.Or(f.suspectedSince, now)
	if f.lastLatency <= gather.MaxAwaitedLatency {
		f.suspectedSince = 0
	}
	if now-f.secondStartedAt >= time.Second || f.minLatencies[0] == 0 {
		f.minLatencies, f.secondStartedAt = [2]time.Duration{f.lastLatency, cmp.Or(f.minLatencies[0], f.lastLatency)}, now
	}
	f.minLatencies[0] = min(f.minLatencies[0], f.lastLatency)
	return f.lastLatency - min(f.minLatencies[0], f.minLatencies[1])
}

// getFirstRound returns how long after its request the site is late: its usual latency
// and the time for one retransmission, or up to half as much again if its latency varies.
func (f *siteFlow) getFirstRound() time.Duration {
	latency := min(f.latency.GetLatency(), gather.MaxAwaitedLatency)
	return max(latency+gather.RetransmissionGrace, min(f.latency.GetTimeout(), latency*3/2, gather.MaxAwaitedLatency))
}
