package quota

import (
	"context"
	"slices"
	"sync"
	"time"
)

// A coordinator near the limit calls the holders of the other leases. Each holder surrenders its lease, and the
// caller writes all of them in one swap. The lease of a holder that does not respond counts as used.

const (
	// surrenderTimeout bounds a recall. The holder leaves the swap to the caller for half as long.
	surrenderTimeout  = time.Second
	maxRecallAttempts = 6
	// recallInterval is the time after which a holder that did not respond is called again.
	recallInterval = 3 * time.Second
	// unreachableHolderRetryDelay is the longest ExceededError.RetryAfter while such a lease counts.
	unreachableHolderRetryDelay = time.Minute
)

// SurrenderRequest names the leases that a coordinator recalls.
type SurrenderRequest struct {
	AccountName string
	LeaseIDs    []uint64
}

// Surrender states that a lease will admit no further profile. The zero Surrender names no lease.
type Surrender struct {
	LeaseID uint64
	// Unwritten is an encoded history with every admission of the lease that the register may lack.
	Unwritten []byte
}

// surrenderedLease is a decoded Surrender.
type surrenderedLease struct {
	id        uint64
	unwritten []admission
}

// Recall calls SurrenderLease at every other coordinator, and passes each result to onSurrender. It returns when all calls have ended, or ctx is done.
type Recall func(ctx context.Context, request SurrenderRequest, onSurrender func(Surrender))

// SurrenderLease disables this process's lease if request names it. It does not block.
func (l *Limiter) SurrenderLease(request SurrenderRequest) Surrender {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	a := l.accounts[request.AccountName]
	if a == nil || a.lease.id == 0 || !slices.Contains(request.LeaseIDs, a.lease.id) {
		return Surrender{}
	}
	if !a.lease.isRecalled {
		a.defersReturnUntil = time.Now().Add(surrenderTimeout / 2)
		time.AfterFunc(surrenderTimeout/2, func() {
			l.mutex.Lock()
			defer l.mutex.Unlock()
			if a.lease.isRecalled && l.ctx.Err() == nil {
				l.startReturn(a)
			}
		})
	}
	a.disableLease()
	return Surrender{LeaseID: a.lease.id, Unwritten: (&history{admissions: a.unwritten}).encode()}
}

// startRecall requests the surrender of leaseIDs, and then writes the results. The caller holds the mutex.
func (l *Limiter) startRecall(a *account, leaseIDs []uint64) {
	if len(leaseIDs) == 0 || a.recallEnded != nil {
		return
	}
	a.recallEnded = make(chan struct{})
	go func() {
		surrendered := l.recallLeases(l.ctx, a.getName(), leaseIDs)
		l.mutex.Lock()
		defer l.mutex.Unlock()
		close(a.recallEnded)
		a.recallEnded, a.calledAt = nil, l.readClock()
		a.calledIDs = slices.Compact(slices.Sorted(slices.Values(append(a.calledIDs, leaseIDs...))))
		a.surrendered = append(a.surrendered, surrendered...)
		a.dropEndedLeases()
		l.startSync(a)
	}()
}

// recallLeases returns those of leaseIDs that their holders surrender within surrenderTimeout.
func (l *Limiter) recallLeases(ctx context.Context, accountName string, leaseIDs []uint64) (surrendered []surrenderedLease) {
	ctx, cancel := context.WithTimeout(ctx, surrenderTimeout)
	defer cancel()
	var mutex sync.Mutex
	pendingIDs := slices.Clone(leaseIDs)
	onSurrender := func(surrender Surrender) {
		unwritten, err := parseHistory(surrender.Unwritten)
		mutex.Lock()
		defer mutex.Unlock()
		if index := slices.Index(pendingIDs, surrender.LeaseID); err == nil && index >= 0 {
			pendingIDs = slices.Delete(pendingIDs, index, index+1)
			surrendered = append(surrendered, surrenderedLease{surrender.LeaseID, unwritten.admissions})
		}
		if len(pendingIDs) == 0 {
			cancel()
		}
	}
	request := SurrenderRequest{AccountName: accountName, LeaseIDs: leaseIDs}
	onSurrender(l.SurrenderLease(request))
	for attempt := 0; attempt < maxRecallAttempts && l.Recall != nil && ctx.Err() == nil; attempt++ {
		l.Recall(ctx, request, onSurrender)
	}
	return surrendered
}

// listUncalledLeases returns the ids among leases whose holders this process has not called within recallInterval.
func (a *account) listUncalledLeases(leases []lease, now time.Time) (leaseIDs []uint64) {
	for _, l := range leases {
		if now.Sub(a.calledAt) >= recallInterval || !slices.Contains(a.calledIDs, l.id) {
			leaseIDs = append(leaseIDs, l.id)
		}
	}
	return leaseIDs
}

// dropEndedLeases discards what the account knows of leases that have left the register.
func (a *account) dropEndedLeases() {
	a.surrendered = slices.DeleteFunc(a.surrendered, func(l surrenderedLease) bool { return !a.stored.hasLease(l.id) })
	a.calledIDs = slices.DeleteFunc(a.calledIDs, func(leaseID uint64) bool { return !a.stored.hasLease(leaseID) })
}
