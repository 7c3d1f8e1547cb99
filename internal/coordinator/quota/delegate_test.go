package quota

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tolvera.example/oncopool/internal/platform/config"
	"tolvera.example/oncopool/internal/store/kv"
	"tolvera.example/oncopool/internal/store/kv/kvmemory"
)

func newDelegatingLimiters(t *testing.T, count int) []*Limiter {
	store := slowStore{kvmemory.New()}
	var limiters []*Limiter
	for index := range count {
		limiters = append(limiters, newLimiter(t, store, config.RequesterLimits{}))
		limiters[index].Delegate = func(_ context.Context, requesterName, profileKey string) (Verdict, error) {
			if index == 0 {
				return Verdict{}, errors.New("this is the delegate")
			}
			time.Sleep(roundTrip)
			return limiters[0].TryAdmit(requesterName, profileKey), nil
		}
	}
	return limiters
}

func TestBurstOverManyCoordinatorsIsAdmittedThroughOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiters := newDelegatingLimiters(t, 60)
		startedAt := time.Now()
		if count := countAdmitted(t, 60, limiters...); count != 60 || time.Since(startedAt) > time.Second {
			t.Errorf("%d profiles were admitted in %v, expected 60 within 1s", count, time.Since(startedAt))
		}
		if count := countAdmitted(t, 1000, limiters...); count != DefaultProfilesPerDay-60 {
			t.Errorf("%d further profiles were admitted, expected %d", count, DefaultProfilesPerDay-60)
		}
	})
}

func TestDelegateRefusesABurstAtTheLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiters := newDelegatingLimiters(t, 12)
		countAdmitted(t, DefaultProfilesPerDay-20, limiters...)
		startedAt := time.Now()
		if count := countAdmitted(t, 40, limiters...); count != 20 || time.Since(startedAt) >= delegateTimeout {
			t.Errorf("%d profiles were admitted in %v, expected 20 within %v", count, time.Since(startedAt), delegateTimeout)
		}
	})
}

// conflictingStore loses every swap.
type conflictingStore struct {
	kv.Client
	swapCount atomic.Int64
	// backoff is added to the duration of each swap.
	backoff time.Duration
}

func (s *conflictingStore) CompareAndSwap(ctx context.Context, key string, version uint64, data []byte) (kv.Register, bool, error) {
	if key == spellingIndexKey {
		return s.Client.CompareAndSwap(ctx, key, version, data)
	}
	s.swapCount.Add(1)
	time.Sleep(roundTrip + s.backoff)
	register, err := s.ReadRegister(ctx, key)
	return register, false, err
}

func TestContendedCoordinatorDelegatesWithoutFurtherSwaps(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := &conflictingStore{Client: kvmemory.New()}
		limiter, _ := newContendedLimiter(t, store)
		limiter.RequestLease(requesterName)
		admittedCount := countAdmitted(t, 1, limiter)
		admittedCount += countAdmitted(t, 30, limiter)
		if swapCount := store.swapCount.Load(); swapCount != maxConflictCount || admittedCount != smallLimits.ProfilesPerDay {
			t.Errorf("%d profiles were admitted with %d swaps, expected %d with %d", admittedCount, swapCount, smallLimits.ProfilesPerDay, maxConflictCount)
		}
	})
}

// newContendedLimiter returns a limiter that loses every swap, and its delegate.
func newContendedLimiter(t *testing.T, store *conflictingStore) (limiter, delegate *Limiter) {
	limiter, delegate = newLimiter(t, store, smallLimits), newLimiter(t, store.Client, smallLimits)
	limiter.Delegate = func(_ context.Context, requesterName, profileKey string) (Verdict, error) {
		return delegate.TryAdmit(requesterName, profileKey), nil
	}
	return limiter, delegate
}

func TestOneSwapIsLostInAWholeBurst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := &conflictingStore{Client: kvmemory.New()}
		limiter, delegate := newContendedLimiter(t, store)
		admittedCount := countAdmitted(t, 1, delegate)
		for range 5 {
			admittedCount += countAdmitted(t, 1, limiter)
			time.Sleep(delegationPeriod / 2)
		}
		if swapCount := store.swapCount.Load(); swapCount != 1 || admittedCount != 6 {
			t.Errorf("%d profiles were admitted with %d lost swaps, expected 6 with 1", admittedCount, swapCount)
		}
	})
}

func TestProfileDoesNotWaitForAPreemptedSwap(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter, _ := newContendedLimiter(t, &conflictingStore{Client: kvmemory.New(), backoff: 2500 * time.Millisecond})
		startedAt := time.Now()
		if count := countAdmitted(t, 1, limiter); count != 1 || time.Since(startedAt) > 1200*time.Millisecond {
			t.Errorf("%d profiles were admitted in %v, expected 1 within 1.2s", count, time.Since(startedAt))
		}
		time.Sleep(storeTimeout) // ends the swap
	})
}

func TestContendedCoordinatorAdmitsWithoutItsDelegate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiters := newDelegatingLimiters(t, 12)
		admittedCount := countAdmitted(t, 12, limiters...)
		for _, limiter := range limiters {
			limiter.Delegate = func(context.Context, string, string) (Verdict, error) { return Verdict{}, errors.New("unreachable") }
		}
		if admittedCount += countAdmitted(t, 200, limiters...); admittedCount != DefaultProfilesPerDay {
			t.Errorf("%d profiles were admitted, expected %d", admittedCount, DefaultProfilesPerDay)
		}
	})
}

func TestDelegatedBurstIsDecidedInTimeAfterAHolderStopped(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiters := newDelegatingLimiters(t, 6)
		ctx, stopHolder := context.WithCancel(t.Context())
		<-NewLimiter(ctx, limiters[0].store, config.RequesterLimits{}).RequestLease(requesterName)
		stopHolder()
		admittedCount := 0
		for burstIndex := range 8 {
			startedAt := time.Now()
			if admittedCount += countAdmitted(t, 24, limiters...); time.Since(startedAt) > 2900*time.Millisecond {
				t.Errorf("burst %d took %v, expected at most 2.9s", burstIndex, time.Since(startedAt))
			}
		}
		if expected := DefaultProfilesPerDay - initialLeaseSize; admittedCount != expected {
			t.Errorf("%d profiles were admitted, expected %d", admittedCount, expected)
		}
		time.Sleep(storeTimeout) // ends the exchanges in flight
	})
}
