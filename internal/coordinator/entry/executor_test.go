package entry

import (
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"tolvera.example/oncopool/internal/testbed/require"
)

// The race detector finds two steps that overlap.
func TestExecutorRunsEachCallersStepsInOrder(t *testing.T) {
	const callerCount, stepCount = 8, 2000
	x := &executor{startedAt: time.Now()}
	var nextIndexes [callerCount]int
	var lastTime time.Duration
	var callers sync.WaitGroup
	for caller := range callerCount {
		callers.Go(func() {
			for index := range stepCount {
				step := func(now time.Duration) {
					if nextIndexes[caller] != index || now < lastTime {
						t.Errorf("step %d ran at %v, expected %d from %v", index, now, nextIndexes[caller], lastTime)
					}
					nextIndexes[caller]++
					lastTime = now
				}
				if index%5 == 4 {
					x.runStep(step)
				} else if !x.tryStep(step) {
					x.enqueueStep(step, 1)
				}
			}
		})
	}
	callers.Wait()
	require.Equal(t, slices.Min(nextIndexes[:]), stepCount)
}

func TestExecutorBlocksOnlyTheCallerThatFillsItsQueue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		x := &executor{startedAt: time.Now()}
		release := make(chan struct{})
		go x.runStep(func(time.Duration) { <-release })
		synctest.Wait()
		runCount := 0
		countRun := func(time.Duration) { runCount++ }
		x.enqueueStep(countRun, maxQueuedBytes-1)
		returned := make(chan int, 1)
		go func() {
			x.enqueueStep(countRun, 1)
			returned <- runCount
		}()
		synctest.Wait()
		require.Equal(t, len(returned), 0)
		close(release)
		require.Equal(t, <-returned, 2)
		synctest.Wait()
		require.Equal(t, x.tryStep(countRun), true)
	})
}
