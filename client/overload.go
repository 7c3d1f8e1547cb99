package client

import (
	"sync"
	"time"
)

const (
	// maxExcessRefusalCount is the number of successes that end any series of refusals.
	maxExcessRefusalCount = 10
	// explorationInterval separates the calls that retry in a sustained overload. They find the coordinators that have recovered.
	explorationInterval = 10 * time.Second
)

// overloadTracker follows the refusals with OverloadHeader, over all calls of a client. It is safe for concurrent use.
//
// A retry helps in a burst, or if only some coordinators are overloaded. Refusals that outnumber the successes for longer
// than a call lasts show neither, and each further attempt then takes processor time from the answers. See journal/sustained-overload.md.
type overloadTracker struct {
	mutex sync.Mutex
	// excessCount is by how many the refusals from firstRefusedAt to lastRefusedAt outnumber the successes.
	excessCount                   int
	firstRefusedAt, lastRefusedAt time.Time
	// confirmedAt is the time of the latest refusal that was the second of its call, or part of a sustained overload.
	confirmedAt, exploredAt time.Time
}

func (o *overloadTracker) recordSuccess() {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.excessCount = max(o.excessCount-1, 0)
}

// recordRefusal takes the refusal with refusalNumber of a call, which starts at 1. It reports whether that call may make further attempts.
func (o *overloadTracker) recordRefusal(refusalNumber int) (mayRetry bool) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	now := time.Now()
	if o.excessCount == 0 || now.Sub(o.lastRefusedAt) > explorationInterval {
		o.excessCount, o.firstRefusedAt = 0, now
	}
	o.excessCount, o.lastRefusedAt = min(o.excessCount+1, maxExcessRefusalCount), now
	isSustained := now.Sub(o.firstRefusedAt) > MaxTimeout
	if isSustained || refusalNumber >= immediateRetryCount {
		o.confirmedAt = now
	}
	if !isSustained || refusalNumber > 1 {
		return true
	}
	if now.Sub(o.exploredAt) < explorationInterval {
		return false
	}
	o.exploredAt = now
	return true
}

// isOverloaded reports whether recent refusals suggest an overload. A hedge of a slow attempt would then only take another query's turn.
func (o *overloadTracker) isOverloaded() bool {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return time.Since(o.confirmedAt) < MaxTimeout
}
