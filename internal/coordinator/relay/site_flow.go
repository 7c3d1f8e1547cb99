package relay

import (
	"cmp"
	"time"

	"tolvera.example/oncopool/internal/coordinator/flow"
	"tolvera.example/oncopool/internal/method/gather"
)

// A site has credit for as many unacknowledged requests as it has replied to in about
// the last two seconds, within these limits. Its backlog thus stays near one deadline.
const (
	minSiteCredit = 128
	maxSiteCredit = 4096
	// backlogHoldTime is how long a stream has less credit after a backlog.
	backlogHoldTime = 5 * gather.MaxDeadline
)

// siteFlow is the flow control of one stream. Its requests are numbered from 1. A site reads
// them in order, so a reply also acknowledges the earlier ones, whose replies may still follow.
type siteFlow struct {
	lastRequestID, acknowledgedID uint64
	// requests holds the latest requests at their id modulo maxSiteCredit.
	requests []sentRequest
	// replyCounts holds the replies of the current second, which began at secondStartedAt, and of the previous one.
	replyCounts     [2]uint64
	secondStartedAt time.Duration
	retryBudget     flow.RetryBudget
	lackedCreditAt  time.Duration
	// backlogExpiresAt is backlogHoldTime after the stream last lacked credit while its latency grew.
	backlogExpiresAt time.Duration

	latency     flow.LatencyEstimate
	lastLatency time.Duration
	// minLatencies follows replyCounts. A latency above both is queueing.
	minLatencies [2]time.Duration
	// unansweredSince is the time of the oldest request that no reply has followed, or 0.
	unansweredSince time.Duration
	// suspectedSince is when the site became late, or 0 if its newest reply came in time.
	suspectedSince time.Duration
	// isLatencyChanging is set while the latency changes from trendLatency at trendStartedAt, as it does in a backlog and not on a slow link.
	isLatencyChanging            bool
	trendLatency, trendStartedAt time.Duration
}

type sentRequest struct {
	scatterID uint64
	// position is the site's in the scatter.
	position int
	sentAt   time.Duration
}

func (f *siteFlow) getRequest(id uint64) *sentRequest { return &f.requests[id%maxSiteCredit] }

// getCredit returns how many unacknowledged requests may precede one that is useless after deadline. The site serves them
// first, so the credit shrinks with the remaining time. It is lower after a backlog, to which all of a site's streams add.
func (f *siteFlow) getCredit(deadline, now time.Duration) uint64 {
	replyCount, minCredit := f.replyCounts[0]+f.replyCounts[1], uint64(minSiteCredit)
	if now < f.backlogExpiresAt {
		replyCount, minCredit = replyCount/2, minCredit/4
	}
	scaleCredit := func(credit uint64, period time.Duration) uint64 {
		return credit * uint64(min(max(deadline-now, 0), period)) / uint64(period)
	}
	return min(max(scaleCredit(replyCount, time.Second), scaleCredit(minCredit, gather.MaxDeadline*7/8)), maxSiteCredit/2)
}

// checkCredit reports whether the site may get a request that is useless after deadline. It always
// allows an occasional probe, since a site may have dropped all unacknowledged requests.
func (f *siteFlow) checkCredit(deadline, now time.Duration) bool {
	usedCredit := f.lastRequestID - f.acknowledgedID
	if now < f.backlogExpiresAt {
		deadline -= gather.MinSiteTimeout / 3 // lastLatency lags behind a queue that grows.
	}
	if usedCredit == 0 || now-f.getRequest(f.lastRequestID).sentAt >= gather.MinSiteTimeout/4 ||
		usedCredit < f.getCredit(deadline, now) && now+f.lastLatency < deadline {
		return true
	}
	f.lackedCreditAt = now
	return false
}

// hasBacklog reports whether a site that replies is slower than its requests arrive. One that
// misses every deadline gets only probes, so a queue would drain: if its latency stays the same, it is just slow.
func (f *siteFlow) hasBacklog(since time.Duration) bool {
	return f.isLatencyChanging || f.lackedCreditAt >= since && f.lastLatency < gather.MaxDeadline
}

// recordRequest returns the id of a new request.
func (f *siteFlow) recordRequest(scatterID uint64, position int, now time.Duration) uint64 {
	f.lastRequestID++
	for uint64(len(f.requests)) <= f.lastRequestID%maxSiteCredit {
		f.requests = append(f.requests, sentRequest{})
	}
	*f.getRequest(f.lastRequestID) = sentRequest{scatterID, position, now}
	f.unansweredSince = cmp.Or(f.unansweredSince, now)
	return f.lastRequestID
}

// recordReply returns the scatter of a request that was sent, or 0 if it is too old. queueingDelay is negative
// unless this is the first reply to its round: later ones may have waited for the disk, which a longer round would not speed up.
func (f *siteFlow) recordReply(requestID uint64, now time.Duration) (scatterID uint64, queueingDelay time.Duration) {
	f.retryBudget.RecordResponse()
	if f.unansweredSince = 0; now-f.secondStartedAt >= time.Second {
		f.replyCounts, f.secondStartedAt = [2]uint64{0, f.replyCounts[0]}, now
		f.minLatencies = [2]time.Duration{0, f.minLatencies[0]}
	}
	f.replyCounts[0]++
	if f.lastRequestID-requestID >= maxSiteCredit {
		return 0, -1
	}
	request := f.getRequest(requestID)
	if requestID <= f.acknowledgedID {
		return request.scatterID, -1
	}
	isFirstOfRound, latency := request.sentAt != f.getRequest(f.acknowledgedID).sentAt, max(now-request.sentAt, 1)
	f.acknowledgedID = requestID
	if f.recordLatency(latency, now); !isFirstOfRound {
		return request.scatterID, -1
	}
	return request.scatterID, latency - min(f.minLatencies[0], cmp.Or(f.minLatencies[1], latency))
}

func (f *siteFlow) recordLatency(latency, now time.Duration) {
	f.minLatencies[0], f.lastLatency = min(cmp.Or(f.minLatencies[0], latency), latency), latency
	f.latency.Record(latency, now)
	if f.suspectedSince = cmp.Or(f.suspectedSince, now); latency <= gather.MaxAwaitedLatency {
		f.suspectedSince = 0
	}
	if elapsed := now - f.trendStartedAt; elapsed >= gather.MinSiteTimeout/4 {
		wasChanging := f.isLatencyChanging
		f.isLatencyChanging = f.trendLatency != 0 && (latency-f.trendLatency).Abs() > elapsed/8
		// A slower link raises the latency in one step, and a queue in several.
		if wasChanging && f.isLatencyChanging && latency > f.trendLatency && f.lackedCreditAt > now-latency {
			f.backlogExpiresAt = now + backlogHoldTime
		}
		f.trendLatency, f.trendStartedAt = latency, now
	}
}

// getFirstRound returns how long after its request the site is late: its usual latency
// and the time for one retransmission, or longer if its latency varies by more.
func (f *siteFlow) getFirstRound() time.Duration {
	return min(max(f.latency.GetLatency()+gather.RetransmissionGrace, f.latency.GetTimeout()), gather.MaxAwaitedLatency+gather.RetransmissionGrace)
}
