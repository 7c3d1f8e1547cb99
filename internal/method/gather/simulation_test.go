package gather

import (
	"container/heap"
	"encoding/binary"
	"flag"
	"fmt"
	"hash"
	"hash/fnv"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"tolvera.example/oncopool/internal/method/answer"
	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/method/profile"
)

var (
	firstSeed     = flag.Uint64("first-seed", 0, "seed of the first simulated schedule")
	scheduleCount = flag.Uint64("schedules", 3000, "number of simulated schedules")
)

const (
	routeCount    = 2
	stallDuration = 5 * time.Second
	checkInterval = 100 * time.Millisecond
)

var simulatedTherapies = []profile.Therapy{{Name: "a"}, {Name: "b"}, {Name: "c"}}

// gatherRules is the part of Gather that a deliberate defect can override.
type gatherRules interface {
	SetOffline(siteIndex int, isOffline bool)
	Merge(siteIndex int, reply *evidence.Reply)
	MergeInvalid(siteIndex int)
	TryClose(timing Timing, elapsed time.Duration) (*answer.Decision, string)
}

type rulesWrapper func(*Gather) gatherRules

func keepRules(g *Gather) gatherRules { return g }

type scheduledEvent struct {
	at       time.Duration
	sequence int
	run      func()
}

// eventQueue is a heap by time, and then by order of insertion.
type eventQueue []scheduledEvent

func (q eventQueue) Len() int      { return len(q) }
func (q eventQueue) Swap(i, j int) { q[i], q[j] = q[j], q[i] }
func (q eventQueue) Less(i, j int) bool {
	return q[i].at < q[j].at || q[i].at == q[j].at && q[i].sequence < q[j].sequence
}
func (q *eventQueue) Push(event any) { *q = append(*q, event.(scheduledEvent)) }
func (q *eventQueue) Pop() any {
	last := (*q)[len(*q)-1]
	*q = (*q)[:len(*q)-1]
	return last
}

type simulatedSite struct {
	// catalogBound is that of the first evidence version.
	catalogBound int32
	reply        evidence.Reply
	isOffline    bool
	// dropRate is the share of the asks that the site ignores.
	dropRate float64
	repeats  [routeCount]repeatChecker
}

type simulatedQuery struct {
	startedAt time.Duration
	timing    Timing
	gather    *Gather
	rules     gatherRules
	reference *reference
	isClosed  bool
}

// simulation runs one schedule on one goroutine. Its only source of variation is random.
type simulation struct {
	random     *rand.Rand
	wrapRules  rulesWrapper
	events     eventQueue
	eventCount int
	now        time.Duration

	sites                         []simulatedSite
	queries                       []*simulatedQuery
	latencies                     [routeCount]LatencyEstimate
	relayRoundTrip, siteRoundTrip time.Duration
	// faultRate is the probability of each kind of fault in one message.
	faultRate, matchShare float64
	responseRates         []float64

	trace     hash.Hash64
	outcomes  map[string]int
	violation error
}

func drawItem[Item any](random *rand.Rand, items ...Item) Item { return items[random.IntN(len(items))] }

func (s *simulation) drawEvent(probability float64) bool { return s.random.Float64() < probability }

func (s *simulation) drawDelay(limit time.Duration) time.Duration {
	return time.Duration(s.random.Int64N(int64(limit) + 1))
}

func (s *simulation) scheduleEvent(delay time.Duration, run func()) {
	s.eventCount++
	heap.Push(&s.events, scheduledEvent{s.now + delay, s.eventCount, run})
}

func (s *simulation) recordViolation(err error) {
	if s.violation == nil && err != nil {
		s.violation = fmt.Errorf("at %v: %w", s.now, err)
	}
}

// runSchedule returns a hash of every event's time and every answer, and the first violation. It adds to outcomes.
func runSchedule(seed uint64, wrapRules rulesWrapper, outcomes map[string]int) (traceHash uint64, violation error) {
	random := rand.New(rand.NewPCG(seed, 0))
	s := &simulation{
		random: random, wrapRules: wrapRules, trace: fnv.New64a(), outcomes: outcomes,
		relayRoundTrip: drawItem(random, 0, 20*time.Millisecond, 80*time.Millisecond),
		siteRoundTrip:  drawItem(random, time.Millisecond, 20*time.Millisecond, 150*time.Millisecond),
		faultRate:      drawItem(random, 0, 0.01, 0.05, 0.2), matchShare: drawItem(random, 0.05, 0.5, 1, 1),
		responseRates: []float64{drawItem(random, 0.3, 0.5, 0.8), drawItem(random, 0.2, 0.45), 0.1},
	}
	for route := range s.latencies {
		s.latencies[route].Initialize(s.siteRoundTrip)
	}
	s.addSites()
	queryCount := 1
	if s.drawEvent(0.05) {
		queryCount = 16 // enough to exhaust the repeat budget of a silent site
	}
	for range queryCount {
		s.scheduleEvent(s.drawDelay(300*time.Millisecond), s.startQuery)
	}
	var encoded []byte
	for len(s.events) > 0 && s.violation == nil {
		event := heap.Pop(&s.events).(scheduledEvent)
		s.now = event.at
		encoded = binary.AppendVarint(binary.AppendVarint(encoded[:0], int64(event.at)), int64(event.sequence))
		s.trace.Write(encoded)
		event.run()
	}
	return s.trace.Sum64(), s.violation
}

func (s *simulation) addSites() {
	s.sites = make([]simulatedSite, drawItem(s.random, 3, 5, 10, 20, 30, 40))
	holderShare, absentShare := drawItem(s.random, 0.2, 0.6, 1, 1), drawItem(s.random, 0, 0.02, 0.05, 0.15)
	sizeClassCount := drawItem(s.random, 2, 4, 6)
	for index := range s.sites {
		site := &s.sites[index]
		if s.drawEvent(holderShare) {
			site.catalogBound = 4 << s.random.IntN(sizeClassCount)
		}
		if s.drawEvent(absentShare) {
			site.dropRate = drawItem(s.random, 0.9, 1, 1)
		}
		site.isOffline, site.reply = s.drawEvent(absentShare), s.drawReply(site.catalogBound, 1)
		if s.drawEvent(0.5) { // a new evidence version, or a clone of the site with the same number
			reply := s.drawReply(site.catalogBound, drawItem[uint64](s.random, 1, 2, 2))
			s.scheduleEvent(s.drawDelay(400*time.Millisecond), func() { site.reply = reply })
		}
		for s.drawEvent(absentShare) {
			s.scheduleEvent(s.drawDelay(time.Second), func() { s.togglePresence(index) })
		}
	}
}

func (s *simulation) drawReply(bound int32, version uint64) evidence.Reply {
	patientCount := int32(float64(bound) * s.matchShare * (1 + s.random.Float64()) / 2)
	if patientCount < evidence.MinPatientCount {
		return evidence.Reply{State: evidence.Abstained}
	}
	if s.drawEvent(0.015) {
		return evidence.Reply{State: evidence.Refused, Reason: drawItem(s.random, evidence.ReasonBudgetExhausted, evidence.ReasonPaused)}
	}
	therapyCount := len(simulatedTherapies)
	packet := evidence.Packet{EvidenceVersion: version, PatientCount: patientCount, Responders: make([]int32, therapyCount), NonResponders: make([]int32, therapyCount)}
	binary.LittleEndian.PutUint64(packet.ReleaseID[:], s.random.Uint64())
	for range patientCount {
		if therapy := s.random.IntN(therapyCount); s.drawEvent(s.responseRates[therapy]) {
			packet.Responders[therapy]++
		} else {
			packet.NonResponders[therapy]++
		}
	}
	return evidence.Reply{State: evidence.Included, Packet: packet}
}

// sendMessage delivers a message never, once or several times. Independent delays reorder messages.
func (s *simulation) sendMessage(roundTrip time.Duration, deliver func()) {
	for isSent := !s.drawEvent(s.faultRate); isSent; isSent = s.drawEvent(s.faultRate) {
		delay := roundTrip/4 + s.drawDelay(roundTrip/2)
		if s.drawEvent(s.faultRate) {
			delay += drawItem(s.random, s.drawDelay(400*time.Millisecond), stallDuration)
		}
		s.scheduleEvent(delay, deliver)
	}
}

func (s *simulation) togglePresence(siteIndex int) {
	s.sites[siteIndex].isOffline = !s.sites[siteIndex].isOffline
	for _, q := range s.queries {
		if !q.isClosed {
			s.copyPresence(q, siteIndex)
			s.tryClose(q)
		}
	}
}

func (s *simulation) copyPresence(q *simulatedQuery, siteIndex int) {
	q.reference.sites[siteIndex].isOffline = s.sites[siteIndex].isOffline
	q.rules.SetOffline(siteIndex, s.sites[siteIndex].isOffline)
}

func (s *simulation) startQuery() {
	deadline := drawItem(s.random, 150*time.Millisecond, 2*time.Second, 2*time.Second, 2*time.Second)
	q := &simulatedQuery{startedAt: s.now, timing: NewTiming(s.relayRoundTrip, s.latencies[0].Get(), deadline), reference: &reference{deadline: deadline}}
	for index := range s.sites {
		q.reference.sites = append(q.reference.sites, referenceSite{catalogBound: s.sites[index].catalogBound})
	}
	q.gather = q.reference.newGather()
	q.rules, s.queries = s.wrapRules(q.gather), append(s.queries, q)
	for index := range s.sites {
		s.copyPresence(q, index)
	}
	// The second route starts at once, as after a client's retry, or as a hedge.
	for route, delay := range [routeCount]time.Duration{0, drawItem(s.random, 0, q.timing.FirstRound)} {
		s.scheduleEvent(delay, func() {
			if !q.isClosed {
				s.sendMessage(s.relayRoundTrip, func() { s.scatterAsks(q, route, make([]bool, len(s.sites)), 0) })
			}
		})
	}
	checkTimes := []time.Duration{q.timing.FirstRound, q.timing.Stable, deadline}
	for at := time.Duration(0); at < deadline; at += checkInterval {
		checkTimes = append(checkTimes, at)
	}
	for _, at := range checkTimes {
		s.scheduleEvent(at, func() { s.tryClose(q) })
	}
}

// scatterAsks is one round of a relay, which does not know whether the gather has closed.
func (s *simulation) scatterAsks(q *simulatedQuery, route int, hasReplied []bool, round int) {
	if s.now >= q.startedAt+q.reference.deadline || !slices.Contains(hasReplied, false) {
		return
	}
	for index := range s.sites {
		site := &s.sites[index]
		if hasReplied[index] || site.isOffline {
			continue
		}
		if round > 0 {
			isAllowed, err := site.repeats[route].trySpend()
			if s.recordViolation(err); !isAllowed {
				s.outcomes["repeat refused"]++
				continue
			}
		}
		askedAt := s.now
		s.sendMessage(s.siteRoundTrip, func() {
			if site.isOffline || s.drawEvent(site.dropRate) {
				return
			}
			reply, isValid := site.reply, !s.drawEvent(s.faultRate/4)
			s.sendMessage(s.siteRoundTrip, func() {
				hasReplied[index] = true
				site.repeats[route].recordReply()
				s.latencies[route].Record(s.now - askedAt)
				s.sendMessage(s.relayRoundTrip, func() { s.deliverReply(q, index, reply, isValid) })
			})
		})
	}
	latency := s.latencies[route].Get()
	delay := GetRepeatDelay(latency, round)
	s.recordViolation(checkRepeatDelay(delay, latency, round))
	s.scheduleEvent(delay, func() { s.scatterAsks(q, route, hasReplied, round+1) })
}

func (s *simulation) deliverReply(q *simulatedQuery, siteIndex int, reply evidence.Reply, isValid bool) {
	if q.isClosed {
		return
	}
	if site := &q.reference.sites[siteIndex]; isValid {
		if site.addReply(reply); len(site.replies) > 1 {
			s.outcomes["different replies"]++
		}
		q.rules.Merge(siteIndex, cloneReply(reply))
	} else {
		s.outcomes["invalid reply"]++
		site.hasInvalidReply = true
		q.rules.MergeInvalid(siteIndex)
	}
	s.tryClose(q)
}

func (s *simulation) tryClose(q *simulatedQuery) {
	if q.isClosed {
		return
	}
	elapsed := s.now - q.startedAt
	decision, closedBy := q.rules.TryClose(q.timing, elapsed)
	s.recordViolation(q.reference.checkPending(q.gather))
	if decision == nil {
		s.recordViolation(q.reference.checkOpen(q.gather.inputs, q.timing, elapsed))
		return
	}
	q.isClosed = true
	s.outcomes[closedBy+" "+decision.Status]++
	s.recordViolation(q.reference.checkSites(q.gather.inputs, decision))
	s.recordViolation(q.reference.checkOrderIndependence(q.gather.inputs, s.wrapRules, s.random))
	s.recordViolation(q.reference.checkClose(q.gather.inputs, decision, closedBy, q.timing, elapsed))
	if s.violation == nil {
		s.trace.Write(answer.NewRecord(q.gather.inputs, decision, closedBy).AnswerJSON())
	}
}

func TestSimulatedSchedulesKeepTheRules(t *testing.T) {
	outcomes := map[string]int{}
	for seed := *firstSeed; seed < *firstSeed+*scheduleCount; seed++ {
		if _, err := runSchedule(seed, keepRules, outcomes); err != nil {
			t.Fatalf("-first-seed %d -schedules 1: %v", seed, err)
		}
	}
	t.Log(outcomes)
	// Each of 3 ways to close with each of 2 statuses, a refused repeat, different replies and an invalid one.
	if expectedCount := 3*2 + 3; *scheduleCount >= 1000 && len(outcomes) != expectedCount {
		t.Errorf("the schedules reached only %v, expected %d kinds of outcome", outcomes, expectedCount)
	}
}

func TestOneSeedGivesOneTrace(t *testing.T) {
	seedsByTrace := map[uint64]uint64{}
	for seed := range uint64(200) {
		first, _ := runSchedule(seed, keepRules, map[string]int{})
		if second, _ := runSchedule(seed, keepRules, map[string]int{}); first != second {
			t.Fatalf("seed %d gave the traces %x and %x", seed, first, second)
		}
		if otherSeed, isKnown := seedsByTrace[first]; isKnown {
			t.Fatalf("seeds %d and %d gave the same trace", otherSeed, seed)
		}
		seedsByTrace[first] = seed
	}
}

// defectiveGather replaces the methods whose fields are set.
type defectiveGather struct {
	*Gather
	merge    func(g *Gather, siteIndex int, reply *evidence.Reply)
	tryClose func(g *Gather, timing Timing, elapsed time.Duration) (*answer.Decision, string)
}

func (d defectiveGather) Merge(siteIndex int, reply *evidence.Reply) {
	if d.merge == nil || d.inputs.Sites[siteIndex].State == evidence.Missing {
		d.Gather.Merge(siteIndex, reply)
	} else {
		d.merge(d.Gather, siteIndex, reply)
	}
}

func (d defectiveGather) TryClose(timing Timing, elapsed time.Duration) (*answer.Decision, string) {
	if d.tryClose == nil {
		return d.Gather.TryClose(timing, elapsed)
	}
	return d.tryClose(d.Gather, timing, elapsed)
}

func TestSimulationFindsDeliberateDefects(t *testing.T) {
	for _, test := range []struct {
		name, violation string
		defect          defectiveGather
	}{
		{"a second reply is added to the first", "none of its replies", defectiveGather{merge: func(g *Gather, siteIndex int, reply *evidence.Reply) {
			g.inputs.Sites[siteIndex].Packet.PatientCount += reply.Packet.PatientCount
		}}},
		{"the first reply wins", "another order", defectiveGather{merge: func(*Gather, int, *evidence.Reply) {}}},
		{"the grace is a fixed cut-off", "closed early", defectiveGather{tryClose: func(g *Gather, timing Timing, elapsed time.Duration) (*answer.Decision, string) {
			if decision, closedBy := g.TryClose(timing, elapsed); decision != nil || elapsed < timing.Stable {
				return decision, closedBy
			}
			g.fillMissingBounds()
			return answer.Decide(g.inputs), ClosedByStable
		}}},
		{"there is no grace", "before the grace", defectiveGather{tryClose: func(g *Gather, timing Timing, elapsed time.Duration) (*answer.Decision, string) {
			return g.TryClose(Timing{Deadline: timing.Deadline}, elapsed)
		}}},
		{"the deadline is late", "open at the deadline", defectiveGather{tryClose: func(g *Gather, timing Timing, elapsed time.Duration) (*answer.Decision, string) {
			timing.Deadline++
			return g.TryClose(timing, elapsed)
		}}},
	} {
		var err error
		for seed := uint64(0); seed < 1000 && err == nil; seed++ {
			_, err = runSchedule(seed, func(g *Gather) gatherRules { return defectiveGather{g, test.defect.merge, test.defect.tryClose} }, map[string]int{})
		}
		if err == nil || !strings.Contains(err.Error(), test.violation) {
			t.Errorf("%s: the violation is %v, expected %q", test.name, err, test.violation)
		}
	}
}
