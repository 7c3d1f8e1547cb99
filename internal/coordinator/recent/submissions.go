package recent

import (
	"context"
	"crypto/sha256"
	"fmt"
	"math"
	"strings"
	"time"

	"tolvera.example/oncopool/internal/identity/auth"
)

// The store saves an index entry in the write of each new answer, so that no crash separates the two.
// Its name is the requester's prefix, the time until maxMillis, and the query id. Names therefore sort newest first.

const maxMillis = math.MaxInt64

func formatIndexPrefix(requester string) string {
	digest := sha256.Sum256([]byte(requester))
	return fmt.Sprintf("%s%x/", keyPrefix, digest[:12])
}

// FormatIndexName returns the name for kv.Write.SetIndexNames that lists the answer of queryID for requester.
func FormatIndexName(requester, queryID string, now time.Time) string {
	return fmt.Sprintf("%s%x/%s", formatIndexPrefix(auth.FoldRequester(requester)), maxMillis-now.UnixMilli(), queryID)
}

// listSubmissions returns the entries of at least requester's latest queryCount new answers, newest first. Concurrent submissions of an id leave one each.
func (x *Index) listSubmissions(ctx context.Context, requester string, queryCount int) ([]entry, error) {
	for maxCount := 2 * queryCount; ; maxCount *= 4 {
		entries, err := x.readIndex(ctx, formatIndexPrefix(requester), maxCount)
		if err != nil || len(entries) < maxCount || len(collectQueryIDs(entries)) >= queryCount {
			return entries, err
		}
	}
}

func collectQueryIDs(entries []entry) map[string]bool {
	queryIDs := map[string]bool{}
	for _, listed := range entries {
		queryIDs[listed.QueryID] = true
	}
	return queryIDs
}

func (x *Index) readIndex(ctx context.Context, prefix string, maxCount int) ([]entry, error) {
	names, err := x.store.ListIndex(ctx, prefix, maxCount)
	entries := make([]entry, len(names))
	for index, name := range names {
		var remainingMillis int64
		if _, err := fmt.Sscanf(strings.TrimPrefix(name, prefix), "%x/%s", &remainingMillis, &entries[index].QueryID); err != nil {
			return nil, fmt.Errorf("index entry %q: %w", name, err)
		}
		entries[index].Time = maxMillis - remainingMillis
	}
	return entries, err
}
