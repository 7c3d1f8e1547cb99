package site

import (
	"sync"
	"time"
)

// See journal/query-path.md and journal/node-size.md for the measurements behind these values.
const (
	// A commit that takes longer than fastCommitDuration is followed by a pause of
	// commitPauseFactor times the excess, which keeps a shared disk out of saturation.
	fastCommitDuration = 2 * time.Millisecond
	commitPauseFactor  = 8
	maxCommitPause     = 30 * time.Millisecond
	// A disk is congested if two consecutive commits queue for over congestedQueueingDelay.
	// The pause is then congestedPauseFactor times that excess.
	congestedQueueingDelay = 10 * time.Millisecond
	congestedPauseFactor   = 10
	maxCongestedPause      = 500 * time.Millisecond
)

// commitPacer spaces the ledger's commits on a slow disk, so that each carries more charges.
//
// Sites that saturate a shared disk get one commit each per turn, wherever they wait. A charge that arrives
// during a pause joins the next commit, whereas one that arrives while a commit queues needs another turn.
type commitPacer struct {
	mutex    sync.Mutex
	pauseEnd time.Time
	// minDuration estimates a commit on the idle disk, starting from the first sync of the process.
	minDuration      time.Duration
	previousDuration time.Duration
}

// startPause is called after a commit that took duration.
func (p *commitPacer) startPause(duration time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.minDuration = min(p.minDuration, duration)
	pause := min(commitPauseFactor*(duration-fastCommitDuration), maxCommitPause)
	queueingDelay := min(duration, p.previousDuration) - p.minDuration
	congestedPause := min(congestedPauseFactor*(queueingDelay-congestedQueueingDelay), maxCongestedPause)
	p.pauseEnd, p.previousDuration = time.Now().Add(max(pause, congestedPause)), duration
}

// waitForPause returns when the next commit is due.
func (p *commitPacer) waitForPause() {
	p.mutex.Lock()
	pauseEnd := p.pauseEnd
	p.mutex.Unlock()
	time.Sleep(time.Until(pauseEnd))
}
