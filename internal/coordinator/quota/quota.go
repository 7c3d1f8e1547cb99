// Package quota limits the distinct profiles that one requester can query, over
// all coordinators. Every profile counts as narrow: a coordinator cannot know
// before it asks whether some site holds only a few matching patients.
//
// A coordinator leases part of the allowance ahead of need, so that a query does not wait for the
// store. Leases are recalled before a profile is refused. See journal/requester-limits.md.
//
// A coordinator leases 4 profiles for 30 minutes, 16 in the 30 s after a sign-in, and up to 32 during a burst; its standby leases 4.
// Beyond two sign-ins, a further coordinator leases 2, and then as many as it was recently asked for. Unused profiles
// return at expiry, at shutdown and on a recall. The whole lease counts as used after a crash, a memory snapshot or a
// pause that ends every connection.
package quota

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"tolvera.example/oncopool/internal/identity/auth"
	"tolvera.example/oncopool/internal/method/profile"
	"tolvera.example/oncopool/internal/platform/config"
	"tolvera.example/oncopool/internal/store/kv"
)

// The default limits.
const (
	DefaultProfilesPerDay    = 150
	DefaultProfilesPer30Days = 1000
)

const (
	keyPrefix = "quota/"
	day       = 24 * time.Hour
	// repeatPeriod is how long an admitted profile can be queried again without counting.
	repeatPeriod = 30 * day
	storeTimeout = 3 * time.Second
)

// ExceededError reports that a requester has reached a limit.
type ExceededError struct {
	Limit      int
	Period     string
	RetryAfter time.Duration
	// ReservedCount of the profiles that count may not have been queried.
	ReservedCount int
	// MaxWait is zero, or the wait if the holders of leases never return them. RetryAfter is then only the time to check again.
	MaxWait time.Duration
}

// Error says which limit was reached and what still works.
func (e *ExceededError) Error() string {
	var reservation string
	if e.ReservedCount > 0 {
		reservation = fmt.Sprintf(", of which %d were reserved by coordinators that have failed or do not respond", e.ReservedCount)
	}
	wait := "in " + formatWait(e.RetryAfter)
	if e.MaxWait > e.RetryAfter {
		wait = "if those coordinators respond again, and otherwise in about " + formatWait(e.MaxWait)
	}
	return fmt.Sprintf("this account has reached its limit of %d distinct profiles per %s%s; saved answers and profiles that it has already "+
		"queried remain available, and a new profile is accepted %s", e.Limit, e.Period, reservation, wait)
}

// formatWait rounds wait up to a minute.
func formatWait(wait time.Duration) string {
	minuteCount := (wait + time.Minute - 1) / time.Minute
	if minuteCount < 60 {
		return fmt.Sprintf("%d min", minuteCount)
	}
	return fmt.Sprintf("%d h %d min", minuteCount/60, minuteCount%60)
}

// FormatProfileKey returns the key under which canonical counts. The endpoints and the therapy levels of a profile share it.
func FormatProfileKey(canonical profile.Profile) string {
	canonical.Endpoint, canonical.TherapyLevel = profile.EndpointResponse, ""
	return canonical.Key()
}

// Peers holds the calls to other coordinators. Each may be nil.
type Peers struct {
	Delegate Delegate
	Recall   Recall
	Standby  Standby
}

// Limiter admits profiles. It is safe for concurrent use.
type Limiter struct {
	// Peers may be set before the first Admit.
	Peers

	// ctx bounds the store exchanges, which requests share and which therefore outlive them.
	ctx       context.Context
	store     kv.Client
	windows   []window
	readClock func() time.Time
	// migrated is closed once migrateSpellings has returned spellings.
	migrated  chan struct{}
	spellings spellingIndex

	mutex sync.Mutex // also guards every account
	// accounts is nonempty exactly while maintainAccounts is scheduled.
	accounts map[string]*account
	// isStopping is set by ReturnLeases.
	isStopping bool
}

// NewLimiter returns a coordinator's limiter. Its background work ends when ctx is done.
func NewLimiter(ctx context.Context, store kv.Client, limits config.RequesterLimits) *Limiter {
	l := &Limiter{
		ctx: ctx, store: store, accounts: map[string]*account{},
		migrated: make(chan struct{}), windows: newWindows(limits), readClock: func() time.Time { return time.Now().Round(0) },
	}
	go l.runMigration()
	return l
}

// SetClock replaces the host's clock by one that all coordinators share. Call it before the first Admit.
func (l *Limiter) SetClock(readClock func() time.Time) { l.readClock = readClock }

func newWindows(limits config.RequesterLimits) []window {
	return []window{
		{"day", day, cmp.Or(limits.ProfilesPerDay, DefaultProfilesPerDay)},
		{"30 days", 30 * day, cmp.Or(limits.ProfilesPer30Days, DefaultProfilesPer30Days)},
	}
}

// SetLimits replaces the limits. If one is lowered, the leases that were granted under it are returned.
func (l *Limiter) SetLimits(limits config.RequesterLimits) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	windows := newWindows(limits)
	isLowered := !slices.EqualFunc(windows, l.windows, func(next, earlier window) bool { return next.limit >= earlier.limit })
	l.windows = windows
	for _, a := range l.accounts {
		a.windows = windows
		if isLowered && a.lease.id != 0 {
			l.startReturn(a)
		}
	}
}

// Admit durably counts profileKey against requesterName, or returns an *ExceededError. It waits
// for the store unless this process holds a lease or has seen the profile.
func (l *Limiter) Admit(ctx context.Context, requesterName, profileKey string) error {
	accountName := auth.FoldRequester(requesterName)
	waiting := l.startAdmission(ctx, accountName, profileKey, l.Delegate != nil)
	if waiting != nil && l.Standby != nil {
		go l.raceStandby(waiting, StandbyRequest{AccountName: accountName, ProfileKey: profileKey})
	}
	err := awaitResult(ctx, waiting)
	if !errors.Is(err, errContended) {
		return err
	}
	verdict := l.awaitVerdict(ctx, requesterName, profileKey)
	if verdict == (Verdict{}) {
		return awaitResult(ctx, l.startAdmission(ctx, accountName, profileKey, false))
	}
	l.extendDelegation(accountName)
	if verdict.Exceeded != nil {
		return verdict.Exceeded
	}
	return nil
}

// startAdmission returns nil if it has admitted the profile from memory, and otherwise a queued waiter.
func (l *Limiter) startAdmission(ctx context.Context, accountName, profileKey string, canDelegate bool) *waiter {
	hashed := hashProfile(accountName, profileKey)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.queueAdmission(ctx, l.getAccount(accountName), hashed, canDelegate)
}

// queueAdmission is startAdmission for a caller that holds the mutex.
func (l *Limiter) queueAdmission(ctx context.Context, a *account, hashed digest, canDelegate bool) *waiter {
	now := l.readClock()
	a.recordRequest(hashed, now)
	if l.admitAndRenew(a, hashed, now) {
		return nil
	}
	waiting := &waiter{ctx: ctx, profile: hashed, result: make(chan error, 1), canDelegate: canDelegate}
	if canDelegate && now.Before(a.delegatesUntil) {
		waiting.result <- errContended
		return waiting
	}
	a.waiters = append(a.waiters, waiting)
	l.startSync(a)
	return waiting
}

// admitAndRenew admits from memory, and starts the renewal of a lease that this leaves nearly used. The caller holds the mutex.
func (l *Limiter) admitAndRenew(a *account, hashed digest, now time.Time) (isAdmitted bool) {
	isAdmitted = a.admitFromMemory(hashed, now)
	if isAdmitted && a.needsRenewal(now) {
		a.demand = max(a.demand, demandRenewal)
		l.startSync(a)
	}
	return isAdmitted
}

// awaitResult takes a result of startAdmission.
func awaitResult(ctx context.Context, waiting *waiter) error {
	if waiting == nil {
		return nil
	}
	select {
	case err := <-waiting.result:
		return err
	case <-ctx.Done():
		return fmt.Errorf("update the requester's profile count in the store: %w", context.Cause(ctx))
	}
}

// RequestLease prepares for a burst of queries of requesterName. The channel is closed once the attempt has ended, with or without a lease.
func (l *Limiter) RequestLease(requesterName string) <-chan struct{} {
	return l.requestLease(requesterName, true)
}

// RequestIdleLease is RequestLease for a single query or consultation.
func (l *Limiter) RequestIdleLease(requesterName string) <-chan struct{} {
	return l.requestLease(requesterName, false)
}

func (l *Limiter) requestLease(requesterName string, expectsBurst bool) <-chan struct{} {
	accountName := auth.FoldRequester(requesterName)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	a := l.getAccount(accountName)
	now := l.readClock()
	// A lease that was reduced since the last sign-in grows again.
	isReduced := expectsBurst && now.Sub(a.signedInAt) >= signInPeriod && a.unusedCount <= reserveCount
	if expectsBurst {
		a.signedInAt = now
	}
	if isReduced || a.unusedCount == 0 || a.needsRenewal(now) {
		a.demand = demandSignIn
		l.startSync(a)
	}
	return a.synced
}

// ReturnLeases returns every lease to the store, or as many as it can until ctx is done. Call it after the last Admit.
func (l *Limiter) ReturnLeases(ctx context.Context) {
	var pending []<-chan struct{}
	l.mutex.Lock()
	l.isStopping = true
	for _, a := range l.accounts {
		a.demand = demandNone
		if a.lease.id != 0 {
			l.startReturn(a)
			pending = append(pending, a.synced)
		}
	}
	l.mutex.Unlock()
	for _, synced := range pending {
		select {
		case <-synced:
		case <-ctx.Done():
		}
	}
}

// ForfeitLeases leaves every lease in the store, where it counts as fully used, as after a crash. A process
// that may have resumed from a memory snapshot calls it, because it cannot know how much of a lease is unused.
// If it then learns that its memory is current, it calls returnLeases.
func (l *Limiter) ForfeitLeases() (returnLeases func()) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	forfeited := slices.Collect(maps.Values(l.accounts))
	for name, a := range l.accounts {
		a.isForfeited = true
		a.failWaiters(errors.New("update the requester's profile count: the coordinator lost its connections"))
		l.accounts[name] = &account{key: a.key, windows: a.windows}
	}
	return func() {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		for _, a := range forfeited {
			if a.lease.id != 0 { // No requester has this name, and under it maintainAccounts repeats a failed return.
				a.isForfeited = false
				l.addAccount(fmt.Sprint(a.lease.id), a)
				l.startReturn(a)
			}
		}
	}
}

// getAccount creates the account if there is none. The caller holds the mutex.
func (l *Limiter) getAccount(name string) *account {
	a := l.accounts[name]
	if a == nil {
		a = &account{key: keyPrefix + name, windows: l.windows}
		l.addAccount(name, a)
	}
	a.usedAt = l.readClock()
	return a
}

// addAccount schedules maintainAccounts for the first account. The caller holds the mutex.
func (l *Limiter) addAccount(name string, a *account) {
	if len(l.accounts) == 0 {
		time.AfterFunc(maintenanceInterval, l.maintainAccounts)
	}
	l.accounts[name] = a
}

// startReturn disables the account's lease and returns it. The caller holds the mutex.
func (l *Limiter) startReturn(a *account) {
	a.disableLease()
	a.defersReturnUntil = time.Time{}
	l.startSync(a)
}

// startSync runs the account's store exchanges, one at a time, until it needs none. The caller holds the mutex.
func (l *Limiter) startSync(a *account) {
	if a.isSyncing {
		return
	}
	a.isSyncing, a.synced = true, make(chan struct{})
	go func() {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		for a.needsExchange() {
			planned := a.planExchange(l.readClock())
			l.startRecall(a, planned.recalledIDs)
			if planned.data == nil && a.recallEnded != nil { // Only the recall can make room.
				recallEnded := a.recallEnded
				l.mutex.Unlock()
				<-recallEnded
				l.mutex.Lock()
				continue
			}
			l.mutex.Unlock()
			slowExchange := time.AfterFunc(slowExchangeTimeout, func() {
				l.mutex.Lock()
				defer l.mutex.Unlock()
				a.delegateWaiters(l.readClock(), func(*waiter) bool { return true })
			})
			register, isApplied, err := l.runExchange(a.key, planned)
			slowExchange.Stop()
			l.mutex.Lock()
			if err == nil {
				err = a.finishExchange(planned, register, isApplied, l.readClock())
			}
			if err == nil && isApplied && planned.needsStandby() && l.Standby != nil {
				go l.callStandby(StandbyRequest{AccountName: a.getName()})
			}
			if err != nil {
				a.failWaiters(fmt.Errorf("update the requester's profile count: %w", err))
				a.surrendered, a.calledIDs = nil, nil
				break // maintainAccounts repeats a failed return, and the next query a failed renewal
			}
		}
		a.isSyncing = false
		close(a.synced)
	}()
}

// runExchange returns the current register, and whether it holds what was planned.
func (l *Limiter) runExchange(key string, planned *exchange) (register kv.Register, isApplied bool, err error) {
	ctx, cancel := context.WithTimeout(l.ctx, storeTimeout)
	defer cancel()
	if err := l.waitForMigration(ctx); err != nil {
		return kv.Register{}, false, err
	}
	if planned.data != nil {
		return l.store.CompareAndSwap(ctx, key, planned.version, planned.data)
	}
	register, err = l.store.ReadRegister(ctx, key)
	return register, register.Version == planned.version, err
}
