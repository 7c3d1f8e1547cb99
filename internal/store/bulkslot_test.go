package store

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestBulkSlotExpiresWithoutProgress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var slot bulkSlot
		expectTakeover := func(peerIndex int, expectedWait time.Duration) {
			t.Helper()
			startedAt := time.Now()
			slot.waitUntilAvailable(t.Context())
			if isAcquired, wait := slot.tryAcquire(peerIndex), time.Since(startedAt); !isAcquired || wait != expectedWait {
				t.Fatalf("peer %d waited %v and acquired the slot: %t, expected it after %v", peerIndex, wait, isAcquired, expectedWait)
			}
		}
		expectTakeover(0, 0)
		for range 5 {
			time.Sleep(minBulkSlotTimeout / 2)
			if slot.renew(0); slot.tryAcquire(1) {
				t.Fatal("a second peer acquired a renewed slot")
			}
		}
		expectTakeover(1, minBulkSlotTimeout)
		slot.release(0)
		expectTakeover(2, 2*minBulkSlotTimeout)
		slot.release(2)
		expectTakeover(3, 0)
		expectTakeover(0, minBulkSlotTimeout)
	})
}
