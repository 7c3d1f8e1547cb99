// Package gather holds the rules of a gather: how replies merge and when the gather closes.
// It has no clock. See journal/closing-rule.md.
package gather

import (
	"bytes"
	"slices"
	"sync/atomic"
	"time"

	"tolvera.example/oncopool/internal/method/answer"
	"tolvera.example/oncopool/internal/method/evidence"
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

	inputs       *answer.Inputs
	lookUpBound  func(siteIndex int) int32
	pendingCount int
	// packetCount counts the sites with a packet, duplicates included.
	packetCount int
	// decision is the result of answer.Decide for decided, or nil if a site has changed since.
	decision *answer.Decision
	decided  *answer.Inputs
	fits     answer.FitCache
	// revision is that of decision.
	revision withholding.Revision
	// repeatedIndexes lists the sites that have sent a packet, and have not answered a further request.
	repeatedIndexes []int
	// withheld holds the sites that withheld a packet, and were asked for it.
	withheld map[int]withheldPacket

	// memory, cache and rules are nil unless NewGather started the gather. replyBytes sums what ParseReply was given.
	memory     *workspace
	cache      *PacketCache
	rules      *profileRules
	replyBytes int
	// cachedPackets is nil unless a PacketCache holds the profile.
	cachedPackets []atomic.Pointer[cachedPacket]
}

// New starts a gather in which every site of inputs is pending. It fills in inputs.Sites, which
// must have their names. It calls lookUpBound for the bound of a site that has sent no packet.
func New(inputs *answer.Inputs, lookUpBound func(siteIndex int) int32) *Gather {
	for index := range inputs.Sites {
		inputs.Sites[index].Reply, inputs.Sites[index].CanReply = evidence.Reply{Reason: evidence.ReasonLate}, true
	}
	return newPendingGather(inputs, lookUpBound)
}

func newPendingGather(inputs *answer.Inputs, lookUpBound func(siteIndex int) int32) *Gather {
	return &Gather{inputs: inputs, lookUpBound: lookUpBound, pendingCount: len(inputs.Sites)}
}

// CountPending returns the number of sites that have not replied and still can.
func (g *Gather) CountPending() int { return g.pendingCount }

// IsHeard reports whether a site has sent a packet or abstained.
func (g *Gather) IsHeard(siteIndex int) bool { return g.inputs.Sites[siteIndex].IsHeard() }

// hasReplied reports whether the state of site comes from the site itself.
func hasReplied(site *evidence.SiteResult) bool {
	return site.State != evidence.Missing || site.Reason.IsMissingReplyReason() || site.Reason == evidence.ReasonInvalidReply
}

// SetMissing sets why a site has not replied: it is late, and so pending, or offline or shed. It has no effect once the site has answered its last request.
func (g *Gather) SetMissing(siteIndex int, reason evidence.Reason) {
	site := &g.inputs.Sites[siteIndex]
	if slices.Contains(g.repeatedIndexes, siteIndex) {
		g.setRequestState(site, reason)
	} else if !hasReplied(site) && site.Reason != reason {
		g.setReply(site, &evidence.Reply{Reason: reason})
	}
}

// Merge adds a site's valid reply. The result does not depend on the order of merges or on duplicates.
func (g *Gather) Merge(siteIndex int, reply *evidence.Reply) {
	g.mergeFurtherReply(siteIndex, reply)
	reply = g.restoreWithheld(siteIndex, reply)
	if site := &g.inputs.Sites[siteIndex]; !hasReplied(site) || isPreferred(reply, &site.Reply) {
		g.setReply(site, reply)
	}
}

// MergeInvalid records a reply that failed validation. The site is missing unless it also sends a valid one.
func (g *Gather) MergeInvalid(siteIndex int) {
	g.Merge(siteIndex, &evidence.Reply{Reason: evidence.ReasonInvalidReply})
}

func (g *Gather) setReply(site *evidence.SiteResult, reply *evidence.Reply) {
	if site.State == evidence.Included {
		g.fits = answer.FitCache{Rules: g.fits.Rules}
		g.packetCount--
	}
	if reply.State == evidence.Included {
		g.packetCount++
	}
	copyReply(&site.Reply, reply)
	g.decision = nil
	g.setCanReply(site, reply.Reason == evidence.ReasonLate)
}

// copyReply touches the large packet only if either reply has one.
func copyReply(target, source *evidence.Reply) {
	if target.State == evidence.Included || source.State == evidence.Included {
		target.Packet = source.Packet
	}
	target.State, target.Reason, target.Retry, target.WithheldBound = source.State, source.Reason, source.Retry, source.WithheldBound
}

func (g *Gather) setCanReply(site *evidence.SiteResult, canReply bool) {
	if site.CanReply {
		g.pendingCount--
	}
	site.CanReply = canReply
	if site.CanReply {
		g.pendingCount++
	}
}

// isPreferred is a total order of one site's replies: a packet, a withheld one, another abstention, a refusal and then a
// failure; among packets a whole one, and then the newer evidence version; and otherwise the order of their encodings.
func isPreferred(a, b *evidence.Reply) bool {
	if a.State != b.State {
		return b.State == evidence.Missing || a.State != evidence.Missing && a.State < b.State
	}
	if a.IsWithheld() != b.IsWithheld() {
		return a.IsWithheld()
	}
	if a.IsPartial() != b.IsPartial() {
		return b.IsPartial()
	}
	if a.Packet.EvidenceVersion != b.Packet.EvidenceVersion {
		return a.Packet.EvidenceVersion > b.Packet.EvidenceVersion
	}
	return bytes.Compare(evidence.AppendReply(nil, a), evidence.AppendReply(nil, b)) < 0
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
	g.revision = withholding.Review(g.decided.Sites, g.decision.NeedsWithheld)
	if len(g.revision.RefusalIndexes) > 0 && len(g.revision.RequestIndexes) == 0 {
		g.deriveRefusals()
	}
	return nil
}

// GetDecidedInputs returns the inputs of the decision that TryClose has just returned. They have the duplicates and the derived refusals.
func (g *Gather) GetDecidedInputs() *answer.Inputs { return g.decided }

// NewRecord returns the record of the decision that TryClose has just returned.
func (g *Gather) NewRecord(closedBy string) *answer.Record {
	record := answer.NewRecord(g.decided, g.decision, closedBy)
	if g.memory != nil {
		record.OnRelease = g.Release
	}
	return record
}

// updateBounds sets the bound of each missing or refusing site, and reports whether one that could still reply may hold cases.
func (g *Gather) updateBounds() (isHolderPending bool) {
	for index := range g.inputs.Sites {
		site := &g.inputs.Sites[index]
		if site.IsHeard() {
			isHolderPending = isHolderPending || site.CanReply || site.IsRequestShed
			continue
		}
		if bound := g.lookUpBound(index); bound != site.Bound {
			site.Bound, g.decision = bound, nil
		}
		isHolderPending = isHolderPending || site.Bound > 0 && (site.CanReply || site.Reason == evidence.ReasonShed)
	}
	return isHolderPending
}
