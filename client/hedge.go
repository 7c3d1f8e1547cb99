package client

import (
	"cmp"
	"context"
	"crypto/tls"
	"net/http/httptrace"
	"net/textproto"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// HeartbeatHeader and "Expect: 100-continue" ask a coordinator to repeat "100 Continue"
	// while the query runs and the store responds. Those responses have the header too, with one of the two values below.
	HeartbeatHeader = "Oncopool-Heartbeat"
	// HeartbeatReady says that no query is queueing, so a slow one waits for a site.
	HeartbeatReady = "ready"
	// HeartbeatOverloaded says that queries are queueing or refused, so a hedge would take another query's turn.
	HeartbeatOverloaded = "overloaded"
	// HeartbeatInterval is the time between those responses.
	HeartbeatInterval = 150 * time.Millisecond

	// minHedgeDelay is above the scheduling delays of a busy coordinator.
	minHedgeDelay = 100 * time.Millisecond
	// maxHedgeDelay leaves the next coordinator most of the timeout.
	maxHedgeDelay = 1200 * time.Millisecond
	// readyHedgeDelay replaces maxHedgeDelay after HeartbeatReady. If that coordinator is lost with the region of the
	// site that it awaits, the hedge needs about 1.7 s to find that both have failed.
	readyHedgeDelay = 700 * time.Millisecond
	// After a needless hedge, this many calls wait at least DefaultHedgeDelay. That bounds the load that early hedges add.
	callsPerNeedlessHedge = 10
	maxSuppressedCount    = 10 * callsPerNeedlessHedge
)

// latencyEstimator derives a hedge delay from the latencies of one kind of event, as TCP
// derives its retransmission timeout (RFC 6298). It is safe for concurrent use.
type latencyEstimator struct {
	initialDelay time.Duration

	mutex           sync.Mutex
	mean, deviation time.Duration
	suppressedCount int
}

func (e *latencyEstimator) getHedgeDelay() time.Duration {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	delay := e.initialDelay
	if e.mean > 0 {
		delay = min(max(e.mean+max(4*e.deviation, e.mean/5), minHedgeDelay), maxHedgeDelay)
	}
	if e.suppressedCount > 0 {
		return max(delay, DefaultHedgeDelay)
	}
	return delay
}

// addSample takes the latency of a call's successful attempt. wasHedged reports that it had exceeded the hedge delay.
func (e *latencyEstimator) addSample(latency time.Duration, wasHedged bool) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.suppressedCount = max(e.suppressedCount-1, 0)
	if wasHedged {
		e.suppressedCount = min(e.suppressedCount+callsPerNeedlessHedge, maxSuppressedCount)
	}
	if e.mean == 0 {
		e.mean, e.deviation = latency, latency/8
		return
	}
	// One query that waits 2 s for a late site says little about the next.
	difference := min(latency-e.mean, e.mean+minHedgeDelay)
	e.mean += difference / 8
	e.deviation += (difference.Abs() - e.deviation) / 4
}

// latencies is what a client and those derived from it have measured.
type latencies struct {
	acknowledgement, submission, read latencyEstimator
	// overloadedAt is when a call last got its second refusal with OverloadHeader, and nil before that.
	// sustainedAt is the same for the third refusal with OverloadSustained.
	overloadedAt, sustainedAt atomic.Pointer[time.Time]
}

// isOverloaded reports whether recent refusals suggest an overload. A hedge of a slow attempt would then only take another query's turn.
func (c *Client) isOverloaded() bool {
	return isRecent(c.latencies.overloadedAt.Load(), MaxTimeout)
}

func isRecent(eventTime *time.Time, window time.Duration) bool {
	return eventTime != nil && time.Since(*eventTime) < window
}

// progress follows one attempt. A submission asks for "100 Continue", which a running coordinator sends at once.
// A paused or unreachable one is thus found long before its answer is overdue.
type progress struct {
	startedAt time.Time
	// advancedAfter is the time from startedAt to the latest completed step of opening the connection.
	advancedAfter atomic.Int64
	// acknowledgementLatency is the time from that step to the first byte of any response, or 0.
	acknowledgementLatency atomic.Int64
	// heartbeatAfter is the time from startedAt to the latest of heartbeatCount heartbeats.
	heartbeatAfter, heartbeatCount atomic.Int64
	// heartbeatValue holds the string in the latest HeartbeatHeader.
	heartbeatValue atomic.Value
	// receivedAfter is the time from startedAt to the latest part of the final response, or 0.
	receivedAfter atomic.Int64
	cancel        context.CancelFunc
	// isTraced stays false with an http.RoundTripper that reports no steps.
	isTraced atomic.Bool
	// exceeded is the estimator whose delay caused a hedge of this attempt, or nil.
	exceeded *latencyEstimator
}

// isSilent reports whether no response has begun within DefaultHedgeDelay of the last step of opening the connection.
func (p *progress) isSilent() bool {
	return p.acknowledgementLatency.Load() == 0 && p.receivedAfter.Load() == 0 && time.Since(p.startedAt)-time.Duration(p.advancedAfter.Load()) >= DefaultHedgeDelay
}

// getSilenceWait returns the time until the coordinator will have sent nothing for DefaultHedgeDelay.
func (p *progress) getSilenceWait() time.Duration {
	return time.Duration(max(p.advancedAfter.Load()+p.acknowledgementLatency.Load(), p.heartbeatAfter.Load())) + DefaultHedgeDelay - time.Since(p.startedAt)
}

func (p *progress) attachTrace(ctx context.Context) context.Context {
	recordStep := func() { p.advancedAfter.Store(int64(time.Since(p.startedAt))) }
	return httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{
		GetConn:          func(string) { p.isTraced.Store(true) },
		ConnectDone:      func(string, string, error) { recordStep() },
		TLSHandshakeDone: func(tls.ConnectionState, error) { recordStep() },
		Got1xxResponse: func(_ int, header textproto.MIMEHeader) error {
			if value := header.Get(HeartbeatHeader); value != "" {
				p.heartbeatValue.Store(value)
				p.heartbeatAfter.Store(int64(time.Since(p.startedAt)))
				p.heartbeatCount.Add(1)
			}
			return nil
		},
		GotFirstResponseByte: func() {
			p.acknowledgementLatency.Store(max(int64(time.Since(p.startedAt))-p.advancedAfter.Load(), 1))
		},
	})
}

// computeHedgeWait returns the time until the attempt p of r is overdue, and the estimator that says so, if any.
func (c *Client) computeHedgeWait(r request, p *progress) (time.Duration, *latencyEstimator) {
	elapsed, acknowledgement := time.Since(p.startedAt), &c.latencies.acknowledgement
	switch heartbeatCount := p.heartbeatCount.Load(); {
	case p.receivedAfter.Load() > 0: // a second download would share a slow link with this one
		return time.Duration(p.receivedAfter.Load()) + cmp.Or(c.options.HedgeDelay, maxHedgeDelay) - elapsed, nil
	case c.options.HedgeDelay > 0:
		return c.options.HedgeDelay - elapsed, nil
	case r.latency == nil:
		return DefaultHedgeDelay - elapsed, nil
	case heartbeatCount > 0:
		// The margin grows, because a query that is already slow suggests congestion, which also delays heartbeats.
		margin := time.Duration(heartbeatCount*heartbeatCount) * acknowledgement.getHedgeDelay() / 2
		maxDelay := maxHedgeDelay
		if p.heartbeatValue.Load() == HeartbeatReady {
			maxDelay = readyHedgeDelay
		}
		if dueAfter := time.Duration(p.heartbeatAfter.Load()) + HeartbeatInterval + margin; dueAfter < maxDelay {
			return dueAfter - elapsed, acknowledgement
		}
		return maxDelay - elapsed, nil // the coordinator may reach the store and not the sites
	case p.isTraced.Load() && p.acknowledgementLatency.Load() == 0:
		return time.Duration(p.advancedAfter.Load()) + acknowledgement.getHedgeDelay() - elapsed, acknowledgement
	}
	return r.latency.getHedgeDelay() - elapsed, r.latency
}

// computeLoadWait returns how long the load postpones the hedge of p. hasCompletedCalls reports that
// its coordinator has just completed other calls of the same kind: it is then slow, and not lost.
func (c *Client) computeLoadWait(p *progress, hasCompletedCalls bool) (wait time.Duration) {
	elapsed, heartbeat := time.Since(p.startedAt), p.heartbeatValue.Load()
	if hasCompletedCalls {
		wait = elapsed / 2
	}
	// If the coordinator were lost later, no other would have the time to wait for the same site.
	if heartbeat == HeartbeatReady {
		wait = min(wait, readyHedgeDelay-elapsed)
	}
	if heartbeat == HeartbeatOverloaded || c.isOverloaded() {
		wait = max(wait, p.getSilenceWait())
	}
	return wait
}

// recordLatencies takes the attempt p of r, which has just succeeded.
func (c *Client) recordLatencies(r request, p *progress) {
	if r.latency != nil {
		r.latency.addSample(time.Since(p.startedAt), p.exceeded == r.latency)
	}
	if latency, acknowledgement := p.acknowledgementLatency.Load(), &c.latencies.acknowledgement; latency > 0 {
		acknowledgement.addSample(time.Duration(latency), p.exceeded == acknowledgement)
	}
}
