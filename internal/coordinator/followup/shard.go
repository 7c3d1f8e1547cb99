package followup

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	// attemptInterval separates the starts of a shard's queries. The network therefore sends at most shardCount of them
	// in that time, which is a third of its peak load. See journal/follow-ups.md for other values.
	attemptInterval = time.Second
	idleInterval    = time.Second

	// scanInterval separates the reads of a shard's new events. Each overlaps the previous by scanOverlap, because an
	// event is saved some time after its name is formed. A full scan also finds those of a coordinator with a wrong clock.
	scanInterval     = 10 * time.Second
	scanOverlap      = 2 * time.Minute
	fullScanInterval = time.Hour
	scanTimeout      = 10 * time.Second

	// A larger step of the agreed time starts a full scan. Another follows after clockSyncDelay, by when every coordinator has that time.
	maxClockStep   = scanOverlap / 2
	clockSyncDelay = 30 * time.Second

	// A shard reads at most loadBatchSize first answers between two attempts, maxLoaderCount at a time.
	loadBatchSize  = 32
	maxLoaderCount = 4
)

// shard holds the pending follow-ups whose first ids have one hash. One goroutine uses it.
type shard struct {
	*worker
	index int
	// tasks is in the order of the next attempts. isKnown holds the events that the scans have seen.
	tasks                    []*task
	isKnown                  map[event]bool
	scannedAt, fullScanDueAt time.Time
	// agreedScanTime is scannedAt in the agreed time, without a monotonic reading.
	agreedScanTime time.Time
}

func (w *worker) runShard(ctx context.Context, index int) {
	s := &shard{worker: w, index: index}
	defer s.setTasks(nil)
	sleepFor(ctx, rand.N(attemptInterval)) // the shards must not send their queries in bursts
	for ticks := time.Tick(attemptInterval); ctx.Err() == nil; {
		err := errors.Join(s.scanEvents(ctx), s.loadTasks(ctx))
		if err != nil && ctx.Err() == nil {
			s.Logger.Debug("cannot read the pending follow-ups", "shard", index, "error", err)
		}
		s.attemptDueTasks(ctx)
		select {
		case <-ticks:
		case <-ctx.Done():
		}
	}
}

func (s *shard) setTasks(tasks []*task) {
	s.pendingCount.Add(float64(len(tasks) - len(s.tasks)))
	s.tasks = tasks
}

// scanEvents adds the tasks that were opened since the last scan, and removes those that are closed or too old.
func (s *shard) scanEvents(ctx context.Context) error {
	startedAt := time.Now()
	if startedAt.Sub(s.scannedAt) < scanInterval {
		return nil
	}
	now := s.GetTime().Round(0)
	hasClockStep := !s.scannedAt.IsZero() && (now.Sub(s.agreedScanTime)-startedAt.Sub(s.scannedAt)).Abs() > maxClockStep
	period, isFull := Lifetime, hasClockStep || !startedAt.Before(s.fullScanDueAt)
	if !isFull {
		period = startedAt.Sub(s.scannedAt) + scanOverlap
	}
	ctx, cancel := context.WithTimeout(ctx, scanTimeout)
	defer cancel()
	events, err := s.listEvents(ctx, s.index, now.Add(-period))
	if err != nil {
		return err
	}
	wasKnown, tasks := s.isKnown, slices.DeleteFunc(slices.Clone(s.tasks), func(t *task) bool { return t.isFinished })
	s.scannedAt, s.agreedScanTime = startedAt, now
	if isFull {
		s.fullScanDueAt, s.isKnown = startedAt.Add(fullScanInterval), map[event]bool{}
	}
	if hasClockStep {
		// A task can have been dropped as too old at the earlier time.
		s.fullScanDueAt, wasKnown = startedAt.Add(clockSyncDelay), nil
	}
	hasTask, isListed, isClosed := map[string]bool{}, map[string]bool{}, map[string]bool{}
	for _, t := range tasks {
		hasTask[t.firstID] = true
	}
	// An id is opened again if its first request lost the race for it, so the task of that request may have ended.
	for _, listed := range slices.Backward(events) {
		if listed.kind == eventClosed {
			isClosed[listed.queryID] = true
		} else if !wasKnown[listed] && !hasTask[listed.queryID] {
			tasks, hasTask[listed.queryID] = append(tasks, &task{firstID: listed.queryID}), true
		}
		s.isKnown[listed], isListed[listed.queryID] = true, true
	}
	s.setTasks(slices.DeleteFunc(tasks, func(t *task) bool {
		isTooOld := isFull && !isListed[t.firstID] || t.isLoaded() && now.After(t.expiresAt)
		return isClosed[t.firstID] || isTooOld
	}))
	return nil
}

// loadTasks reads the first answers of new tasks.
func (s *shard) loadTasks(ctx context.Context) error {
	var loaders errgroup.Group
	loaders.SetLimit(maxLoaderCount)
	loadCount, now := 0, time.Now()
	for _, t := range s.tasks {
		if t.isLoaded() || now.Before(t.retryAt) || loadCount == loadBatchSize {
			continue
		}
		loadCount++
		loaders.Go(func() error {
			first, err := s.Backend.Get(ctx, t.firstID)
			if err != nil {
				// After ErrNotFound, the write that has left the event can still complete.
				t.postponeRetry(now)
				return err
			}
			*t = task{firstID: t.firstID, expiresAt: getExpiry(first), awaitedSites: findGap(first).siteNames}
			t.isFinished = len(t.awaitedSites) == 0
			return nil
		})
	}
	return loaders.Wait()
}

// attemptDueTasks stops after the first task that asks the sites, or after loadBatchSize others.
func (s *shard) attemptDueTasks(ctx context.Context) {
	for range loadBatchSize {
		s.setTasks(slices.DeleteFunc(s.tasks, func(t *task) bool { return t.isFinished }))
		if len(s.tasks) == 0 {
			return
		}
		now := time.Now()
		view := s.sites.getView(now)
		taskIndex := slices.IndexFunc(s.tasks, func(t *task) bool { return t.isDue(view, now) })
		if taskIndex < 0 {
			return
		}
		due := s.tasks[taskIndex]
		s.tasks = append(slices.Delete(s.tasks, taskIndex, taskIndex+1), due)
		result := s.attemptTask(ctx, due, view)
		if result != resultNotAsked {
			s.attemptCount.WithLabelValues(string(result)).Inc()
			return
		}
	}
}
