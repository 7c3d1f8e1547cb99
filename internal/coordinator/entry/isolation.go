package entry

import (
	"fmt"
	"time"
)

const (
	// isolationRecoveryTime is how long the other streams may take to recover after an isolation has ended.
	isolationRecoveryTime = 5 * time.Second
	// minSilenceDuration is how long a request is unanswered before its relay counts as unreachable.
	// It is far above unresponsiveSlack, so that a burst of load is no isolation.
	minSilenceDuration = time.Second
)

// isolation records when the entry last reached fewer than half of the coordinators. router.mutex guards it.
type isolation struct {
	peerCount int
	// hasReachedMajority is false during start-up, which is no isolation.
	hasReachedMajority bool
	recoveredAt        time.Duration
}

func (r *relayConn) isSilent(now time.Duration) bool {
	since := time.Duration(r.unansweredSince.Load())
	return since != 0 && now-since > minSilenceDuration
}

// updateIsolation requires r.mutex. It runs before a relay connects or ends
// a silence, so that it also records an isolation that no query has observed.
func (r *router) updateIsolation(now time.Duration) {
	reachableCount := 0
	for relay := range r.relays {
		if !relay.isSilent(now) {
			reachableCount++
		}
	}
	if state := &r.isolation; 2*reachableCount > state.peerCount {
		state.hasReachedMajority = true
	} else if 2*reachableCount < state.peerCount && state.hasReachedMajority {
		state.recoveredAt = now + isolationRecoveryTime
	}
}

// markResponsive records a message from relay.
func (r *router) markResponsive(relay *relayConn, now time.Duration) {
	if relay.isSilent(now) {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.updateIsolation(now)
	}
	relay.unansweredSince.Store(0)
}

// wasRecentlyIsolated reports whether the entry was isolated within isolationRecoveryTime before now.
func (r *router) wasRecentlyIsolated(now time.Duration) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.updateIsolation(now)
	return now < r.isolation.recoveredAt
}

// checkIsolation returns an error if the entry reaches fewer than half of the coordinators, or recently did.
func (q *query) checkIsolation() error {
	now, peerCount := q.entry.readClock(), len(q.entry.peers)
	if responsiveCount := q.entry.router.getRoutes(q.routes.roster, now).responsiveCount; 2*responsiveCount < peerCount {
		return fmt.Errorf("this coordinator reaches only %d of %d coordinators", responsiveCount, peerCount)
	}
	if q.entry.router.wasRecentlyIsolated(now) {
		return fmt.Errorf("sites are missing, and this coordinator reached fewer than half of the %d coordinators within the last %v", peerCount, isolationRecoveryTime)
	}
	return nil
}
