package store

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"
)

func TestCatchUpLeaseExpiresWithoutProgress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var slot catchUpLease
		expectTakeover := func(peerIndex int, expectedWait time.Duration) {
			t.Helper()
			startedAt := time.Now()
			slot.waitUntilAvailable(t.Context())
			if isAcquired, wait := slot.tryAcquire(fmt.Sprint("store-", peerIndex)), time.Since(startedAt); !isAcquired || wait != expectedWait {
				t.Fatalf("peer %d waited %v and acquired the slot: %t, expected it after %v", peerIndex, wait, isAcquired, expectedWait)
			}
		}
		expectTakeover(0, 0)
		for range 5 {
			time.Sleep(minCatchUpLeaseTimeout / 2)
			slot.renew("store-0")
			if slot.tryAcquire("store-1") {
				t.Fatal("a second peer acquired a renewed slot")
			}
		}
		expectTakeover(1, minCatchUpLeaseTimeout)
		slot.release("store-0")
		expectTakeover(2, 2*minCatchUpLeaseTimeout)
		slot.release("store-2")
		expectTakeover(3, 0)
		expectTakeover(0, minCatchUpLeaseTimeout)
	})
}
