package ledger

import (
	"context"
	"errors"
)

// A block is 1/blockDivisor of the remaining budget, within minBlock and
// maxBlock. It is what a crash forfeits. See journal/budget-ledger.md.
const (
	blockDivisor = 50
	minBlock     = 10 // the cost of the smallest packet
	maxBlock     = 5000
)

// Reservation is the site's budget register in the store.
type Reservation struct {
	// Owner is the only process that may change Reserved without forfeiting it.
	Owner [16]byte
	Epoch uint64
	// Reserved is at least the points that all processes of the site have spent.
	Reserved uint64
	// TopRequesters keeps the requesters' shares from rolling back with the disk. It lags by less than a block.
	TopRequesters TopRequesters
	// SwapID tells the owner's write from that of a copy of its memory, which has the same Owner.
	SwapID int64 `cbor:",omitempty"`
}

// Register is a linearizable compare-and-swap register. An absent register has
// the zero value and version 0. A CompareAndSwap that returns an error may still
// take effect, also after it has returned.
type Register interface {
	Load(ctx context.Context) (Reservation, uint64, error)
	CompareAndSwap(ctx context.Context, expectedVersion uint64, value Reservation) (uint64, error)
}

// Acquire fences every earlier process of the site and counts all that they
// reserved as spent. The journal cannot justify a lower figure: it may be a
// snapshot from the middle of a block. The caller retries after an error;
// after a success, Acquire changes nothing.
func (l *Ledger) Acquire(ctx context.Context) error {
	l.registerMutex.Lock()
	defer l.registerMutex.Unlock()
	if _, err := l.GetStatus(); !errors.Is(err, ErrNotAcquired) {
		return err
	}
	if err := l.load(ctx); err != nil {
		return err
	}
	if l.stored.Owner != l.options.Owner {
		// The journal exceeds the register only if the store was restored from a backup.
		reserved := max(l.stored.Reserved, l.history.spent)
		if err := l.swap(ctx, l.stored.Epoch+1, reserved); err != nil {
			return err
		}
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.epoch, l.spent, l.reserved, l.stateErr = l.stored.Epoch, l.stored.Reserved, l.stored.Reserved, nil
	l.spentAtSwap = l.spent
	sendSignal(l.ReserveSignal)
	return nil
}

// Reserve extends the reservation if it is low, and resumes the charges that
// waited for it. The caller retries after an error other than ErrFenced.
func (l *Ledger) Reserve(ctx context.Context) error {
	l.registerMutex.Lock()
	defer l.registerMutex.Unlock()
	defer l.retryBlocked()
	if l.isStale {
		if err := l.verify(ctx); err != nil {
			return err
		}
	}
	l.mutex.Lock()
	target, err := l.computeTarget(), l.stateErr
	l.mutex.Unlock()
	if err != nil {
		return err
	}
	if target > l.stored.Reserved || l.isSwapDue {
		if err := l.swap(ctx, l.epoch, max(target, l.stored.Reserved)); err != nil {
			return err
		}
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.reserved = l.stored.Reserved
	return nil
}

// computeTarget returns the reservation that covers the blocked charges and
// one more block, or the current reservation if that is sufficient.
func (l *Ledger) computeTarget() uint64 {
	if len(l.blocked) == 0 && !l.isReservationLow() {
		return l.reserved
	}
	target := l.spent + l.computeBlock()
	counted := map[[16]byte]bool{}
	for _, charge := range l.blocked {
		if !counted[charge.ID] {
			counted[charge.ID] = true
			target += ComputeCost(charge.PatientCount)
		}
	}
	return max(l.reserved, min(target, l.limits.SitePoints))
}

func (l *Ledger) computeBlock() uint64 {
	remaining := l.limits.SitePoints - min(l.spent, l.limits.SitePoints)
	return min(max(remaining/blockDivisor, minBlock), maxBlock, remaining)
}

// isReservationLow reports whether a quarter of the block is spent. The other
// three quarters serve queries during the round trip to the store.
func (l *Ledger) isReservationLow() bool {
	return 4*(l.reserved-l.spent) < 3*l.computeBlock()
}

// Verify reads the register. It returns ErrFenced if a later process owns it, and ErrNotAcquired
// if this process has resumed from a memory snapshot and must call Acquire again.
func (l *Ledger) Verify(ctx context.Context) error {
	l.registerMutex.Lock()
	defer l.registerMutex.Unlock()
	return l.verify(ctx)
}

func (l *Ledger) verify(ctx context.Context) error {
	if _, err := l.GetStatus(); errors.Is(err, ErrFenced) || errors.Is(err, ErrNotAcquired) {
		return err
	}
	if err := l.load(ctx); err != nil {
		return err
	}
	isOwner := l.stored.Owner == l.options.Owner
	if !isOwner && l.stored.Epoch >= l.epoch {
		l.setStateError(ErrFenced)
		return ErrFenced
	}
	if err := l.detectResume(); err != nil {
		return err
	}
	if !isOwner || l.stored.Reserved < l.reserved { // the store was restored from a backup
		return l.swap(ctx, l.epoch, max(l.reserved, l.stored.Reserved))
	}
	l.requestSwapAfterSpending()
	return nil
}

// RaiseEpoch makes the epoch at least minEpoch, and keeps the reservation.
func (l *Ledger) RaiseEpoch(ctx context.Context, minEpoch uint64) error {
	l.registerMutex.Lock()
	defer l.registerMutex.Unlock()
	if err := l.verify(ctx); err != nil || l.epoch >= minEpoch {
		return err
	}
	if err := l.swap(ctx, minEpoch, l.stored.Reserved); err != nil {
		return err
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.epoch = minEpoch
	return nil
}

// Close stops spending and returns the unspent part of the block. If it fails
// and is not retried, the next start forfeits that part.
func (l *Ledger) Close(ctx context.Context) error {
	l.registerMutex.Lock()
	defer l.registerMutex.Unlock()
	if _, err := l.GetStatus(); errors.Is(err, ErrFenced) || errors.Is(err, ErrNotAcquired) {
		return nil
	}
	l.setStateError(ErrClosed)
	l.mutex.Lock()
	l.reserved = l.spent
	l.mutex.Unlock()
	if l.isStale {
		if err := l.verify(ctx); err != nil {
			return err
		}
	}
	// The swap is made even if Reserved is unchanged: it invalidates an earlier
	// swap that timed out and could still take effect.
	return l.swap(ctx, l.epoch, l.reserved)
}

func (l *Ledger) setStateError(err error) {
	l.mutex.Lock()
	l.stateErr = err
	l.mutex.Unlock()
	l.retryBlocked()
}

func (l *Ledger) load(ctx context.Context) (err error) {
	l.stored, l.storedVersion, err = l.options.Register.Load(ctx)
	l.isStale = err != nil
	return err
}

func (l *Ledger) swap(ctx context.Context, epoch, reserved uint64) (err error) {
	// Every attempt at one version has the same ID, because any of them may take effect.
	if l.lastSwap.version != l.storedVersion+1 {
		l.lastSwap = swapAttempt{l.storedVersion + 1, l.options.Now().UnixNano()}
	}
	l.mutex.Lock()
	spent := l.spent
	l.history.mergeTopRequesters(&l.stored.TopRequesters)
	l.stored = Reservation{l.options.Owner, epoch, reserved, l.history.listTopRequesters(), l.lastSwap.id}
	l.mutex.Unlock()
	l.storedVersion, err = l.options.Register.CompareAndSwap(ctx, l.storedVersion, l.stored)
	if l.isStale = err != nil; err == nil {
		l.spentAtSwap, l.isSwapDue = spent, false
	}
	return err
}
