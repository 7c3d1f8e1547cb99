package acceptor

// This file stops a running node whose memory may be from a snapshot.

// GetVotingSession returns the ID of the session in which the node votes, or 0 while it does not.
func (a *Acceptor) GetVotingSession() uint64 {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if !a.recovery.isServing() {
		return 0
	}
	return a.sessionID
}

// Interrupt starts a recovery because the node may have been rolled back. It returns
// false if sessionID has ended, since a recovery has then started already.
func (a *Acceptor) Interrupt(sessionID uint64) bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if sessionID != a.sessionID {
		return false
	}
	a.startRecovery()
	a.recovery.isInterrupted = a.metadata.IsInitialized // the state of a partly recovered node counts toward no quorum
	return true
}

// IsCurrent reports whether the node votes, or has been interrupted and has kept its memory.
func (a *Acceptor) IsCurrent() bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.recovery.isComplete || a.recovery.isInterrupted
}

// DistrustMemory makes an interrupted node recover as after a restart, because its memory is probably from a snapshot.
// It reports whether the node was interrupted.
func (a *Acceptor) DistrustMemory() bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	wasInterrupted := a.recovery.isInterrupted
	if wasInterrupted {
		a.startRecovery()
	}
	return wasInterrupted
}

// checkOwnHighWaterMark starts a recovery if a peer lists a high-water mark of this node that the node does not remember.
// It runs before the peer's records are copied, because they lengthen the log and so raise the node's high-water mark.
// The caller holds the mutex.
func (a *Acceptor) checkOwnHighWaterMark(listed HighWaterMark) {
	if a.listHighWaterMarks()[a.selfIndex].isBelow(listed) {
		a.metadata.SeenHighWaterMarks[a.selfIndex] = listed
		a.startRecovery()
	}
}
