package simulation

import (
	"flag"
	"io"
	"maps"
	"runtime"
	"runtime/debug"
	"slices"
	"sync"
	"testing"

	"golang.org/x/sync/errgroup"

	"tolvera.example/oncopool/internal/method/answer"
)

var (
	scheduleCount   = flag.Uint64("schedules", 200, "number of schedules; with 1, the test prints its faults and results")
	firstSeed       = flag.Uint64("seed", 1, "seed of the first schedule")
	maxFailureCount = flag.Int("failures", 1, "number of failed schedules after which no further one starts")
)

func TestSchedules(t *testing.T) {
	expectedNames := []string{
		answer.StatusSuggestion, answer.StatusInsufficientEvidence, "failed submission", "re-read", "entry tier", "answer without a healthy site",
		"site budget_exhausted", "site late", "site offline", "site shed", "site unavailable", "closed by complete", "closed by stable", "closed by deadline",
	}
	runSchedules(t, RunSchedule, *scheduleCount, allFaults, expectedNames)
}

// A region schedule takes about four times as long as another one.
func TestRegionSchedules(t *testing.T) {
	runSchedules(t, RunRegionSchedule, (*scheduleCount+3)/4, regionFaults, []string{"site late", "site offline", "site shed"})
}

func TestLinkSchedules(t *testing.T) {
	runSchedules(t, RunLinkSchedule, (*scheduleCount+3)/4, linkFaults, []string{"site late", "site shed"})
}

func runSchedules(t *testing.T, run func(uint64, io.Writer) Result, count uint64, faults []fault, expectedNames []string) {
	// A schedule has a small live heap, so the default spends most of the time collecting.
	defer debug.SetGCPercent(debug.SetGCPercent(1000))
	var log io.Writer
	if *scheduleCount == 1 {
		log = t.Output()
	}
	var mutex sync.Mutex
	var workers errgroup.Group
	workers.SetLimit(runtime.GOMAXPROCS(0))
	counts := map[string]int{}
	isStopped := func() bool {
		mutex.Lock()
		defer mutex.Unlock()
		return counts["failed schedule"] >= *maxFailureCount
	}
	for seed := *firstSeed; seed < *firstSeed+count && !isStopped(); seed++ {
		workers.Go(func() error {
			result := run(seed, log)
			mutex.Lock()
			defer mutex.Unlock()
			for name, count := range result.Counts {
				counts[name] += count
			}
			if counts["schedule"]++; result.Violation != nil {
				counts["failed schedule"]++
				t.Errorf("-schedules 1 -seed %d: %v", seed, result.Violation)
			}
			return nil
		})
	}
	_ = workers.Wait()
	for _, name := range slices.Sorted(maps.Keys(counts)) {
		t.Logf("%12d %s", counts[name], name)
	}
	for _, injected := range faults {
		expectedNames = append(expectedNames, "fault "+injected.name)
	}
	for _, name := range expectedNames {
		if counts[name] == 0 && *scheduleCount >= 200 && !t.Failed() {
			t.Errorf("no schedule had %q", name)
		}
	}
}

func TestSeedReplaysExactly(t *testing.T) {
	seedsByHash := map[uint64]uint64{}
	for seed := range uint64(20) {
		first, second := RunSchedule(seed, nil), RunSchedule(seed, io.Discard)
		if first.TraceHash != second.TraceHash || !maps.Equal(first.Counts, second.Counts) {
			t.Errorf("two runs of seed %d differ: %+v and %+v", seed, first, second)
		}
		if other, isSeen := seedsByHash[first.TraceHash]; isSeen {
			t.Errorf("seeds %d and %d have the same trace", other, seed)
		}
		seedsByHash[first.TraceHash] = seed
	}
}
