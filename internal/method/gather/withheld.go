package gather

import (
	"cmp"
	"slices"

	"tolvera.example/oncopool/internal/method/answer"
	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/method/withholding"
)

// withheldPacket is what a gather remembers of a withheld packet while it asks for it.
type withheldPacket struct {
	bound int32
	// refusalReason is set once the site has refused the packet.
	refusalReason evidence.Reason
}

// review sets the revision of each stratum from g.decided. It reviews the strata of a group as one profile, because
// a stratum that few sites answer is no sign of a rare one. needsAll is that of withholding.Review.
func (g *Gather) review(needsAll bool) {
	decided, siteCount := g.decided.ListStrata(), len(g.inputs.Sites)
	for _, group := range g.groups {
		hasUnpaid := false
		for _, index := range group {
			g.strata[index].revision = withholding.Revision{}
			hasUnpaid = hasUnpaid || withholding.NeedsReview(decided[index].Sites)
		}
		if !hasUnpaid {
			continue
		}
		whole := withholding.Review(answer.ConcatenateSites(decided, group), needsAll)
		for _, position := range whole.RequestIndexes {
			revision := &g.strata[group[position/siteCount]].revision
			revision.RequestIndexes = append(revision.RequestIndexes, position%siteCount)
			revision.Demand = whole.Demand
		}
		for _, position := range whole.RefusalIndexes {
			revision := &g.strata[group[position/siteCount]].revision
			revision.RefusalIndexes = append(revision.RefusalIndexes, position%siteCount)
		}
	}
}

// countRevisions sums the lengths of the lists of the strata's revisions.
func (g *Gather) countRevisions() (requestCount, refusalCount int) {
	for index := range g.strata {
		requestCount += len(g.strata[index].revision.RequestIndexes)
		refusalCount += len(g.strata[index].revision.RefusalIndexes)
	}
	return requestCount, refusalCount
}

// ReviseWithheld returns the sorted sites to ask again after the last TryClose, and makes them pending. demands has the
// demand of the last request for each stratum, and it raises those of the strata that lack evidence. A site that has sent
// a packet keeps it unless it sends a better one. The caller must call TryClose again if the result has a site.
func (g *Gather) ReviseWithheld(demands []withholding.Demand) (requestIndexes []int) {
	if g.decision == nil {
		g.review(false)
	}
	for stratumIndex := range g.strata {
		s := &g.strata[stratumIndex]
		for _, index := range s.revision.RequestIndexes {
			g.awaitFurtherReply(s, index)
			demands[stratumIndex] = demands[stratumIndex].RaiseTo(s.revision.Demand)
		}
		requestIndexes = append(requestIndexes, s.revision.RequestIndexes...)
	}
	slices.Sort(requestIndexes)
	return slices.Compact(requestIndexes)
}

func (g *Gather) awaitFurtherReply(s *stratum, siteIndex int) {
	site := &s.Sites[siteIndex]
	if site.IsWithheld() {
		if s.withheld == nil {
			s.withheld = map[int]withheldPacket{}
		}
		s.withheld[siteIndex] = withheldPacket{bound: site.WithheldBound}
	}
	if site.State == evidence.Included {
		s.repeatedIndexes = append(s.repeatedIndexes, siteIndex)
		g.setRequestState(site, evidence.ReasonLate)
	} else {
		g.setReply(site, &evidence.Reply{Reason: evidence.ReasonLate})
	}
}

// setRequestState records why a further request to site has no reply, or with evidence.ReasonNone that it has one.
func (g *Gather) setRequestState(site *evidence.SiteResult, reason evidence.Reason) {
	site.CanReply = reason == evidence.ReasonLate
	site.IsRequestShed = reason == evidence.ReasonShed
	site.Retry = evidence.RetryNever
	g.decision = nil
}

// mergeFurtherReply ends the further request to a site that has sent a packet, if there is one.
func (g *Gather) mergeFurtherReply(s *stratum, siteIndex int, reply *evidence.Reply) {
	if position := slices.Index(s.repeatedIndexes, siteIndex); position >= 0 {
		site := &s.Sites[siteIndex]
		s.repeatedIndexes = slices.Delete(s.repeatedIndexes, position, position+1)
		g.setRequestState(site, evidence.ReasonNone)
		site.Retry = reply.Retry
	}
}

// restoreWithheld returns reply, or the site's withheld packet if reply refuses that. The answer may turn out not to need it.
func (s *stratum) restoreWithheld(siteIndex int, reply *evidence.Reply) *evidence.Reply {
	if reply.State != evidence.Refused || s.withheld[siteIndex].bound == 0 {
		return reply
	}
	bound := s.withheld[siteIndex].bound
	s.withheld[siteIndex] = withheldPacket{bound, reply.Reason}
	return &evidence.Reply{State: evidence.Abstained, Reason: evidence.ReasonWithheld, WithheldBound: bound, Retry: reply.Retry}
}

// deriveRefusals replaces g.decided and g.decision by those in which the sites of the revisions refuse.
// Their replies stay, so a later reply can undo it.
func (g *Gather) deriveRefusals() {
	resolved, unresolved := g.decided.CloneSites(), g.decision
	for stratumIndex, refusing := range resolved.ListStrata() {
		s := &g.strata[stratumIndex]
		for _, index := range s.revision.RefusalIndexes {
			site, reason := &refusing.Sites[index], cmp.Or(s.withheld[index].refusalReason, evidence.ReasonBudgetExhausted)
			site.Bound = site.WithheldBound
			site.Reply = evidence.Reply{State: evidence.Refused, Reason: reason, Retry: site.Retry}
		}
	}
	g.decided = resolved
	g.decision = g.fits.Decide(resolved)
	g.keepAdvice(unresolved)
}

// keepAdvice adds to g.decision the advice of the decision without the refusals. If they cost it its figures, any further holder may make them unnecessary.
func (g *Gather) keepAdvice(unresolved *answer.Decision) {
	areFiguresLost := unresolved.HasFigures() && !g.decision.HasFigures()
	hasHolder := func(recovery evidence.Recovery) bool {
		return slices.ContainsFunc(answer.ConcatenateSites(g.decided.ListStrata(), g.groups[0]), func(site evidence.SiteResult) bool {
			account := site.GetAccount()
			return account.UnsentBound > 0 && account.Recovery == recovery
		})
	}
	advice := &g.decision.Advice
	advice.ShouldWait = advice.ShouldWait || unresolved.ShouldWait || areFiguresLost && hasHolder(evidence.RecoveryByReply)
	advice.ShedCouldChangeResult = advice.ShedCouldChangeResult || unresolved.ShedCouldChangeResult || areFiguresLost && hasHolder(evidence.RecoveryByRetry)
}
