package ledger

// HoldReleases makes later first releases wait, unless the number of packets that
// have been charged differs from expectedCount. Replays continue.
func (l *Ledger) HoldReleases(expectedCount int) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.countReleasesLocked() != expectedCount {
		return false
	}
	l.isHeld = true
	return true
}

// ExpireHold makes first releases Unavailable until the current hold ends.
func (l *Ledger) ExpireHold() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.isHoldExpired = l.isHeld
}

// CountReleases returns the number that HoldReleases expects.
func (l *Ledger) CountReleases() int {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.countReleasesLocked()
}

func (l *Ledger) countReleasesLocked() int { return len(l.history.released) + len(l.uncommitted) }

// ResumeReleases undoes HoldReleases. It charges no waiting packet, since its evidence version may have been replaced.
func (l *Ledger) ResumeReleases() {
	l.mutex.Lock()
	blocked := l.blocked
	l.isHeld, l.isHoldExpired, l.blocked = false, false, nil
	l.pendingCount -= len(blocked)
	l.mutex.Unlock()
	for _, charge := range blocked {
		charge.Done(Resumed)
	}
}

// CountReleases returns the number of distinct packets in the journal.
func (h *History) CountReleases() int { return len(h.released) }
