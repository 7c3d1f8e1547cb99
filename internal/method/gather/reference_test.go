package gather

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"time"

	"tolvera.example/oncopool/internal/method/answer"
	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/method/profile"
)

// The documented limits, repeated here so that a change in the product fails the simulation.
const (
	requiredSiteCoverage     = 0.8
	requiredEvidenceCoverage = 0.9
	minContributingSiteCount = 3
	// coverageTolerance covers the product's rounding to millionths.
	coverageTolerance = 1e-6
)

// reference keeps everything that reached one gather, and derives the rest from scratch.
type reference struct {
	deadline time.Duration
	sites    []referenceSite
}

type referenceSite struct {
	catalogBound               int32
	replies                    []evidence.Reply // distinct
	hasInvalidReply, isOffline bool
}

func cloneReply(reply evidence.Reply) *evidence.Reply {
	reply.Packet.Responders, reply.Packet.NonResponders = slices.Clone(reply.Packet.Responders), slices.Clone(reply.Packet.NonResponders)
	return &reply
}

func (s *referenceSite) hasReply(reply evidence.Reply) bool {
	return slices.ContainsFunc(s.replies, func(other evidence.Reply) bool { return reflect.DeepEqual(reply, other) })
}

func (s *referenceSite) addReply(reply evidence.Reply) {
	if !s.hasReply(reply) {
		s.replies = append(s.replies, reply)
	}
}

func (s *referenceSite) isPending() bool {
	return len(s.replies) == 0 && !s.hasInvalidReply && !s.isOffline
}

func (r *reference) newGather() *Gather {
	inputs := &answer.Inputs{QueryID: "q", Profile: profile.Profile{CancerType: "LUAD"}, Therapies: simulatedTherapies}
	for index := range r.sites {
		inputs.Sites = append(inputs.Sites, evidence.SiteResult{Name: fmt.Sprintf("s%02d", index), Region: "r"})
	}
	return New(inputs, func(index int) int32 { return r.sites[index].catalogBound })
}

func (r *reference) checkPending(g *Gather) error {
	pendingCount := 0
	for index := range r.sites {
		isPending := r.sites[index].isPending()
		if g.IsPending(index) != isPending {
			return fmt.Errorf("IsPending(%d) is %t after %+v", index, !isPending, r.sites[index])
		}
		if isPending {
			pendingCount++
		}
	}
	if g.CountPending() != pendingCount {
		return fmt.Errorf("CountPending is %d, expected %d", g.CountPending(), pendingCount)
	}
	return nil
}

// checkSites checks that each site contributes exactly one of its replies, or is missing for the right reason.
func (r *reference) checkSites(inputs *answer.Inputs, decision *answer.Decision) error {
	for index, site := range r.sites {
		actual, expected := inputs.Sites[index].Reply, evidence.Reply{Reason: evidence.ReasonLate}
		switch {
		case site.hasReply(actual):
			continue
		case len(site.replies) > 0:
			return fmt.Errorf("site %d contributes %+v, which is none of its replies %+v", index, actual, site.replies)
		case site.hasInvalidReply:
			expected.Reason = evidence.ReasonInvalidReply
		case site.isOffline:
			expected.Reason = evidence.ReasonOffline
		}
		if !reflect.DeepEqual(actual, expected) {
			return fmt.Errorf("site %d without a valid reply is %+v, expected %+v", index, actual, expected)
		}
	}
	if expected := answer.Decide(inputs); !reflect.DeepEqual(decision, expected) {
		return fmt.Errorf("the decision is %+v, but the sites give %+v", decision, expected)
	}
	return nil
}

// checkOrderIndependence delivers each distinct input once, in random order, to a new gather.
func (r *reference) checkOrderIndependence(inputs *answer.Inputs, wrapRules rulesWrapper, random *rand.Rand) error {
	replayed := r.newGather()
	rules := wrapRules(replayed)
	var deliveries []func()
	for index, site := range r.sites {
		deliveries = append(deliveries, func() { rules.SetOffline(index, site.isOffline) })
		if site.hasInvalidReply {
			deliveries = append(deliveries, func() { rules.MergeInvalid(index) })
		}
		for _, reply := range site.replies {
			deliveries = append(deliveries, func() { rules.Merge(index, cloneReply(reply)) })
		}
	}
	for _, index := range random.Perm(len(deliveries)) {
		deliveries[index]()
	}
	replayed.TryClose(Timing{}, 0) // fills in the catalog bounds
	for index, site := range replayed.inputs.Sites {
		if other := &inputs.Sites[index]; !reflect.DeepEqual(site.Reply, other.Reply) || site.CanReply != other.CanReply || site.GetUnheardBound() != other.GetUnheardBound() {
			return fmt.Errorf("site %d is %+v, but %+v in another order", index, inputs.Sites[index], site)
		}
	}
	return nil
}

// siteTally holds the terms of the coverage formulas.
type siteTally struct {
	heardCount, includedCount, pendingCount, pendingHolderCount float64
	patientCount, pendingBound, lostBound                       float64
}

func (r *reference) tallySites(inputs *answer.Inputs) (tally siteTally) {
	for index, site := range inputs.Sites {
		switch bound := float64(r.sites[index].catalogBound); {
		case r.sites[index].isPending():
			tally.pendingCount++
			tally.pendingHolderCount += min(bound, 1)
			tally.pendingBound += bound
		case site.State == evidence.Missing || site.State == evidence.Refused:
			tally.lostBound += bound
		default:
			tally.heardCount++
			tally.includedCount += min(float64(site.Packet.PatientCount), 1)
			tally.patientCount += float64(site.Packet.PatientCount)
		}
	}
	return tally
}

func (t siteTally) isEvidenceCoverageMet(absentBound float64) bool {
	return absentBound == 0 || t.patientCount/(t.patientCount+absentBound) >= requiredEvidenceCoverage-coverageTolerance/2
}

// decideWithoutLostSites returns a decision whose MissingCouldChangeTop is about the pending sites alone.
func (r *reference) decideWithoutLostSites(inputs *answer.Inputs) *answer.Decision {
	changed := *inputs
	changed.Sites = slices.Clone(inputs.Sites)
	for index := range changed.Sites {
		if site := &changed.Sites[index]; r.sites[index].isPending() {
			site.Bound = r.sites[index].catalogBound
		} else if site.State == evidence.Missing || site.State == evidence.Refused {
			site.Bound = 0
		}
	}
	return answer.Decide(&changed)
}

func (r *reference) checkOpen(inputs *answer.Inputs, timing Timing, elapsed time.Duration) error {
	switch {
	case elapsed >= r.deadline:
		return errors.New("the gather is open at the deadline")
	case r.tallySites(inputs).pendingCount == 0:
		return errors.New("the gather is open, but no site can reply")
	case elapsed >= timing.Stable && answer.Decide(inputs).Status == answer.StatusSuggestion && !r.decideWithoutLostSites(inputs).MissingCouldChangeTop:
		return errors.New("the gather is open after the grace, with a suggestion that the pending sites cannot change")
	}
	return nil
}

// checkClose uses the coverage formulas, and never Decision.ShouldWait.
func (r *reference) checkClose(inputs *answer.Inputs, decision *answer.Decision, closedBy string, timing Timing, elapsed time.Duration) error {
	tally, siteCount := r.tallySites(inputs), float64(len(r.sites))
	isSiteCoverageMet := tally.heardCount/siteCount >= requiredSiteCoverage
	isEvidenceCoverageMet := tally.isEvidenceCoverageMet(tally.pendingBound + tally.lostBound)
	isSuggestion := decision.Status == answer.StatusSuggestion
	bestCase := tally // every pending site sends as many patients as its catalog allows
	bestCase.patientCount += tally.pendingBound
	isEscalationCertain := (tally.heardCount+tally.pendingCount)/siteCount < requiredSiteCoverage ||
		!bestCase.isEvidenceCoverageMet(tally.lostBound) || tally.includedCount+tally.pendingHolderCount < minContributingSiteCount

	var problem string
	switch {
	case isSuggestion && (!isSiteCoverageMet || !isEvidenceCoverageMet || tally.includedCount < minContributingSiteCount):
		problem = "a suggestion is below a required coverage"
	case closedBy == ClosedByDeadline && elapsed < r.deadline:
		problem = "the deadline has not passed"
	case closedBy == ClosedByComplete && tally.pendingHolderCount > 0:
		problem = "a pending site may hold cases"
	case closedBy == ClosedByStable && (elapsed < timing.Stable || timing.Stable <= 0):
		problem = "it closed before the grace had passed"
	case closedBy == ClosedByDeadline || isEscalationCertain:
	case !isSiteCoverageMet:
		problem = "it closed early, although the site coverage can be met"
	case decision.HasFigures() && tally.pendingBound >= 0.03*(tally.patientCount+tally.pendingBound+tally.lostBound) &&
		r.decideWithoutLostSites(inputs).MissingCouldChangeTop:
		problem = "it closed early, although pending sites can change the leader"
	case !decision.HasFigures() && tally.pendingBound > 0:
		problem = "it closed early, although pending sites may hold a patient"
	case !isEvidenceCoverageMet && tally.isEvidenceCoverageMet(tally.lostBound):
		problem = "it closed early, although the evidence coverage can be met"
	}
	if problem != "" {
		return fmt.Errorf("%s by %s after %v with %+v: %s", decision.Status, closedBy, elapsed, tally, problem)
	}
	return nil
}

// repeatChecker compares a RepeatBudget with its history.
type repeatChecker struct {
	budget RepeatBudget
	// repliesBeforeRepeat holds replyCount at each repeat that was allowed.
	repliesBeforeRepeat []int
	replyCount          int
}

func (c *repeatChecker) recordReply() {
	c.replyCount++
	c.budget.RecordReply()
}

// trySpend expects a repeat to be allowed if, in every period that ends now, the
// repeats would exceed the share that the replies have earned by at most the burst.
func (c *repeatChecker) trySpend() (isAllowed bool, err error) {
	isExpected := true
	for index, replyCount := range c.repliesBeforeRepeat {
		repeatCount := len(c.repliesBeforeRepeat) - index + 1
		isExpected = isExpected && repeatCount <= maxRepeatBurst+(c.replyCount-replyCount)/repliesPerRepeat
	}
	if isAllowed = c.budget.TrySpend(); isAllowed != isExpected {
		return false, fmt.Errorf("TrySpend is %t after %d repeats and %d replies", isAllowed, len(c.repliesBeforeRepeat), c.replyCount)
	}
	if isAllowed {
		c.repliesBeforeRepeat = append(c.repliesBeforeRepeat, c.replyCount)
	}
	return isAllowed, nil
}

// checkRepeatDelay expects no repeat within about two round trips, and three attempts without backoff.
func checkRepeatDelay(delay, latency time.Duration, repeatCount int) error {
	if delay <= 0 || delay < min(latency*3/2, maxRepeatDelay) || repeatCount < 2 && delay > max(3*latency, minRepeatDelay) {
		return fmt.Errorf("the delay after %d repeats is %v for a latency of %v", repeatCount, delay, latency)
	}
	return nil
}
