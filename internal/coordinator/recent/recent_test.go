package recent

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tolvera.example/oncopool/internal/store/kv"
	"tolvera.example/oncopool/internal/store/kv/kvmemory"
	"tolvera.example/oncopool/internal/testbed/require"
)

var discardLogger = slog.New(slog.DiscardHandler)

type countingStore struct {
	kv.Client
	writeCount atomic.Int64
	isDown     atomic.Bool
}

func (s *countingStore) CompareAndSwap(ctx context.Context, key string, version uint64, data []byte) (kv.Register, bool, error) {
	if s.writeCount.Add(1); s.isDown.Load() {
		return kv.Register{}, false, errors.New("no quorum")
	}
	return s.Client.CompareAndSwap(ctx, key, version, data)
}

func TestCoordinatorsMergeListsAfterOutage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := &countingStore{Client: kvmemory.New()}
		indexes := []*Index{NewIndex(t.Context(), store, discardLogger), NewIndex(t.Context(), store, discardLogger), NewIndex(t.Context(), store, discardLogger)}
		store.isDown.Store(true)
		for number := range 200 {
			indexes[number%2].AddQuery("north/a", fmt.Sprint("q", number/2)) // each id at two coordinators, as after a hedge
			time.Sleep(30 * time.Millisecond)
		}
		store.isDown.Store(false)
		time.Sleep(2 * flushInterval)
		queryIDs, _, err := indexes[2].ListQueryIDs(t.Context(), "north/a", MaxEntryCount)
		require.NoError(t, err)
		if len(queryIDs) != MaxEntryCount || queryIDs[0] != "q99" || queryIDs[MaxEntryCount-1] != "q40" {
			t.Errorf("query ids are %v, expected q99 down to q40", queryIDs)
		}
	})
}

func TestCrashOmitsNoRecentAnswer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := kvmemory.New()
		ctx, stopWriter := context.WithCancel(t.Context())
		index := NewIndex(ctx, store, discardLogger)
		saveAnswer := func(requester, queryID string) {
			time.Sleep(time.Millisecond)
			write := store.Begin(ctx, queryID)
			write.SetIndexNames(FormatIndexName(requester, queryID, time.Now()))
			require.Value(write.Commit(ctx, kv.Value{}))
			index.AddQuery(requester, queryID)
		}
		for number := range 100 {
			saveAnswer("north/a", fmt.Sprint("written:", number))
		}
		time.Sleep(time.Millisecond)
		index.AddQuery("north/a", "written:0") // a repeat
		time.Sleep(2 * flushInterval)
		saveAnswer("north/a", "q1")
		saveAnswer("north/ab", "other")
		stopWriter()
		time.Sleep(2 * flushInterval)
		queryIDs, _, err := NewIndex(t.Context(), store, discardLogger).ListQueryIDs(t.Context(), "north/a", MaxEntryCount)
		require.NoError(t, err)
		if len(queryIDs) != MaxEntryCount || fmt.Sprint(queryIDs[:3]) != "[q1 written:0 written:99]" || queryIDs[MaxEntryCount-1] != "written:42" {
			t.Errorf("query ids are %v, expected q1, written:0, and written:99 down to written:42", queryIDs)
		}
	})
}

func TestWriteRateIsBoundedAtHighQueryRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const secondCount = 10
		store := &countingStore{Client: kvmemory.New()}
		index := NewIndex(t.Context(), store, discardLogger)
		for second := range secondCount {
			for requester := range 6000 {
				index.AddQuery(fmt.Sprint("north/", requester), fmt.Sprint("q", second))
			}
			time.Sleep(time.Second)
		}
		if count := store.writeCount.Load(); count == 0 || count > maxWriteBurst+secondCount*writesPerSecond {
			t.Errorf("%d writes in %d s", count, secondCount)
		}
	})
}

func BenchmarkAddQuery(b *testing.B) {
	index, requesters := NewIndex(b.Context(), kvmemory.New(), discardLogger), make([]string, 2000)
	for number := range requesters {
		requesters[number] = fmt.Sprint("north/", number)
	}
	for number := 0; b.Loop(); number++ {
		index.AddQuery(requesters[number%len(requesters)], "q")
	}
}
