package readlog

import (
	"context"
	"errors"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"tolvera.example/oncopool/internal/store/kv"
)

// exportConcurrency is the number of batches that Export fetches at once.
const exportConcurrency = 32

// Export calls visit for every logged read, by coordinator name and then in commit order.
func Export(ctx context.Context, store kv.Client, visit func(Read) error) error {
	coordinators, err := listWriters(ctx, store)
	if err != nil {
		return err
	}
	for _, coordinator := range coordinators {
		for firstIndex, isEnd := uint64(0), false; !isEnd; firstIndex += exportConcurrency {
			var reads []Read
			if reads, isEnd, err = fetchBatches(ctx, store, coordinator, firstIndex); err != nil {
				return err
			}
			for _, read := range reads {
				if err := visit(read); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

// listWriters returns the sorted names of the coordinators that have a sequence.
func listWriters(ctx context.Context, store kv.Client) (coordinators []string, err error) {
	directory, err := store.SyncDirectory(ctx)
	if err != nil {
		return nil, err
	}
	for key, register := range directory.Registers {
		if coordinator, isWriter := strings.CutPrefix(key, writerKeyPrefix); isWriter {
			if _, err := parseDocument(register.Data); err != nil {
				return nil, err
			}
			coordinators = append(coordinators, coordinator)
		}
	}
	slices.Sort(coordinators)
	return coordinators, nil
}

func fetchBatches(ctx context.Context, store kv.Client, coordinator string, firstIndex uint64) (reads []Read, isEnd bool, err error) {
	var batches [exportConcurrency]document
	group, ctx := errgroup.WithContext(ctx)
	for offset := range batches {
		group.Go(func() error {
			value, err := store.Get(ctx, formatBatchKey(coordinator, firstIndex+uint64(offset)))
			if err == nil {
				batches[offset], err = parseDocument(value.Body)
			} else if errors.Is(err, kv.ErrNotFound) {
				return nil
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, false, err
	}
	for _, batch := range batches {
		if len(batch.Reads) == 0 {
			return reads, true, nil
		}
		reads = append(reads, batch.Reads...)
	}
	return reads, false, nil
}
