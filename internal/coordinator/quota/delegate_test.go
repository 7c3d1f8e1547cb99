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
}

func (s *conflictingStore) CompareAndSwap(ctx context.Context, key string, _ uint64, _ []byte) (kv.Register, bool, error) {
	s.swapCount.Add(1)
	time.Sleep(roundTrip)
	register, err := s.ReadRegister(ctx, key)
	return register, false, err
}

func TestContendedCoordinatorDelegatesWithoutFurtherSwaps(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := &conflictingStore{Client: kvmemory.New()}
		limiter, delegate := newLimiter(t, store, smallLimits), newLimiter(t, store.Client, smallLimits)
		limiter.Delegate = func(_ context.Context, requesterName, profileKey string) (Verdict, error) {
			return delegate.TryAdmit(requesterName, profileKey), nil
		}
		limiter.RequestLease(requesterName)
		admittedCount := countAdmitted(t, 1, limiter)
		admittedCount += countAdmitted(t, 30, limiter)
		if swapCount := store.swapCount.Load(); swapCount != maxConflictCount || admittedCount != smallLimits.ProfilesPerDay {
			t.Errorf("%d profiles were admitted with %d swaps, expected %d with %d", admittedCount, swapCount, smallLimits.ProfilesPerDay, maxConflictCount)
		}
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
