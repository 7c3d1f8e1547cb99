package quota

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tolvera.example/oncopool/internal/platform/config"
	"tolvera.example/oncopool/internal/store/kv"
	"tolvera.example/oncopool/internal/store/kv/kvmemory"
	"tolvera.example/oncopool/internal/testbed/require"
)

func signIn(t *testing.T, store kv.Client) *Limiter {
	limiter := newLimiter(t, store, config.RequesterLimits{})
	<-limiter.RequestLease(requesterName)
	return limiter
}

func TestSignedInRequesterNeverWaitsForTheStore(t *testing.T) {
	for _, interval := range []time.Duration{time.Second, 14 * time.Minute} {
		synctest.Test(t, func(t *testing.T) {
			store := slowStore{kvmemory.New()}
			limiter := signIn(t, store)
			signIn(t, store) // the client's second coordinator
			for index := range DefaultProfilesPerDay {
				if index >= initialLeaseSize { // the first profiles are a burst
					time.Sleep(interval)
				}
				start := time.Now()
				if count := countAdmitted(t, 1, limiter); count != 1 || time.Since(start) > 0 {
					t.Fatalf("profile %d: %d admitted after %v", index, count, time.Since(start))
				}
			}
			register, err := store.ReadRegister(t.Context(), keyPrefix+requesterName)
			require.NoError(t, err)
			if t.Logf("interval %v: %d writes", interval, register.Version); interval == time.Second && register.Version > DefaultProfilesPerDay/8 {
				t.Errorf("%d profiles took %d writes", DefaultProfilesPerDay, register.Version)
			}
		})
	}
}

func TestFullAllowanceAfterManySignIns(t *testing.T) {
	for _, usedCount := range []int{1, 3, 60} {
		for _, burstSize := range []int{1, 200} {
			synctest.Test(t, func(t *testing.T) {
				store := slowStore{kvmemory.New()}
				var limiters []*Limiter
				for range 60 {
					limiters = append(limiters, signIn(t, store))
				}
				admittedCount := 0
				for index := 0; index < 200; index += burstSize {
					admittedCount += countAdmitted(t, burstSize, limiters[index%usedCount:usedCount]...)
					if expected := min(index+burstSize, DefaultProfilesPerDay); admittedCount != expected {
						t.Fatalf("%d coordinators, bursts of %d: %d profiles were admitted, expected %d", usedCount, burstSize, admittedCount, expected)
					}
				}
			})
		}
	}
}

func TestOnlyACrashForfeitsALease(t *testing.T) {
	for name, test := range map[string]struct {
		beforeStop func(context.Context, *Limiter)
		lostCount  int
	}{
		"crash":    {func(context.Context, *Limiter) {}, initialLeaseSize},
		"shutdown": {func(ctx context.Context, limiter *Limiter) { limiter.ReturnLeases(ctx) }, 3},
		"expiry":   {func(context.Context, *Limiter) { time.Sleep(leaseDuration + time.Second) }, 3},
	} {
		synctest.Test(t, func(t *testing.T) {
			store := slowStore{kvmemory.New()}
			ctx, stop := context.WithCancel(t.Context())
			stopped, other := NewLimiter(ctx, store, config.RequesterLimits{}), signIn(t, store)
			<-stopped.RequestLease(requesterName)
			countAdmitted(t, 3, stopped)
			test.beforeStop(ctx, stopped)
			stop()
			for _, expected := range []int{DefaultProfilesPerDay - test.lostCount, 0, DefaultProfilesPerDay} {
				if count := countAdmitted(t, 200, other); count != expected {
					t.Errorf("%s: %d profiles were admitted, expected %d", name, count, expected)
				}
				if _, isUnknown, err := other.HasQueried(t.Context(), requesterName, "other"); err != nil || isUnknown != (name == "crash") {
					t.Errorf("%s: isUnknown is %t, error %v", name, isUnknown, err)
				}
				time.Sleep(13 * time.Hour)
			}
		})
	}
}

func TestResumedProcessDoesNotSpendALeaseTwice(t *testing.T) {
	for _, usedCount := range []int{5, DefaultProfilesPerDay} {
		synctest.Test(t, func(t *testing.T) {
			limiter := signIn(t, slowStore{kvmemory.New()})
			snapshot := *limiter.accounts[requesterName]
			countAdmitted(t, usedCount, limiter)
			time.Sleep(time.Minute)
			limiter.mutex.Lock()
			limiter.accounts[requesterName] = &snapshot
			limiter.mutex.Unlock()
			limiter.ForfeitLeases()
			if count, expected := countAdmitted(t, 200, limiter), max(DefaultProfilesPerDay-usedCount-idleLeaseSize, 0); count != expected {
				t.Errorf("%d profiles were admitted after %d and a resume, expected %d", count, usedCount, expected)
			}
		})
	}
}

func TestOtherNodesSeeLeasedAdmissions(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := slowStore{kvmemory.New()}
		require.NoError(t, signIn(t, store).Admit(t.Context(), requesterName, "first"))
		if hasQueried, _, err := signIn(t, store).HasQueried(t.Context(), requesterName, "first"); !hasQueried {
			t.Errorf("the profile is not in the history; error %v", err)
		}
		limiter := signIn(t, store)
		require.NoError(t, limiter.Admit(t.Context(), requesterName, "second"))
		require.NoError(t, signIn(t, store).Admit(t.Context(), requesterName, "second"))
		if count, err := Reset(t.Context(), store, requesterName); count != 2 || err != nil {
			t.Errorf("Reset returned %d, %v; expected 2 admissions", count, err)
		}
		if count := countAdmitted(t, 200, limiter); count != DefaultProfilesPerDay {
			t.Errorf("%d profiles were admitted after the reset", count)
		}
	})
}

// lossyStore fails every fifth swap while isLossy is set, alternately before and after it takes effect.
type lossyStore struct {
	kv.Client
	isLossy   atomic.Bool
	swapCount atomic.Int64
}

func (s *lossyStore) CompareAndSwap(ctx context.Context, key string, version uint64, data []byte) (kv.Register, bool, error) {
	number := s.swapCount.Add(1)
	if number%5 != 0 || !s.isLossy.Load() {
		return s.Client.CompareAndSwap(ctx, key, version, data)
	}
	if number%2 == 0 {
		_, _, _ = s.Client.CompareAndSwap(ctx, key, version, data)
	}
	return kv.Register{}, false, errors.New("no reply")
}

func TestLimitIsExactAfterSwapsWithUnknownOutcome(t *testing.T) {
	for seed := range uint64(30) {
		synctest.Test(t, func(t *testing.T) {
			store, random := &lossyStore{Client: slowStore{kvmemory.New()}}, rand.New(rand.NewPCG(seed, 0))
			store.isLossy.Store(true)
			limiters := make([]*Limiter, 1+random.IntN(12))
			for index := range limiters {
				limiters[index] = signIn(t, store)
			}
			var isAdmitted [2 * DefaultProfilesPerDay]atomic.Bool
			for range random.IntN(600) {
				limiter, index := limiters[random.IntN(len(limiters))], random.IntN(len(isAdmitted))
				go func() {
					if index%10 == 0 {
						limiter.RequestLease(requesterName)
					} else if limiter.Admit(t.Context(), requesterName, fmt.Sprint(index)) == nil {
						isAdmitted[index].Store(true)
					}
				}()
				time.Sleep(time.Duration(random.IntN(40)) * time.Millisecond)
			}
			store.isLossy.Store(false)
			time.Sleep(10 * time.Second)
			admittedCount := 0
			for index := range isAdmitted {
				if err := limiters[0].Admit(t.Context(), requesterName, fmt.Sprint(index)); err == nil {
					admittedCount++
				} else if isAdmitted[index].Load() {
					t.Errorf("seed %d: the repeat of profile %d got %v", seed, index, err)
				}
			}
			if admittedCount != DefaultProfilesPerDay {
				t.Errorf("seed %d: %d profiles were admitted", seed, admittedCount)
			}
		})
	}
}

func TestLoweredLimitEndsTheLeases(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := slowStore{kvmemory.New()}
		limiters := []*Limiter{signIn(t, store), signIn(t, store)}
		countAdmitted(t, 5, limiters...)
		for _, limiter := range limiters {
			limiter.SetLimits(config.RequesterLimits{ProfilesPerDay: 7})
		}
		if count := countAdmitted(t, 30, limiters...); count != 2 {
			t.Errorf("%d more profiles were admitted, expected 2", count)
		}
	})
}

func TestPartitionCostsNoProfile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := kvmemory.New()
		limiter := signIn(t, store)
		for range 3 {
			countAdmitted(t, 2, limiter)
			store.SetFailure(errors.New("no quorum"))
			limiter.ForfeitLeases()()
			time.Sleep(12 * time.Second)
			store.SetFailure(nil)
			time.Sleep(time.Second)
		}
		if count := countAdmitted(t, 200, limiter); count != DefaultProfilesPerDay-6 {
			t.Errorf("%d more profiles were admitted, expected %d", count, DefaultProfilesPerDay-6)
		}
	})
}

func TestBurstIsDecidedInTimeWhileNoHolderResponds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := slowStore{slowStore{slowStore{slowStore{kvmemory.New()}}}} // 320 ms: the two phases of a swap at a round trip of 160 ms
		var limiter *Limiter
		for range maxLeaseCount {
			limiter = newLimiter(t, store, config.RequesterLimits{})
			limiter.mutex.Lock()
			for index := range initialLeaseSize { // only a coordinator in use gets a full lease beside others
				limiter.getAccount(requesterName).recordRequest(digest{byte(index)}, time.Now())
			}
			limiter.mutex.Unlock()
			<-limiter.RequestLease(requesterName)
		}
		startedAt := time.Now()
		recall := limiter.Recall
		limiter.Recall = func(ctx context.Context, _ SurrenderRequest, _ func(Surrender)) { <-ctx.Done() }
		const heldCount = (maxLeaseCount - 1) * initialLeaseSize
		count := countAdmitted(t, DefaultProfilesPerDay, limiter)
		duration := time.Since(startedAt)
		t.Logf("the burst took %v", duration)
		if count != DefaultProfilesPerDay-heldCount || duration > 1500*time.Millisecond {
			t.Errorf("%d profiles were admitted in %v, expected %d within 1.5s", count, duration, DefaultProfilesPerDay-heldCount)
		}
		exceeded, _ := errors.AsType[*ExceededError](limiter.Admit(t.Context(), requesterName, "one more"))
		if exceeded == nil || exceeded.RetryAfter > time.Minute {
			t.Fatalf("the refusal is %v, expected a retry within a minute", exceeded)
		}
		time.Sleep(exceeded.RetryAfter)
		limiter.Recall = recall
		if count := countAdmitted(t, DefaultProfilesPerDay, limiter); count != heldCount {
			t.Errorf("%d profiles were admitted after the holders returned, expected %d", count, heldCount)
		}
		time.Sleep(storeTimeout) // ends the exchanges in flight
	})
}

func TestCrashBehindALoadBalancerForfeitsFewProfilesAndSaysSo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const usedCount, minCount = 20, DefaultProfilesPerDay - 2*idleLeaseSize - (maxLeaseCount-2)*minLeaseSize
		store := slowStore{kvmemory.New()}
		ctx, crash := context.WithCancel(t.Context())
		limiters := make([]*Limiter, 10)
		for index := range limiters {
			limiters[index] = NewLimiter(ctx, store, config.RequesterLimits{})
			limiters[index].Standby = func(_ context.Context, request StandbyRequest) bool {
				if index == 0 {
					return limiters[1].ServeStandby(request)
				}
				return limiters[0].ServeStandby(request)
			}
			limiters[index].Recall = func(_ context.Context, request SurrenderRequest, onSurrender func(Surrender)) {
				for _, holder := range limiters {
					onSurrender(holder.SurrenderLease(request))
				}
			}
		}
		for index := range usedCount {
			countAdmitted(t, 1, limiters[index%len(limiters)])
			time.Sleep(3 * time.Second)
		}
		crash()
		restarted := newLimiter(t, store, config.RequesterLimits{})
		if count := usedCount + countAdmitted(t, 200, restarted); count < minCount {
			t.Errorf("%d profiles were admitted, expected at least %d", count, minCount)
		}
		err := restarted.Admit(t.Context(), requesterName, "further")
		require.ErrorContains(t, err, "were reserved by coordinators that have failed")
		require.ErrorContains(t, err, "and otherwise in about 23 h 5")
	})
}

func TestCrashAfterFailoversForfeitsFewProfiles(t *testing.T) {
	for interval, maxLostCount := range map[time.Duration]int{time.Second: 32, 5 * time.Second: 20, time.Minute: 20} {
		synctest.Test(t, func(t *testing.T) {
			const coordinatorCount, countPerCoordinator = 4, 15
			store := slowStore{kvmemory.New()}
			ctx, crash := context.WithCancel(t.Context())
			for range coordinatorCount {
				limiter := NewLimiter(ctx, store, config.RequesterLimits{})
				<-limiter.RequestLease(requesterName)
				for range countPerCoordinator {
					countAdmitted(t, 1, limiter)
					time.Sleep(interval)
				}
			}
			crash()
			remainingCount := countAdmitted(t, 200, newLimiter(t, store, config.RequesterLimits{}))
			lostCount := DefaultProfilesPerDay - coordinatorCount*countPerCoordinator - remainingCount
			if t.Logf("one profile every %v: %d were lost", interval, lostCount); lostCount < 0 || lostCount > maxLostCount {
				t.Errorf("expected 0 to %d", maxLostCount)
			}
		})
	}
}

func TestIdleLeaseShrinksAndGrowsAtTheNextSignIn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := slowStore{kvmemory.New()}
		limiter := signIn(t, store)
		for range 3 {
			startedAt := time.Now()
			if countAdmitted(t, initialLeaseSize, limiter); time.Since(startedAt) > 0 {
				t.Errorf("the burst after a sign-in waited %v", time.Since(startedAt))
			}
			time.Sleep(signInPeriod + 2*maintenanceInterval)
			<-limiter.RequestIdleLease(requesterName)
			stored := require.Value(readHistory(t.Context(), store, requesterName, time.Now()))
			if count := stored.countReserved(time.Time{}); count != idleLeaseSize {
				t.Errorf("an idle requester has %d reserved profiles, expected %d", count, idleLeaseSize)
			}
			<-limiter.RequestLease(requesterName)
		}
	})
}
