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

// ReviseWithheld returns the sites to ask again after the last TryClose, and makes them pending. A site that has sent a packet keeps it
// unless it sends a better one. The caller must call TryClose again if the result has a site.
func (g *Gather) ReviseWithheld() (requestIndexes []int, demand withholding.Demand) {
	if g.decision == nil {
		g.revision = withholding.Review(g.decided.Sites, false)
	}
	for _, index := range g.revision.RequestIndexes {
		site := &g.inputs.Sites[index]
		if site.IsWithheld() {
			if g.withheld == nil {
				g.withheld = map[int]withheldPacket{}
			}
			g.withheld[index] = withheldPacket{bound: site.WithheldBound}
		}
		if site.State == evidence.Included {
			g.repeatedIndexes = append(g.repeatedIndexes, index)
			g.setRequestState(site, evidence.ReasonLate)
		} else {
			g.setReply(site, &evidence.Reply{Reason: evidence.ReasonLate})
		}
	}
	return g.revision.RequestIndexes, g.revision.Demand
}

// setRequestState records why a further request to site has no reply, or with evidence.ReasonNone that it has one.
func (g *Gather) setRequestState(site *evidence.SiteResult, reason evidence.Reason) {
	g.setCanReply(site, reason == evidence.ReasonLate)
	site.IsRequestShed, site.Retry, g.decision = reason == evidence.ReasonShed, evidence.RetryNever, nil
}

// mergeFurtherReply ends the further request to a site that has sent a packet, if there is one.
func (g *Gather) mergeFurtherReply(siteIndex int, reply *evidence.Reply) {
	if position := slices.Index(g.repeatedIndexes, siteIndex); position >= 0 {
		site := &g.inputs.Sites[siteIndex]
		g.repeatedIndexes = slices.Delete(g.repeatedIndexes, position, position+1)
		g.setRequestState(site, evidence.ReasonNone)
		site.Retry = reply.Retry
	}
}

// restoreWithheld returns reply, or the site's withheld packet if reply refuses that. The answer may turn out not to need it.
func (g *Gather) restoreWithheld(siteIndex int, reply *evidence.Reply) *evidence.Reply {
	if reply.State != evidence.Refused || g.withheld[siteIndex].bound == 0 {
		return reply
	}
	bound := g.withheld[siteIndex].bound
	g.withheld[siteIndex] = withheldPacket{bound, reply.Reason}
	return &evidence.Reply{State: evidence.Abstained, Reason: evidence.ReasonWithheld, WithheldBound: bound, Retry: reply.Retry}
}

// deriveRefusals replaces g.decided and g.decision by those in which the sites of g.revision refuse. Their replies stay, so a later reply can undo it.
func (g *Gather) deriveRefusals() {
	resolved, unresolved := *g.decided, g.decision
	resolved.Sites = slices.Clone(resolved.Sites)
	for _, index := range g.revision.RefusalIndexes {
		site, reason := &resolved.Sites[index], cmp.Or(g.withheld[index].refusalReason, evidence.ReasonBudgetExhausted)
		site.Bound, site.Reply = site.WithheldBound, evidence.Reply{State: evidence.Refused, Reason: reason, Retry: site.Retry}
	}
	g.decided, g.decision = &resolved, g.fits.Decide(&resolved)
	g.keepAdvice(unresolved)
}

// keepAdvice adds to g.decision the advice of the decision without the refusals. If they cost it its figures, any further holder may make them unnecessary.
func (g *Gather) keepAdvice(unresolved *answer.Decision) {
	areFiguresLost := unresolved.HasFigures() && !g.decision.HasFigures()
	hasHolder := func(recovery evidence.Recovery) bool {
		return slices.ContainsFunc(g.decided.Sites, func(site evidence.SiteResult) bool {
			account := site.GetAccount()
			return account.UnsentBound > 0 && account.Recovery == recovery
		})
	}
	advice := &g.decision.Advice
	advice.ShouldWait = advice.ShouldWait || unresolved.ShouldWait || areFiguresLost && hasHolder(evidence.RecoveryByReply)
	advice.ShedCouldChangeResult = advice.ShedCouldChangeResult || unresolved.ShedCouldChangeResult || areFiguresLost && hasHolder(evidence.RecoveryByRetry)
}
