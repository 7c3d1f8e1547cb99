package quota

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"tolvera.example/oncopool/internal/identity/auth"
	"tolvera.example/oncopool/internal/store/kv"
)

// A store from before network version 3 has one history for each spelling of a requester's name. The first
// coordinator that finds no spellingIndexKey adds them to the history under auth.FoldRequester, and then writes that key.
const (
	spellingIndexKey        = keyPrefix + "/spellings"
	maxConcurrentMergeCount = 64
)

// spellingIndex holds, by folded name, the other spellings that have a history. A profile's
// digest depends on the spelling, so HasQueried still reads those histories.
type spellingIndex map[string][]string

// listNames returns the names under which a history of requesterName is stored, the folded one first.
func (index spellingIndex) listNames(requesterName string) []string {
	folded := auth.FoldRequester(requesterName)
	return append([]string{folded}, index[folded]...)
}

// runMigration repeats migrateSpellings until it succeeds or the limiter ends.
func (l *Limiter) runMigration() {
	for l.ctx.Err() == nil {
		if index, err := migrateSpellings(l.ctx, l.store); err == nil {
			l.spellings = index
			close(l.migrated)
			return
		}
		select {
		case <-time.After(storePollInterval):
		case <-l.ctx.Done():
		}
	}
}

func (l *Limiter) waitForMigration(ctx context.Context) error {
	select {
	case <-l.migrated:
		return nil
	case <-ctx.Done():
		return fmt.Errorf("list the requesters' histories in the store: %w", ctx.Err())
	}
}

// migrateSpellings is idempotent, so several processes can run it at once, and after a crash.
func migrateSpellings(ctx context.Context, store kv.Client) (index spellingIndex, err error) {
	_, err = kv.UpdateRegister(ctx, store, spellingIndexKey, func(data []byte) ([]byte, error) {
		if len(data) > 0 {
			return nil, json.Unmarshal(data, &index)
		}
		if index, err = mergeSpellings(ctx, store); err != nil {
			return nil, err
		}
		return json.Marshal(index)
	})
	return index, err
}

func mergeSpellings(ctx context.Context, store kv.Client) (spellingIndex, error) {
	keys, err := store.ListRegisters(ctx, keyPrefix)
	if err != nil {
		return nil, fmt.Errorf("list the requesters' histories: %w", err)
	}
	index := spellingIndex{}
	var indexMutex sync.Mutex
	var merges errgroup.Group
	merges.SetLimit(maxConcurrentMergeCount)
	for _, key := range keys {
		name := strings.TrimPrefix(key, keyPrefix)
		folded := auth.FoldRequester(name)
		if isRequester := !strings.HasPrefix(name, "/"); folded == name || !isRequester {
			continue
		}
		merges.Go(func() error {
			hasProfiles, err := mergeHistory(ctx, store, key, keyPrefix+folded)
			if hasProfiles {
				indexMutex.Lock()
				defer indexMutex.Unlock()
				index[folded] = append(index[folded], name)
			}
			return err
		})
	}
	return index, merges.Wait()
}

// mergeHistory adds the admissions under sourceKey that targetKey lacks. A lease counts as used, since its holder has stopped.
// An unreadable history is left for Reset, so that it blocks no other requester.
func mergeHistory(ctx context.Context, store kv.Client, sourceKey, targetKey string) (hasProfiles bool, err error) {
	register, err := store.ReadRegister(ctx, sourceKey)
	source, parseErr := parseHistory(register.Data)
	source.forfeitLeases(time.Now().Add(repeatPeriod))
	if len(source.admissions) == 0 {
		return parseErr != nil, err
	}
	_, err = kv.UpdateRegister(ctx, store, targetKey, func(data []byte) (merged []byte, _ error) {
		if target, err := parseHistory(data); err == nil {
			isMerged := func(a admission) bool { return slices.Contains(target.admissions, a) }
			target.admissions = append(target.admissions, slices.DeleteFunc(slices.Clone(source.admissions), isMerged)...)
			merged = target.encode()
		}
		return merged, nil
	})
	return true, err
}
