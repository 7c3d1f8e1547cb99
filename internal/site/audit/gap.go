package audit

import "time"

// gapMargin extends a gap backwards. A row has the time of its ask, and a first
// release can reach the disk after later replays, having waited for a block and a commit.
const gapMargin = 5 * time.Second

// The causes of a gap, for Event.Action.
const (
	causeUncleanEnd    = "the site did not shut down cleanly; a kill loses no row, but a power loss or an old disk can"
	causeMissingFrames = "a file of the audit log is damaged or was removed"
	causeEpochMismatch = "the disk lacks the previous start that the store counted; it is old or was wiped, or the store was restored"
	causeResume        = "the site resumed from a memory snapshot, or the store was rolled back"
	causeInterruption  = "the site lost every connection, or its clock jumped; rows are missing only if it resumed from a memory snapshot"
	causeRestore       = "the site was restored from a backup"
	causeUnverified    = "the site is stopped or has not compared its disk with the store; rows are missing only after a power loss or on an old disk"
)

// gapDetector derives KindGap events from a log's records.
type gapDetector struct {
	// cause is set from the discovery of a possible loss until its event is returned.
	cause string
	// servedTime is the last time at which the site is known to have served from this disk.
	servedTime time.Time
	epoch      uint64
	// acquireTime is that of the run's last tagAcquiredEpoch, or zero.
	acquireTime time.Time
	// isRunOpen is set until the run's tagClose.
	isRunOpen bool
}

// openGap keeps an earlier cause, except the weakest.
func (d *gapDetector) openGap(cause string) {
	if d.cause == "" || d.cause == causeInterruption {
		d.cause = cause
	}
}

// openInterruption opens a gap from contactTime, which precedes any snapshot from which the process has resumed.
func (d *gapDetector) openInterruption(contactTime time.Time) {
	if d.cause == "" {
		d.cause, d.servedTime = causeInterruption, contactTime
	}
}

func (d *gapDetector) beginRun() {
	if d.isRunOpen {
		d.openGap(causeUncleanEnd)
	}
	d.isRunOpen, d.acquireTime = true, time.Time{}
}

func (d *gapDetector) checkEpoch(now time.Time, epoch uint64) {
	if !d.acquireTime.IsZero() {
		// Asks that the snapshot held are logged after the resume, so the last replay does not date the snapshot.
		d.cause, d.servedTime = causeResume, d.acquireTime
	} else if epoch != d.epoch+1 && (d.cause == "" || d.cause == causeUncleanEnd) {
		// This replaces causeUncleanEnd, which would suggest that no row is missing.
		d.cause = causeEpochMismatch
	}
	d.epoch, d.acquireTime = epoch, now
}

// closeGap notes that the site served at now, and visits the gap that this ends, if there is one.
func (d *gapDetector) closeGap(now time.Time, visit func(*Event) error) error {
	cause, servedTime := d.cause, d.servedTime
	d.cause, d.servedTime = "", now
	if cause == "" {
		return nil
	}
	gap := Event{Kind: KindGap, Request: Request{Time: now}, Action: cause}
	if !servedTime.IsZero() {
		gap.MissingSince = servedTime.Add(-gapMargin)
	}
	return visit(&gap)
}
