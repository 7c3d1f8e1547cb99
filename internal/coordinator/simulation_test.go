package coordinator

import (
	"bytes"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"tolvera.example/oncopool/internal/method/answer"
	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/method/profile"
)

var seedCount = flag.Int("seeds", 8, "number of seeds of TestRandomSchedules")

const (
	schedulesPerSeed = 250
	// faultWindow is when the faults and queries of a schedule start, and maxFaultDuration how long a
	// transient fault lasts. Together they leave a site time to reconnect before the deadline.
	faultWindow      = 300 * time.Millisecond
	maxFaultDuration = 600 * time.Millisecond
)

// schedule is one random combination of faults and queries. The seed fixes every action
// and its time; the order of goroutines within one instant is up to the Go scheduler.
type schedule struct {
	*cluster
	random  *rand.Rand
	actions sync.WaitGroup
	log     []string
	// hasFault holds the nodes that already have a fault.
	hasFault map[*testNode]bool
	// isUnavailable marks the sites that cannot reply before the schedule ends.
	isUnavailable [siteCount]bool
	// repairs end the faults that last for the whole schedule.
	repairs []func()
}

func (s *schedule) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(s.random.Int64N(int64(limit)))
}

// addTransientFault runs inject, and then repair, at random times.
func (s *schedule) addTransientFault(name string, target *testNode, inject, repair func()) {
	start, duration := s.drawDuration(faultWindow), s.drawDuration(maxFaultDuration)
	s.log = append(s.log, fmt.Sprintf("%s %s at %v for %v", name, target.identity.Name, start, duration))
	s.actions.Go(func() {
		time.Sleep(start)
		inject()
		time.Sleep(duration)
		repair()
	})
}

func (s *schedule) addLastingFault(name string, target *testNode, inject, repair func()) {
	s.addTransientFault(name+" until the end", target, inject, func() {})
	s.repairs = append(s.repairs, repair)
}

func (s *schedule) claimNode(target *testNode) bool {
	isFree := !s.hasFault[target]
	s.hasFault[target] = true
	return isFree
}

// addNodeFault adds a transient fault that any role can have.
func (s *schedule) addNodeFault(target *testNode, start func()) {
	switch delay := s.drawDuration(60 * time.Millisecond); s.random.IntN(8) {
	case 0:
		s.addTransientFault("restart", target, func() { target.kill() }, start)
	case 1:
		s.addTransientFault("reset", target, target.resetConnections, func() {})
	case 2, 3, 4:
		s.addTransientFault("pause", target, target.pause, target.resume)
	default:
		s.addTransientFault("delay", target, func() { target.extraDelay.Store(int64(delay)) }, func() { target.extraDelay.Store(0) })
	}
}

func (s *schedule) addSiteFault(index int) {
	site := s.sites[index]
	if !s.claimNode(site.testNode) {
		return
	}
	setHandler := func(onAsk func(receivedAsk)) func() { return func() { site.setAskHandler(onAsk) } }
	switch delay, lostCount := s.drawDuration(time.Second), s.random.IntN(4); s.random.IntN(10) {
	case 0:
		s.isUnavailable[index] = true
		s.addLastingFault("pause", site.testNode, site.pause, site.resume)
	case 1:
		s.isUnavailable[index] = true
		s.addLastingFault("invalid replies of", site.testNode, setHandler(func(ask receivedAsk) { ask.sendBytes([]byte{9}) }), setHandler(receivedAsk.sendReply))
	case 2, 3:
		s.addLastingFault("late duplicates of", site.testNode, setHandler(func(ask receivedAsk) {
			ask.sendReplyAfter(delay)
			ask.sendReplyAfter(delay + time.Millisecond)
		}), setHandler(receivedAsk.sendReply))
	case 4, 5:
		s.addLastingFault("lost replies of", site.testNode, setHandler(func(ask receivedAsk) {
			if ask.attempt >= lostCount {
				ask.sendReply()
			}
		}), setHandler(receivedAsk.sendReply))
	default:
		s.addNodeFault(site.testNode, site.start)
	}
}

// run returns the outcome of two queries that enter at a coordinator without a fault.
func (s *schedule) run() []outcome {
	entryIndex := s.random.IntN(len(s.coordinators))
	s.claimNode(s.coordinators[entryIndex].testNode)
	// At most two relays are lost, so each site keeps one of its three streams.
	for range s.random.IntN(3) {
		switch relay := s.coordinators[s.random.IntN(len(s.coordinators))]; {
		case !s.claimNode(relay.testNode):
		case s.random.IntN(3) == 0:
			s.addLastingFault("pause", relay.testNode, relay.pause, relay.resume)
		default:
			s.addNodeFault(relay.testNode, relay.start)
		}
	}
	for range s.random.IntN(5) {
		s.addSiteFault(s.random.IntN(siteCount))
	}
	if site := s.sites[s.random.IntN(siteCount)]; s.random.IntN(2) == 0 {
		s.addTransientFault("new version of", site.testNode, site.publishVersion, func() {})
	}
	outcomes := make([]outcome, 2)
	for index := range outcomes {
		query, start := s.newQuery([]profile.Profile{commonProfile, rareProfile, tiedProfile}[s.random.IntN(3)]), s.drawDuration(faultWindow)
		s.log = append(s.log, fmt.Sprintf("%s for %s through coordinator %d at %v", query.ID, query.Profile.CancerType, entryIndex, start))
		s.actions.Go(func() {
			time.Sleep(start)
			outcomes[index] = <-s.startQuery(entryIndex, query)
		})
	}
	s.actions.Wait()
	for _, repair := range s.repairs {
		repair()
	}
	time.Sleep(time.Second)
	return outcomes
}

// checkRecord returns an error unless each site counts once with a reply that it built, a suggestion
// meets both coverages by the true patient counts, and an escalation has an unavailable site as its cause.
func (s *schedule) checkRecord(record *answer.Record) error {
	if len(record.Inputs.Sites) != siteCount {
		return fmt.Errorf("the answer lists %d of %d sites", len(record.Inputs.Sites), siteCount)
	}
	cancerType := record.Inputs.Profile.CancerType
	bestInputs := *record.Inputs
	bestInputs.Sites = slices.Clone(bestInputs.Sites)
	var heardSiteCount, heardPatientCount, totalPatientCount int
	for index, result := range record.Inputs.Sites {
		site := s.sites[index]
		patientCount := site.patientCounts[cancerType]
		totalPatientCount += patientCount
		if result.State == evidence.Missing {
			if !s.isUnavailable[index] {
				bestInputs.Sites[index].Reply = buildReply(site.identity.Name, site.getVersion(), cancerType, patientCount)
			}
			continue
		}
		heardSiteCount++
		heardPatientCount += patientCount
		version := min(result.Packet.EvidenceVersion, site.getVersion())
		if expected := buildReply(site.identity.Name, version, cancerType, patientCount); result.Name != site.identity.Name || !isReceivedFormOf(result.Reply, expected) {
			return fmt.Errorf("site %s is listed with %+v, but it sent %+v", result.Name, result.Reply, expected)
		}
	}
	if record.Decision.Status == suggestion && (10*heardSiteCount < 8*siteCount || 10*heardPatientCount < 9*totalPatientCount) {
		return fmt.Errorf("suggestion from %d of %d sites and %d of %d patients", heardSiteCount, siteCount, heardPatientCount, totalPatientCount)
	}
	if record.Decision.Status == escalation && answer.Decide(&bestInputs).Status == suggestion {
		return fmt.Errorf("needless escalation %v, closed by %s", record.Decision.Reasons, record.ClosedBy)
	}
	return answer.Verify(record.AnswerJSON(), record.PacketsJSON())
}

func (s *schedule) checkOutcome(actual outcome) error {
	if read, err := s.coordinators[0].entry.Get(s.ctx, actual.queryID); err != nil {
		return fmt.Errorf("read the answer: %w", err)
	} else if !bytes.Equal(read.AnswerJSON(), actual.record.AnswerJSON()) {
		return fmt.Errorf("the saved answer differs: %s", read.AnswerJSON())
	}
	return s.checkRecord(actual.record)
}

func TestRandomSchedules(t *testing.T) {
	for seed := range uint64(*seedCount) {
		t.Run(fmt.Sprint("seed_", seed), func(t *testing.T) {
			runCluster(t, func(t *testing.T, c *cluster) {
				random, countByResult := rand.New(rand.NewPCG(seed, 0)), map[string]int{}
				for index := range schedulesPerSeed {
					current := &schedule{cluster: c, random: random, hasFault: map[*testNode]bool{}}
					for _, actual := range current.run() {
						if actual.err != nil {
							t.Logf("schedule %d, %s: %v", index, actual.queryID, actual.err)
							c.requireUnavailable(actual)
							countByResult["unavailable"]++
							continue
						}
						if err := current.checkOutcome(actual); err != nil {
							t.Fatalf("schedule %d, %s: %v\n%s", index, actual.queryID, err, strings.Join(current.log, "\n"))
						}
						countByResult[actual.record.Decision.Status]++
					}
				}
				t.Log(countByResult)
				if countByResult[escalation] == 0 || 50*countByResult["unavailable"] > countByResult[suggestion] {
					t.Errorf("results are %v, expected some escalations and at most one 503 per 50 suggestions", countByResult)
				}
			})
		})
	}
}
