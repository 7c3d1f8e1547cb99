// Package gather holds the rules of a gather: how replies merge and when the gather closes. It has no clock.
//
// A gather has strata: one for a query, and several for a consultation. Each has a result for every enrolled site,
// which starts as pending. A site's reply has a part for each stratum. Invariants:
//
//   - A site has one result in each stratum, so a repeated reply changes nothing.
//   - All packets of a site come from one reply.
//   - Of two sites with the same records, at most one has packets in a decision.
//   - A stratum with profile.RoleOtherEndpoint causes no wait and no further request.
//
// Read merge.go first, then TryClose here, then withheld.go and duplicates.go. See journal/closing-rule.md.
package gather

import (
	"slices"
	"sync/atomic"
	"time"

	"tolvera.example/oncopool/internal/method/answer"
	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/method/profile"
	"tolvera.example/oncopool/internal/method/withholding"
)

// The values of an answer's closed_by.
const (
	ClosedByComplete = "complete"
	ClosedByStable   = "stable"
	ClosedByDeadline = "deadline"
)

const (
	// MaxAwaitedLatency limits the usual round trip that the first round gives a site.
	MaxAwaitedLatency = 150 * time.Millisecond
	// RetransmissionGrace follows that round trip, for one more attempt.
	RetransmissionGrace = 25 * time.Millisecond
	// MinSiteTimeout is how long a site must have had to reply before an answer that it could change is saved without it.
	MinSiteTimeout = time.Second
	// MaxDeadline is the longest that a gather takes.
	MaxDeadline = 2 * time.Second
)

// GetDeadline returns the part of a query's timeout that is for the gather. The rest is for the save.
func GetDeadline(timeout time.Duration) time.Duration { return min(timeout*3/4, MaxDeadline) }

// Gather is the set of replies to one query, keyed by site. It is not safe for concurrent use.
type Gather struct {
	// DuplicatesBySite is nil, or lists for each site the indexes of those with nearly the same records.
	DuplicatesBySite [][]int
	// AreExactCopies is nil, or reports whether the duplicates at two indexes have the same records.
	AreExactCopies func(firstIndex, secondIndex int) bool

	inputs      *answer.Inputs
	strata      []stratum
	lookUpBound BoundFunc
	// groups is the result of answer.ListGroups.
	groups [][]int
	// decision is the result of answer.Decide for decided, or nil if a site has changed since.
	decision *answer.Decision
	decided  *answer.Inputs
	fits     answer.FitCache

	// cache and rules are nil unless NewGather started the gather. replyBytes sums what ParseReply was given.
	cache      *PacketCache
	rules      *profileRules
	replyBytes int
}

// stratum is the state of a gather for one profile. Its Sites are those of the gather's inputs.
type stratum struct {
	answer.Stratum
	// revision is that of the gather's decision.
	revision withholding.Revision
	// repeatedIndexes lists the sites that have sent a packet, and have not answered a further request.
	repeatedIndexes []int
	// withheld holds the sites that withheld a packet, and were asked for it.
	withheld map[int]withheldPacket
	// memory is nil unless NewGather started the gather, and cachedPackets unless its PacketCache holds the profile.
	memory        *workspace
	cachedPackets []atomic.Pointer[cachedPacket]
}

// BoundFunc returns the bound of a site that has sent no packet for a stratum.
type BoundFunc func(stratumIndex, siteIndex int) int32

// New starts a gather in which every site of inputs is pending. It fills in inputs.Sites,
// which must have their names, and gives each further stratum a copy.
func New(inputs *answer.Inputs, lookUpBound BoundFunc) *Gather {
	for index := range inputs.Sites {
		inputs.Sites[index].Reply = evidence.Reply{Reason: evidence.ReasonLate}
		inputs.Sites[index].CanReply = true
	}
	g := newGather(inputs, lookUpBound)
	g.strata[0].Sites = inputs.Sites
	for index := 1; index < len(g.strata); index++ {
		g.strata[index].Sites = slices.Clone(inputs.Sites)
	}
	g.bindSites()
	return g
}

func newGather(inputs *answer.Inputs, lookUpBound BoundFunc) *Gather {
	strata := inputs.ListStrata()
	g := &Gather{inputs: inputs, lookUpBound: lookUpBound, strata: make([]stratum, len(strata)), groups: answer.ListGroups(strata)}
	for index := range strata {
		g.strata[index].Stratum = strata[index]
	}
	return g
}

// bindSites makes g.inputs refer to the sites of g.strata.
func (g *Gather) bindSites() {
	g.inputs.Sites = g.strata[0].Sites
	for index := range g.inputs.Strata {
		g.inputs.Strata[index].Sites = g.strata[index].Sites
	}
}

// CountPending returns the number of sites that have not answered their last request, and still can.
func (g *Gather) CountPending() (pendingCount int) {
	for siteIndex := range g.inputs.Sites {
		if slices.ContainsFunc(g.strata, func(s stratum) bool { return s.Sites[siteIndex].CanReply }) {
			pendingCount++
		}
	}
	return pendingCount
}

// NeedsBound reports whether a site has a bound above 0 in a deciding stratum, and has sent neither a reply nor that bound.
func (g *Gather) NeedsBound(siteIndex int) bool {
	for index := range g.strata {
		s := &g.strata[index]
		isStated := s.Sites[siteIndex].IsHeard() || s.withheld[siteIndex].bound > 0
		if s.Role != profile.RoleOtherEndpoint && !isStated && g.lookUpBound(index, siteIndex) > 0 {
			return true
		}
	}
	return false
}

// TryClose applies the closing rule, once the first round is over. closedBy is empty while the gather
// should wait for its pending sites. decision is nil if there are too few replies to compute one.
func (g *Gather) TryClose(isExpired bool) (decision *answer.Decision, closedBy string) {
	isHolderPending := g.updateBounds()
	if pending := g.updateDecision(isExpired); g.decision == nil {
		return pending, ""
	}
	switch decision = g.decision; {
	case decision.ShouldWait && isExpired:
		return decision, ClosedByDeadline
	case decision.ShouldWait:
		return decision, ""
	case isHolderPending:
		return decision, ClosedByStable
	}
	return decision, ClosedByComplete
}

// updateDecision sets g.decision unless a coverage is pending. It then returns the decision that says so, if there is one.
func (g *Gather) updateDecision(isExpired bool) (pending *answer.Decision) {
	if g.decision != nil {
		return nil
	}
	g.decided = g.countDuplicatesOnce()
	// answer.Decide would only advise to wait, at a cost that grows with a backlog and so prolongs it.
	if !isExpired && answer.IsSiteCoveragePending(g.decided) {
		return nil
	}
	pending = answer.DecidePendingCoverage(g.decided)
	if !isExpired && pending != nil {
		return pending
	}
	g.decision = g.fits.Decide(g.decided)
	if g.cache != nil {
		g.cache.recordDecision(g.rules, g.replyBytes)
	}
	g.review(g.decision.NeedsWithheld)
	if requestCount, refusalCount := g.countRevisions(); refusalCount > 0 && requestCount == 0 {
		g.deriveRefusals()
	}
	return nil
}

// GetDecidedInputs returns the inputs of the decision that TryClose has just returned. They have the duplicates and the derived refusals.
func (g *Gather) GetDecidedInputs() *answer.Inputs { return g.decided }

// NewRecord returns the record of the decision that TryClose has just returned.
func (g *Gather) NewRecord(closedBy string) *answer.Record {
	record := answer.NewRecord(g.decided, g.decision, closedBy)
	if g.cache != nil {
		record.OnRelease = g.Release
	}
	return record
}

// updateBounds sets the bound of each missing or refusing site, and reports whether one that could still reply may hold cases.
func (g *Gather) updateBounds() (isHolderPending bool) {
	for stratumIndex := range g.strata {
		s := &g.strata[stratumIndex]
		hasPendingHolder := false
		for index := range s.Sites {
			site := &s.Sites[index]
			if site.IsHeard() {
				hasPendingHolder = hasPendingHolder || site.CanReply || site.IsRequestShed
				continue
			}
			if bound := g.computeBound(stratumIndex, index); bound != site.Bound {
				site.Bound = bound
				g.decision = nil
			}
			hasPendingHolder = hasPendingHolder || site.Bound > 0 && (site.CanReply || site.Reason == evidence.ReasonShed)
		}
		isHolderPending = isHolderPending || hasPendingHolder && s.Role != profile.RoleOtherEndpoint
	}
	return isHolderPending
}

// computeBound needs the current bounds of the earlier strata.
func (g *Gather) computeBound(stratumIndex, siteIndex int) int32 {
	bound := g.lookUpBound(stratumIndex, siteIndex)
	if g.strata[stratumIndex].Role != profile.RoleAnyLine {
		return bound
	}
	var lineBounds []int32
	for index := range stratumIndex {
		if site := &g.strata[index].Sites[siteIndex]; g.strata[index].Role.HasFindings() && !site.IsHeard() {
			lineBounds = append(lineBounds, site.Bound)
		}
	}
	return BoundFallback(bound, lineBounds)
}

// maxDoubtfulBound is the largest bound that a catalog commonly gives for a profile without a packet.
const maxDoubtfulBound = 8

// BoundFallback returns the bound of an unheard site in the stratum of any line. catalogBound is that of its catalog,
// and lineBounds are its bounds in the strata of the patient's lines.
//
// A site answers for any line only if it has no packet in those lines. If a line's bound shows one, the result is 0.
// Otherwise it is what catalogBound exceeds lineBounds by, so that their sum bounds either reply.
// journal/consultation-record.md has the alternatives.
func BoundFallback(catalogBound int32, lineBounds []int32) int32 {
	if catalogBound >= evidence.UnknownBound {
		return catalogBound
	}
	for _, lineBound := range lineBounds {
		if lineBound > maxDoubtfulBound {
			return 0
		}
		catalogBound = max(catalogBound-lineBound, 0)
	}
	return catalogBound
}
