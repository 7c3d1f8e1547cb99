package quota

import (
	"bytes"
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"tolvera.example/oncopool/internal/store/kv"
)

const (
	// A crash of the holder forfeits its lease, so a lease exceeds idleLeaseSize only while it is being used,
	// or for signInPeriod after a sign-in. See journal/bugs/bug-idle-leases-accumulate.md.
	idleLeaseSize    = standbyLeaseSize
	initialLeaseSize = 16
	maxLeaseSize     = 32
	signInPeriod     = 30 * time.Second
	// minLeaseSize is the first lease beside a full one. It then grows with the profiles of the last usePeriod.
	minLeaseSize = 2
	usePeriod    = 10 * time.Second
	// reserveCount is the number of profiles that are left when a lease is renewed, or the other leases are recalled.
	reserveCount = 8
	// maxLeaseCount bounds the writers that contend for a register after a recall.
	maxLeaseCount = 8
	leaseDuration = 30 * time.Minute
	// forfeitDelay is how long after its expiry a lease can still be returned.
	forfeitDelay = 10 * time.Minute
)

// leaseDemand is the reason to lease in the next exchange, in ascending priority.
type leaseDemand int

const (
	demandNone leaseDemand = iota
	// demandReduction writes a lease that reduceLease has made smaller.
	demandReduction
	demandStandby
	// demandFailover follows an admission by the standby. From demandRenewal on, the requester is known to stay at this coordinator.
	demandFailover
	demandRenewal
	demandSignIn
)

// account is one process's state of one requester. It performs no I/O and reads no clock.
type account struct {
	key     string
	windows []window
	usedAt  time.Time

	// version and stored cache the register.
	version uint64
	stored  history
	// lease has a nonzero id while the register may hold it. Whatever the outcome of an exchange,
	// the size in the register covers unusedCount and the part of unwritten that the register lacks.
	lease       lease
	unusedCount int
	unwritten   []admission
	// requested holds the latest profiles that this process was asked to admit.
	requested  []admission
	signedInAt time.Time
	// isForfeited keeps an exchange in flight from being followed by one that would shrink the lease.
	isForfeited bool
	// defersReturnUntil is zero, or ends the period in which another process writes the return of the surrendered lease.
	defersReturnUntil time.Time
	// calledIDs are the leases of other processes whose surrender was requested, and surrendered those that the next swap removes.
	calledIDs   []uint64
	surrendered []surrenderedLease
	// calledAt is when the last recall ended. recallEnded is nil unless one is running, and is closed at its end.
	calledAt    time.Time
	recallEnded chan struct{}

	demand  leaseDemand
	waiters []*waiter
	// delegated holds the waiter of each profile for which other coordinators are polling.
	delegated map[digest]*waiter
	// delegatesUntil is the end of the period in which a waiter that canDelegate starts no exchange.
	delegatesUntil time.Time
	isSyncing      bool
	synced         chan struct{} // closed when isSyncing becomes false
}

// waiter is a call of Admit that needs the store.
type waiter struct {
	ctx     context.Context
	profile digest
	result  chan error
	// isPlanned is set once an exchange has started after the call. Only such an exchange can refuse it.
	isPlanned bool
	// A waiter that canDelegate ends with errContended after maxConflictCount lost swaps, after one against recent admissions, or at slowExchangeTimeout.
	canDelegate   bool
	conflictCount int
}

// exchange is a swap of the register at version, or a read if data is nil.
type exchange struct {
	version uint64
	data    []byte
	demand  leaseDemand
	// lease is the account's lease in data, or zero. addedCount is by how much it raises unusedCount.
	lease      lease
	addedCount int
	// writtenCount is the length of the prefix of unwritten that data holds.
	writtenCount int
	// recalledIDs are the leases whose holders are to be called now.
	recalledIDs []uint64
}

// needsStandby reports whether the exchange takes or renews a lease that the standby does not know of.
func (e *exchange) needsStandby() bool {
	return e.lease.size > 0 && e.demand != demandReduction && e.demand != demandStandby && e.demand != demandFailover
}

func (a *account) getName() string { return a.key[len(keyPrefix):] }

func (a *account) admitFromMemory(profile digest, now time.Time) bool {
	if containsProfile(a.stored.admissions, profile, now, repeatPeriod) || containsProfile(a.unwritten, profile, now, repeatPeriod) {
		return true
	}
	if a.unusedCount == 0 || !now.Before(a.lease.expiresAt) {
		return false
	}
	a.unusedCount--
	a.unwritten = append(a.unwritten, admission{profile, now})
	return true
}

func (a *account) recordRequest(profile digest, now time.Time) {
	if !containsProfile(a.requested, profile, now, usePeriod) {
		a.requested = append(a.requested[max(len(a.requested)+1-maxLeaseSize, 0):], admission{profile, now})
	}
}

// countRequested returns the number of profiles that recordRequest has taken within usePeriod, up to maxLeaseSize.
func (a *account) countRequested(now time.Time) (count int) {
	for _, requested := range a.requested {
		if now.Sub(requested.time) < usePeriod {
			count++
		}
	}
	return count
}

// computeLeaseSize returns the size that the requester's recent use of this process justifies.
func (a *account) computeLeaseSize(now time.Time) int {
	minSize := idleLeaseSize
	if now.Sub(a.signedInAt) < signInPeriod {
		minSize = initialLeaseSize
	}
	return min(max(minSize, 2*a.countRequested(now)), maxLeaseSize)
}

// reduceLease gives up the unused profiles above computeLeaseSize, and reports whether the register needs an exchange.
func (a *account) reduceLease(now time.Time) (isReduced bool) {
	if a.lease.size <= idleLeaseSize {
		return false
	}
	size := a.computeLeaseSize(now)
	if size > idleLeaseSize && a.unusedCount < 2*size {
		return false
	}
	a.unusedCount, a.demand = min(a.unusedCount, size), max(a.demand, demandReduction)
	return true
}

func (a *account) needsRenewal(now time.Time) bool {
	return a.lease.size > 0 && !a.lease.isRecalled &&
		(a.unusedCount <= min(reserveCount, a.lease.size/2) || a.lease.expiresAt.Sub(now) < leaseDuration/2)
}

func (a *account) disableLease() { a.lease.isRecalled, a.unusedCount = true, 0 }

func (a *account) needsExchange() bool {
	a.waiters = slices.DeleteFunc(a.waiters, func(w *waiter) bool { return w.ctx.Err() != nil })
	return !a.isForfeited && (len(a.waiters) > 0 || a.demand != demandNone || len(a.surrendered) > 0 || a.lease.isRecalled && a.defersReturnUntil.IsZero())
}

// buildSettledHistory returns the cached history with this process's lease and the surrendered ones replaced by the profiles that they admitted.
func (a *account) buildSettledHistory(now time.Time) *history {
	settled := &history{admissions: slices.Clone(a.stored.admissions), leases: slices.Clone(a.stored.leases)}
	settled.settleLease(a.lease.id, a.unwritten)
	for _, other := range a.surrendered {
		settled.settleLease(other.id, other.unwritten)
	}
	settled.forfeitLeases(now.Add(-forfeitDelay))
	return settled
}

// planExchange writes the admitted profiles, admits as many waiters as fit, and renews or returns the lease.
func (a *account) planExchange(now time.Time) *exchange {
	planned := &exchange{version: a.version, demand: a.demand, writtenCount: len(a.unwritten)}
	next := a.buildSettledHistory(now)
	// Admit keeps spending unusedCount during the exchange, so that much stays leased.
	availableCount := max(next.countAvailable(a.windows, now)-a.unusedCount, 0)
	for _, w := range a.waiters {
		w.isPlanned = true
		if availableCount > 0 && !containsProfile(next.admissions, w.profile, now, repeatPeriod) {
			next.admissions = append(next.admissions, admission{w.profile, now})
			availableCount--
		}
	}
	isInUse := len(a.waiters)+len(a.unwritten) > 0
	if isInUse && availableCount < reserveCount {
		planned.recalledIDs = a.listUncalledLeases(next.leases, now)
	} else if len(next.leases) >= maxLeaseCount && a.demand >= demandRenewal {
		planned.recalledIDs = a.listUncalledLeases(next.leases[:len(next.leases)-maxLeaseCount+1], now)
	}
	if a.lease.isRecalled {
		planned.demand = min(a.demand, demandRenewal) // a sign-in gets a new lease in the next exchange
	} else {
		planned.addedCount = a.allocateLease(next.leases, availableCount, now)
	}
	if size := a.unusedCount + planned.addedCount; size > 0 {
		if a.lease.id == 0 {
			a.lease.id = rand.Uint64() | 1
		}
		planned.lease = lease{id: a.lease.id, expiresAt: now.Add(leaseDuration).Truncate(time.Second), size: size}
		if a.demand == demandReduction && len(a.waiters) == 0 {
			planned.lease.expiresAt = a.lease.expiresAt
		}
		next.leases = append(next.leases, planned.lease)
	}
	next.keepLatest(max(a.windows[0].limit, a.windows[1].limit))
	if data := next.encode(); !bytes.Equal(data, a.stored.encode()) {
		planned.data = data
	}
	return planned
}

// allocateLease returns how much of availableCount to add to the lease.
func (a *account) allocateLease(otherLeases []lease, availableCount int, now time.Time) (addedCount int) {
	// Queries that rotate over the coordinators would otherwise recall each other's leases.
	if a.demand < demandRenewal && a.lease.size == 0 && (len(otherLeases) >= maxLeaseCount || availableCount < 4*initialLeaseSize) {
		return 0
	}
	targetSize := a.computeLeaseSize(now)
	switch {
	case a.demand == demandStandby && len(a.waiters) == 0:
		targetSize = standbyLeaseSize
	case !a.mayHoldFullLease(otherLeases): // Behind a load balancer every coordinator sees a few queries, and one crash would forfeit a full lease at each.
		targetSize = min(targetSize, max(minLeaseSize, min(a.lease.size, standbyLeaseSize), a.countRequested(now)))
	case len(a.unwritten)+len(a.waiters) == 0:
		targetSize = min(targetSize, initialLeaseSize)
	}
	return max(min(targetSize-a.unusedCount, (availableCount+1)/2), 0)
}

// mayHoldFullLease allows two leases above standbyLeaseSize after sign-ins, because a client signs in at two coordinators.
// Without a sign-in, it allows one beside the standby's.
func (a *account) mayHoldFullLease(otherLeases []lease) bool {
	fullCount := len(slices.DeleteFunc(slices.Clone(otherLeases), func(other lease) bool { return other.size <= standbyLeaseSize }))
	if a.signedInAt.IsZero() {
		return fullCount == 0 && len(otherLeases) <= 1
	}
	return fullCount <= 1
}

// finishExchange takes the register after planned, and ends the waiters that it decides.
func (a *account) finishExchange(planned *exchange, register kv.Register, isApplied bool, now time.Time) error {
	stored, err := parseHistory(register.Data)
	if err != nil {
		return err
	}
	isBusy := slices.ContainsFunc(stored.admissions, func(admitted admission) bool {
		return now.Sub(admitted.time).Abs() < delegationPeriod && !slices.Contains(a.stored.admissions, admitted)
	})
	a.version, a.stored = register.Version, stored
	a.dropEndedLeases()
	isRecalled := a.lease.isRecalled || slices.ContainsFunc(stored.leases, func(l lease) bool { return l.id == a.lease.id && l.isRecalled })
	if isApplied {
		a.lease, a.unwritten = planned.lease, slices.Delete(a.unwritten, 0, planned.writtenCount)
		a.unusedCount += planned.addedCount
		if a.lease.id == 0 {
			a.defersReturnUntil = time.Time{}
		}
		if a.demand <= planned.demand {
			a.demand = demandNone
		}
	}
	if isRecalled && a.lease.id != 0 {
		a.disableLease()
	}
	a.decideWaiters(now)
	if !isApplied && planned.data != nil {
		a.delegateWaiters(now, func(w *waiter) bool {
			w.conflictCount++
			return isBusy || w.conflictCount >= maxConflictCount
		})
	}
	if isApplied && planned.addedCount > 0 && a.needsRenewal(now) {
		a.demand = max(a.demand, demandRenewal)
	}
	return nil
}

func (a *account) decideWaiters(now time.Time) {
	a.endWaiters(nil, func(w *waiter) bool { return a.admitFromMemory(w.profile, now) })
	if len(a.waiters) == 0 || len(a.surrendered) > 0 { // A surrendered lease may have admitted a waiter's profile.
		return
	}
	settled := a.buildSettledHistory(now)
	exceeded := settled.checkLimits(a.windows, now)
	if exceeded == nil {
		return
	}
	if a.recallEnded != nil || len(a.listUncalledLeases(settled.leases, now)) > 0 {
		return
	}
	if len(settled.leases) > 0 { // Their holders did not respond, and may return.
		exceeded.MaxWait, exceeded.RetryAfter = exceeded.RetryAfter, min(exceeded.RetryAfter, unreachableHolderRetryDelay)
	}
	a.endWaiters(exceeded, func(w *waiter) bool { return w.isPlanned })
}

// delegateWaiters ends each selected waiter that canDelegate with errContended.
func (a *account) delegateWaiters(now time.Time, isSelected func(*waiter) bool) {
	a.endWaiters(errContended, func(w *waiter) bool {
		isContended := w.canDelegate && isSelected(w)
		if isContended {
			a.delegatesUntil, a.demand = now.Add(delegationPeriod), demandNone
		}
		return isContended
	})
}

func (a *account) failWaiters(cause error) {
	a.demand = demandNone
	a.endWaiters(cause, func(*waiter) bool { return true })
}

func (a *account) endWaiters(result error, isSelected func(*waiter) bool) {
	a.waiters = slices.DeleteFunc(a.waiters, func(w *waiter) bool {
		if !isSelected(w) {
			return false
		}
		w.result <- result
		return true
	})
}
