package quota

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"tolvera.example/oncopool/internal/platform/config"
	"tolvera.example/oncopool/internal/store/kv/kvmemory"
	"tolvera.example/oncopool/internal/testbed/require"
)

const standbyRoundTrip = roundTrip / 4

// newLimitersWithStandby returns limiters of which the first is the standby of the others, and the second that of the first.
func newLimitersWithStandby(t *testing.T, count int) []*Limiter {
	limiters := newDelegatingLimiters(t, count)
	for index, limiter := range limiters {
		limiter.Standby = func(_ context.Context, request StandbyRequest) bool {
			time.Sleep(standbyRoundTrip)
			return limiters[max(1-index, 0)].ServeStandby(request)
		}
	}
	return limiters
}

func signInWithStandby(limiter *Limiter) {
	<-limiter.RequestLease(requesterName)
	time.Sleep(time.Second)
}

func TestFirstQueriesAfterAFailoverWaitOnlyForTheStandby(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiters := newLimitersWithStandby(t, 3)
		home, next := limiters[1], limiters[2]
		for range 6 { // The standby's lease must outlast several of its own periods.
			signInWithStandby(home)
			time.Sleep(leaseDuration / 2)
		}
		home.ForfeitLeases()
		startedAt := time.Now()
		if count := countAdmitted(t, standbyLeaseSize, next); count != standbyLeaseSize || time.Since(startedAt) != standbyRoundTrip {
			t.Errorf("%d profiles were admitted in %v, expected %d in %v", count, time.Since(startedAt), standbyLeaseSize, standbyRoundTrip)
		}
		time.Sleep(time.Second)
		startedAt = time.Now()
		if count := countAdmitted(t, 1, next); count != 1 || time.Since(startedAt) != 0 {
			t.Errorf("the next profile took %v, expected a lease at the new coordinator", time.Since(startedAt))
		}
	})
}

func TestRotatingQueriesWaitForTheStoreOnlyOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiters := newLimitersWithStandby(t, 60)
		for index, limiter := range limiters[1:] {
			startedAt := time.Now()
			if count := countAdmitted(t, 1, limiter); count != 1 || index > 0 && time.Since(startedAt) > standbyRoundTrip {
				t.Fatalf("profile %d took %v, expected at most %v", index, time.Since(startedAt), standbyRoundTrip)
			}
			time.Sleep(5 * time.Second)
		}
	})
}

func TestStandbyLeaseNeitherRaisesNorLowersTheLimit(t *testing.T) {
	for _, burstSize := range []int{1, 7, 400} {
		synctest.Test(t, func(t *testing.T) {
			limiters := newLimitersWithStandby(t, 12)
			signInWithStandby(limiters[1])
			signInWithStandby(limiters[5])
			admittedCount := 0
			for offeredCount := 0; offeredCount < 400; offeredCount += burstSize {
				admittedCount += countAdmitted(t, burstSize, limiters[offeredCount%len(limiters):]...)
			}
			if admittedCount != DefaultProfilesPerDay {
				t.Errorf("bursts of %d: %d profiles were admitted, expected %d", burstSize, admittedCount, DefaultProfilesPerDay)
			}
		})
	}
}

func TestProfileOfAStandbyCountsAfterEveryCoordinatorHasCrashed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiters := newLimitersWithStandby(t, 3)
		signInWithStandby(limiters[1])
		admittedCount := countAdmitted(t, standbyLeaseSize, limiters[2])
		for _, limiter := range limiters {
			limiter.ForfeitLeases()
		}
		time.Sleep(time.Second)
		stored := require.Value(readHistory(t.Context(), limiters[0].store, requesterName, time.Now()))
		if count := len(stored.listTimes()); count < initialLeaseSize+admittedCount {
			t.Errorf("the store counts %d profiles, expected the lease of the sign-in and %d more", count, admittedCount)
		}
	})
}

func TestStoppingCoordinatorTakesNoStandbyLease(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := kvmemory.New()
		limiter := newLimiter(t, store, config.RequesterLimits{})
		limiter.ReturnLeases(t.Context())
		limiter.ServeStandby(StandbyRequest{AccountName: requesterName})
		time.Sleep(time.Second)
		if stored := require.Value(readHistory(t.Context(), store, requesterName, time.Now())); len(stored.leases) > 0 {
			t.Errorf("the register holds the leases %+v", stored.leases)
		}
	})
}
