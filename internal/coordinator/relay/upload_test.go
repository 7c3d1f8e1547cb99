package relay

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tolvera.example/oncopool/internal/platform/wire"
	"tolvera.example/oncopool/internal/store/kv"
	"tolvera.example/oncopool/internal/store/kv/kvmemory"
)

// slowLinkStore takes a second for a write, and another for each write that is ahead of it.
type slowLinkStore struct {
	kv.Client
	queuedCount, savedCount atomic.Int32
}

func (s *slowLinkStore) CompareAndSwap(ctx context.Context, key string, expectedVersion uint64, data []byte) (kv.Register, bool, error) {
	defer s.queuedCount.Add(-1)
	if time.Sleep(time.Duration(s.queuedCount.Add(1)) * time.Second); ctx.Err() != nil {
		return kv.Register{}, false, ctx.Err()
	}
	s.savedCount.Add(1)
	return s.Client.CompareAndSwap(ctx, key, expectedVersion, data)
}

func TestConcurrentUploadsDoNotTimeOutOnASlowLink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const partCount = 13
		r, store := &Relay{uploadSlot: make(chan struct{}, 1), machine: NewMachine(Settings{Definitions: definitionSet})}, &slowLinkStore{Client: kvmemory.New()}
		var uploads sync.WaitGroup
		for index := range uint8(partCount) {
			uploads.Go(func() {
				payload := wire.Marshal(wire.CatalogPart{Index: index, Data: []byte{1}})
				for isBusy := true; isBusy; {
					result, err := r.serveSiteCall(t.Context(), &SiteCalls{Store: store}, wire.KindUploadCatalog, payload)
					if err != nil {
						t.Errorf("part %d: %v", index, err)
					}
					isBusy = result == wire.UploadResult{IsBusy: true}
				}
			})
		}
		if uploads.Wait(); store.savedCount.Load() != partCount {
			t.Errorf("saved %d parts, expected %d", store.savedCount.Load(), partCount)
		}
	})
}
