package ledger

import (
	"fmt"
	"maps"
	"slices"
	"time"
)

const (
	// DeferralInterval separates the owner's calls of DeferCommit while a Commit is blocked.
	DeferralInterval = 750 * time.Millisecond
	// CommitTimeout is the duration of a Commit after which the owner calls ExpireCommit.
	CommitTimeout = 6 * time.Second
)

// ErrCommitTimeout is Status.DiskErr from ExpireCommit until that Commit returns.
var ErrCommitTimeout = fmt.Errorf("a write of the ledger has been blocked for over %v", CommitTimeout)

// SubmitTogether calls submit, and starts no Commit meanwhile, so that one sync covers the charges that submit applies.
// Neither submit nor a Charge.Done that it causes may call SubmitTogether.
func (l *Ledger) SubmitTogether(submit func()) {
	l.groupMutex.RLock()
	defer l.groupMutex.RUnlock()
	submit()
}

// Commit writes and syncs every queued charge at once, and only then reports
// their outcomes. After an error the charges stay applied and no new one is
// admitted until a later Commit succeeds, so a failing disk drains no budget.
func (l *Ledger) Commit() error { return l.CommitBatch(func() {}) }

// CommitBatch is Commit that calls beforeOutcomes after its last disk operation and before its first Charge.Done, unless it has no work.
func (l *Ledger) CommitBatch(beforeOutcomes func()) error {
	l.groupMutex.Lock()
	l.mutex.Lock()
	l.groupMutex.Unlock()
	records, releaseIDs := l.records, l.recordIDs
	checkpoint, hasCheckpoint := Checkpoint{}, l.isCheckpointDue
	if hasCheckpoint {
		checkpoint = l.buildCheckpoint()
	}
	if len(records) == 0 && !hasCheckpoint {
		l.mutex.Unlock()
		return nil
	}
	l.records, l.recordIDs = l.spareRecords[:0], l.spareIDs[:0]
	l.isCommitting, l.isCheckpointDue = true, false
	l.mutex.Unlock()
	var err error
	if hasCheckpoint { // It comes first, because a failed Commit appends its records again.
		err = l.options.SaveCheckpoint(checkpoint)
	}
	if err == nil && len(records) > 0 {
		err = l.options.Journal.Append(records)
	}
	if err == nil && len(records) > 0 {
		err = l.options.Journal.Sync()
	}

	l.mutex.Lock()
	l.isCommitting = false
	l.diskErr = err
	if err != nil {
		l.records, l.recordIDs = slices.Concat(records, l.records), slices.Concat(releaseIDs, l.recordIDs)
		l.isCheckpointDue = l.isCheckpointDue || hasCheckpoint
	}
	decided := l.spareCharges[:0]
	for _, releaseID := range releaseIDs {
		decided = append(decided, l.uncommitted[releaseID]...)
		if err == nil {
			l.history.released[releaseID] = struct{}{}
			delete(l.uncommitted, releaseID)
		} else {
			l.uncommitted[releaseID] = nil
		}
	}
	l.pendingCount -= len(decided)
	l.mutex.Unlock()
	beforeOutcomes()
	for _, charge := range decided {
		if err != nil {
			charge.outcome = Unavailable
		}
		charge.Done(charge.outcome)
	}
	l.spareRecords, l.spareIDs, l.spareCharges = records, releaseIDs, decided
	return err
}

// ExpireCommit treats the Commit in progress as a disk error until it
// returns: the charges that wait for the disk, and all new ones, are Unavailable.
// Those that were paid stay paid, and are free replays afterwards. It returns false without a Commit.
func (l *Ledger) ExpireCommit() bool { return l.endWaits(Unavailable) }

// DeferCommit makes the charges Deferred that wait for the Commit in progress. They stay paid, so a retry of their queries finds them released.
func (l *Ledger) DeferCommit() { l.endWaits(Deferred) }

func (l *Ledger) endWaits(outcome Outcome) bool {
	var expired []*Charge
	l.mutex.Lock()
	isExpired := l.isCommitting
	if isExpired {
		if outcome == Unavailable {
			l.diskErr = ErrCommitTimeout
		}
		// The order of the replies is fixed, so that a simulated run replays exactly.
		for _, releaseID := range slices.SortedFunc(maps.Keys(l.uncommitted), func(a, b [16]byte) int { return slices.Compare(a[:], b[:]) }) {
			expired, l.uncommitted[releaseID] = append(expired, l.uncommitted[releaseID]...), nil
		}
		l.pendingCount -= len(expired)
	}
	l.mutex.Unlock()
	for _, charge := range expired {
		charge.Done(outcome)
	}
	return isExpired
}
