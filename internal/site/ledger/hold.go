package ledger

// HoldReleases makes later first releases wait, unless the number of packets that
// have been charged differs from expectedCount. Replays continue.
func (l *Ledger) HoldReleases(expectedCount int) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.history.released)+len(l.uncommitted) != expectedCount {
		return false
	}
	l.isHeld = true
	return true
}

// ResumeReleases undoes HoldReleases.
func (l *Ledger) ResumeReleases() {
	l.mutex.Lock()
	l.isHeld = false
	l.mutex.Unlock()
	l.RetryBlocked()
}

// CountReleases returns the number of distinct packets in the journal.
func (h *History) CountReleases() int { return len(h.released) }
