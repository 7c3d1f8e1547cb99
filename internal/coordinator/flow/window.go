package flow

import (
	"cmp"
	"slices"
	"time"
)

const (
	// initialCredit is per initialCreditRoundTrip of the round trip to the relays, and admits three times the peak load at one entry.
	initialCredit          = 64
	initialCreditRoundTrip = 100 * time.Millisecond
	minCredit              = 4
	// creditPerQueuedQuery limits the wait for credit in an overload to about an eighth of a query's latency.
	creditPerQueuedQuery = 8
	// MaxQueueingDelay is the latency above the unloaded one at which the credit shrinks. It leaves room for the longest batching intervals.
	MaxQueueingDelay = 300 * time.Millisecond
)

// Share is one entry's part of the concurrent queries of a busy network.
type Share struct {
	// Initial limits the credit until that has been tested under this load.
	Initial int
	// Guaranteed is the credit that only an epoch can take away, because a constant delay would need it at the peak load.
	Guaranteed int
}

// Window grants the credit for concurrent queries from their queueing delay, wherever that arises:
// at the entry, a link, the relays, the sites or the store. The zero value is ready for use.
//
// It adjusts the credit once per epoch, which ends with the first query to complete of those that started in it.
// In a sudden overload an epoch takes seconds, so LimitToThroughput does not wait for one.
type Window struct {
	// RoundTrip is the longest unloaded round trip to a relay.
	RoundTrip time.Duration
	// ExtraBatchingDelay is by how much the longest batching intervals of a large network delay a query further.
	ExtraBatchingDelay time.Duration
	// IsShared is set while many entries load the network. If all doubled their credit, their queries would miss the deadline.
	IsShared bool
	// Share is zero unless the network is busy.
	Share Share

	credit, usedCredit int
	epochStartedAt     time.Duration
	// wasExhausted is set if a query lacked credit in this epoch, and exhaustedAt is when one last did.
	wasExhausted bool
	exhaustedAt  time.Duration
	// baseLatency is the lowest latency of an epoch, and lastLatency that of the previous epoch.
	baseLatency, lastLatency time.Duration
	// isQueueing is set if the last epoch reduced the credit, and wasReduced if one did since the credit last sufficed.
	isQueueing, wasReduced bool
	// isTested is set once an epoch has used up the credit while Share was set.
	isTested bool
	// completionTimes holds when the recent queries completed, oldest first. It omits those that took over twice the latency limit.
	completionTimes []time.Duration
}

func (w *Window) getCredit() int {
	if w.Share.Initial > 0 && !w.isTested {
		return min(w.credit, max(w.Share.Initial, minCredit))
	}
	return w.credit
}

func (w *Window) getInitialCredit() int {
	return int(initialCredit * max(w.RoundTrip, initialCreditRoundTrip) / initialCreditRoundTrip)
}

// getMaxBaseLatency returns the latency of a query with the longest batching intervals and no queue.
func (w *Window) getMaxBaseLatency() time.Duration {
	return 3*max(w.RoundTrip, initialCreditRoundTrip) + w.ExtraBatchingDelay
}

func (w *Window) getLatencyLimit() time.Duration { return w.getMaxBaseLatency() + MaxQueueingDelay }

func (w *Window) expireCompletions(now time.Duration) {
	expiredCount, _ := slices.BinarySearch(w.completionTimes, now-w.getLatencyLimit())
	w.completionTimes = w.completionTimes[expiredCount:]
}

// LimitToThroughput applies if the network is busy and the oldest query with credit, which acquired it at oldestStartedAt,
// is overdue. It lowers the credit to the number of queries that have completed within the latency limit.
// By Little's law, that is the concurrency which gives this latency at the present throughput.
func (w *Window) LimitToThroughput(oldestStartedAt, now time.Duration) {
	if w.Share.Initial == 0 || now-oldestStartedAt <= w.getLatencyLimit() {
		return
	}
	w.expireCompletions(now)
	credit := max(len(w.completionTimes), w.Share.Guaranteed, minCredit)
	if credit >= min(w.credit, w.usedCredit) {
		return
	}
	if !w.wasReduced {
		w.baseLatency = min(cmp.Or(w.baseLatency, w.getMaxBaseLatency()), w.getMaxBaseLatency())
	}
	w.credit, w.isQueueing, w.wasReduced = credit, true, true
	w.epochStartedAt, w.wasExhausted = now, true
}

// HasCredit reports whether Acquire would succeed.
func (w *Window) HasCredit(now time.Duration) bool {
	// An overload ends when the credit has sufficed for a while.
	if w.credit == 0 || now-max(w.exhaustedAt, w.epochStartedAt) > w.lastLatency+MaxQueueingDelay && w.usedCredit == 0 {
		w.credit, w.isQueueing, w.wasReduced = max(w.credit, w.getInitialCredit()), false, false
	}
	if w.usedCredit < w.getCredit() {
		return true
	}
	// Only a query that starts behind a full window shows whether that window builds a queue.
	if !w.wasExhausted {
		w.epochStartedAt = now
	}
	w.wasExhausted, w.exhaustedAt = true, now
	return false
}

// Acquire takes the credit for one query, if there is any. The caller must then call Release or Complete.
func (w *Window) Acquire(now time.Duration) bool {
	hasCredit := w.HasCredit(now)
	if hasCredit {
		w.usedCredit++
	}
	return hasCredit
}

// CanQueue reports whether a query behind queuedCount others will get credit soon: the credit is
// still doubling, or the running queries will return enough. Any other would only hold a connection until its refusal.
// In an overload the queue never drains, so it only keeps the credit in use.
func (w *Window) CanQueue(queuedCount int, isOverloaded bool) bool {
	switch {
	case w.isQueueing:
		return false
	case w.canDouble(w.lastLatency):
		return true
	case isOverloaded:
		return queuedCount <= w.getCredit()/creditPerQueuedQuery
	}
	return queuedCount < w.getCredit()
}

// canDouble is false after a reduction, or one entry would take whatever the others give up.
func (w *Window) canDouble(latency time.Duration) bool {
	return !w.wasReduced && !w.IsShared && latency < w.baseLatency+MaxQueueingDelay/4
}

// IsReduced reports whether queueing has reduced the credit, and it has not recovered yet.
func (w *Window) IsReduced() bool { return w.isQueueing || w.credit < initialCredit }

// Release returns the credit of a query whose latency says nothing about the load.
func (w *Window) Release() { w.usedCredit-- }

// Complete returns the credit that a query acquired at startedAt.
func (w *Window) Complete(startedAt, now time.Duration) {
	defer w.Release()
	latency := now - startedAt
	w.expireCompletions(now)
	if latency <= 2*w.getLatencyLimit() {
		w.completionTimes = append(w.completionTimes, now)
	}
	if startedAt < w.epochStartedAt {
		return
	}
	if w.wasExhausted {
		w.credit = w.getCredit()
	}
	w.isTested = w.Share.Initial > 0 && (w.isTested || w.wasExhausted)
	// A delay that remains at the least credits is not this entry's queue.
	if w.credit <= minCredit && (latency-w.lastLatency).Abs() < latency/8 {
		w.baseLatency = max(w.baseLatency, latency-MaxQueueingDelay/2)
	}
	w.baseLatency = min(cmp.Or(w.baseLatency, latency), latency)
	limit := w.baseLatency + MaxQueueingDelay
	// If every query has credit and the latency is still not rising, the network keeps up: the delay is constant, and no queue.
	isRising := w.lastLatency > limit && latency > w.lastLatency*9/8 && w.usedCredit > initialCredit/2
	switch w.isQueueing = latency > limit && (w.wasExhausted || isRising); {
	case w.isQueueing:
		factor, lowestCredit := max(0.9*limit.Seconds()/latency.Seconds(), 0.25), minCredit
		// A collapsed credit alternates with a lower one. At a fixed credit, this entry's own queue would pass for a constant delay.
		if w.credit == minCredit {
			lowestCredit--
		}
		w.credit = max(int(factor*float64(min(w.credit, w.usedCredit))), lowestCredit)
		// An entry that starts under overload has never seen the unloaded latency.
		if !w.wasReduced {
			w.wasReduced, w.baseLatency = true, min(w.baseLatency, w.getMaxBaseLatency())
		}
	case !w.wasExhausted:
		w.wasReduced, w.credit = false, max(w.credit, min(2*w.credit, w.getInitialCredit()))
	case w.canDouble(latency):
		w.credit *= 2
	default:
		w.credit += 1 + int(time.Duration(w.credit)*(limit-latency)/(2*limit))
	}
	w.epochStartedAt, w.lastLatency, w.wasExhausted = now, latency, false
}
