package disclosure

import "sync"

// maxPendingBatchCount is about 16 MB of matchBatch.
const maxPendingBatchCount = 256

// batchLimiter bounds the batches that workers prepare ahead of the guard. With a dense panel one task
// can give 100 MB, so without it the memory would grow with the number of cores.
type batchLimiter struct {
	mutex   sync.Mutex
	changed sync.Cond
	// doneCount is the number of tasks that the guard has begun.
	pendingCount, doneCount int
	isClosed                bool
}

func newBatchLimiter() *batchLimiter {
	l := &batchLimiter{}
	l.changed.L = &l.mutex
	return l
}

// addBatch counts a batch of the task at taskIndex. It waits while too many are pending, unless the guard needs that task next.
func (l *batchLimiter) addBatch(taskIndex int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for l.pendingCount++; l.pendingCount > maxPendingBatchCount && taskIndex > l.doneCount && !l.isClosed; {
		l.changed.Wait()
	}
}

// consumeTask calls consume for the next task, which has batchCount batches. If that returns false or panics, no worker waits any more.
func (l *batchLimiter) consumeTask(batchCount int, consume func() bool) (canContinue bool) {
	l.mutex.Lock()
	l.pendingCount, l.doneCount = l.pendingCount-batchCount, l.doneCount+1
	l.mutex.Unlock()
	l.changed.Broadcast()
	defer func() {
		if !canContinue {
			l.mutex.Lock()
			l.isClosed = true
			l.mutex.Unlock()
			l.changed.Broadcast()
		}
	}()
	return consume()
}
