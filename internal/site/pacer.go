package site

import (
	"sync"
	"time"

	"tolvera.example/oncopool/internal/site/ledger"
)

// See journal/query-path.md and journal/site-disk-operations.md for the measurements behind these values.
const (
	// A commit that takes longer than fastCommitDuration is followed by a pause of
	// commitPauseFactor times the excess, which keeps a shared disk out of saturation.
	fastCommitDuration = 2 * time.Millisecond
	commitPauseFactor  = 8
	maxCommitPause     = 30 * time.Millisecond
	// The backoff grows by half of the queueing delay above targetQueueingDelay, which a busy
	// processor rarely causes twice in a row. It shrinks by 1/backoffDecayDivisor after a commit below the target.
	targetQueueingDelay = 25 * time.Millisecond
	backoffDecayDivisor = 8
	maxBackoff          = 1200 * time.Millisecond
	// A disk is congested for ledger.CommitTimeout after a commit whose queueing delay and backoff add up to minCongestedDelay.
	minCongestedDelay = 200 * time.Millisecond
)

// commitPacer spaces the ledger's commits on a slow disk, so that each carries more charges.
//
// Sites that saturate a shared disk get one commit each per turn, wherever they wait. A charge that arrives
// during a pause joins the next commit, whereas one that arrives while a commit queues needs another turn.
type commitPacer struct {
	mutex                   sync.Mutex
	pauseEnd, congestionEnd time.Time
	// backoff is the part of a turn that the site spends outside the disk's queue.
	backoff time.Duration
	// minDuration estimates a commit on the idle disk, starting from the first sync of the process.
	minDuration      time.Duration
	previousDuration time.Duration
}

// startPause is called after a commit that took duration.
func (p *commitPacer) startPause(duration time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	now := time.Now()
	idleTime := max(now.Add(-duration).Sub(p.pauseEnd), 0)
	p.backoff -= min(idleTime, p.backoff)
	p.minDuration = min(p.minDuration, duration)
	queueingDelay := duration - p.minDuration
	if queueingDelay <= targetQueueingDelay {
		p.backoff -= p.backoff / backoffDecayDivisor
	} else {
		// One slow commit is no queue.
		excess := max(min(duration, p.previousDuration)-p.minDuration-targetQueueingDelay, 0)
		p.backoff = min(p.backoff+excess/2, maxBackoff)
	}
	p.congestionEnd = time.Time{}
	if queueingDelay+p.backoff >= minCongestedDelay {
		p.congestionEnd = now.Add(ledger.CommitTimeout)
	}
	pause := min(commitPauseFactor*(duration-fastCommitDuration), maxCommitPause)
	p.pauseEnd, p.previousDuration = now.Add(max(pause, p.backoff)), duration
}

// waitForPause returns when the next commit is due.
func (p *commitPacer) waitForPause() {
	p.mutex.Lock()
	pauseEnd := p.pauseEnd
	p.mutex.Unlock()
	time.Sleep(time.Until(pauseEnd))
}

// isCongested reports whether the disk has recently completed a commit, but only after a long queue.
// A charge that is late then is so because of load, and a retry of its query finds it paid.
func (p *commitPacer) isCongested() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return !p.congestionEnd.IsZero() && time.Now().Before(p.congestionEnd)
}
