package entry

import (
	"sync"
	"time"
)

// maxQueuedBytes bounds the memory of the steps that nobody waits for.
const maxQueuedBytes = 8 << 20

// executor runs the steps of a Machine one at a time, in the order of their submission.
//
// Invariant: at most one goroutine is the owner, only the owner runs steps, and steps are queued only while there is an
// owner. A goroutine that finds no owner runs its step itself, so an idle entry pays no wake-up. Otherwise the owner
// runs the step for it. Unlike a mutex, the machine thus never waits until a blocked goroutine has been scheduled,
// which takes milliseconds while decisions occupy the processors. See journal/entry-executor.md.
//
// A step must not block or submit another. It gets the machine's time, which is positive and never decreases.
type executor struct {
	startedAt time.Time

	mutex       sync.Mutex
	hasOwner    bool
	queue       []queuedStep
	queuedBytes int
}

type queuedStep struct {
	run func(now time.Duration)
	// done is nil if nobody waits for the step.
	done *sync.WaitGroup
}

func (x *executor) getTime() time.Duration { return time.Since(x.startedAt) + 1 }

// runStep returns once step has run.
func (x *executor) runStep(step func(now time.Duration)) {
	if !x.tryStep(step) {
		x.enqueueStep(step, maxQueuedBytes)
	}
}

// tryStep runs step if there is no owner, and reports whether it did.
func (x *executor) tryStep(step func(now time.Duration)) bool {
	x.mutex.Lock()
	hadOwner := x.hasOwner
	x.hasOwner = true
	x.mutex.Unlock()
	if hadOwner {
		return false
	}
	defer x.releaseOwnership()
	step(x.getTime())
	return true
}

// enqueueStep submits a step that holds byteCount bytes. It waits for the step only if the queue then reaches
// maxQueuedBytes, which pushes back on the caller's connection.
func (x *executor) enqueueStep(step func(now time.Duration), byteCount int) {
	queued := queuedStep{run: step}
	x.mutex.Lock()
	if x.queuedBytes+byteCount >= maxQueuedBytes {
		queued.done = &sync.WaitGroup{}
		queued.done.Add(1)
	} else {
		x.queuedBytes += byteCount
	}
	x.queue = append(x.queue, queued)
	hadOwner := x.hasOwner
	x.hasOwner = true
	x.mutex.Unlock()
	if !hadOwner {
		x.releaseOwnership()
	}
	if queued.done != nil {
		queued.done.Wait()
	}
}

// releaseOwnership passes the ownership to a new goroutine if steps are queued, so that the caller can return.
func (x *executor) releaseOwnership() {
	if steps := x.takeSteps(nil); len(steps) > 0 {
		go x.runQueuedSteps(steps)
	}
}

func (x *executor) runQueuedSteps(steps []queuedStep) {
	for ; len(steps) > 0; steps = x.takeSteps(steps[:0]) {
		for _, step := range steps {
			step.run(x.getTime())
			if step.done != nil {
				step.done.Done()
			}
		}
		clear(steps)
	}
}

// takeSteps returns the queue, and replaces it with empty. If there is no step, it ends the ownership instead.
func (x *executor) takeSteps(empty []queuedStep) []queuedStep {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	steps := x.queue
	x.hasOwner = len(steps) > 0
	if x.hasOwner {
		x.queue = empty
		x.queuedBytes = 0
	}
	return steps
}
