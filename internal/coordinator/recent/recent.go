// Package recent keeps the ids of each requester's latest queries in the store.
//
// A new answer is listed by an index entry in its own write. A repeated submission only adds its id to memory,
// and a background writer merges those ids into one register for each requester, at a bounded rate.
// A crash loses the unwritten ids.
package recent

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"tolvera.example/oncopool/internal/identity/auth"
	"tolvera.example/oncopool/internal/store/kv"
)

// MaxEntryCount is the length of a requester's register. Earlier answers are listed by their index entries alone.
const MaxEntryCount = 60

const (
	formatVersion = 1
	keyPrefix     = "recent/"
	// flushInterval lets the queries of a board list share a write.
	flushInterval   = time.Second
	writesPerSecond = 2
	maxWriteBurst   = 4
	writeTimeout    = 3 * time.Second
	maxWriterCount  = 32
	// maxPendingCount bounds the requesters in memory while the store is down or the writer is behind.
	maxPendingCount = 20_000
)

type entry struct {
	QueryID string `json:"id"`
	// Time is in Unix milliseconds.
	Time int64 `json:"t"`
}

type document struct {
	Version int     `json:"version"`
	Entries []entry `json:"entries"` // newest first
}

// Index is one coordinator's access to the lists. It is safe for concurrent use.
type Index struct {
	store  kv.Client
	logger *slog.Logger

	mutex sync.Mutex
	// pending holds each requester's entries, oldest first, until their write is confirmed.
	pending map[string][]entry
	// queue holds the keys of pending that are not being written, longest waiting first.
	queue        []string
	droppedCount int
}

// NewIndex returns an index that writes in the background until ctx is done.
func NewIndex(ctx context.Context, store kv.Client, logger *slog.Logger) *Index {
	index := &Index{store: store, logger: logger, pending: map[string][]entry{}}
	go func() {
		limiter := rate.NewLimiter(writesPerSecond, maxWriteBurst)
		for ticks := time.Tick(flushInterval); ; {
			select {
			case <-ticks:
				index.writeQueued(ctx, limiter.Allow)
			case <-ctx.Done():
				return
			}
		}
	}()
	return index
}

// AddQuery records that requester got the answer of queryID. It does not wait for the store.
func (x *Index) AddQuery(requester, queryID string) {
	requester = auth.FoldRequester(requester)
	added := entry{queryID, time.Now().UnixMilli()}
	x.mutex.Lock()
	defer x.mutex.Unlock()
	entries, isPending := x.pending[requester]
	if !isPending {
		if len(x.pending) >= maxPendingCount {
			x.droppedCount++
			return
		}
		x.queue = append(x.queue, requester)
	}
	x.pending[requester] = append(entries[max(len(entries)+1-MaxEntryCount, 0):], added)
}

// ListQueryIDs returns requester's latest maxCount query ids, newest first, with those that this coordinator has not written yet.
// isOnlyIndexed holds the ids that only an index entry lists. Another requester may have won the race for such an id.
func (x *Index) ListQueryIDs(ctx context.Context, requester string, maxCount int) (queryIDs []string, isOnlyIndexed map[string]bool, err error) {
	names := slices.Compact([]string{auth.FoldRequester(requester), requester}) // earlier entries are under the name as it is written
	confirmed, submissions := make([][]entry, len(names)), make([][]entry, len(names))
	var readers errgroup.Group
	for index, name := range names {
		readers.Go(func() (err error) {
			submissions[index], err = x.listSubmissions(ctx, name, maxCount)
			return err
		})
		readers.Go(func() error {
			unwritten := x.copyPending(name) // before the read, so that a write in between hides nothing
			register, err := x.store.ReadRegister(ctx, keyPrefix+name)
			if err == nil {
				confirmed[index], err = mergeEntries(register.Data, unwritten, maxCount)
			}
			return err
		})
	}
	if err := readers.Wait(); err != nil {
		return nil, nil, fmt.Errorf("read the recent queries: %w", err)
	}
	isOnlyIndexed = collectQueryIDs(slices.Concat(submissions...))
	for _, listed := range slices.Concat(confirmed...) {
		delete(isOnlyIndexed, listed.QueryID)
	}
	for _, listed := range selectNewestEntries(slices.Concat(slices.Concat(confirmed...), slices.Concat(submissions...)), maxCount) {
		queryIDs = append(queryIDs, listed.QueryID)
	}
	return queryIDs, isOnlyIndexed, nil
}

// Flush writes every pending list, or as many as it can until ctx is done.
func (x *Index) Flush(ctx context.Context) {
	x.writeQueued(ctx, func() bool { return true })
}

func (x *Index) copyPending(requester string) []entry {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	return slices.Clone(x.pending[requester])
}

// writeQueued writes one queued list for each time that allowWrite returns true.
func (x *Index) writeQueued(ctx context.Context, allowWrite func() bool) {
	x.mutex.Lock()
	count := 0
	for count < len(x.queue) && (len(x.pending[x.queue[count]]) == 0 || allowWrite()) {
		count++
	}
	requesters, droppedCount := x.queue[:count], x.droppedCount
	x.queue, x.droppedCount = x.queue[count:], 0
	x.mutex.Unlock()

	ctx, cancel := context.WithTimeout(ctx, writeTimeout)
	defer cancel()
	var writers errgroup.Group
	writers.SetLimit(maxWriterCount)
	for _, requester := range requesters {
		writers.Go(func() error { return x.writeList(ctx, requester) })
	}
	if err := writers.Wait(); err != nil || droppedCount > 0 {
		x.logger.Warn("lists of recent queries are incomplete", "dropped_count", droppedCount, "error", err)
	}
}

// writePending merges requester's pending entries into the register. It leaves the key of pending to writeList.
func (x *Index) writePending(ctx context.Context, requester string) error {
	written := x.copyPending(requester)
	if len(written) == 0 {
		return nil
	}
	_, err := kv.UpdateRegister(ctx, x.store, keyPrefix+requester, func(data []byte) ([]byte, error) {
		entries, err := mergeEntries(data, written, MaxEntryCount)
		if err != nil {
			return nil, err
		}
		return json.Marshal(document{formatVersion, entries})
	})
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if entries, isPending := x.pending[requester]; isPending && err == nil {
		x.pending[requester] = slices.DeleteFunc(entries, func(e entry) bool { return slices.Contains(written, e) })
	}
	return err
}

// writeList queues requester again if the write fails or more entries have arrived.
func (x *Index) writeList(ctx context.Context, requester string) error {
	err := x.writePending(ctx, requester)
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if len(x.pending[requester]) > 0 {
		x.queue = append(x.queue, requester)
	} else {
		delete(x.pending, requester)
	}
	return err
}

// mergeEntries returns the newest maxCount distinct entries of a register's data and of added.
func mergeEntries(data []byte, added []entry, maxCount int) ([]entry, error) {
	stored := document{Version: formatVersion}
	if len(data) > 0 {
		if err := json.Unmarshal(data, &stored); err != nil {
			return nil, fmt.Errorf("list of recent queries: %w", err)
		}
	}
	if stored.Version != formatVersion {
		return nil, fmt.Errorf("list of recent queries: version is %d; this program reads version %d", stored.Version, formatVersion)
	}
	entries := slices.Concat(added, stored.Entries)
	slices.Reverse(entries[:len(added)])
	return selectNewestEntries(entries, maxCount), nil
}

// selectNewestEntries sorts entries, and returns the first maxCount with distinct ids. Entries of one time keep their order.
func selectNewestEntries(entries []entry, maxCount int) []entry {
	slices.SortStableFunc(entries, func(a, b entry) int { return cmp.Compare(b.Time, a.Time) })
	seen := map[string]bool{}
	entries = slices.DeleteFunc(entries, func(e entry) bool {
		isRepeated := seen[e.QueryID]
		seen[e.QueryID] = true
		return isRepeated
	})
	return entries[:min(len(entries), maxCount)]
}
