package quota

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tolvera.example/oncopool/internal/platform/config"
	"tolvera.example/oncopool/internal/store/kv"
	"tolvera.example/oncopool/internal/store/kv/kvmemory"
	"tolvera.example/oncopool/internal/testbed/require"
)

func TestSpellingsShareOneLimitAndHistory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := kvmemory.New()
		limiter := newLimiter(t, store, smallLimits)
		require.NoError(t, limiter.Admit(t.Context(), "Hospital/Subject ", "first"))
		if count := countAdmitted(t, 30, newLimiter(t, store, smallLimits)); count != smallLimits.ProfilesPerDay-1 {
			t.Errorf("%d profiles were admitted under another spelling, expected %d", count, smallLimits.ProfilesPerDay-1)
		}
		if hasQueried, _, err := limiter.HasQueried(t.Context(), "hospital/SUBJECT", "first"); !hasQueried {
			t.Errorf("the history lacks the profile; error %v", err)
		}
	})
}

func TestHistoryOfAnEarlierReleaseStillCounts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const spelling = "hospital/Subject"
		store, earlier := kvmemory.New(), &history{}
		for index := range smallLimits.ProfilesPerDay - 1 {
			earlier.addAdmission(admission{hashProfile(spelling, fmt.Sprint("earlier", index)), time.Now()})
		}
		require.Value(kv.UpdateRegister(t.Context(), store, keyPrefix+spelling, func([]byte) ([]byte, error) { return earlier.encode(), nil }))
		limiter := newLimiter(t, store, smallLimits)
		<-limiter.RequestLease(spelling)
		for _, profileKey := range []string{"earlier0", "last", "earlier1"} {
			require.NoError(t, limiter.Admit(t.Context(), spelling, profileKey))
		}
		require.ErrorContains(t, limiter.Admit(t.Context(), spelling, "excess"), "reached its limit")
		if hasQueried, _, err := limiter.HasQueried(t.Context(), spelling, "earlier2"); !hasQueried {
			t.Errorf("the history lacks the profile; error %v", err)
		}
		if count := require.Value(Reset(t.Context(), store, foldingNetworkVersion, spelling)); count != smallLimits.ProfilesPerDay {
			t.Errorf("the reset cleared %d profiles", count)
		}
		for index := range smallLimits.ProfilesPerDay {
			require.NoError(t, limiter.Admit(t.Context(), spelling, fmt.Sprint("later", index)))
		}
	})
}

func TestExactSpellingIsWrittenUntilTheNetworkVersionIsRaised(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const spelling = "hospital/Subject"
		store := kvmemory.New()
		limiter := NewLimiter(t.Context(), store, "upgraded", smallLimits)
		limiter.SetNetworkVersion(foldingNetworkVersion - 1)
		<-limiter.RequestLease(spelling)
		require.NoError(t, limiter.Admit(t.Context(), spelling, "first"))
		readHistory := func() history {
			return require.Value(parseHistory(require.Value(store.ReadRegister(t.Context(), keyPrefix+spelling)).Data))
		}
		if stored := readHistory(); len(stored.listTimes()) == 0 {
			t.Fatal("the register that an earlier release reads counts no profile")
		}
		limiter.SetNetworkVersion(foldingNetworkVersion)
		synctest.Wait()
		if stored := readHistory(); len(stored.leases) > 0 || !containsProfile(stored.admissions, hashProfile(spelling, "first"), time.Now(), day) {
			t.Errorf("the history is %+v, expected the first profile and no lease", stored)
		}
		for index := range smallLimits.ProfilesPerDay - 1 {
			require.NoError(t, limiter.Admit(t.Context(), spelling, fmt.Sprint("later", index)))
		}
		require.ErrorContains(t, limiter.Admit(t.Context(), spelling, "excess"), "reached its limit")
	})
}

func TestEarlierHistoryCountsForEverySpelling(t *testing.T) {
	store, earlier := kvmemory.New(), &history{}
	earlier.addAdmission(admission{hashProfile("hospital/Subject", "earlier"), time.Now()})
	require.Value(kv.UpdateRegister(t.Context(), store, keyPrefix+"hospital/Subject", func([]byte) ([]byte, error) { return earlier.encode(), nil }))
	limiter := newLimiter(t, store, smallLimits)
	if hasQueried, _, err := limiter.HasQueried(t.Context(), requesterName, "earlier"); !hasQueried {
		t.Errorf("the history lacks the profile; error %v", err)
	}
	if count := countAdmitted(t, 30, limiter); count != smallLimits.ProfilesPerDay-1 {
		t.Errorf("%d profiles were admitted, expected %d", count, smallLimits.ProfilesPerDay-1)
	}
	require.NoError(t, limiter.Admit(t.Context(), "HOSPITAL/SUBJECT", "earlier"))
	if count := require.Value(Reset(t.Context(), store, foldingNetworkVersion, requesterName)); count != smallLimits.ProfilesPerDay {
		t.Errorf("the reset cleared %d profiles, expected %d", count, smallLimits.ProfilesPerDay)
	}
}

func TestLimitHoldsWhileTheNetworkVersionSpreads(t *testing.T) {
	for _, hasLease := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			const spelling = "hospital/Subject"
			store := kvmemory.New()
			lagging := NewLimiter(t.Context(), store, "lagging", smallLimits)
			if hasLease {
				<-lagging.RequestLease(spelling)
			}
			admittedCount := 0
			for _, limiter := range []*Limiter{newLimiter(t, store, smallLimits), lagging} {
				for range smallLimits.ProfilesPerDay {
					if limiter.Admit(t.Context(), spelling, fmt.Sprint(lastProfileNumber.Add(1))) == nil {
						admittedCount++
					}
				}
			}
			if admittedCount != smallLimits.ProfilesPerDay {
				t.Errorf("with a lease %t: %d profiles were admitted, expected %d", hasLease, admittedCount, smallLimits.ProfilesPerDay)
			}
		})
	}
}

// keyCountingStore counts the reads and swaps of key.
type keyCountingStore struct {
	kv.Client
	key            string
	operationCount atomic.Int64
}

func (s *keyCountingStore) ReadRegister(ctx context.Context, key string) (kv.Register, error) {
	if key == s.key {
		s.operationCount.Add(1)
	}
	return s.Client.ReadRegister(ctx, key)
}

func (s *keyCountingStore) CompareAndSwap(ctx context.Context, key string, version uint64, data []byte) (kv.Register, bool, error) {
	if key == s.key {
		s.operationCount.Add(1)
	}
	return s.Client.CompareAndSwap(ctx, key, version, data)
}

func TestFirstBurstSealsANewSpellingInOneOperation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const spelling = "hospital/Subject"
		store := &keyCountingStore{Client: slowStore{kvmemory.New()}, key: keyPrefix + spelling}
		limiter := newLimiter(t, store, smallLimits)
		var group sync.WaitGroup
		for index := range smallLimits.ProfilesPerDay {
			group.Go(func() {
				if err := limiter.Admit(t.Context(), spelling, fmt.Sprint(index)); err != nil {
					t.Error(err)
				}
			})
		}
		group.Wait()
		if count := store.operationCount.Load(); count != 1 {
			t.Errorf("the seal took %d store operations, expected 1", count)
		}
	})
}

func TestHistoryWrittenAfterTheIndexWasReadCounts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const spelling = "hospital/Subject"
		store := kvmemory.New()
		limiter := newLimiter(t, store, smallLimits)
		synctest.Wait()
		lagging := NewLimiter(t.Context(), store, "lagging", smallLimits)
		for index := range smallLimits.ProfilesPerDay {
			require.NoError(t, lagging.Admit(t.Context(), spelling, fmt.Sprint(index)))
		}
		require.ErrorContains(t, limiter.Admit(t.Context(), spelling, "excess"), "reached its limit")
	})
}

// signInBeforeFolding returns limiters of the previous network version that have leased most of the allowance of spelling.
func signInBeforeFolding(t *testing.T, store kv.Client, spelling string) (limiters []*Limiter) {
	for index := range maxLeaseCount {
		limiter := NewLimiter(t.Context(), store, fmt.Sprint("lagging", index), config.RequesterLimits{})
		<-limiter.RequestLease(spelling)
		limiters = append(limiters, limiter)
	}
	return limiters
}

func TestLeasesUnderAnotherSpellingAreRecalledBeforeARefusal(t *testing.T) {
	for _, isDelegated := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			const spelling = "hospital/Subject"
			store := slowStore{kvmemory.New()}
			signInBeforeFolding(t, store, spelling)
			limiter := newLimiter(t, store, config.RequesterLimits{})
			isAdmitted := func(profileKey string) bool { return limiter.Admit(t.Context(), spelling, profileKey) == nil }
			if isDelegated {
				caller := &Limiter{Delegate: func(_ context.Context, requesterName, profileKey string) (Verdict, error) {
					return limiter.TryAdmit(requesterName, profileKey), nil
				}}
				isAdmitted = func(profileKey string) bool {
					verdict := caller.awaitVerdict(t.Context(), spelling, profileKey)
					return verdict.IsAdmitted || verdict.Exceeded == nil && limiter.Admit(t.Context(), spelling, profileKey) == nil
				}
			}
			var admittedCount atomic.Int64
			var group sync.WaitGroup
			startedAt := time.Now()
			for index := range DefaultProfilesPerDay + 5 {
				group.Go(func() {
					if isAdmitted(fmt.Sprint(index)) {
						admittedCount.Add(1)
					}
				})
			}
			group.Wait()
			if count, duration := admittedCount.Load(), time.Since(startedAt); count != DefaultProfilesPerDay || duration > 2*time.Second {
				t.Errorf("isDelegated %t: %d profiles were admitted in %v, expected %d within 2 s", isDelegated, count, duration, DefaultProfilesPerDay)
			}
			time.Sleep(storeTimeout) // ends the exchanges in flight
		})
	}
}

func TestProfileOfALeaseUnderAnotherSpellingCountsOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const spelling = "hospital/Subject"
		store := kvmemory.New()
		require.NoError(t, signInBeforeFolding(t, store, spelling)[0].Admit(t.Context(), spelling, "leased"))
		limiter := newLimiter(t, store, config.RequesterLimits{})
		require.NoError(t, limiter.Admit(t.Context(), spelling, "first"))
		time.Sleep(recallTimeout)
		require.NoError(t, limiter.Admit(t.Context(), spelling, "leased"))
		if count := countAdmitted(t, DefaultProfilesPerDay, limiter); count != DefaultProfilesPerDay-2 {
			t.Errorf("%d further profiles were admitted, expected %d", count, DefaultProfilesPerDay-2)
		}
	})
}

func TestLostLeaseUnderAnotherSpellingDelaysOneRefusal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const spelling = "hospital/Subject"
		store, earlier := kvmemory.New(), &history{leases: []lease{{id: 1, expiresAt: time.Now().Add(leaseDuration), size: smallLimits.ProfilesPerDay}}}
		require.Value(kv.UpdateRegister(t.Context(), store, keyPrefix+spelling, func([]byte) ([]byte, error) { return earlier.encode(), nil }))
		limiter := newLimiter(t, store, smallLimits)
		for _, maxDuration := range []time.Duration{recallTimeout + 2*recallPollInterval, 0} {
			startedAt := time.Now()
			require.ErrorContains(t, limiter.Admit(t.Context(), spelling, "excess"), "reached its limit")
			if duration := time.Since(startedAt); duration > maxDuration {
				t.Errorf("the refusal took %v, expected at most %v", duration, maxDuration)
			}
		}
	})
}

func TestDelegateCountsAProfileOnceAcrossTheNetworkVersion(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const spelling = "hospital/Subject"
		delegate := NewLimiter(t.Context(), kvmemory.New(), "delegate", smallLimits)
		delegate.TryAdmit(spelling, "polled")
		synctest.Wait()
		delegate.SetNetworkVersion(foldingNetworkVersion)
		for delegate.TryAdmit(spelling, "polled") == (Verdict{}) {
			time.Sleep(delegatePollInterval)
		}
		if count := countAdmitted(t, 30, delegate); count != smallLimits.ProfilesPerDay-1 {
			t.Errorf("%d further profiles were admitted, expected %d", count, smallLimits.ProfilesPerDay-1)
		}
	})
}

func TestKnownIssueRepeatDuringRaiseVersionCountsTwice(t *testing.T) {
	var furtherCount int
	synctest.Test(t, func(t *testing.T) {
		const spelling = "hospital/Subject"
		store := kvmemory.New()
		require.NoError(t, signInBeforeFolding(t, store, spelling)[0].Admit(t.Context(), spelling, "leased"))
		limiter := newLimiter(t, store, config.RequesterLimits{})
		require.NoError(t, limiter.Admit(t.Context(), spelling, "leased"))
		time.Sleep(recallTimeout)
		furtherCount = countAdmitted(t, DefaultProfilesPerDay, limiter)
	})
	require.KnownIssue(t, furtherCount, DefaultProfilesPerDay-1, DefaultProfilesPerDay-2)
}
