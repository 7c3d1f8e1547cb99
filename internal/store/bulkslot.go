package store

import (
	"context"
	"sync"
	"time"
)

const (
	minCatchUpLeaseTimeout   = time.Second
	maxCatchUpLeaseTimeout   = 8 * time.Second
	catchUpLeasePollInterval = 20 * time.Millisecond
)

// catchUpLease lets one puller at a time fetch a backlog. Otherwise a node would fetch each missing record
// from four peers and load them all. It is a lease, so that a silent peer does not hold up the others.
type catchUpLease struct {
	mutex sync.Mutex
	// timeout is 0 while the slot is free. It doubles with each takeover, so that the pullers
	// of a slow link do not keep taking the slot from each other.
	timeout    time.Duration
	holderName string
	renewedAt  time.Time
}

func (s *catchUpLease) isHeldBy(peerName string) bool {
	return s.timeout > 0 && s.holderName == peerName
}

func (s *catchUpLease) isAvailable() bool { return time.Since(s.renewedAt) >= s.timeout }

// tryAcquire reports whether the puller of peerName holds the slot now.
func (s *catchUpLease) tryAcquire(peerName string) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.isHeldBy(peerName) {
		if !s.isAvailable() {
			return false
		}
		s.holderName, s.timeout = peerName, min(max(2*s.timeout, minCatchUpLeaseTimeout), maxCatchUpLeaseTimeout)
	}
	s.renewedAt = time.Now()
	return true
}

func (s *catchUpLease) renew(peerName string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isHeldBy(peerName) {
		s.renewedAt = time.Now()
	}
}

func (s *catchUpLease) release(peerName string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isHeldBy(peerName) {
		s.timeout = 0
	}
}

// waitUntilAvailable returns when the slot is free or has expired, or when ctx is done.
func (s *catchUpLease) waitUntilAvailable(ctx context.Context) {
	for ctx.Err() == nil {
		s.mutex.Lock()
		isAvailable := s.isAvailable()
		s.mutex.Unlock()
		if isAvailable {
			return
		}
		time.Sleep(catchUpLeasePollInterval)
	}
}
