package simulation

import (
	"io"
	"slices"
	"time"

	"tolvera.example/oncopool/internal/method/evidence"
)

// Result describes one schedule.
type Result struct {
	// Violation is the first broken promise, or nil.
	Violation error
	// TraceHash is equal for two runs of one seed.
	TraceHash uint64
	// Counts holds how often each fault and each kind of result occurred.
	Counts map[string]int
}

// schedule is random faults and requests on a small cluster, and then its recovery.
type schedule struct {
	*cluster
	faultsEndAt time.Duration
	// leadingFaults is nil, or holds the kinds of which one precedes the other faults.
	leadingFaults []fault
}

// RunSchedule runs the schedule of seed. Unless log is nil, it receives the faults and the results of the requests.
func RunSchedule(seed uint64, log io.Writer) Result {
	return (&schedule{cluster: newCluster(seed, 3+int(seed%5/4), 6+int(seed%7), log)}).run(seed)
}

// RunRegionSchedule is RunSchedule on more regions, and with one of regionFaults before the other faults.
func RunRegionSchedule(seed uint64, log io.Writer) Result {
	return (&schedule{cluster: newCluster(seed, 5+int(seed%3/2), 10+int(seed%7), log), leadingFaults: regionFaults}).run(seed)
}

// RunLinkSchedule is RunRegionSchedule with one of linkFaults.
func RunLinkSchedule(seed uint64, log io.Writer) Result {
	return newLinkSchedule(seed, log).run(seed)
}

func newLinkSchedule(seed uint64, log io.Writer) *schedule {
	return &schedule{cluster: newCluster(seed, 3+int(seed%3), 9+int(seed%7), log), leadingFaults: linkFaults}
}

func (s *schedule) run(seed uint64) Result {
	if seed%4 == 3 {
		s.network.MaxDirectCoordinators = 1
		s.counts["entry tier"]++
	}
	budgetLimit := drawChoice[uint64](s.simulator, 40, 80, unlimitedBudget, unlimitedBudget)
	for _, h := range s.hospitals {
		h.budgetLimit = budgetLimit
	}
	violation := s.runScenario(func(t *task) {
		s.runFaults(t)
		s.endFaults()
		if s.waitForResults(t) && s.waitUntilReady(t) {
			s.checkLiveness(t)
			s.checkDurability(t)
		}
	})
	s.counts["event"] = int(s.eventCount)
	return Result{Violation: violation, TraceHash: s.traceHash, Counts: s.counts}
}

func (s *schedule) runFaults(t *task) {
	duration := drawChoice(s.simulator, 3*time.Second, 6*time.Second, 6*time.Second, 14*time.Second)
	maxFaultCount := 7
	if s.leadingFaults != nil {
		duration, maxFaultCount = 14*time.Second, 3
		s.schedule(s.drawDuration(4*time.Second), func() { s.injectFault(drawChoice(s.simulator, s.leadingFaults...)) })
		for range 30 {
			s.schedule(s.drawDuration(duration-1), s.sendRandomRequest)
		}
	}
	s.faultsEndAt = s.now + duration
	// Few kinds in one schedule make faults of one kind overlap.
	enabled := drawChoice(s.simulator, allFaults, allFaults, loadFaults, []fault{drawChoice(s.simulator, allFaults...), drawChoice(s.simulator, allFaults...)})
	for range 1 + s.random.IntN(maxFaultCount) {
		chosen := drawChoice(s.simulator, enabled...)
		s.runDuringFaults(s.drawDuration(duration*3/4), func() { s.injectFault(chosen) })
	}
	for range 30 {
		s.runDuringFaults(s.drawDuration(duration), s.sendRandomRequest)
	}
	t.sleep(duration)
}

func (s *schedule) injectFault(chosen fault) {
	s.logf("%s", chosen.name)
	s.counts["fault "+chosen.name]++
	chosen.inject(s)
}

func (s *schedule) sendRandomRequest() {
	drawCoordinator := func() *coordinatorNode { return drawChoice(s.simulator, s.coordinators...) }
	switch draw := s.random.IntN(10); {
	case draw < 6 || len(s.queries) == 0:
		q := s.newQuery(s.random.IntN(len(profiles)))
		if draw == 0 {
			q.Timeout = 200*time.Millisecond + s.drawDuration(queryTimeout)
		}
		s.submitQuery(drawCoordinator(), q)
		if draw == 1 { // a hedged request
			s.runDuringFaults(s.drawDuration(200*time.Millisecond), func() { s.submitQuery(drawCoordinator(), q) })
		}
	case draw < 7:
		s.submitQuery(drawCoordinator(), drawChoice(s.simulator, s.queries...))
	default:
		s.readAnswer(drawCoordinator(), drawChoice(s.simulator, s.queries...))
	}
}

// checkLiveness requires of every coordinator an answer that lacks no site with cases, except for a refusal.
func (s *schedule) checkLiveness(t *task) {
	repeatRequests(t, s.cluster, "a coordinator gave no complete answer", slices.Clone(s.coordinators), func(node *coordinatorNode) *response {
		return s.submitQuery(node, s.newQuery(s.random.IntN(len(profiles))))
	}, func(result *response) bool {
		return !slices.ContainsFunc(result.record.Inputs.Sites, func(site evidence.SiteResult) bool { return site.State == evidence.Missing && site.Bound > 0 })
	})
}

// checkDurability reads every returned answer again, without two of the store's nodes.
func (s *schedule) checkDurability(t *task) {
	for _, index := range s.random.Perm(storeNodeCount)[:2] {
		s.stores[index].killProcess()
	}
	answered := slices.DeleteFunc(slices.Clone(s.queries), func(q *query) bool { return q.answerJSON == nil })
	repeatRequests(t, s.cluster, "three store nodes did not serve a saved answer", answered, func(q *query) *response {
		return s.readAnswer(drawChoice(s.simulator, s.coordinators...), q)
	}, func(*response) bool { return true })
}

// repeatRequests sends a request for each of pending until it has had an answer for which isExpected holds.
func repeatRequests[T comparable](t *task, c *cluster, failure string, pending []T, send func(T) *response, isExpected func(*response) bool) {
	t.pollUntil(failure, func() bool {
		responses := map[T]*response{}
		for _, item := range pending {
			responses[item] = send(item)
		}
		c.waitForResults(t)
		pending = slices.DeleteFunc(pending, func(item T) bool { return responses[item].err == nil && isExpected(responses[item]) })
		return len(pending) == 0
	})
}
