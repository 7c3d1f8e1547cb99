// Package gather holds the rules of a gather: how replies merge, when late sites
// are asked again and when the gather closes. It has no clock; callers pass elapsed time.
package gather

import (
	"bytes"
	"time"

	"tolvera.example/oncopool/internal/method/answer"
	"tolvera.example/oncopool/internal/method/evidence"
)

// The values of an answer's closed_by.
const (
	ClosedByComplete = "complete"
	ClosedByStable   = "stable"
	ClosedByDeadline = "deadline"
)

const (
	// firstRoundSlack covers queueing and the fsync of a first release.
	firstRoundSlack = 25 * time.Millisecond
	// minStableGrace lets a reply that is merely slow arrive on a network without delay.
	minStableGrace = 200 * time.Millisecond
	// maxStableGrace, beyond the round trip to the relays, keeps slow replies from stretching the wait for a silent site.
	maxStableGrace = 300 * time.Millisecond
	maxDeadline    = 2 * time.Second
	// hedgeSlack covers a late timer at the entry, and the response time of a prompt relay.
	hedgeSlack = 100 * time.Millisecond
)

// MinFairWait is how long a site must have had to reply before an answer that it could change is saved without it.
const MinFairWait = time.Second

// Timing holds the closing times of a gather, measured from its start.
type Timing struct {
	// FirstRound is when every relay should have forwarded its prompt replies. Before it,
	// a gather closes only when no site can still reply.
	FirstRound time.Duration
	// Stable is when late sites have had three attempts, or maxStableGrace has passed. From then on the gather closes
	// if they cannot plausibly change the result.
	Stable time.Duration
	// LastHedge is when a relay that has not responded is replaced whatever its usual
	// latency, because a later request would leave its sites less than MinFairWait.
	LastHedge time.Duration
	Deadline  time.Duration
}

// GetDeadline returns the part of a query's timeout that is for the gather. The rest is for the save.
func GetDeadline(timeout time.Duration) time.Duration { return min(timeout*3/4, maxDeadline) }

// NewTiming returns the timing for the longest round trip to a relay and the latency of sites' replies.
func NewTiming(relayRoundTrip, replyLatency, deadline time.Duration) Timing {
	repeatDelay := GetRepeatDelay(replyLatency, 0)
	firstRound := relayRoundTrip + repeatDelay + firstRoundSlack
	return Timing{
		FirstRound: min(firstRound, deadline),
		Stable:     min(max(min(firstRound+repeatDelay+replyLatency, relayRoundTrip+maxStableGrace), firstRound, minStableGrace), deadline),
		LastHedge:  max(deadline-MinFairWait-hedgeSlack, relayRoundTrip+hedgeSlack),
		Deadline:   deadline,
	}
}

// Gather is the set of replies to one query, keyed by site. It is not safe for concurrent use.
type Gather struct {
	// Tokens are those of the first two sites that sent one.
	Tokens evidence.TokenPair
	// DuplicateGroups lists the indexes of each set of sites with the same records.
	DuplicateGroups [][]int

	inputs       *answer.Inputs
	lookUpBound  func(siteIndex int) int32
	pendingCount int
	// decision is the result of answer.Decide for decided, or nil if a site has changed since.
	decision *answer.Decision
	decided  *answer.Inputs
}

// New starts a gather in which every site of inputs is pending. It fills in inputs.Sites, which
// must have their names. It calls lookUpBound for the bound of a site that has sent no packet.
func New(inputs *answer.Inputs, lookUpBound func(siteIndex int) int32) *Gather {
	for index := range inputs.Sites {
		inputs.Sites[index].Reply, inputs.Sites[index].CanReply = evidence.Reply{Reason: evidence.ReasonLate}, true
	}
	return &Gather{inputs: inputs, lookUpBound: lookUpBound, pendingCount: len(inputs.Sites)}
}

// NewRecord returns the record of the decision that TryClose has just returned.
func (g *Gather) NewRecord(closedBy string) *answer.Record {
	return answer.NewRecord(g.decided, g.decision, closedBy)
}

// CountPending returns the number of sites that have not replied and still can.
func (g *Gather) CountPending() int { return g.pendingCount }

// IsPending reports whether the site has not replied and still can.
func (g *Gather) IsPending(siteIndex int) bool { return g.inputs.Sites[siteIndex].CanReply }

// SetOffline records whether a site has no stream. It has no effect once the site has replied.
func (g *Gather) SetOffline(siteIndex int, isOffline bool) {
	site := &g.inputs.Sites[siteIndex]
	switch {
	case isOffline && site.Reason == evidence.ReasonLate:
		site.Reason, site.CanReply = evidence.ReasonOffline, false
		g.pendingCount, g.decision = g.pendingCount-1, nil
	case !isOffline && site.Reason == evidence.ReasonOffline:
		site.Reason, site.CanReply = evidence.ReasonLate, true
		g.pendingCount, g.decision = g.pendingCount+1, nil
	}
}

// Merge adds a site's valid reply. The result does not depend on the order of merges or on duplicates.
func (g *Gather) Merge(siteIndex int, reply *evidence.Reply) {
	site := &g.inputs.Sites[siteIndex]
	if site.State == evidence.Missing || isPreferred(reply, &site.Reply) {
		site.Reply = *reply
		g.markReplied(site)
	}
}

// MergeInvalid records a reply that failed validation. The site is missing unless it also sends a valid one.
func (g *Gather) MergeInvalid(siteIndex int) {
	if site := &g.inputs.Sites[siteIndex]; site.State == evidence.Missing {
		site.Reason = evidence.ReasonInvalidReply
		g.markReplied(site)
	}
}

func (g *Gather) markReplied(site *evidence.SiteResult) {
	g.decision = nil
	if site.CanReply {
		site.CanReply = false
		g.pendingCount--
	}
}

// isPreferred is a total order of one site's replies: a packet, then an abstention, then a
// refusal; among packets the newer evidence version; and otherwise the order of their encodings.
func isPreferred(a, b *evidence.Reply) bool {
	if a.State != b.State {
		return a.State < b.State
	}
	if a.Packet.EvidenceVersion != b.Packet.EvidenceVersion {
		return a.Packet.EvidenceVersion > b.Packet.EvidenceVersion
	}
	return bytes.Compare(evidence.AppendReply(nil, a), evidence.AppendReply(nil, b)) < 0
}

// TryClose returns the decision and how the gather closed, or nil while it stays open.
func (g *Gather) TryClose(timing Timing, elapsed time.Duration) (decision *answer.Decision, closedBy string) {
	if g.pendingCount > 0 && elapsed < timing.FirstRound {
		return nil, ""
	}
	// answer.Decide would only advise to wait, at a cost that grows with a backlog and so prolongs it.
	if g.pendingCount > 0 && elapsed < timing.Deadline && answer.IsSiteCoveragePending(g.inputs.Sites) {
		return nil, ""
	}
	isHolderPending := g.fillMissingBounds()
	if isHolderPending && elapsed < timing.Stable {
		return nil, ""
	}
	if g.decision == nil {
		g.decided = countGroupsOnce(g.inputs, g.DuplicateGroups)
		g.decision = answer.Decide(g.decided)
	}
	switch decision = g.decision; {
	case g.pendingCount == 0, !isHolderPending && !decision.ShouldWait:
		return decision, ClosedByComplete
	case elapsed >= timing.Deadline:
		return decision, ClosedByDeadline
	case !decision.ShouldWait:
		return decision, ClosedByStable
	}
	return nil, ""
}

// fillMissingBounds sets the catalog bound of each missing or refusing site, and reports whether a pending one may hold cases.
func (g *Gather) fillMissingBounds() (isHolderPending bool) {
	for index := range g.inputs.Sites {
		site := &g.inputs.Sites[index]
		if site.IsHeard() {
			continue
		}
		site.Bound = g.lookUpBound(index)
		isHolderPending = isHolderPending || site.CanReply && site.Bound > 0
	}
	return isHolderPending
}
