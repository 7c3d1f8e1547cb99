package site

import "time"

// See journal/query-path.md for the measurements behind these values.
const (
	// A commit that takes longer than fastCommitDuration is followed by a pause of
	// commitPauseFactor times the excess, which keeps a shared disk out of saturation.
	fastCommitDuration = 2 * time.Millisecond
	commitPauseFactor  = 8
	maxCommitPause     = 30 * time.Millisecond
)

// commitPacer spaces the ledger's commits on a slow disk, so that each carries more charges.
type commitPacer struct{ pauseEnd time.Time }

// startPause is called after a commit that took duration.
func (p *commitPacer) startPause(duration time.Duration) {
	p.pauseEnd = time.Now().Add(min(commitPauseFactor*(duration-fastCommitDuration), maxCommitPause))
}

// waitForPause returns when the next commit is due.
func (p *commitPacer) waitForPause() { time.Sleep(time.Until(p.pauseEnd)) }
