package site

import "time"

// See journal/budget-ledger.md for the measurements behind these values.
const (
	// commitPauseFactor times a commit's duration keeps a shared disk out of saturation.
	commitPauseFactor = 8
	// commitPausePerCharge lengthens the pause when charges arrive together, up to a little less than
	// the interval of wire.RoundPacing: a busy site then commits with each batch of its main stream.
	commitPausePerCharge = 10 * time.Millisecond
	maxBatchingPause     = 30 * time.Millisecond
	maxCommitPause       = 50 * time.Millisecond
)

// commitPacer spaces the ledger's commits, so that each carries more charges. A charge
// that finds the ledger idle is committed at once.
type commitPacer struct {
	// A charge that arrives after pauseEnd starts a commit. Without one, the commit starts at deadline.
	pauseEnd, deadline time.Time
}

// startPause is called after a commit of chargeCount charges that took duration.
func (p *commitPacer) startPause(duration time.Duration, chargeCount int) {
	pause := min(time.Duration(chargeCount-1)*commitPausePerCharge, maxBatchingPause)
	pause = min(max(pause, commitPauseFactor*duration), maxCommitPause)
	p.pauseEnd = time.Now().Add(pause)
	p.deadline = p.pauseEnd.Add(pause / 2)
}

// waitForPause returns when the next commit is due. It prefers a chargeSignal to its timer, because
// the process is then awake, and the first releases can share a write with the other replies.
func (p *commitPacer) waitForPause(chargeSignal <-chan struct{}) {
	if !time.Now().Before(p.pauseEnd) {
		return
	}
	timer := time.NewTimer(time.Until(p.deadline))
	defer timer.Stop()
	for time.Now().Before(p.pauseEnd) {
		select {
		case <-chargeSignal:
		case <-timer.C:
		}
	}
}
