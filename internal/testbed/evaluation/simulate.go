package evaluation

import (
	"cmp"
	"math/bits"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"tolvera.example/oncopool/internal/method/answer"
	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/method/gather"
)

// The simulated network has the delays, stalls and pauses of tools/benchmark.sh, and no queueing.
const (
	maxRegionRoundTrip = 80 * time.Millisecond
	siteRoundTrip      = 20 * time.Millisecond
	stallProbability   = 0.01
	minPauseDuration   = 200 * time.Millisecond
	maxPauseDuration   = 10 * time.Second
	gatherDeadline     = gather.MaxDeadline
	lateDelay          = time.Second
	// stragglerTime is when the most distant relay has forwarded the replies that needed no retransmission.
	stragglerTime = maxRegionRoundTrip + gather.RetransmissionGrace
	// firstRoundTime is when the most distant relay has reported its late sites.
	firstRoundTime  = maxRegionRoundTrip + 2*gather.RetransmissionGrace
	fixedCutOffTime = 205 * time.Millisecond
)

// fault is a site's condition during one query.
type fault int

const (
	noFault  fault = iota
	offline        // known to have no stream
	silent         // connected, but never replies
	paused         // replies when its pause ends
	refusing       // over budget
	late           // replies after lateDelay
)

type arrival struct {
	siteIndex int
	at        time.Duration
	reply     *evidence.Reply
}

// simulation is one query with each reply that arrives by the deadline.
type simulation struct {
	workload *workload
	query    *query
	faults   []fault
	arrivals []arrival
}

func newSimulation(w *workload, q *query, faults []fault, random *rand.Rand) *simulation {
	s := &simulation{workload: w, query: q, faults: faults, arrivals: make([]arrival, 0, len(faults))}
	for index, siteFault := range faults {
		regionRoundTrip := time.Duration(xxhash.Sum64String(w.sites[index].Region) % uint64(maxRegionRoundTrip))
		next := arrival{index, regionRoundTrip + siteRoundTrip, &q.replies[index]}
		for random.Float64() < stallProbability {
			next.at += gather.RetransmissionGrace
		}
		switch {
		case siteFault == offline || siteFault == silent:
			continue
		case siteFault == paused:
			next.at += drawRemainingPause(random)
		case siteFault == late:
			next.at += lateDelay
		case siteFault == refusing && next.reply.State == evidence.Included:
			next.reply = &evidence.Reply{State: evidence.Refused, Reason: evidence.ReasonBudgetExhausted}
		}
		if next.at <= gatherDeadline {
			s.arrivals = append(s.arrivals, next)
		}
	}
	slices.SortFunc(s.arrivals, func(a, b arrival) int { return cmp.Compare(a.at, b.at) })
	return s
}

// drawRemainingPause returns the rest of the pause that a query meets. Pauses are log-uniform, and a query
// meets each in proportion to its duration, so the duration of that pause is uniform.
func drawRemainingPause(random *rand.Rand) time.Duration {
	duration := float64(minPauseDuration) + random.Float64()*float64(maxPauseDuration-minPauseDuration)
	return time.Duration(random.Float64() * duration)
}

// closingRule returns the decision if the gather closes at elapsed, and nil otherwise.
type closingRule struct {
	name          string
	methodVersion int
	tryClose      func(g *gather.Gather, inputs *answer.Inputs, elapsed time.Duration) *answer.Decision
	// usesCatalogs is false for a rule that takes every missing site to hold nothing.
	usesCatalogs bool
}

func tryProductRule(g *gather.Gather, _ *answer.Inputs, elapsed time.Duration) *answer.Decision {
	if g.CountPending() > 0 && elapsed < firstRoundTime {
		return nil
	}
	if decision, closedBy := g.TryClose(elapsed >= gatherDeadline); closedBy != "" {
		return decision
	}
	return nil
}

var (
	productRule    = closingRule{"this method", answer.MethodVersion, tryProductRule, true}
	version3Rule   = closingRule{"method 3", answer.MethodVersion3, tryProductRule, true}
	waitForAllRule = closingRule{"wait for all sites", answer.MethodVersion, tryWaitingForAll, true}
	cutOffRule     = closingRule{"fixed cut-off", answer.MethodVersion, tryFixedCutOff, false}
	baselineRules  = []closingRule{waitForAllRule, cutOffRule, {"site-count coverage", answer.MethodVersion, tryProductRule, false}}
)

func tryWaitingForAll(g *gather.Gather, _ *answer.Inputs, elapsed time.Duration) *answer.Decision {
	if g.CountPending() > 0 && elapsed < gatherDeadline {
		return nil
	}
	decision, _ := g.TryClose(true)
	return decision
}

func tryFixedCutOff(g *gather.Gather, inputs *answer.Inputs, elapsed time.Duration) *answer.Decision {
	if g.CountPending() > 0 && elapsed < fixedCutOffTime {
		return nil
	}
	heard := *inputs
	heard.Sites = slices.DeleteFunc(slices.Clone(inputs.Sites), func(site evidence.SiteResult) bool { return !site.IsHeard() })
	return answer.Decide(&heard)
}

// outcome is a closed gather.
type outcome struct {
	inputs   *answer.Inputs
	decision *answer.Decision
	closedAt time.Duration
}

// run drives a gather as an entry coordinator does: it tries to close at each of the timing's
// times, and after each reply.
func (s *simulation) run(rule *closingRule) outcome {
	inputs := s.workload.newInputs(s.query, rule.methodVersion)
	g := gather.New(inputs, func(_, siteIndex int) int32 {
		if !rule.usesCatalogs {
			return 0
		}
		return computeBound(&s.query.replies[siteIndex].Packet)
	})
	for index, siteFault := range s.faults {
		if siteFault == offline {
			g.SetMissing(index, evidence.ReasonOffline)
		}
	}
	arrivals, timers := s.arrivals, []time.Duration{stragglerTime, firstRoundTime, fixedCutOffTime, gatherDeadline}
	for {
		elapsed := timers[0]
		if len(arrivals) > 0 && arrivals[0].at <= elapsed {
			elapsed = arrivals[0].at
		} else {
			timers = timers[1:]
		}
		for ; len(arrivals) > 0 && arrivals[0].at <= elapsed; arrivals = arrivals[1:] {
			g.Merge(arrivals[0].siteIndex, arrivals[0].reply)
		}
		if elapsed == stragglerTime && rule == &productRule && s.hasFewStragglers(arrivals) {
			decision, closedBy := g.TryClose(false)
			if g.CanOmitStragglers(decision, closedBy) {
				return outcome{inputs, decision, elapsed}
			}
		}
		if decision := rule.tryClose(g, inputs, elapsed); decision != nil {
			return outcome{inputs, decision, elapsed}
		}
	}
}

// hasFewStragglers applies gather.AreFewStragglers to outstanding. The relays already suspect the faulty sites.
func (s *simulation) hasFewStragglers(outstanding []arrival) bool {
	stragglerCount := 0
	for _, next := range outstanding {
		if s.faults[next.siteIndex] == noFault {
			stragglerCount++
		}
	}
	return gather.AreFewStragglers(stragglerCount, len(s.faults))
}

// computeBound returns the bound of the site that would send packet: its patient count,
// rounded up to a multiple of 4, and above 32 to one of four steps per doubling.
func computeBound(packet *evidence.Packet) int32 {
	step := int32(1) << max(2, bits.Len32(uint32(packet.PatientCount))-3)
	return (packet.PatientCount + step - 1) / step * step
}
