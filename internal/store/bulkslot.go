package store

import (
	"context"
	"sync"
	"time"
)

const (
	minBulkSlotTimeout   = time.Second
	maxBulkSlotTimeout   = 8 * time.Second
	bulkSlotPollInterval = 20 * time.Millisecond
)

// bulkSlot lets one puller at a time fetch a backlog. Otherwise a node would fetch each missing record
// from four peers and load them all. It is a lease, so that a silent peer does not hold up the others.
type bulkSlot struct {
	mutex sync.Mutex
	// timeout is 0 while the slot is free. It doubles with each takeover, so that the pullers
	// of a slow link do not keep taking the slot from each other.
	timeout     time.Duration
	holderIndex int
	renewedAt   time.Time
}

func (s *bulkSlot) isHeldBy(peerIndex int) bool { return s.timeout > 0 && s.holderIndex == peerIndex }

func (s *bulkSlot) isAvailable() bool { return time.Since(s.renewedAt) >= s.timeout }

// tryAcquire reports whether the puller of peerIndex holds the slot now.
func (s *bulkSlot) tryAcquire(peerIndex int) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.isHeldBy(peerIndex) {
		if !s.isAvailable() {
			return false
		}
		s.holderIndex, s.timeout = peerIndex, min(max(2*s.timeout, minBulkSlotTimeout), maxBulkSlotTimeout)
	}
	s.renewedAt = time.Now()
	return true
}

func (s *bulkSlot) renew(peerIndex int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isHeldBy(peerIndex) {
		s.renewedAt = time.Now()
	}
}

func (s *bulkSlot) release(peerIndex int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isHeldBy(peerIndex) {
		s.timeout = 0
	}
}

// waitUntilAvailable returns when the slot is free or has expired, or when ctx is done.
func (s *bulkSlot) waitUntilAvailable(ctx context.Context) {
	for ctx.Err() == nil {
		s.mutex.Lock()
		isAvailable := s.isAvailable()
		s.mutex.Unlock()
		if isAvailable {
			return
		}
		time.Sleep(bulkSlotPollInterval)
	}
}
