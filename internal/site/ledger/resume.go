package ledger

import (
	"context"
	"encoding/binary"
	"fmt"
)

// swapAttempt is the register version that a swap would create, and its Reservation.SwapID.
type swapAttempt struct {
	version uint64
	id      int64
}

// detectResume returns ErrNotAcquired if the loaded register has a write under this process's Owner that the
// process does not remember. Its memory is then from a snapshot, and its count of spent points is too low.
// The caller holds registerMutex.
func (l *Ledger) detectResume() error {
	loaded := swapAttempt{l.storedVersion, l.stored.SwapID}
	isResumed := l.stored.Owner == l.options.Owner && loaded.version >= l.lastSwap.version && loaded != l.lastSwap
	if isSwapPending := l.lastSwap.version == loaded.version+1; !isSwapPending {
		l.lastSwap = loaded
	}
	if !isResumed {
		return nil
	}
	l.setStateError(ErrNotAcquired)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	// The original may have spent its whole reservation, and this copy's points since its last swap are on top of that.
	l.history.spent = max(l.spent, l.stored.Reserved+subtractOrZero(l.spent, l.spentAtSwap))
	// Under another Owner, Acquire forfeits the reservation, and fences the original process if that still runs.
	owner := l.options.Owner[:]
	binary.BigEndian.PutUint64(owner, binary.BigEndian.Uint64(owner)+uint64(l.options.Now().UnixNano()))
	return fmt.Errorf("%w: the process has resumed from a memory snapshot", ErrNotAcquired)
}

// SuspectResume reports that the process may have resumed from a memory snapshot. Spending within
// a block leaves no trace in the register, so the next Reserve or Close forfeits the block.
// It does not block, and must precede every request and store call that follows the resume.
func (l *Ledger) SuspectResume() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.isInDoubt = true
	sendSignal(l.ReserveSignal)
}

// prepareSwap reads the register if it may have changed, and forfeits a block that is
// in doubt. The caller holds registerMutex.
func (l *Ledger) prepareSwap(ctx context.Context) error {
	l.mutex.Lock()
	isInDoubt, maxProposed := l.isInDoubt, l.maxProposed
	l.mutex.Unlock()
	if !l.isStale && !isInDoubt {
		return nil
	}
	if err := l.verify(ctx); err != nil || !isInDoubt {
		return err
	}
	spent := max(maxProposed, l.stored.Reserved)
	if err := l.swap(ctx, l.epoch, spent); err != nil {
		return err
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.forfeited += spent - l.spent
	if spent > l.spent {
		l.requestCheckpoint()
	}
	l.spent, l.reserved, l.recent, l.isInDoubt = spent, spent, recentSpending{}, false
	return nil
}

// RequestSwap makes the next Reserve swap even if the reservation is unchanged, so that
// detectResume also finds a snapshot that lacks only audit rows.
func (l *Ledger) RequestSwap() {
	l.registerMutex.Lock()
	defer l.registerMutex.Unlock()
	l.isSwapDue = true
	sendSignal(l.ReserveSignal)
}
