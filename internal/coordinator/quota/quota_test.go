package quota

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tolvera.example/oncopool/internal/platform/config"
	"tolvera.example/oncopool/internal/store/kv"
	"tolvera.example/oncopool/internal/store/kv/kvmemory"
)

const (
	requesterName = "hospital/subject"
	roundTrip     = 80 * time.Millisecond
)

var smallLimits = config.RequesterLimits{ProfilesPerDay: 10, ProfilesPer30Days: 25}

// slowStore delays each swap by roundTrip.
type slowStore struct{ kv.Client }

func (s slowStore) CompareAndSwap(ctx context.Context, key string, version uint64, data []byte) (kv.Register, bool, error) {
	select {
	case <-time.After(roundTrip):
		return s.Client.CompareAndSwap(ctx, key, version, data)
	case <-ctx.Done():
		return kv.Register{}, false, ctx.Err()
	}
}

var lastProfileNumber atomic.Int64

// storesByLimiter holds the limiters of the running tests. Those with the same store can call each other.
var storesByLimiter sync.Map

func newLimiter(t *testing.T, store kv.Client, limits config.RequesterLimits) *Limiter {
	limiter := NewLimiter(t.Context(), store, limits)
	storesByLimiter.Store(limiter, store)
	t.Cleanup(func() { storesByLimiter.Delete(limiter) })
	limiter.Recall = func(ctx context.Context, request SurrenderRequest, onSurrender func(Surrender)) {
		select {
		case <-time.After(roundTrip):
		case <-ctx.Done():
			return
		}
		for holder, holderStore := range storesByLimiter.Range {
			if holder != limiter && holderStore == store {
				onSurrender(holder.(*Limiter).SurrenderLease(request))
			}
		}
	}
	return limiter
}

// countAdmitted offers attemptCount new profiles at once, spread over limiters.
func countAdmitted(t *testing.T, attemptCount int, limiters ...*Limiter) int {
	t.Helper()
	var admittedCount atomic.Int64
	var group sync.WaitGroup
	for index := range attemptCount {
		group.Go(func() {
			err := limiters[index%len(limiters)].Admit(t.Context(), requesterName, fmt.Sprint(lastProfileNumber.Add(1)))
			if err == nil {
				admittedCount.Add(1)
			} else if _, isExceeded := errors.AsType[*ExceededError](err); !isExceeded {
				t.Error(err)
			}
		})
	}
	group.Wait()
	return int(admittedCount.Load())
}

func TestLimitHoldsAcrossConcurrentCoordinatorsAndRestarts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := slowStore{kvmemory.New()}
		var limiters []*Limiter
		for range 60 {
			limiters = append(limiters, newLimiter(t, store, config.RequesterLimits{}))
		}
		if count := countAdmitted(t, 1000, limiters...); count != DefaultProfilesPerDay {
			t.Errorf("%d profiles were admitted, expected %d", count, DefaultProfilesPerDay)
		}
		restarted := newLimiter(t, store, config.RequesterLimits{})
		if count := countAdmitted(t, 10, restarted); count != 0 {
			t.Errorf("a restarted coordinator admitted %d profiles", count)
		}
		if err := restarted.Admit(t.Context(), "hospital/colleague", "profile"); err != nil {
			t.Errorf("another requester was refused: %v", err)
		}
	})
}

func TestBothWindowsRoll(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter := newLimiter(t, kvmemory.New(), smallLimits)
		for _, step := range []struct {
			wait, retryAfter time.Duration
			admittedCount    int
		}{{0, day, 10}, {day - time.Hour, time.Hour, 0}, {time.Hour, day, 10}, {day, 28 * day, 5}, {27 * day, day, 0}, {day, day, 10}} {
			time.Sleep(step.wait)
			count := countAdmitted(t, 30, limiter)
			exceeded, _ := errors.AsType[*ExceededError](limiter.Admit(t.Context(), requesterName, "one more"))
			if count != step.admittedCount || exceeded == nil || exceeded.RetryAfter != step.retryAfter {
				t.Fatalf("step %+v: %d admitted, then %v", step, count, exceeded)
			}
		}
	})
}

func TestRepeatIsFreeAtEveryCoordinator(t *testing.T) {
	store := kvmemory.New()
	limits := config.RequesterLimits{ProfilesPerDay: 1}
	first, second := newLimiter(t, store, limits), newLimiter(t, store, limits)
	for _, limiter := range []*Limiter{first, second, first} {
		if err := limiter.Admit(t.Context(), requesterName, "profile"); err != nil {
			t.Fatal(err)
		}
	}
	failure := errors.New("store is down")
	store.SetFailure(failure)
	if err := second.Admit(t.Context(), requesterName, "profile"); err != nil {
		t.Errorf("a repeat needed the store: %v", err)
	}
	if err := second.Admit(t.Context(), "hospital/colleague", "profile"); !errors.Is(err, failure) {
		t.Errorf("a new profile got %v while the store was down", err)
	}
}

func TestWrongClocksGrantBoundedResets(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := kvmemory.New()
		limiters := []*Limiter{newLimiter(t, store, smallLimits), newLimiter(t, store, smallLimits), newLimiter(t, store, smallLimits)}
		limiters[0].readClock = func() time.Time { return time.Now().Add(-365 * day) }
		limiters[2].readClock = func() time.Time { return time.Now().Add(365 * day) }
		// Stop one short of the limit at the right clock, then make the fast one write.
		// If it pruned entries by age, every round would get a new allowance.
		admittedCount := countAdmitted(t, 30, limiters[0])
		for round := range 50 {
			admittedCount += countAdmitted(t, max(smallLimits.ProfilesPerDay-1-round, 1), limiters[1]) + countAdmitted(t, 1, limiters[2])
		}
		if maxCount := len(limiters) * smallLimits.ProfilesPerDay; admittedCount > maxCount {
			t.Errorf("%d profiles were admitted, expected at most %d", admittedCount, maxCount)
		}
		if _, err := Reset(t.Context(), store, requesterName); err != nil {
			t.Fatal(err)
		}
		if count := countAdmitted(t, 30, limiters[1]); count != smallLimits.ProfilesPerDay {
			t.Errorf("%d profiles were admitted after the operator's reset", count)
		}
	})
}

func TestTumorBoardBurstSharesRoundTrips(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const profileCount = 40 * 3 // cases, and profiles tried for each
		limiter := newLimiter(t, slowStore{kvmemory.New()}, config.RequesterLimits{})
		<-limiter.migrated // It runs once for a store, at the first coordinator's start.
		start := time.Now()
		count := countAdmitted(t, profileCount, limiter)
		if duration := time.Since(start); count != profileCount || duration > 2*roundTrip {
			t.Errorf("%d of %d profiles were admitted in %v", count, profileCount, duration)
		}
	})
}

func FuzzParseHistory(f *testing.F) {
	admissions := []admission{{hashProfile("a", "b"), time.Unix(1e9, 0)}}
	f.Add((&history{admissions: admissions}).encode())
	f.Add((&history{admissions: admissions, leases: []lease{{1, time.Unix(1e9, 0), 16, true}}}).encode())
	f.Add([]byte{2})
	f.Fuzz(func(t *testing.T, data []byte) {
		if parsed, err := parseHistory(data); err == nil && len(data) > 0 && string(parsed.encode()) != string(data) {
			t.Fatalf("%x encodes back to %x", data, parsed.encode())
		}
	})
}
