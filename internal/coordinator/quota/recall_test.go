package quota

import (
	"testing"
	"testing/synctest"
	"time"

	"tolvera.example/oncopool/client"
	"tolvera.example/oncopool/internal/store/kv/kvmemory"
)

// Only a holder that does not respond may cause a refusal below the limit.
func TestBurstGetsTheWholeLimitInTimeFromDistantHolders(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := slowStore{slowStore{slowStore{slowStore{kvmemory.New()}}}} // 320 ms: the two phases of a swap at a round trip of 160 ms
		for range maxLeaseCount - 1 {
			signIn(t, store)
		}
		limiter, startedAt := signIn(t, store), time.Now()
		count := countAdmitted(t, DefaultProfilesPerDay+1, limiter)
		if duration := time.Since(startedAt); count != DefaultProfilesPerDay || duration > client.MaxTimeout/2 {
			t.Errorf("%d profiles were admitted in %v, expected %d within %v", count, duration, DefaultProfilesPerDay, client.MaxTimeout/2)
		}
		time.Sleep(storeTimeout) // ends the exchanges in flight
	})
}
