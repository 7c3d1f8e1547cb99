package store

import (
	"fmt"
	"sync"
	"time"

	"tolvera.example/oncopool/internal/store/protocol"
)

const (
	syncWindow = 3 * time.Second
	// maxReadySync is the duration of an fsync from which the node is not ready. It is the deadline of a query.
	maxReadySync = 3 * time.Second
)

// syncTimer measures the fsyncs of a node, which do not overlap. The zero value is ready for use.
type syncTimer struct {
	mutex sync.Mutex
	// startedAt is zero between fsyncs.
	startedAt time.Time
	typical   time.Duration
	// longest holds the maximum of the window that began at windowStart, and of the previous one.
	longest     [2]time.Duration
	windowStart time.Time
}

func (t *syncTimer) recordStart(now time.Time) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.startedAt = now
}

func (t *syncTimer) recordEnd(now time.Time) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.advanceWindow(now)
	duration := now.Sub(t.startedAt)
	t.typical += (duration - t.typical) / 4
	t.longest[0], t.startedAt = max(t.longest[0], duration), time.Time{}
}

func (t *syncTimer) advanceWindow(now time.Time) {
	switch age := now.Sub(t.windowStart); {
	case age >= 2*syncWindow:
		t.longest, t.windowStart = [2]time.Duration{}, now
	case age >= syncWindow:
		t.longest, t.windowStart = [2]time.Duration{0, t.longest[0]}, t.windowStart.Add(syncWindow)
	}
}

func (t *syncTimer) getHealth(now time.Time) protocol.DiskHealth {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.advanceWindow(now)
	var current time.Duration
	if !t.startedAt.IsZero() {
		current = now.Sub(t.startedAt)
	}
	return protocol.DiskHealth{TypicalSync: max(t.typical, current), LongestSync: max(t.longest[0], t.longest[1], current)}
}

func (s *Server) syncDatabase() {
	s.syncTimer.recordStart(time.Now())
	s.database.sync()
	s.syncTimer.recordEnd(time.Now())
}

// checkDisk returns an error during an fsync of maxReadySync or longer, and for up to two syncWindow after it.
func (s *Server) checkDisk() error {
	if longest := s.syncTimer.getHealth(time.Now()).LongestSync; longest >= maxReadySync {
		return fmt.Errorf("the disk is stalled, so the node cannot vote: an fsync has taken %s", longest.Round(time.Second))
	}
	return nil
}
