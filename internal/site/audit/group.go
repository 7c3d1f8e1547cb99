package audit

import (
	"sync"
	"time"
)

// maxSyncWait bounds the delay of a replay, so that a blocked disk does not stop it.
const maxSyncWait = 25 * time.Millisecond

// syncGroup shares one Flush between the callers of AwaitSync that precede its start.
type syncGroup struct {
	mutex     sync.Mutex
	next      chan struct{}
	isRunning bool
}

// AwaitSync returns when the earlier records are durable, or after maxSyncWait.
func (l *Log) AwaitSync() {
	g := &l.group
	g.mutex.Lock()
	if g.next == nil {
		g.next = make(chan struct{})
	}
	done := g.next
	if !g.isRunning {
		g.isRunning = true
		go l.runSyncs()
	}
	g.mutex.Unlock()
	timer := time.NewTimer(maxSyncWait)
	defer timer.Stop()
	select {
	case <-done:
	case <-timer.C:
	}
}

func (l *Log) runSyncs() {
	for g := &l.group; ; {
		g.mutex.Lock()
		done := g.next
		g.next, g.isRunning = nil, done != nil
		g.mutex.Unlock()
		if done == nil {
			return
		}
		_ = l.Flush()
		close(done)
	}
}
