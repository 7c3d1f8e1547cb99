package probe

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tolvera.example/oncopool/internal/testbed/require"
)

func TestStallDetectorPollsOftenOnlyAfterAQueryOrAStall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var detector stallDetector
		var pollCount atomic.Int64
		go detector.run(t.Context(), func(interval time.Duration) time.Duration {
			pollCount.Add(1)
			return interval
		})
		countPollsOfASecond := func() int64 {
			synctest.Wait()
			pollCount.Store(0)
			time.Sleep(time.Second)
			synctest.Wait()
			return pollCount.Load()
		}
		require.Equal(t, countPollsOfASecond(), 4)
		detector.recordQuery()
		require.Equal(t, countPollsOfASecond(), 40)
		time.Sleep(StallWindow)
		require.Equal(t, countPollsOfASecond(), 4)

		// A report that finds the timer overdue shows the stall from the time at which it was due.
		require.Equal(t, len(detector.listStalls(time.Now().Add(idleStallPollInterval+minStall))), 1)
		time.Sleep(idleStallPollInterval)
		require.Equal(t, countPollsOfASecond(), 40)
	})
}
