package quota

import (
	"context"
	"slices"
	"time"
)

// After a failover or behind a load balancer, a coordinator has no lease, and its first swap takes three round trips to the store.
// So a standby coordinator holds a small lease too, and any other can spend it in one call. It is an ordinary lease, which
// the register counts before it is used. See journal/standby-leases.md.
const (
	// standbyLeaseSize covers a consultation, while the requester's new coordinator takes its own lease.
	standbyLeaseSize = 4
	// A standby renews earlier than at half of leaseDuration, because its lease is slightly younger than the one whose renewal calls it.
	standbyRenewalMargin = leaseDuration * 3 / 4
	standbyTimeout       = time.Second
)

// StandbyRequest asks to admit ProfileKey from memory. Without ProfileKey, it asks to hold a standby lease.
type StandbyRequest struct{ AccountName, ProfileKey string }

// Standby calls ServeStandby at the other coordinator that ranks first for request.AccountName. It returns false if the call fails.
type Standby func(ctx context.Context, request StandbyRequest) (isAdmitted bool)

// ServeStandby does not block, and admits no profile that needs the store.
func (l *Limiter) ServeStandby(request StandbyRequest) (isAdmitted bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	now := l.readClock()
	if request.ProfileKey != "" {
		a := l.accounts[request.AccountName]
		return a != nil && l.admitAndRenew(a, hashProfile(request.AccountName, request.ProfileKey), now)
	}
	if l.isStopping {
		return false
	}
	if a := l.getAccount(request.AccountName); a.unusedCount < standbyLeaseSize || a.lease.expiresAt.Sub(now) < standbyRenewalMargin {
		a.demand = max(a.demand, demandStandby)
		l.startSync(a)
	}
	return false
}

func (l *Limiter) callStandby(request StandbyRequest) bool {
	ctx, cancel := context.WithTimeout(l.ctx, standbyTimeout)
	defer cancel()
	return l.Standby(ctx, request)
}

// raceStandby ends the wait early if the standby admits the profile. The account's exchanges then continue without the waiter, for a lease.
func (l *Limiter) raceStandby(waiting *waiter, request StandbyRequest) {
	if !l.callStandby(request) {
		return
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if a := l.accounts[request.AccountName]; a != nil && slices.Contains(a.waiters, waiting) {
		a.demand = max(a.demand, demandFailover)
		a.endWaiters(nil, func(other *waiter) bool { return other == waiting })
	}
}
