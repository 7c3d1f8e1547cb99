// Package simulation runs a whole cluster on a simulated network, disks and clock. One event runs at a time,
// and all randomness comes from one seed, so a schedule replays exactly. Product code that blocks runs in coroutines.
//
// The product's own code: entry.Machine, relay.Machine, mesh.Node, relay.SiteCalls, the roster, catalogs, the site's responder,
// cache and ledger, evidence versions, the method, the store's proposer and acceptor, and the messages' encodings.
//
// Modelled here, after the code named in each comment: package transport and TCP, and the goroutines around
// that logic (Entry.Submit, roster.Mirror, coverage.Holder, the site's reconciliation, storeclient, the store's puller).
//
// Absent: HTTP, tokens and quotas, TLS, the officer's settings, audit files, and restores of the whole store.
//
// Faults: packet loss, delay, partitions, pauses, slow processors, slow and full disks, kills, power loss, disk rollbacks,
// cloned sites, imports, bursts, outages of regions in steps, and cut paths between regions.
// Besides the five promises, the checks require that no query escalates for lack of a healthy
// site. After the faults, every coordinator must give a complete answer, and every answer is read again without two store nodes.
//
// Test flags: `-schedules 1 -seed N` prints a run's faults and results. `-v -run 'Latency|Messages' -sites N -regions N`
// prints recovery times and message counts. `-bench SecondPath -benchtime 1x` compares the second paths under loss.
// `-run NONE -bench SharedMachines -benchtime 1x -sites N -regions N -machines N -cores N` adds shared cores, steal time and stalled replies.
package simulation

import (
	"fmt"
	"io"
	"math/rand/v2"
	"time"

	"github.com/cespare/xxhash/v2"
)

const never = time.Duration(1 << 62)

// simulator is the clock, the event queue and the source of randomness.
type simulator struct {
	random *rand.Rand
	now    time.Duration
	// events is a binary heap. container/heap would allocate for each event.
	events     []event
	eventCount uint64
	// cutPaths is true for the pairs of region indexes between which every packet is lost, and false after their repair.
	cutPaths map[[2]int]bool
	// repeatedSaveKeys holds each key whose accept a store node refused, because another node had just restarted.
	repeatedSaveKeys []string
	// currentTask is the running coroutine, or nil.
	currentTask *task
	// traceHash covers the time of every event, every encoded message and every answer.
	traceHash uint64
	// isUnchecked turns off the checks of the replies and answers, which take most of a large benchmark's time.
	isUnchecked bool
	// violation is the first broken promise. It ends the run.
	violation error
	// log is nil, or receives the faults and the results of the queries.
	log io.Writer
}

type event struct {
	time   time.Duration
	number uint64
	run    func()
}

func (e *event) isBefore(other *event) bool {
	return e.time < other.time || e.time == other.time && e.number < other.number
}

func (s *simulator) schedule(delay time.Duration, run func()) {
	s.eventCount++
	added, index := event{s.now + max(delay, 0), s.eventCount, run}, len(s.events)
	for s.events = append(s.events, added); index > 0 && added.isBefore(&s.events[(index-1)/2]); index = (index - 1) / 2 {
		s.events[index] = s.events[(index-1)/2]
	}
	s.events[index] = added
}

func (s *simulator) runNextEvent() {
	count := len(s.events) - 1
	next, last, index := s.events[0], s.events[count], 0
	for child := 1; child < count; index, child = child, 2*child+1 {
		if child+1 < count && s.events[child+1].isBefore(&s.events[child]) {
			child++
		}
		if last.isBefore(&s.events[child]) {
			break
		}
		s.events[index] = s.events[child]
	}
	s.events[index] = last
	s.events[count], s.events, s.now = event{}, s.events[:count], next.time
	s.traceNumber(uint64(next.time) + next.number)
	next.run()
}

func (s *simulator) traceNumber(number uint64) { s.traceHash = (s.traceHash ^ number) * 1099511628211 }

func (s *simulator) traceBytes(data []byte) { s.traceNumber(xxhash.Sum64(data)) }

func (s *simulator) getWallTime() time.Time { return time.Unix(1_800_000_000, 0).Add(s.now) }

func (s *simulator) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(s.random.Int64N(int64(limit) + 1))
}

// drawBackoff models transport.Backoff.
func (s *simulator) drawBackoff(failureCount int, limit time.Duration) time.Duration {
	delay := min(50*time.Millisecond<<min(failureCount, 10), limit)
	return delay/2 + s.drawDuration(delay/2)
}

func drawChoice[T any](s *simulator, choices ...T) T { return choices[s.random.IntN(len(choices))] }

func (s *simulator) logf(format string, values ...any) {
	if s.log != nil {
		fmt.Fprintf(s.log, "%8.3f %s\n", s.now.Seconds(), fmt.Sprintf(format, values...))
	}
}

func (s *simulator) reportViolation(promise, format string, values ...any) {
	if s.violation == nil {
		s.violation = fmt.Errorf("promise %q was violated at %v:\n%s", promise, s.now, fmt.Sprintf(format, values...))
	}
}
