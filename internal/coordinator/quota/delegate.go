package quota

import (
	"context"
	"errors"
	"time"

	"tolvera.example/oncopool/internal/identity/auth"
)

// Only one swap of a requester's register succeeds in each round trip to the store. When many coordinators
// contend for it, they pass their profiles to one of them, which writes them all in one swap.
const (
	// maxConflictCount is above 1, because the first conflict only shows that the cached register was old.
	maxConflictCount = 2
	// slowExchangeTimeout exceeds the duration of a swap that no other one preempts.
	slowExchangeTimeout = time.Second
	// delegateTimeout bounds one call. A delegate that responds is polled until it decides.
	delegateTimeout      = time.Second
	delegatePollInterval = 50 * time.Millisecond
	// For delegationPeriod after contention and after each verdict, new profiles go to the delegate at once, so that its swaps meet no contention.
	delegationPeriod = 3 * time.Second
)

var errContended = errors.New("other coordinators are writing the requester's profile count")

// Verdict is the result of TryAdmit. The zero Verdict is undecided.
type Verdict struct {
	IsAdmitted bool
	Exceeded   *ExceededError
}

// Delegate calls TryAdmit at the coordinator that all others choose for requesterName. It fails if that is this one.
type Delegate func(ctx context.Context, requesterName, profileKey string) (Verdict, error)

// TryAdmit is Admit for another coordinator. It does not block: the first call starts the admission, and a later one finds its result.
func (l *Limiter) TryAdmit(requesterName, profileKey string) Verdict {
	accountName := auth.FoldRequester(requesterName)
	hashed := hashProfile(accountName, profileKey)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	a := l.getAccount(accountName)
	if waiting := a.delegated[hashed]; waiting != nil {
		select {
		case err := <-waiting.result:
			delete(a.delegated, hashed)
			exceeded, _ := errors.AsType[*ExceededError](err)
			return Verdict{IsAdmitted: err == nil, Exceeded: exceeded}
		default:
			return Verdict{}
		}
	}
	ctx, cancel := context.WithCancel(l.ctx)
	waiting := l.queueAdmission(ctx, a, hashed, false)
	if waiting == nil {
		cancel()
		return Verdict{IsAdmitted: true}
	}
	if a.delegated == nil {
		a.delegated = map[digest]*waiter{}
	}
	a.delegated[hashed] = waiting
	time.AfterFunc(storeTimeout, func() {
		cancel()
		l.mutex.Lock()
		defer l.mutex.Unlock()
		if a.delegated[hashed] == waiting {
			delete(a.delegated, hashed)
		}
	})
	return Verdict{}
}

// awaitVerdict polls the delegate. After an undecided result, this process decides.
func (l *Limiter) awaitVerdict(ctx context.Context, requesterName, profileKey string) Verdict {
	for {
		callContext, cancelCall := context.WithTimeout(ctx, delegateTimeout)
		verdict, err := l.Delegate(callContext, requesterName, profileKey)
		cancelCall()
		if err != nil {
			return Verdict{}
		} else if verdict != (Verdict{}) {
			return verdict
		}
		select {
		case <-ctx.Done():
			return Verdict{}
		case <-time.After(delegatePollInterval):
		}
	}
}

// extendDelegation keeps the coordinators from contending again while a burst lasts.
func (l *Limiter) extendDelegation(accountName string) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.getAccount(accountName).delegatesUntil = l.readClock().Add(delegationPeriod)
}
