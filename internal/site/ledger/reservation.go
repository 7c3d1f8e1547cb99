package ledger

import (
	"context"
	"errors"
	"maps"
	"slices"
)

// Reservation is the site's budget register in the store.
type Reservation struct {
	// Owner is the only process that may change Reserved without forfeiting it.
	Owner [16]byte
	Epoch uint64
	// Reserved is at least the points that all processes of the site have spent.
	Reserved uint64
	// Spent and Forfeited are the owner's figures at the swap. They size later blocks, and show an old journal.
	Spent, Forfeited uint64 `cbor:",omitempty"`
	// TopRequesters is to each listed requester what Reserved is to the site, so that no share rolls back with the disk.
	// UnlistedPoints is the same for each other requester.
	TopRequesters  []RequesterTotal
	UnlistedPoints uint64 `cbor:",omitempty"`
	// SwapID tells the owner's write from that of a copy of its memory, which has the same Owner.
	SwapID int64 `cbor:",omitempty"`
	// IsClosed says that the owner has shut down and returned its block.
	IsClosed bool `cbor:",omitempty"`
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
		l.mutex.Lock()
		l.spent, l.forfeited = reserved, l.stored.Forfeited+subtractOrZero(reserved, max(l.stored.Spent, l.history.spent))
		l.followsClose, l.lacksStoredSpending = l.stored.IsClosed, subtractOrZero(l.stored.Spent, l.stored.Forfeited) > l.history.spent
		l.forfeitRequesterBlocks()
		l.mutex.Unlock()
		if err := l.swap(ctx, l.stored.Epoch+1, reserved); err != nil {
			return err
		}
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.epoch, l.spent, l.reserved, l.stateErr = l.stored.Epoch, l.stored.Reserved, l.stored.Reserved, nil
	l.recent, l.isInDoubt = recentSpending{}, false
	if l.spent > l.history.spent {
		l.requestCheckpoint()
	}
	sendSignal(l.ReserveSignal)
	return nil
}

// FollowsCleanShutdown reports whether the process before the last Acquire had called Close.
func (l *Ledger) FollowsCleanShutdown() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.followsClose
}

// LacksStoredSpending reports whether the last Acquire found more points charged in the register than in the journal.
func (l *Ledger) LacksStoredSpending() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.lacksStoredSpending
}

// Reserve fits the reservation to the block size, and resumes the charges that
// waited for it. The caller retries after an error other than ErrFenced.
func (l *Ledger) Reserve(ctx context.Context) error {
	l.registerMutex.Lock()
	defer l.registerMutex.Unlock()
	defer l.RetryBlocked()
	if err := l.prepareSwap(ctx); err != nil {
		return err
	}
	l.mutex.Lock()
	target, err := l.computeTarget(l.options.Now()), l.stateErr
	isChanged := target != l.reserved || target != l.stored.Reserved
	l.isSwapDue, l.isRequesterSwapDue = l.isSwapDue || l.isRequesterSwapDue, false
	// reserved falls before a swap, and rises only after a confirmed one, which
	// invalidates every earlier attempt to lower the register.
	l.reserved = min(l.reserved, target)
	l.mutex.Unlock()
	if err != nil || !isChanged && !l.isSwapDue {
		return err
	}
	if err := l.swap(ctx, l.epoch, target); err != nil {
		return err
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.reserved = target
	return nil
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
	if err := l.prepareSwap(ctx); err != nil {
		return err
	}
	l.mutex.Lock()
	l.reserved = l.spent
	l.mutex.Unlock()
	// The swap is made even if Reserved is unchanged: it invalidates an earlier
	// swap that timed out and could still take effect.
	return l.swap(ctx, l.epoch, l.reserved)
}

func (l *Ledger) setStateError(err error) {
	l.mutex.Lock()
	l.stateErr = err
	l.mutex.Unlock()
	l.RetryBlocked()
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
	l.maxProposed = max(l.maxProposed, reserved)
	block := subtractOrZero(reserved, l.spent)
	if l.isInDoubt {
		l.forfeitRequesterBlocks()
		block = 0
	}
	list := l.computeRequesterTargets(block)
	totals, unlistedPoints := list.sortTotals()
	l.stored = Reservation{l.options.Owner, epoch, reserved, l.spent, l.forfeited, totals, unlistedPoints, l.lastSwap.id, errors.Is(l.stateErr, ErrClosed)}
	isEqual := func(other requesterList) bool {
		return other.unlistedPoints == list.unlistedPoints && maps.Equal(other.pointsByHash, list.pointsByHash)
	}
	if !slices.ContainsFunc(l.proposedRequesters, isEqual) {
		l.proposedRequesters = append(l.proposedRequesters, list)
	}
	l.mutex.Unlock()
	l.storedVersion, err = l.options.Register.CompareAndSwap(ctx, l.storedVersion, l.stored)
	l.isStale = err != nil
	if err != nil {
		return err
	}
	l.isSwapDue, l.spentAtSwap = false, l.stored.Spent
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.proposedRequesters = append(l.proposedRequesters[:0], list)
	if !l.isInDoubt {
		l.maxProposed = reserved
	}
	return nil
}
