package entry

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"tolvera.example/oncopool/internal/coordinator/api"
	"tolvera.example/oncopool/internal/method/gather"
)

const (
	// maxRequestCount bounds the requests that an entry holds, queued or running, and so its memory.
	maxRequestCount = 2048
	// maxQueueLength is about what a growing window admits within maxQueueWait.
	maxQueueLength = 384
	// maxQueueWait is how long a burst may wait for the window to grow.
	maxQueueWait = 600 * time.Millisecond
	// minCongestedTimeout keeps late retries, which would probably expire, out of a congested network.
	minCongestedTimeout = 2 * time.Second

	// These delays beyond the longest round trip mean congestion: until half of
	// the relays have responded, until half of the sites have replied, and until the answer is saved.
	congestedGatherDelay = 350 * time.Millisecond
	congestedSiteDelay   = 600 * time.Millisecond
	congestedSaveDelay   = 600 * time.Millisecond
	// congestedRelayDelay means congestion even at a single relay, if that is saturated.
	congestedRelayDelay = time.Second
	// fastSiteRoundTrip is the longest round trip to a site that the delays of a gather allow for.
	fastSiteRoundTrip = 50 * time.Millisecond
)

// congestionCause is the observation that shrank the window. The entry cannot
// tell load from a fault, so each text names what it measured and the possible reasons.
type congestionCause string

const (
	causeSlowRelays congestionCause = "half of the relaying coordinators respond late or not at all (a network fault, or load)"
	causeSlowSites  congestionCause = "half of the sites reply late (a network fault, slow disks, or load)"
	causeSlowSave   congestionCause = "the store saves late or not at all (a network fault, a slow or full disk, or load)"
	causeBacklog    congestionCause = "a relaying coordinator responds late under a high load"
	causeFullRelay  congestionCause = "a relaying coordinator is at its limit of open queries"
)

var (
	errRequestLimit = fmt.Errorf("%w: this coordinator is at its limit of %d open requests", api.ErrUnavailable, maxRequestCount)
	errWindowFull   = fmt.Errorf("%w: earlier requests are still waiting for the sites or the store", api.ErrUnavailable)
)

// admitter admits requests to the entry's window. When the window is full, a request
// waits briefly if the network is healthy, and is refused at once if it is congested.
type admitter struct {
	readClock func() time.Duration

	mutex        sync.Mutex
	window       gather.Window
	requestCount int
	// congestionError names the latest cause, and gatherCause is the latest other than causeSlowSave.
	congestionError  error
	gatherCause      congestionCause
	gatherRecoversAt time.Duration
	// queue holds a channel for each waiting request, which is closed when the request has entered the window.
	queue []chan struct{}
}

// admissionSlot is an admitted request. One goroutine uses it, and must call release.
type admissionSlot struct {
	admitter   *admitter
	isInWindow bool
}

func (a *admitter) admit(ctx context.Context, timeout time.Duration) (*admissionSlot, error) {
	entered, err := a.enqueue(timeout)
	if err != nil {
		return nil, err
	}
	slot := &admissionSlot{admitter: a, isInWindow: true}
	if entered == nil {
		return slot, nil
	}
	select {
	case <-entered:
		return slot, nil
	case <-ctx.Done():
	case <-time.After(min(maxQueueWait, timeout/4)):
	}
	slot.isInWindow = !a.dequeue(entered)
	slot.release()
	return nil, errWindowFull
}

// enqueue returns a nil channel if the request has entered the window at once.
func (a *admitter) enqueue(timeout time.Duration) (chan struct{}, error) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	now := a.readClock()
	if err := a.checkLimits(now); err != nil {
		return nil, err
	}
	if a.window.IsCongested(now) && timeout < minCongestedTimeout {
		return nil, a.congestionError
	}
	var entered chan struct{}
	if len(a.queue) > 0 || !a.window.TryEnter(now) {
		entered = make(chan struct{})
		a.queue = append(a.queue, entered)
	}
	a.requestCount++
	return entered, nil
}

func (a *admitter) checkCapacity() error {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.checkLimits(a.readClock())
}

// checkLimits requires a.mutex.
func (a *admitter) checkLimits(now time.Duration) error {
	switch {
	case a.requestCount >= maxRequestCount:
		return errRequestLimit
	case len(a.queue) >= maxQueueLength:
		return errWindowFull
	case a.window.IsCongested(now) && (len(a.queue) > 0 || a.window.IsFull()):
		return a.congestionError
	}
	return nil
}

// dequeue returns false if the request has entered the window meanwhile.
func (a *admitter) dequeue(entered chan struct{}) bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	index := slices.Index(a.queue, entered)
	if index >= 0 {
		a.queue = slices.Delete(a.queue, index, index+1)
	}
	return index >= 0
}

func (a *admitter) fillWindow() {
	for len(a.queue) > 0 && a.window.TryEnter(a.readClock()) {
		close(a.queue[0])
		a.queue = a.queue[1:]
	}
}

func (a *admitter) setRoundTrip(roundTrip time.Duration) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.window.RoundTrip = roundTrip
}

func (a *admitter) recordPromptGather() {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.window.RecordLatency(a.readClock(), false)
	a.fillWindow()
}

func (a *admitter) recordCongestion(cause congestionCause) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	now := a.readClock()
	a.congestionError = fmt.Errorf("%w: this coordinator limits new requests because %s", api.ErrUnavailable, cause)
	if cause != causeSlowSave {
		a.gatherCause, a.gatherRecoversAt = cause, now+gather.RecoveryTime
	}
	a.window.RecordLatency(now, true)
	a.fillWindow()
}

// recordExpiredGather records that most sites left a query unanswered while gathers were congested.
func (a *admitter) recordExpiredGather() {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.window.Collapse()
}

// getGatherCongestion returns why gathers were congested at the clock reading since or
// later, or "". A slow store does not count, because it delays no site's reply.
func (a *admitter) getGatherCongestion(since time.Duration) congestionCause {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if since >= a.gatherRecoversAt {
		return ""
	}
	return a.gatherCause
}

// leaveWindow makes room for another request. A query that only waits for a few late sites is no load.
func (s *admissionSlot) leaveWindow() {
	if !s.isInWindow {
		return
	}
	s.isInWindow = false
	s.admitter.mutex.Lock()
	defer s.admitter.mutex.Unlock()
	s.admitter.window.Leave()
	s.admitter.fillWindow()
}

func (s *admissionSlot) release() {
	s.leaveWindow()
	s.admitter.mutex.Lock()
	defer s.admitter.mutex.Unlock()
	s.admitter.requestCount--
}
