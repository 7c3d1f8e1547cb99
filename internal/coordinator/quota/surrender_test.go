package quota

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tolvera.example/oncopool/internal/store/kv"
	"tolvera.example/oncopool/internal/store/kv/kvmemory"
	"tolvera.example/oncopool/internal/testbed/require"
)

// signInAll returns maxLeaseCount lease holders that call each other. A reply arrives unless isReplyLost returns true.
func signInAll(t *testing.T, store kv.Client, isReplyLost func() bool) []*Limiter {
	limiters := make([]*Limiter, maxLeaseCount)
	for index := range limiters {
		limiters[index] = signIn(t, store)
	}
	for _, caller := range limiters {
		caller.Recall = func(_ context.Context, request SurrenderRequest, onSurrender func(Surrender)) {
			var calls sync.WaitGroup
			for _, holder := range limiters {
				if holder == caller {
					continue
				}
				calls.Go(func() {
					time.Sleep(roundTrip)
					surrender := holder.SurrenderLease(request)
					if time.Sleep(roundTrip); !isReplyLost() {
						onSurrender(surrender)
					}
				})
			}
			calls.Wait()
		}
	}
	return limiters
}

func TestRecallEndsWellBeforeTheDeadline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := slowStore{slowStore{slowStore{slowStore{kvmemory.New()}}}} // 320 ms: the two phases of a swap at a round trip of 160 ms
		limiters := signInAll(t, store, func() bool { return false })
		startedAt := time.Now()
		if count := countAdmitted(t, DefaultProfilesPerDay, limiters[maxLeaseCount-1]); count != DefaultProfilesPerDay || time.Since(startedAt) > time.Second {
			t.Errorf("%d profiles were admitted in %v, expected %d within 1s", count, time.Since(startedAt), DefaultProfilesPerDay)
		}
		time.Sleep(storeTimeout) // ends the exchanges in flight
	})
}

func TestProfileOfASurrenderedLeaseCountsOnceAndCanBeRepeated(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiters := signInAll(t, slowStore{kvmemory.New()}, func() bool { return false })
		require.NoError(t, limiters[0].Admit(t.Context(), requesterName, "leased"))
		var repeat sync.WaitGroup
		repeat.Go(func() {
			time.Sleep(time.Millisecond)
			if err := limiters[1].Admit(t.Context(), requesterName, "leased"); err != nil {
				t.Error(err)
			}
		})
		if count := countAdmitted(t, 200, limiters[1]); count != DefaultProfilesPerDay-1 {
			t.Errorf("%d further profiles were admitted, expected %d", count, DefaultProfilesPerDay-1)
		}
		repeat.Wait()
		time.Sleep(storeTimeout)
	})
}

func TestLimitIsExactWhenSurrendersAndSwapsAreLost(t *testing.T) {
	for seed := range uint64(30) {
		synctest.Test(t, func(t *testing.T) {
			store, random := &lossyStore{Client: slowStore{kvmemory.New()}}, rand.New(rand.NewPCG(seed, 0))
			var replyCount, admittedCount atomic.Int64
			limiters := signInAll(t, store, func() bool { return replyCount.Add(1)%3 == 0 })
			store.isLossy.Store(true)
			for index := range 100 + random.IntN(200) {
				limiter := limiters[random.IntN(1+int(seed)%len(limiters))]
				go func() {
					if limiter.Admit(t.Context(), requesterName, fmt.Sprint(index)) == nil {
						admittedCount.Add(1)
					}
				}()
				time.Sleep(time.Duration(random.IntN(20)) * time.Millisecond)
			}
			time.Sleep(storeTimeout)
			store.isLossy.Store(false)
			time.Sleep(10 * time.Second)
			repeatCount := 0
			for index := range 300 {
				if limiters[0].Admit(t.Context(), requesterName, fmt.Sprint(index)) == nil {
					repeatCount++
				}
			}
			time.Sleep(storeTimeout)
			if admittedCount.Load() > DefaultProfilesPerDay || repeatCount != DefaultProfilesPerDay {
				t.Errorf("seed %d: %d profiles were admitted at first and %d in the end, expected %d", seed, admittedCount.Load(), repeatCount, DefaultProfilesPerDay)
			}
		})
	}
}
