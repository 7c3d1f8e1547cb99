package ledger

import (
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
	l.history.spent = l.spent
	// Under another Owner, Acquire forfeits the reservation, and fences the original process if that still runs.
	owner := l.options.Owner[:]
	binary.BigEndian.PutUint64(owner, binary.BigEndian.Uint64(owner)+uint64(l.options.Now().UnixNano()))
	return fmt.Errorf("%w: the process has resumed from a memory snapshot", ErrNotAcquired)
}

// RequestSwap makes the next Verify request a swap even if no point was spent, so that
// detectResume also finds a snapshot that lacks only replays or free packets.
func (l *Ledger) RequestSwap() {
	l.registerMutex.Lock()
	defer l.registerMutex.Unlock()
	l.isSwapDue = true
}

// requestSwapAfterSpending makes Reserve rewrite the register if points were spent since the latest swap, so that
// detectResume also finds spending that needed no further block. The caller holds registerMutex.
func (l *Ledger) requestSwapAfterSpending() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.isSwapDue = l.isSwapDue || l.spent != l.spentAtSwap; l.isSwapDue {
		sendSignal(l.ReserveSignal)
	}
}
