package api

import (
	"fmt"
	"sync"
	"time"

	"tolvera.example/oncopool/internal/coordinator/backend"
)

const (
	// maxSocketDelay is the time after which the Go client hedges a query that has no acknowledgement.
	maxSocketDelay = 100 * time.Millisecond
	// A backlog is a series of minBacklogCount delayed queries over minBacklogDuration. Those that a pause has delayed are read at once.
	minBacklogCount    = 16
	minBacklogDuration = 200 * time.Millisecond
)

var errBacklog = fmt.Errorf("%w: queries wait over %v for this coordinator to read them", backend.ErrOverloaded, maxSocketDelay)

// backlogDetector finds a standing queue in the sockets, as CoDel does in a router. The entry cannot see that queue: the
// clients of those queries hedge and cancel them, and so return their credit. It is safe for concurrent use.
type backlogDetector struct {
	mutex sync.Mutex
	// The series has delayedCount queries, which were read from firstAt to lastAt.
	delayedCount    int
	firstAt, lastAt time.Time
}

// recordQuery takes the time that a query has spent in its socket, and reports whether the query is part of a backlog.
func (d *backlogDetector) recordQuery(delay time.Duration, now time.Time) (isBacklog bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if delay <= maxSocketDelay {
		return false
	}
	if now.Sub(d.lastAt) > time.Second {
		d.delayedCount, d.firstAt = 0, now
	}
	d.delayedCount, d.lastAt = d.delayedCount+1, now
	return d.delayedCount >= minBacklogCount && now.Sub(d.firstAt) >= minBacklogDuration
}
