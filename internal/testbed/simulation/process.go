package simulation

import (
	"errors"
	"iter"
	"slices"
	"time"

	"tolvera.example/oncopool/internal/platform/transport"
)

var errTimeout = errors.New("timeout")

// host is a machine with one core and at most one process.
type host struct {
	*simulator
	transport.Identity
	regionIndex int
	// process is nil while none runs. startRole starts the role's work in a new one.
	process   *process
	startRole func(*process)
	// dropUnsyncedWrites is the effect of a power loss on the host's disk, and nil without one.
	dropUnsyncedWrites func()
	isPoweredOff       bool
	conditions
	// isInBurst is the draw for the period of lossBurstTime that ends at burstEndsAt.
	isInBurst   bool
	burstEndsAt time.Duration
	// uplinkIdleAt is when the host has sent what waits for its uplink.
	uplinkIdleAt time.Duration
	// hadFault is set by every fault other than load.
	hadFault bool
	// sharedMachine, unless it is nil, provides the core, at wakeUpCost each time.
	sharedMachine *machine
	wakeUpCost    time.Duration
	usage
}

// usage is what a host has consumed.
type usage struct {
	// messageCount counts the sent messages and calls, without heartbeats. byteCount is the payload of the messages alone.
	messageCount, byteCount, writeCount int
	processorTime                       time.Duration
}

// conditions are the faults that last for a while. The zero value has none.
type conditions struct {
	// Hosts with different values of partitionID cannot reach each other.
	partitionID int
	// isCutOffFromStore drops the packets between the host and the store nodes.
	isCutOffFromStore bool
	// blockedTargets are the hosts to which the packets of this one are dropped.
	blockedTargets []*host
	// uplinkBytesPerSecond, unless it is 0, limits what the host sends on all its connections together.
	uplinkBytesPerSecond int
	// headerBytes is what each write adds to its messages, on the uplink and in usage.
	headerBytes     int
	lossProbability float64
	// lossBurstTime, unless it is 0, makes the host lose all or none of the packets that it sends in each such period.
	lossBurstTime time.Duration
	// isLossless exempts the host's connections from its peers' lossProbability.
	isLossless    bool
	extraDelay    time.Duration
	extraSyncTime time.Duration
	isDiskFull    bool
	// slowdown is the further processor time of the host's work, as a multiple.
	slowdown int
	// extraMessageCost is further processor time for each received message, and extraSystemCallCost for each read and write.
	extraMessageCost, extraSystemCallCost time.Duration
	// stallProbability is the chance that a site's reply leaves stallDuration late.
	stallProbability float64
}

// process runs its work in order, while it is not paused and its processor is free.
type process struct {
	*host
	isDead, isPaused bool
	queue            []func()
	busyUntil        time.Duration
	isScheduled      bool
	// quantumEndsAt is 0 unless the process has a core of sharedMachine.
	quantumEndsAt time.Duration
	tasks         []*task
	conns         []*conn
	// accept sets the handler of a connection that another process has opened.
	accept func(*conn)
	// afterWork, unless it is nil, follows each item of the queue.
	afterWork func()
}

// startProcess has no effect if one runs.
func (h *host) startProcess() {
	if h.process == nil {
		h.process, h.isPoweredOff = &process{host: h}, false
		h.process.startHeartbeats()
		h.startRole(h.process)
	}
}

// killProcess makes every wait of the process's tasks fail at once, so that they return. It sends and writes nothing more.
func (h *host) killProcess() {
	p := h.process
	if p == nil {
		return
	}
	h.process, p.isDead, p.queue = nil, true, nil
	for _, c := range slices.Clone(p.conns) {
		c.Close(nil)
	}
	for len(p.tasks) > 0 {
		p.tasks[0].resume()
	}
}

// cutPower kills the process without closing its connections.
func (h *host) cutPower() {
	h.isPoweredOff = true
	h.killProcess()
	if h.dropUnsyncedWrites != nil {
		h.dropUnsyncedWrites()
	}
}

func (h *host) setPaused(isPaused bool) {
	if p := h.process; p != nil {
		p.isPaused = isPaused
		p.enqueue(func() {})
	}
}

func (p *process) enqueue(work func()) {
	if p.isDead {
		return
	}
	p.queue = append(p.queue, work)
	if p.isScheduled {
		return
	}
	p.isScheduled = true
	if p.sharedMachine != nil {
		p.sharedMachine.requestCore(p)
	} else {
		p.schedule(p.busyUntil-p.now, p.runQueue)
	}
}

func (p *process) runQueue() {
	for len(p.queue) > 0 && !p.isPaused && p.now >= p.busyUntil {
		work := p.queue[0]
		p.queue[0] = nil
		if len(p.queue) == 1 {
			p.queue = p.queue[:0]
		} else {
			p.queue = p.queue[1:]
		}
		work()
		if p.afterWork != nil {
			p.afterWork()
		}
	}
	hasCore := p.quantumEndsAt != 0
	p.isScheduled = len(p.queue) > 0 && !p.isPaused || hasCore && p.now < p.busyUntil
	switch {
	case p.isScheduled && hasCore && p.busyUntil >= p.quantumEndsAt:
		p.schedule(p.busyUntil-p.now, p.yieldCore)
	case p.isScheduled:
		p.schedule(p.busyUntil-p.now, p.runQueue)
	case hasCore:
		p.quantumEndsAt = 0
		p.sharedMachine.releaseCore()
	}
}

// checkInvariants follows each event of a process that holds state.
func (p *process) checkInvariants(state interface{ CheckInvariants() error }) {
	if p.isUnchecked {
		return
	}
	if err := state.CheckInvariants(); err != nil {
		p.reportViolation("invariants", "%s: %v", p.Name, err)
	}
}

// yieldCore ends a quantum.
func (p *process) yieldCore() {
	if m := p.sharedMachine; len(m.runQueue) > 0 && len(p.queue) > 0 {
		m.runQueue = append(m.runQueue, p)
		m.releaseCore()
		return
	}
	p.quantumEndsAt = p.now + schedulingQuantum
	p.runQueue()
}

// spendTime delays the process's later work by cost.
func (p *process) spendTime(cost time.Duration) {
	p.processorTime += cost
	p.busyUntil = max(p.busyUntil, p.now) + cost*time.Duration(1+p.slowdown)
	if p.sharedMachine != nil {
		p.busyUntil += p.sharedMachine.drawInterruption(cost)
	}
}

func (p *process) runAfter(delay time.Duration, work func()) {
	if delay <= 0 {
		p.enqueue(work)
	} else {
		p.schedule(delay, func() { p.enqueue(work) })
	}
}

func (p *process) runPeriodically(interval time.Duration, work func()) {
	var run func()
	run = func() {
		work()
		p.runAfter(interval, run)
	}
	p.runAfter(p.drawDuration(interval), run)
}

// task is a coroutine of a process. Its body must return once its waits fail and the process is dead.
type task struct {
	*process
	// deadline ends the task's calls to the store. It stands for the deadline of a context.
	deadline        time.Duration
	next            func() (struct{}, bool)
	yield           func(struct{}) bool
	index           int
	timerAt         time.Duration
	isWoken, isDone bool
}

func (p *process) startTask(body func(*task)) {
	t := &task{process: p, deadline: never, index: len(p.tasks)}
	t.next, _ = iter.Pull(func(yield func(struct{}) bool) {
		t.yield = yield
		body(t)
	})
	p.tasks = append(p.tasks, t)
	t.wake()
}

func (t *task) wake() {
	if !t.isWoken && !t.isDone {
		t.isWoken = true
		t.enqueue(t.resume)
	}
}

func (t *task) resume() {
	if t.isDone {
		return
	}
	previous := t.currentTask
	t.currentTask, t.isWoken = t, false
	if _, isWaiting := t.next(); !isWaiting {
		last := t.tasks[len(t.tasks)-1]
		t.tasks[t.index], last.index = last, t.index
		t.tasks, t.isDone, t.next, t.yield = t.tasks[:len(t.tasks)-1], true, nil, nil
	}
	t.currentTask = previous
}

// waitUntil checks condition after each wake. It returns false at deadline, and once the process is dead.
func (t *task) waitUntil(deadline time.Duration, condition func() bool) bool {
	for !t.isDead && !condition() {
		if t.now >= deadline {
			return false
		}
		if deadline != never && deadline != t.timerAt {
			t.timerAt = deadline
			t.schedule(deadline-t.now, t.wake)
		}
		t.yield(struct{}{})
	}
	return !t.isDead
}

func (t *task) sleep(duration time.Duration) {
	t.waitUntil(t.now+duration, func() bool { return false })
}

// retryUntilDone repeats attempt, with backoff, until it returns true.
func (t *task) retryUntilDone(maxDelay time.Duration, attempt func() bool) {
	for failureCount := 0; !t.isDead && !attempt(); failureCount++ {
		t.sleep(t.drawBackoff(failureCount, maxDelay))
	}
}

// signal is a channel with a buffer of one, and one receiver.
type signal struct {
	isSet    bool
	receiver *task
}

func (s *signal) set() {
	s.isSet = true
	if s.receiver != nil {
		s.receiver.wake()
	}
}

func (t *task) awaitSignal(s *signal, deadline time.Duration) bool {
	s.receiver = t
	isSet := t.waitUntil(deadline, func() bool { return s.isSet })
	s.isSet, s.receiver = false, nil
	return isSet
}
