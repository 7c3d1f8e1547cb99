package coordinator

import "testing"

func TestGarbageOfABusyEntryIsBounded(t *testing.T) {
	for liveBytes := uint64(0); liveBytes < 4<<30; liveBytes += 7 << 20 {
		percent := computeGCPercent(liveBytes)
		if garbageBytes := liveBytes * uint64(percent) / 100; garbageBytes > max(liveBytes, maxGarbageBytes) || liveBytes < 150<<20 && percent != entryGCPercent {
			t.Fatalf("a live heap of %d bytes gets a GOGC of %d", liveBytes, percent)
		}
	}
}
