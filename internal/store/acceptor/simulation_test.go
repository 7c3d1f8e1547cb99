package acceptor_test

import (
	"container/heap"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"runtime"
	"runtime/debug"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"tolvera.example/oncopool/internal/store/kv"
	"tolvera.example/oncopool/internal/store/protocol"
)

var (
	scheduleCount = flag.Uint64("schedules", 2000, "number of simulated schedules")
	firstSeed     = flag.Uint64("seed", 1, "seed of the first simulated schedule")
)

// Simulated time is in ticks. A usual message takes 1 to 10.
const (
	clientStartTime = 150
	faultDuration   = 1500
	maxDuration     = 60000
)

var errUnsafe = errors.New("safety violation")

// defect is a deliberate bug that the simulation must find.
type defect int

const (
	noDefect defect = iota
	votesFromEmptyDisk
	votesFromOldDisk
	repliesBeforeSync
	votesAfterResume
	opensWithGap
	sharesIncarnation
	mergesForeignHistory
	joinsWithoutRecovery
	reportsPendingKeys
	votesFromCheckpoint
	omitsFences
	omitsMarks
	trustsBareMajority
	claimsAllMarks
	writesAfterDeadline
	dropsIndexNames
	presumesCurrentDisks
	keepsBothValues
	keepsBothVersions
	discardsAbandonedDisk
	ignoresAbandonedMember
	trustsOperator
	ignoresAbandonments
)

func TestMain(m *testing.M) {
	// A simulation has a small live heap, so the default spends most of the time collecting.
	debug.SetGCPercent(4000)
	m.Run()
}

func TestSimulation(t *testing.T) {
	var operationCount, faultCount atomic.Int64
	runSchedules(*scheduleCount, func(seed uint64) bool {
		s := newSimulation(seed, noDefect)
		err := s.run()
		if err != nil {
			t.Errorf("-seed %d: %v", seed, err)
		}
		operationCount.Add(int64(s.completedCount))
		faultCount.Add(int64(s.crashCount))
		return err == nil
	})
	t.Logf("%d schedules, %d completed operations, %d crashes", *scheduleCount, operationCount.Load(), faultCount.Load())
}

func TestSimulationFindsDefects(t *testing.T) {
	for name, bug := range map[string]defect{
		"votes from an empty disk": votesFromEmptyDisk, "votes from an old disk": votesFromOldDisk, "replies before fsync": repliesBeforeSync,
	} {
		t.Run(name, func(t *testing.T) {
			expectSafetyViolation(t, func(seed uint64) error { return newSimulation(seed, bug).run() })
		})
	}
}

func expectSafetyViolation(t *testing.T, runSchedule func(seed uint64) error) {
	t.Helper()
	for seed := range uint64(5000) {
		if err := runSchedule(seed); errors.Is(err, errUnsafe) {
			t.Logf("seed %d: %v", seed, err)
			return
		}
	}
	t.Error("no schedule found a safety violation")
}

func TestSimulationIsDeterministic(t *testing.T) {
	first, second := newSimulation(7, noDefect), newSimulation(7, noDefect)
	if err := errors.Join(first.run(), second.run()); err != nil {
		t.Fatal(err)
	}
	if first.eventCount != second.eventCount || first.random.Uint64() != second.random.Uint64() {
		t.Errorf("two runs of one seed differ: %d and %d events", first.eventCount, second.eventCount)
	}
}

// runSchedules calls run for count seeds on all cores, until it returns false.
func runSchedules(count uint64, run func(seed uint64) bool) {
	var startedCount atomic.Uint64
	var workers sync.WaitGroup
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for index := startedCount.Add(1) - 1; index < count; index = startedCount.Add(1) - 1 {
				if !run(*firstSeed + index) {
					startedCount.Store(count)
				}
			}
		})
	}
	workers.Wait()
}

type event struct {
	time, order int64
	run         func()
}

type eventQueue []event

func (q eventQueue) Len() int      { return len(q) }
func (q eventQueue) Swap(i, j int) { q[i], q[j] = q[j], q[i] }
func (q eventQueue) Less(i, j int) bool {
	return q[i].time < q[j].time || q[i].time == q[j].time && q[i].order < q[j].order
}
func (q *eventQueue) Push(element any) { *q = append(*q, element.(event)) }
func (q *eventQueue) Pop() any {
	last := (*q)[len(*q)-1]
	*q = (*q)[:len(*q)-1]
	return last
}

// simulation runs nodes and clients on one goroutine. Faults happen until faultDuration.
// After it, every node must recover, every operation must end and every node must get every value.
type simulation struct {
	random     *rand.Rand
	defect     defect
	now        int64
	eventCount int64
	events     eventQueue
	failure    error

	// memberships holds the current membership, and the next one during a change.
	memberships       []protocol.Membership
	isChangingMembers bool
	// members names all of nodes, also those that are added later.
	members []string
	nodes   []*node
	clients []*client
	history

	// hasSnapshots adds memory snapshots of nodes, and the new connections of clients.
	hasSnapshots bool
	// hasFences turns most reads into fencing reads.
	hasFences bool
	// abandonsAccepts makes each writer stop after it has sent its accept to one node.
	abandonsAccepts  bool
	abandonedAccepts []*protocol.Request
	// hasCorruptFiles adds gaps and unreadable keys to the ways in which a disk is lost.
	hasCorruptFiles    bool
	hasPartialRecovery bool
	// absentNodes are cut off or dead, while the other nodes stop waiting for them.
	absentNodes  []*node
	isAbsenceDue bool
	// extraFaultDuration gives the clients time after the recovery without absentNodes.
	extraFaultDuration int64
	// limitsRollbacks allows one rolled-back disk at a time, as collection.BasisSpareDisk assumes.
	limitsRollbacks bool
	// sealsDisks adds clean stops, and rollbacks to the end of an earlier run.
	sealsDisks bool
	// hasIndexNames gives each write an index name.
	hasIndexNames bool
	// fork is nil unless any number of disks goes back at once.
	fork *fork
	// keyTimeOffset makes the clients use the write-once keys of an earlier time again.
	keyTimeOffset   int64
	lossProbability float64
	maxLostCount    int
	faultInterval   int64
	// delayLimits bounds the delay of a message by sender and receiver. Clients follow
	// the nodes, and a limit of 0 is a cut link.
	delayLimits [][]int64
	crashCount  int
}

func newSimulation(seed uint64, bug defect) *simulation {
	s := &simulation{random: rand.New(rand.NewPCG(seed, 0)), defect: bug, history: history{savedValues: map[string]bool{}, endTimes: map[int]int64{}}}
	s.maxLostCount = protocol.MaxNodeCount / 2
	s.lossProbability = pick(s, 0, 0, 0.02, 0.1)
	s.faultInterval = pick[int64](s, 200, 1000, 3000)
	for index := range pick(s, 3, 5) {
		s.members = append(s.members, fmt.Sprint("store-", index))
	}
	for index := range s.members {
		s.nodes = append(s.nodes, newNode(s, index))
	}
	s.memberships = []protocol.Membership{{Members: s.members}}
	s.addClients(4)
	return s
}

func (s *simulation) addClients(count int) {
	for index := range count {
		s.clients = append(s.clients, newClient(s, len(s.nodes)+index))
	}
	s.delayLimits = make([][]int64, len(s.nodes)+count)
	for index := range s.delayLimits {
		s.delayLimits[index] = slices.Repeat([]int64{10}, len(s.delayLimits))
	}
}

func pick[T any](s *simulation, choices ...T) T { return choices[s.random.IntN(len(choices))] }

func (s *simulation) isFaulty() bool { return s.now < faultDuration+s.extraFaultDuration }

func (s *simulation) schedule(delay int64, run func()) {
	s.eventCount++
	heap.Push(&s.events, event{s.now + delay, s.eventCount, run})
}

// send loses, delays, reorders and duplicates a message. It also delivers it after its sender has crashed.
func (s *simulation) send(from, to int, deliver func()) {
	if s.isAbsent(from) || s.isAbsent(to) {
		return
	}
	if s.fork != nil {
		deliver = s.fork.guardMessage(deliver)
	}
	limit := int64(10)
	if s.isFaulty() && !s.isQuiet() {
		limit = s.delayLimits[from][to]
		if limit == 0 || s.random.Float64() < s.lossProbability {
			return
		}
		if s.random.IntN(30) == 0 {
			s.schedule(1+s.random.Int64N(600), deliver)
		}
	}
	s.schedule(1+s.random.Int64N(limit), deliver)
}

// runEvents ends with a failure, or once the store has recovered after the faults.
func (s *simulation) runEvents() {
	for _, n := range s.nodes {
		n.start()
	}
	for _, c := range s.clients {
		s.schedule(clientStartTime, c.startOperation)
	}
	s.schedule(250+s.random.Int64N(s.faultInterval/2), s.injectFault)
	s.schedule(clientStartTime, s.changeLinks)
	for s.failure == nil && !s.isFinished() {
		next := heap.Pop(&s.events).(event)
		// A search for a defect needs only safety violations, so it leaves a stalled schedule sooner.
		s.now = next.time
		if s.now > maxDuration || s.defect != noDefect && s.fork == nil && s.now > 3*faultDuration {
			s.failure = s.describeStall()
		}
		next.run()
	}
}

func (s *simulation) run() error {
	s.runEvents()
	if err := errors.Join(s.checkLinearizable(), s.checkFences()); err != nil {
		return err
	}
	for _, n := range s.nodes {
		// The schedule never loses a majority of the disks.
		if s.defect == noDefect && n.disk.Get([]byte("h"+protocol.NewKey(protocol.SpaceDirectory, kv.RestoreKey))) != nil {
			return fmt.Errorf("node %d reported a possible loss of writes", n.index)
		}
	}
	return s.failure
}

func (s *simulation) describeStall() error {
	causes := []error{errors.New("the store did not recover, finish the operations and replicate the values after the faults ended")}
	for _, n := range s.nodes {
		if n.acceptor != nil && !n.acceptor.IsRecovered() {
			causes = append(causes, fmt.Errorf("%s of %v: %w", s.members[n.index], n.acceptor.GetMembership().Members, n.acceptor.CheckRecovered()))
		}
	}
	return errors.Join(causes...)
}

func (s *simulation) isFinished() bool {
	if s.fork != nil {
		return s.fork.isFinished
	}
	for _, c := range s.clients {
		if !c.isFinished {
			return false
		}
	}
	for _, member := range s.memberships[0].Members {
		n := s.findNode(member)
		for name := range s.savedValues {
			if n.acceptor == nil || !n.acceptor.IsRecovered() || n.disk.Get([]byte("h"+protocol.NewKey(protocol.SpaceValue, name))) == nil {
				return false
			}
		}
	}
	return !s.isChangingMembers
}

// changeLinks lets each process reach a bare quorum quickly, and the other nodes late or never.
// Quorums that overlap in one node are what exposes a lost vote or promise.
func (s *simulation) changeLinks() {
	for from, limits := range s.delayLimits {
		for to := range limits {
			limits[to] = 10
		}
		slowCount := len(s.nodes) / 2
		if len(s.absentNodes) > 0 {
			slowCount = 0
		} else if from < len(s.nodes) {
			slowCount = s.random.IntN(slowCount + 1)
		}
		for _, to := range s.random.Perm(len(s.nodes))[:slowCount] {
			limits[to] = pick[int64](s, 0, 0, 100, 400)
		}
	}
	if s.isFaulty() {
		s.schedule(20+s.random.Int64N(200), s.changeLinks)
	}
}

// injectFault crashes one, two or all nodes.
func (s *simulation) injectFault() {
	if !s.isFaulty() {
		return
	}
	victims := []*node{pick(s, s.nodes...)}
	switch s.random.IntN(6) {
	case 0:
		victims = s.nodes
	case 1:
		victims = append(victims, pick(s, s.nodes...))
	}
	for _, n := range victims {
		if !s.isQuiet() {
			n.crash()
		}
	}
	s.schedule(1+s.random.Int64N(s.faultInterval), s.injectFault)
}

// crashAfterReply sometimes crashes a node whose vote or promise is still in flight.
func (s *simulation) crashAfterReply(victim *node) {
	isAnyRecovering := slices.ContainsFunc(s.nodes, func(n *node) bool { return n.acceptor == nil || n.acceptor.IsRecovering() })
	if s.isFaulty() && !s.isQuiet() && !isAnyRecovering && s.random.IntN(15) == 0 {
		s.schedule(0, victim.crash)
	}
}

// canLoseDisk reports whether one more lost disk leaves a quorum of intact or recovered ones.
func (s *simulation) canLoseDisk(victim *node) bool {
	return !slices.ContainsFunc(s.memberships, func(membership protocol.Membership) bool { return !s.hasIntactQuorum(membership, victim) })
}

// hasIntactQuorum reports whether most members are intact or recovered, and are not victim, which may be nil.
func (s *simulation) hasIntactQuorum(membership protocol.Membership, victim *node) bool {
	lostCount := 0
	for _, name := range membership.Members {
		if n := s.findNode(name); n.countsAsLost() || victim != nil && n.index == victim.index {
			lostCount++
		}
	}
	return lostCount <= s.maxLostCount && lostCount <= len(membership.Members)/2
}
